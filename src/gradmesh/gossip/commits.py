"""Turns the working state into log records, and tracks which state is durable.

Messages and status reports are built from `CommitWriter.published`, never from the working state.
"""

import copy

from msgspec import Struct

from gradmesh.arrays import Buffer, FloatVector, view_bytes
from gradmesh.buffers import release_free_blocks
from gradmesh.chunks import Chunks
from gradmesh.gossip.actions import Persist
from gradmesh.gossip.heartbeats import Phase
from gradmesh.gossip.messages import Generation
from gradmesh.gossip.online_audit import Term, create_term
from gradmesh.gossip.state import Progress, WorkerState
from gradmesh.kernels.deltas import encode_delta

# The log is compacted when its commits are this many times the size of its checkpoint.
_COMPACTION_RATIO = 8
# The ratio for a large model, whose recovery time is proportional to the size of its log.
_COMPRESSED_COMPACTION_RATIO = 2
# From this size on, a whole model would be most of what a commit writes to the disk.
_MIN_DELTA_PARAMETERS = 4096


class Publication(Struct, frozen=True):
    """The part of one commit that others may see. `has_round` says whether it ended a round."""

    incarnation: int
    progress: Progress
    generation: Generation
    phase: Phase
    model: FloatVector
    audit_term: Term | None
    has_round: bool


class CommitWriter:
    """Allows one commit in flight.

    Attributes:
        published: The latest durable commit, or None if this incarnation has none in this process.
        is_checkpoint_required: Makes the next commit a checkpoint.
        is_compressed: Whether the model is large, so that pulls have 8 bits a value.
    """

    def __init__(self, state: WorkerState, large_model_parameters: int) -> None:
        self._state = state
        self.is_compressed = len(state.model) >= large_model_parameters
        self._has_deltas = self.is_compressed or len(state.model) >= _MIN_DELTA_PARAMETERS
        self._ratio = _COMPRESSED_COMPACTION_RATIO if self.is_compressed else _COMPACTION_RATIO
        self._delta: Buffer | None = None
        self._rounded_model: FloatVector | None = None
        self._exact_model: FloatVector | None = None
        self._is_final_commit_required = False
        self._latest: Publication | None = None
        self._checkpoint_bytes = 0
        self._commit_bytes = 0
        self.published: Publication | None = None
        self.is_in_flight = False
        self.is_checkpoint_required = True

    @property
    def is_compaction_due(self) -> bool:
        return self._commit_bytes > self._ratio * self._checkpoint_bytes

    @property
    def is_commit_required(self) -> bool:
        return self.is_checkpoint_required or self._is_final_commit_required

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
        return self.is_commit_required or self._latest is None or self._latest.phase != phase

    def require_final_commit(self) -> None:
        """A large model keeps its last checkpoint, which has the only copy of the solver state."""
        self._is_final_commit_required = True
        self.is_checkpoint_required |= not self.is_compressed

    def update_model(self, model: FloatVector) -> None:
        """Set the model. Unless it is small, it is rounded to what a delta restores exactly."""
        state = self._state
        self._delta = self._rounded_model = self._exact_model = None
        if self._has_deltas and self._latest and self._latest.model is state.model:
            self._delta, self._rounded_model = encode_delta(
                model, state.model, state.ledger.support
            )
            model, self._exact_model = self._rounded_model, model
        state.model = model

    def take_exact_model(self) -> FloatVector | None:
        """Hand over the model before its rounding. Training from it lets small steps accumulate."""
        exact_model, self._exact_model = self._exact_model, None
        return exact_model if self._rounded_model is self._state.model else None

    def withdraw_publication(self) -> None:
        """Stop publishing the previous incarnation, including a commit in flight."""
        self._latest = self.published = None
        self.is_checkpoint_required = True

    def begin_commit(self, phase: Phase, *, has_round: bool) -> Persist:
        state = self._state
        state.progress.commit_index += 1
        # A training worker normally compacts earlier, in the round that returns its solver state.
        is_overdue = self._commit_bytes > 2 * self._ratio * self._checkpoint_bytes
        is_checkpoint = self.is_checkpoint_required or is_overdue
        record = self._encode_checkpoint() if is_checkpoint else self._encode_commit()
        self._delta, self._is_final_commit_required = None, False
        self._latest = Publication(
            state.incarnation,
            copy.copy(state.progress),
            state.ledger.generation,
            phase,
            state.model,
            create_term(
                state.incarnation,
                state.ledger,
                len(state.signed_amendments),
                state.progress.position,
                self._latest.audit_term if self._latest else None,
            ),
            has_round,
        )
        self.is_in_flight, self.is_checkpoint_required = True, False
        return Persist(record, is_checkpoint, state.progress.commit_index, state.progress.round)

    def finish_commit(self) -> Publication | None:
        self.is_in_flight = False
        self.published = self._latest
        return self.published

    def _encode_checkpoint(self) -> bytes | Chunks:
        release_free_blocks()
        record = self._state.encode_checkpoint(gradient_bits=8 if self.is_compressed else 64)
        self._checkpoint_bytes, self._commit_bytes = len(record), 0
        if self.is_compressed:
            self._state.solver_state = None
        return record

    def _encode_commit(self) -> bytes | Chunks:
        model = self._state.model
        delta = self._delta if self._rounded_model is model else None
        is_logged = delta is not None or (self._latest is not None and self._latest.model is model)
        record = self._state.encode_commit(None if is_logged else view_bytes(model), delta)
        self._commit_bytes += len(record)
        return record
