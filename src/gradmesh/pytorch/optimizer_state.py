"""Serialization of optimizer state and integer buffers as safetensors, which runs no code."""

import json
from collections.abc import Sequence
from typing import Any

import safetensors.torch
import torch
from torch import Tensor
from torch.optim import Optimizer

from gradmesh.errors import InputError

_FORMAT_VERSION = 1
_HEADER_KEY = "header"
_TENSOR_KEY = "__tensor__"


def serialize_state(optimizers: Sequence[Optimizer], buffers: dict[str, Tensor]) -> bytes:
    """Return `buffers` and the state of each parameter. Hyperparameters are not included."""
    tensors: dict[str, Tensor] = {}

    def extract_tensor(value: object) -> dict[str, str]:
        if not isinstance(value, Tensor):
            raise InputError(
                f"the optimizer's state has a value of type {type(value).__name__}; "
                "use an optimizer whose state consists of tensors, numbers, lists and dicts"
            )
        key = str(len(tensors))
        tensors[key] = value.detach().contiguous()
        return {_TENSOR_KEY: key}

    header = {
        "format_version": _FORMAT_VERSION,
        "optimizers": _get_type_names(optimizers),
        "states": [list(optimizer.state_dict()["state"].items()) for optimizer in optimizers],
        "buffers": buffers,
    }
    encoded = json.dumps(header, default=extract_tensor).encode()
    tensors[_HEADER_KEY] = torch.frombuffer(bytearray(encoded), dtype=torch.uint8)
    return safetensors.torch.save(tensors)


def restore_state(
    state: bytes, optimizers: Sequence[Optimizer], buffers: dict[str, Tensor]
) -> None:
    """Load the result of `serialize_state` into `optimizers` and `buffers`."""
    tensors = safetensors.torch.load(state)

    def insert_tensor(value: dict[str, Any]) -> object:
        return tensors[value[_TENSOR_KEY]] if _TENSOR_KEY in value else value

    header = json.loads(tensors[_HEADER_KEY].numpy().tobytes(), object_hook=insert_tensor)
    actual = (header["format_version"], header["optimizers"])
    expected = (_FORMAT_VERSION, _get_type_names(optimizers))
    if actual != expected:
        raise InputError(
            f"the saved state has the format version and optimizers {actual}, expected "
            f"{expected}; resume with the code that wrote it, or use a new state directory"
        )
    for optimizer, items in zip(optimizers, header["states"], strict=True):
        optimizer.load_state_dict(optimizer.state_dict() | {"state": dict(items)})
    for name, buffer in buffers.items():
        buffer.copy_(header["buffers"][name])


def _get_type_names(optimizers: Sequence[Optimizer]) -> list[str]:
    return [type(optimizer).__name__ for optimizer in optimizers]
