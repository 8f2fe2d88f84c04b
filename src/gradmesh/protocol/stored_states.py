"""Verifies a state that a client has read from a worker's disk, which may be an attacker's."""

from collections.abc import Callable
from typing import TypeVar

import msgspec

from gradmesh.protocol.exchange.versions import Header
from gradmesh.protocol.membership.certificates import Verifier
from gradmesh.protocol.membership.members import Membership
from gradmesh.protocol.membership.roster import Rosters
from gradmesh.protocol.records import DurableState
from gradmesh.protocol.settings import ProtocolSettings
from gradmesh.protocol.signatures import Signer

Statement = TypeVar("Statement")


class StateVerifier:
    """It verifies a statement only once, because most workers store the same ones."""

    def __init__(self, settings: ProtocolSettings, membership: Membership, signer: Signer) -> None:
        rosters = Rosters(membership, settings.seed, is_defended=settings.influence.enabled)
        self._verifier = Verifier(rosters, signer)
        self._accepts_imports = settings.accepts_imports
        self._verified: set[bytes] = set()

    def is_authentic(self, state: DurableState) -> bool:
        """Return whether its version and its final certificate have their signatures."""
        header, final = state.version.header, state.final
        if final and final.header.digest != header.digest:
            return False
        try:
            self._verifier.rosters.membership.apply_amendments(state.amendments)
            if header.is_imported and self._accepts_imports:
                return not (final and final.entries)
            if header != Header(signature=header.signature):
                self._verify_once(self._verifier.verify_header, header)
            if final:
                self._verify_once(self._verifier.verify_final, final)
        except ValueError:
            return False
        return True

    def _verify_once(self, verify: Callable[[Statement], None], statement: Statement) -> None:
        if (encoded := msgspec.msgpack.encode(statement)) not in self._verified:
            verify(statement)
            self._verified.add(encoded)
