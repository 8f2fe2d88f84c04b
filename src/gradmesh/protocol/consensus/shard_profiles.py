"""What the members' statistics say about their gradients, relative to the present members.

Statistics widen a worker's limits. Each part has a ceiling on its sum over any `f` workers, so that
no statistics let attackers outweigh the others. journal/ceilings-of-the-clip.md
"""

import math
import statistics
from collections.abc import Collection
from typing import NamedTuple

from gradmesh.protocol.consensus.members import Member, Membership
from gradmesh.protocol.consensus.roster import count_attackers
from gradmesh.protocol.wire.settings import ProtocolSettings

# The next three are ceilings on a sum over `f` workers, for each of the other workers.
# This is for the relative scale that multiplies the median length. An attack lengthens that median,
# and with 1/6 it did so without end.
_MAX_RADIUS_SCALE = 0.1
# This is for the relative scale that multiplies limits in units of labels, which no attack changes.
_MAX_GRADIENT_SCALE = 0.4
# This is for the label deviation across the zero-label gradient, in multiples of the job's rate.
# A larger hotspot needs no more, because the model fits its frauds.
_MAX_ORTHOGONAL_DEVIATION = 0.55
# A `gradient_scale` can multiply a deviation only up to the first value. A linear model has the
# second: it cannot fit a shifted hotspot, and a bias harms it less. journal/many-hotspots.md
_MAX_SCALED_DEVIATION, _MAX_LINEAR_SCALED_DEVIATION = 0.15, 0.4
# The radius, a multiple of the median length, admits positives up to this multiple of the median
# shard's. journal/shards-without-positives.md
_MEDIAN_RATE_FACTOR = 3
# The sampling error of the other positives is this fraction of them, or of the job's rate if lower.
_EXCESS_MARGIN = 0.5
# A shard is likely to be clipped if its statistics exceed a ceiling by this factor.
_CAPPED_FACTOR = 2
# An ordinary shard has about this `gradient_scale`. With rare positives all have more, but the
# medians include that noise already.
MAX_COMMON_SCALE = 1.3
# The median average must have several positive rows, or it does not predict the length of the rest.
MIN_POSITIVE_COUNT = 16
# One weighted row may outweigh all positive rows in a typical worker's average by this factor.
_MAX_ROW_FRACTION = 1.7
# The label rate of a job that has lost all shards with positives, relative to the provisioned one.
_MIN_RATE_FRACTION = 1e-3


class ShardProfile(NamedTuple):
    """Has the fields of `Member`. `label_deviation` is relative to `JobProfile.positive_rate`.

    Attributes:
        radius_scale: The `gradient_scale` with the ceiling for the median length.
        capped_fraction: The part of its label allowance across the zero-label gradient that
            remains in a trained model.
        excess_labels: Its positive labels beyond those that the median length admits, within the
            ceiling across the zero-label gradient.
    """

    label_deviation: float
    residual_deviation: float
    gradient_scale: float
    radius_scale: float
    capped_fraction: float
    excess_labels: float


class JobProfile(NamedTuple):
    """Equal members give equal bits on every machine.

    Attributes:
        positive_rate: That of the present members' statistics, or 0 if the job has none.
        row_weight: The median one.
        max_surplus_fraction: The largest sum of the label deviations of `f` workers, as a fraction
            of the positive labels that the others would have at `positive_rate`.
        capped_indexes: The workers whose statistics are far above a ceiling.
        has_hotspots: Whether any `f` shards ask for more than `_MAX_SCALED_DEVIATION`.
    """

    positive_rate: float
    row_weight: float
    max_surplus_fraction: float
    shards: dict[int, ShardProfile]
    capped_indexes: tuple[int, ...]
    has_hotspots: bool


def has_linear_model(settings: ProtocolSettings) -> bool:
    """Return whether the tensors are known, and none is a matrix."""
    return bool(settings.tensors) and all(tensor.width == 1 for tensor in settings.tensors)


def compute_job_profile(
    membership: Membership, provisioned_rate: float, is_linear: bool = False
) -> JobProfile:
    members, has_rows = membership.members, membership.has_rows
    weights = {index: membership.objective_weights.get(index, 1.0) for index in members}
    # An added worker without statistics counts as a typical one.
    known = {i: m for i, m in members.items() if has_rows.get(i, not has_rows)} or members
    total_weight = math.fsum(weights[index] for index in known) or 1.0
    shift = math.fsum(member.label_deviation for member in known.values()) / total_weight
    rate = max(provisioned_rate + shift, _MIN_RATE_FRACTION * provisioned_rate)
    rate = min(rate, 1.0) if provisioned_rate else 0.0
    count = count_attackers(len(members))
    min_scale = min(member.gradient_scale for member in known.values())
    row_weight = statistics.median_low(member.row_weight for member in known.values())
    # A light worker has the limits of the weight 1, which cover that much more of its scale.
    scales = {i: max(min_scale, m.gradient_scale * min(weights[i], 1)) for i, m in members.items()}
    other_count = len(known) - count
    max_radius_scale, max_scale = (
        max(_find_cap(scales.values(), count, ceiling * other_count * min_scale), min_scale)
        for ceiling in (_MAX_RADIUS_SCALE, _MAX_GRADIENT_SCALE)
    )
    deviations = {
        index: member.label_deviation - weights[index] * shift * (index in known)
        for index, member in members.items()
    }
    largest = sorted(known, key=lambda index: -deviations[index])[:count]
    surplus = math.fsum(max(deviations[index], 0) for index in largest)
    other_labels = rate * (total_weight - math.fsum(weights[index] for index in largest))
    lengths = {
        index: abs(deviations[index]) * _compute_trained_scale(min(scale, max_scale))
        for index, scale in scales.items()
    }
    max_network, max_linear = (
        _find_cap(lengths.values(), count, ceiling * max(other_labels, 0))
        for ceiling in (_MAX_SCALED_DEVIATION, _MAX_LINEAR_SCALED_DEVIATION)
    )
    max_scaled = max_linear if is_linear else max_network
    capped = {i: max(abs(deviations[i]), min(x, max_scaled)) for i, x in lengths.items()}
    median_rate = rate + statistics.median_low(deviations[i] / (weights[i] or 1.0) for i in known)
    excesses = {
        index: max(deviation + weights[index] * (rate - _MEDIAN_RATE_FACTOR * median_rate), 0.0)
        for index, deviation in deviations.items()
    }
    excesses = {i: x + _EXCESS_MARGIN * min(x, weights[i] * rate) for i, x in excesses.items()}
    requests = [max(capped[index], excesses[index]) for index in members]
    max_length = _find_cap(requests, count, _MAX_ORTHOGONAL_DEVIATION * max(other_labels, 0))
    capped = {index: min(length, max_length) for index, length in capped.items()}
    shards = {
        index: ShardProfile(
            deviations[index],
            member.residual_deviation,
            min(scales[index], max_scale),
            min(scales[index], max_radius_scale),
            capped[index] / lengths[index] if lengths[index] else 1.0,
            min(excesses[index], max_length),
        )
        for index, member in members.items()
    }
    capped_indexes = tuple(
        index
        for index in sorted(members)
        if scales[index] > _CAPPED_FACTOR * max_radius_scale
        or lengths[index] > _CAPPED_FACTOR * capped[index]
    )
    fraction = min(surplus / other_labels, 1.0) if other_labels > 0 else 0.0
    has_hotspots = max(lengths.values()) > max_network
    return JobProfile(rate, row_weight, fraction, shards, capped_indexes, has_hotspots)


def get_label_rate(member: Member, weight: float, provisioned_rate: float) -> float:
    """Return the rate in the statistics of `member`, which has `weight` in the objective."""
    if member.positive_rate is not None:
        return member.positive_rate
    return min(max(provisioned_rate + member.label_deviation / (weight or 1.0), 0.0), 1.0)


def count_rows(settings: ProtocolSettings) -> float:
    """Return the rows of one push."""
    return settings.batch_size * settings.local_steps or math.inf


def compute_min_push_weight(settings: ProtocolSettings, rate: float, profile: JobProfile) -> float:
    """Return the weight of a push in a full average, at the label rate `rate`."""
    positive_count = (rate or 1.0) * count_rows(settings) / profile.row_weight
    return min(1 - settings.tracking.smoothing, positive_count / MIN_POSITIVE_COUNT)


def compute_max_row_weight(settings: ProtocolSettings, rate: float, profile: JobProfile) -> float:
    """Return the ceiling on the weight of the one positive row that each average admits."""
    push_count = 1 / compute_min_push_weight(settings, rate, profile)
    row_count = count_rows(settings) * min(settings.network.reroute_rounds, push_count)
    return max(1.0, _MAX_ROW_FRACTION * (rate or 1.0) * row_count)


def list_capped_workers(membership: Membership, settings: ProtocolSettings) -> list[int]:
    """Return those whose limit is lower than their statistics ask for, and has no allowance."""
    if not (settings.influence.enabled and count_attackers(len(membership.members))):
        return []
    profile = compute_job_profile(membership, settings.positive_rate, has_linear_model(settings))
    max_row_weight = compute_max_row_weight(settings, profile.positive_rate, profile)
    return [
        index
        for index, member in membership.members.items()
        if index in profile.capped_indexes or member.max_row_weight > max_row_weight
        if membership.get_allowance(index, settings.influence.allowances) == 1
    ]


def _compute_trained_scale(scale: float) -> float:
    """Return the factor by which the clip multiplies a label deviation after the first rounds."""
    return math.sqrt(max(scale * scale - MAX_COMMON_SCALE * MAX_COMMON_SCALE, 1))


def _find_cap(values: Collection[float], count: int, max_sum: float) -> float:
    """Return the largest cap with which any `count` values add up to at most `max_sum`."""
    largest = sorted(values, reverse=True)[:count]
    for capped_count in range(1, len(largest) + 1):
        cap = (max_sum - math.fsum(largest[capped_count:])) / capped_count
        if cap >= max(largest[capped_count : capped_count + 1], default=-math.inf):
            return cap
    return math.inf
