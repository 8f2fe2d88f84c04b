"""Divides a model into its sparse tables, of which only the rows in use travel, and the rest."""

from collections.abc import Sequence
from functools import lru_cache
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from gradmesh.arrays import FloatVector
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

    def join_values(self, dense: FloatVector, tables: Sequence[TableRows]) -> FloatVector:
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
