"""Writes the commit log. Changes that arrive during a write share the next record."""

import math
from collections import deque
from collections.abc import Callable, Iterable
from functools import partial
from typing import Any

from msgspec.structs import replace

from gradmesh.chunks import MIN_CHUNK_BYTES, encode_payload
from gradmesh.protocol.consensus.log import LogItem, ReplicatedLog
from gradmesh.protocol.wire.actions import Compute
from gradmesh.protocol.wire.pushes import Contribution, RoundInput
from gradmesh.protocol.wire.records import HardState, Location, Record, Store

# The offline audit needs the total that the latest sum has, and a slow worker has a later one.
RETAINED_CONTRIBUTION_COUNT = 2


class Committer:
    """A change is written once `request_sync` is called, so that a round needs only one record.

    Attributes:
        hard_state: The latest one, which is durable once `durable_state` equals it.
        synced_count: The number of records that this process has synced.
        started_at: The start of the write in progress, or infinity.
    """

    def __init__(
        self,
        store: Store,
        log: ReplicatedLog,
        hard_state: HardState,
        segment: int,
        contributions: Iterable[Contribution],
        round_input: RoundInput | None,
    ) -> None:
        self._store = store
        self._log = log
        self.hard_state = self.durable_state = hard_state
        self._location = Location(segment, 0)
        self._retained = deque(contributions, RETAINED_CONTRIBUTION_COUNT)
        self._round_input = self._written_input = round_input
        self._items: list[LogItem] = []
        self._contributions: list[Contribution] = []
        self._callbacks: list[Callable[[float], None]] = []
        self._is_reset = self._is_requested = self._needs_segment = False
        self.synced_count = 0
        self.started_at = math.inf

    @property
    def is_idle(self) -> bool:
        return self.started_at == math.inf and not self._has_changes

    @property
    def pending_bytes(self) -> int:
        return sum(item.byte_count for item in self._items)

    def update_state(self, **changes: Any) -> None:
        self.hard_state = replace(self.hard_state, **changes)
        self._needs_segment |= "base" in changes

    def write_entry(self, item: LogItem, round_input: RoundInput | None) -> None:
        """It replaces the unwritten entries from its index on, as it does in the log."""
        self._items = [*(other for other in self._items if other.id.index < item.id.index), item]
        self._round_input = round_input or self._round_input
        # A large entry is written while the gradient is computed.
        self._is_requested |= item.byte_count >= MIN_CHUNK_BYTES

    def write_contribution(self, contribution: Contribution) -> None:
        self._contributions.append(contribution)
        self._retained.append(contribution)

    def void_entries(self) -> None:
        self._items, self._is_reset = [], True

    def call_when_synced(self, callback: Callable[[float], None]) -> None:
        """Call `callback` with the time once the next record is durable."""
        self._callbacks.append(callback)

    def request_sync(self) -> int:
        """Return the `synced_count` at which all changes so far are durable."""
        self._is_requested = self._has_changes
        return self.synced_count + (self.started_at < math.inf) + self._is_requested

    def poll(self, now: float) -> Compute[None] | None:
        if not self._is_requested or self.started_at < math.inf:
            return None
        if self._needs_segment and self._location.ordinal:
            self._location = Location(self._location.segment + 1, 0)
        location, record = self._location, self._create_record()
        for item in self._items:
            item.location = location
        first_segment = self._log.find_first_segment()
        run = partial(self._write_record, location, record, first_segment)
        finish = partial(self._finish_write, self.hard_state, self._callbacks)
        self._items, self._contributions, self._callbacks = [], [], []
        self._is_reset = self._is_requested = self._needs_segment = False
        self._written_state, self._written_input = self.hard_state, self._round_input
        self._location, self.started_at = Location(location.segment, location.ordinal + 1), now
        return Compute("commits", run, finish)

    @property
    def _has_changes(self) -> bool:
        if not self._location.ordinal or self.hard_state is not self._written_state:
            return True
        return bool(self._items or self._contributions or self._callbacks)

    def _create_record(self) -> Record:
        entries = tuple(item.entry for item in self._items if item.entry)
        if not self._location.ordinal:
            contributions = tuple(self._retained)
            return Record(
                self.hard_state, entries, contributions, self._round_input, self._is_reset
            )
        return Record(
            None if self.hard_state is self._written_state else self.hard_state,
            entries,
            tuple(self._contributions),
            None if self._round_input is self._written_input else self._round_input,
            self._is_reset,
        )

    def _write_record(self, location: Location, record: Record, first_segment: int | None) -> None:
        is_large = self.hard_state.owner.parameter_count >= MIN_CHUNK_BYTES // 2
        self._store.append_record(location, encode_payload(record, is_large=is_large))
        if not location.ordinal:
            self._store.discard_segments(
                location.segment if first_segment is None else first_segment
            )

    def _finish_write(
        self, state: HardState, callbacks: list[Callable[[float], None]], _: None, now: float
    ) -> None:
        self.durable_state, self.started_at = state, math.inf
        self.synced_count += 1
        self._log.trim_cache()
        for callback in callbacks:
            callback(now)
