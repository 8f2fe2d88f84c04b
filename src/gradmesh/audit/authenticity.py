"""Verifies a log that a command has read from a worker's disk, which may be an attacker's."""

from itertools import pairwise

from gradmesh.protocol import Membership, ProtocolSettings, Rosters, Signer, StoredState, Verifier


class StateVerifier:
    """`membership` gets the valid amendments of the logs."""

    def __init__(self, settings: ProtocolSettings, membership: Membership, signer: Signer) -> None:
        rosters = Rosters(membership, settings.seed, is_defended=settings.influence.enabled)
        self._membership = membership
        self._verifier = Verifier(rosters, signer)

    def is_authentic(self, state: StoredState) -> bool:
        """Return whether the head is certified, and its digests cover the entries and the base."""
        entries, base = state.entries, state.hard_state.base
        try:
            self._membership.apply_amendments(state.hard_state.amendments)
            if entries and not self._verifier.rosters.has_roster(entries[-1].id.term):
                return False
            if entries:
                self._verifier.verify_header(entries[-1].signed)
        except ValueError:
            return False
        if any(child.header.parent != parent.id for parent, child in pairwise(entries)):
            return False
        if base is None or not base.entry.term:
            return True
        return any(base in (item.header.checkpoint, *item.header.certified) for item in entries)
