"""What the defence derives from the log. It is equal on all workers that have the same entries."""

from msgspec import Struct, msgpack
from msgspec.structs import replace

from gradmesh.arrays import Buffer
from gradmesh.protocol.wire.entries import Entry, Header
from gradmesh.protocol.wire.masks import (
    EncodedMask,
    WorkerIndex,
    create_mask,
    decode_mask,
    encode_mask,
)
from gradmesh.protocol.wire.medians import WorkerMedians
from gradmesh.protocol.wire.pushes import FailedCheck, SumSummary
from gradmesh.protocol.wire.settings import Count
from gradmesh.protocol.wire.signatures import decode_statement
from gradmesh.protocol.wire.vectors import Calibration

# An aggregator that fails during a check cannot answer it, so one missing answer names nobody.
_DISPUTED_CHECK_COUNT = 3
# In entries. The crashes of weeks would otherwise bar most workers, and then name some.
_CHECK_EXPIRY_INTERVAL = 2**14


class ClipSummary(Struct, frozen=True, array_like=True):
    """The content of `RoundSum.clip_summary`. `sums` ends with the leader's."""

    medians: WorkerMedians | None = None
    calibration_position: Count | None = None
    sums: tuple[SumSummary, ...] = ()
    failed_checks: dict[WorkerIndex, FailedCheck] = {}
    has_calibration: bool = False


class ClipState(Struct, frozen=True, omit_defaults=True):
    """The state after an entry.

    Attributes:
        term: That of the latest round, and of `medians` and `summaries`.
        medians: Those of all workers in that round, for the parents that have few inputs.
        summaries: That of each parent's latest sum.
        calibration_position: That of the latest round which asked for a calibration.
        failed_checks: The first few of each aggregator, each with the worker that has signed it.
        barred: The workers that get no role. A failed check cannot be proved to others, so it bars
            its signer too, and a barred signer bars nobody. Each attacker thus bars one other
            worker at most.
    """

    term: Count = 0
    medians: WorkerMedians | None = None
    summaries: dict[WorkerIndex, SumSummary] = {}
    calibration_position: Count | None = None
    calibration: Calibration | None = None
    failed_checks: dict[WorkerIndex, tuple[tuple[WorkerIndex, FailedCheck], ...]] = {}
    barred: EncodedMask = b""

    @property
    def barred_mask(self) -> int:
        return decode_mask(self.barred)

    def get_medians(self, term: int) -> WorkerMedians | None:
        return self.medians if term == self.term else None

    def get_summary(self, term: int, parent: int) -> SumSummary | None:
        return self.summaries.get(parent) if term == self.term else None

    def accepts_failed_check(self, signer: int, check: FailedCheck) -> bool:
        """A worker that is part of a dispute starts no other."""
        disputed = self.list_disputed_workers()
        is_known = (signer, check) in self.failed_checks.get(check.aggregator, ())
        is_in_dispute = any(signer in self.list_signers(index) for index in disputed)
        return not (is_known or is_in_dispute or check.aggregator in disputed)

    def list_signers(self, aggregator: int) -> list[int]:
        return sorted({signer for signer, _ in self.failed_checks[aggregator]})

    def list_disputed_workers(self) -> list[int]:
        """Return the aggregators that have forged sums, unless the signers have lied."""
        return [
            aggregator
            for aggregator, checks in self.failed_checks.items()
            if len(checks) >= _DISPUTED_CHECK_COUNT or any(check.is_mismatch for _, check in checks)
        ]


def read_clip_summary(header: Header) -> ClipSummary | None:
    data = header.round_sum.clip_summary if header.round_sum else b""
    return decode_statement(data, ClipSummary) if data else None


def advance_clip_state(state: ClipState, entry: Entry) -> ClipState:
    term, summary = entry.header.term, read_clip_summary(entry.header)
    if summary is None:
        return state
    if entry.vector and entry.vector.calibration:
        # A decoded share is a view, which would keep its whole packet in memory.
        state = replace(state, calibration=entry.vector.calibration)
        state = decode_clip_state(encode_clip_state(state))
    for signer, check in summary.failed_checks.items():
        if state.accepts_failed_check(signer, check):
            state = _add_failed_check(state, signer, check)
    summaries = state.summaries if term == state.term else {}
    return replace(
        state,
        term=term,
        medians=summary.medians,
        summaries=summaries | {item.aggregator: item for item in summary.sums},
        calibration_position=summary.calibration_position,
    )


def expire_failed_checks(state: ClipState, entry_index: int) -> ClipState:
    """Periodically delete those that name nobody, and end their bars.

    All expire together. With an age for each, attackers could keep each other's victims barred.
    """
    if entry_index % _CHECK_EXPIRY_INTERVAL:
        return state
    checks = {index: state.failed_checks[index] for index in state.list_disputed_workers()}
    mask = create_mask([*checks, *(signer for items in checks.values() for signer, _ in items)])
    return replace(state, failed_checks=checks, barred=encode_mask(state.barred_mask & mask))


def encode_clip_state(state: ClipState) -> bytes:
    calibration = state.calibration and state.calibration.list_hashed_fields()
    return msgpack.encode(replace(state, calibration=calibration))


def decode_clip_state(data: Buffer) -> ClipState:
    return decode_statement(bytes(data), ClipState)


def _add_failed_check(state: ClipState, signer: int, check: FailedCheck) -> ClipState:
    checks = (*state.failed_checks.get(check.aggregator, ()), (signer, check))
    mask = create_mask([signer, check.aggregator])
    barred = state.barred if state.barred_mask & mask else encode_mask(state.barred_mask | mask)
    return replace(
        state, failed_checks=state.failed_checks | {check.aggregator: checks}, barred=barred
    )
