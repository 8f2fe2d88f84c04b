"""Limits the displacement that one peer's models can cause.

The scale is the spread of the models that the workers declare. Differences between honest models
change direction and mostly cancel. An offset adds up, and so reaches the limit at a smaller size.
"""

import math

import numpy as np

from gradmesh.kernels.vectors import PROJECTION_SIZE
from gradmesh.protocol.context import WorkerContext
from gradmesh.protocol.influence.scale import Projection

_DECAY = 0.875
_RECENT_PEER_COUNT = 3
_MAX_REMEMBERED_PEERS = 32
_STAGE_COUNT = 3
# In the consensus phase, all pulls from one peer may add up to this many limits.
_CONSENSUS_BUDGET = 4


class PullLimiter:
    """Tracks each peer's recent displacement as a decaying sum of projections."""

    def __init__(self, limit: float) -> None:
        self._limit = limit
        # The displacement and the latest distance of each peer, least recently pulled first.
        self._peers: dict[int, tuple[Projection, float]] = {}
        self._consensus_totals: dict[int, float] = {}
        self._consensus_limit = 0.0

    def limit_pull(
        self,
        peer: int,
        displacement: Projection,
        distance: float,
        spread: float,
        *,
        is_consensus: bool,
    ) -> float:
        """Return the fraction of a displacement to apply. `distance` is its exact norm."""
        total = _DECAY * self._peers.pop(peer, (np.zeros(PROJECTION_SIZE), 0.0))[0]
        recent_distances = [entry[1] for entry in self._peers.values()][-_RECENT_PEER_COUNT:]
        # If every recent peer is far away, this worker is the one that has drifted.
        nearest = min(distance, *recent_distances) if recent_distances else 0.0
        limit = self._limit * max(spread, nearest)
        fraction = min(1.0, limit / max(distance, 1e-30), _fit_in_ball(total, displacement, limit))
        if is_consensus:
            # No gradient undoes a displacement now, so the total is limited as well.
            self._consensus_limit = max(self._consensus_limit, limit)
            fraction *= not self.has_exhausted_budget(peer)
            self._consensus_totals[peer] = self._consensus_totals.get(peer, 0) + fraction * distance
        else:
            self._consensus_totals, self._consensus_limit = {}, 0.0
        self._peers[peer] = (total + fraction * displacement, distance)
        if len(self._peers) > _MAX_REMEMBERED_PEERS:
            del self._peers[next(iter(self._peers))]
        return fraction

    def has_exhausted_budget(self, peer: int) -> bool:
        return self._consensus_totals.get(peer, 0) > _CONSENSUS_BUDGET * self._consensus_limit


class ModelSpread:
    """A distance from the median declared model that this or another honest worker has reached."""

    def __init__(self) -> None:
        self._stage = (0, 0, False)
        self._previous_distance = self._latest_distance = 0.0
        self.distance = 0.0

    def measure_spread(self, context: WorkerContext) -> None:
        """Measure the spread again if the snapshot has settled or many more terms have arrived."""
        table, liar_count = context.audit_table, context.limits.tolerated_count
        snapshot_index = int(table.rows["snapshot_index"][context.index])
        has_reported = table.rows["snapshot_index"] == snapshot_index
        reported = np.flatnonzero(has_reported & ~context.heartbeats.is_excluded)
        is_settled = table.settled_index >= snapshot_index
        stage = (snapshot_index, _STAGE_COUNT * len(reported) // len(table.rows), is_settled)
        if snapshot_index == 0 or stage == self._stage or len(reported) <= 2 * liar_count:
            return
        if snapshot_index != self._stage[0]:
            self._previous_distance = self._latest_distance
        self._stage = stage
        models = np.nan_to_num(table.rows["model_projection"][reported]).astype(np.float64)
        distances = np.linalg.norm(models - np.sort(models, axis=0)[len(models) // 2], axis=1)
        own_distance = distances[reported == context.index].max(initial=0)
        self._latest_distance = float(max(np.sort(distances)[-1 - liar_count], own_distance))
        # The farthest workers may be the last to report, so the last spread holds until all have.
        self.distance = max(self._latest_distance, 0.0 if is_settled else self._previous_distance)


def _fit_in_ball(start: Projection, change: Projection, radius: float) -> float:
    """Return the largest `t` for which `start + t * change` is no farther out than allowed."""
    square, product = float(change @ change), float(start @ change)
    if square == 0:
        return 1.0
    room = max(0.0, radius**2 - float(start @ start))
    return (math.sqrt(product**2 + square * room) - product) / square
