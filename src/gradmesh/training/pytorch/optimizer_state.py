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

from gradmesh.arrays import BLOCK_SIZE, Buffer
from gradmesh.errors import InputError

_FORMAT_VERSION = 1
_TENSOR_KEY = "__tensor__"
# Two rounding units of bfloat16.
_RELATIVE_TOLERANCE = 2.0**-6
# Terms that cancel leave the rounding error of larger values. This is relative to their block.
_CANCELLATION_TOLERANCE = 2.0**-16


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
    try:
        encoded = json.dumps(header | content, default=extract_tensor).encode()
    except TypeError as error:
        raise InputError(
            f"a dict in the optimizer's param_groups has an unsupported key ({error}); store the "
            "values of a parameter in optimizer.state"
        ) from error
    return b"".join((encoded, b"\n", *contents))


def decode_state(optimizers: Sequence[Optimizer], state: Buffer) -> dict[str, Any]:
    """Return the content that `encode_state` was given, with its tensors on the CPU."""
    stream = io.BytesIO(state)

    def insert_tensor(value: dict[str, Any]) -> object:
        if _TENSOR_KEY not in value:
            return value
        type_name, shape = value[_TENSOR_KEY]
        tensor = torch.empty(shape, dtype=getattr(torch, type_name))
        if stream.readinto(tensor.view(-1).view(torch.uint8).numpy().data) != tensor.nbytes:
            raise InputError(f"the optimizer state ends inside a tensor of shape {shape}")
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


def are_states_close(optimizers: Sequence[Optimizer], expected: Buffer, actual: Buffer) -> bool:
    """Return whether `actual`, which may be malformed, differs from `expected` only by rounding."""
    try:
        return expected == actual or _are_values_close(
            decode_state(optimizers, expected), decode_state(optimizers, actual)
        )
    except (InputError, ValueError, TypeError, LookupError, AttributeError, RuntimeError):
        return False


def _are_values_close(expected: Any, actual: Any) -> bool:
    if type(expected) is not type(actual):
        return False
    if isinstance(expected, dict):
        return _are_values_close(list(expected.items()), list(actual.items()))
    if isinstance(expected, list | tuple):
        return len(expected) == len(actual) and all(map(_are_values_close, expected, actual))
    if isinstance(expected, float | Tensor):
        return _are_tensors_close(torch.as_tensor(expected), torch.as_tensor(actual))
    return bool(expected == actual)


def _are_tensors_close(expected: Tensor, actual: Tensor) -> bool:
    if (expected.shape, expected.dtype) != (actual.shape, actual.dtype):
        return False
    if not expected.is_floating_point():
        return torch.equal(expected, actual)
    padding = (0, -expected.numel() % BLOCK_SIZE)
    expected, actual = (
        torch.nn.functional.pad(tensor.reshape(-1), padding).view(-1, BLOCK_SIZE)
        for tensor in (expected, actual)
    )
    # A tensor without negative values may be a mean of squares, by whose root the step is divided.
    has_negatives = bool((expected < 0).any())
    if not has_negatives and (actual < 0).any():
        return False
    magnitudes = expected.abs().nan_to_num_(0, 0)
    floors = magnitudes.amax(1, keepdim=True) * _CANCELLATION_TOLERANCE ** (2 - has_negatives)
    is_close = (actual - expected).abs_() <= magnitudes.mul_(_RELATIVE_TOLERANCE).add_(floors)
    return bool((is_close | (actual == expected) | (actual.isnan() & expected.isnan())).all())


def _get_type_names(optimizers: Sequence[Optimizer]) -> list[str]:
    return [type(optimizer).__name__ for optimizer in optimizers]
