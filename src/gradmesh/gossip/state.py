"""A worker's durable state, and the log records that hold it.

A log is one checkpoint followed by commits. A commit has the ledger entries, the progress and the
model or its delta. The gradient statistics and the solver state can be recomputed, so only
checkpoints have them.
"""

from collections.abc import Sequence
from dataclasses import dataclass, field

import msgspec
import numpy as np
from msgspec import Struct

from gradmesh.arrays import Buffer, FloatVector, view_bytes
from gradmesh.buffers import release_free_blocks
from gradmesh.chunks import MIN_CHUNK_BYTES, Chunks, encode_payload
from gradmesh.errors import GradmeshError
from gradmesh.gossip.accounts import Accounts, Entry
from gradmesh.gossip.ledger import WEIGHT_INDEX, Ledger, compute_ledger_size
from gradmesh.gossip.messages import Generation
from gradmesh.gossip.trace import Trace
from gradmesh.kernels.deltas import apply_delta
from gradmesh.kernels.shares import WHOLE_SHARE, add_share, convert_balance, encode_share
from gradmesh.kernels.support import Support
from gradmesh.kernels.vectors import PROJECTION_SIZE
from gradmesh.protocol import Finding

STATE_FORMAT_VERSION = 1


class Progress(Struct):
    """The scalar state of a worker.

    Attributes:
        commit_index: The number of commits, including the one that holds this value.
        position: The position on the cluster clock. It falls when a side of a partition that ran
            ahead rejoins the majority.
        round: The published round, which never falls. It is at least `position`, up to the job's
            number of rounds.
        model_round: The last position at which the model was trained with a majority.
        step_index: The number of minibatches consumed.
        loss: A moving average of the training loss.
        has_joined: Whether this incarnation has published a round.
        missing_workers: The members that were absent when this worker finished.
        extension_rounds: The rounds by which the job has been extended.
        warmup_pushes: The pushes that remain until the tracker sum has this worker's gradient.
        correction_factor: Below 1 while some worker hides an outflow.
        min_correction_factor: Its smallest value so far.
    """

    commit_index: int = 0
    position: int = 0
    round: int = 0
    model_round: int = 0
    step_index: int = 0
    loss: float = 0.0
    has_joined: bool = False
    is_finished: bool = False
    missing_workers: tuple[int, ...] = ()
    extension_rounds: int = 0
    warmup_pushes: int = 0
    # Every commit repeats the encoded names.
    correction_factor: float = msgspec.field(default=1.0, name="cf")
    min_correction_factor: float = msgspec.field(default=1.0, name="mcf")


class Commit(Struct, array_like=True):
    """At most one of `model` and `model_delta` is set, and neither if the model is unchanged."""

    progress: Progress
    entries: list[Entry]
    model: Buffer | None
    model_delta: Buffer | None = None


class _CheckpointVersion(Struct):
    format_version: int


class Checkpoint(_CheckpointVersion):
    """`smoothed_gradient` is encoded like a share."""

    job_id: str
    index: int
    incarnation: int
    progress: Progress
    accounts: Accounts
    signed_amendments: list[bytes]
    dtype: str
    model: Buffer
    balance: Buffer
    gradient_projection: tuple[float, ...]
    smoothed_gradient: Buffer
    solver_state: Buffer | None
    findings: tuple[Finding, ...] = ()
    accusations: bytes = b""


decode_commit = msgspec.msgpack.Decoder(Commit).decode
decode_checkpoint = msgspec.msgpack.Decoder(Checkpoint).decode


@dataclass(slots=True)
class WorkerState:
    """The state that a worker's log restores.

    Attributes:
        incarnation: Identifies this ledger, and grows when the worker loses its disk. It is 0
            until a worker with an empty disk has heard from a peer.
        model: Replaced, never modified in place.
        smoothed_gradient: The moving average of the local gradient, in the ledger's layout with a
            weight of 1.
        gradient_projection: The projection of the latest local gradient.
        trace: The operations that this process has applied. No record holds it.
        effective_weight: Below 1 while the worker limits its own gradient. Not logged.
        clipped_projection: The projection of what that limit has removed from `smoothed_gradient`.
        start_nonce: The `start_nonce` in the heartbeats of this process. Not logged.
        replayed_commit_count: The age of the checkpoint that this process started from.
        findings: They outlast the incarnation. Only checkpoints have them.
        accusations: This worker's encoded accusations, published or not. Only in checkpoints.
    """

    job_id: str
    incarnation: int
    progress: Progress
    ledger: Ledger
    model: FloatVector
    smoothed_gradient: FloatVector
    solver_state: bytes | None = None
    signed_amendments: list[bytes] = field(default_factory=list)
    trace: Trace = field(default_factory=Trace)
    gradient_projection: tuple[float, ...] = (0.0,) * PROJECTION_SIZE
    effective_weight: float = 1.0
    clipped_projection: FloatVector = field(default_factory=lambda: np.zeros(PROJECTION_SIZE))
    start_nonce: int = 0
    findings: tuple[Finding, ...] = ()
    accusations: bytes = b""
    replayed_commit_count: int = 0

    @property
    def is_salvaged(self) -> bool:
        """Whether the round is from a corrupt log, and no peer has been heard since the start."""
        return self.incarnation == 0 and self.progress.round > 0

    def measure_support(self) -> None:
        """Let the kernels skip the blocks that are zero in all vectors."""
        self.ledger.support = support = Support(len(self.model))
        for vector in (self.model, self.smoothed_gradient, self.ledger.balance):
            support.include_vector(vector)

    def encode_commit(self, model: Buffer | None, model_delta: Buffer | None) -> bytes | Chunks:
        commit = Commit(self.progress, self.ledger.uncommitted_entries, model, model_delta)
        return encode_payload(commit, is_large=len(self.model) >= MIN_CHUNK_BYTES)

    def encode_checkpoint(self, gradient_bits: int) -> bytes | Chunks:
        """The result stays valid while the state changes."""
        return encode_payload(
            Checkpoint(
                STATE_FORMAT_VERSION,
                self.job_id,
                self.ledger.index,
                self.incarnation,
                self.progress,
                self.ledger.accounts,
                self.signed_amendments,
                self.model.dtype.str,
                view_bytes(self.model),
                self.ledger.lend_balance(),
                self.gradient_projection,
                encode_share(self.smoothed_gradient, gradient_bits),
                self.solver_state,
                self.findings,
                self.accusations,
            ),
            is_large=len(self.model) >= MIN_CHUNK_BYTES,
        )


def create_state(job_id: str, index: int, initial_model: FloatVector) -> WorkerState:
    """Return the state of a worker with an empty disk."""
    size = compute_ledger_size(len(initial_model))
    gradient = np.zeros(size, initial_model.dtype)
    gradient[WEIGHT_INDEX] = 1
    ledger = Ledger.create_empty(index, size, Generation())
    return WorkerState(job_id, 0, Progress(), ledger, initial_model, gradient)


def recover_state(records: Sequence[Buffer]) -> WorkerState:
    """Replay a checkpoint and the commits that follow it. One record is in memory at a time."""
    state = _restore_checkpoint(records[0])
    release_free_blocks()
    for index in range(1, len(records)):
        commit = decode_commit(records[index])
        state.progress = commit.progress
        if commit.model:
            view_bytes(state.model)[:] = commit.model
        if commit.model_delta:
            apply_delta(state.model, commit.model_delta)
        for entry in commit.entries:
            state.ledger.apply_entry(entry)
    state.replayed_commit_count = len(records) - 1
    _copy_pending_shares(state.ledger.accounts)
    release_free_blocks()
    return state


def _restore_checkpoint(record: Buffer) -> WorkerState:
    version = msgspec.msgpack.decode(record, type=_CheckpointVersion).format_version
    if version != STATE_FORMAT_VERSION:
        raise GradmeshError(
            f"the state has format version {version}, and this release reads version "
            f"{STATE_FORMAT_VERSION}; install the release that wrote it or a later one"
        )
    checkpoint = decode_checkpoint(record)
    # The balance's memory first serves to decode the smoothed gradient.
    balance = np.zeros(len(checkpoint.balance) // 8, np.int64)
    add_share(balance, checkpoint.smoothed_gradient, WHOLE_SHARE)
    smoothed_gradient = convert_balance(balance, np.empty(len(balance), checkpoint.dtype))
    view_bytes(balance)[:] = checkpoint.balance
    _copy_pending_shares(checkpoint.accounts)
    return WorkerState(
        checkpoint.job_id,
        checkpoint.incarnation,
        checkpoint.progress,
        Ledger(checkpoint.index, balance, checkpoint.accounts),
        np.frombuffer(checkpoint.model, checkpoint.dtype).copy(),
        smoothed_gradient,
        None if checkpoint.solver_state is None else bytes(checkpoint.solver_state),
        checkpoint.signed_amendments,
        gradient_projection=checkpoint.gradient_projection,
        findings=checkpoint.findings,
        accusations=checkpoint.accusations,
    )


def _copy_pending_shares(accounts: Accounts) -> None:
    """A decoded share is a view, which would keep its whole record in memory."""
    for link in accounts.outbound.values():
        if link.pending:
            link.pending = msgspec.structs.replace(link.pending, share=bytes(link.pending.share))
