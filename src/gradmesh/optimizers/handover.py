"""The encoding of an optimizer's state for the next leader: a step count, then bfloat16 arrays.

Each array is its least bit pattern, and then each value's difference from that. So the floored
second moments of a table's unused rows are zeros, which messages and logs omit.
"""

from collections.abc import Sequence

import numpy as np

from gradmesh.arrays import Buffer, FloatVector

_COUNT_BYTES = 4


def encode_state(step_count: int, arrays: Sequence[FloatVector]) -> Buffer:
    return b"".join([step_count.to_bytes(_COUNT_BYTES), *map(_encode_array, arrays)])


def decode_state(state: Buffer, arrays: Sequence[FloatVector]) -> int:
    """Fill `arrays`, and return the step count. Raise ValueError if `state` is malformed."""
    halves = np.frombuffer(state, "<u2", offset=_COUNT_BYTES)
    stops = np.cumsum([1 + array.size for array in arrays], dtype=np.int64)
    for array, part in zip(arrays, np.split(halves, stops[:-1]), strict=True):
        bits = (part[:1] + part[1:]).astype(np.uint32) << 16
        array[:] = bits.view(np.float32).reshape(array.shape)
        if not np.isfinite(array).all():
            raise ValueError("the optimizer state has a non-finite value")
    return int.from_bytes(state[:_COUNT_BYTES])


def _encode_array(array: FloatVector) -> bytes:
    halves = ((array.astype(np.float32).view(np.uint32) + 0x8000) >> 16).astype("<u2")
    least = int(halves.min(initial=0xFFFF))
    halves -= least
    return least.to_bytes(2, "little") + halves.tobytes()
