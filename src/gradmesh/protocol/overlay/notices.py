"""Signed notices that spread to all workers: lost commits, and errors that a restart would repeat.

One failed worker may only have a bad shard, so the others exit only if they cannot continue.
"""

from collections.abc import Iterable
from contextlib import suppress

from gradmesh.errors import DivergenceError, InputError
from gradmesh.protocol.consensus.roster import Roster
from gradmesh.protocol.overlay.links import Link
from gradmesh.protocol.wire.entries import Header
from gradmesh.protocol.wire.masks import create_mask, decode_mask, list_indexes
from gradmesh.protocol.wire.messages import Notice, Notices
from gradmesh.protocol.wire.signatures import (
    Envelope,
    Signer,
    decode_statement,
    sign_statement,
    verify_envelope,
)
from gradmesh.protocol.wire.status import Finding

# No total is this old, so a worker that contributes this many entries after its notice runs again.
_RECOVERY_ENTRY_COUNT = 128


class NoticeBoard:
    """Holds each worker's latest notice of each kind. `revision` rises when one is added."""

    def __init__(self, index: int, signer: Signer) -> None:
        self._index = index
        self._signer = signer
        self._notices: dict[tuple[int, str], tuple[Notice, Envelope]] = {}
        self.revision = 0

    def announce_notice(self, notice: Notice) -> None:
        self.receive_notices([sign_statement(self._signer, self._index, notice)])

    def receive_notices(self, envelopes: Iterable[Envelope]) -> None:
        for envelope in envelopes:
            # This worker may not know the signer yet, or no longer.
            with suppress(ValueError):
                notice = decode_statement(envelope.content, Notice)
                held = self._notices.get((envelope.index, notice.kind))
                if held is None or notice.entry_index > held[0].entry_index:
                    verify_envelope(self._signer, envelope, Notice)
                    self._notices[envelope.index, notice.kind] = notice, envelope
                    self.revision += 1

    def offer_notices(self, link: Link) -> None:
        if self._notices and link.get_key("notices") != self.revision:
            envelopes = tuple(envelope for _, envelope in self._notices.values())
            link.offer_message("notices", self.revision, Notices(envelopes))

    def expire_failures(self, header: Header) -> None:
        for (index, kind), (notice, _) in list(self._notices.items()) if header.round_sum else ():
            assert header.round_sum is not None
            is_old = header.index > notice.entry_index + _RECOVERY_ENTRY_COUNT
            is_running = decode_mask(header.round_sum.contributors) >> index & 1
            if kind != "lost_commits" and is_old and is_running:
                del self._notices[index, kind]

    def list_findings(self) -> list[Finding]:
        return [
            Finding(envelope.index, "lost_commits", notice.message)
            for notice, envelope in self._notices.values()
            if notice.kind == "lost_commits"
        ]

    def check_remaining_members(
        self, roster: Roster, running_mask: int, required_mask: int
    ) -> None:
        """Raise the failed workers' error if the others cannot continue without them."""
        failed_mask = create_mask(index for index, kind in self._notices if kind != "lost_commits")
        failed_mask &= roster.mask & ~running_mask
        mask, indexes = roster.mask & ~failed_mask, list_indexes(failed_mask)
        is_enough = roster.is_quorum(mask) and not failed_mask & required_mask
        if is_enough and any(roster.can_sign(term, mask) for term in range(roster.cycle_length)):
            return
        if any((index, "diverged") in self._notices for index in indexes):
            raise DivergenceError(
                f"training has diverged at workers {indexes}, and the others cannot continue; "
                "lower training.learning_rate or standardize the features, and start a new job"
            )
        raise InputError(
            f"the model or the optimizer has failed at workers {indexes}, and the others cannot "
            "continue; their logs have the cause"
        )
