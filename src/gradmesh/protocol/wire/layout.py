"""Divides a model into its sparse tables, of which only the rows in use travel, and the rest."""

from collections.abc import Iterator, Sequence
from functools import cached_property, lru_cache
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import DTypeLike, NDArray

from gradmesh.arrays import FloatVector
from gradmesh.kernels.shares import Blocks, decode_values
from gradmesh.protocol.wire.settings import TensorProfile


class Table(NamedTuple):
    """A tensor with `TensorProfile.is_sparse`, whose first value is parameter `start`."""

    start: int
    row_count: int
    width: int

    def view_rows(self, parameters: FloatVector) -> FloatVector:
        stop = self.start + self.row_count * self.width
        return parameters[self.start : stop].reshape(self.row_count, self.width)


class TableRows(NamedTuple):
    """The rows in use, even if zero. `indexes` ascend strictly, and `values` has a row for each."""

    indexes: NDArray[np.int64]
    values: FloatVector


class EncodedRows:
    """`TableRows` whose `values`, those of `blocks` over `divisor`, are decoded at their first use.

    A built-in step reads `blocks` instead, which saves writing and reading a copy of the table.
    """

    def __init__(
        self,
        indexes: NDArray[np.int64],
        width: int,
        blocks: Blocks,
        divisor: float,
        dtype: DTypeLike,
    ) -> None:
        self.indexes, self.blocks, self.divisor = indexes, blocks, divisor
        self._width, self._dtype = width, dtype

    @cached_property
    def values(self) -> FloatVector:
        return decode_values(self.blocks, self.divisor, self._dtype).reshape(-1, self._width)

    @property
    def is_decoded(self) -> bool:
        """If so, `values` may have been overwritten."""
        return "values" in vars(self)

    def __iter__(self) -> Iterator[Any]:
        return iter((self.indexes, self.values))

    def _replace(self, values: FloatVector) -> TableRows:
        return TableRows(self.indexes, values)


class VectorLayout(NamedTuple):
    """The *dense part* of a vector is the concatenation of its `dense_slices`."""

    parameter_count: int
    tables: tuple[Table, ...]
    dense_slices: tuple[slice, ...]
    dense_size: int

    def split_values(self, values: FloatVector) -> tuple[FloatVector, tuple[TableRows, ...]]:
        """Return the dense part, and the nonzero rows of each table. It reads all `values`."""
        if not self.tables:
            return values, ()
        matrices = [table.view_rows(values) for table in self.tables]
        pairs = ((np.flatnonzero(matrix.any(axis=1)), matrix) for matrix in matrices)
        tables = tuple(TableRows(indexes, matrix[indexes]) for indexes, matrix in pairs)
        return np.concatenate([values[part] for part in self.dense_slices]), tables

    def join_values(
        self, dense: FloatVector, tables: Sequence[TableRows | EncodedRows]
    ) -> FloatVector:
        """Undo `split_values`."""
        if not self.tables:
            return dense
        values, offset = np.zeros(self.parameter_count, dense.dtype), 0
        for part in self.dense_slices:
            values[part] = dense[offset : (offset := offset + part.stop - part.start)]
        for table, rows in zip(self.tables, tables, strict=True):
            table.view_rows(values)[rows.indexes] = rows.values
        return values


@lru_cache(16)
def create_vector_layout(tensors: tuple[TensorProfile, ...], parameter_count: int) -> VectorLayout:
    tables, slices, dense_start, start = [], [], 0, 0
    for tensor in tensors:
        stop = start + tensor.row_count * tensor.width
        if tensor.is_sparse:
            tables.append(Table(start, tensor.row_count, tensor.width))
            slices.append(slice(dense_start, start))
            dense_start = stop
        start = stop
    slices.append(slice(dense_start, parameter_count))
    dense_size = sum(part.stop - part.start for part in slices)
    return VectorLayout(parameter_count, tuple(tables), tuple(slices), dense_size)
