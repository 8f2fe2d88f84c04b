"""The cap on the shares and models that cross sites. Control data is never held back."""

import math

from gradmesh.gossip.context import WorkerContext


class CrossSiteBudget:
    """A token bucket for this worker's pushes, or for its pulls. Each has half of the worker's cap.

    A skipped push leaves its mass in the tracker, so the cap slows mixing and changes no weight.
    """

    def __init__(self, context: WorkerContext) -> None:
        self._context = context
        self._mbit_per_second = context.settings.network.cross_site_mbit_per_second
        self._available_at = -math.inf

    def is_available(self, peer: int, now: float) -> bool:
        return now >= self._available_at or not self._is_remote(peer)

    def charge_bytes(self, peer: int, byte_count: int, now: float) -> None:
        if self._mbit_per_second is not None and self._is_remote(peer):
            seconds = 2 * 8 * byte_count / (1e6 * self._mbit_per_second)
            self._available_at = max(self._available_at, now) + seconds

    def _is_remote(self, peer: int) -> bool:
        members, index = self._context.membership.members, self._context.index
        return peer in members and index in members and members[peer].site != members[index].site
