"""Everything outside `param_groups` that an optimizer's step can change.

`state_dict` alone omits attributes and wrapped optimizers, and `load_state_dict` converts integer
tensors to floats.
"""

from collections.abc import Iterator, Mapping, Sequence
from typing import Any, TypeVar

import torch
from torch import Tensor
from torch.optim import Optimizer
from torch.optim.optimizer import _global_optimizer_post_hooks, _global_optimizer_pre_hooks

from gradmesh.errors import InputError
from gradmesh.training.pytorch.serialization import ValuePacker, assign_item

_Item = TypeVar("_Item")
_STANDARD_KEYS = ("state", "param_groups", "defaults")


def find_wrapped_objects(roots: Sequence[_Item], base_type: type[_Item]) -> list[_Item]:
    """Return `roots`, and then the instances of `base_type` in their attributes, breadth first."""
    found = list(roots)
    for owner in found:
        for value in vars(owner).values():
            items = value if isinstance(value, list | tuple) else [value]
            found += [item for item in items if isinstance(item, base_type) and item not in found]
    return found


class OptimizerState:
    """The `state` of `optimizers`, and the attributes of those and of `parameters` that change.

    A numeric attribute can be state, such as a step count, or differ by worker, such as a measured
    time. So it takes the workers' median before each step, and a checkpoint has that median for one
    that differs.
    """

    def __init__(self, optimizers: Sequence[Optimizer], parameters: Mapping[int, Tensor]) -> None:
        self._type_names = [type(optimizer).__name__ for optimizer in optimizers]
        self._optimizers = find_wrapped_objects(optimizers, Optimizer)
        self._packer = ValuePacker(parameters, copies_tensors=False)
        self._owners: dict[str, object] = {
            **{f"optimizer/{index}/": item for index, item in enumerate(self._optimizers)},
            **{f"parameter/{index}/": item for index, item in parameters.items()},
        }
        initial = dict(self._pack_attributes())
        self._initial = {key: value for key, value in initial.items() if not _has_tensor(value)}
        self._tensor_keys = initial.keys() - self._initial.keys()
        self._deviating_keys: set[str] = set()
        self._medians: dict[str, float] = {}

    def count_hooks(self) -> int:
        names = ("_optimizer_step_pre_hooks", "_optimizer_step_post_hooks")
        tables = [vars(item).get(name, ()) for item in self._optimizers for name in names]
        tables += [_global_optimizer_pre_hooks, _global_optimizer_post_hooks]
        return sum(map(len, tables))

    def compute_signature(self) -> list[object]:
        """Return a value that an assignment or an in-place operation changes."""
        values: list[object] = []
        for optimizer in self._optimizers:
            values += [item for item in vars(optimizer).values() if not _is_number(item)]
            for entry in optimizer.state.values():
                values += entry.values() if isinstance(entry, dict) else [entry]
        return [
            item
            if isinstance(item, int | float | str)
            else (id(item), getattr(item, "_version", 0))
            for item in values
        ]

    def report_numbers(self) -> dict[str, tuple[float, int]]:
        """Return each changed numeric attribute, and -1 if it differs by worker."""
        changes = self._find_changed_attributes().items()
        return {
            key: (value, -(key in self._deviating_keys or key in self._medians))
            for key, value in changes
            if _is_number(value)
        }

    def assign_numbers(self, medians: Mapping[str, tuple[float, int]]) -> None:
        """`medians` is the workers' median of `report_numbers`."""
        self._deviating_keys.clear()
        self._medians = {key: value for key, (value, deviates) in medians.items() if deviates}
        for key, (value, _) in medians.items():
            attributes, name = self._locate_attribute(key)
            if attributes.get(name) != value:
                attributes[name] = value
                self._deviating_keys.add(key)

    def export_content(self) -> dict[str, Any]:
        return {
            "optimizer_types": self._type_names,
            "states": list(map(self._pack_state, self._optimizers)),
            "extras": [self._packer.pack_value(_get_extras(item)) for item in self._optimizers],
            "attributes": self._find_changed_attributes() | self._medians,
            "medians": self._medians,
        }

    def load_content(self, content: dict[str, Any]) -> None:
        if content["optimizer_types"] not in (None, self._type_names):
            raise InputError(
                f"the job's state has the optimizers {content['optimizer_types']}, but the program "
                f"has {self._type_names}; use the same ones on every worker and at every start"
            )
        unpack, self._medians = self._packer.unpack_value, content["medians"]
        rows = zip(self._optimizers, content["states"], content["extras"], strict=False)
        for optimizer, state, packed_extras in rows:
            if extras := unpack(packed_extras):
                optimizer.load_state_dict(optimizer.state_dict() | extras)
            optimizer.state.clear()
            optimizer.state.update(unpack(state))
            _match_parameter_layouts(optimizer)
        expected, actual = self._initial | content["attributes"], dict(self._pack_attributes())
        for key in (actual.keys() - self._tensor_keys) | expected.keys():
            attributes, name = self._locate_attribute(key)
            if key not in expected:
                del attributes[name]
            elif key not in actual or not _are_equal_constants(expected[key], actual[key]):
                assign_item(attributes, name, unpack(expected[key]))

    def _pack_state(self, optimizer: Optimizer) -> list[Any]:
        """A read of `state` inserts an empty entry, which must not change the result."""
        entries = optimizer.state.items()
        state = {key: entry for key, entry in entries if not isinstance(entry, dict) or entry}
        name, pairs = self._packer.pack_value(state)
        return [name, sorted(pairs, key=lambda pair: repr(pair[0]))]

    def _pack_attributes(self) -> Iterator[tuple[str, Any]]:
        for prefix, owner in self._owners.items():
            attributes = {
                name: value
                for name, value in vars(owner).items()
                if name not in _STANDARD_KEYS and not name.endswith("_hooks")
            }
            yield from self._packer.pack_items(attributes, prefix).items()

    def _find_changed_attributes(self) -> dict[str, Any]:
        """One that still has its initial value is no state, and may differ by worker."""
        return {
            key: value
            for key, value in self._pack_attributes()
            if key not in self._initial or not _are_equal_constants(value, self._initial[key])
        }

    def _locate_attribute(self, key: str) -> tuple[dict[str, Any], str]:
        name = key.split("/", 2)[-1]
        return vars(self._owners[key.removesuffix(name)]), name


def _get_extras(optimizer: Optimizer) -> dict[str, Any]:
    """Return what a subclass adds to `state_dict`, unless it wraps another optimizer."""
    is_wrapper = len(find_wrapped_objects([optimizer], Optimizer)) > 1
    if is_wrapper or type(optimizer).state_dict is Optimizer.state_dict:
        return {}
    return {key: item for key, item in optimizer.state_dict().items() if key not in _STANDARD_KEYS}


def _match_parameter_layouts(optimizer: Optimizer) -> None:
    """A fused step needs the parameter's strides, and any other needs `step` on the CPU."""
    for group in optimizer.param_groups:
        for parameter in group["params"]:
            entry = optimizer.state.get(parameter, {})
            for name, value in entry.items() if isinstance(entry, dict) else ():
                if not isinstance(value, Tensor) or value.is_sparse:
                    continue
                if name == "step" and not (group.get("fused") or group.get("capturable")):
                    entry[name] = value.cpu()
                elif value.shape == parameter.shape and not parameter.is_contiguous():
                    entry[name] = torch.empty_like(parameter, dtype=value.dtype).copy_(value)


def _is_number(value: object) -> bool:
    return isinstance(value, int | float) and not isinstance(value, bool)


def _has_tensor(packed: object) -> bool:
    return any(map(_has_tensor, packed)) if type(packed) is list else isinstance(packed, Tensor)


def _are_equal_constants(first: object, second: object) -> bool:
    return first is second or (not _has_tensor([first, second]) and first == second)
