"""The tensors and lists in `param_groups` that a program may retain and edit in place.

An undo or a skipped round puts copies into the groups. It must not overwrite the program's object,
which may be a constant, unless the loop has shown that it edits that object in place.
"""

from collections.abc import Sequence
from dataclasses import dataclass
from typing import Any

from torch import Tensor

from gradmesh.training.pytorch.optimizer_copies import Group, are_items_equal, copy_item


@dataclass(slots=True)
class _Item:
    """`group_value` is the object that the loop has found in its group."""

    program_value: Any
    is_edited_in_place: bool = False
    group_value: Any = None
    snapshot: Any = None

    def create_snapshot(self) -> tuple[int, Any]:
        return getattr(self.program_value, "_version", 0), copy_item(self.program_value)


class MutableItems:
    """Covers one optimizer. Call `attach_values` before the loop's body, `read_values` after it."""

    def __init__(self, groups: Sequence[Group]) -> None:
        self._items: dict[tuple[int, str], _Item] = {}
        self.read_values(groups)

    def attach_values(self, groups: Sequence[Group]) -> None:
        """Put each of the program's objects back into its group, if it can have that value."""
        for (index, name), item in self._items.items():
            value, target = groups[index][name], item.program_value
            if value is not target and type(value) is type(target):
                if item.is_edited_in_place:
                    target[... if isinstance(target, Tensor) else slice(None)] = value
                if are_items_equal(target, value):
                    groups[index][name] = target
            item.group_value, item.snapshot = groups[index][name], item.create_snapshot()

    def read_values(self, groups: Sequence[Group]) -> bool:
        """Put back each edited object that a copy has replaced. Return whether there was one."""
        previous, self._items, has_outdated_edit = self._items, {}, False
        for index, group in enumerate(groups):
            for name, value in group.items():
                item = previous.get((index, name))
                if item is None or value is not item.group_value:
                    if name == "params" or not isinstance(value, Tensor | list):
                        continue
                    item = _Item(value)
                elif not are_items_equal(item.snapshot, item.create_snapshot()):
                    group[name], item.is_edited_in_place = item.program_value, True
                    has_outdated_edit |= value is not item.program_value
                item.group_value, item.snapshot = group[name], item.create_snapshot()
                self._items[index, name] = item
        return has_outdated_edit
