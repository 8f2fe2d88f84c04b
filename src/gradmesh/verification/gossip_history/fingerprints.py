"""The checker's own share decoder and linear fingerprint.

The fingerprint of a sum of vectors is the sum of their fingerprints, modulo `MODULUS`. A
checkpoint keeps only a checksum of each retired balance, so the fingerprint is a second
implementation of that stored checksum.
"""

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
    block_count = (len(share) - 1) // (1 + 8 * share[0])
    exponents = np.frombuffer(share, np.uint8, block_count, 1)
    mantissas = np.frombuffer(share, f"<i{max(1, share[0] // 8)}", -1, 1 + block_count)
    if share[0] == 4:
        mantissas = (np.column_stack((mantissas % 16, mantissas // 16)).ravel() + 8) % 16 - 8
    values = mantissas.astype(np.int64) << exponents.repeat(64)
    return fingerprint_vector(values if fraction == WHOLE else (values >> 8) * fraction)


@lru_cache(maxsize=4)
def _get_coefficients(count: int) -> NDArray[np.int64]:
    coefficients = np.outer(_generate_odd_numbers(1, count // 64), _generate_odd_numbers(2, 64))
    return coefficients.ravel().view(np.int64)


def _generate_odd_numbers(state: int, count: int) -> NDArray[np.uint64]:
    """Return outputs of SplitMix64 with their lowest bit set."""
    numbers = []
    for _ in range(count):
        number = state = (state + 0x9E3779B97F4A7C15) % MODULUS
        for shift, multiplier in ((30, 0xBF58476D1CE4E5B9), (27, 0x94D049BB133111EB), (31, 1)):
            number = (number ^ number >> shift) * multiplier % MODULUS
        numbers.append(number | 1)
    return np.array(numbers, np.uint64)
