"""The encoding of an optimizer's state for the next leader: a step count, then bfloat16 arrays.

Each array is its size, its least bit pattern, and each value's difference from that. So the floored
second moments of a table's unused rows are zeros, which messages and logs omit.
"""

from collections.abc import Iterable, Iterator, Sequence

import numpy as np

from gradmesh.arrays import Buffer, FloatVector

_COUNT_BYTES = 4
_ARRAY_HEADER_TYPE = np.dtype([("size", "<u4"), ("least", "<u2")])


def encode_state(step_count: int, arrays: Iterable[FloatVector]) -> Buffer:
    return b"".join([step_count.to_bytes(_COUNT_BYTES), *map(_encode_array, arrays)])


def decode_state(state: Buffer, arrays: Sequence[FloatVector]) -> int:
    """Fill `arrays`, and return the step count. Raise ValueError if `state` is malformed."""
    for array, values in zip(arrays, decode_arrays(state), strict=True):
        array[:] = values.reshape(array.shape)
        if not np.isfinite(array).all():
            raise ValueError("the optimizer state has a non-finite value")
    return decode_step_count(state)


def decode_step_count(state: Buffer) -> int:
    return int.from_bytes(state[:_COUNT_BYTES])


def decode_arrays(state: Buffer) -> Iterator[FloatVector]:
    """Yield flat arrays. Raise ValueError if `state` is malformed."""
    offset = _COUNT_BYTES
    while offset < len(state):
        size, least = np.frombuffer(state, _ARRAY_HEADER_TYPE, 1, offset).item()
        halves = np.frombuffer(state, "<u2", size, offset + _ARRAY_HEADER_TYPE.itemsize)
        offset += _ARRAY_HEADER_TYPE.itemsize + halves.nbytes
        yield ((halves + least).astype(np.uint32) << 16).view(np.float32)


def _encode_array(array: FloatVector) -> bytes:
    halves = ((array.astype(np.float32).view(np.uint32) + 0x8000) >> 16).astype("<u2")
    least = halves.min(initial=0xFFFF)
    halves -= least
    return np.array((array.size, least), _ARRAY_HEADER_TYPE).tobytes() + halves.tobytes()
