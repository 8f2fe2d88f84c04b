"""Measures a vector against the gradients that the workers declare.

A score of 1 is the cluster's 90th percentile, which a few liars cannot move. The score is the
larger of two. One compares norms. The other compares the vector with the components of the other
gradients along its own direction, because a small bias does the most harm in a direction in which
no honest gradient varies.
"""

import math

import numpy as np
from numpy.typing import NDArray

from gradmesh.gossip.gossip import Indexes
from gradmesh.kernels import scores
from gradmesh.kernels.hashing import generate_integers
from gradmesh.kernels.scores import MAX_REFERENCE_COUNT, NO_COLUMN, Metric

Projection = scores.Projection

_QUANTILE = 0.9
# No direction has a smaller scale than this part of the median gradient norm.
_MIN_DIRECTIONAL_SCALE = 0.05
_DIRECTIONAL_MARGIN = 1.25
_MIN_NORM = 1e-7


class InfluenceScale:
    """`gradients` has the projected gradient of each worker in `indexes`."""

    def __init__(self, indexes: Indexes, gradients: NDArray[np.float64]) -> None:
        # A fixed stride could select only workers that are alike, if the indexes have a period.
        keys = generate_integers(0, int(indexes.max()) + 1)[indexes]
        rows = np.sort(np.argsort(keys)[:MAX_REFERENCE_COUNT])
        sample = gradients[rows]
        self._columns = {worker: i for i, worker in enumerate(indexes[rows].tolist())}
        norms = np.sort(np.linalg.norm(gradients, axis=1))
        self.norm = max(float(select_quantile(norms)), _MIN_NORM)
        min_component = max(_MIN_DIRECTIONAL_SCALE * float(norms[len(norms) // 2]), _MIN_NORM)
        directional = Metric(np.ascontiguousarray(sample.T), math.inf, min_component)
        ratios = [scores.compute_score(directional, row, i) for i, row in enumerate(sample)]
        ratio = max(float(select_quantile(np.array(ratios))), 1.0)
        self._metric = directional._replace(norm=self.norm, ratio=ratio)

    def compute_score(self, vector: Projection, owner: int) -> float:
        """Score `vector` against the gradients of all workers but its owner."""
        return scores.compute_score(self._metric, vector, self._columns.get(owner, NO_COLUMN))

    def compute_lenient_score(self, vector: Projection, owner: int) -> float:
        """Discount the directional score, which differs the most between the workers' scales."""
        metric = self._metric._replace(ratio=_DIRECTIONAL_MARGIN * self._metric.ratio)
        return scores.compute_score(metric, vector, self._columns.get(owner, NO_COLUMN))

    def compute_fraction(
        self, total: Projection, change: Projection, limit: float, owner: int
    ) -> float:
        """Return the fraction of `change` that keeps the score of `total` within `limit`."""
        column = self._columns.get(owner, NO_COLUMN)
        return scores.fit_change(self._metric, total, change, limit, column)


def select_quantile(values: NDArray[np.float64]) -> np.float64:
    """Return the 90th percentile. It is never the largest of several values."""
    rank = max(0, int(_QUANTILE * len(values)) - 1)
    ordered = values.copy()
    ordered.partition(rank)
    quantile: np.float64 = ordered[rank]
    return quantile
