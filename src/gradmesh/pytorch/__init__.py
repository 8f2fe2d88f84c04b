"""PyTorch support. It needs the `torch` extra; docs/pytorch.md is its manual."""

from gradmesh.pytorch.mesh_optimizer import MeshOptimizer
from gradmesh.pytorch.module_file import load_module
from gradmesh.training.pytorch.optimizers import create_job_optimizer
from gradmesh.training.pytorch.trainer import TorchTrainer

__all__ = ["MeshOptimizer", "TorchTrainer", "create_job_optimizer", "load_module"]
