"""Amendments, terms and view changes travel in both directions on every live link."""

import math
from typing import cast

from gradmesh.protocol.consensus.members import Membership
from gradmesh.protocol.consensus.terms import Election
from gradmesh.protocol.overlay.links import Link
from gradmesh.protocol.wire.entries import TERMS_PER_VERSION
from gradmesh.protocol.wire.messages import Amendments, ViewChanges
from gradmesh.protocol.wire.signatures import Envelope

# Without batches, each request would cross each link in a packet of its own.
_BATCHES_PER_TIMEOUT = 64


class Gossip:
    """`deadline` is the time of the next batch of view changes."""

    def __init__(self, membership: Membership, election: Election, timeout_seconds: float) -> None:
        self._membership = membership
        self._election = election
        self._batch_seconds = timeout_seconds / _BATCHES_PER_TIMEOUT
        self._batched_at = -math.inf
        self._batch_key = (0, 0)
        self._batch: frozenset[Envelope] = frozenset()
        self.deadline = math.inf

    def poll(self, now: float) -> tuple[int, int]:
        """Return a value that changes with each batch."""
        election, self.deadline = self._election, math.inf
        if self._batch_key != (key := (election.term, election.request_mask)):
            if election.requests and now < self._batched_at + self._batch_seconds:
                self.deadline = self._batched_at + self._batch_seconds
            else:
                self._batch_key, self._batch = key, frozenset(election.requests.values())
                self._batched_at = now if self._batch else -math.inf
        return self._batch_key

    def offer_term(self, link: Link) -> None:
        """Until the peer has told its term, offer everything, which saves a round trip."""
        membership, election, peer_term = self._membership, self._election, max(link.state.term, 0)
        if peer_term // TERMS_PER_VERSION < membership.version:
            amendments = Amendments(tuple(membership.signed_amendments))
            link.offer_message("amendments", membership.version, amendments)
        if peer_term < election.certified_term:
            link.offer_message("certificate", election.certified_term, election.certificate)
        if self._batch and peer_term <= election.term:
            unsent = self._batch - cast(
                frozenset[Envelope], link.get_key("requests") or frozenset()
            )
            if unsent:
                envelopes = tuple(sorted(unsent, key=lambda envelope: envelope.index))
                link.offer_message("requests", self._batch, ViewChanges(envelopes))
