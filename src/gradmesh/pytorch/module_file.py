"""Reads a model file as an `nn.Module`."""

from pathlib import Path

from torch import nn

from gradmesh.errors import InputError
from gradmesh.provisioning.factory_path import prefer_working_directory
from gradmesh.training.model_file import load_model
from gradmesh.training.pytorch.trainer import TorchTrainer


def load_module(path: Path | str, factory: str) -> nn.Module:
    """Return the module of a model file, in evaluation mode. This imports `factory`."""
    prefer_working_directory(factory)
    model = load_model(Path(path), factory)
    if not isinstance(model.trainer, TorchTrainer):
        raise InputError(f"{path}: not a PyTorch model; use gradmesh predict or load_model")
    return model.trainer.create_module(model.parameters)
