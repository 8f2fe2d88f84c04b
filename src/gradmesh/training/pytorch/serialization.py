"""Encodes Python values for checkpoints and entries. Decoding runs no code.

A packed value is None, a bool, a number, a string, a tensor, or a list that starts with the name
of a type: ["dict", pairs], [SEQUENCE_TYPE, items, maximum length], ["parameter", index],
["parameter_id", index], ["array", tensor], ["tensor", dtype, is_cpu, nested lists] or ["nan"].
"""

import json
import re
from collections import deque
from collections.abc import Callable, Mapping, Sequence
from contextlib import suppress
from types import NoneType
from typing import Any

import numpy as np
import torch
from torch import Size, Tensor

from gradmesh.arrays import Buffer
from gradmesh.errors import InputError
from gradmesh.protocol import Hyperparameters
from gradmesh.training.module_state import TENSOR_KEY

# What `Hyperparameters.values` can hold.
MAX_NUMBER_COUNT = 2**16
_SCALAR_TYPES = {NoneType, bool, int, float, str}
_SEQUENCE_TYPES = {"list": list, "tuple": tuple, "deque": deque, "size": Size, "set": set}
_SEQUENCE_NAMES: dict[type, str] = {value: name for name, value in _SEQUENCE_TYPES.items()}
_MAX_EXACT_INTEGER = 2**53


class ValuePacker:
    """Packs values that may refer to `parameters`, which have the same order on every worker.

    Args:
        copies_tensors: Whether a tensor becomes lists, so that `==` compares packed values.
    """

    def __init__(self, parameters: Mapping[int, Tensor], *, copies_tensors: bool) -> None:
        self._parameters = parameters
        self._indexes = {id(parameter): index for index, parameter in parameters.items()}
        self._copies_tensors = copies_tensors

    def pack_items(self, items: Mapping[str, Any], prefix: str) -> dict[str, Any]:
        """Omit values such as functions, which every worker has from its own program."""
        packed = {}
        for name, value in items.items():
            if type(value) in _SCALAR_TYPES and value == value:
                packed[f"{prefix}{name}"] = value
            else:
                with suppress(InputError):
                    packed[f"{prefix}{name}"] = self.pack_value(value)
        return packed

    def pack_value(self, value: Any) -> Any:
        if type(value) is int and value in self._indexes:
            return ["parameter_id", self._indexes[value]]
        if type(value) in _SCALAR_TYPES:
            return value if value == value else ["nan"]
        if isinstance(value, Tensor):
            return self._pack_tensor(value)
        if name := _SEQUENCE_NAMES.get(type(value)):
            items = list(map(self.pack_value, value))
            items = sorted(items, key=repr) if name == "set" else items
            return [name, items, getattr(value, "maxlen", None)]
        if isinstance(value, dict):
            return ["dict", [list(map(self.pack_value, item)) for item in value.items()]]
        if isinstance(value, np.generic):
            return self.pack_value(value.item())
        if isinstance(value, np.ndarray) and value.dtype.kind in "bif":
            return ["array", self._pack_tensor(torch.from_numpy(value.copy()))]
        raise InputError(
            f"the optimizer's state or loop_state has a value of type {type(value).__name__}, "
            "expected tensors, numbers, strings and containers of those"
        )

    def unpack_value(self, packed: Any) -> Any:
        match packed:
            case ["parameter", index]:
                return self._parameters[index]
            case ["parameter_id", index]:
                return id(self._parameters[index])
            case ["nan"]:
                return float("nan")
            case ["array", tensor]:
                return self.unpack_value(tensor).numpy(force=True)
            case ["tensor", type_name, is_cpu, values]:
                device = "cpu" if is_cpu else next(iter(self._parameters.values())).device
                return torch.tensor(values, dtype=getattr(torch, type_name), device=device)
            case ["dict", items]:
                return {self.unpack_value(key): self.unpack_value(item) for key, item in items}
            case ["deque", items, max_length]:
                return deque(map(self.unpack_value, items), max_length)
            case [name, items, _]:
                return _SEQUENCE_TYPES[name](map(self.unpack_value, items))
        return packed

    def _pack_tensor(self, tensor: Tensor) -> Any:
        if id(tensor) in self._indexes:
            return ["parameter", self._indexes[id(tensor)]]
        if self._copies_tensors:
            return ["tensor", _get_type_name(tensor), tensor.is_cpu, tensor.tolist()]
        return tensor


def assign_item(items: dict[str, Any], name: str, value: Any) -> None:
    """Update a mutable value in place, because other objects may refer to it."""
    current = items.get(name)
    if isinstance(current, dict) and isinstance(value, dict):
        current.clear()
        current.update(value)
    elif isinstance(current, list) and isinstance(value, list):
        current[:] = value
    elif type(current) is type(value) is Tensor and (
        (current.shape, current.dtype) == (value.shape, value.dtype)
    ):
        current.detach().copy_(value)
    else:
        items[name] = value


def encode_content(content: dict[str, Any]) -> list[Buffer]:
    """Return a line of JSON, and then a copy of the bytes of each tensor that it describes."""
    parts: list[Buffer] = []

    def extract_tensor(tensor: Tensor) -> dict[str, object]:
        if tensor.is_sparse:
            return {TENSOR_KEY: [tensor._indices(), tensor._values(), tensor.shape]}
        copy = torch.empty(tensor.shape, dtype=tensor.dtype, device="cpu").copy_(tensor.detach())
        parts.append(copy.view(-1).view(torch.uint8).numpy().data)
        return {TENSOR_KEY: [_get_type_name(tensor), tensor.shape]}

    line = json.dumps(content, default=extract_tensor, sort_keys=True) + "\n"
    return [line.encode(), *parts]


def decode_content(parts: Sequence[Buffer], device: torch.device) -> dict[str, Any]:
    """The key "remainder" has the bytes that follow the content, which may be absent."""
    views = deque(view for part in parts if (view := memoryview(part).cast("B")))
    if not (line := views and re.match(rb'{"\w{6}.*\n', views[0])):
        return {"remainder": views[0] if len(views) == 1 else b"".join(views)}

    def read_bytes(count: int) -> memoryview:
        """A part ends only where a tensor does."""
        if count and not views[0]:
            views.popleft()
        data, views[0] = views[0][:count], views[0][count:]
        return data

    def insert_tensor(value: dict[str, Any]) -> object:
        match value.get(TENSOR_KEY):
            case [type_name, shape]:
                tensor = torch.empty(shape, dtype=getattr(torch, type_name), device="cpu")
                source = np.frombuffer(read_bytes(tensor.nbytes), np.uint8)
                tensor.view(-1).view(torch.uint8).numpy()[:] = source
                return tensor.to(device)
            case [indexes, values, shape]:
                return torch.sparse_coo_tensor(indexes, values, shape, check_invariants=True)
        return value

    content = json.loads(bytes(read_bytes(line.end())), object_hook=insert_tensor)
    return {**content, "remainder": views[0] if len(views) == 1 else b"".join(views)}


def extract_numbers(content: object, vector: Sequence[float]) -> Hyperparameters:
    """Make `vector` and the finite numbers of a JSON value subject to the entry's median."""
    values: list[float] = []

    def extract_number(number: float) -> float:
        if isinstance(number, int) and abs(number) > _MAX_EXACT_INTEGER:
            return number
        values.append(float(number))
        return type(number)(0)

    structure = _map_numbers(json.dumps(content, sort_keys=True), extract_number)
    if (count := len(values) + len(vector)) > MAX_NUMBER_COUNT:
        raise InputError(
            f"the round's changes of param_groups and loop_state have {count:,} numbers, above the "
            f"limit of {MAX_NUMBER_COUNT:,}; keep large tensors in buffers or in optimizer.state"
        )
    return Hyperparameters(json.dumps(structure).encode(), (*values, *vector))


def insert_numbers(hyperparameters: Hyperparameters) -> tuple[Any, list[float]]:
    """Invert `extract_numbers`."""
    values = iter(hyperparameters.values)
    content = _map_numbers(hyperparameters.structure, lambda item: item or type(item)(next(values)))
    return content, list(values)


def _map_numbers(text: str | bytes, convert_number: Callable[[float], float]) -> Any:
    return json.loads(
        text,
        parse_int=lambda number: convert_number(int(number)),
        parse_float=lambda number: convert_number(float(number)),
    )


def _get_type_name(tensor: Tensor) -> str:
    return str(tensor.dtype).removeprefix("torch.")
