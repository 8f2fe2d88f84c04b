"""Finds the tensors that a step hook has kept from an earlier step, outside the optimizer.

Such a tensor lacks the steps of the other leaders. A hook may still keep it for a log, pass it to
another hook of the same step, or cache a constant.
"""

from collections.abc import Sequence
from typing import Any
from weakref import WeakSet

import torch
from torch import Tensor, UntypedStorage
from torch.optim import Optimizer
from torch.utils._pytree import tree_leaves


class HookTensors:
    """Tracks the storages whose values derive from parameters, gradients or optimizer state."""

    def __init__(self) -> None:
        self._current: WeakSet[UntypedStorage] = WeakSet()
        self._stale: WeakSet[UntypedStorage] = WeakSet()
        self._outdated: set[UntypedStorage] = set()

    def add_sources(self, tensors: Any) -> None:
        self._current.update(collect_storages(tensors))

    def add_stale_tensors(self, tensors: Any) -> None:
        """They count as stale until the end of this step."""
        self._outdated |= collect_storages(tensors)
        self._stale.update(self._outdated)

    def record_operation(self, name: str, inputs: Any, outputs: Any) -> None:
        # These read only the shape and the type of their input.
        if name.startswith("new_") or "_like." in name:
            return
        sources = collect_storages(inputs)
        for storages in (self._current, self._stale):
            if any(item in storages for item in sources):
                storages.update(collect_storages(outputs))

    def has_stale_tensor(self, values: Any) -> bool:
        return any(item in self._stale for item in collect_storages(values))

    def finish_step(self, optimizers: Sequence[Optimizer]) -> None:
        self._stale.difference_update(self._outdated)
        self._outdated.clear()
        if not self._current:
            return
        pending = list(optimizers)
        for optimizer in pending:
            values = tree_leaves(vars(optimizer))
            self._current.difference_update(collect_storages(values))
            pending += {item for item in values if isinstance(item, Optimizer)} - set(pending)
        self._stale.update(self._current)
        self._current.clear()


def collect_storages(values: Any) -> set[UntypedStorage]:
    tensors = (item for item in tree_leaves(values) if isinstance(item, Tensor))
    return {item.untyped_storage() for item in tensors if item.layout == torch.strided}
