"""Keeps the learner at the head of the log, and saves the checkpoints that the plan lists.

One mechanism serves a restart, a long absence, a lost entry, a restore and a processor that rounds
differently: load a checkpoint, and replay the entries after it.
"""

import math
from collections import deque
from collections.abc import Callable
from functools import partial
from typing import Any, NamedTuple

import numpy as np

from gradmesh.arrays import FloatVector
from gradmesh.protocol.consensus.log import read_entry
from gradmesh.protocol.overlay.checkpoints import CheckpointFiles
from gradmesh.protocol.overlay.replication import MAX_BATCH_COUNT, check_discarded, try_read_entries
from gradmesh.protocol.progress.job_log import JobLog
from gradmesh.protocol.progress.job_state import JobState, StoredEntry, encode_job_state
from gradmesh.protocol.progress.ledger import RestoreUpdate, StepUpdate
from gradmesh.protocol.progress.stored_state import StoredState
from gradmesh.protocol.reduce.blocks import decode_mean, decode_rows
from gradmesh.protocol.wire.actions import ActionSink, Compute
from gradmesh.protocol.wire.checkpoints import Checkpoint, read_checkpoint, write_checkpoint
from gradmesh.protocol.wire.entries import CheckpointId, Entry, EntryId
from gradmesh.protocol.wire.learning import Learner, LearnerState, ReferenceModel, Step
from gradmesh.protocol.wire.pushes import MAX_REPORTED_CHECKPOINTS
from gradmesh.protocol.wire.records import Owner, Store

# Loading a checkpoint takes about as long as this many steps.
MAX_REPLAYED_COUNT = 8
_DURATION_SAMPLE_COUNT = 3


class _OwnCheckpoint(NamedTuple):
    id: CheckpointId
    is_exact: bool


def replay_log(store: Store, state: StoredState, learner: Learner, index: int) -> None:
    """Give a new `learner` the state after entry `index`. Raise LookupError if a file is lost."""
    digests, start_index = store.list_checkpoints(), state.base.index
    candidates = [*filter(None, [state.hard_state.base])]
    candidates += [c for c in state.head.plan.list_certified_checkpoints() if c.digest in digests]
    for checkpoint in [c for c in candidates if start_index <= c.entry.index <= index][-1:]:
        learner.load_state(read_checkpoint(store, checkpoint).learner_state)
        start_index = checkpoint.entry.index
    for item in state.entries[start_index - state.base.index : index - state.base.index]:
        if isinstance(item.update, RestoreUpdate):
            learner.load_state(read_checkpoint(store, item.update.checkpoint).learner_state)
        elif item.update:
            learner.apply_step(_create_step(read_entry(store, item), item, state.hard_state.owner))


def _create_step(entry: Entry, item: StoredEntry, owner: Owner) -> Step:
    round_sum, vector, update = entry.header.round_sum, entry.vector, item.update
    assert round_sum and vector and isinstance(update, StepUpdate)
    mean = decode_mean(vector, round_sum.weight, owner.parameter_count, np.dtype(owner.dtype))
    settings = vector.usage, round_sum.hyperparameters, update.absent_shards
    tables = decode_rows(vector, round_sum.weight, mean.dtype)
    changes = update.overrides, update.shard_factors
    return Step(mean, update.position, item.step_index, *settings, tables, *changes)


class Replica:
    """The caller does not poll it during a gradient.

    Attributes:
        entry: The entry after which the learner has its state. None if that is unknown.
        started_at: The start of the learner's call in progress, or infinity.
        call_durations: Those of the latest calls, most of which are steps.
        is_writing: Whether a checkpoint is being written.
    """

    def __init__(
        self,
        job_log: JobLog,
        learner: Learner,
        store: Store,
        files: CheckpointFiles,
        emit: ActionSink,
    ) -> None:
        self._job_log = job_log
        self._log = job_log.log
        self._learner = learner
        self._store = store
        self._files = files
        self._emit = emit
        # The learner has saved or loaded these. The value is None while the file is written.
        self._own: dict[EntryId, _OwnCheckpoint | None] = {}
        self._unwritten: dict[EntryId, tuple[JobState, LearnerState]] = {}
        self.is_writing = False
        self._idle_key: tuple[object, ...] = ()
        self.entry: EntryId | None = EntryId()
        self.started_at = math.inf
        self.call_durations = deque([0.0], maxlen=_DURATION_SAMPLE_COUNT)

    @property
    def index(self) -> int:
        return self.entry.index if self.entry else 0

    @property
    def is_current(self) -> bool:
        return self.entry == self._log.public_head and self.started_at == math.inf

    @property
    def has_unwritten_checkpoint(self) -> bool:
        return bool(self._unwritten)

    @property
    def needs_restored_checkpoint(self) -> bool:
        """Whether the next entry restores a checkpoint that this worker has no intact copy of."""
        log, entry = self._log, self.entry
        if entry is None or entry == log.public_head or not log.has_entry(entry):
            return False
        update = self._job_log.get_entry(entry.index + 1).update
        return (
            isinstance(update, RestoreUpdate)
            and update.checkpoint.digest not in self._files.digests
        )

    def will_save_checkpoint(self, entry: EntryId) -> bool:
        """Return whether it is writing that after `entry`, or has few entries to apply first."""
        if entry in self._own:
            return self._own[entry] is None
        if not (self.entry and self._own and all(map(self._log.has_entry, (self.entry, entry)))):
            return False
        return 0 <= entry.index - self.entry.index <= MAX_REPLAYED_COUNT

    def list_required_checkpoints(self) -> list[CheckpointId]:
        """Return those that it needs now, the most useful first."""
        plan = self._job_log.state.plan
        result = [] if plan.needs_gradients else plan.list_certified_checkpoints()[-1:]
        return result + self._list_start_checkpoints()

    def _list_start_checkpoints(self) -> list[CheckpointId]:
        log, entry, plan = self._log, self.entry, self._job_log.state.plan
        newest = [c for c in plan.list_certified_checkpoints()[-1:] if log.has_entry(c.entry)]
        if entry is None or not log.has_entry(entry):
            has_start = self.started_at < math.inf or self._select_checkpoint()
            return [] if has_start else [*newest, *filter(None, [self._job_log.get_base()])]
        if self.needs_restored_checkpoint:
            restored = [update.checkpoint for _, update in self._list_restores(entry.index + 1)]
            return [*(c for c in newest if c.entry.index > entry.index), *reversed(restored)]
        for checkpoint in newest:
            own = self._own.get(checkpoint.entry)
            is_far = checkpoint.entry.index > entry.index + MAX_REPLAYED_COUNT + MAX_BATCH_COUNT
            if is_far or (own and own.id != checkpoint):
                return newest
        return []

    def list_own_digests(self) -> list[bytes]:
        """Return those of its checkpoints that the plan lists."""
        indexes = {checkpoint.index for checkpoint in self._job_log.state.plan.checkpoints}
        self._own = {entry: own for entry, own in self._own.items() if entry.index in indexes}
        return [own.id.digest for own in self._own.values() if own]

    def write_checkpoint(self) -> None:
        """Write the oldest unwritten one. Call it only while `is_writing` is False."""
        state, learner_state = self._unwritten.pop(next(iter(self._unwritten)))

        def write_state() -> CheckpointId:
            checkpoint = Checkpoint(state.entry, encode_job_state(state), learner_state)
            return write_checkpoint(self._store, checkpoint)

        def finish_write(checkpoint: CheckpointId, _: float) -> None:
            self._files.digests.add(checkpoint.digest)
            self.is_writing = False
            if state.entry in self._own and self._own[state.entry] is None:
                self._own[state.entry] = _OwnCheckpoint(checkpoint, learner_state.is_exact)

        self.is_writing = True
        self._emit(Compute("files", write_state, finish_write))

    def list_reports(self) -> tuple[CheckpointId, ...]:
        """Return the value of `Vote.checkpoints`."""
        log, reports = self._log, []
        for planned in self._job_log.state.plan.checkpoints:
            if not planned.certified and planned.index <= log.committed_index:
                own = self._find_own_checkpoint(planned.index)
                is_skipped = self.entry is not None and self.entry.index > planned.index
                is_skipped &= all(entry.index != planned.index for entry in self._own)
                if own and own.is_exact:
                    reports.append(own.id)
                elif own or is_skipped:
                    reports.append(CheckpointId(EntryId(0, planned.index), b"", 0))
        return tuple(reports[-MAX_REPORTED_CHECKPOINTS:])

    def find_reference(self, index: int) -> ReferenceModel | None:
        """Return the model of the checkpoint after entry `index`, if this worker has that."""
        own = self._find_own_checkpoint(index)
        certified = self._job_log.state.plan.list_certified_checkpoints()
        for item in [*certified, *([own.id] if own else [])]:
            if item.entry.index == index and item.digest in self._files.digests:
                return ReferenceModel(item.digest, partial(self._read_parameters, item))
        return None

    def poll(self, now: float) -> None:
        log, digests = self._log, self._files.digests
        # Most polls of a round follow events that change none of these.
        if self._idle_key != (self.entry, log.public_head, log.base, digests, self._own):
            self._start_next_call(now)
            key = self.entry, log.public_head, log.base, digests.copy(), self._own.copy()
            self._idle_key = key if self.started_at == math.inf else ()

    def _start_next_call(self, now: float) -> None:
        log = self._log
        while self.started_at == math.inf:
            if checkpoint := self._select_checkpoint():
                self._load_checkpoint(checkpoint, checkpoint.entry, now)
            elif self.entry is None or not log.has_entry(self.entry):
                return
            elif self._needs_checkpoint(self.entry):
                state = self._job_log.states[self.entry.index]
                self._skip_unwritten_checkpoints()
                self._call_learner(self._learner.save_state, partial(self._queue_write, state), now)
            elif self.entry == log.public_head or not self._apply_entry(self.entry.index + 1, now):
                return

    def _find_own_checkpoint(self, index: int) -> _OwnCheckpoint | None:
        log = self._log
        for entry, own in self._own.items():
            if entry.index == index and (index < log.base.index or log.has_entry(entry)):
                return own
        return None

    def _select_checkpoint(self) -> CheckpointId | None:
        """Return the newest stored one, if the learner is off the log, far behind, or differs."""
        log, entry, job_log = self._log, self.entry, self._job_log
        candidates = [*filter(None, [job_log.committer.hard_state.base])]
        candidates += job_log.state.plan.list_certified_checkpoints()
        if is_lost := entry is None or not log.has_entry(entry):
            candidates = [own.id for own in self._own.values() if own and own.is_exact] + candidates
            candidates.sort(key=lambda checkpoint: checkpoint.entry.index)
        for checkpoint in reversed(candidates):
            if checkpoint.digest in self._files.digests and log.has_entry(checkpoint.entry):
                own = self._own.get(checkpoint.entry)
                is_far = entry and checkpoint.entry.index > entry.index + MAX_REPLAYED_COUNT
                is_newer = entry and checkpoint.entry.index > entry.index
                is_far = is_far or (is_newer and self.needs_restored_checkpoint)
                # A restarted program may have created its optimizer with other values.
                is_far = is_far or (entry == EntryId() and not self._own)
                return checkpoint if is_lost or is_far or (own and own.id != checkpoint) else None
        return None

    def _needs_checkpoint(self, entry: EntryId) -> bool:
        is_planned = any(item.index == entry.index for item in self._job_log.state.plan.checkpoints)
        return is_planned and entry not in self._own

    def _apply_entry(self, index: int, now: float) -> bool:
        """Return False if the entry restores a checkpoint that has not arrived yet."""
        item = self._job_log.get_entry(index)
        if item.update is None:
            self.entry = item.id
        elif isinstance(item.update, StepUpdate):
            run, finish = partial(self._apply_step, item), partial(self._finish_step, item)
            self._call_learner(run, finish, now, is_in_memory=item.entry is not None)
        else:
            # A later restore makes this one unnecessary, and is the remedy if all copies are lost.
            for entry, update in self._list_restores(index):
                if update.checkpoint.digest in self._files.digests:
                    self._load_checkpoint(update.checkpoint, entry, now)
                    return True
            return False
        return True

    def _list_restores(self, first_index: int) -> list[tuple[EntryId, RestoreUpdate]]:
        items = map(self._job_log.get_entry, range(first_index, self._log.public_head.index + 1))
        return [(item.id, item.update) for item in items if isinstance(item.update, RestoreUpdate)]

    def _apply_step(self, item: StoredEntry) -> bool:
        entries = try_read_entries(self._store, [item])
        for entry in entries:
            self._learner.apply_step(_create_step(entry, item, self._job_log.owner))
        return bool(entries)

    def _finish_step(self, item: StoredEntry, is_applied: bool) -> None:
        if is_applied:
            self.entry = item.id
        else:
            check_discarded(self._log, item)

    def _load_checkpoint(self, checkpoint: CheckpointId, entry: EntryId, now: float) -> None:
        def load_state() -> bool:
            try:
                state = read_checkpoint(self._store, checkpoint).learner_state
            except LookupError:
                return False
            self._learner.load_state(state)
            return True

        def finish_load(is_loaded: bool) -> None:
            if not is_loaded:
                self._files.delete_damaged_checkpoint(checkpoint.digest)
                return
            self.entry = entry
            self._own = {key: own for key, own in self._own.items() if key.index < entry.index}
            if entry == checkpoint.entry:
                self._own[entry] = _OwnCheckpoint(checkpoint, is_exact=True)

        self._call_learner(load_state, finish_load, now)

    def _queue_write(self, state: JobState, learner_state: LearnerState) -> None:
        self._own[state.entry], self._unwritten[state.entry] = None, (state, learner_state)

    def _skip_unwritten_checkpoints(self) -> None:
        """Each holds a copy of the state, so keep only those that the log needs a digest for."""
        plan = self._job_log.state.plan
        indexes = {item.index for item in plan.checkpoints if not item.certified}
        for entry in [entry for entry in self._unwritten if entry.index not in indexes]:
            del self._unwritten[entry]
            self._own.pop(entry, None)

    def _read_parameters(self, checkpoint: CheckpointId) -> FloatVector | None:
        try:
            return read_checkpoint(self._store, checkpoint).learner_state.parameters
        except LookupError:
            self._files.unreadable_digests.append(checkpoint.digest)
            return None

    def _call_learner(
        self,
        run: Callable[[], Any],
        handle_result: Callable[[Any], None],
        now: float,
        *,
        is_in_memory: bool = False,
    ) -> None:
        def finish_call(result: Any, finished_at: float) -> None:
            self.started_at = math.inf
            self.call_durations.append(finished_at - now)
            handle_result(result)

        self.started_at = now
        self._emit(Compute("learner", run, finish_call, is_in_memory=is_in_memory))
