"""Models, optimizers, local steps and metrics."""
