"""The checker's own share decoder, and linear summaries of vectors."""

from functools import lru_cache

import numpy as np
from numpy.typing import NDArray

from gradmesh.arrays import Buffer
from gradmesh.verification.history.formats import Fields, Vector

MODULUS = 2**64
_BLOCK_SIZE = 64
_FRACTION_BITS = 36


class Fingerprint(Fields, frozen=True):
    """The default is that of a zero vector.

    Attributes:
        checksum: A second implementation of the checksum in a leader's log. It is linear modulo
            `MODULUS`.
        block_sum: The sum of the vector's blocks, each with a fixed random sign, as float64.
        resolution: The sum of the blocks' units, which bounds the rounding error of `block_sum`.
    """

    checksum: int = 0
    block_sum: bytes = bytes(8 * _BLOCK_SIZE)
    resolution: float = 0.0
    block_count: int = 0


def split_share(share: Buffer) -> tuple[NDArray[np.int64], NDArray[np.int64]]:
    """Return the mantissas, with a row for each block, and the unit of each block."""
    # A width byte, an exponent byte for each block, then the mantissas.
    block_count = (len(share) - 1) // (1 + 8 * share[0])
    exponents = np.frombuffer(share, np.uint8, block_count, 1)
    mantissas = np.frombuffer(share, f"<i{max(1, share[0] // 8)}", -1, 1 + block_count)
    if share[0] == 4:
        mantissas = (np.column_stack((mantissas % 16, mantissas // 16)).ravel() + 8) % 16 - 8
    return mantissas.astype(np.int64).reshape(-1, _BLOCK_SIZE), 1 << exponents.astype(np.int64)


def decode_values(vector: Vector, count: int) -> NDArray[np.float64]:
    mantissas, units = split_share(vector.share)
    values: NDArray[np.float64] = (
        mantissas * units[:, None] * 2.0 ** (vector.shift - _FRACTION_BITS)
    )
    return values.ravel()[:count]


def fingerprint_vector(vector: Vector | None) -> Fingerprint:
    if vector is None:
        return Fingerprint()
    mantissas, units = split_share(vector.share)
    scales = units * 2.0**vector.shift
    units <<= vector.shift
    block_checksums = mantissas.dot(generate_odd_numbers(2, _BLOCK_SIZE)) * units
    checksum = int(block_checksums.dot(generate_odd_numbers(1, len(units)))) % MODULUS
    block_sum = (scales * _generate_signs(3, len(units))).dot(mantissas)
    return Fingerprint(checksum, block_sum.tobytes(), float(scales.sum()), len(units))


def _generate_signs(state: int, count: int) -> NDArray[np.float64]:
    return np.where(generate_odd_numbers(state, count) < 0, 1.0, -1.0)


@lru_cache(maxsize=8)
def generate_odd_numbers(state: int, count: int) -> NDArray[np.int64]:
    """Return outputs of SplitMix64 with their lowest bit set."""
    numbers = []
    for _ in range(count):
        number = state = (state + 0x9E3779B97F4A7C15) % MODULUS
        for shift, multiplier in ((30, 0xBF58476D1CE4E5B9), (27, 0x94D049BB133111EB), (31, 1)):
            number = (number ^ number >> shift) * multiplier % MODULUS
        numbers.append(number | 1)
    return np.array(numbers, np.uint64).view(np.int64)
