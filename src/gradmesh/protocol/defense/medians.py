"""The weighted median, on which every radius and every scale of the clip rests."""

import numpy as np
from numpy.typing import NDArray

Doubles = NDArray[np.float64]


def compute_medians(values: Doubles, votes: Doubles) -> Doubles:
    """Return the lower weighted median of each row. `votes` has one row, or one for each."""
    order, rows = values.argsort(kind="stable"), np.arange(len(values))
    sums = (votes[order] if votes.ndim == 1 else votes[rows[:, None], order]).cumsum(axis=1)
    medians: Doubles = values[rows, order[rows, (2 * sums >= sums[:, -1:]).argmax(axis=1)]]
    return medians
