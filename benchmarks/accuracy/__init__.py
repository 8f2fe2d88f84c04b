"""Held-out loss of default settings, compared with tuned central training."""
