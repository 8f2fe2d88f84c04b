"""What the members' statistics say about their gradients, relative to the present members.

A `gradient_scale` multiplies a worker's limits. Its sum over any `f` workers has a ceiling, so that
no statistics let attackers outweigh the others. journal/ceilings-of-the-clip.md
"""

import math
import statistics
from collections.abc import Collection
from typing import NamedTuple

from gradmesh.protocol.consensus.members import Member, Membership
from gradmesh.protocol.consensus.roster import count_attackers
from gradmesh.protocol.wire.settings import ProtocolSettings

# The relative `gradient_scale` of `f` workers, as a fraction of the other workers' number. With
# the default `influence.limit` of 3, their limits then add up to half of the others' gradients.
_MAX_SCALE_FRACTION = 1 / 6
# The label deviations of `f` workers that count across the zero-label gradient, as a fraction of
# the others' positive labels. A larger hotspot needs no more, because the model fits its frauds.
_MAX_ORTHOGONAL_FRACTION = 0.45
# The median average must have several positive rows, or it does not predict the length of the rest.
MIN_POSITIVE_COUNT = 16
# One weighted row may outweigh all positive rows in a typical worker's average by this factor.
_MAX_ROW_FRACTION = 1.7
# The label rate of a job that has lost all shards with positives, relative to the provisioned one.
_MIN_RATE_FRACTION = 1e-3


class ShardProfile(NamedTuple):
    """Has the fields of `Member`. `label_deviation` is relative to `JobProfile.positive_rate`.

    Attributes:
        capped_fraction: The part of that deviation which counts across the zero-label gradient.
    """

    label_deviation: float
    residual_deviation: float
    gradient_scale: float
    capped_fraction: float


class JobProfile(NamedTuple):
    """Equal members give equal bits on every machine.

    Attributes:
        positive_rate: That of the present members' statistics, or 0 if the job has none.
        row_weight: The median one.
        max_surplus_fraction: The largest sum of the label deviations of `f` workers, as a fraction
            of the positive labels that the others would have at `positive_rate`.
        capped_indexes: The workers whose `gradient_scale` a ceiling has lowered.
    """

    positive_rate: float
    row_weight: float
    max_surplus_fraction: float
    shards: dict[int, ShardProfile]
    capped_indexes: tuple[int, ...]


def compute_job_profile(membership: Membership, provisioned_rate: float) -> JobProfile:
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
    other_count = max(len(known) - count, 0)
    max_scale = _find_cap(scales.values(), count, _MAX_SCALE_FRACTION * other_count * min_scale)
    max_scale = max(max_scale, min_scale)
    deviations = {
        index: member.label_deviation - weights[index] * shift * (index in known)
        for index, member in members.items()
    }
    largest = sorted(known, key=lambda index: -deviations[index])[:count]
    surpluses = [max(deviations[index], 0) for index in largest]
    surplus = math.fsum(surpluses)
    other_weight = total_weight - math.fsum(weights[index] for index in largest)
    max_surplus = _find_cap(surpluses, count, _MAX_ORTHOGONAL_FRACTION * rate * other_weight)
    shards = {
        index: ShardProfile(
            deviations[index],
            member.residual_deviation,
            min(scales[index], max_scale),
            max_surplus / deviations[index] if deviations[index] > max_surplus else 1.0,
        )
        for index, member in members.items()
    }
    fraction = min(surplus / (rate * other_weight), 1.0) if rate * other_weight > 0 else 0.0
    capped_indexes = tuple(index for index in sorted(members) if scales[index] > max_scale)
    return JobProfile(rate, row_weight, fraction, shards, capped_indexes)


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
    profile = compute_job_profile(membership, settings.positive_rate)
    max_row_weight = compute_max_row_weight(settings, profile.positive_rate, profile)
    return [
        index
        for index, member in membership.members.items()
        if index in profile.capped_indexes or member.max_row_weight > max_row_weight
        if membership.get_allowance(index, settings.influence.allowances) == 1
    ]


def _find_cap(values: Collection[float], count: int, max_sum: float) -> float:
    """Return the largest cap with which any `count` values add up to at most `max_sum`."""
    largest = sorted(values, reverse=True)[:count]
    for capped_count in range(1, len(largest) + 1):
        cap = (max_sum - math.fsum(largest[capped_count:])) / capped_count
        if cap >= max(largest[capped_count : capped_count + 1], default=-math.inf):
            return cap
    return math.inf
