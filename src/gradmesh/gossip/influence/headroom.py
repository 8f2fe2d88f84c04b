"""Keeps a worker whose declared outflow is close to its limit within that limit between terms.

Such a worker could otherwise exceed the limit after each snapshot and cancel the excess before the
next. Each receiver accepts its part of the remaining headroom, along the declared outflow.
"""

from dataclasses import dataclass

import numpy as np

from gradmesh.gossip.context import WorkerContext
from gradmesh.gossip.influence.scale import Projection

# Below this ratio of an outflow to its limit, the limits on the worker's links are as strict.
MIN_LIMITED_EXCESS = 0.5
# An honest worker clips its gradient at 1 / 1.2 of the limit for an accusation.
_HELD_EXCESS = 0.85


@dataclass(slots=True)
class _Headroom:
    """`accepted` has what this receiver took after each of its own snapshots, by their index."""

    generation: int
    direction: Projection
    norm: float
    is_exceeded: bool
    accepted: dict[int, Projection]


class HeadroomLimiter:
    def __init__(self, context: WorkerContext) -> None:
        self._context = context
        self._headrooms: dict[int, _Headroom] = {}
        self._first_indexes: dict[int, int] = {}

    def set_outflow(
        self, worker: int, index: int, outflow: Projection, excess: float, margin: float
    ) -> None:
        """Take the `outflow` of snapshot `index`, which is `excess` times the worker's limit.

        `margin` is the part of that limit which only protects against a false accusation.
        """
        previous = self._find_headroom(worker)
        self._headrooms.pop(worker, None)
        if excess <= MIN_LIMITED_EXCESS:
            return
        # An outflow that keeps growing gets one period to cross the limit, and is then accused.
        if self._first_indexes.setdefault(worker, index) < index or excess > 1:
            norm, flows = float(np.linalg.norm(outflow)), previous.accepted if previous else {}
            self._headrooms[worker] = _Headroom(
                self._context.state.ledger.generation.number,
                outflow / norm,
                _HELD_EXCESS * norm / (excess * margin) - norm,
                excess > 1,
                {i: flow for i, flow in flows.items() if i >= index},
            )

    def is_exceeded(self, worker: int) -> bool:
        headroom = self._find_headroom(worker)
        return headroom is not None and headroom.is_exceeded

    def limit_share(self, peer: int, share: Projection) -> float:
        """Return the fraction of `share` to accept from `peer`."""
        headroom = self._find_headroom(peer)
        if headroom is None or (increase := float(headroom.direction @ share)) <= 0:
            return 1.0
        used = sum(float(headroom.direction @ flow) for flow in headroom.accepted.values())
        budget = headroom.norm / self._context.settings.network.neighbor_count
        return min(max((budget - used) / increase, 0.0), 1.0)

    def add_flow(self, peer: int, share: Projection, fraction: float) -> None:
        if headroom := self._find_headroom(peer):
            index = self._context.state.ledger.snapshot_index
            headroom.accepted[index] = headroom.accepted.get(index, 0.0) + fraction * share

    def _find_headroom(self, worker: int) -> _Headroom | None:
        headroom, generation = self._headrooms.get(worker), self._context.state.ledger.generation
        # A reset restores the headroom, except that of a worker that is about to be accused.
        is_valid = headroom and (headroom.generation == generation.number or headroom.is_exceeded)
        return headroom if is_valid else None
