"""What the statistics and the latest calibration say about the workers of each input."""

import math
from collections.abc import Iterable, Mapping
from functools import lru_cache
from typing import NamedTuple
from weakref import WeakKeyDictionary

import numpy as np

from gradmesh.kernels.folds import Doubles
from gradmesh.protocol.consensus.roster import Roster
from gradmesh.protocol.consensus.shard_profiles import (
    JobProfile,
    compute_job_profile,
    has_linear_model,
)
from gradmesh.protocol.reduce.context import RoundContext

# What a label deviation of 1 adds to the radius along the zero-label gradient, in multiples of
# the gradient that it causes.
PARALLEL_FACTOR = 1.5
# After these rounds, the model has learned the job's label rate and frauds.
EARLY_ROUND_COUNT = 28
# If the predicted rate is unknown, attackers can raise it to this multiple of the label rate.
_MAX_OVERPREDICTION = 2

_WorkerValues = tuple[tuple[int, float], ...]
# The arguments of `compute_job_profile` after the membership.
_ProfileKey = tuple[float, bool]
_profiles: WeakKeyDictionary[Roster, dict[_ProfileKey, JobProfile]] = WeakKeyDictionary()


class Expectations(NamedTuple):
    """Has a value for each input.

    Attributes:
        worker_weights: The largest weight of one, times the root of their number.
        row_weights: The largest `max_row_weight` of one.
        capped_fractions: Their mean `capped_fraction`, weighted by their label deviations.
        surpluses: The sum of their positive label deviations. `deficits` has the negative ones.
        spreads: The length of the sum of their label deviations, if each has its own direction.
    """

    weights: Doubles
    worker_weights: Doubles
    row_weights: Doubles
    scales: Doubles
    radius_scales: Doubles
    allowances: Doubles
    capped_fractions: Doubles
    excess_labels: Doubles
    surpluses: Doubles
    deficits: Doubles
    spreads: Doubles


def get_job_profile(context: RoundContext) -> JobProfile:
    return _get_profile(context.roster, _create_profile_key(context))


def _compute_rate_factor(context: RoundContext) -> float:
    """Return the ratio of the present label rates to those of the statistics.

    If only most workers' rates fall, the model still predicts the others' positives.
    """
    calibration, rate = context.clip_state.calibration, get_job_profile(context).positive_rate
    if not (calibration and rate):
        return 1.0
    factor = max(calibration.rate_factor, min((calibration.predicted_rate or rate) / rate, 1.0))
    return factor * calibration.rate_trend


def compute_positive_rate(context: RoundContext) -> float:
    """Return the job's present label rate, or 0 if it has no statistics."""
    return min(get_job_profile(context).positive_rate * _compute_rate_factor(context), 1.0)


def estimate_predicted_rate(context: RoundContext) -> float:
    """Return the divisor that converts the zero-label gradient to that of one positive label.

    That gradient grows with the model's scores. With the label rate as its divisor, a push that
    raises the scores would raise its own limit.
    """
    rate, calibration = compute_positive_rate(context), context.clip_state.calibration
    if calibration and calibration.predicted_rate:
        measured_rate = (rate - _compute_underprediction(context)) / calibration.rate_trend
        return max(measured_rate, calibration.predicted_rate)
    # At that overprediction, the other workers' gradients must cancel the largest allowances.
    fraction = get_job_profile(context).max_surplus_fraction
    return rate * max(1, PARALLEL_FACTOR * fraction / (1 - (1 - fraction) / _MAX_OVERPREDICTION))


def compute_expectations(
    groups: Iterable[Mapping[int, float]], context: RoundContext, max_deviation_ratio: float
) -> Expectations:
    """Each of `groups` has the objective weights of one input's workers.

    Args:
        max_deviation_ratio: The largest label deviation, in multiples of the job's rate.
    """
    settings, rate = context.settings, compute_positive_rate(context)
    job = context.roster, _create_profile_key(context), tuple(settings.influence.allowances.items())
    columns = np.array([_compute_expectation(*job, tuple(group.items())) for group in groups]).T
    columns[-4:] *= _compute_rate_factor(context)
    columns[[-3, -1]] += columns[0] * _compute_underprediction(context)
    columns[-2:] += columns[0] * _compute_overprediction(context)
    if rate:
        columns[-4:] = np.minimum(columns[-4:], max_deviation_ratio * rate * columns[0])
    return Expectations(*columns)


def _compute_underprediction(context: RoundContext) -> float:
    """Return what the model has yet to learn of the rise in the label rate from changed members."""
    calibration = context.clip_state.calibration
    if not (calibration and calibration.predicted_rate):
        return 0.0
    provisioned_rate = context.settings.positive_rate * _compute_rate_factor(context)
    return max(
        0, compute_positive_rate(context) - max(provisioned_rate, calibration.predicted_rate)
    )


def _compute_overprediction(context: RoundContext) -> float:
    """Return the excess of a new model's scores. Later, an attacker could cause one."""
    calibration = context.clip_state.calibration
    if not calibration or context.plan.position >= EARLY_ROUND_COUNT:
        return 0.0
    return max(0.0, calibration.predicted_rate - compute_positive_rate(context))


def _create_profile_key(context: RoundContext) -> _ProfileKey:
    return context.settings.positive_rate, has_linear_model(context.settings)


def _get_profile(roster: Roster, key: _ProfileKey) -> JobProfile:
    profiles = _profiles.setdefault(roster, {})
    if key not in profiles:
        profiles[key] = compute_job_profile(roster.membership, *key)
    return profiles[key]


@lru_cache(4096)
def _compute_expectation(
    roster: Roster, key: _ProfileKey, job_allowances: _WorkerValues, group: _WorkerValues
) -> tuple[float, ...]:
    """Return one input's value of each field of `Expectations`."""
    indexes = [index for index, weight in group if weight]
    shards = [_get_profile(roster, key).shards[index] for index in indexes]
    weights = [weight for _, weight in group if weight] or [1.0]
    allowances = [roster.membership.get_allowance(i, dict(job_allowances)) for i in indexes]
    scales = [shard.gradient_scale for shard in shards]
    # The model predicts a rate between the job's, that of similar shards, and the shard's own.
    ranges = [(shard.label_deviation, shard.residual_deviation, 0.0) for shard in shards]
    lengths = [scale * max(map(abs, values)) for scale, values in zip(scales, ranges, strict=True)]
    sums = [abs(math.fsum(values)) for values in zip(*ranges, strict=True)]
    length = math.fsum(lengths)
    pairs = list(zip(lengths, shards, strict=True))
    return (
        math.fsum(weights),
        max(weights) * math.sqrt(len(weights)),
        max((roster.members[index].max_row_weight for index in indexes), default=1.0),
        _compute_rms(scales, weights),
        _compute_rms([shard.radius_scale for shard in shards], weights),
        _compute_rms(allowances, weights),
        math.fsum(x * shard.capped_fraction for x, shard in pairs) / length if length else 1.0,
        math.fsum(shard.excess_labels for shard in shards),
        math.fsum(map(max, ranges)),
        -math.fsum(map(min, ranges)),
        max([*sums, math.sqrt(math.fsum(x * x for x in lengths))]),
    )


def _compute_rms(values: list[float], weights: list[float]) -> float:
    """The bits of a weighted `statistics.fmean` depend on the version of Python."""
    products = (x * x * weight for x, weight in zip(values or [1.0], weights, strict=True))
    return math.sqrt(math.fsum(products) / math.fsum(weights))
