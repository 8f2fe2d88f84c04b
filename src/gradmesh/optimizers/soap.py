"""SOAP (arXiv:2409.11321): Adam in the eigenbases of a matrix's two gradient covariances."""

import numpy as np

from gradmesh.arrays import FloatVector
from gradmesh.kernels.matrices import decompose_symmetric, multiply_matrices
from gradmesh.optimizers.moments import Adam, StepSettings

# The cost of a step for each parameter is proportional to this. journal/root-optimizer.md
_MAX_TILE_SIZE = 128
_REFRESH_INTERVAL_STEPS = 8
_INITIAL_REFRESH_COUNT = 3


def split_tiles(matrix: FloatVector) -> list[FloatVector]:
    """Return views of nearly equal size that cover `matrix`."""
    row_parts, column_parts = (-(-size // _MAX_TILE_SIZE) for size in matrix.shape)
    return [
        tile
        for rows in np.array_split(matrix, row_parts)
        for tile in np.array_split(rows, column_parts, axis=1)
    ]


class Soap:
    """The covariances of one tile, their eigenvectors as rows, and Adam's rotated moments."""

    def __init__(self, shape: tuple[int, ...], mean_square: float) -> None:
        self._adam = Adam(shape, mean_square)
        self._covariances = [np.zeros((size, size), np.float32) for size in shape]
        self._bases = [np.eye(size, dtype=np.float32) for size in shape]
        self.arrays: list[FloatVector] = [*self._adam.arrays, *self._covariances, *self._bases]

    def compute_step(self, gradient: FloatVector, settings: StepSettings) -> FloatVector:
        gradient = np.ascontiguousarray(gradient)
        for covariance, factor in zip(self._covariances, (gradient, gradient.T), strict=True):
            product = multiply_matrices(factor, factor.T)
            covariance += (1 - settings.second_decay) * (product - covariance)
        is_initial = settings.step_count <= _INITIAL_REFRESH_COUNT
        if is_initial or settings.phase % _REFRESH_INTERVAL_STEPS == 0:
            self._refresh_bases()
        left, right = self._bases
        step = self._adam.compute_step(multiply_matrices(left, gradient, right.T), settings)
        return multiply_matrices(left.T, step, right)

    def _refresh_bases(self) -> None:
        rotations = []
        for covariance, basis in zip(self._covariances, self._bases, strict=True):
            eigenvectors = decompose_symmetric(covariance)[1]
            rotations.append(multiply_matrices(eigenvectors, basis.T))
            basis[:] = eigenvectors
        (left, right), (first, second) = rotations, self._adam.arrays
        first[:] = multiply_matrices(left, first, right.T)
        second[:] = multiply_matrices(left * left, second, (right * right).T)
