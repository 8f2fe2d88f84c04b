"""Signed notices that spread to all workers: lost commits, and errors that a restart would repeat.

One failed worker may only have a bad shard, so the others exit only if they cannot continue.
"""

from collections.abc import Iterable
from contextlib import suppress

from gradmesh.errors import DivergenceError, InputError
from gradmesh.protocol.consensus.roster import Roster
from gradmesh.protocol.wire.masks import create_mask, list_indexes
from gradmesh.protocol.wire.messages import MAX_NOTICE_LENGTH, Notice, NoticeKind
from gradmesh.protocol.wire.signatures import (
    Envelope,
    Signer,
    decode_statement,
    sign_statement,
    verify_envelopes,
)
from gradmesh.protocol.wire.status import Finding


class NoticeBoard:
    """Holds each worker's latest finding, wait request and state. `revision` rises with each."""

    def __init__(self, index: int, signer: Signer) -> None:
        self._index = index
        self._signer = signer
        self._notices: dict[tuple[int, str], tuple[Notice, Envelope]] = {}
        self.own_kind: NoticeKind = "restarted"
        self.envelopes: frozenset[Envelope] = frozenset()
        self.revision = self._request_mask = 0

    def announce_finding(self, sequence: int, message: str) -> None:
        self._add_own_notice(Notice("lost_commits", sequence, message[:MAX_NOTICE_LENGTH]))

    def announce_state(self, kind: NoticeKind) -> None:
        self.own_kind, held = kind, self._notices.get((self._index, "state"))
        if held is None or held[0].kind != kind:
            self._add_own_notice(Notice(kind, held[0].sequence + 1 if held else 0))

    def announce_wait_request(self) -> None:
        held = self._notices.get((self._index, "behind"))
        self._add_own_notice(Notice("behind", held[0].sequence + 1 if held else 0))

    def take_wait_requests(self) -> int:
        """Return the mask of the workers whose requests have arrived since the previous call."""
        mask, self._request_mask = self._request_mask, 0
        return mask

    def receive_notices(self, envelopes: Iterable[Envelope]) -> None:
        for envelope in envelopes:
            # This worker may not know the signer yet, or no longer.
            with suppress(ValueError):
                notice = decode_statement(envelope.content, Notice)
                slot = notice.kind if notice.kind in ("lost_commits", "behind") else "state"
                held = self._notices.get(key := (envelope.index, slot))
                if held is None or notice.sequence > held[0].sequence:
                    verify_envelopes(self._signer, [envelope], Notice)
                    self._notices[key] = notice, envelope
                    self.envelopes ^= {envelope, *(held[1:] if held else ())}
                    self.revision += 1
                    self._request_mask |= (slot == "behind") << envelope.index
        if (own := self._notices.get((self._index, "state"))) and own[0].kind != self.own_kind:
            self.announce_state(self.own_kind)

    def _add_own_notice(self, notice: Notice) -> None:
        self.receive_notices([sign_statement(self._signer, self._index, notice)])

    def find_workers(self, kind: NoticeKind) -> int:
        return create_mask(
            i for (i, _), (notice, _) in self._notices.items() if notice.kind == kind
        )

    def list_findings(self) -> list[Finding]:
        return [
            Finding(envelope.index, "lost_commits", notice.message)
            for notice, envelope in self._notices.values()
            if notice.kind == "lost_commits"
        ]

    def check_remaining_members(self, roster: Roster, running_mask: int) -> None:
        """Raise the failed workers' error if the others cannot continue, even after a waiver."""
        failed_mask = self.find_workers("diverged") | self.find_workers("failed")
        failed_mask &= roster.mask & ~running_mask
        mask, indexes = roster.mask & ~failed_mask, list_indexes(failed_mask)
        terms = range(roster.cycle_length)
        if roster.is_quorum(mask) and any(roster.can_sign(term, mask) for term in terms):
            return
        if failed_mask & self.find_workers("diverged"):
            raise DivergenceError(
                f"training has diverged at workers {indexes}, and the others cannot continue; "
                "lower training.learning_rate with `gradmesh set` and restore a checkpoint, or "
                "standardize the features in a new job"
            )
        raise InputError(
            f"the model or the optimizer has failed at workers {indexes}, and the others cannot "
            "continue; their logs have the cause"
        )
