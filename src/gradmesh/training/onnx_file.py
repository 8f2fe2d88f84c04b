"""ONNX export. It loads the packages of the `onnx` extra only when it writes a file."""

import os
from importlib.util import find_spec
from pathlib import Path
from typing import TYPE_CHECKING

import msgspec

from gradmesh.arrays import FloatVector
from gradmesh.data.encoding import FeatureEncoding
from gradmesh.errors import InputError
from gradmesh.training.config import ModelConfig
from gradmesh.training.factory import create_example_batch, create_trainer
from gradmesh.training.model_file import load_model
from gradmesh.training.output_file import open_output_file

if TYPE_CHECKING:
    from onnx import ModelProto


def is_onnx_path(path: Path) -> bool:
    return path.suffix.lower() == ".onnx"


def convert_model(model_path: Path, output_path: Path, trusted_factory: str | None = None) -> None:
    """Write a safetensors model file as ONNX."""
    if not is_onnx_path(output_path):
        raise InputError(
            f"{output_path}: the model file {model_path} can only be converted to ONNX; give the "
            "output the suffix .onnx"
        )
    model = load_model(model_path, trusted_factory)
    save_onnx_model(
        output_path, model.parameters, model.model_config, model.encoding, model.metadata
    )


def save_onnx_model(
    path: Path,
    parameters: FloatVector,
    model_config: ModelConfig,
    encoding: FeatureEncoding,
    metadata: dict[str, str],
) -> None:
    """Write a graph from the arrays of a `Batch` to the scores of `Trainer.predict`."""
    if not all(map(find_spec, ("onnx", "onnxruntime", "onnxscript"))):
        raise InputError(f"{path}: ONNX export needs an extra; run: pip install 'gradmesh[onnx]'")
    # ONNX Runtime, which checks the graph of a module, would report its use to its vendor.
    os.environ.setdefault("ORT_DISABLE_TELEMETRY", "1")
    from onnx.checker import MAXIMUM_PROTOBUF
    from onnx.helper import set_model_props

    if (byte_count := 4 * len(parameters)) >= MAXIMUM_PROTOBUF:
        raise InputError(
            f"{path}: the model has {byte_count} bytes, and an ONNX file holds at most "
            f"{MAXIMUM_PROTOBUF}; export to .safetensors"
        )
    model = _create_graph(parameters, model_config, encoding)
    set_model_props(model, metadata | {"gradmesh.encoding": msgspec.json.encode(encoding).decode()})
    with open_output_file(path) as stream:
        stream.write(model.SerializeToString())


def _create_graph(
    parameters: FloatVector, model_config: ModelConfig, encoding: FeatureEncoding
) -> "ModelProto":
    trainer = create_trainer(model_config, encoding)
    if model_config.factory is None:
        from gradmesh.training.onnx_graph import create_onnx_model

        return create_onnx_model(model_config, encoding, trainer.layout.split_vector(parameters))
    # Only a `TorchTrainer` has this method, and a test of the type would import PyTorch.
    if not hasattr(trainer, "create_module"):
        raise InputError(
            "ONNX export covers the built-in models and PyTorch modules, and model.factory = "
            f"{model_config.factory!r} returns another Trainer; export to .safetensors"
        )
    from gradmesh.training.pytorch.onnx_export import trace_module

    # This refuses a module that returns no logits.
    trainer.predict(parameters, create_example_batch(encoding))
    return trace_module(trainer.create_module(parameters), encoding)
