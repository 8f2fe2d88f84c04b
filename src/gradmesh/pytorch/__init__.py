"""PyTorch support. It needs the `torch` extra; docs/pytorch.md is its manual."""

from gradmesh.pytorch.mesh_optimizer import MeshOptimizer
from gradmesh.pytorch.trainer import TorchTrainer, load_module

__all__ = ["MeshOptimizer", "TorchTrainer", "load_module"]
