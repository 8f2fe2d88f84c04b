"""SOAP (arXiv:2409.11321): Adam in the eigenbases of a matrix's two gradient covariances."""

from collections.abc import Iterable, Mapping

import numpy as np

from gradmesh.arrays import FloatVector
from gradmesh.kernels.matrices import decompose_symmetric, multiply_matrices
from gradmesh.optimizers.moments import Adam, StepSettings

# The cost of a step for each parameter is proportional to this. journal/root-optimizer.md
_MAX_TILE_SIZE = 128
# Up to this ratio of its sides, a tile's bases have at most 6 values for each parameter.
_MAX_ASPECT_RATIO = 5
# A small model may have this many more.
_SPARE_BASIS_VALUES = 1 << 23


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

    max_aspect_ratio = _MAX_TILE_SIZE

    def __init__(self, shape: tuple[int, ...]) -> None:
        self._adam = Adam(shape)
        self._bases: dict[int, FloatVector] = {
            axis: np.eye(size, dtype=np.float32)
            for axis, size in enumerate(shape)
            if size <= self.max_aspect_ratio * min(shape)
        }
        self._covariances = {axis: np.zeros_like(basis) for axis, basis in self._bases.items()}
        self.arrays = [*self._adam.arrays, *self._covariances.values(), *self._bases.values()]

    def compute_step(self, gradient: FloatVector, settings: StepSettings) -> FloatVector:
        gradient = np.ascontiguousarray(gradient)
        for axis, covariance in self._covariances.items():
            factor = gradient.T if axis else gradient
            product = multiply_matrices(factor, factor.T)
            covariance += (1 - settings.second_decay) * (product - covariance)
        # In an outdated basis, the strongest direction leaks into all others, and its step grows.
        self._refresh_bases()
        step = self._adam.compute_step(_transform_axes(gradient, self._bases), settings)
        return _transform_axes(step, {axis: basis.T for axis, basis in self._bases.items()})

    def _refresh_bases(self) -> None:
        rotations = {}
        for axis, basis in self._bases.items():
            eigenvectors = decompose_symmetric(self._covariances[axis])[1]
            rotations[axis] = multiply_matrices(eigenvectors, basis.T)
            basis[:] = eigenvectors
        first, second = self._adam.arrays
        first[:] = _transform_axes(first, rotations)
        squares = {axis: rotation * rotation for axis, rotation in rotations.items()}
        second[:] = _transform_axes(second, squares)


class CompactSoap(Soap):
    """Does not rotate the long side of a narrow tile, whose basis is far larger than the tile."""

    max_aspect_ratio = _MAX_ASPECT_RATIO


def select_soap_rule(shapes: Iterable[tuple[int, int]], parameter_count: int) -> type[Soap]:
    """Return `Soap`, which converges faster, unless its state for `shapes` is too large."""
    tiles = (tile for shape in shapes for tile in split_tiles(np.broadcast_to(0.0, shape)))
    value_count = sum(size * size for tile in tiles for size in tile.shape)
    max_value_count = (_MAX_ASPECT_RATIO + 1) * parameter_count + _SPARE_BASIS_VALUES
    return Soap if value_count <= max_value_count else CompactSoap


def _transform_axes(tile: FloatVector, matrices: Mapping[int, FloatVector]) -> FloatVector:
    """Apply each of `matrices` along its axis of `tile`."""
    for axis, matrix in matrices.items():
        tile = multiply_matrices(tile, matrix.T) if axis else multiply_matrices(matrix, tile)
    return tile
