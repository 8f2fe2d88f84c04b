"""Observes calls that leave no trace, because the loop has no gradients."""

import functools
import threading
from collections.abc import Callable, Iterable, Sequence
from typing import Any
from weakref import WeakSet

import torch
from torch import Tensor, nn
from torch.optim import Optimizer

from gradmesh.training.pytorch.flat_module import collect_parameters

_local = threading.local()


class ZeroGradRecord:
    """Records this thread's calls of any module's or optimizer's `zero_grad`, while it exists."""

    def __init__(self) -> None:
        _wrap_zero_grad(nn.Module, nn.Module.parameters)
        _wrap_zero_grad(Optimizer, _collect_optimizer_parameters)
        # The ids of the parameters, by the value of `set_to_none`.
        self.parameter_ids: dict[bool, set[int]] = {False: set(), True: set()}
        vars(_local).setdefault("records", WeakSet()).add(self)

    def find_zeroed_indexes(self, tensors: Sequence[Tensor]) -> frozenset[int] | None:
        """Return `LoopSettings.zeroed_indexes`."""
        zeroed_ids, deleted_ids = self.parameter_ids[False], self.parameter_ids[True]
        if (zeroed_ids | deleted_ids).isdisjoint(map(id, tensors)):
            return None
        zeroed_ids = zeroed_ids - deleted_ids
        return frozenset(index for index, item in enumerate(tensors) if id(item) in zeroed_ids)


def record_zero_grad(parameters: Iterable[Tensor], set_to_none: bool) -> None:
    parameter_ids = set(map(id, parameters))
    for record in getattr(_local, "records", ()):
        record.parameter_ids[bool(set_to_none)] |= parameter_ids


def _collect_optimizer_parameters(optimizer: Optimizer) -> Iterable[Tensor]:
    return collect_parameters([optimizer])


@functools.cache
def _wrap_zero_grad(owner_type: Any, get_parameters: Callable[[Any], Iterable[Tensor]]) -> None:
    """An attribute of an instance would enter its copies and pickles, and miss its wrappers."""
    original = owner_type.zero_grad
    record_call = torch.compiler.disable(record_zero_grad)  # type: ignore[no-untyped-call]

    @functools.wraps(original)
    def zero_grad(self: Any, set_to_none: bool = True) -> None:
        # The default call must not split a compiled graph.
        if not (set_to_none and torch.compiler.is_compiling()):
            record_call(get_parameters(self), set_to_none)
        original(self, set_to_none)

    owner_type.zero_grad = zero_grad
