"""Linear checksums and sketches of fixed-point vectors.

Both are linear modulo 2**64, so the sum of the sketches of many vectors is the sketch of their sum.
The checksum shows whether a sum is exactly zero, and the projection estimates its norm. Stored
ledgers contain these values: the multipliers are part of the state format.
"""

from functools import lru_cache
from typing import Any, Self

import msgspec
import numpy as np
from numpy.typing import NDArray

from gradmesh.arrays import FixedVector
from gradmesh.kernels.hashing import MASK_64, generate_integers
from gradmesh.kernels.shares import BLOCK_SIZE, FIXED_POINT_SCALE

PROJECTION_SIZE = 8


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
    blocks = values.view(np.uint64).reshape(-1, BLOCK_SIZE)
    return int(_get_multipliers(1, len(blocks)) @ (blocks @ _get_multipliers(2, BLOCK_SIZE)))


def compute_projection(values: NDArray[Any]) -> NDArray[Any]:
    """Project integer or float `values` on `PROJECTION_SIZE` disjoint random sign vectors."""
    blocks = values.reshape(-1, BLOCK_SIZE)
    column_sums = (_get_signs(3, len(blocks)) @ blocks) * _get_signs(4, BLOCK_SIZE)
    projection: NDArray[Any] = column_sums.reshape(-1, PROJECTION_SIZE).sum(axis=0)
    return projection


def compute_sketch(values: FixedVector) -> Sketch:
    projection = compute_projection(values).view(np.uint64)
    return Sketch(compute_checksum(values), tuple(projection.tolist()))


@lru_cache(maxsize=8)
def _get_multipliers(stream: int, count: int) -> NDArray[np.uint64]:
    # Odd multipliers are invertible, so an error in a single value always changes the checksum.
    return generate_integers(stream, count) | np.uint64(1)


@lru_cache(maxsize=8)
def _get_signs(stream: int, count: int) -> NDArray[np.int8]:
    return (generate_integers(stream, count) >> np.uint64(63)).astype(np.int8) * np.int8(2) - 1
