"""PyTorch support. It needs the `torch` extra; docs/pytorch.md is its manual."""

from gradmesh.pytorch.trainer import TorchTrainer, load_module

__all__ = ["TorchTrainer", "load_module"]
