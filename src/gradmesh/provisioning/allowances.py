"""Influence allowances for the shards whose statistics predict a large honest gradient.

No test on gradients can tell a fraud hotspot from an attacker. The shard statistics can, because
the operator sees them and they are fixed in the manifest before training starts.
"""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from gradmesh.arrays import FloatVector
from gradmesh.data.statistics import ShardStatistics
from gradmesh.protocol import Member

# Statistics are not verified, so a site can claim no more than this by itself.
_MAX_ALLOWANCE = 10.0
_HEADROOM = 1.5
# Features make gradients differ even where label rates do not.
_MIN_RELATIVE_DEVIATION = 0.25


class Allowance(NamedTuple):
    """The values of `Member.allowance` and `Member.label_deviation`."""

    factor: float
    label_deviation: float

    def apply_to(self, member: Member) -> Member:
        return replace(member, allowance=self.factor, label_deviation=self.label_deviation)


def compute_allowances(
    shards: Sequence[ShardStatistics], objective_weights: Sequence[float], limit: float
) -> list[Allowance]:
    """Return each worker's allowance. Its factor is 1 unless the worker would exceed `limit`.

    At the optimum, a worker's gradient is about proportional to its objective weight times the
    difference between its label rate and the job's.
    """
    row_counts = np.array([shard.row_count for shard in shards])
    rates = np.array([shard.positive_count for shard in shards]) / np.maximum(row_counts, 1)
    weights = np.array(objective_weights) * (row_counts > 0)
    mean_rate = np.average(rates, weights=weights)
    smallest_deviation = _MIN_RELATIVE_DEVIATION * min(mean_rate, 1 - mean_rate)
    sizes = weights * np.maximum(np.abs(rates - mean_rate), smallest_deviation)
    scores = sizes / max(float(_select_quantile(sizes)), np.finfo(float).tiny)
    factors = np.clip(_HEADROOM * scores / limit, 1, _MAX_ALLOWANCE).round(1)
    # A large objective weight also multiplies the part of a gradient that no label rate predicts.
    is_unpredictable = (factors > 1) & (weights > _select_quantile(weights))
    deviations = np.where(is_unpredictable, 0.0, weights * (rates - mean_rate))
    return list(map(Allowance, factors.tolist(), deviations.tolist()))


def _select_quantile(values: FloatVector) -> float:
    """Return the 90th percentile. It is never the largest of several values."""
    return float(np.sort(values)[max(0, int(0.9 * len(values)) - 1)])
