"""Private copies of the user's optimizers and schedulers, for the thread of the root optimizer."""

import copy
from collections.abc import Mapping, Sequence
from types import MethodType
from typing import Any, cast

from torch import Tensor, is_tensor, nn
from torch.optim import Optimizer
from torch.optim.lr_scheduler import LRScheduler

from gradmesh.training.pytorch.step_hooks import list_hook_tables

Group = dict[str, Any]
# The index of the optimizer and of the group, and the item's name.
ItemKey = tuple[int, int, str]


def copy_optimizer(optimizer: Optimizer, replacements: Mapping[Tensor, Tensor]) -> Optimizer:
    """Return a deep copy that has `replacements[parameter]` instead of each parameter."""
    # `copy.deepcopy(optimizer)` would drop a subclass's attributes. A scheduler adds the
    # attribute "step", which is bound to the original.
    attributes = {name: value for name, value in vars(optimizer).items() if name != "step"}
    memo: dict[int, Any] = {id(key): item for key, item in replacements.items()}
    # Each step takes the hooks from the original.
    hook_tables = list_hook_tables(optimizer)
    memo |= {id(hooks): type(hooks)() for hooks in hook_tables}
    result = object.__new__(type(optimizer))
    vars(result).update(copy.deepcopy(attributes, memo))
    _replace_ids(result, {id(key): id(item) for key, item in replacements.items()}, set())
    # A fused step needs the strides of the replacements, which are contiguous.
    for state in filter(None, map(result.state.get, replacements.values())):
        state.update({key: item.contiguous() for key, item in state.items() if is_tensor(item)})
    return result


def _replace_ids(value: Any, ids: Mapping[int, int], visited: set[int]) -> Any:
    """Translate each `id(parameter)`, in place where `value` is mutable."""
    if type(value) is int:
        return ids.get(value, value)
    if type(value) in (tuple, frozenset):
        return type(value)(_replace_ids(item, ids, visited) for item in value)
    if isinstance(value, Optimizer | dict | list | set) and id(value) not in visited:
        visited.add(id(value))
        content: Any = vars(value) if isinstance(value, Optimizer) else value
        items = tuple(content.items() if isinstance(content, dict) else content)
        content.clear()
        items = _replace_ids(items, ids, visited)
        add_items = content.extend if isinstance(content, list) else content.update
        add_items(dict(items) if isinstance(content, dict) else items)
    return value


def copy_scheduler(scheduler: LRScheduler, optimizer: Optimizer) -> LRScheduler:
    """Return a scheduler of `optimizer`, with the state of `scheduler`."""
    original = scheduler.optimizer
    pairs = [
        (original, optimizer),
        (original.param_groups, optimizer.param_groups),
        *zip(original.param_groups, optimizer.param_groups, strict=True),
    ]
    copies: dict[int, Any] = {id(value): replacement for value, replacement in pairs}

    # A deep copy would include the owner of a bound method that computes the rate.
    def copy_value(value: Any) -> Any:
        if id(value) in copies:
            return copies[id(value)]
        if type(value) in (list, tuple):
            return type(value)(map(copy_value, value))
        if type(value) is dict:
            return {key: copy_value(item) for key, item in value.items()}
        if isinstance(value, MethodType):
            return MethodType(value.__func__, copies.get(id(value.__self__), value.__self__))
        if getattr(value, "optimizer", None) is not original:
            return value
        result = copies[id(value)] = copy.copy(value)
        vars(result).update(copy_value(vars(value)))
        return result

    return cast(LRScheduler, copy_value(scheduler))


def copy_groups(optimizer: Optimizer) -> list[Group]:
    """Return `optimizer.param_groups` as a copy that later edits do not change."""
    groups = optimizer.param_groups
    return [copy_group(group) | {"params": list(group["params"])} for group in groups]


def copy_group(group: Group) -> Group:
    return {key: item if key == "params" else copy_item(item) for key, item in group.items()}


def copy_item(item: Any) -> Any:
    """A scheduler or a loop can change a tensor or a container in place."""
    if type(item) in (list, tuple):
        return type(item)(map(copy_item, item))
    if type(item) is dict:
        return {key: copy_item(value) for key, value in item.items()}
    return item.clone() if is_tensor(item) and not isinstance(item, nn.Parameter) else item


def find_default_items(optimizers: Sequence[Optimizer]) -> frozenset[ItemKey]:
    """Return the mutable items whose object is that of their optimizer's `defaults`."""
    return frozenset(
        (index, group_index, name)
        for index, optimizer in enumerate(optimizers)
        for name, value in getattr(optimizer, "defaults", {}).items()
        if isinstance(value, Tensor | list | dict)
        for group_index, group in enumerate(optimizer.param_groups)
        if group.get(name) is value
    )


def find_first_alias(groups: Sequence[Group], group_index: int, name: str) -> int:
    """Return the index of the first group that shares the mutable item `name` of `group_index`."""
    item = groups[group_index].get(name)
    if not isinstance(item, Tensor | list | dict):
        return group_index
    return next(index for index, group in enumerate(groups) if group.get(name) is item)


def find_group_changes(before: Group, after: Group) -> Group:
    """Return the items of `after` that `before` does not have."""
    return {
        key: value
        for key, value in after.items()
        if key not in before or not _is_equal(key, before[key], value)
    }


def are_items_equal(first: Any, second: Any) -> bool:
    """A list equals a tuple with the same elements, because JSON converts one to the other."""
    if first is second:
        return True
    if isinstance(first, list | tuple) and isinstance(second, list | tuple):
        return len(first) == len(second) and all(map(are_items_equal, first, second))
    if isinstance(first, dict) and isinstance(second, dict):
        return are_items_equal(list(first.items()), list(second.items()))
    if is_tensor(first) and is_tensor(second):
        if first.shape != second.shape:
            return False
        second = second.to(first.device)
    result = first == second
    if isinstance(first, float | Tensor) and isinstance(second, float | Tensor):
        # An item that remains NaN is unchanged.
        result |= (first != first) & (second != second)
    return bool(result.all() if is_tensor(result) else result)


def _is_equal(key: str, first: Any, second: Any) -> bool:
    return set(first) == set(second) if key == "params" else are_items_equal(first, second)
