"""Measures a vector against the gradients that the workers declare.

A score of 1 is the cluster's 90th percentile, which a few liars cannot move. The score is the
larger of two. One compares norms. The other compares the vector with the components of the other
gradients along its own direction, because a small bias does the most harm in a direction in which
no honest gradient varies.
"""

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
        self._indexes, self._gradients = indexes[::stride], gradients[::stride]
        norms = np.linalg.norm(gradients, axis=1)
        self.norm = max(float(select_quantile(norms)), _MIN_NORM)
        self._min_component = max(_MIN_DIRECTIONAL_SCALE * float(np.median(norms)), _MIN_NORM)
        ratios = self._compute_ratios(self._gradients, norms[::stride], self._indexes)
        self._ratio = max(float(select_quantile(ratios)), 1.0)

    def compute_scores(self, vectors: NDArray[np.float64], owners: Indexes) -> NDArray[np.float64]:
        """Score each row of `vectors` against the gradients of all workers but its owner."""
        norms = np.sqrt(np.einsum("ij,ij->i", vectors, vectors))
        ratios = self._compute_ratios(vectors, norms, owners)
        scores: NDArray[np.float64] = np.maximum(norms / self.norm, ratios / self._ratio)
        return scores

    def compute_score(self, vector: Projection, owner: int) -> float:
        return float(self.compute_scores(vector[None], np.array([owner]))[0])

    def is_certainly_below(self, vector: Projection, score: float) -> bool:
        """Return whether the norm alone shows that `vector` is below `score` in any direction."""
        smallest_scale = min(self.norm, self._ratio * self._min_component)
        return float(vector @ vector) <= (score * smallest_scale) ** 2

    def _compute_ratios(
        self, vectors: NDArray[np.float64], norms: NDArray[np.float64], owners: Indexes
    ) -> NDArray[np.float64]:
        products = np.abs(vectors @ self._gradients.T)
        products[owners[:, None] == self._indexes] = 0
        components = select_quantile(products) / np.maximum(norms, _MIN_NORM)
        return norms / np.maximum(components, self._min_component)


def select_quantile(values: NDArray[np.float64]) -> NDArray[np.float64]:
    """Return the 90th percentile along the last axis. It is never the largest value."""
    count = values.shape[-1]
    rank = max(0, min(int(_QUANTILE * count) - 1, count - 2))
    return np.partition(values, rank, axis=-1)[..., rank]
