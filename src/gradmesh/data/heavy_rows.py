"""Divides the weight of each heavy row among several minibatches of its window.

One such row can outweigh thousands of others. In a single minibatch, it would displace the model,
and the clip would remove most of it. journal/heavy-rows.md
"""

import numpy as np
from numpy.typing import NDArray

# In multiples of the window's mean weight. The copies add at most the reciprocal to its rows.
_MAX_RELATIVE_WEIGHT = 8


class RowCopies:
    """The copies of the heavy rows in a sequence of rows, evenly spaced, with equal weights.

    Args:
        weights: In the order of that sequence.
    """

    def __init__(self, weights: NDArray[np.float32], batch_size: int) -> None:
        row_count, mean_weight = len(weights), float(weights.mean(dtype=np.float64)) or 1.0
        counts = np.ceil(weights / (_MAX_RELATIVE_WEIGHT * mean_weight))
        self._counts = counts.clip(1, max(1, row_count // batch_size)).astype(np.int32)
        originals = np.arange(row_count).repeat(self._counts - 1)
        ordinals = 1 + np.arange(len(originals)) - originals.searchsorted(originals)
        positions = (originals + ordinals * row_count // self._counts[originals]) % row_count
        order = positions.argsort(kind="stable")
        self._positions, self._originals = positions[order], originals[order]

    def list_rows(self, start: int, stop: int) -> tuple[NDArray[np.int64], NDArray[np.int32]]:
        """Return the positions from `start` to `stop`, then those of the rows with copies there.

        The second array has the divisor of each weight.
        """
        copies = self._originals[slice(*self._positions.searchsorted([start, stop]))]
        positions = np.concatenate([np.arange(start, stop), copies])
        return positions, self._counts[positions]
