"""The rule of "soap" for a sparse table. journal/row-optimizer.md compares the alternatives."""

import numpy as np
from numpy.typing import NDArray

from gradmesh.arrays import FloatVector
from gradmesh.kernels.update_rules import RowSettings, step_rows
from gradmesh.protocol import EncodedRows, TableRows

# From this many rows on, a table of a model with a built-in optimizer is sparse.
MIN_SPARSE_ROW_COUNT = 1 << 16
# Each step also applies the penalty to this many rows in turn, so that unused ones shrink too.
_SWEPT_ROW_COUNT = 1 << 17


class RowAdagrad:
    """Touches only the rows in use, and has two values of state for each row of `table`."""

    def __init__(
        self, table: FloatVector, state: FloatVector, weighted_steps: FloatVector | None
    ) -> None:
        self._arrays = table, weighted_steps, state
        self._step_counts = state.view(np.uint32)[1::2]

    def suspend_penalty(self, indexes: NDArray[np.int32], step_count: int) -> None:
        self._step_counts[indexes] = step_count

    def apply_step(self, rows: TableRows | EncodedRows, settings: RowSettings) -> None:
        indexes = np.ascontiguousarray(rows.indexes, np.int64)
        if isinstance(rows, EncodedRows) and not rows.is_decoded:
            step_rows(*self._arrays, indexes, rows.blocks, settings, rows.divisor)
        else:
            step_rows(
                *self._arrays, indexes, np.ascontiguousarray(rows.values, np.float32), settings
            )
        if settings.l2:
            starts = range(0, row_count := len(self._step_counts), _SWEPT_ROW_COUNT)
            start = starts[settings.step_count % len(starts)]
            indexes = np.arange(start, min(start + _SWEPT_ROW_COUNT, row_count))
            step_rows(*self._arrays, indexes, None, settings)
