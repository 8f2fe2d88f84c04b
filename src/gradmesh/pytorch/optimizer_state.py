"""Serialization of optimizer state and integer buffers, which runs no code.

The format is a line of JSON, then the tensors' bytes. It takes one copy of the state, and
`safetensors.torch.save` takes two.
"""

import io
import json
from collections.abc import Sequence
from typing import Any

import torch
from torch import Tensor
from torch.optim import Optimizer

from gradmesh.errors import InputError

_FORMAT_VERSION = 1
_TENSOR_KEY = "__tensor__"


def serialize_state(optimizers: Sequence[Optimizer], buffers: dict[str, Tensor]) -> bytes:
    """Return `buffers` and the state of each parameter. Hyperparameters are not included."""
    contents: list[memoryview] = []

    def extract_tensor(value: object) -> dict[str, object]:
        if not isinstance(value, Tensor):
            raise InputError(
                f"the optimizer's state has a value of type {type(value).__name__}; "
                "use an optimizer whose state consists of tensors, numbers, lists and dicts"
            )
        contents.append(value.detach().cpu().reshape(-1).view(torch.uint8).numpy().data)
        return {_TENSOR_KEY: [str(value.dtype).removeprefix("torch."), value.shape]}

    header = {
        "format_version": _FORMAT_VERSION,
        "optimizers": _get_type_names(optimizers),
        "states": [list(optimizer.state_dict()["state"].items()) for optimizer in optimizers],
        "buffers": buffers,
    }
    encoded = json.dumps(header, default=extract_tensor).encode()
    return b"".join((encoded, b"\n", *contents))


def restore_state(
    state: bytes, optimizers: Sequence[Optimizer], buffers: dict[str, Tensor]
) -> None:
    """Load the result of `serialize_state` into `optimizers` and `buffers`."""
    stream = io.BytesIO(state)

    def insert_tensor(value: dict[str, Any]) -> object:
        if _TENSOR_KEY not in value:
            return value
        type_name, shape = value[_TENSOR_KEY]
        tensor = torch.empty(shape, dtype=getattr(torch, type_name))
        stream.readinto(tensor.view(-1).view(torch.uint8).numpy().data)
        return tensor

    header = json.loads(stream.readline(), object_hook=insert_tensor)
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
