"""Amendments, terms, view changes and notices travel in both directions on every live link."""

import math
from typing import cast

from msgspec.structs import replace

from gradmesh.protocol.consensus.members import Membership
from gradmesh.protocol.consensus.terms import Election
from gradmesh.protocol.overlay.links import UNKNOWN_STATE, Link
from gradmesh.protocol.overlay.notices import NoticeBoard
from gradmesh.protocol.wire.entries import TERMS_PER_VERSION
from gradmesh.protocol.wire.messages import Amendments, Notices, PeerState, ViewChanges
from gradmesh.protocol.wire.signatures import Envelope

# Without batches, each request, notice and path would cross each link in a packet of its own.
_BATCHES_PER_TIMEOUT = 16


class Gossip:
    """A change enters a batch at once, unless the previous batch is recent.

    Attributes:
        deadline: The time of the next batch.
    """

    def __init__(
        self,
        membership: Membership,
        election: Election,
        notices: NoticeBoard,
        timeout_seconds: float,
    ) -> None:
        self._membership = membership
        self._election = election
        self._board = notices
        self.timeout_seconds = timeout_seconds
        self._batched_at = -math.inf
        self._batch_key: object = None
        self._urgent_key: object = None
        self._requests = self._notices = frozenset[Envelope]()
        self._state = UNKNOWN_STATE
        self.deadline = math.inf

    def poll(self, state: PeerState, now: float) -> bool:
        """Return whether there is a new batch. Bad news about this worker is never delayed."""
        election, board, self.deadline = self._election, self._board, math.inf
        if self._batch_key == (key := (state, election.request_mask, board.revision)):
            return False
        urgent_key = state.term, election.proposed_term, board.own_kind
        has_lost_path = state.path is None and self._state.path is not None
        deadline = self._batched_at + self.timeout_seconds / _BATCHES_PER_TIMEOUT
        if now < deadline and urgent_key == self._urgent_key and not has_lost_path:
            self.deadline = deadline
            return False
        self._batch_key, self._urgent_key, self._batched_at = key, urgent_key, now
        self._state, self._notices = state, board.envelopes
        self._requests = frozenset(election.requests.values())
        return True

    def select_state(self, link: Link, now: float) -> PeerState:
        """A search changes `reachable` in each tick, which an unused link need not follow."""
        sent = link.get_key("state")
        if link.is_needed or link.needed_at == now or not isinstance(sent, PeerState):
            return self._state
        return sent if sent == replace(self._state, reachable=sent.reachable) else self._state

    def offer_term(self, link: Link) -> None:
        """Until the peer has told its term, offer everything, which saves a round trip."""
        membership, election, peer_term = self._membership, self._election, max(link.state.term, 0)
        if peer_term // TERMS_PER_VERSION < membership.version:
            amendments = Amendments(tuple(membership.signed_amendments))
            link.offer_message("amendments", membership.version, amendments)
        if peer_term < election.certified_term:
            link.offer_message("certificate", election.certified_term, election.certificate)
        if peer_term <= election.term and (
            unsent := _list_unsent(link, "requests", self._requests)
        ):
            link.offer_message("requests", self._requests, ViewChanges(unsent))

    def offer_notices(self, link: Link) -> None:
        if unsent := _list_unsent(link, "notices", self._notices):
            link.offer_message("notices", self._notices, Notices(unsent))


def _list_unsent(link: Link, slot: str, envelopes: frozenset[Envelope]) -> tuple[Envelope, ...]:
    sent = cast(frozenset[Envelope], link.get_key(slot) or frozenset())
    if sent is envelopes or not envelopes:
        return ()
    return tuple(sorted(envelopes - sent, key=lambda item: (item.index, item.content)))
