"""Inner products of encoded shares within bands, with the same bits on every processor.

A matrix has one band for each of the `BASIS_SIZE` directions in which its rows have the most
energy, and one for all other directions.
"""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from gradmesh.arrays import Buffer
from gradmesh.kernels import _native

BASIS_SIZE = 4
# This many values of two dozen shares fit in a core's cache.
_CHUNK_SIZE = 1 << 13


class Chunk(NamedTuple):
    """Whole rows of a segment. Its values at `scaled_offsets` are multiplied by `scales`."""

    start: int
    size: int
    scaled_offsets: NDArray[np.int64]
    scales: NDArray[np.float32]


class Segment(NamedTuple):
    """A range of the vector. With a `width` of 0, only its last band is used."""

    chunks: list[Chunk]
    width: int


def create_segment(
    start: int, shape: tuple[int, int], row_scales: dict[int, float], *, has_basis: bool
) -> Segment:
    (row_count, width), chunks = shape, []
    rows = np.array(sorted(row_scales), np.int64)
    scales = np.array([row_scales[row] for row in rows.tolist()], np.float32).repeat(width)
    offsets = (rows[:, None] * width + np.arange(width)).ravel()
    size, chunk_size = row_count * width, max(1, _CHUNK_SIZE // width) * width
    for offset in range(0, size, chunk_size):
        inner = slice(*offsets.searchsorted([offset, offset + chunk_size]))
        length = min(chunk_size, size - offset)
        chunks.append(Chunk(start + offset, length, offsets[inner] - offset, scales[inner]))
    return Segment(chunks, width * has_basis)


def compute_band_products(
    shares: Sequence[Buffer],
    model_share: Buffer | None,
    padded_size: int,
    segments: Sequence[Segment],
) -> tuple[NDArray[np.float64], list[float]]:
    """Return each share's products with itself and with the last share, in fixed-point units.

    The shape is (segment, share, 2, band). A segment's first chunk determines its directions. The
    second result has each share's unscaled product with `model_share`.
    """
    count = len(shares)
    model_products = [0.0] * count
    products = np.zeros((len(segments), count, 2, BASIS_SIZE + 1))
    for sums, (chunks, width) in zip(products, segments, strict=True):
        workspace, basis = np.empty(count * chunks[0].size, np.float32), None
        for start, size, scaled_offsets, scales in chunks:
            values = workspace[: count * size].reshape(count, size)
            part = np.zeros(size, np.float32)
            if model_share:
                unscaled = scaled_offsets[:0], scales[:0]
                _native.decode_floats(part, model_share, padded_size, start, *unscaled, part)
            for index, row in enumerate(values):
                model_products[index] += _native.decode_floats(
                    row, shares[index], padded_size, start, scaled_offsets, scales, part
                )
            if width and basis is None:
                basis = np.empty(2 * BASIS_SIZE * width, np.float32)
                _native.find_basis(basis, values, count)
            _native.add_band_products(basis, values, sums)
    for band in range(BASIS_SIZE):
        products[..., -1] -= products[..., band]
    return products, model_products
