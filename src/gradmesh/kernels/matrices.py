"""Linear algebra with the same bits on every processor, which BLAS and LAPACK do not have."""

import numpy as np

from gradmesh.arrays import FloatVector
from gradmesh.kernels import _native


def multiply_matrices(left: FloatVector, *factors: FloatVector) -> FloatVector:
    """Return the float32 product, from left to right. A transposed view is not copied."""
    for right in factors:
        if left.shape[1] != right.shape[0]:
            raise ValueError(f"cannot multiply matrices of shapes {left.shape} and {right.shape}")
        product = np.zeros((left.shape[0], right.shape[1]), np.float32)
        if product.size:
            operands = *_convert_operand(left), *_convert_operand(right)
            _native.multiply_matrices(product, len(product), *operands)
        left = product
    return left


def sum_squares(values: FloatVector) -> float:
    return _native.sum_squares(np.ascontiguousarray(values))


def _convert_operand(matrix: FloatVector) -> tuple[FloatVector, bool]:
    is_transposed = not matrix.flags.c_contiguous and matrix.flags.f_contiguous
    return np.ascontiguousarray(matrix.T if is_transposed else matrix, np.float32), is_transposed
