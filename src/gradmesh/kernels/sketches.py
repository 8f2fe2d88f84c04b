"""Linear checksums and sketches of fixed-point vectors.

Both are linear modulo 2**64, so the sum of the sketches of many vectors is the sketch of their sum.
The checksum shows whether a sum is exactly zero, and the projection estimates its norm. Stored
ledgers contain these values: the multipliers are part of the state format.
"""

from typing import Any, Self

import msgspec
import numpy as np
from numpy.typing import NDArray

from gradmesh.arrays import Buffer, FixedVector
from gradmesh.kernels import _native
from gradmesh.kernels.hashing import MASK_64
from gradmesh.kernels.shares import FIXED_POINT_SCALE, WHOLE_SHARE, Part
from gradmesh.kernels.vectors import PROJECTION_SIZE, summarize_vector


class Sketch(msgspec.Struct, frozen=True, array_like=True):
    """The checksum and the projection of a vector, as unsigned 64-bit integers."""

    checksum: int = 0
    projection: tuple[int, ...] = (0,) * PROJECTION_SIZE

    def __add__(self, other: Self) -> "Sketch":
        pairs = zip(self.projection, other.projection, strict=True)
        return Sketch(
            (self.checksum + other.checksum) & MASK_64,
            tuple((left + right) & MASK_64 for left, right in pairs),
        )

    def convert_projection(self) -> NDArray[np.float64]:
        """Return the projection in gradient units. Its norm estimates the vector's norm."""
        return np.array(self.projection, np.uint64).view(np.int64) / FIXED_POINT_SCALE


def compute_checksum(values: FixedVector) -> int:
    return compute_sketch(values).checksum


def compute_projection(values: NDArray[Any]) -> NDArray[Any]:
    """Project int64 or float `values` on `PROJECTION_SIZE` disjoint random sign vectors."""
    if values.dtype.kind == "f":
        return summarize_vector(values).projection
    return np.frombuffer(_native.sketch_vector(values, PROJECTION_SIZE)[1], np.int64)


def compute_sketch(values: FixedVector) -> Sketch:
    return _create_sketch(*_native.sketch_vector(values, PROJECTION_SIZE))


def sketch_share(share: Buffer, size: int, part: Part = WHOLE_SHARE) -> Sketch:
    """Sketch `part` of a share of `size` values, without decoding it into memory.

    Raises:
        ValueError: The share is malformed or out of range.
    """
    return _create_sketch(*_native.sketch_share(share, size, *part, PROJECTION_SIZE))


def _create_sketch(checksum: int, projection: bytes) -> Sketch:
    return Sketch(checksum, tuple(memoryview(projection).cast("Q")))
