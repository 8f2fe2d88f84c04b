"""Pseudo-random integers that are identical on every machine and in every NumPy release."""

import numpy as np
from numpy.typing import NDArray

MASK_64 = 2**64 - 1


def generate_integers(seed: int, count: int) -> NDArray[np.uint64]:
    """Return the first `count` outputs of the SplitMix64 generator started at `seed`."""
    values: NDArray[np.uint64] = np.arange(1, count + 1, dtype=np.uint64)
    values *= np.uint64(0x9E3779B97F4A7C15)
    return mix_integers(values + np.uint64(seed & MASK_64))


def mix_integers(values: NDArray[np.uint64]) -> NDArray[np.uint64]:
    """Apply the output function of SplitMix64, which is a bijection."""
    values = (values ^ (values >> np.uint64(30))) * np.uint64(0xBF58476D1CE4E5B9)
    values = (values ^ (values >> np.uint64(27))) * np.uint64(0x94D049BB133111EB)
    values ^= values >> np.uint64(31)
    return values
