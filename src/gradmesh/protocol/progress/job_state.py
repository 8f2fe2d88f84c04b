"""Everything that follows from the log without a learner."""

from dataclasses import dataclass

import msgspec
from msgspec import Struct

from gradmesh.arrays import Buffer
from gradmesh.protocol.consensus.log import LogItem
from gradmesh.protocol.consensus.members import Membership
from gradmesh.protocol.progress.ledger import (
    Ledger,
    RestoreUpdate,
    StepUpdate,
    create_ledger,
    decode_ledger,
    encode_ledger,
)
from gradmesh.protocol.progress.transitions import advance_ledger
from gradmesh.protocol.progress.version4 import ledger as version4_ledger
from gradmesh.protocol.progress.version4 import transitions as version4_transitions
from gradmesh.protocol.progress.version4.conversion import convert_ledger
from gradmesh.protocol.reduce.clip_state import (
    ClipState,
    advance_clip_state,
    decode_clip_state,
    encode_clip_state,
    expire_failed_checks,
)
from gradmesh.protocol.wire.actions import Log
from gradmesh.protocol.wire.entries import (
    FIRST_RULES_VERSION,
    RULES_VERSION,
    Entry,
    EntryId,
    Header,
)
from gradmesh.protocol.wire.masks import decode_mask
from gradmesh.protocol.wire.plans import RoundPlan
from gradmesh.protocol.wire.records import Owner
from gradmesh.protocol.wire.settings import ProtocolSettings
from gradmesh.protocol.wire.signatures import decode_statement


@dataclass(frozen=True, slots=True)
class JobState:
    """The state after `entry`. `header` is None at the start of a log.

    Until the first entry of the present rules, `ledger` is the conversion of `earlier_ledger`.
    """

    entry: EntryId
    header: Header | None
    ledger: Ledger
    clip_state: ClipState
    earlier_ledger: version4_ledger.Ledger | None = None

    @property
    def plan(self) -> RoundPlan:
        return self.ledger.plan

    @property
    def signed_round(self) -> int:
        """Nobody has signed the round at the start of a log."""
        return self.plan.round if self.header else 0

    @property
    def voter_mask(self) -> int:
        return decode_mask(self.header.voters) if self.header else 0


@dataclass(slots=True)
class StoredEntry(LogItem):
    """`update` is what the entry does to the learner, and `step_index` the own cursor before it."""

    update: StepUpdate | RestoreUpdate | None = None
    step_index: int = 0


class _EncodedState(Struct, frozen=True, omit_defaults=True):
    entry: EntryId
    header: Header | None
    ledger: bytes
    clip_state: bytes
    rules_version: int = FIRST_RULES_VERSION


def create_job_state(settings: ProtocolSettings, membership: Membership) -> JobState:
    return JobState(EntryId(), None, create_ledger(settings, membership), ClipState())


def create_resumed_state(entry: EntryId, ledger: version4_ledger.Ledger) -> JobState:
    """Return the state at the start of a log. `ledger` is a result of `resume_ledger`."""
    return JobState(entry, None, convert_ledger(ledger), ClipState(), ledger)


def advance_job_state(
    state: JobState, entry: Entry, settings: ProtocolSettings, membership: Membership, owner: Owner
) -> tuple[JobState, StoredEntry, tuple[Log, ...]]:
    """Apply the rules that `entry` names. Raise ValueError unless its signers have `state.plan`."""
    header, earlier = entry.header, state.earlier_ledger
    if header.rules_version == RULES_VERSION:
        earlier = None
    elif header.rules_version != FIRST_RULES_VERSION or not (earlier or state.entry == EntryId()):
        raise ValueError(f"entry {header.index} has the rules version {header.rules_version}")
    else:
        earlier = earlier or version4_ledger.create_ledger(settings, membership)
    if header.plan != (expected := state.plan.create_summary(state.entry.index)):
        raise ValueError(f"entry {header.index} has the signed {header.plan}, expected {expected}")
    events: tuple[Log, ...] = ()
    clip_state = state.clip_state
    if earlier:
        earlier, update = version4_transitions.advance_ledger(earlier, header, settings, membership)
        ledger = convert_ledger(earlier)
    else:
        ledger, update, events = advance_ledger(state.ledger, header, settings, membership)
        clip_state = expire_failed_checks(clip_state, header.index)
    clip_state = advance_clip_state(clip_state, entry)
    step_index = state.plan.get_cursor(owner.index)
    item = StoredEntry(entry.signed, entry.byte_count, entry, None, update, step_index)
    return JobState(entry.id, header, ledger, clip_state, earlier), item, events


def prune_job_states(states: dict[int, JobState], committed_index: int) -> dict[int, JobState]:
    """Keep those to which the log can return, and those that a checkpoint may still need."""
    plan = states[committed_index].plan
    indexes = {checkpoint.index for checkpoint in plan.checkpoints}
    return {i: state for i, state in states.items() if i >= committed_index or i in indexes}


def encode_job_state(state: JobState) -> bytes:
    """Return the same bytes for a state that a restart has decoded."""
    if earlier := state.earlier_ledger:
        ledger = msgspec.msgpack.encode(earlier)
    else:
        # Decoding converts an int in a field of the type float, which has another encoding.
        ledger = encode_ledger(decode_ledger(encode_ledger(state.ledger)))
    version = FIRST_RULES_VERSION if earlier else RULES_VERSION
    parts = ledger, encode_clip_state(state.clip_state), version
    return msgspec.msgpack.encode(_EncodedState(state.entry, state.header, *parts))


def decode_job_state(data: Buffer) -> JobState:
    encoded, earlier = decode_statement(data, _EncodedState), None
    if encoded.rules_version == RULES_VERSION:
        ledger = decode_ledger(encoded.ledger)
    else:
        earlier = decode_statement(encoded.ledger, version4_ledger.Ledger)
        ledger = convert_ledger(earlier)
    clip_state = decode_clip_state(encoded.clip_state)
    return JobState(encoded.entry, encoded.header, ledger, clip_state, earlier)
