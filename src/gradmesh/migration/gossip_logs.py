"""The records of releases up to 0.3.0: a whole state, then commits with the model or its delta."""

from collections.abc import Iterable

import msgspec
import numpy as np
from msgspec import Struct

from gradmesh.arrays import Buffer, FloatVector, view_bytes
from gradmesh.migration.versions import GossipVersion, OldState
from gradmesh.protocol import Owner

_DELTA_BLOCK_TYPE = np.dtype([("exponent", "u1"), ("mantissas", "i1", 64)])
_EXPONENT_BIAS = 128


class _Progress(Struct):
    """`round` was published, and `model_round` is the last one that a majority took part in."""

    round: int
    model_round: int
    step_index: int
    is_finished: bool
    missing_workers: tuple[int, ...]


class _Format(Struct):
    format_version: int


class _FirstRecord(Struct):
    job_id: str
    index: int
    progress: _Progress
    signed_amendments: tuple[bytes, ...]
    dtype: str
    model: Buffer


class _Commit(Struct, array_like=True):
    progress: _Progress
    ledger_entries: msgspec.Raw
    model: Buffer | None
    model_delta: Buffer | None = None


def is_gossip_log(first_record: Buffer) -> bool:
    return msgspec.msgpack.decode(first_record, type=_Format).format_version == 1


def read_gossip_log(
    first_record: Buffer, records: Iterable[Buffer], scheduler_rounds: int
) -> OldState:
    """Each stored round has been split into `scheduler_rounds`."""
    first = msgspec.msgpack.decode(first_record, type=_FirstRecord)
    progress, model = first.progress, np.frombuffer(first.model, first.dtype).copy()
    for record in records:
        commit = msgspec.msgpack.decode(record, type=_Commit)
        progress = commit.progress
        if commit.model:
            view_bytes(model)[:] = commit.model
        if commit.model_delta:
            _apply_delta(model, commit.model_delta)
    version = GossipVersion(
        index=first.index,
        model=view_bytes(model),
        position=max(1, progress.model_round * scheduler_rounds),
        round=progress.round,
        step_index=progress.step_index,
        membership_version=len(first.signed_amendments),
        missing_workers=progress.missing_workers if progress.is_finished else (),
        is_final=progress.is_finished,
    )
    is_trained = progress.model_round or progress.step_index or progress.is_finished
    is_usable = is_trained and np.isfinite(model).all()
    owner = Owner(first.job_id, first.index, len(model), model.dtype.str)
    return OldState(owner, first.signed_amendments, progress.round, version if is_usable else None)


def _apply_delta(model: FloatVector, delta: Buffer) -> None:
    blocks = np.frombuffer(delta, _DELTA_BLOCK_TYPE)
    steps = np.ldexp(1.0, blocks["exponent"].astype(np.int32) - _EXPONENT_BIAS)
    # As in the kernel that wrote it: a subtraction in float64, which preserves a negative zero.
    model -= (steps[:, None] * -blocks["mantissas"].astype(np.int16)).reshape(-1)[: len(model)]
