"""Moves gradients between the `grad` of parameters and the vectors of the protocol.

`usage` has one bit for each tensor.
"""

from collections.abc import Collection, Sequence
from typing import NamedTuple

import numpy as np
import torch
from torch import Tensor, nn

from gradmesh.arrays import FloatVector
from gradmesh.buffers import allocate_array
from gradmesh.protocol import MIN_LARGE_SIZE, Step, TableRows
from gradmesh.training.pytorch.flat_module import FlatModule, find_embeddings, find_sparse_tables

# The parameters with a gradient, by index. A sparse table has the indexes of its rows.
UsedRows = dict[int, Tensor | None]

_NEGATIVE_ZERO_BITS = -(2**31)
# Half of `ProtocolSettings.max_gradient_value`.
_MAX_CLIPPED_VALUE = 2.0**34
_MARKED_VALUE_COUNT = 4096


class MeanGradient(NamedTuple):
    """The fields of `Gradient` with these names."""

    values: FloatVector
    tables: list[TableRows]
    usage: bytes


class GradientSum:
    """Call `add_gradients` after each backward pass.

    Attributes:
        sparse_indexes: Those of the tables with `sparse=True`.
    """

    def __init__(self, flat_module: FlatModule) -> None:
        self._flat_module = flat_module
        layout, tables = flat_module.layout, find_sparse_tables(flat_module.module)
        specs = dict(enumerate(layout.tensors))
        self._table_indexes = [i for i, spec in specs.items() if spec.name in layout.sparse_names]
        self._dense_shapes = {i: s.shape for i, s in specs.items() if i not in self._table_indexes}
        self._dense_sizes = [flat_module.sizes[index] for index in self._dense_shapes]
        self.sparse_indexes = {i for i, item in flat_module.parameters.items() if item in tables}
        self._placeholders: dict[int, Tensor] = {}
        self._sums: dict[int, Tensor] = {}
        self.minibatch_count = 0

    def clear_sum(self) -> None:
        self._sums, self.minibatch_count = {}, 0

    def assign_placeholders(self, stepped_indexes: Collection[int]) -> None:
        """Give the dense parameters of the last step, and of this sum, a `grad` of zeros.

        Its first values are -0.0. A loop that zeroes it makes them 0.0, and the parameter is
        then stepped, as in PyTorch. One that never clears gradients leaves them, and an unused
        parameter is then skipped.
        """
        for index in {*stepped_indexes, *self._sums} - self.sparse_indexes:
            parameter = self._flat_module.parameters[index]
            if index not in self._placeholders:
                self._placeholders[index] = _create_placeholder(parameter)
            parameter.grad = self._placeholders[index]

    def add_gradients(
        self, parameters: Collection[Tensor], minibatch_count: int = 1, *, may_keep: bool
    ) -> None:
        """Consume the `grad` of `parameters`, and discard that of the others.

        Args:
            may_keep: False if the program may reuse a gradient's tensor for another minibatch.
        """
        for index, parameter in self._flat_module.parameters.items():
            gradient, parameter.grad = parameter.grad, None
            placeholder = self._placeholders.get(index)
            if placeholder is not None and (gradient is placeholder or placeholder._version):
                del self._placeholders[index]
                if gradient is placeholder and _is_unchanged(placeholder):
                    continue
            if gradient is not None and parameter in parameters:
                self._add_term(index, gradient.detach(), may_keep=may_keep)
        self.minibatch_count += minibatch_count

    @torch.no_grad()
    def add_penalty(self, l2: float, *, includes_tables: bool) -> float:
        """Add the regularizer's gradient for each minibatch so far, and return its value."""
        specs, squared_norm = self._flat_module.layout.tensors, 0.0
        for index, parameter in self._flat_module.parameters.items():
            if (
                l2
                and specs[index].is_penalized
                and (includes_tables or index in self._dense_shapes)
            ):
                self._add_term(index, parameter * (l2 * self.minibatch_count), may_keep=True)
                squared_norm += float(parameter.flatten().dot(parameter.flatten()))
        return 0.5 * l2 * squared_norm

    def list_frozen_indexes(self) -> list[int]:
        """Return the parameters that were frozen after their backward pass."""
        parameters = self._flat_module.parameters
        return sorted(index for index in self._sums if not parameters[index].requires_grad)

    def compute_mean(self) -> MeanGradient:
        """Return the mean gradient in new arrays."""
        values = allocate_array(sum(self._dense_sizes), np.dtype(np.float32))
        for index, view in self._split_dense_part(torch.from_numpy(values)).items():
            if (total := self._sums.get(index)) is None:
                view.zero_()
            elif total.is_sparse:
                view.zero_().add_(total.cpu(), alpha=1 / self.minibatch_count)
            elif total.is_cpu:
                torch.div(total, self.minibatch_count, out=view)
            else:
                view.copy_(total / self.minibatch_count)
        usage = np.packbits([index in self._sums for index in range(len(self._flat_module.sizes))])
        return MeanGradient(
            values, list(map(self._compute_rows, self._table_indexes)), usage.tobytes()
        )

    def decode_usage(self, usage: bytes) -> list[int]:
        """Return the indexes of the parameters that have a gradient."""
        bits = np.unpackbits(np.frombuffer(usage, np.uint8), count=len(self._flat_module.sizes))
        return [index for index in self._flat_module.parameters if bits[index] or not usage]

    def split_step(self, step: Step, indexes: Sequence[int]) -> dict[int, Tensor]:
        """Return the gradients of these parameters, on their device. A table's is sparse."""
        flat_module = self._flat_module
        means = self._split_dense_part(flat_module.convert_vector(step.gradient))
        for index, (rows, values) in zip(self._table_indexes, step.tables, strict=True):
            shape = flat_module.parameters[index].shape
            means[index] = torch.sparse_coo_tensor(
                torch.tensor(rows[None], device=flat_module.device),
                flat_module.convert_vector(values).view(len(rows), *shape[1:]),
                shape,
                check_invariants=False,
                is_coalesced=True,
            )
        return {index: means[index] for index in indexes}

    def _split_dense_part(self, values: Tensor) -> dict[int, Tensor]:
        pairs = zip(
            self._dense_shapes.items(), values.split_with_sizes(self._dense_sizes), strict=True
        )
        return {index: part.view(shape) for (index, shape), part in pairs}

    def _compute_rows(self, index: int) -> TableRows:
        parameter = self._flat_module.parameters[index]
        if (total := self._sums.get(index)) is None:
            rows, values = (
                torch.empty(0, dtype=torch.int64),
                parameter.new_empty(0, parameter.shape[1]),
            )
        elif total.is_sparse:
            rows, inverse = torch.unique(total._indices()[0], return_inverse=True)
            values = parameter.new_zeros(len(rows), parameter.shape[1])
            values.index_add_(0, inverse, total._values())
        else:
            values = total.index_select(0, rows := total.any(1).nonzero().ravel())
        if self.minibatch_count > 1:
            values /= self.minibatch_count
        return TableRows(rows.numpy(force=True), values.numpy(force=True))

    def _add_term(self, index: int, term: Tensor, *, may_keep: bool) -> None:
        if (total := self._sums.get(index)) is None:
            self._sums[index] = term if may_keep else term.clone()
        elif total.is_sparse:
            self._sums[index] = term + total
        else:
            total.add_(term)


def find_row_tables(module: nn.Module) -> list[str]:
    """Return the names of the tables that have `sparse=True`, or are large enough to save bytes."""
    tables = {
        embedding.weight
        for embedding in find_embeddings(module)
        if len(embedding.weight) > 1
        and (embedding.sparse or embedding.weight.numel() >= MIN_LARGE_SIZE)
    }
    return [name for name, parameter in module.named_parameters() if parameter in tables]


def convert_gradient(parameter: Tensor, mean: Tensor, *, is_sparse: bool) -> Tensor:
    """Return `mean` in the layout that the optimizer needs."""
    if is_sparse:
        return mean if mean.is_sparse else mean.to_sparse(1)
    mean = mean.to_dense()
    # A fused step needs the parameter's strides.
    return mean if parameter.is_contiguous() else torch.empty_like(parameter).copy_(mean)


def clip_gradients(gradients: Sequence[Tensor], max_norm: float) -> None:
    """Unlike `clip_grad_norm_`, this accepts sparse gradients."""
    values = [item.values() if item.is_sparse else item for item in gradients]
    factor = (max_norm / (torch.nn.utils.get_total_norm(values) + 1e-6)).clamp(max=1)
    for item in values:
        item.mul_(factor)


def limit_magnitude(parts: Sequence[FloatVector], weight: float) -> None:
    """Scale a gradient that a total cannot hold. It still sets the direction of a clipped mean."""
    magnitude = weight * max(float(max(p.max(initial=0), -p.min(initial=0))) for p in parts)
    if _MAX_CLIPPED_VALUE < magnitude < np.inf:
        for part in parts:
            part *= _MAX_CLIPPED_VALUE / magnitude


def _create_placeholder(parameter: Tensor) -> Tensor:
    """Unwritten pages of `np.zeros` occupy no memory, and most loops only discard this tensor."""
    size, strides = parameter.numel(), torch.empty_like(parameter, device="meta").stride()
    if parameter.is_cpu:
        values = torch.from_numpy(np.zeros(size, np.float32))
    else:
        values = parameter.new_zeros(size)
    # A write through `data` leaves the version at 0.
    values.data[:_MARKED_VALUE_COUNT] = -0.0
    return values.as_strided(parameter.shape, strides).detach()


def _is_unchanged(placeholder: Tensor) -> bool:
    """The marked values decide for almost every gradient."""
    marks = placeholder.as_strided([min(placeholder.numel(), _MARKED_VALUE_COUNT)], [1])
    return bool((marks.view(torch.int32) == _NEGATIVE_ZERO_BITS).all() and not placeholder.any())
