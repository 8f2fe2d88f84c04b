"""The change of a model in one round, in 8 bits a value.

Encoding: for each block of 64 values, an exponent byte and 64 signed mantissas. A value that did
not change keeps its bits.
"""

import numpy as np

from gradmesh.arrays import Buffer, FloatVector
from gradmesh.kernels import _native


def encode_delta(target: FloatVector, base: FloatVector) -> tuple[bytes, FloatVector]:
    """Return the delta from `base` toward `target`, and the exact result of applying it."""
    rounded = np.empty_like(base)
    return _native.encode_delta(rounded, target, base), rounded


def apply_delta(values: FloatVector, delta: Buffer) -> None:
    _native.apply_delta(values, delta)
