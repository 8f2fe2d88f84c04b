"""What the roots of a term hand over: their current state, and the optimizer's at the savepoint."""

import struct
from typing import NamedTuple

from gradmesh.arrays import Buffer
from gradmesh.errors import InputError
from gradmesh.protocol.defense.smoothing import split_state
from gradmesh.protocol.exchange.schedule import RECOVERY_ROUNDS
from gradmesh.protocol.messages import compute_max_state_bytes
from gradmesh.protocol.settings import ProtocolSettings

# Whether there is a `SavedState`, its two numbers, and the lengths of its other two fields.
_HEADER = struct.Struct("<?7xQQQQ")


class SavedState(NamedTuple):
    """The optimizer before the step at `position`, with `Progress.recovery_rounds` there."""

    position: int = 0
    recovery_rounds: int = 0
    summary: bytes = b""
    optimizer_state: Buffer = b""


def has_handovers(settings: ProtocolSettings) -> bool:
    """Return whether a job without faults has more than one term."""
    return settings.network.reroute_rounds < settings.rounds - RECOVERY_ROUNDS


def check_state_size(state: Buffer | None, parameter_count: int) -> None:
    """Raise InputError unless a message can carry `state`."""
    if state and len(state) > (max_bytes := compute_max_state_bytes(parameter_count)):
        raise InputError(
            f"the optimizer's state has {len(state)} bytes, and a leader can hand over at most "
            f"{max_bytes} for {parameter_count} parameters; use an optimizer with a smaller "
            "state, such as one with blocked preconditioners"
        )


def encode_root_state(current: Buffer | None, saved: SavedState | None) -> bytes:
    position, recovery_rounds, summary, state = saved or SavedState()
    header = _HEADER.pack(bool(saved), position, recovery_rounds, len(summary), len(state))
    return b"".join([header, summary, state, current or b""])


def decode_root_state(state: Buffer | None) -> tuple[Buffer, SavedState | None]:
    """Return views of `state`. A malformed one has empty or truncated parts."""
    view = memoryview(state or b"")
    if len(view) < _HEADER.size:
        return b"", None
    has_saved, position, recovery_rounds, summary_bytes, state_bytes = _HEADER.unpack_from(view)
    summary, view = (
        bytes(view[_HEADER.size :][:summary_bytes]),
        view[_HEADER.size + summary_bytes :],
    )
    saved = SavedState(position, recovery_rounds, summary, view[:state_bytes])
    return view[state_bytes:], saved if has_saved else None


def extract_optimizer_state(root_state: Buffer) -> Buffer | None:
    """Return the part that `RootOptimizer.export_state` has returned."""
    return split_state(decode_root_state(root_state)[0])[1]
