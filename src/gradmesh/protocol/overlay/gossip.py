"""Amendments, terms and view changes travel in both directions on every live link."""

from typing import cast

from gradmesh.protocol.consensus.members import Membership
from gradmesh.protocol.consensus.terms import Election
from gradmesh.protocol.overlay.links import Link
from gradmesh.protocol.wire.entries import TERMS_PER_VERSION
from gradmesh.protocol.wire.messages import Amendments, ViewChanges


def offer_term(link: Link, membership: Membership, election: Election) -> None:
    """Until the peer has told its term, offer everything, which saves a round trip."""
    peer_term, term = link.state.term, election.term
    if max(peer_term, 0) // TERMS_PER_VERSION < membership.version:
        amendments = Amendments(tuple(membership.signed_amendments))
        link.offer_message("amendments", membership.version, amendments)
    if max(peer_term, 0) < election.certified_term:
        link.offer_message("certificate", election.certified_term, election.certificate)
    if election.requests and peer_term <= term:
        requests = frozenset(election.requests.values())
        sent = cast(frozenset[object], link.get_key("requests") or frozenset())
        if unsent := tuple(item for item in election.requests.values() if item not in sent):
            link.offer_message("requests", requests, ViewChanges(unsent))
