"""Turns the working state into log records, and tracks which state is durable.

Messages and status reports are built from `CommitWriter.published`, never from the working state.
"""

import copy
from dataclasses import dataclass

from gradmesh.arrays import FloatVector
from gradmesh.protocol.actions import Persist
from gradmesh.protocol.heartbeats import Phase
from gradmesh.protocol.messages import Generation
from gradmesh.protocol.online_audit import Report, create_report
from gradmesh.protocol.state import Progress, WorkerState

# The log is compacted when its commits are this many times the size of its checkpoint.
_COMPACTION_RATIO = 8


@dataclass(frozen=True, slots=True)
class Publication:
    """The part of one commit that others may see. `has_round` says whether it ended a round."""

    incarnation: int
    progress: Progress
    generation: Generation
    phase: Phase
    model: FloatVector
    model_bytes: bytes
    audit_report: Report | None
    has_round: bool


class CommitWriter:
    """Allows one commit in flight.

    Attributes:
        published: The latest durable commit, or None if this incarnation has none in this process.
        is_checkpoint_required: Makes the next commit a checkpoint.
    """

    def __init__(self, state: WorkerState) -> None:
        self._state = state
        self._latest: Publication | None = None
        self._checkpoint_bytes = 0
        self._commit_bytes = 0
        self.published: Publication | None = None
        self.is_in_flight = False
        self.is_checkpoint_required = True

    @property
    def is_compaction_due(self) -> bool:
        return self._commit_bytes > _COMPACTION_RATIO * self._checkpoint_bytes

    @property
    def has_changes(self) -> bool:
        state, latest = self._state, self._latest
        return (
            latest is None
            or bool(state.ledger.uncommitted_entries)
            or state.progress != latest.progress
            or state.model is not latest.model
        )

    def is_urgent(self, phase: Phase) -> bool:
        return self.is_checkpoint_required or self._latest is None or self._latest.phase != phase

    def withdraw(self) -> None:
        """Stop publishing the previous incarnation, including a commit in flight."""
        self._latest = self.published = None
        self.is_checkpoint_required = True

    def begin(self, phase: Phase, *, has_round: bool) -> Persist:
        state, latest = self._state, self._latest
        state.progress.commit_index += 1
        is_model_new = latest is None or state.model is not latest.model
        model_bytes = latest.model_bytes if latest and not is_model_new else state.model.tobytes()
        # A training worker normally compacts earlier, in the round that returns its solver state.
        is_overdue = self._commit_bytes > 2 * _COMPACTION_RATIO * self._checkpoint_bytes
        is_checkpoint = self.is_checkpoint_required or is_overdue
        if is_checkpoint:
            record = state.encode_checkpoint(model_bytes)
            self._checkpoint_bytes, self._commit_bytes = len(record), 0
        else:
            record = state.encode_commit(model_bytes if is_model_new else None)
            self._commit_bytes += len(record)
        self._latest = Publication(
            state.incarnation,
            copy.copy(state.progress),
            state.ledger.generation,
            phase,
            state.model,
            model_bytes,
            create_report(state.incarnation, state.ledger, len(state.signed_amendments)),
            has_round,
        )
        self.is_in_flight, self.is_checkpoint_required = True, False
        return Persist(record, is_checkpoint)

    def finish(self) -> Publication | None:
        self.is_in_flight = False
        self.published = self._latest
        return self.published
