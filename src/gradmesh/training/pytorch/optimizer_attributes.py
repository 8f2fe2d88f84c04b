"""Everything that an optimizer's step can change, as JSON values and tensors.

`state_dict` alone omits attributes and wrapped optimizers, and `load_state_dict` converts integer
tensors to floats. Neither matters in one process, but a job hands the state over in every term.
"""

from collections import deque
from collections.abc import Sequence
from contextlib import suppress
from types import NoneType
from typing import Any

from torch import Size, Tensor
from torch.optim import Optimizer

from gradmesh.errors import InputError
from gradmesh.training.pytorch.optimizer_copies import are_items_equal

_SEQUENCE_TYPES = {"list": list, "tuple": tuple, "deque": deque, "size": Size}
_STANDARD_KEYS = ("state", "param_groups")


class AttributeCodec:
    """`parameters` are the tensors that optimizers may refer to, in the same order on each root."""

    def __init__(self, parameters: Sequence[Tensor]) -> None:
        self._parameters = parameters
        self._indexes = {id(parameter): index for index, parameter in enumerate(parameters)}

    def export_attributes(self, optimizer: Optimizer, template: object) -> dict[str, Any]:
        """Its groups must hold all parameters that have a state.

        An attribute that still has its value in `template` is no state, and may differ by worker.
        """
        attributes, wrapped, extras = {}, {}, {}
        initial = getattr(template, "__dict__", {})
        for name, value in vars(optimizer).items():
            if isinstance(value, Optimizer):
                wrapped[name] = self.export_attributes(value, initial.get(name))
            elif name == "state":
                attributes[name] = self._pack_value(value)
            elif value is not optimizer.param_groups and name != "defaults":
                # Such as hooks and functions, which every root has from its own program.
                with suppress(InputError):
                    attributes[name] = packed = self._pack_value(value)
                    if name in initial and are_items_equal(packed, self._pack_value(initial[name])):
                        del attributes[name]
        if not wrapped:
            items = optimizer.state_dict().items()
            extras = {key: value for key, value in items if key not in _STANDARD_KEYS}
        return {"attributes": attributes, "wrapped": wrapped, "extras": self._pack_value(extras)}

    def load_attributes(self, optimizer: Optimizer, content: dict[str, Any]) -> None:
        if extras := self._unpack_value(content["extras"]):
            optimizer.load_state_dict(optimizer.state_dict() | extras)
        for name, wrapped_content in content["wrapped"].items():
            self.load_attributes(vars(optimizer)[name], wrapped_content)
        for name, packed in content["attributes"].items():
            value, current = self._unpack_value(packed), vars(optimizer).get(name)
            if isinstance(current, dict) and isinstance(value, dict):
                # This keeps a default factory, and a dictionary that two optimizers share.
                current.clear()
                current.update(value)
            else:
                vars(optimizer)[name] = value

    def unpack_state(self, content: dict[str, Any]) -> Any:
        """Return the attribute `state` from a result of `export_attributes`."""
        return self._unpack_value(content["attributes"].get("state", {}))

    def pack_parameter_attributes(self, attributes: dict[int, dict[str, Any]]) -> list[Any]:
        rows = []
        for index, items in attributes.items():
            for name, value in items.items():
                with suppress(InputError):
                    rows.append([index, name, self._pack_value(value)])
        return rows

    def unpack_parameter_attributes(self, rows: list[Any]) -> dict[int, dict[str, Any]]:
        attributes: dict[int, dict[str, Any]] = {}
        for index, name, packed in rows:
            attributes.setdefault(index, {})[name] = self._unpack_value(packed)
        return attributes

    def _pack_value(self, value: Any) -> Any:
        """A list in the result is the name of a type, followed by its content."""
        if id(value) in self._indexes:
            return ["parameter", self._indexes[id(value)]]
        if type(value) is int and value in self._indexes:
            return ["parameter_id", self._indexes[value]]
        if type(value) in (NoneType, bool, int, str) or isinstance(value, float | Tensor):
            return value
        if isinstance(value, dict):
            return ["dict", [list(map(self._pack_value, item)) for item in value.items()]]
        for name, sequence_type in _SEQUENCE_TYPES.items():
            if type(value) is sequence_type:
                return [name, list(map(self._pack_value, value)), getattr(value, "maxlen", None)]
        raise InputError(
            f"the optimizer's state has a value of type {type(value).__name__}; "
            "use an optimizer whose state consists of tensors, numbers, lists and dicts"
        )

    def _unpack_value(self, packed: Any) -> Any:
        match packed:
            case ["parameter", index]:
                return self._parameters[index]
            case ["parameter_id", index]:
                return id(self._parameters[index])
            case Tensor():
                return packed.to(self._parameters[0].device)
            case ["dict", items]:
                return {self._unpack_value(key): self._unpack_value(item) for key, item in items}
            case ["deque", items, max_length]:
                return deque(map(self._unpack_value, items), max_length)
            case [name, items, _]:
                return _SEQUENCE_TYPES[name](map(self._unpack_value, items))
        return packed
