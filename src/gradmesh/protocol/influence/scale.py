"""Measures a vector against the gradients that the workers declare.

A score of 1 is the cluster's 90th percentile, which a few liars cannot move. The score is the
larger of two. One compares norms. The other compares the vector with the components of the other
gradients along its own direction, because a small bias does the most harm in a direction in which
no honest gradient varies.
"""

import math

import numpy as np
from numpy.typing import NDArray

from gradmesh.protocol.gossip import Indexes

Projection = NDArray[np.float64]

_QUANTILE = 0.9
_MAX_REFERENCE_COUNT = 128
# No direction has a smaller scale than this part of the median gradient norm.
_MIN_DIRECTIONAL_SCALE = 0.05
_MIN_NORM = 1e-7


class InfluenceScale:
    """`gradients` has the projected gradient of each worker in `indexes`."""

    def __init__(self, indexes: Indexes, gradients: NDArray[np.float64]) -> None:
        stride = -(-len(indexes) // _MAX_REFERENCE_COUNT)
        self._gradients = np.ascontiguousarray(gradients[::stride])
        self._rows = {worker: row for row, worker in enumerate(indexes[::stride].tolist())}
        norms = np.linalg.norm(gradients, axis=1)
        self.norm = max(float(select_quantile(norms)), _MIN_NORM)
        self._min_component = max(_MIN_DIRECTIONAL_SCALE * float(np.median(norms)), _MIN_NORM)
        ratios = [
            self._compute_ratio(self._gradients[row], norms[row * stride], worker)
            for worker, row in self._rows.items()
        ]
        self._ratio = max(float(select_quantile(np.array(ratios))), 1.0)

    def compute_score(self, vector: Projection, owner: int) -> float:
        """Score `vector` against the gradients of all workers but its owner."""
        norm = math.sqrt(vector.dot(vector))
        return max(norm / self.norm, self._compute_ratio(vector, norm, owner) / self._ratio)

    def compute_fraction(
        self, total: Projection, change: Projection, limit: float, owner: int
    ) -> float:
        """Return the fraction of `change` that keeps the score of `total` within `limit`."""
        proposed = total + change
        after = self.compute_score(proposed, owner)
        if after <= limit:
            return 1.0
        before = self.compute_score(total, owner)
        if after <= before and proposed @ proposed <= total @ total:
            return 1.0
        # The score is close to convex, so the chord does not underestimate it.
        return max(0.0, limit - before) / max(after - before, 1e-30) if before < limit else 0.0

    def _compute_ratio(self, vector: Projection, norm: float, owner: int) -> float:
        products = np.abs(self._gradients.dot(vector))
        if owner in self._rows:
            products[self._rows[owner]] = 0
        component = float(select_quantile(products)) / max(norm, _MIN_NORM)
        return norm / max(component, self._min_component)


def select_quantile(values: NDArray[np.float64]) -> np.float64:
    """Return the 90th percentile. It is never the largest of several values."""
    rank = max(0, int(_QUANTILE * len(values)) - 1)
    ordered = values.copy()
    ordered.partition(rank)
    quantile: np.float64 = ordered[rank]
    return quantile
