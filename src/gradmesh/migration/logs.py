"""Commit logs of format 1: a checkpoint, and commits that each have the model or its delta.

Readers convert a log in memory. Only a worker replaces it, with the atomic checkpoint that every
process writes first.
"""

import shutil
from collections.abc import Sequence
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

import msgspec
import numpy as np
from msgspec import Struct

from gradmesh.arrays import Buffer, FloatVector, view_bytes
from gradmesh.errors import GradmeshError
from gradmesh.migration.commit_files import FILE_NAMES, read_live_segment
from gradmesh.packing import UnpackedRecords
from gradmesh.storage.disk import DirectoryReader
from gradmesh.storage.files import open_replacement
from gradmesh.storage.segments import CorruptLogError

_BACKUP_SUFFIX = ".gossip"
_DELTA_BLOCK_TYPE = np.dtype([("exponent", "u1"), ("mantissas", "i1", 64)])
_EXPONENT_BIAS = 128


class GossipProgress(Struct):
    """`round` was published, and `model_round` is the last one that a majority took part in."""

    round: int
    model_round: int
    step_index: int
    is_finished: bool
    missing_workers: tuple[int, ...]
    loss: float = 0.0


class _Format(Struct):
    format_version: int


class _Checkpoint(Struct):
    job_id: str
    index: int
    progress: GossipProgress
    signed_amendments: tuple[bytes, ...]
    dtype: str
    model: Buffer
    gradient_projection: tuple[float, ...] = ()


class _Commit(Struct, array_like=True):
    progress: GossipProgress
    ledger_entries: msgspec.Raw
    model: Buffer | None
    model_delta: Buffer | None = None


@dataclass(frozen=True, slots=True)
class GossipState:
    """A log without what can be recomputed: the ledger, the gradient and the optimizer's state."""

    job_id: str
    index: int
    progress: GossipProgress
    signed_amendments: tuple[bytes, ...]
    model: FloatVector
    # False if the checkpoint follows a step with a zero gradient, or the log has no step.
    may_have_gradient: bool


def is_gossip_log(records: Sequence[Buffer]) -> bool:
    return msgspec.msgpack.decode(records[0], type=_Format).format_version == 1


def read_gossip_state(records: Sequence[Buffer]) -> GossipState:
    checkpoint = msgspec.msgpack.decode(records[0], type=_Checkpoint)
    progress, model = checkpoint.progress, np.frombuffer(checkpoint.model, checkpoint.dtype).copy()
    for record in records[1:]:
        commit = msgspec.msgpack.decode(record, type=_Commit)
        progress = commit.progress
        if commit.model:
            view_bytes(model)[:] = commit.model
        if commit.model_delta:
            _apply_delta(model, commit.model_delta)
    amendments = checkpoint.signed_amendments
    return GossipState(
        checkpoint.job_id,
        checkpoint.index,
        progress,
        amendments,
        model,
        any(checkpoint.gradient_projection)
        or checkpoint.progress.step_index == 0 < progress.step_index,
    )


def read_backup_state(directory: Path) -> GossipState | None:
    """Read the copy from `back_up_log`. Return None if it is absent or corrupt."""
    with suppress(CorruptLogError):
        segment = read_live_segment(DirectoryReader(directory, _BACKUP_SUFFIX))
        if segment and segment.records:
            return read_gossip_state(UnpackedRecords(segment.records))
    return None


def back_up_log(directory: Path) -> None:
    """Copy the log, so that the release that wrote it can still resume the job."""
    for name in FILE_NAMES:
        path = directory / f"{name}{_BACKUP_SUFFIX}"
        try:
            with (directory / name).open("rb") as source, open_replacement(path) as copy:
                shutil.copyfileobj(source, copy)
        except OSError as error:
            raise GradmeshError(
                f"cannot copy the log of an earlier release to {path}: {error.strerror}; the log "
                "is unchanged, so free that much space and start the worker again"
            ) from None


def _apply_delta(model: FloatVector, delta: Buffer) -> None:
    blocks = np.frombuffer(delta, _DELTA_BLOCK_TYPE)
    steps = np.ldexp(1.0, blocks["exponent"].astype(np.int32) - _EXPONENT_BIAS)
    # As in the kernel that wrote it: a subtraction in float64, which preserves a negative zero.
    model -= (steps[:, None] * -blocks["mantissas"].astype(np.int16)).reshape(-1)[: len(model)]
