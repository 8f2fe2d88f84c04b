"""Identifies a program's module, for the handshake and for its state directory."""

import dataclasses
from pathlib import Path

import msgspec
import numpy as np
import xxhash

from gradmesh.errors import InputError
from gradmesh.paths import path_exists, read_file
from gradmesh.provisioning.kit import Kit
from gradmesh.provisioning.profiles import describe_tensors
from gradmesh.storage.files import write_atomically
from gradmesh.training.pytorch.flat_module import FlatModule

LAYOUT_FILE_NAME = "model-layout.txt"
_SIGN_SAMPLE_SIZE = 256
_PROJECTION_CHUNK_SIZE = 1 << 20


def add_module_layout(kit: Kit, flat_module: FlatModule) -> Kit:
    manifest = msgspec.structs.replace(
        kit.manifest,
        model_layout=_compute_model_fingerprint(flat_module),
        tensors=describe_tensors(kit.manifest, flat_module.layout),
    )
    return dataclasses.replace(kit, manifest=manifest)


def record_layout(state_directory: Path, layout: str) -> None:
    """Raise InputError if an earlier start recorded another model layout."""
    if not path_exists(path := state_directory / LAYOUT_FILE_NAME):
        write_atomically(path, layout.encode())
    # Release 0.4.0 and earlier ones recorded only the first part.
    elif not layout.startswith(recorded := read_file(path).decode()):
        raise InputError(
            f"{path}: the state has the model layout {recorded}, but the module has {layout}; "
            "create the same module, after the same torch.manual_seed, and load no later checkpoint"
        )


def _compute_model_fingerprint(flat_module: FlatModule) -> str:
    """Cover the initial values in ways that rounding on other hardware preserves."""
    signs, projections = xxhash.xxh3_64(), xxhash.xxh3_64()
    # Unlike those of `default_rng`, its numbers are the same in every NumPy release.
    generator = np.random.RandomState(0)
    for tensor in flat_module.get_tensors():
        values, projection = tensor.numpy(force=True).ravel(), 0.0
        signs.update(np.packbits(values[:_SIGN_SAMPLE_SIZE] > 0).data)
        for start in range(0, len(values), _PROJECTION_CHUNK_SIZE):
            chunk = np.nan_to_num(values[start : start + _PROJECTION_CHUNK_SIZE], True, 0, 1, -1)
            projection += chunk @ generator.uniform(-1, 1, len(chunk))
        projections.update(f"{projection:.2e}".encode())
    return (
        f"{flat_module.layout.compute_fingerprint()} with initial values "
        f"{signs.hexdigest()}{projections.hexdigest()}"
    )
