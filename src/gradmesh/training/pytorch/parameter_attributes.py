"""The attributes of the leader's copies of the parameters.

Those of the program, such as `lr_mult`, are inputs of a step. Those that a step adds are state.
"""

from collections.abc import Iterator, Mapping
from contextlib import contextmanager
from numbers import Number
from typing import Any

import torch
from torch import Tensor
from torch.utils._pytree import tree_leaves

from gradmesh.errors import InputError
from gradmesh.training.pytorch.optimizer_copies import are_items_equal, copy_item


@contextmanager
def attach_attributes(
    copies: Mapping[Tensor, Tensor], added: dict[int, dict[str, Any]]
) -> Iterator[None]:
    """Update `added`, which has the attributes from earlier steps by the parameter's index."""
    snapshots = [copy_item(dict(vars(tensor))) for tensor in copies]
    for index, parameter in enumerate(copies.values()):
        vars(parameter).clear()
        vars(parameter).update(added.get(index, {}) | copy_item(snapshots[index]))
    yield
    added.clear()
    for index, (tensor, parameter) in enumerate(copies.items()):
        current = dict(vars(tensor))
        for name, value in vars(parameter).items():
            # A step hook sets an attribute of both objects.
            if name in current and current[name] is value:
                continue
            if name not in snapshots[index]:
                added.setdefault(index, {})[name] = value
            elif not are_items_equal(*map(_list_numbers, (snapshots[index][name], value))):
                raise InputError(
                    f"the optimizer's step changes the attribute {name!r} that the program has "
                    "set on a parameter, but only the leader runs the step; keep that value in "
                    "optimizer.state"
                )
        vars(parameter).clear()


def _list_numbers(value: Any) -> list[Any]:
    return [
        item
        for item in tree_leaves(value)
        if isinstance(item, Number) or (isinstance(item, Tensor) and item.layout == torch.strided)
    ]
