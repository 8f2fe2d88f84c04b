"""What the defence derives from the log. It is equal on all workers that have the same entries."""

from msgspec import Struct, msgpack
from msgspec.structs import replace

from gradmesh.arrays import Buffer
from gradmesh.protocol.wire.entries import Entry
from gradmesh.protocol.wire.masks import EncodedMask, decode_mask
from gradmesh.protocol.wire.medians import WorkerMedians
from gradmesh.protocol.wire.settings import Count, ProtocolSettings
from gradmesh.protocol.wire.signatures import decode_statement
from gradmesh.protocol.wire.vectors import Calibration


class ClipSummary(Struct, frozen=True, array_like=True):
    """The content of `RoundSum.clip_summary`: the next values of these fields of `ClipState`."""

    medians: WorkerMedians | None
    calibration_position: Count | None


class ClipState(Struct, frozen=True, omit_defaults=True):
    """The state after an entry.

    Attributes:
        medians: Those of all workers in the latest round, for the parents that have few inputs.
        calibration_position: That of the latest round which asked for a calibration.
        barred: The workers against which the log has evidence. They get no role.
    """

    medians: WorkerMedians | None = None
    calibration_position: Count | None = None
    calibration: Calibration | None = None
    barred: EncodedMask = b""

    @property
    def barred_mask(self) -> int:
        return decode_mask(self.barred)


def advance_clip_state(
    state: ClipState, entry: Entry, settings: ProtocolSettings, parameter_count: int
) -> ClipState:
    round_sum = entry.header.round_sum
    if not (round_sum and round_sum.clip_summary):
        return state
    summary = decode_statement(round_sum.clip_summary, ClipSummary)
    if entry.vector and entry.vector.calibration:
        # A decoded share is a view, which would keep its whole packet in memory.
        state = replace(state, calibration=entry.vector.calibration)
        state = decode_clip_state(encode_clip_state(state))
    return replace(
        state, medians=summary.medians, calibration_position=summary.calibration_position
    )


def encode_clip_state(state: ClipState) -> bytes:
    return msgpack.encode(state)


def decode_clip_state(data: Buffer) -> ClipState:
    return decode_statement(bytes(data), ClipState)
