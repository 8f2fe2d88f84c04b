"""Converts the PyTorch optimizer state of releases 0.4.0 and 0.5.0, without importing PyTorch.

training/pytorch/replica.py describes the result. Those releases stored no scheduler, so the
learner derives its values from the program. They recorded a loop's edits only
as numbers, so `complete_edits` takes the rest from the loop, once that has caught up.
"""

import json
import math
import re
from collections import defaultdict
from collections.abc import Sequence
from dataclasses import dataclass, replace
from typing import Any

import msgspec

from gradmesh.arrays import Buffer, FloatVector
from gradmesh.protocol import LearnerState

_TENSOR_KEY = "__tensor__"
_RECORD_KEY = "recorded_edits"
_ADDITION, _GRADIENT_FLAGS = "", "requires_grad"


@dataclass(frozen=True)
class _Tensor:
    type_name: str
    shape: Sequence[int]
    data: Buffer


def convert_optimizer_state(
    parameters: FloatVector, position: int, state: Buffer | None, summary: bytes = b""
) -> LearnerState:
    """Return the state of a `MeshOptimizer`, or of a `TorchTrainer` with its own optimizer.

    Args:
        state: The stored result of `export_state`. Without one, the program's initial state stays.
        summary: The `optimizer_summary` of the stored version.
    """
    content: dict[str, Any] = {_RECORD_KEY: _convert_summary(summary, position)}
    content |= {"format_version": 2, "step_count": position, "position": position}
    if state is not None:
        content |= _convert_content(_decode_content([state]))
    return LearnerState(parameters, _encode_content(content))


def is_converted_state(state: LearnerState, record_prefix: str = "") -> bool:
    prefix = f'{{"{_RECORD_KEY}": {record_prefix}'.encode()
    return any(part[: len(prefix)] == prefix for part in state.optimizer_parts[:1])


def has_incomplete_edits(state: LearnerState) -> bool:
    return is_converted_state(state, "[[")


def complete_edits(
    state: LearnerState, initial: dict[str, Any], current: dict[str, Any]
) -> LearnerState:
    """`initial` and `current` are the settings of a loop before and after it has caught up."""
    content, flags = _decode_content(state.optimizer_parts), list(initial[_GRADIENT_FLAGS])
    edits: dict[int, dict[str, Any]] = defaultdict(dict)
    for position, optimizer_index, group_index, name, value in content[_RECORD_KEY]:
        key = f"group/{optimizer_index}/{group_index}/{name}"
        if name == _GRADIENT_FLAGS:
            flags[group_index] = bool(value)
            edits[position][name] = list(flags)
        elif name == _ADDITION:
            edits[position] |= {
                item: packed
                for item, packed in current.items()
                if item.startswith((key, "scheduler/")) and packed != initial.get(item, ...)
            }
        elif key in current:
            edits[position][key] = _pack_like(value, current[key])
    content |= {_RECORD_KEY: [], "edits": list(edits.items())}
    return replace(state, optimizer_parts=_encode_content(content))


def _convert_content(stored: dict[str, Any]) -> dict[str, Any]:
    optimizers = list(stored["states"])
    for optimizer in optimizers:
        optimizers += optimizer["wrapped"].values()
    attributes = {
        f"optimizer/{index}/{name}": value
        for index, optimizer in enumerate(optimizers)
        for name, value in optimizer["attributes"].items()
        if name != "state" and not name.endswith("_hooks")
    }
    for index, name, value in stored.get("parameter_attributes", ()):
        attributes[f"parameter/{index}/{name}"] = value
    return {
        "optimizer_types": stored["optimizers"],
        "states": [item["attributes"].get("state", ["dict", []]) for item in optimizers],
        "extras": [item["extras"] for item in optimizers],
        "attributes": attributes,
        "stepped_indexes": stored["stepped"],
        "settings": {
            f"group/{index}/{group_index}/{name}": _pack_value(value)
            for (index, group_index), items in stored["group_states"]
            for name, value in items.items()
        },
    }


def _convert_summary(summary: bytes, position: int) -> list[list[Any]]:
    """Return the round, the optimizer, the group, the name and the value of each earlier edit."""
    edits = [
        [edit_round, *key, value]
        for key, origin in (msgspec.msgpack.decode(summary) if summary else {}).items()
        for edit_round, value in [*origin[2], origin[:2]]
        if key[0] >= 0 and edit_round < position
    ]
    return sorted(edits, key=lambda edit: edit[:4])


def _pack_value(value: Any) -> Any:
    if isinstance(value, dict):
        return ["dict", [[key, _pack_value(item)] for key, item in value.items()]]
    return ["list", list(map(_pack_value, value)), None] if isinstance(value, list) else value


def _pack_like(value: Any, packed: Any) -> Any:
    """Give recorded numbers the types of the loop's `packed` value, which replaces a None."""
    match packed, value:
        case _, None:
            return packed
        case ["original", inner], _:
            return ["original", _pack_like(value, inner)]
        case ["tensor", *description, values], _:
            return ["tensor", *description, [value] if isinstance(values, list) else value]
        case [name, items, None], list() if len(items) == len(value):
            return [name, list(map(_pack_like, value, items)), None]
        case int(), float() if value.is_integer():
            return type(packed)(value)
    return _pack_value(value)


def _decode_content(parts: Sequence[Buffer]) -> dict[str, Any]:
    data = b"".join(parts)
    offset = data.index(b"\n") + 1

    def read_tensor(value: dict[str, Any]) -> object:
        nonlocal offset
        if _TENSOR_KEY not in value:
            return value
        type_name, shape = value[_TENSOR_KEY]
        bit_count = int(match[0]) if (match := re.search(r"\d+", type_name)) else 8
        start, offset = offset, offset + math.prod(shape) * bit_count // 8
        return _Tensor(type_name, shape, memoryview(data)[start:offset])

    return dict(json.loads(data[:offset], object_hook=read_tensor))


def _encode_content(content: dict[str, Any]) -> list[Buffer]:
    parts: list[Buffer] = []

    def write_tensor(tensor: _Tensor) -> dict[str, object]:
        parts.append(tensor.data)
        return {_TENSOR_KEY: [tensor.type_name, tensor.shape]}

    line = json.dumps(content, default=write_tensor) + "\n"
    return [line.encode(), *parts]
