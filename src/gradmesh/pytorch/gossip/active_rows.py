"""Restricts the optimizer step of an embedding table to the rows that it can change.

Without weight decay, Adam and SGD leave a row unchanged while its gradient and its state are zero.
They are also elementwise, so a step on the other rows alone gives the result of a dense step.
"""

import math
from collections.abc import Iterator, Sequence
from contextlib import contextmanager

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor
from torch.optim import SGD, Adam, AdamW, Optimizer

from gradmesh.buffers import allocate_array
from gradmesh.kernels.support import DENSE, Support
from gradmesh.kernels.zeros import gather_table_rows, mark_nonzero_rows, scatter_table_rows

# Above this fraction of the rows, gathering and scattering cost more than a dense step.
_MAX_ACTIVE_FRACTION = 0.25


class ActiveRows:
    """The rows of one table that have had a gradient or a correction."""

    def __init__(self, table: Tensor, optimizers: Sequence[Optimizer]) -> None:
        self._table = table
        self._optimizers = optimizers
        self._is_active = np.zeros(len(table), np.bool_)
        self.mark_state()

    def mark_state(self) -> None:
        """Include the rows that have optimizer state, after it was loaded."""
        if self._table.is_cpu:
            for state, key in self._find_state():
                self._mark_rows(state[key])

    def mark_gradient(self, gradient: Tensor) -> None:
        """Include the rows of `gradient`, which is a term of the round's gradient."""
        if gradient.is_cpu and gradient.is_sparse:
            self._is_active[gradient._indices()[0].numpy()] = True
        elif gradient.is_cpu:
            self._mark_rows(gradient)

    @contextmanager
    def select_rows(
        self, gradient: Tensor, correction: Tensor, support: Support
    ) -> Iterator[tuple[Tensor, Tensor]]:
        """Reduce the table and its optimizer state to the active rows, until the block ends.

        Yields the corrected gradient and the correction of those rows. `correction` is a view of
        a vector that is zero outside `support`.
        """
        table = self._table
        if (indexes := self._find_indexes(correction, support)) is None:
            direction = create_tensor(table.shape, table.device)
            yield torch.add(gradient, correction, out=direction), correction
            return
        values, correction = table.data, _gather_rows(correction, indexes)
        tensors = {(id(state), key): state[key] for state, key in self._find_state()}
        for state, key in self._find_state():
            state[key] = _gather_rows(state[key], indexes)
        table.data = _gather_rows(values, indexes)
        try:
            yield _gather_rows(gradient, indexes).add_(correction), correction
        finally:
            for state, key in self._find_state():
                # The optimizer creates its state in the first step.
                if (tensor := tensors.get((id(state), key))) is None:
                    tensor = torch.from_numpy(np.zeros(values.shape, np.float32))
                state[key] = _scatter_rows(tensor, indexes, state[key])
            table.data = _scatter_rows(values, indexes, table.data)

    def _find_indexes(self, correction: Tensor, support: Support) -> NDArray[np.intp] | None:
        """Return the active rows, or None if the step must be dense."""
        if not self._table.is_cpu or not self._is_step_elementwise():
            # A dense step may leave state in any row.
            self._is_active[:] = True
        max_count = _MAX_ACTIVE_FRACTION * len(self._is_active)
        if np.count_nonzero(self._is_active) <= max_count:
            self._mark_rows(correction, support)
        is_sparse = 0 < np.count_nonzero(self._is_active) <= max_count
        return np.flatnonzero(self._is_active) if is_sparse else None

    def _is_step_elementwise(self) -> bool:
        return all(
            type(optimizer) in (Adam, AdamW, SGD) and not group["weight_decay"]
            for optimizer in self._optimizers
            for group in optimizer.param_groups
            if any(parameter is self._table for parameter in group["params"])
        )

    def _mark_rows(self, tensor: Tensor, support: Support = DENSE) -> None:
        values = tensor.detach().to_dense().reshape(-1)
        mark_nonzero_rows(self._is_active, values.numpy(), support, int(values.storage_offset()))

    def _find_state(self) -> list[tuple[dict[str, Tensor], str]]:
        """Return the dictionary and the key of each optimizer tensor with a value for each row."""
        states = (optimizer.state.get(self._table, {}) for optimizer in self._optimizers)
        return [
            (state, key)
            for state in states
            for key, value in state.items()
            if isinstance(value, Tensor) and value.shape == self._table.shape
        ]


def create_tensor(shape: Sequence[int], device: torch.device) -> Tensor:
    """Return an uninitialized float32 tensor. On the CPU it reuses the pages of an earlier one."""
    if device.type != "cpu":
        return torch.empty(shape, dtype=torch.float32, device=device)
    return torch.from_numpy(allocate_array(math.prod(shape), np.dtype(np.float32))).view(shape)


def _gather_rows(tensor: Tensor, indexes: NDArray[np.intp]) -> Tensor:
    return torch.from_numpy(gather_table_rows(tensor.numpy(), indexes))


def _scatter_rows(tensor: Tensor, indexes: NDArray[np.intp], rows: Tensor) -> Tensor:
    scatter_table_rows(tensor.numpy(), indexes, rows.numpy())
    return tensor
