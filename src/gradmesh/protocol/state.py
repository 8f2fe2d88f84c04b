"""A worker's durable state, and the log records that hold it.

A log is one checkpoint followed by commits. A commit has the ledger entries, the progress and the
model. The smoothed gradient, the latest gradient and the solver state can be recomputed, so only
checkpoints have them.
"""

from collections.abc import Sequence
from dataclasses import dataclass, field

import msgspec
import numpy as np
from msgspec import Struct

from gradmesh.arrays import FloatVector
from gradmesh.errors import GradmeshError
from gradmesh.protocol.accounts import Accounts, Entry
from gradmesh.protocol.ledger import WEIGHT_INDEX, Ledger, compute_ledger_size
from gradmesh.protocol.messages import Generation
from gradmesh.protocol.trace import Trace

STATE_FORMAT_VERSION = 1


class Progress(Struct):
    """The scalar state of a worker.

    Attributes:
        commit_index: The number of commits, including the one that holds this value.
        position: The position on the cluster clock. It falls when a side of a partition that ran
            ahead rejoins the majority.
        round: The published round, which never falls and is at least `position`.
        model_round: The last position at which the model was trained with a majority.
        step_index: The number of minibatches consumed.
        loss: A moving average of the training loss.
        has_joined: Whether this incarnation has published a round.
        missing_workers: The members that were absent when this worker finished.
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


class Commit(Struct, array_like=True):
    """`model` is None if it is unchanged."""

    progress: Progress
    entries: list[Entry]
    model: bytes | None


class _CheckpointVersion(Struct):
    format_version: int


class Checkpoint(_CheckpointVersion):
    job_id: str
    index: int
    incarnation: int
    progress: Progress
    accounts: Accounts
    signed_amendments: list[bytes]
    dtype: str
    model: bytes
    balance: bytes
    gradient: bytes
    smoothed_gradient: bytes
    solver_state: bytes | None


_encode_record = msgspec.msgpack.Encoder().encode
decode_commit = msgspec.msgpack.Decoder(Commit).decode
decode_checkpoint = msgspec.msgpack.Decoder(Checkpoint).decode


@dataclass(slots=True)
class WorkerState:
    """The state that a worker's log restores.

    Attributes:
        incarnation: Identifies this ledger, and grows when the worker loses its disk. It is 0
            until a worker with an empty disk has heard from a peer.
        model: Replaced, never modified in place.
        gradient: The latest local gradient, in the ledger's layout with a weight of 1.
        smoothed_gradient: Its moving average, in the same layout.
        trace: The operations that this process has applied. No record holds it.
    """

    job_id: str
    incarnation: int
    progress: Progress
    ledger: Ledger
    model: FloatVector
    gradient: FloatVector
    smoothed_gradient: FloatVector
    solver_state: bytes | None = None
    signed_amendments: list[bytes] = field(default_factory=list)
    trace: Trace = field(default_factory=Trace)

    def encode_commit(self, model: bytes | None) -> bytes:
        return _encode_record(Commit(self.progress, self.ledger.uncommitted_entries, model))

    def encode_checkpoint(self, model: bytes) -> bytes:
        return _encode_record(
            Checkpoint(
                STATE_FORMAT_VERSION,
                self.job_id,
                self.ledger.index,
                self.incarnation,
                self.progress,
                self.ledger.accounts,
                self.signed_amendments,
                self.model.dtype.str,
                model,
                self.ledger.balance.tobytes(),
                self.gradient.tobytes(),
                self.smoothed_gradient.tobytes(),
                self.solver_state,
            )
        )


def create_state(job_id: str, index: int, initial_model: FloatVector) -> WorkerState:
    """Return the state of a worker with an empty disk."""
    size = compute_ledger_size(len(initial_model))
    gradient = np.zeros(size, initial_model.dtype)
    gradient[WEIGHT_INDEX] = 1
    ledger = Ledger.create_empty(index, size, Generation())
    return WorkerState(job_id, 0, Progress(), ledger, initial_model, gradient, gradient.copy())


def recover_state(records: Sequence[bytes]) -> WorkerState:
    """Replay a checkpoint and the commits that follow it."""
    version = msgspec.msgpack.decode(records[0], type=_CheckpointVersion).format_version
    if version != STATE_FORMAT_VERSION:
        raise GradmeshError(
            f"the state has format version {version}, and this release reads version "
            f"{STATE_FORMAT_VERSION}; install the release that wrote it or a later one"
        )
    checkpoint = decode_checkpoint(records[0])
    balance = np.frombuffer(checkpoint.balance, np.int64).copy()
    ledger = Ledger(checkpoint.index, balance, checkpoint.accounts)
    progress, model = checkpoint.progress, checkpoint.model
    for record in records[1:]:
        commit = decode_commit(record)
        progress, model = commit.progress, commit.model or model
        for entry in commit.entries:
            ledger.apply(entry)
    return WorkerState(
        checkpoint.job_id,
        checkpoint.incarnation,
        progress,
        ledger,
        np.frombuffer(model, checkpoint.dtype),
        np.frombuffer(checkpoint.gradient, checkpoint.dtype).copy(),
        np.frombuffer(checkpoint.smoothed_gradient, checkpoint.dtype).copy(),
        checkpoint.solver_state,
        checkpoint.signed_amendments,
    )
