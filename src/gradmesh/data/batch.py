"""Encoded rows, as models consume them."""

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
    """

    numeric: NDArray[np.float32]
    categorical: NDArray[np.int32]
    labels: NDArray[np.float32]


class BatchSource(Protocol):
    """The minibatches of one shard, addressed by step so that a restart resumes the same order."""

    def read_batch(self, step_index: int) -> Batch:
        """Return the minibatch for `step_index`. It has no rows if the shard is empty."""
        ...
