"""Encodes ascending row indexes as the number of unused rows before each.

A byte of 255 adds to the next byte.
"""

import numpy as np
from numpy.typing import NDArray

from gradmesh.arrays import Buffer
from gradmesh.buffers import allocate_array
from gradmesh.kernels import _native

_LONG_GAP = 255


def encode_gaps(indexes: NDArray[np.int64]) -> bytes:
    indexes = np.ascontiguousarray(indexes, np.int64)
    gaps = np.empty(len(indexes) + max([0, *indexes[-1:]]) // _LONG_GAP, np.uint8)
    if (size := _native.encode_gaps(gaps, indexes)) < 0:
        raise ValueError("the indexes of a table's rows must ascend strictly")
    return gaps[:size].tobytes()


def decode_gaps(gaps: Buffer) -> NDArray[np.int64]:
    indexes = allocate_array(len(gaps), np.dtype(np.int64))
    return indexes[: _native.decode_gaps(indexes, gaps)]
