"""Operations on float32 and float64 vectors."""

from gradmesh.arrays import FloatVector
from gradmesh.kernels import _native


def compute_magnitude(values: FloatVector) -> float:
    """Return the largest absolute value. It is not finite if any value is not."""
    return _native.scan_vector(values)
