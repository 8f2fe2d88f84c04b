"""Fixed-point vectors and the block-scaled encoding of shares.

A share is defined by its encoding: sender and receiver decode the same bytes to the same integers,
so rounding moves less mass than intended but never creates or destroys any.

Encoding: one byte with the mantissa width in bits, one exponent byte for each block of
`width` values, then the little-endian mantissas. A value is `mantissa << exponent`. Of two
4-bit mantissas, the first is in the low bits of their byte. A share of a table has only some
blocks, whose ascending indexes are kept beside it.
"""

import math
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import DTypeLike, NDArray

from gradmesh.arrays import BLOCK_SIZE as BLOCK_SIZE
from gradmesh.arrays import Buffer, FixedVector, FloatVector
from gradmesh.buffers import MIN_POOLED_BYTES, allocate_array, allocate_bytes
from gradmesh.kernels import _native

FIXED_POINT_SCALE = 2.0**36
# Shares stay below 2**56, which leaves an int64 balance room for 128 of the largest.
MAX_SHARE_BITS = 56
MAX_SHARE_VALUE = 2.0 ** (MAX_SHARE_BITS - 2) / FIXED_POINT_SCALE
_MANTISSA_TYPES = {4: "<i1", 8: "<i1", 16: "<i2", 32: "<i4", 64: "<i8"}


class Blocks(NamedTuple):
    """A share of `size` values, each of which stands for `value << shift`.

    Attributes:
        first_index: Added to the index of each block, for checksums and rounding offsets.
    """

    share: Buffer
    size: int
    width: int = BLOCK_SIZE
    indexes: NDArray[np.int64] | None = None
    shift: int = 0
    first_index: int = 0

    def compute_scale(self, divisor: float) -> float:
        """Return the factor that turns an integer of the share into its value over `divisor`."""
        return math.ldexp(1, self.shift) / FIXED_POINT_SCALE / divisor


class ShareSum(NamedTuple):
    """The share saturates if `magnitude`, that of its largest value, exceeds `MAX_SHARE_VALUE`.

    Attributes:
        rounding_checksum: That of the sum minus the share.
        clip_checksum: That of the errors of the scaled terms, times the denominator.
    """

    share: Buffer
    magnitude: float
    rounding_checksum: int
    clip_checksum: int


def encode_share(
    values: FloatVector,
    mantissa_bits: int,
    scale: float = 1.0,
    dither: float = 0.0,
    width: int = BLOCK_SIZE,
) -> Buffer:
    """Encode `scale * values`, which must be finite, clipping to `MAX_SHARE_VALUE`.

    Without a `dither`, it rounds to nearest. Otherwise each mantissa first gets a pseudo-random
    offset within (-0.5, 0.5), which `dither` rotates through that interval. Zeros stay zero.
    """
    share = _allocate_share(values.size, mantissa_bits, width)
    _native.encode_share(share, values, width, scale, dither)
    return _freeze_share(share)


def decode_values(blocks: Blocks, divisor: float, dtype: DTypeLike) -> FloatVector:
    """Return the values divided by `divisor`, with the same bits on every machine."""
    values = allocate_array(blocks.size, np.dtype(dtype))
    _native.decode_values(values, blocks.share, blocks.width, blocks.compute_scale(divisor))
    return values


def sum_shares(
    terms: Sequence[Blocks],
    numerators: Sequence[int],
    denominator: int,
    output: Blocks,
    mantissa_bits: int,
    dither: float,
) -> ShareSum:
    """Encode the sum of the valid `terms`, each times `numerator / denominator`, in one pass.

    `output` describes the result, and must list the blocks of all terms. Its share is ignored.
    No numerator may exceed `denominator`, which is below 2**18.
    """
    share = _allocate_share(output.size, mantissa_bits, output.width)
    pairs = zip([output._replace(share=share), *terms], [denominator, *numerators], strict=True)
    items = [(x.share, x.size, x.indexes, x.shift, x.first_index, n) for x, n in pairs]
    totals = _native.sum_shares(items, output.width, dither)
    return ShareSum(_freeze_share(share), *totals)


def decode_share(share: Buffer, size: int, width: int = BLOCK_SIZE) -> FixedVector:
    """Decode a share of `size` values. Raise ValueError if it is malformed or out of range.

    It shares no code with the native kernels, so it can check them.
    """
    block_count = -(-size // width)
    mantissa_bits = share[0] if share else 0
    expected_length = count_share_bytes(size, mantissa_bits, width)
    if mantissa_bits not in _MANTISSA_TYPES or len(share) != expected_length:
        raise ValueError(f"a share of {len(share)} bytes does not encode {size} values")
    exponents = np.frombuffer(share, np.uint8, block_count, offset=1)
    mantissas = np.frombuffer(share, _MANTISSA_TYPES[mantissa_bits], offset=1 + block_count)
    if mantissa_bits == 4:
        mantissas = np.stack((mantissas << 4, mantissas), axis=1).ravel() >> 4
    values = mantissas.astype(np.int64).reshape(block_count, width)
    magnitudes = np.abs(values).view(np.uint64).max(axis=1, initial=0)
    if mantissa_bits < 64:
        magnitudes.fill(2 ** (mantissa_bits - 1) - 1)
    if (exponents > MAX_SHARE_BITS).any() or (magnitudes >> (MAX_SHARE_BITS - exponents)).any():
        raise ValueError(f"a share has a value above 2**{MAX_SHARE_BITS}")
    values <<= exponents.astype(np.int64)[:, None]
    return values.reshape(-1)[:size]


def count_share_bytes(size: int, mantissa_bits: int, width: int = BLOCK_SIZE) -> int:
    return 1 + -(-size // width) * (1 + width * mantissa_bits // 8)


def _allocate_share(size: int, mantissa_bits: int, width: int) -> memoryview:
    share = allocate_bytes(count_share_bytes(size, mantissa_bits, width))
    share[0] = mantissa_bits
    return share


def _freeze_share(share: memoryview) -> Buffer:
    return share if len(share) >= MIN_POOLED_BYTES else bytes(share)
