"""The attackers' estimate of the norm that the clip uses, from the gradients of honest workers."""

from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from gradmesh.arrays import FloatVector
from gradmesh.kernels.bands import BASIS_SIZE
from gradmesh.protocol import TensorProfile

_BAND_DAMPING = 0.01
_TENSOR_DAMPING = 0.1


def maximize_product(
    target: FloatVector, honest: FloatVector, tensors: Sequence[TensorProfile], *, is_even: bool
) -> FloatVector:
    """Return the vector that has the largest inner product with `target` for its norm.

    With `is_even`, every matrix gets the same part of that norm.
    """
    scales, groups = _split_tensors(tensors or [TensorProfile(len(target), 1)])
    honest, result = honest / scales, (target * scales).astype(np.float64)
    energies = [np.median(np.square(honest[:, i]).sum(axis=(1, 2))) + 1e-30 for i in groups]
    for indexes, energy in zip(groups, energies, strict=True):
        rows, width = honest[:, indexes].reshape(-1, indexes.shape[1]), indexes.shape[1]
        variances, basis = np.linalg.eigh((rows.T @ rows).astype(np.float64))
        if width > BASIS_SIZE:
            variances[:-BASIS_SIZE] = variances[:-BASIS_SIZE].mean()
        fractions = width * (variances + 1e-30) / (variances + 1e-30).sum() + _BAND_DAMPING
        damped = len(groups) * (energy + _TENSOR_DAMPING * np.median(energies))
        weights = 1 / (fractions * damped) + 1 / sum(energies)
        rotated = result[indexes] @ basis / weights
        if is_even:
            rotated /= np.sqrt((rotated**2 * weights).sum()) + 1e-100
        result[indexes] = rotated @ basis.T
    return result * scales


def select_correction(
    model: FloatVector, tensors: Sequence[TensorProfile], *, uses_matrices: bool
) -> FloatVector:
    """Return a vector that has a large inner product with `model` for its norm."""
    scales, groups = _split_tensors(tensors or [TensorProfile(len(model), 1)])
    correction: FloatVector = model * scales**2
    for indexes in () if uses_matrices else groups[:-1]:
        correction[indexes] = 0
    return correction


def _split_tensors(tensors: Sequence[TensorProfile]) -> tuple[FloatVector, list[NDArray[np.intp]]]:
    """Return each parameter's scale, and the indexes of each matrix and then of all vectors."""
    matrices: list[NDArray[np.intp]] = []
    vectors: list[NDArray[np.intp]] = []
    scales, start = [], 0
    for tensor in tensors:
        frequencies = np.full(tensor.row_count, tensor.frequency, np.float32)
        listed = dict(tensor.row_frequencies)
        frequencies[list(listed)] = list(listed.values())
        scales.append(np.sqrt(frequencies).repeat(tensor.width))
        indexes = start + np.arange(len(scales[-1]))[:, None]
        if not tensor.is_table and min(tensor.row_count, tensor.width) > BASIS_SIZE:
            matrices.append(indexes.reshape(-1, tensor.width))
        else:
            (matrices if tensor.is_table else vectors).append(indexes)
        start += len(indexes)
    return np.concatenate(scales), matrices + ([np.concatenate(vectors)] if vectors else [])
