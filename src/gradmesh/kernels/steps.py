"""The element-wise parts of gradients. journal/local-steps.md has their gains.

The float arrays of one call must be contiguous and have one dtype, unless stated otherwise.
"""

import numpy as np
from numpy.typing import NDArray

from gradmesh.arrays import FloatVector
from gradmesh.kernels import _native

Keys = NDArray[np.int32]


def embed_inputs(numeric: FloatVector, table: FloatVector, keys: Keys) -> FloatVector:
    """Return each row of `numeric`, of any float dtype, then the `table` rows of its keys."""
    (row_count, numeric_count), width = numeric.shape, table.shape[1]
    inputs = np.empty((row_count, numeric_count + keys.shape[1] * width), table.dtype)
    if inputs.size:
        numeric = np.ascontiguousarray(numeric, table.dtype)
        _native.embed_inputs(inputs, numeric, table, _convert_keys(keys), row_count, width)
    return inputs


def add_to_table(table: FloatVector, keys: Keys, deltas: FloatVector) -> None:
    """Add one row of `deltas` to the `table` row of each key. Keys may repeat."""
    if keys.size:
        _native.add_to_table(table, deltas, _convert_keys(keys))


def apply_relu(values: FloatVector, bias: FloatVector) -> None:
    """Replace each row of `values` with `max(row + bias, 0)`."""
    _native.apply_relu(values, bias)


def backpropagate_relu(
    deltas: FloatVector, outputs: FloatVector, bias_gradient: FloatVector
) -> None:
    """Zero `deltas` where `outputs` is not positive, then add its rows to `bias_gradient`."""
    _native.backpropagate_relu(deltas, bias_gradient, outputs)


def compute_log_loss(logits: FloatVector, labels: FloatVector) -> tuple[float, FloatVector]:
    """Return the mean log loss and its gradient with respect to `logits`. Dtypes may differ."""
    logits, labels = np.ascontiguousarray(logits), np.ascontiguousarray(labels, logits.dtype)
    residuals = np.exp(-np.abs(logits))
    return _native.compute_residuals(residuals, logits, labels) / len(labels), residuals


def split_rows(
    rows: NDArray[np.int32], numeric_count: int, order: NDArray[np.int64] | None
) -> tuple[NDArray[np.float32], Keys, NDArray[np.float32]]:
    """Copy `rows[order]` into its first `numeric_count` columns, the middle ones and the last."""
    row_count = len(rows if order is None else order)
    numeric = np.empty((row_count, numeric_count), np.float32)
    keys = np.empty((row_count, rows.shape[1] - numeric_count - 1), np.int32)
    labels = np.empty(row_count, np.float32)
    if row_count:
        _native.split_rows(numeric, keys, labels, np.ascontiguousarray(rows), order)
    return numeric, keys, labels


def _convert_keys(keys: Keys) -> Keys:
    return np.ascontiguousarray(keys, np.int32)
