"""The built-in optimizers, which every worker applies to the mean gradient of a round."""

from gradmesh.optimizers.optimizer import Optimizer, compute_width_factor

__all__ = ["Optimizer", "compute_width_factor"]
