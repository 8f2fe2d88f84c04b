"""Private copies of the user's optimizers and schedulers, for the thread of the root optimizer."""

import copy
from collections.abc import Mapping
from typing import Any

from torch import Tensor
from torch.optim import Optimizer
from torch.optim.lr_scheduler import LRScheduler

Group = dict[str, Any]


def copy_optimizer(optimizer: Optimizer, replacements: Mapping[Tensor, Tensor]) -> Optimizer:
    """Return a deep copy that has `replacements[parameter]` instead of each parameter."""
    # `copy.deepcopy(optimizer)` would drop its hooks and a subclass's attributes. A scheduler
    # adds the attribute "step", which is bound to the original.
    attributes = {name: value for name, value in vars(optimizer).items() if name != "step"}
    memo = {id(parameter): replacement for parameter, replacement in replacements.items()}
    result = object.__new__(type(optimizer))
    vars(result).update(copy.deepcopy(attributes, memo))
    return result


def copy_scheduler(scheduler: LRScheduler, optimizer: Optimizer) -> LRScheduler:
    """Return a scheduler of `optimizer`, with the state of `scheduler`."""
    # A deep copy would include the owner of a bound method that computes the rate.
    result = copy.copy(scheduler)
    result.optimizer = optimizer
    for name, value in vars(scheduler).items():
        if isinstance(value, list | tuple):
            vars(result)[name] = [
                copy_scheduler(item, optimizer) if isinstance(item, LRScheduler) else item
                for item in value
            ]
    return result


def copy_groups(optimizer: Optimizer) -> list[Group]:
    """Return `optimizer.param_groups` as a copy that later edits do not change."""
    return [
        {key: value.clone() if isinstance(value, Tensor) else value for key, value in group.items()}
        | {"params": list(group["params"])}
        for group in optimizer.param_groups
    ]


def find_group_changes(before: Group, after: Group) -> Group:
    """Return the items of `after` that `before` does not have."""
    return {
        key: value
        for key, value in after.items()
        if key not in before or not _is_equal(key, before[key], value)
    }


def _is_equal(key: str, first: Any, second: Any) -> bool:
    return set(first) == set(second) if key == "params" else bool(first == second)
