"""Reads what a worker has stored: at its start, and for commands that need no running worker."""

from collections.abc import Hashable
from contextlib import suppress
from dataclasses import dataclass, field

from msgspec import msgpack
from msgspec.structs import replace

from gradmesh.errors import GradmeshError
from gradmesh.protocol.consensus.committer import RETAINED_CONTRIBUTION_COUNT
from gradmesh.protocol.consensus.log import LogItem, read_entry
from gradmesh.protocol.consensus.members import Membership
from gradmesh.protocol.progress.job_state import (
    JobState,
    StoredEntry,
    advance_job_state,
    create_job_state,
    decode_job_state,
    prune_job_states,
)
from gradmesh.protocol.progress.ledger import RestoreUpdate, StepUpdate
from gradmesh.protocol.reduce.clip_state import read_clip_summary
from gradmesh.protocol.wire.checkpoints import read_checkpoint
from gradmesh.protocol.wire.entries import CheckpointId, Entry, EntryId
from gradmesh.protocol.wire.pushes import Contribution, RoundInput
from gradmesh.protocol.wire.records import HardState, Store, decode_record
from gradmesh.protocol.wire.settings import ProtocolSettings
from gradmesh.protocol.wire.signatures import compute_digest

# Each state that the logs of one manifest have reached, by all of the inputs that lead to it. The
# workers of a job have the same entries, so a command that reads all logs applies each only once.
ReplayCache = dict[Hashable, tuple[JobState, StepUpdate | RestoreUpdate | None]]


@dataclass(slots=True)
class StoredState:
    """A worker's durable state.

    Attributes:
        states: The job's states by entry index, as `prune_job_states` leaves them.
        entries: Those after `hard_state.base`.
        contributions: The latest own totals, and `round_input` its latest as a leader.
        segment: That of the next record. It replaces a last one that has nothing else to keep, so
            that restarts without progress do not lengthen the log.
        is_reset: Whether the stored records are void.
    """

    hard_state: HardState
    states: dict[int, JobState]
    committed_index: int
    segment: int
    entries: list[StoredEntry] = field(default_factory=list)
    contributions: tuple[Contribution, ...] = ()
    round_input: RoundInput | None = None
    is_reset: bool = False

    @property
    def base(self) -> EntryId:
        return self.hard_state.base.entry if self.hard_state.base else EntryId()

    @property
    def head(self) -> JobState:
        return self.states[self.base.index + len(self.entries)]

    @property
    def committed(self) -> JobState:
        return self.states[self.committed_index]

    @property
    def published_round(self) -> int:
        return max(self.hard_state.min_round, self.committed.signed_round)


def create_stored_state(
    store: Store, hard_state: HardState, settings: ProtocolSettings, membership: Membership
) -> StoredState:
    """Return a state without entries, whose first commit supersedes all records in `store`."""
    segment = max((location.segment + 1 for location, _ in store.iterate_records()), default=0)
    state = _read_base(store, hard_state, segment, settings, membership)
    state.is_reset = True
    return state


def read_stored_state(
    store: Store,
    settings: ProtocolSettings,
    membership: Membership,
    cache: ReplayCache | None = None,
) -> StoredState | None:
    """Apply the stored amendments to `membership`. Return None if `store` has no record.

    Raise LookupError if no checkpoint that the entries follow is intact, and GradmeshError if the
    replay contradicts a signed plan.
    """
    hard_state = round_input = None
    contributions: tuple[Contribution, ...] = ()
    items: list[LogItem] = []
    min_segment = 0
    for location, data in store.iterate_records():
        record = decode_record(data)
        hard_state, round_input = record.hard_state or hard_state, record.round_input or round_input
        contributions = (contributions if location.ordinal else ()) + record.contributions
        contributions = contributions[-RETAINED_CONTRIBUTION_COUNT:]
        if record.is_reset or record.entries:
            min_segment = location.segment + 1
        if record.is_reset:
            items.clear()
        for entry in record.entries:
            while items and items[-1].id.index >= entry.id.index:
                items.pop()
            items.append(LogItem(entry.signed, entry.byte_count, None, location))
    if hard_state is None:
        return None
    segment = max(min_segment, location.segment)
    try:
        state = _read_base(store, hard_state, segment, settings, membership)
    except LookupError:
        if (base := _find_later_base(store, hard_state, items)) is None:
            raise
        state = _read_base(store, replace(hard_state, base=base), segment, settings, membership)
    state.contributions, state.round_input = contributions, round_input
    if cache is not None:
        key = state.hard_state.base, tuple(membership.signed_amendments)
        state.states[state.base.index], _ = cache.setdefault(key, (state.head, None))
    for item in items:
        if item.id.index > state.base.index:
            _append_item(state, item, store, settings, membership, {} if cache is None else cache)
    return state


def _read_base(
    store: Store,
    hard_state: HardState,
    segment: int,
    settings: ProtocolSettings,
    membership: Membership,
) -> StoredState:
    membership.apply_amendments(hard_state.amendments)
    if hard_state.base:
        base = decode_job_state(read_checkpoint(store, hard_state.base).job_state)
    else:
        base = create_job_state(settings, membership)
    return StoredState(hard_state, {base.entry.index: base}, base.entry.index, segment)


def _find_later_base(
    store: Store, hard_state: HardState, items: list[LogItem]
) -> CheckpointId | None:
    """Return the oldest intact checkpoint after the base that the entries have certified."""
    entry_ids = {item.id for item in items}
    for checkpoint in sorted(other for item in items for other in item.header.certified):
        if checkpoint.entry in entry_ids and checkpoint > (hard_state.base or checkpoint):
            with suppress(LookupError):
                read_checkpoint(store, checkpoint)
                return checkpoint
    return None


def _append_item(
    state: StoredState,
    item: LogItem,
    store: Store,
    settings: ProtocolSettings,
    membership: Membership,
    cache: ReplayCache,
) -> None:
    header = item.header
    if header.parent != state.head.entry:
        raise LookupError(f"the commit log lacks the parent of entry {header.index}")
    summary = read_clip_summary(header)
    needs_vector = summary is not None and summary.has_calibration
    entry = read_entry(store, item) if needs_vector else Entry(item.signed)
    owner, parent = state.hard_state.owner, state.head
    calibration = entry.vector and entry.vector.calibration
    # The cache keeps `parent` alive, so no other state can get its `id`.
    key = id(parent), item.id, compute_digest(msgpack.encode(calibration))
    if key not in cache:
        try:
            head, stored, _ = advance_job_state(parent, entry, settings, membership, owner)
        except ValueError as error:
            raise GradmeshError(
                f"The commit log does not replay: {error}. Install the release that wrote it."
            ) from None
        cache[key] = head, stored.update
    head, update = cache[key]
    step_index = parent.plan.get_cursor(owner.index)
    state.entries.append(
        StoredEntry(item.signed, item.byte_count, None, item.location, update, step_index)
    )
    state.states[header.index] = head
    if header.committed_index > state.committed_index:
        state.committed_index = header.committed_index
        state.states = prune_job_states(state.states, state.committed_index)
