"""SOAP (arXiv:2409.11321): Adam in the eigenbases of a matrix's two gradient covariances."""

import numpy as np

from gradmesh.arrays import FloatVector
from gradmesh.optimizers.adam import AdamState, StepSettings, flush_small_values

# The cost of a step for each parameter is proportional to this. journal/root-optimizer.md
_MAX_TILE_SIZE = 128
_REFRESH_INTERVAL_STEPS = 4


def split_tiles(matrix: FloatVector) -> list[FloatVector]:
    """Return views of nearly equal size that cover `matrix`."""
    row_parts, column_parts = (-(-size // _MAX_TILE_SIZE) for size in matrix.shape)
    return [
        tile
        for rows in np.array_split(matrix, row_parts)
        for tile in np.array_split(rows, column_parts, axis=1)
    ]


class SoapState:
    """The covariances of one tile, their eigenbases, and Adam's moments in those bases."""

    def __init__(self, template: FloatVector) -> None:
        self._adam = AdamState(template)
        self._covariances = [np.zeros((size, size), template.dtype) for size in template.shape]
        self._bases = [np.eye(size, dtype=template.dtype) for size in template.shape]

    def compute_step(
        self, gradient: FloatVector, rate: float, settings: StepSettings
    ) -> FloatVector:
        for covariance, factor in zip(self._covariances, (gradient, gradient.T), strict=True):
            covariance += (1 - settings.second_decay) * (factor @ factor.T - covariance)
            flush_small_values(covariance, settings.step_count)
        if settings.step_count < 4 or settings.step_count % _REFRESH_INTERVAL_STEPS == 0:
            self._refresh_bases()
        left, right = self._bases
        return left @ self._adam.compute_step(left.T @ gradient @ right, rate, settings) @ right.T

    def _refresh_bases(self) -> None:
        bases = [np.linalg.eigh(covariance).eigenvectors for covariance in self._covariances]
        left, right = (new.T @ old for new, old in zip(bases, self._bases, strict=True))
        self._adam.first = left @ self._adam.first @ right.T
        self._adam.second = left**2 @ self._adam.second @ right.T**2
        self._bases = bases
