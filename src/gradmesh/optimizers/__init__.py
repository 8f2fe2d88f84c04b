"""The optimizers that the leading root applies to the mean gradient of a round."""

from gradmesh.optimizers.root import compute_width_factor, create_root_optimizer

__all__ = ["compute_width_factor", "create_root_optimizer"]
