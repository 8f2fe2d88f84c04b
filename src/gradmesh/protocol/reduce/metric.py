"""The norm of the clip, in which size approximates harm.

A bias harms most in the directions in which honest gradients are small. So half of the squared norm
measures each band of each tensor against the inputs' median there. The other half is Euclidean, and
bounds a push whatever the attackers do to those medians.
"""

import math
from collections.abc import Sequence
from functools import lru_cache
from itertools import accumulate, groupby, pairwise
from typing import NamedTuple

import numpy as np

from gradmesh.arrays import Buffer
from gradmesh.kernels.bands import (
    BASIS_SIZE,
    Doubles,
    Floats,
    Segment,
    compute_band_products,
    create_segment,
    fold_segment,
)
from gradmesh.kernels.shares import FIXED_POINT_SCALE
from gradmesh.protocol.reduce.blocks import compute_padded_size
from gradmesh.protocol.wire.settings import TensorProfile

# A band counts as having at least this much of the energy that its dimensions have on average.
_BAND_DAMPING = 0.01
# A tensor counts as having this much of a typical one's energy, also if few workers use it.
_TENSOR_DAMPING = 0.1
_TINY = 1e-60
# Above every honest value. Squares of this still have a sum in float32.
_MAX_VALUE = 2.0**50


class Layout(NamedTuple):
    """The first `matrix_count` segments are scaled separately, and all others together.

    Attributes:
        factors: Multiplies the products of each segment.
        dimensions: The fraction of its tensor's dimensions in each band.
    """

    segments: list[Segment]
    matrix_count: int
    factors: Doubles
    dimensions: Doubles


class Folds(NamedTuple):
    """What the clip measures of some vectors, with a row for each, in gradient units.

    Attributes:
        values: The folds of all segments, padded to whole blocks.
        growths: The negated products with the model.
        min_energies: A vector counts as having this squared length in each band, even if its fold
            has less. For one push, that is the exact value in the segments that are folded.
    """

    values: Floats
    growths: Doubles
    min_energies: Doubles

    def scale_rows(self, factors: Doubles) -> "Folds":
        column = factors[:, None]
        values = self.values * column.astype(np.float32)
        return Folds(values, self.growths * factors, self.min_energies * (column * column))

    def select_rows(self, rows: slice) -> "Folds":
        return Folds(self.values[rows], self.growths[rows], self.min_energies[rows])


class Products(NamedTuple):
    """Each vector's products with itself and with the last one, and each band's scale."""

    squared_norms: Doubles
    cross_products: Doubles
    median_energies: Doubles
    band_weights: Doubles

    def compute_norm(self, energies: Sequence[float] | Doubles) -> float:
        """Return the norm of a vector that has `energies` in the bands."""
        return math.sqrt(math.fsum((self.band_weights * energies).tolist()))


def compute_medians(values: Doubles, votes: Doubles) -> Doubles:
    """Return the lower weighted median of each row. `votes` has one row, or one for each."""
    order, rows = values.argsort(kind="stable"), np.arange(len(values))
    sums = (votes[order] if votes.ndim == 1 else votes[rows[:, None], order]).cumsum(axis=1)
    medians: Doubles = values[rows, order[rows, (2 * sums >= sums[:, -1:]).argmax(axis=1)]]
    return medians


def count_bands(tensors: tuple[TensorProfile, ...], parameter_count: int) -> int:
    return create_layout(tensors, parameter_count).dimensions.size


def fold_shares(
    shares: Sequence[Buffer],
    units: Sequence[float],
    tensors: tuple[TensorProfile, ...],
    parameter_count: int,
    model_share: Buffer | None = None,
) -> tuple[Folds, list[Floats | None], Doubles]:
    """Return the folds of the shares times their units, each segment's basis, and their norms."""
    layout, size = create_layout(tensors, parameter_count), compute_padded_size(parameter_count)
    folds = (fold_segment(shares, model_share, size, segment) for segment in layout.segments)
    values, bases, energies, unscaled = zip(*folds, strict=True)
    fold_size = sum(part.shape[1] for part in values)
    padding = np.zeros((len(shares), compute_padded_size(fold_size) - fold_size), np.float32)
    model_products, squared_lengths = np.cumsum(unscaled, axis=0)[-1].T
    growths, scales = model_products / -FIXED_POINT_SCALE, np.array(units) / FIXED_POINT_SCALE
    result = Folds(np.hstack([*values, padding]), growths, _merge_bands(energies, layout))
    result = result.scale_rows(scales)
    result.values.clip(-_MAX_VALUE, _MAX_VALUE, out=result.values)
    return result, list(bases), np.sqrt(squared_lengths) * scales


def compute_products(
    folds: Folds,
    bases: Sequence[Floats | None],
    worker_weights: Doubles,
    votes: Doubles,
    tensors: tuple[TensorProfile, ...],
    parameter_count: int,
    reported_energies: Sequence[Sequence[float]] = (),
    job_energies: Sequence[float] = (),
) -> Products:
    """Return each row's squared norm, and its product with the last.

    Args:
        worker_weights: Divides the energy of each of the first rows, which enter the medians.
        votes: The weight of each of those in the medians.
        reported_energies: Replaces the divided energies of each row for which it has any.
        job_energies: Defines the norm instead of `median_energies`, unless it is empty.
    """
    layout = create_layout(tensors, parameter_count)
    stops = list(accumulate(len(segment.chunks[0].signs) for segment in layout.segments))
    parts = (folds.values[:, start:stop] for start, stop in pairwise([0, *stops]))
    products = _merge_bands(list(map(compute_band_products, parts, bases)), layout).transpose(
        1, 2, 0
    )
    np.maximum(products[0], folds.min_energies.T, out=products[0])
    worker_energies = products[0, :, : len(votes)] / worker_weights
    for index, reported in enumerate(reported_energies):
        if reported:
            worker_energies[:, index] = reported
    median_energies = compute_medians(worker_energies, votes)
    medians = np.reshape(job_energies or median_energies, layout.dimensions.shape) + _TINY
    energies = medians.cumsum(axis=1)[:, -1:]
    damped = energies + _TENSOR_DAMPING * sorted(energies.ravel().tolist())[len(energies) // 2]
    fractions = medians / energies + _BAND_DAMPING * layout.dimensions
    weights = layout.dimensions / (fractions * damped * len(energies))
    weights += 1 / math.fsum(energies.ravel().tolist())
    squared_norms, cross_products = (products * weights.reshape(-1, 1)).cumsum(axis=1)[:, -1]
    return Products(squared_norms, cross_products, median_energies, weights.ravel())


def _merge_bands(segment_products: Sequence[Doubles], layout: Layout) -> Doubles:
    """Return one array whose last axis has the bands of each matrix, then those of all vectors."""
    products = np.stack(segment_products, axis=-2) * layout.factors
    for index in range(layout.matrix_count + 1, len(layout.segments)):
        products[..., layout.matrix_count, :] += products[..., index, :]
    return products[..., : layout.matrix_count + 1, :].reshape(*products.shape[:-2], -1)


@lru_cache(4)
def create_layout(tensors: tuple[TensorProfile, ...], parameter_count: int) -> Layout:
    matrices: list[tuple[Segment, float]] = []
    vectors: list[tuple[Segment, float]] = []
    start = 0
    for tensor in _join_vectors(tensors or (TensorProfile(parameter_count, 1),)):
        shape, has_basis = (tensor.row_count, tensor.width), _has_basis(tensor)
        scales = {row: math.sqrt(tensor.frequency / f) for row, f in tensor.row_frequencies}
        segment = create_segment(start, shape, scales, has_basis=has_basis)
        group = matrices if has_basis or tensor.is_table else vectors
        group.append((segment, 1 / tensor.frequency))
        start += math.prod(shape)
    widths = [segment.width for segment, _ in matrices + vectors[:1]]
    fractions = [1 / width if width else 0.0 for width in widths]
    return Layout(
        [segment for segment, _ in matrices + vectors],
        len(matrices),
        np.array([factor for _, factor in matrices + vectors]).reshape(-1, 1),
        np.array([[*[fraction] * BASIS_SIZE, 1 - BASIS_SIZE * fraction] for fraction in fractions]),
    )


def _join_vectors(tensors: tuple[TensorProfile, ...]) -> list[TensorProfile]:
    """Drop empty tensors, and join adjacent unscaled vectors, which saves calls of the kernels."""
    joined: list[TensorProfile] = []
    for is_separate, group in groupby(
        (tensor for tensor in tensors if tensor.row_count * tensor.width),
        lambda tensor: tensor.is_table or _has_basis(tensor) or bool(tensor.row_frequencies),
    ):
        parts = list(group)
        size = sum(part.row_count * part.width for part in parts)
        joined += parts if is_separate else [TensorProfile(size, 1)]
    return joined


def _has_basis(tensor: TensorProfile) -> bool:
    return not tensor.is_table and min(tensor.row_count, tensor.width) > BASIS_SIZE
