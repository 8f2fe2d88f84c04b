"""Keeps the replicated log, the states that follow from it, and the disk in step."""

from collections.abc import Callable
from typing import cast

from gradmesh.protocol.consensus.committer import Committer
from gradmesh.protocol.consensus.log import ReplicatedLog
from gradmesh.protocol.consensus.members import Membership
from gradmesh.protocol.progress.job_state import (
    JobState,
    StoredEntry,
    advance_job_state,
    create_job_state,
    prune_job_states,
)
from gradmesh.protocol.progress.stored_state import StoredState
from gradmesh.protocol.wire.actions import ActionSink
from gradmesh.protocol.wire.entries import CheckpointId, Entry
from gradmesh.protocol.wire.pushes import RoundInput
from gradmesh.protocol.wire.records import Store
from gradmesh.protocol.wire.settings import ProtocolSettings

# A restart computes the ledger of each entry, so a long log of small ones would slow it.
_MAX_SPARE_ENTRY_COUNT = 4096


class JobLog:
    """Everything that changes the log goes through here.

    Attributes:
        loss_count: Rises whenever the log loses entries that were not committed.
        durable_round: The highest committed round that the disk proves.
    """

    def __init__(
        self,
        settings: ProtocolSettings,
        membership: Membership,
        stored: StoredState,
        store: Store,
        emit: ActionSink,
    ) -> None:
        self._settings = settings
        self._membership = membership
        self._emit = emit
        self.owner = stored.hard_state.owner
        self.states = dict(stored.states)
        self.log = ReplicatedLog(stored.base, stored.entries, stored.committed_index)
        self.log.first_version = stored.committed.ledger.membership_version
        self.committer = Committer(
            store,
            self.log,
            stored.hard_state,
            stored.segment,
            stored.contributions,
            stored.round_input,
        )
        if stored.is_reset:
            self.committer.void_entries()
        self.durable_round = self._pending_round = stored.published_round
        self.loss_count = 0
        self._base_candidates: dict[int, CheckpointId] = {}
        self._max_base_index = 0

    @property
    def state(self) -> JobState:
        return self.states[self.log.public_head.index]

    @property
    def committed_state(self) -> JobState:
        return self.states[self.log.committed_index]

    def get_base(self) -> CheckpointId | None:
        return self.committer.hard_state.base

    def get_entry(self, index: int) -> StoredEntry:
        return cast(StoredEntry, self.log.get_item(index))

    def append_entry(self, entry: Entry) -> None:
        """Add a certified entry of another worker, whose parent is in the log."""
        self._write_entry(entry, None)
        self._publish_head()

    def append_own_entry(
        self, entry: Entry, round_input: RoundInput | None, callback: Callable[[float], None]
    ) -> None:
        """Publish it once it is durable, and then call `callback`."""

        def publish_entry(now: float) -> None:
            if self.log.head == entry.id:
                self._publish_head()
                callback(now)

        self._write_entry(entry, round_input)
        self.committer.call_when_synced(publish_entry)
        self.committer.request_sync()

    def replace_log(self, base: CheckpointId | None, state: JobState | None) -> None:
        """Begin again after a checkpoint that has `state`, or at the job's initial state."""
        state = state or create_job_state(self._settings, self._membership)
        self.log.clear_entries(state.entry)
        self.log.first_version = state.ledger.membership_version
        self.states, self._base_candidates = {state.entry.index: state}, {}
        self.loss_count += 1
        self.committer.void_entries()
        self.committer.update_state(base=base, min_round=self._pending_round)
        self._record_round()

    def compact_log(self, is_stored: Callable[[bytes], bool]) -> None:
        """A slow disk may complete a checkpoint only after the plan has dropped it."""
        log, candidates = self.log, self._base_candidates
        for checkpoint in self.committed_state.plan.list_certified_checkpoints():
            if (index := checkpoint.entry.index) > log.base.index and index not in candidates:
                candidates[index] = checkpoint
                self._max_base_index = self._find_max_base_index(candidates[max(candidates)])
        for index, checkpoint in sorted(candidates.items(), reverse=True):
            if index <= self._max_base_index and is_stored(checkpoint.digest):
                log.move_base(checkpoint.entry)
                self.states = {i: state for i, state in self.states.items() if i >= index}
                self._base_candidates = {i: item for i, item in candidates.items() if i > index}
                self.committer.update_state(base=checkpoint)
                return

    def find_next_base(self, is_stored: Callable[[bytes], bool]) -> CheckpointId | None:
        candidates = (item for _, item in sorted(self._base_candidates.items()))
        return next((item for item in candidates if is_stored(item.digest)), None)

    def _find_max_base_index(self, newest: CheckpointId) -> int:
        """Keep entries of a checkpoint's size before the newest one.

        While a neighbor whose link carries the rounds downloads a checkpoint, the log grows by less
        than that. So it still reaches back to that checkpoint when the download ends.
        """
        index, byte_count = newest.entry.index, 0
        min_index = max(self.log.base.index, index - _MAX_SPARE_ENTRY_COUNT)
        while index > min_index and byte_count < newest.size:
            byte_count += self.log.get_item(index).byte_count
            index -= 1
        return index

    def _write_entry(self, entry: Entry, round_input: RoundInput | None) -> None:
        parent = entry.header.parent
        state, item, events = advance_job_state(
            self.states[parent.index], entry, self._settings, self._membership, self.owner
        )
        if parent != self.log.head:
            self.loss_count += 1
            self.states = {i: state for i, state in self.states.items() if i <= parent.index}
            self.committer.update_state(min_round=self._pending_round)
        self.states[entry.id.index] = state
        self.log.append_item(item)
        self.committer.write_entry(item, round_input)
        for event in events:
            self._emit(event)

    def _publish_head(self) -> None:
        self.log.publish_head()
        self.states = prune_job_states(self.states, self.log.committed_index)
        self._record_round()

    def _record_round(self) -> None:
        def publish_round(_: float) -> None:
            self.durable_round = round_number

        if (round_number := self.committed_state.signed_round) > self._pending_round:
            self._pending_round = round_number
            self.committer.call_when_synced(publish_round)
