"""Linear checksums and sketches of fixed-point vectors.

Both are linear modulo 2**64, so the sum of the sketches of many vectors is the sketch of their sum.
The checksum shows whether a sum is exactly zero, and the projection estimates its norm. Commit
logs contain these values: the multipliers are part of the state format.
"""

from typing import Annotated, Self

import msgspec
import numpy as np
from numpy.typing import NDArray

from gradmesh.arrays import BLOCK_SIZE, FixedVector
from gradmesh.kernels import _native
from gradmesh.kernels.hashing import MASK_64
from gradmesh.kernels.shares import FIXED_POINT_SCALE, Blocks

SKETCH_SIZE = BLOCK_SIZE
_ZERO_DATA = bytes(8 * SKETCH_SIZE)


class Sketch(msgspec.Struct, frozen=True, array_like=True):
    """The checksum of a vector, and `SKETCH_SIZE` 64-bit integers in `data`."""

    checksum: int = 0
    data: Annotated[bytes, msgspec.Meta(min_length=8 * SKETCH_SIZE, max_length=8 * SKETCH_SIZE)] = (
        _ZERO_DATA
    )

    @property
    def values(self) -> FixedVector:
        return np.frombuffer(self.data, np.int64)

    def __add__(self, other: Self) -> "Sketch":
        checksum = (self.checksum + other.checksum) & MASK_64
        return Sketch(checksum, _native.add_sketches(self.data, other.data, 1))

    def __neg__(self) -> "Sketch":
        return Sketch(-self.checksum & MASK_64, _native.add_sketches(_ZERO_DATA, self.data, -1))

    def convert_values(self) -> NDArray[np.float64]:
        """Return the values in gradient units. The projection's norm estimates the vector's."""
        return self.values / FIXED_POINT_SCALE


def sketch_blocks(blocks: Blocks) -> Sketch:
    """Sketch a share without decoding it into memory.

    Raises:
        ValueError: The share is malformed or out of range.
    """
    sizes = blocks.size, blocks.width, blocks.first_index
    sketch = Sketch(*_native.sketch_share(blocks.share, blocks.indexes, *sizes))
    for _ in range(blocks.shift):
        sketch += sketch
    return sketch
