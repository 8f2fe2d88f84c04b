"""Fixed-point vectors and the block-scaled encoding of shares.

A share is defined by its encoding: sender and receiver decode the same bytes to the same integers,
so rounding moves less mass than intended but never creates or destroys any.

Encoding: one byte with the mantissa width in bits, one exponent byte for each block of
`BLOCK_SIZE` values, then the little-endian mantissas. A value is `mantissa << exponent`.
"""

import numpy as np

from gradmesh.arrays import FixedVector, FloatVector

FIXED_POINT_SCALE = 2.0**36
BLOCK_SIZE = 64
# The denominator of an accepted fraction.
WHOLE_FRACTION = 256
# Shares stay below 2**56, which leaves an int64 balance room for 128 of the largest.
MAX_SHARE_BITS = 56
MAX_SHARE_VALUE = 2.0 ** (MAX_SHARE_BITS - 2) / FIXED_POINT_SCALE
_MANTISSA_TYPES = {8: "<i1", 16: "<i2", 64: "<i8"}


def encode_share(values: FloatVector, mantissa_bits: int) -> bytes:
    """Encode finite `values`, whose length is a multiple of `BLOCK_SIZE`, rounding to nearest."""
    blocks = values.clip(-MAX_SHARE_VALUE, MAX_SHARE_VALUE).reshape(-1, BLOCK_SIZE)
    largest_mantissa = 2.0 ** (mantissa_bits - 1) - 1
    _, exponents = np.frexp(np.abs(blocks).max(axis=1) * (FIXED_POINT_SCALE / largest_mantissa))
    np.maximum(exponents, 0, out=exponents)
    blocks *= np.ldexp(FIXED_POINT_SCALE, -exponents).astype(blocks.dtype)[:, None]
    mantissas = np.rint(blocks, out=blocks).astype(_MANTISSA_TYPES[mantissa_bits])
    return b"".join((bytes([mantissa_bits]), exponents.astype(np.uint8).data, mantissas.data))


def decode_share(share: bytes, size: int) -> FixedVector:
    """Decode a share of `size` values. Raise ValueError if it is malformed or out of range."""
    block_count = size // BLOCK_SIZE
    mantissa_bits = share[0] if share else 0
    expected_length = 1 + block_count + size * mantissa_bits // 8
    if mantissa_bits not in _MANTISSA_TYPES or len(share) != expected_length:
        raise ValueError(f"a share of {len(share)} bytes does not encode {size} values")
    exponents = np.frombuffer(share, np.uint8, block_count, offset=1)
    mantissas = np.frombuffer(share, _MANTISSA_TYPES[mantissa_bits], offset=1 + block_count)
    if mantissa_bits == 64:
        magnitude_bits = max(int(mantissas.max()), -int(mantissas.min())).bit_length()
    else:
        magnitude_bits = mantissa_bits - 1
    if magnitude_bits + int(exponents.max()) > MAX_SHARE_BITS:
        raise ValueError(f"a share has a value above 2**{MAX_SHARE_BITS}")
    values = mantissas.astype(np.int64).reshape(block_count, BLOCK_SIZE)
    values <<= exponents.astype(np.int64)[:, None]
    return values.reshape(size)


def take_fraction(values: FixedVector, fraction: int) -> FixedVector:
    """Return `fraction / WHOLE_FRACTION` of `values`, rounded the same way at both link ends."""
    return values if fraction == WHOLE_FRACTION else values // WHOLE_FRACTION * fraction


def convert_to_float(values: FixedVector, dtype: np.dtype[np.floating]) -> FloatVector:
    """Convert fixed-point `values` to gradient units."""
    converted = values.astype(dtype)
    converted *= 1 / FIXED_POINT_SCALE
    return converted
