"""Encoded rows, as models consume them."""

from collections.abc import Sequence
from dataclasses import dataclass
from typing import Protocol

import numpy as np
from numpy.typing import NDArray


@dataclass(frozen=True, slots=True)
class Batch:
    """Encoded rows.

    Attributes:
        numeric: Shape (row_count, encoding.numeric_count). Finite, scaled, with nulls imputed.
        categorical: Shape (row_count, encoding.categorical_count). Each value is an index below
            `encoding.bucket_count` into one table that all categorical columns share.
        labels: Shape (row_count,), 0 or 1. Empty when rows are read for prediction.
        weights: Each row's factor in the mean loss. None without `data.weight_column`.
        is_withheld: Whether each row is for validation. None in the batches that a model receives.
    """

    numeric: NDArray[np.float32]
    categorical: NDArray[np.int32]
    labels: NDArray[np.float32]
    is_withheld: NDArray[np.bool_] | None = None
    weights: NDArray[np.float32] | None = None


def concatenate_batches(batches: Sequence[Batch]) -> Batch:
    weights = [batch.weights for batch in batches if batch.weights is not None]
    masks = [batch.is_withheld for batch in batches if batch.is_withheld is not None]
    return Batch(
        np.concatenate([batch.numeric for batch in batches]),
        np.concatenate([batch.categorical for batch in batches]),
        np.concatenate([batch.labels for batch in batches]),
        np.concatenate(masks) if masks else None,
        weights=np.concatenate(weights) if weights else None,
    )


def select_rows(batch: Batch, mask: NDArray[np.bool_]) -> Batch:
    """The result has no `is_withheld`."""
    indexes = mask.nonzero()[0]
    return Batch(
        batch.numeric.take(indexes, 0),
        batch.categorical.take(indexes, 0),
        batch.labels[indexes],
        weights=None if batch.weights is None else batch.weights[indexes],
    )


def slice_batch(batch: Batch, rows: slice | NDArray[np.intp]) -> Batch:
    return Batch(
        batch.numeric[rows],
        batch.categorical[rows],
        batch.labels[rows],
        None if batch.is_withheld is None else batch.is_withheld[rows],
        weights=None if batch.weights is None else batch.weights[rows],
    )


def split_batch(batch: Batch, size: int) -> list[Batch]:
    starts = range(0, len(batch.labels), size)
    return [slice_batch(batch, slice(start, start + size)) for start in starts]


class BatchSource(Protocol):
    """The minibatches of one shard, addressed by step so that a restart resumes the same order."""

    def read_batch(self, step_index: int) -> Batch:
        """Return the minibatch for `step_index`. It has no rows if the shard is empty."""
        ...
