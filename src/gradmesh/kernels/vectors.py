"""Operations on float32 and float64 vectors. Each is one pass, with float64 arithmetic."""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from gradmesh.arrays import FloatVector
from gradmesh.kernels import _native

PROJECTION_SIZE = 8


class Summary(NamedTuple):
    """Statistics of a vector.

    Attributes:
        magnitude: The largest absolute value. It is not finite if any value is not.
        projection: The products with `PROJECTION_SIZE` disjoint random sign vectors. Trailing
            zeros do not change it.
    """

    magnitude: float
    squared_norm: float
    projection: NDArray[np.float64]


def summarize_vector(values: FloatVector, reference: FloatVector | None = None) -> Summary:
    """Summarize `values`, or `values - reference`."""
    magnitude, squared_norm, data = _native.summarize_vector(values, reference, PROJECTION_SIZE)
    return Summary(magnitude, squared_norm, np.frombuffer(data))


def add_difference(
    start: FloatVector,
    target: FloatVector,
    origin: FloatVector,
    weight: float,
    output: FloatVector | None = None,
) -> FloatVector:
    """Return `start + weight * (target - origin)`, in `output` or else in a new array.

    Where `target` equals `origin` and `weight` is positive, the result has the bits of `start`.
    """
    output = np.empty_like(start) if output is None else output
    _native.add_difference(output, start, target, origin, weight)
    return output
