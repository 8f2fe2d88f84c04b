"""Serialization of optimizer state, which runs no code.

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

from gradmesh.arrays import Buffer
from gradmesh.errors import InputError

_FORMAT_VERSION = 1
_TENSOR_KEY = "__tensor__"


def encode_state(optimizers: Sequence[Optimizer], content: dict[str, Any]) -> bytes:
    """Encode `content`, which has JSON values and tensors, with the types of `optimizers`."""
    contents: list[memoryview] = []

    def extract_tensor(value: object) -> dict[str, object]:
        if not isinstance(value, Tensor):
            raise InputError(
                f"the optimizer's state has a value of type {type(value).__name__}; "
                "use an optimizer whose state consists of tensors, numbers, lists and dicts"
            )
        contents.append(value.detach().cpu().reshape(-1).view(torch.uint8).numpy().data)
        return {_TENSOR_KEY: [str(value.dtype).removeprefix("torch."), value.shape]}

    header = {"format_version": _FORMAT_VERSION, "optimizers": _get_type_names(optimizers)}
    encoded = json.dumps(header | content, default=extract_tensor).encode()
    return b"".join((encoded, b"\n", *contents))


def decode_state(optimizers: Sequence[Optimizer], state: Buffer) -> dict[str, Any]:
    """Return the content that `encode_state` was given, with its tensors on the CPU."""
    stream = io.BytesIO(state)

    def insert_tensor(value: dict[str, Any]) -> object:
        if _TENSOR_KEY not in value:
            return value
        type_name, shape = value[_TENSOR_KEY]
        tensor = torch.empty(shape, dtype=getattr(torch, type_name))
        stream.readinto(tensor.view(-1).view(torch.uint8).numpy().data)
        return tensor

    header: dict[str, Any] = json.loads(stream.readline(), object_hook=insert_tensor)
    actual = (header["format_version"], header["optimizers"])
    expected = (_FORMAT_VERSION, _get_type_names(optimizers))
    if actual != expected:
        raise InputError(
            f"the optimizer state has the format version and optimizers {actual}, expected "
            f"{expected}; use the same optimizers on every worker and at every start"
        )
    return header


def _get_type_names(optimizers: Sequence[Optimizer]) -> list[str]:
    return [type(optimizer).__name__ for optimizer in optimizers]
