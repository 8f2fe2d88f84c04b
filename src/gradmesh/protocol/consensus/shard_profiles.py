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

# The relative `gradient_scale` of `f` workers, as a fraction of the other workers' number. With
# the default `influence.limit` of 3, their limits then add up to half of the others' gradients.
_MAX_SCALE_FRACTION = 1 / 6
# The label rate of a job that has lost all shards with positives, relative to the provisioned one.
_MIN_RATE_FRACTION = 1e-3


class ShardProfile(NamedTuple):
    """Has the fields of `Member`. `label_deviation` is relative to `JobProfile.positive_rate`."""

    label_deviation: float
    residual_deviation: float
    gradient_scale: float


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
    max_scale = _find_cap(scales.values(), count, min_scale, _MAX_SCALE_FRACTION * other_count)
    shards = {
        index: ShardProfile(
            member.label_deviation - weights[index] * shift * (index in known),
            member.residual_deviation,
            min(scales[index], max_scale),
        )
        for index, member in members.items()
    }
    largest = sorted(known, key=lambda index: -shards[index].label_deviation)[:count]
    surplus = math.fsum(max(shards[index].label_deviation, 0) for index in largest)
    other_weight = total_weight - math.fsum(weights[index] for index in largest)
    fraction = min(surplus / (rate * other_weight), 1.0) if rate * other_weight > 0 else 0.0
    capped_indexes = tuple(index for index in sorted(members) if scales[index] > max_scale)
    return JobProfile(rate, row_weight, fraction, shards, capped_indexes)


def get_label_rate(member: Member, weight: float, provisioned_rate: float) -> float:
    """Return the rate in the statistics of `member`, which has `weight` in the objective."""
    if member.positive_rate is not None:
        return member.positive_rate
    return min(max(provisioned_rate + member.label_deviation / (weight or 1.0), 0.0), 1.0)


def _find_cap(values: Collection[float], count: int, unit: float, max_sum: float) -> float:
    """Return the largest cap with which any `count` values add up to at most `max_sum` units."""
    largest = sorted(values, reverse=True)[:count]
    for capped_count in range(1, len(largest) + 1):
        cap = (max_sum * unit - math.fsum(largest[capped_count:])) / capped_count
        if cap >= max(largest[capped_count : capped_count + 1], default=-math.inf):
            return max(cap, unit)
    return math.inf
