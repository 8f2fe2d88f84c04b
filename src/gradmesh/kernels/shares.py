"""Fixed-point vectors and the block-scaled encoding of shares.

A share is defined by its encoding: sender and receiver decode the same bytes to the same integers,
so rounding moves less mass than intended but never creates or destroys any.

Encoding: one byte with the mantissa width in bits, one exponent byte for each block of
`BLOCK_SIZE` values, then the little-endian mantissas. A value is `mantissa << exponent`. Of two
4-bit mantissas, the first is in the low bits of their byte.
"""

import numpy as np

from gradmesh.arrays import BLOCK_SIZE as BLOCK_SIZE
from gradmesh.arrays import Buffer, FixedVector, FloatVector
from gradmesh.buffers import MIN_POOLED_BYTES, allocate_bytes
from gradmesh.kernels import _native

FIXED_POINT_SCALE = 2.0**36
# Shares stay below 2**56, which leaves an int64 balance room for 128 of the largest.
MAX_SHARE_BITS = 56
MAX_SHARE_VALUE = 2.0 ** (MAX_SHARE_BITS - 2) / FIXED_POINT_SCALE
_MANTISSA_TYPES = {4: "<i1", 8: "<i1", 16: "<i2", 64: "<i8"}


def encode_share(
    values: FloatVector,
    mantissa_bits: int,
    balance: FixedVector | None = None,
    scale: float = 1.0,
    dither: float = 0.0,
) -> Buffer:
    """Encode `scale * (values + balance)`, rounding to nearest and clipping to `MAX_SHARE_VALUE`.

    `values` must be finite, and its length a multiple of `BLOCK_SIZE`. `dither` is added to each
    mantissa before it is rounded. It must be within (-0.5, 0.5), so that zeros stay zero.
    """
    share = allocate_bytes(count_share_bytes(len(values), mantissa_bits))
    _native.encode_share(share, values, balance, scale, mantissa_bits, dither)
    return share if len(share) >= MIN_POOLED_BYTES else bytes(share)


def add_share(balance: FixedVector, share: Buffer, factor: int = 1) -> int:
    """Add `factor` times `share`. Return the largest balance value's bit length."""
    return _native.add_share(balance, share, factor).bit_length()


def add_scaled_share(
    balance: FixedVector, share: Buffer, shift: int, numerator: int, denominator: int
) -> tuple[int, int]:
    """Add `share * 2**shift * numerator / denominator`, where `numerator < denominator < 2**18`.

    Return the largest balance value's bit length, and the checksum of the rounding errors times
    `denominator`.
    """
    bound, checksum = _native.add_scaled_share(balance, share, 1 << shift, numerator, denominator)
    return bound.bit_length(), checksum


def decode_share(share: Buffer, size: int) -> FixedVector:
    """Decode a share of `size` values. Raise ValueError if it is malformed or out of range.

    The offline audit uses this, so it shares no code with the native kernels that it checks.
    """
    block_count = size // BLOCK_SIZE
    mantissa_bits = share[0] if share else 0
    expected_length = count_share_bytes(size, mantissa_bits)
    if mantissa_bits not in _MANTISSA_TYPES or len(share) != expected_length:
        raise ValueError(f"a share of {len(share)} bytes does not encode {size} values")
    exponents = np.frombuffer(share, np.uint8, block_count, offset=1)
    mantissas = np.frombuffer(share, _MANTISSA_TYPES[mantissa_bits], offset=1 + block_count)
    if mantissa_bits == 4:
        mantissas = np.stack((mantissas << 4, mantissas), axis=1).ravel() >> 4
    values = mantissas.astype(np.int64).reshape(block_count, BLOCK_SIZE)
    magnitudes = np.abs(values).view(np.uint64).max(axis=1, initial=0)
    if mantissa_bits < 64:
        magnitudes.fill(2 ** (mantissa_bits - 1) - 1)
    if exponents.max() > MAX_SHARE_BITS or (magnitudes >> (MAX_SHARE_BITS - exponents)).any():
        raise ValueError(f"a share has a value above 2**{MAX_SHARE_BITS}")
    values <<= exponents.astype(np.int64)[:, None]
    return values.reshape(size)


def count_share_bytes(size: int, mantissa_bits: int) -> int:
    return 1 + size // BLOCK_SIZE + size * mantissa_bits // 8
