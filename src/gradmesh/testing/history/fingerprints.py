"""The checker's own share decoder and linear fingerprint.

The fingerprint of a sum of vectors is the sum of their fingerprints, modulo `MODULUS`.
"""

import hashlib
from functools import lru_cache

import numpy as np
from numpy.typing import NDArray

MODULUS = 2**64
WHOLE = 256


def fingerprint_vector(values: NDArray[np.int64]) -> int:
    return int(values.dot(_get_coefficients(len(values)))) % MODULUS


def fingerprint_share(share: bytes, fraction: int = WHOLE) -> int:
    """Return the fingerprint of the part of `share` that a receipt with `fraction` accepts."""
    if fraction == 0:
        return 0
    # A width byte, an exponent byte for each block of 64 values, then the mantissas.
    mantissa_bytes = share[0] // 8
    block_count = (len(share) - 1) // (1 + 64 * mantissa_bytes)
    exponents = np.frombuffer(share, np.uint8, block_count, 1)
    mantissas = np.frombuffer(share, f"<i{mantissa_bytes}", -1, 1 + block_count)
    values = mantissas.astype(np.int64) << exponents.repeat(64)
    return fingerprint_vector(values if fraction == WHOLE else (values >> 8) * fraction)


@lru_cache(maxsize=4)
def _get_coefficients(count: int) -> NDArray[np.int64]:
    random_bytes = hashlib.shake_128(b"gradmesh history").digest(8 * count)
    return np.frombuffer(random_bytes, np.dtype(np.int64).newbyteorder("<")) | 1
