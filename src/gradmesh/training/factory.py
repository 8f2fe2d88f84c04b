"""Creation of the `Trainer` that a [model] table names."""

import pkgutil
import sys

import numpy as np

from gradmesh.data.batch import Batch
from gradmesh.data.encoding import FeatureEncoding
from gradmesh.data.pandas_import import allow_pandas_import
from gradmesh.errors import InputError
from gradmesh.training.config import ModelConfig
from gradmesh.training.logistic import LogisticTrainer
from gradmesh.training.mlp import MlpTrainer
from gradmesh.training.signatures import check_call
from gradmesh.training.trainer import Trainer

EXTERNAL_MODEL_MESSAGE = (
    'model.kind = "external" leaves the model and the data to your own program; run `gradmesh '
    "provision`, and then that program with each kit"
)


def create_trainer(model_config: ModelConfig, encoding: FeatureEncoding) -> Trainer:
    """Create the trainer. This imports `model_config.factory`, so the config must be trusted."""
    if model_config.factory is not None:
        return _call_factory(model_config.factory, model_config, encoding)
    if model_config.kind == "external":
        raise InputError(EXTERNAL_MODEL_MESSAGE)
    if model_config.kind == "mlp":
        return MlpTrainer(model_config, encoding)
    return LogisticTrainer(model_config, encoding)


def create_example_batch(encoding: FeatureEncoding) -> Batch:
    """Return two rows with zeros and each column's first bucket, for a test of the user's model."""
    return Batch(
        np.zeros((2, encoding.numeric_count), np.float32),
        np.array([encoding.list_bucket_offsets()] * 2, np.int32),
        np.zeros(2, np.float32),
    )


def _call_factory(name: str, model_config: ModelConfig, encoding: FeatureEncoding) -> Trainer:
    allow_pandas_import()
    try:
        factory = pkgutil.resolve_name(name)
    except (ImportError, AttributeError, ValueError) as error:
        raise InputError(
            f"model.factory = {name!r} cannot be imported: {error}. "
            "Correct the name, or install the module or add its directory to PYTHONPATH."
        ) from error
    if callable(factory):
        check_call(factory, ("config", "encoding"), f"model.factory = {name!r}")
    trainer = factory(model_config, encoding) if callable(factory) else None
    # PyTorch is optional, and a factory that returns a module has already imported it.
    if "torch" in sys.modules and isinstance(trainer, sys.modules["torch"].nn.Module):
        from gradmesh.training.pytorch.trainer import TorchTrainer

        return TorchTrainer(model_config, lambda: factory(model_config, encoding))
    if not isinstance(trainer, Trainer):
        raise InputError(
            f"model.factory = {name!r} must be a function that returns a torch.nn.Module or a "
            "Trainer: an object with layout, create_parameters, compute_gradient and predict."
        )
    return trainer
