"""Float vectors as shares: blocks of integer mantissas, each with one exponent."""

import math

import numpy as np
from numpy.typing import DTypeLike

from gradmesh.arrays import BLOCK_SIZE, Buffer, FixedVector, FloatVector
from gradmesh.buffers import allocate_array
from gradmesh.kernels.shares import FIXED_POINT_SCALE, add_share, count_share_bytes, encode_share
from gradmesh.kernels.sketches import Sketch, sketch_share
from gradmesh.kernels.vectors import compute_magnitude
from gradmesh.protocol.wire.settings import MAX_GRADIENT_VALUE
from gradmesh.protocol.wire.vectors import MAX_VECTOR_SHIFT, Vector

# Sums are few, so they are never coarser than this.
MIN_SUM_BITS = 16
_GOLDEN_RATIO = (5**0.5 - 1) / 2


def compute_sum_bits(share_bits: int) -> int:
    return max(MIN_SUM_BITS, share_bits)


def compute_padded_size(parameter_count: int) -> int:
    return -(-parameter_count // BLOCK_SIZE) * BLOCK_SIZE


def compute_dither(index: int, entry_index: int) -> float:
    """Return the offset that worker `index` adds to its mantissas before it rounds them.

    The offsets of successive rounds cover (-0.5, 0.5) evenly. So a value far below the largest
    of its block is transmitted on average, while rounding to nearest would always drop it.
    """
    return (index + entry_index + 1) * _GOLDEN_RATIO % 1 - 0.5


def create_balance(parameter_count: int) -> FixedVector:
    balance = allocate_array(compute_padded_size(parameter_count), np.dtype(np.int64))
    balance.fill(0)
    return balance


def encode_vector(
    values: FloatVector, bits: int, dither: float = 0.0, scale: float = 1.0
) -> Vector:
    """Encode `scale * values`, which must be finite."""
    _, exponent = math.frexp(scale * compute_magnitude(values) / MAX_GRADIENT_VALUE)
    shift = min(max(0, exponent), MAX_VECTOR_SHIFT)
    padded = allocate_array(compute_padded_size(len(values)), values.dtype)
    padded[: len(values)], padded[len(values) :] = values, 0
    return Vector(encode_share(padded, bits, scale=scale / 2**shift, dither=dither), shift)


def decode_mean(
    vector: Vector, weight: float, parameter_count: int, dtype: DTypeLike
) -> FloatVector:
    """Return the values of `vector` divided by `weight`, with the same bits on every machine."""
    balance, mean = (
        create_balance(parameter_count),
        allocate_array(parameter_count, np.dtype(dtype)),
    )
    add_share(balance, vector.share)
    np.multiply(balance[:parameter_count], 2**vector.shift / FIXED_POINT_SCALE / weight, out=mean)
    return mean


def check_share(share: Buffer, parameter_count: int, widths: tuple[int, ...]) -> None:
    """Raise ValueError unless `share` has one of the mantissa `widths`, and the right length."""
    size = compute_padded_size(parameter_count)
    if not share or share[0] not in widths or len(share) != count_share_bytes(size, share[0]):
        raise ValueError(f"a share of {len(share)} bytes does not encode {parameter_count} values")


def sketch_vector(vector: Vector | None, parameter_count: int) -> Sketch:
    """Return the sketch of the values, modulo 2**64. Raise ValueError if one is out of range."""
    if vector is None:
        return Sketch()
    sketch = sketch_share(vector.share, compute_padded_size(parameter_count))
    for _ in range(vector.shift):
        sketch += sketch
    return sketch
