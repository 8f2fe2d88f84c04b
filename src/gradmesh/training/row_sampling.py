"""Selects the rows of a backward pass. journal/row-sampling.md has the gain and the cost.

With a rare label, most rows have a tiny residual, and add almost nothing to the gradient. Keeping a
row with a probability in proportion to its residual, and dividing by that, leaves it unbiased.
"""

import numpy as np
from numpy.typing import NDArray

from gradmesh.arrays import FloatVector

# With a more frequent label, the rows that remain cost as much as the added forward pass saves.
_MAX_RARE_LABEL_FRACTION = 0.2


def has_rare_label(labels: FloatVector) -> bool:
    positive_rate = float(labels.mean())
    return min(positive_rate, 1 - positive_rate) <= _MAX_RARE_LABEL_FRACTION


def compute_keep_probabilities(residuals: FloatVector, added_variance: float) -> FloatVector:
    """Keep the fewest rows for which the variance is `added_variance` times the sum of squares.

    A row below the threshold `t` has the probability `|r| / t`, and the variance `t |r| - r^2`.
    """
    sizes = np.abs(residuals, dtype=np.float64)
    ordered = np.sort(sizes)
    sums, square_sums = ordered.cumsum(), np.square(ordered).cumsum()
    if not 0 < square_sums[-1] < np.inf:
        return np.ones_like(sizes)
    # The total variance is the largest of these linear functions of the threshold.
    with np.errstate(divide="ignore", over="ignore"):
        threshold = ((added_variance * square_sums[-1] + square_sums) / sums).min()
    probabilities: FloatVector = np.minimum(sizes / threshold, 1)
    return probabilities


def draw_rows(probabilities: FloatVector, generator: np.random.Generator) -> NDArray[np.intp]:
    """Systematic sampling, whose number of rows is within 1 of the expected one."""
    counts = np.floor(probabilities.cumsum() + generator.random())
    return np.flatnonzero(np.diff(counts, prepend=0))
