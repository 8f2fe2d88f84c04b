"""PyTorch support. It needs the `torch` extra; docs/pytorch.md is its manual."""

from gradmesh.pytorch.mesh_optimizer import MeshOptimizer
from gradmesh.pytorch.optimizers import create_job_optimizer
from gradmesh.pytorch.trainer import TorchTrainer, load_module

__all__ = ["MeshOptimizer", "TorchTrainer", "create_job_optimizer", "load_module"]
