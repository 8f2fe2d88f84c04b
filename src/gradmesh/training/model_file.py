"""The model file: safetensors with named tensors, the model config and the feature encoding."""

import math
from dataclasses import dataclass
from itertools import accumulate, pairwise
from pathlib import Path
from typing import Any

import msgspec
import numpy as np
import safetensors
import xxhash
from numpy.typing import NDArray

from gradmesh.arrays import FloatVector, view_bytes
from gradmesh.data.encoding import FeatureEncoding
from gradmesh.errors import GradmeshError, InputError
from gradmesh.kernels.vectors import compute_magnitude
from gradmesh.training.config import ModelConfig
from gradmesh.training.factory import create_trainer
from gradmesh.training.output_file import open_output_file
from gradmesh.training.probe import Probe, compute_probe
from gradmesh.training.trainer import Trainer

FORMAT_VERSION = "1"
# The size of the header's length, and the alignment of the tensors.
_LENGTH_BYTES = 8
_KEY_PREFIX = "gradmesh."
_VERSION_KEY = _KEY_PREFIX + "format_version"
_MODEL_KEY = _KEY_PREFIX + "model"
_ENCODING_KEY = _KEY_PREFIX + "encoding"
_CHECKSUM_KEY = _KEY_PREFIX + "checksum"
_PROBE_KEY = _KEY_PREFIX + "probe"
_REMEDY = "Name a file that `gradmesh train` or `gradmesh export` wrote, or export it again."


@dataclass(frozen=True, slots=True)
class SavedModel:
    """The content of a model file, and the trainer that evaluates it."""

    trainer: Trainer
    parameters: FloatVector
    model_config: ModelConfig
    encoding: FeatureEncoding
    metadata: dict[str, str]
    checksum: str


def save_model(
    path: Path,
    parameters: FloatVector,
    model_config: ModelConfig,
    encoding: FeatureEncoding,
    metadata: dict[str, str] | None = None,
    trainer: Trainer | None = None,
    probe: Probe | None = None,
) -> None:
    """Write the model as float32, atomically and durably. `model_config` must be trusted.

    Without `trainer`, the call creates one, which can take as much memory as the model.
    """
    trainer = trainer or create_trainer(model_config, encoding)
    layout = trainer.layout
    if parameters.shape != (layout.parameter_count,):
        raise ValueError(
            f"parameters has shape {parameters.shape}, expected ({layout.parameter_count},)"
        )
    parameters = np.ascontiguousarray(parameters, dtype=np.float32)
    # An attention mask is infinite from the start.
    is_finite = math.isfinite(compute_magnitude(parameters))
    if not (
        is_finite or (np.isfinite(parameters) | (parameters == trainer.create_parameters(0))).all()
    ):
        raise GradmeshError(f"{path}: not written, because the model has non-finite parameters.")
    # Release 0.5.0 refuses the key `initial`. It must do so only for an inherited encoding.
    model_fields = msgspec.to_builtins(model_config)
    if model_config.initial is None:
        del model_fields["initial"]
    header = {
        **(metadata or {}),
        _VERSION_KEY: FORMAT_VERSION,
        _MODEL_KEY: msgspec.json.encode(model_fields).decode(),
        _ENCODING_KEY: msgspec.json.encode(encoding).decode(),
    }
    if probe:
        header[_PROBE_KEY] = msgspec.json.encode(probe).decode()
    header[_CHECKSUM_KEY] = _compute_checksum(header, parameters)
    save_tensors(path, layout.split_vector(parameters), header)


def save_tensors(path: Path, tensors: dict[str, NDArray[Any]], header: dict[str, str]) -> None:
    # The widest types come first, so that each tensor is aligned.
    tensors = dict(sorted(tensors.items(), key=lambda item: (-item[1].itemsize, item[0])))
    with open_output_file(path) as stream:
        stream.write(_encode_header(tensors, header))
        stream.writelines(view_bytes(tensor.ravel()) for tensor in tensors.values())


def _get_type_name(dtype: np.dtype[Any]) -> str:
    return "BOOL" if dtype.kind == "b" else f"{dtype.kind.upper()}{8 * dtype.itemsize}"


def _encode_header(tensors: dict[str, NDArray[Any]], metadata: dict[str, str]) -> bytes:
    """The library would copy the model twice, and write the metadata in a random order."""
    offsets = pairwise(accumulate((tensor.nbytes for tensor in tensors.values()), initial=0))
    fields = {
        name: {"dtype": _get_type_name(tensor.dtype), "shape": tensor.shape, "data_offsets": extent}
        for (name, tensor), extent in zip(tensors.items(), offsets, strict=True)
    }
    header = msgspec.json.encode({**fields, "__metadata__": metadata}, order="sorted")
    header += b" " * (-len(header) % _LENGTH_BYTES)
    return len(header).to_bytes(_LENGTH_BYTES, "little") + header


def load_model(
    path: Path, trusted_factory: str | None = None, trust_remedy: str = ""
) -> SavedModel:
    """Read a model file.

    Importing a factory runs its code, so a model with a custom factory loads only if the user
    named the same "module:function" as `trusted_factory`.
    """
    if path.is_dir():
        raise InputError(f"{path}: cannot read a directory as a model; name its model.safetensors")
    try:
        with safetensors.safe_open(path, framework="numpy") as file:
            header = file.metadata() or {}
            _check_version(path, header)
            names = file.keys()
            if any(file.get_slice(name).get_dtype() != "F32" for name in names):
                raise ValueError("a tensor is not float32")
            tensors = {name: file.get_tensor(name) for name in names}
        model_config = msgspec.json.decode(header[_MODEL_KEY], type=ModelConfig)
        encoding = msgspec.json.decode(header[_ENCODING_KEY], type=FeatureEncoding)
        probe: Probe | None = msgspec.json.decode(header.get(_PROBE_KEY, "null"), type=Probe | None)
    except (OSError, KeyError, safetensors.SafetensorError, ValueError) as error:
        raise InputError(f"{path}: cannot read the model: {error}. {_REMEDY}") from error
    if model_config.factory not in (None, trusted_factory):
        option_remedy = f"pass --factory {model_config.factory} (in Python, trusted_factory)"
        raise InputError(
            f"{path}: the model needs the code of factory {model_config.factory!r}. If you trust "
            f"that code, {trust_remedy or option_remedy}."
        )
    trainer = create_trainer(model_config, encoding)
    parameters = _join_tensors(path, tensors, trainer)
    if header.get(_CHECKSUM_KEY) != _compute_checksum(header, parameters):
        raise InputError(f"{path}: the checksum differs, so the model is corrupt. {_REMEDY}")
    if probe and not probe.has_equal_scores(
        compute_probe(trainer, encoding, probe.has_signed_inputs)
    ):
        raise InputError(
            f"{path}: the factory {model_config.factory!r} computes other scores than the code "
            "that the file was trained with. Restore that code, or run from its directory."
        )
    metadata = {key: value for key, value in header.items() if not key.startswith(_KEY_PREFIX)}
    return SavedModel(trainer, parameters, model_config, encoding, metadata, header[_CHECKSUM_KEY])


def _check_version(path: Path, header: dict[str, str]) -> None:
    version = header.get(_VERSION_KEY)
    if version is None:
        raise InputError(f"{path}: not a gradmesh model: {_VERSION_KEY} is missing. {_REMEDY}")
    if version != FORMAT_VERSION:
        raise InputError(
            f"{path}: the model has format version {version!r}, expected {FORMAT_VERSION!r}. "
            "Use the gradmesh release that wrote it."
        )


def _join_tensors(path: Path, tensors: dict[str, FloatVector], trainer: Trainer) -> FloatVector:
    actual = {(name, tensor.shape) for name, tensor in tensors.items()}
    expected = {(tensor.name, tensor.shape) for tensor in trainer.layout.tensors}
    if actual != expected:
        raise InputError(
            f"{path}: the file has the tensors {sorted(actual - expected)}, but the model expects "
            f"{sorted(expected - actual)}. Use the model code that the file was trained with."
        )
    ordered = [tensors[tensor.name].ravel() for tensor in trainer.layout.tensors]
    return np.concatenate(ordered, dtype=np.float32)


def _compute_checksum(header: dict[str, str], parameters: FloatVector) -> str:
    digest = xxhash.xxh3_128((header[_MODEL_KEY] + header[_ENCODING_KEY]).encode())
    digest.update(parameters.data)
    return digest.hexdigest()
