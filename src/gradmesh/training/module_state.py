"""Reads the state of a `Replica` without importing PyTorch. `encode_content` has written it."""

import json
import math
import re
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from gradmesh.errors import GradmeshError
from gradmesh.layout import ParameterLayout, TensorSpec
from gradmesh.protocol import LearnerState

TENSOR_KEY = "__tensor__"


class ModuleState(NamedTuple):
    """What an export needs beside the vector.

    Attributes:
        buffer_names: In a state of release 0.6.0, those that the last step has not trained.
        integer_buffers: The integer and boolean buffers that training has changed.
        mask_age: The rounds since one of those may have changed, other than a single counter.
        written_values: The parameters that the loop wrote before the last step, at that time.
    """

    layout: ParameterLayout
    buffer_names: list[str]
    integer_buffers: dict[str, NDArray[Any]]
    mask_age: float
    written_values: dict[str, NDArray[Any]]


def read_module_state(state: LearnerState) -> ModuleState:
    parts = state.optimizer_parts
    data = memoryview(parts[0] if len(parts) == 1 else b"".join(parts))
    offset = line.end() if (line := re.match(rb"{.*\n", data)) else 0

    def read_tensor(value: dict[str, Any]) -> object:
        nonlocal offset
        match value.get(TENSOR_KEY):
            case [type_name, shape]:
                bits = re.search(r"\d+", type_name)
                start = offset
                offset += math.prod(shape) * (int(bits[0]) // 8 if bits else 1)
                return type_name, shape, data[start:offset]
        return value

    content = json.loads(bytes(data[:offset]) or "{}", object_hook=read_tensor)
    if not (tensors := content.get("tensors")):
        raise GradmeshError(
            "an earlier release wrote the job's newest checkpoint, which lacks the names of the "
            "module's tensors; run your program, and save the model there"
        )
    stepped = set(content.get("stepped_indexes", ()))
    unstepped_names = [name for index, (name, _) in enumerate(tensors) if index not in stepped]
    integers, written_values = (
        {
            name: np.frombuffer(values, type_name).reshape(shape)
            for name, (type_name, shape, values) in content.get(key, {}).items()
        }
        for key in ("integer_buffers", "written_values")
    )
    masks = {name for name, item in integers.items() if item.size > 1 or item.dtype == bool}
    return ModuleState(
        ParameterLayout(TensorSpec(name, tuple(shape)) for name, shape in tensors),
        content.get("buffer_names", unstepped_names),
        integers,
        _compute_write_age(content, masks) if masks else math.inf,
        written_values,
    )


def _compute_write_age(content: dict[str, Any], names: set[str]) -> int:
    """The state has the rounds of occasional writes, but not their tensors."""
    positions = [position for position, _ in content.get("write_kinds", ())]
    if not positions or names.intersection(content.get("averaged_buffers", ())):
        return 0
    return int(content["position"] - max(positions))
