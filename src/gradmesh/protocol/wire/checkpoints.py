"""The bytes of a checkpoint: the length of a preamble, the preamble, and the sections."""

import struct
from collections.abc import Sequence
from dataclasses import dataclass
from itertools import accumulate, pairwise

import msgspec
import numpy as np
from blake3 import blake3
from msgspec import Struct

from gradmesh.arrays import Buffer, view_bytes
from gradmesh.protocol.wire.entries import CheckpointId, EntryId
from gradmesh.protocol.wire.learning import LearnerState
from gradmesh.protocol.wire.records import Store
from gradmesh.protocol.wire.signatures import compute_digest, decode_statement

_LENGTH = struct.Struct("<Q")
_ALIGNMENT_BYTES = 64


class _Preamble(Struct, frozen=True):
    entry: EntryId
    dtype: str
    sizes: tuple[int, int, int]
    format_version: int = 1


@dataclass(frozen=True, slots=True)
class Checkpoint:
    """The state after `entry`. `job_state` is the result of `encode_job_state`."""

    entry: EntryId
    job_state: Buffer
    learner_state: LearnerState


def write_checkpoint(store: Store, checkpoint: Checkpoint) -> CheckpointId:
    parts, hasher = _encode_checkpoint(checkpoint), blake3()
    for part in parts:
        hasher.update(part)
    store.write_checkpoint(hasher.digest(), parts)
    return CheckpointId(checkpoint.entry, hasher.digest(), sum(map(len, parts)))


def read_checkpoint(store: Store, checkpoint_id: CheckpointId) -> Checkpoint:
    """Raise LookupError if it is missing or damaged."""
    data = store.read_checkpoint(checkpoint_id.digest, 0, checkpoint_id.size)
    if compute_digest(data) != checkpoint_id.digest:
        raise LookupError(f"checkpoint {checkpoint_id.digest.hex()} does not match its digest")
    return decode_checkpoint(data)


def decode_checkpoint(data: Buffer) -> Checkpoint:
    """Return views of `data`. Raise ValueError if it is malformed."""
    view = memoryview(data).toreadonly()
    try:
        end = _LENGTH.size + _LENGTH.unpack_from(view)[0]
        preamble = decode_statement(view[_LENGTH.size : end], _Preamble)
        offsets = accumulate(preamble.sizes, initial=end + -end % _ALIGNMENT_BYTES)
        parameters, optimizer, job_state = (view[start:stop] for start, stop in pairwise(offsets))
        learner_state = LearnerState(np.frombuffer(parameters, preamble.dtype), (optimizer,))
    except (struct.error, TypeError) as error:
        raise ValueError(f"a checkpoint of {len(view)} bytes is malformed: {error}") from None
    return Checkpoint(preamble.entry, job_state, learner_state)


def _encode_checkpoint(checkpoint: Checkpoint) -> Sequence[Buffer]:
    state = checkpoint.learner_state
    parameters = np.ascontiguousarray(state.parameters)
    parts = [memoryview(part).cast("B") for part in state.optimizer_parts if len(part)]
    sizes = parameters.nbytes, sum(map(len, parts)), len(checkpoint.job_state)
    preamble = msgspec.msgpack.encode(_Preamble(checkpoint.entry, parameters.dtype.str, sizes))
    prefix = _LENGTH.pack(len(preamble)) + preamble
    prefix += bytes(-len(prefix) % _ALIGNMENT_BYTES)
    return [prefix, view_bytes(parameters), *parts, checkpoint.job_state]
