"""The optimizers that the leading root applies to the mean gradient of a round."""

from gradmesh.optimizers.root import create_root_optimizer

__all__ = ["create_root_optimizer"]
