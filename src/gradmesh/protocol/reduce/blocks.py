"""Float vectors as shares: blocks of integer mantissas, each with one exponent."""

from collections.abc import Iterator

import numpy as np
from numpy.typing import NDArray

from gradmesh.arrays import BLOCK_SIZE, Buffer, FloatVector
from gradmesh.buffers import allocate_array, allocate_like
from gradmesh.kernels.shares import FIXED_POINT_SCALE, count_share_bytes, encode_share
from gradmesh.kernels.vectors import compute_magnitude

# Sums and steps are few, so they are never coarser than this.
MIN_SUM_BITS = 16
_GOLDEN_RATIO = (5**0.5 - 1) / 2
_BLOCKS_PER_SLICE = 1024
# The error of a float32 after a few operations, and that of a block relative to the whole step.
_VALUE_TOLERANCE, _BLOCK_TOLERANCE_FACTOR = 2.0**-20, 16
_EXACT_VALUE_TYPE = np.dtype([("index", "<u4"), ("value", "<f4")])


def compute_sum_bits(share_bits: int) -> int:
    return max(MIN_SUM_BITS, share_bits)


def compute_padded_size(parameter_count: int) -> int:
    return -(-parameter_count // BLOCK_SIZE) * BLOCK_SIZE


def compute_dither(index: int, version_number: int) -> float:
    """Return the offset that worker `index` adds to its mantissas before it rounds them.

    The offsets of successive versions cover (-0.5, 0.5) evenly. So a value far below the largest
    of its block is transmitted on average, while rounding to nearest would always drop it.
    """
    return (index + version_number + 1) * _GOLDEN_RATIO % 1 - 0.5


def is_within_limit(values: FloatVector, limit: float) -> bool:
    """Return False also if any value is NaN."""
    return compute_magnitude(values) < limit


def encode_vector(values: FloatVector, bits: int, dither: float, scale: float = 1.0) -> Buffer:
    padded = allocate_array(compute_padded_size(len(values)), values.dtype)
    padded[: len(values)], padded[len(values) :] = values, 0
    return encode_share(padded, bits, scale=scale, dither=dither)


def check_share(
    share: Buffer, parameter_count: int, widths: tuple[int, ...] = (4, 8, 16, 64)
) -> None:
    """Raise ValueError unless `share` has one of the mantissa `widths`, and the right length."""
    size = compute_padded_size(parameter_count)
    if not share or share[0] not in widths or len(share) != count_share_bytes(size, share[0]):
        raise ValueError(f"a share of {len(share)} bytes does not encode {parameter_count} values")


def subtract_share(values: FloatVector, share: Buffer) -> FloatVector:
    """Return a new vector, with the same bits on every machine. Zeros in `share` change no bit."""
    block_count = compute_padded_size(len(values)) // BLOCK_SIZE
    exponents = np.frombuffer(share, np.uint8, block_count, offset=1)
    units = np.ldexp(values.dtype.type(1 / FIXED_POINT_SCALE), exponents)[:, None]
    mantissas = np.frombuffer(share, f"<i{share[0] // 8}", offset=1 + block_count)
    blocks, result = mantissas.reshape(block_count, BLOCK_SIZE), allocate_like(values)
    for rows, part in _iterate_slices(block_count):
        decoded = blocks[rows].astype(values.dtype)
        decoded *= units[rows]
        np.subtract(values[part], decoded.ravel()[: len(values[part])], out=result[part])
    return result


def extract_exact_values(values: FloatVector, indexes: NDArray[np.intp]) -> bytes:
    """Encode the finite, nonzero `values` at `indexes` as float32, and set them to zero."""
    indexes = indexes[np.isfinite(values[indexes]) & (values[indexes] != 0)]
    rows = np.empty(len(indexes), _EXACT_VALUE_TYPE)
    rows["index"], rows["value"], values[indexes] = indexes, values[indexes], 0
    return rows.tobytes()


def subtract_exact_values(values: FloatVector, encoded: bytes) -> None:
    """Subtract the result of `extract_exact_values` in place. Raise ValueError if it is invalid."""
    rows = np.frombuffer(encoded, _EXACT_VALUE_TYPE)
    if not ((rows["index"] < len(values)) & np.isfinite(rows["value"])).all():
        raise ValueError(f"an exact value is non-finite, or its index is not below {len(values)}")
    values[rows["index"]] -= rows["value"]


@np.errstate(invalid="ignore", over="ignore")
def is_same_step(
    parent: FloatVector, own: FloatVector, other: FloatVector, tolerance: float
) -> bool:
    """Return whether two successors of `parent` differ by at most `tolerance` of the step.

    Each block has a limit too, or the whole difference could be in one value.
    """
    slack = 0.0
    for _, part in _iterate_slices(compute_padded_size(len(parent)) // BLOCK_SIZE):
        limits = tolerance * np.abs(own[part] - parent[part]) + _VALUE_TOLERANCE * np.abs(
            parent[part]
        )
        # A buffer may have infinite values, and then allows no difference.
        limits = np.nan_to_num(limits, posinf=0)
        maxima = np.maximum.reduceat(limits, np.arange(0, len(limits), BLOCK_SIZE))
        block_limits = _BLOCK_TOLERANCE_FACTOR * maxima.repeat(BLOCK_SIZE)[: len(limits)]
        if not np.allclose(other[part], own[part], rtol=0, atol=block_limits, equal_nan=True):
            return False
        errors = np.nan_to_num(other[part] - own[part])
        slack += float(limits @ limits - errors @ errors)
    return slack >= 0


def _iterate_slices(block_count: int) -> Iterator[tuple[slice, slice]]:
    """Yield ranges of blocks that fit in the cache, each with the range of its values."""
    for start in range(0, block_count, _BLOCKS_PER_SLICE):
        stop = start + _BLOCKS_PER_SLICE
        yield slice(start, stop), slice(start * BLOCK_SIZE, stop * BLOCK_SIZE)
