"""Influence allowances for the shards whose statistics predict a large honest gradient.

No test on gradients can tell a fraud hotspot from an attacker. The shard statistics can, because
the operator sees them and they are fixed in the manifest before training starts.
"""

from collections.abc import Sequence

import numpy as np

from gradmesh.data.statistics import ShardStatistics
from gradmesh.protocol.influence.scale import select_quantile

# Statistics are not verified, so a site can claim no more than this by itself.
_MAX_ALLOWANCE = 10.0
_HEADROOM = 1.5
# Features make gradients differ even where label rates do not.
_MIN_RELATIVE_DEVIATION = 0.25


def compute_allowances(
    shards: Sequence[ShardStatistics], objective_weights: Sequence[float], limit: float
) -> list[float]:
    """Return each worker's allowance. It is 1 unless the worker would exceed `limit`.

    At the optimum, a worker's gradient is about proportional to its objective weight times the
    difference between its label rate and the job's.
    """
    row_counts = np.array([shard.row_count for shard in shards])
    rates = np.array([shard.positive_count for shard in shards]) / np.maximum(row_counts, 1)
    weights = np.array(objective_weights) * (row_counts > 0)
    mean_rate = np.average(rates, weights=weights)
    smallest_deviation = _MIN_RELATIVE_DEVIATION * min(mean_rate, 1 - mean_rate)
    sizes = weights * np.maximum(np.abs(rates - mean_rate), smallest_deviation)
    scores = sizes / max(float(select_quantile(sizes)), np.finfo(float).tiny)
    allowances: list[float] = (
        np.clip(_HEADROOM * scores / limit, 1, _MAX_ALLOWANCE).round(1).tolist()
    )
    return allowances
