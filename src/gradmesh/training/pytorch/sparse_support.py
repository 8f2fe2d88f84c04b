"""Decides which optimizers get a table's gradient as a sparse tensor.

A dense one costs a pass over the table, but most optimizers raise an error for a sparse one.
"""

import copy
import inspect
from collections import defaultdict
from collections.abc import Collection, Sequence
from typing import Any

import torch
from torch import Tensor, nn
from torch.optim import SGD, Adagrad, Optimizer, SparseAdam

from gradmesh.training.pytorch.optimizer_state import find_wrapped_objects

_PROBE_ROW_COUNT = 2


class SparseSupport:
    """`tables` are the parameters whose gradient is sparse in PyTorch."""

    def __init__(self, optimizers: Sequence[Optimizer], tables: Collection[Tensor]) -> None:
        self._optimizers, self._tables = find_wrapped_objects(optimizers, Optimizer), set(tables)
        self._probe_results: dict[Optimizer, bool] = {}

    def find_sparse_parameters(self) -> set[Tensor]:
        return {
            parameter
            for optimizer in self._optimizers
            for group in optimizer.param_groups
            for parameter in group["params"]
            if isinstance(optimizer, SparseAdam)
            or (parameter in self._tables and self._accepts_sparse(optimizer, group))
        }

    def _accepts_sparse(self, optimizer: Optimizer, group: dict[str, Any]) -> bool:
        if type(optimizer) in (SGD, Adagrad):
            return not any(map(group.get, ("momentum", "weight_decay", "fused")))
        if optimizer not in self._probe_results:
            bases = set(type(optimizer).__mro__) - {Optimizer}
            is_standard = any(base.__module__.startswith("torch.optim") for base in bases)
            is_wrapper = len(find_wrapped_objects([optimizer], Optimizer)) > 1
            is_custom = not (is_standard or is_wrapper)
            self._probe_results[optimizer] = is_custom and _try_step(optimizer, self._tables)
        return self._probe_results[optimizer]


@torch.no_grad()
def _try_step(optimizer: Optimizer, tables: set[Tensor]) -> bool:
    """Step a copy that has the first rows of each tensor, without the optimizer's hooks."""
    state: dict[Tensor, Any] = defaultdict(dict)
    copies: dict[int, Any] = {id(optimizer.state): state}
    try:
        for parameter in (item for group in optimizer.param_groups for item in group["params"]):
            small = copies[id(parameter)] = nn.Parameter(_copy_first_rows(parameter))
            gradient = torch.ones_like(small)
            small.grad = gradient.to_sparse(1) if parameter in tables else gradient
            for name, value in optimizer.state.get(parameter, {}).items():
                state[small][name] = _copy_first_rows(value)
        attributes = {
            k: v for k, v in vars(optimizer).items() if not k.endswith("_hooks") and k != "step"
        }
        probe = object.__new__(type(optimizer))
        vars(probe).update(copy.deepcopy(attributes, copies))
        for _ in range(2):
            inspect.unwrap(type(optimizer).step)(probe)
    except Exception:
        return False
    return True


def _copy_first_rows(value: Any) -> Any:
    if not isinstance(value, Tensor):
        return copy.deepcopy(value)
    return (value[:_PROBE_ROW_COUNT] if value.dim() else value).detach().clone()
