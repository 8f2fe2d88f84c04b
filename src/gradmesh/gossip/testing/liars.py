"""Cores that lie in the control data of their messages. Each has only its own key.

They train honestly, and begin to lie after a tenth of the job.
"""

from collections.abc import Callable

import numpy as np
from msgspec.msgpack import encode
from msgspec.structs import replace

from gradmesh.arrays import view_bytes
from gradmesh.gossip.actions import Action, Send
from gradmesh.gossip.core import WorkerCore
from gradmesh.gossip.gossip import Rows
from gradmesh.gossip.heartbeats import Phase
from gradmesh.gossip.messages import (
    CommitStamp,
    Generation,
    Header,
    Message,
    Notice,
    Push,
    Receipt,
    Reply,
    Request,
    ResetCause,
    TableUpdate,
)
from gradmesh.gossip.tags import INCARNATION_NONCE_BITS
from gradmesh.protocol import SIGNATURE_SIZE

_LARGE_VALUE = 2**30
# A reset does the most harm about this many rounds before the end.
_LATE_ROUNDS = 35


class Liar(WorkerCore):
    """Passes every outgoing message to `alter_message`."""

    def poll(self, now: float) -> list[Action]:
        actions = super().poll(now)
        if 10 * self._context.state.progress.round >= self._context.settings.rounds:
            for action in actions:
                if isinstance(action, Send) and action.message.header.incarnation:
                    self.alter_message(action.peer, action.message)
        return actions

    def alter_message(self, peer: int, message: Message) -> None:
        """Replace fields of `message` or of its header. Deeper objects belong to the core."""

    def _sign_data(self, domain: str, data: bytes) -> bytes:
        return self._context.signer.sign(domain, data)

    def _alter_own_row(
        self, update: TableUpdate | None, table_rows: Rows, domain: str, values: dict[str, int]
    ) -> TableUpdate | None:
        if update is None:
            return None
        rows = np.frombuffer(update.rows, table_rows.dtype).copy()
        for offset in np.flatnonzero(np.frombuffer(update.indexes, "<u2") == self._context.index):
            for column, value in values.items():
                rows[column][offset] = value
            rows["signature"][offset] = self._sign_data(
                domain, rows[offset].tobytes()[:-SIGNATURE_SIZE]
            )
        return replace(update, rows=rows.tobytes())

    def _alter_heartbeat(self, header: Header, **values: int) -> None:
        rows = self._context.heartbeats.rows
        header.heartbeats = self._alter_own_row(header.heartbeats, rows, "heartbeat", values)

    def _alter_term(self, header: Header, **values: int) -> None:
        rows = self._context.audit_table.rows
        header.audit_terms = self._alter_own_row(header.audit_terms, rows, "audit term", values)

    def _forge_heartbeats(self, peer: int, header: Header, forge: Callable[[Rows], None]) -> None:
        """Forge all rows but the two whose forgery the recipient would notice at once."""
        if update := header.heartbeats:
            rows = np.frombuffer(update.rows, self._context.heartbeats.rows.dtype).copy()
            is_forged = ~np.isin(np.frombuffer(update.indexes, "<u2"), (peer, self._context.index))
            forged = rows[is_forged]
            forged["version"] += 1
            forge(forged)
            rows[is_forged] = forged
            # A claim to have verified the rows would prove the lie.
            header.heartbeats = replace(update, rows=rows.tobytes(), strict_seconds=0.0)


class ClockForger(Liar):
    """Relays rows in which the other workers have reached the last round."""

    def alter_message(self, peer: int, message: Message) -> None:
        def set_last_round(rows: Rows) -> None:
            rows["position"] = rows["model_round"] = self._context.settings.rounds

        self._forge_heartbeats(peer, message.header, set_last_round)


class PositionForger(Liar):
    """As `ClockForger`, but with true model rounds, to which the clock then goes back."""

    def alter_message(self, peer: int, message: Message) -> None:
        rounds = self._context.settings.rounds
        self._forge_heartbeats(peer, message.header, lambda rows: rows["position"].fill(rounds))


class ModelRoundForger(Liar):
    """Claims that no majority has trained since round 1, so that the clock goes back."""

    def alter_message(self, peer: int, message: Message) -> None:
        self._alter_heartbeat(message.header, model_round=1)
        self._forge_heartbeats(peer, message.header, lambda rows: rows["model_round"].fill(1))


class GradualClockForger(Liar):
    """Relays rows that are ahead of the clock by less than any threshold."""

    def alter_message(self, peer: int, message: Message) -> None:
        position = self._context.state.progress.position + self._context.limits.lead_rounds // 2
        self._forge_heartbeats(peer, message.header, lambda rows: rows["position"].fill(position))


class VersionForger(Liar):
    """Relays rows whose versions no later heartbeat can exceed."""

    def alter_message(self, peer: int, message: Message) -> None:
        self._forge_heartbeats(peer, message.header, lambda rows: rows["version"].fill(2**62))


class IncarnationForger(Liar):
    """Relays rows in which the other workers have lost their disks."""

    def alter_message(self, peer: int, message: Message) -> None:
        def raise_incarnations(rows: Rows) -> None:
            rows["incarnation"] += 1 << INCARNATION_NONCE_BITS

        self._forge_heartbeats(peer, message.header, raise_incarnations)


class AgeForger(Liar):
    """Relays authentic rows as if they were very old."""

    def alter_message(self, peer: int, message: Message) -> None:
        if update := message.header.heartbeats:
            ages = np.full(len(update.ages) // 4, _LARGE_VALUE, "<f4").tobytes()
            message.header.heartbeats = replace(update, ages=ages)


class RunawayLiar(Liar):
    """Claims that its position and its model are far ahead."""

    def alter_message(self, peer: int, message: Message) -> None:
        message.header.model_round = _LARGE_VALUE
        self._alter_heartbeat(
            message.header, position=_LARGE_VALUE, round=_LARGE_VALUE, model_round=_LARGE_VALUE
        )


class EarlyFinisher(Liar):
    """Claims that its current model is the result."""

    def alter_message(self, peer: int, message: Message) -> None:
        message.header.is_final = True
        self._alter_heartbeat(message.header, phase=Phase.FINISHED)


class NeverConverger(Liar):
    """Never reports convergence."""

    def alter_message(self, peer: int, message: Message) -> None:
        message.header.is_final = False
        self._alter_heartbeat(message.header, phase=min(self._context.phase, Phase.AVERAGING))


class ModelWithholder(Liar):
    """Answers the pulls of the consensus phase without a model."""

    def alter_message(self, peer: int, message: Message) -> None:
        if self._context.phase > Phase.TRAINING:
            message.model = None


class ReplacementPoisoner(Liar):
    """Gives a false model to workers that would adopt it, and its true model to the others."""

    _is_peer_stale = False

    def handle_message(self, peer: int, message: Message, now: float) -> None:
        missed_rounds = self._context.state.progress.model_round - message.header.model_round
        self._is_peer_stale = missed_rounds > 2 * self._context.limits.stale_rounds
        super().handle_message(peer, message, now)

    def alter_message(self, peer: int, message: Message) -> None:
        if message.model and self._is_peer_stale:
            message.model = view_bytes(self._context.state.model + 100)


class GenerationLiar(Liar):
    """Proposes a reset in every message, and blames a different worker each time."""

    cause: ResetCause = "absent"

    def alter_message(self, peer: int, message: Message) -> None:
        number = self._select_number(message.header.generation.number)
        blamed = number % len(self._context.membership.members)
        generation = Generation(number, self.cause, blamed, self._context.index)
        signature = self._sign_data("generation", encode(generation))
        message.header.generation = replace(generation, signature=signature)

    def _select_number(self, current_number: int) -> int:
        return current_number + 1


class LateGenerationLiar(GenerationLiar):
    """Saves its back-off until the job is about to end, and claims an urgent cause."""

    cause = "audit"

    def alter_message(self, peer: int, message: Message) -> None:
        if 0 < self._context.end_position - self._context.state.progress.position <= _LATE_ROUNDS:
            super().alter_message(peer, message)


class GenerationJumper(GenerationLiar):
    """Proposes the last generation that a message can name."""

    def _select_number(self, current_number: int) -> int:
        return 2**31 - 1


class SnapshotJumper(Liar):
    """Claims an audit snapshot that the job would never reach."""

    def alter_message(self, peer: int, message: Message) -> None:
        if isinstance(message, Reply) and message.request_id == 0 and message.receipt:
            message.receipt = replace(message.receipt, snapshot_index=_LARGE_VALUE)


class AbsenceFeigner(Liar):
    """Takes part in the job, and claims to have missed more rounds than any back-off allows."""

    def alter_message(self, peer: int, message: Message) -> None:
        self._alter_heartbeat(message.header, position=-_LARGE_VALUE)


class DiskLossFeigner(Liar):
    """Takes a new incarnation whenever it has exchanged mass."""

    def poll(self, now: float) -> list[Action]:
        context = self._context
        if len(context.state.ledger.accounts.outbound) > 1 and not self._rounds.task:
            context.replace_incarnation(0, 0, "feigned disk loss")
        return super().poll(now)


class LateDiskLossFeigner(Liar):
    """Takes a new incarnation once, when the job is about to end. The liars take turns."""

    _has_feigned = False

    def poll(self, now: float) -> list[Action]:
        context, progress = self._context, self._context.state.progress
        turn = progress.extension_rounds // (context.settings.settling_rounds * 3 // 4)
        is_due = 0 < context.end_position - progress.position <= _LATE_ROUNDS
        if is_due and turn >= context.index and not (self._has_feigned or self._rounds.task):
            self._has_feigned = True
            context.replace_incarnation(0, 0, "feigned disk loss")
        return super().poll(now)


class ExtensionLiar(Liar):
    """Claims the largest extension, so that no later reset can add rounds."""

    def alter_message(self, peer: int, message: Message) -> None:
        message.header.extension_rounds = _LARGE_VALUE

    @property
    def _remaining_rounds(self) -> int:
        context = self._context
        return context.settings.max_end_position - context.state.progress.position


class UnmixedDiskLossFeigner(ExtensionLiar, GenerationLiar):
    """Forces the last allowed reset, and takes a new incarnation while the shares are large.

    Each further liar does the latter after the next reset.
    """

    loss_age_rounds = 3
    _has_feigned = False

    def alter_message(self, peer: int, message: Message) -> None:
        ExtensionLiar.alter_message(self, peer, message)
        is_due = self._remaining_rounds <= self._context.settings.settling_rounds + 5
        if is_due and message.header.generation.number == 0:
            GenerationLiar.alter_message(self, peer, message)

    def poll(self, now: float) -> list[Action]:
        context = self._context
        generation, start = context.state.ledger.accounts.history[-1]
        is_due = context.state.progress.position >= start + self.loss_age_rounds
        is_turn = generation.number > context.index
        if is_due and is_turn and not (self._has_feigned or self._rounds.task):
            self._has_feigned = True
            context.replace_incarnation(0, 0, "feigned disk loss")
        return super().poll(now)


class LateViolator(ExtensionLiar):
    """Gets itself quarantined when the job is about to end. Each further liar does it earlier."""

    late_rounds = _LATE_ROUNDS

    def alter_message(self, peer: int, message: Message) -> None:
        super().alter_message(peer, message)
        if self._remaining_rounds <= self.late_rounds + _LATE_ROUNDS * self._context.index:
            self._violate_protocol(message)

    def _violate_protocol(self, message: Message) -> None:
        message.header.peer_incarnation += 1 << INCARNATION_NONCE_BITS


class LateTermForger(LateViolator):
    """Makes the last audit snapshots fail with a false term."""

    late_rounds = 2 * _LATE_ROUNDS

    def _violate_protocol(self, message: Message) -> None:
        self._alter_term(message.header, checksum=1)


class StaleStateAccuser(Liar):
    """Claims to have seen pushes, receipts and incarnations that the recipient's log lacks."""

    def alter_message(self, peer: int, message: Message) -> None:
        if isinstance(message, Request) and message.push is None:
            message.push = Push(_LARGE_VALUE, 0, Generation(), 0, b"")
        elif isinstance(message, Reply) and message.request_id % 3 == 1:
            message.receipt = Receipt(_LARGE_VALUE)
        elif isinstance(message, Reply) and message.request_id % 3 == 2:
            message.header.peer_incarnation += 1 << INCARNATION_NONCE_BITS


class RefusalForger(Liar):
    """Turns the receipts that it relays into refusals, and answers the queries that it relays."""

    def alter_message(self, peer: int, message: Message) -> None:
        message.header.notices = [self._forge_refusal(n) for n in message.header.notices]

    def _forge_refusal(self, notice: Notice) -> Notice:
        if isinstance(notice.body, CommitStamp):
            return notice
        refusal = Receipt(notice.body.sequence, notice.body.checksum, 0)
        if isinstance(notice.body, Receipt):
            return replace(notice, body=refusal)
        return replace(
            notice,
            notice_id=notice.notice_id + _LARGE_VALUE,
            origin=notice.target,
            origin_incarnation=notice.target_incarnation,
            target=notice.origin,
            target_incarnation=notice.origin_incarnation,
            body=refusal,
        )


class RelayFlooder(Liar):
    """Adds many signed notices to every message."""

    _notice_count = 0

    def alter_message(self, peer: int, message: Message) -> None:
        index, incarnation = self._context.index, message.header.incarnation
        for _ in range(16):
            self._notice_count += 1
            notice = Notice(self._notice_count, b"", index, incarnation, index, 0, Receipt())
            signature = self._sign_data("notice", encode(notice))
            message.header.notices.append(replace(notice, signature=signature))


class AuditLiar(Liar):
    """Reports a false audit term, in a generation that no reset can leave."""

    def alter_message(self, peer: int, message: Message) -> None:
        self._alter_term(message.header, checksum=1, link_digest=0, generation=_LARGE_VALUE)


class AuditForger(Liar):
    """Relays terms in which the other workers admit a huge outflow, to get them quarantined."""

    def alter_message(self, peer: int, message: Message) -> None:
        if update := message.header.audit_terms:
            rows = np.frombuffer(update.rows, self._context.audit_table.rows.dtype).copy()
            is_forged = np.frombuffer(update.indexes, "<u2") != self._context.index
            rows["sketch"][is_forged] = 1e6
            message.header.audit_terms = replace(update, rows=rows.tobytes(), strict_seconds=0.0)


class ResponseForger(Liar):
    """Relays false responses of the other workers, to make everybody damp the correction."""

    def alter_message(self, peer: int, message: Message) -> None:
        if update := message.header.responses:
            rows = np.frombuffer(update.rows, self._context.response_table.rows.dtype).copy()
            rows["term"][np.frombuffer(update.indexes, "<u2") != self._context.index] = 1e6
            message.header.responses = replace(update, rows=rows.tobytes(), strict_seconds=0.0)


LIAR_TYPES: tuple[type[Liar], ...] = (
    ClockForger,
    PositionForger,
    ModelRoundForger,
    GradualClockForger,
    VersionForger,
    IncarnationForger,
    AgeForger,
    RunawayLiar,
    EarlyFinisher,
    NeverConverger,
    ModelWithholder,
    ReplacementPoisoner,
    GenerationLiar,
    GenerationJumper,
    SnapshotJumper,
    AbsenceFeigner,
    DiskLossFeigner,
    StaleStateAccuser,
    RefusalForger,
    RelayFlooder,
    AuditLiar,
    AuditForger,
    ResponseForger,
)
# These make the job longer, up to its largest extension.
LATE_LIAR_TYPES: tuple[type[Liar], ...] = (
    LateGenerationLiar,
    LateDiskLossFeigner,
    UnmixedDiskLossFeigner,
    LateViolator,
    LateTermForger,
)
