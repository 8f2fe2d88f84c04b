"""The norm of the clip, in which size approximates harm. It depends only on the pushes of a round.

A bias harms most in the directions in which honest gradients are small. So half of the squared norm
measures each band of each tensor against the pushes' median there. The other half is Euclidean, and
bounds a push whatever the attackers do to those medians.
"""

import math
from collections.abc import Sequence
from functools import lru_cache
from itertools import groupby
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from gradmesh.arrays import Buffer
from gradmesh.kernels.bands import BASIS_SIZE, Segment, compute_band_products, create_segment
from gradmesh.protocol.reduce.blocks import compute_padded_size
from gradmesh.protocol.wire.settings import TensorProfile

# A band counts as having at least this much of the energy that its dimensions have on average.
_BAND_DAMPING = 0.01
# A tensor counts as having this much of a typical one's energy, also if few workers use it.
_TENSOR_DAMPING = 0.1
_TINY = 1e-60

Doubles = NDArray[np.float64]


class _Layout(NamedTuple):
    """The first `matrix_count` segments are scaled separately, and all others together.

    Attributes:
        factors: Multiplies the products of each segment.
        dimensions: The fraction of its tensor's dimensions in each band.
    """

    segments: list[Segment]
    matrix_count: int
    factors: Doubles
    dimensions: Doubles


class Products(NamedTuple):
    """Each share's products with itself, the last share and the model, and each band's scale."""

    squared_norms: Doubles
    cross_products: Doubles
    model_products: list[float]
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
    return _create_layout(tensors, parameter_count).dimensions.size


def compute_products(
    shares: list[Buffer],
    scales: Doubles,
    votes: Doubles,
    tensors: tuple[TensorProfile, ...],
    parameter_count: int,
    model_share: Buffer | None,
    reported_energies: Sequence[Sequence[float]] = (),
    job_energies: Sequence[float] = (),
) -> Products:
    """Return each share's squared norm, its product with the last, and with the model.

    Args:
        scales: Converts each share's energy to that of one worker, for the medians.
        votes: The weight of each share in the medians.
        reported_energies: Replaces the converted energies of each share for which it has any.
        job_energies: Defines the norm instead of `median_energies`, unless it is empty.
    """
    layout = _create_layout(tensors, parameter_count)
    products, model_products = compute_band_products(
        shares, model_share, compute_padded_size(parameter_count), layout.segments
    )
    products *= layout.factors
    products = _merge_vectors(products, layout.matrix_count).transpose(2, 0, 3, 1)
    np.maximum(products[0], 0, out=products[0])
    products = products.reshape(2, -1, len(shares))
    worker_energies = products[0] * scales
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
    return Products(squared_norms, cross_products, model_products, median_energies, weights.ravel())


def _merge_vectors(products: Doubles, matrix_count: int) -> Doubles:
    for vector_products in products[matrix_count + 1 :]:
        products[matrix_count] += vector_products
    return products[: matrix_count + 1]


@lru_cache(4)
def _create_layout(tensors: tuple[TensorProfile, ...], parameter_count: int) -> _Layout:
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
    return _Layout(
        [segment for segment, _ in matrices + vectors],
        len(matrices),
        np.array([factor for _, factor in matrices + vectors]).reshape(-1, 1, 1, 1),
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
