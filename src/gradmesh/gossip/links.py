"""The health of outbound links, and the choice of neighbors. Nothing here is durable."""

import math
from dataclasses import dataclass

from gradmesh.gossip.clock import Limits
from gradmesh.gossip.heartbeats import HeartbeatTable
from gradmesh.gossip.routing import Router

# A link with this many unanswered requests gets only one request a tick.
_MAX_UNANSWERED_REQUESTS = 3
# A failed link to a live peer is usable again after this many liveness timeouts.
LINK_RETRY_TIMEOUTS = 4


@dataclass(slots=True)
class Link:
    """The dialer's flow-control state for one peer.

    Attributes:
        pull_request_id: The request whose model is outstanding, or 0.
        push_request_id: The last request that carried the pending push.
        model_request_id: The last request that carried this worker's model.
        failed_at: When the link was last found broken, unless a reply has arrived since.
        failed_start_nonce: The peer's start at that time. A restart makes the link usable again.
        peer_generation: The generation in the last reply, or -1 if the peer was recovering.
        unanswered_since: When the oldest unanswered request was sent.
    """

    requested_at: float = -math.inf
    replied_at: float = -math.inf
    failed_at: float = -math.inf
    failed_start_nonce: int = 0
    unanswered_since: float = math.inf
    unanswered_count: int = 0
    pull_request_id: int = 0
    push_request_id: int = 0
    model_request_id: int = 0
    peer_generation: int = -1

    @property
    def is_congested(self) -> bool:
        return self.unanswered_count >= _MAX_UNANSWERED_REQUESTS

    def note_reply(self, now: float) -> None:
        self.replied_at = now
        self.failed_at = -math.inf
        self.unanswered_since = math.inf
        self.unanswered_count = 0


class Neighborhood:
    """The links of one worker, for one version of the membership.

    Attributes:
        neighbors: The peer in each routing slot.
        added_rounds: Moves the schedule on while the position stands still.
    """

    def __init__(self, router: Router, table: HeartbeatTable, limits: Limits, seed: int) -> None:
        self.router = router
        self._table = table
        self._limits = limits
        self._epochs: tuple[int, ...] = ()
        self._probe_cursor = seed
        self.links = {peer: Link() for peer in router.dialable_peers}
        self.neighbors: list[int] = []
        self.added_rounds = 0

    def is_established(self, peer: int, now: float) -> bool:
        return now - self.links[peer].replied_at < self._limits.liveness_seconds

    def note_request(self, peer: int, now: float) -> None:
        link = self.links[peer]
        if now - link.requested_at > self._limits.liveness_seconds:
            # A message lost when the link was last in use says nothing about it now.
            link.unanswered_since, link.unanswered_count = math.inf, 0
        link.requested_at = now
        link.unanswered_since = min(link.unanswered_since, now)
        link.unanswered_count += 1

    def note_failure(self, peer: int, now: float) -> None:
        link = self.links[peer]
        link.failed_at, link.replied_at, link.unanswered_since = now, -math.inf, math.inf
        link.failed_start_nonce = int(self._table.rows["start_nonce"][peer])

    def update_neighbors(self, position: int, now: float, *, is_forced: bool = False) -> None:
        """Select the neighbors again if an epoch has ended, or because links have changed."""
        position += self.added_rounds
        epochs = self.router.get_epochs(position)
        if is_forced or epochs != self._epochs:
            self._epochs = epochs
            self.neighbors = self.router.select_neighbors(
                position, lambda peer: self._is_usable(peer, now)
            )

    def expire_links(self, peers: set[int], now: float) -> None:
        """Mark the links to `peers` as broken if a request has gone unanswered for too long."""
        for peer in peers:
            if now - self.links[peer].unanswered_since > self._limits.liveness_seconds:
                self.note_failure(peer, now)

    def select_probe(self, now: float) -> int | None:
        """Return an unusable or unheard peer to test, so that separate groups find each other.

        The cursor visits every dialable peer, so a dead worker receives about one probe a tick
        from the whole cluster. A worker without neighbors probes in every tick.
        """
        peers = self.router.dialable_peers
        if not peers:
            return None
        self._probe_cursor += 1
        peer = peers[self._probe_cursor % len(peers)]
        is_heard = self._table.updated_at[peer] > -math.inf
        return None if is_heard and self._is_usable(peer, now) else peer

    def _is_usable(self, peer: int, now: float) -> bool:
        timeout = self._limits.liveness_seconds
        if self._table.is_excluded[peer]:
            return False
        if self.is_established(peer, now):
            return True
        link = self.links[peer]
        heard_at = float(self._table.updated_at[peer])
        if heard_at == -math.inf:
            return now - link.failed_at > timeout
        has_restarted = link.failed_start_nonce != self._table.rows["start_nonce"][peer]
        is_retry_due = now - link.failed_at > LINK_RETRY_TIMEOUTS * timeout
        return now - heard_at < timeout and (has_restarted or is_retry_due)
