"""Moves gradients between the `grad` of parameters and the vectors of the protocol.

`usage` has one bit for each tensor, padded to whole bytes. Then it has one for each row of each
table with `sparse=True`, padded likewise.
"""

from collections.abc import Collection, Sequence

import numpy as np
import torch
from torch import Tensor
from torch.optim import SGD, Adagrad, Optimizer, SparseAdam

from gradmesh.arrays import FloatVector
from gradmesh.buffers import allocate_array
from gradmesh.training.pytorch.flat_module import FlatModule, find_sparse_tables

# The parameters with a gradient, by index. A sparse table has the indexes of its rows.
UsedRows = dict[int, Tensor | None]

_NEGATIVE_ZERO_BITS = -(2**31)


class GradientSum:
    """Call `add_gradients` after each backward pass."""

    def __init__(self, flat_module: FlatModule) -> None:
        self._flat_module = flat_module
        tables = find_sparse_tables(flat_module.module)
        self._row_bits: dict[int, slice] = {}
        self._bit_count = _round_to_bytes(len(flat_module.sizes))
        for index, parameter in flat_module.parameters.items():
            if parameter in tables:
                self._row_bits[index] = slice(self._bit_count, self._bit_count + len(parameter))
                self._bit_count += _round_to_bytes(len(parameter))
        self._placeholders: dict[int, Tensor] = {}
        self._sums: dict[int, Tensor] = {}
        self.minibatch_count = 0

    def clear_sum(self) -> None:
        self._sums, self.minibatch_count = {}, 0

    def assign_placeholders(self, stepped_indexes: Collection[int]) -> None:
        """Give the dense parameters of the last step, and of this sum, a `grad` of -0.0.

        A loop that zeroes it makes it 0.0, and the parameter is then stepped, as in PyTorch. One
        that never clears gradients leaves it, and an unused parameter is then skipped.
        """
        for index in {*stepped_indexes, *self._sums} - self._row_bits.keys():
            parameter = self._flat_module.parameters[index]
            if index not in self._placeholders:
                self._placeholders[index] = torch.full_like(parameter, -0.0)
            parameter.grad = self._placeholders[index]

    def add_gradients(self, parameters: Collection[Tensor], *, may_keep: bool) -> None:
        """Consume the `grad` of `parameters`, and discard that of the others.

        Args:
            may_keep: False if the program may reuse a gradient's tensor for another minibatch.
        """
        for index, parameter in self._flat_module.parameters.items():
            gradient, parameter.grad = parameter.grad, None
            placeholder = self._placeholders.get(index)
            if placeholder is not None and (gradient is placeholder or placeholder._version):
                del self._placeholders[index]
                if gradient is placeholder and _is_negative_zero(placeholder):
                    continue
            if gradient is not None and parameter in parameters:
                self._add_term(index, gradient.detach(), may_keep=may_keep)
        self.minibatch_count += 1

    @torch.no_grad()
    def add_penalty(self, l2: float) -> float:
        """Add the regularizer's gradient for each minibatch so far, and return its value."""
        specs, squared_norm = self._flat_module.layout.tensors, 0.0
        for index, parameter in self._flat_module.parameters.items():
            if l2 and specs[index].is_penalized:
                self._add_term(index, parameter * (l2 * self.minibatch_count), may_keep=True)
                squared_norm += float(parameter.flatten().dot(parameter.flatten()))
        return 0.5 * l2 * squared_norm

    def list_frozen_indexes(self) -> list[int]:
        """Return the parameters that were frozen after their backward pass."""
        parameters = self._flat_module.parameters
        return sorted(index for index in self._sums if not parameters[index].requires_grad)

    def compute_mean(self) -> tuple[FloatVector, bytes]:
        """Return a new vector with the mean gradient, and its usage."""
        values = allocate_array(self._flat_module.layout.parameter_count, np.dtype(np.float32))
        bits = np.zeros(self._bit_count, bool)
        for index, view in enumerate(self._flat_module.split_tensor(torch.from_numpy(values))):
            bits[index] = (total := self._sums.get(index)) is not None
            if total is None:
                view.zero_()
            elif total.is_sparse:
                view.zero_().add_(total := total.cpu(), alpha=1 / self.minibatch_count)
            elif total.is_cpu:
                torch.div(total, self.minibatch_count, out=view)
            else:
                view.copy_(total / self.minibatch_count)
            if total is not None and index in self._row_bits:
                rows = total._indices()[0].numpy() if total.is_sparse else slice(None)
                bits[self._row_bits[index]][rows] = True
        return values, np.packbits(bits).tobytes()

    def decode_usage(self, usage: bytes) -> UsedRows:
        data = np.frombuffer(usage or b"\xff" * (self._bit_count // 8), np.uint8)
        bits, device = (
            np.unpackbits(data, count=self._bit_count).view(bool),
            self._flat_module.device,
        )
        used: UsedRows = {index: None for index in self._flat_module.parameters if bits[index]}
        for index in used.keys() & self._row_bits.keys():
            used[index] = torch.from_numpy(np.flatnonzero(bits[self._row_bits[index]])).to(device)
        return used

    def _add_term(self, index: int, term: Tensor, *, may_keep: bool) -> None:
        if (total := self._sums.get(index)) is None:
            self._sums[index] = term if may_keep else term.clone()
        elif total.is_sparse:
            self._sums[index] = term + total
        else:
            total.add_(term)


def find_sparse_parameters(optimizers: Sequence[Optimizer]) -> dict[Tensor, bool]:
    """Return those whose optimizer accepts a sparse gradient, and whether it needs one."""
    return {
        parameter: isinstance(optimizer, SparseAdam)
        for optimizer in optimizers
        for group in optimizer.param_groups
        if isinstance(optimizer, SparseAdam)
        or (
            type(optimizer) in (SGD, Adagrad)
            and not any(map(group.get, ("momentum", "weight_decay", "fused")))
        )
        for parameter in group["params"]
    }


def convert_gradient(
    parameter: Tensor, mean: Tensor, rows: Tensor | None, needs_sparse: bool | None
) -> Tensor:
    """Return `mean` as the optimizer needs it. `needs_sparse` is None if that refuses sparse."""
    if needs_sparse and rows is None:
        return mean.to_sparse(1)
    if rows is not None and needs_sparse is not None and (needs_sparse or len(rows) < len(mean)):
        values = mean.index_select(0, rows)
        return torch.sparse_coo_tensor(
            rows[None], values, mean.shape, check_invariants=False, is_coalesced=True
        )
    # A fused step needs the parameter's strides.
    return mean if parameter.is_contiguous() else torch.empty_like(parameter).copy_(mean)


def clip_gradients(gradients: Sequence[Tensor], max_norm: float) -> None:
    """Unlike `clip_grad_norm_`, this accepts sparse gradients."""
    values = [item.values() if item.is_sparse else item for item in gradients]
    factor = (max_norm / (torch.nn.utils.get_total_norm(values) + 1e-6)).clamp(max=1)
    for item in values:
        item.mul_(factor)


def _is_negative_zero(tensor: Tensor) -> bool:
    return not tensor.numel() or bool(tensor.view(torch.int32).max() == _NEGATIVE_ZERO_BITS)


def _round_to_bytes(bit_count: int) -> int:
    return bit_count + -bit_count % 8
