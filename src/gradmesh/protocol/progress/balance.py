"""Keeps the label rate of a step at the objective's, although churn changes its workers.

An absent or repaying hotspot would otherwise shift the scores of all other workers. Those that this
harms have similar label rates, so their gradients can offset it. journal/steady-churn.md
"""

import math

import numpy as np
from numpy.typing import NDArray

from gradmesh.protocol.progress.tables import Flags, Table
from gradmesh.protocol.wire.settings import MIN_WEIGHT_FACTOR

_MAX_FACTOR = 2.0
# Before this part of the job, a correction is at most the one that cancels it during the repayment.
_LATE_PROGRESS = 2 / 3
# A correction is a multiple of this, so that an entry lists only those that matter.
_CORRECTION_UNIT = 0.125
# Workers whose rates differ by less than this part of the job's rate cannot offset each other.
_MIN_RATE_DIFFERENCE = 0.5


def balance_factors(
    factors: dict[int, float], workers: Table, is_live: Flags, is_present: Flags, progress: float
) -> dict[int, float]:
    """Add the smallest corrections to `factors` that restore the label rate.

    A repayment gets none. That of a job's only hotspot would be cancelled, and never end.
    `progress` is the position as a fraction of the rounds.
    """
    weights = workers["objective_weight"] * (is_live & workers["is_expected"] & workers["has_rate"])
    rates, planned = workers["positive_rate"], np.ones(len(workers))
    planned[list(factors)] = list(factors.values())
    step_weights = weights * planned * is_present
    free_weights = step_weights * (planned == 1)
    if not (free_weights * rates).any():
        return factors
    job_rate, job_variance = _compute_moments(rates, weights)
    free_rate, free_variance = _compute_moments(rates, free_weights)
    excess = math.fsum((step_weights * (rates - job_rate)).tolist())
    excess /= math.fsum(free_weights.tolist())
    min_difference = _MIN_RATE_DIFFERENCE * job_rate
    variance = max(free_variance, job_variance / 2, min_difference * min_difference)
    corrections = excess / variance * (free_rate - rates) * (free_weights > 0)
    if progress < _LATE_PROGRESS:
        corrections = corrections.clip(max=1 - MIN_WEIGHT_FACTOR)
    planned += _CORRECTION_UNIT * np.rint(corrections / _CORRECTION_UNIT)
    indexes = np.flatnonzero(planned != 1)
    values = planned[indexes].clip(MIN_WEIGHT_FACTOR, _MAX_FACTOR)
    return dict(zip(indexes.tolist(), values.tolist(), strict=True))


def _compute_moments(
    values: NDArray[np.float64], weights: NDArray[np.float64]
) -> tuple[float, float]:
    """Return the weighted mean and variance, with portable bits."""
    weight = math.fsum(weights.tolist())
    mean = math.fsum((weights * values).tolist()) / weight
    return mean, math.fsum((weights * np.square(values - mean)).tolist()) / weight
