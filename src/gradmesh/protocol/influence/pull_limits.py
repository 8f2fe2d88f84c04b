"""Limits the displacement that one peer's models can cause.

The scale is the spread of the models that the workers declare. Differences between honest models
change direction and mostly cancel. An offset adds up, and so reaches the limit at a smaller size.
"""

import math

import numpy as np

from gradmesh.kernels.vectors import PROJECTION_SIZE
from gradmesh.protocol.influence.scale import Projection

_DECAY = 0.875
_RECENT_PEER_COUNT = 3
_MAX_REMEMBERED_PEERS = 32


class PullLimiter:
    """Tracks each peer's recent displacement as a decaying sum of projections."""

    def __init__(self, limit: float) -> None:
        self._limit = limit
        # The displacement and the latest distance of each peer, least recently pulled first.
        self._peers: dict[int, tuple[Projection, float]] = {}

    def limit_pull(
        self, peer: int, displacement: Projection, distance: float, spread: float
    ) -> float:
        """Return the fraction of a displacement to apply. `distance` is its exact norm."""
        total = _DECAY * self._peers.pop(peer, (np.zeros(PROJECTION_SIZE), 0.0))[0]
        recent_distances = [entry[1] for entry in self._peers.values()][-_RECENT_PEER_COUNT:]
        # If every recent peer is far away, this worker is the one that has drifted.
        nearest = min(distance, *recent_distances) if recent_distances else 0.0
        limit = self._limit * max(spread, nearest)
        fraction = min(1.0, limit / max(distance, 1e-30), _fit_in_ball(total, displacement, limit))
        self._peers[peer] = (total + fraction * displacement, distance)
        if len(self._peers) > _MAX_REMEMBERED_PEERS:
            del self._peers[next(iter(self._peers))]
        return fraction


def measure_spread(models: Projection, own_model: Projection, liar_count: int) -> float:
    """Return a distance from the median model that this or another honest worker has reached."""
    center = np.median(models, axis=0)
    distances = np.sort(np.linalg.norm(models - center, axis=1))
    farthest = float(distances[max(0, len(distances) - 1 - liar_count)])
    return max(farthest, float(np.linalg.norm(own_model - center)))


def _fit_in_ball(start: Projection, change: Projection, radius: float) -> float:
    """Return the largest `t` for which `start + t * change` is no farther out than allowed."""
    square, product = float(change @ change), float(start @ change)
    if square == 0:
        return 1.0
    room = max(0.0, radius**2 - float(start @ start))
    return (math.sqrt(product**2 + square * room) - product) / square
