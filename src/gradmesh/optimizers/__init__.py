"""The built-in optimizers, which every worker applies to the mean gradient of a round."""

from gradmesh.optimizers.optimizer import Optimizer
from gradmesh.optimizers.rates import compute_width_factor

__all__ = ["Optimizer", "compute_width_factor"]
