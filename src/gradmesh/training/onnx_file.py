"""ONNX export of the built-in models. `onnx_graph` needs the `onnx` extra, and this module does not."""

from importlib.util import find_spec
from pathlib import Path

import msgspec

from gradmesh.arrays import FloatVector
from gradmesh.data.encoding import FeatureEncoding
from gradmesh.errors import InputError
from gradmesh.training.config import ModelConfig
from gradmesh.training.factory import create_trainer
from gradmesh.training.model_file import load_model
from gradmesh.training.output_file import open_output_file


def is_onnx_path(path: Path) -> bool:
    return path.suffix.lower() == ".onnx"


def convert_model(model_path: Path, output_path: Path) -> None:
    """Write a safetensors model file as ONNX."""
    if not is_onnx_path(output_path):
        raise InputError(
            f"{output_path}: the model file {model_path} can only be converted to ONNX; give the "
            "output the suffix .onnx"
        )
    model = load_model(model_path)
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
    if model_config.factory is not None:
        raise InputError(
            f"{path}: ONNX export covers the built-in models, not model.factory = "
            f"{model_config.factory!r}; export to .safetensors. For PyTorch, pass the result of "
            "gradmesh.pytorch.load_module to torch.onnx.export"
        )
    if find_spec("onnx") is None:
        raise InputError(f"{path}: ONNX export needs an extra; run: pip install 'gradmesh[onnx]'")
    from gradmesh.training.onnx_graph import create_onnx_model

    tensors = create_trainer(model_config, encoding).layout.split_vector(parameters)
    metadata = metadata | {"gradmesh.encoding": msgspec.json.encode(encoding).decode()}
    model = create_onnx_model(model_config, encoding, tensors, metadata)
    with open_output_file(path) as stream:
        stream.write(model.SerializeToString())
