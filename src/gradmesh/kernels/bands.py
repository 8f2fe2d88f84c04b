"""Folds encoded shares, and measures them within bands, with the same bits on every processor.

A matrix has one band for each of the `BASIS_SIZE` directions in which its rows have the most
energy, and one for all other directions. Its fold is the sum of its chunks, with a pseudo-random
sign for each row. That is linear, and approximately preserves the inner products in each band.
"""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from gradmesh.arrays import Buffer
from gradmesh.kernels import _native
from gradmesh.kernels.hashing import generate_integers

BASIS_SIZE = 4
# This many values of two dozen shares fit in a core's cache.
_CHUNK_SIZE = 1 << 13
_MIN_CHUNK_ROWS = 32

Floats = NDArray[np.float32]
Doubles = NDArray[np.float64]


class Chunk(NamedTuple):
    """Whole rows of a segment. Its values at `scaled_offsets` are multiplied by `scales`."""

    start: int
    signs: Floats
    scaled_offsets: NDArray[np.int64]
    scales: Floats


class Segment(NamedTuple):
    """A range of the vector. With a `width` of 0, only its last band is used."""

    chunks: list[Chunk]
    width: int


class Fold(NamedTuple):
    """One segment of several shares, with a row for each, in fixed-point units.

    Attributes:
        energies: The squared length in each band before folding. It is 0 for a single chunk.
        unscaled_products: Those of each share with the model, and with itself.
    """

    values: Floats
    basis: Floats | None
    energies: Doubles
    unscaled_products: Doubles


def create_segment(
    start: int, shape: tuple[int, int], row_scales: dict[int, float], *, has_basis: bool
) -> Segment:
    (row_count, width), chunks = shape, []
    rows = np.array(sorted(row_scales), np.int64)
    scales = np.array([row_scales[row] for row in rows.tolist()], np.float32).repeat(width)
    offsets = (rows[:, None] * width + np.arange(width)).ravel()
    chunk_rows = min(row_count, max(_MIN_CHUNK_ROWS, _CHUNK_SIZE // width))
    size, chunk_size = row_count * width, chunk_rows * width
    # Each chunk takes a window of one sequence, which has the negation of each window too.
    signs = np.where(generate_integers(0, chunk_rows) & 1, 1, -1).astype(np.float32)
    signs = np.concatenate([signs, -signs, signs]).repeat(width)
    windows = generate_integers(1, -(-row_count // chunk_rows)) % (2 * chunk_rows) * width
    for offset, window in zip(range(0, size, chunk_size), windows.tolist(), strict=True):
        inner = slice(*offsets.searchsorted([offset, offset + chunk_size]))
        own_signs = signs[window : window + min(chunk_size, size - offset)]
        chunks.append(Chunk(start + offset, own_signs, offsets[inner] - offset, scales[inner]))
    return Segment(chunks, width * has_basis)


def fold_segment(
    shares: Sequence[Buffer], model_share: Buffer | None, padded_size: int, segment: Segment
) -> Fold:
    """Read each share once. The first chunk determines the directions of the bands."""
    count, (first, *others) = len(shares), segment.chunks
    folded, workspace = np.empty((2, count, len(first.signs)), np.float32)
    unscaled_products, products = np.zeros((count, 2)), np.zeros((count, 2, BASIS_SIZE + 1))

    def decode_chunk(values: Floats, chunk: Chunk) -> None:
        start, signs, offsets, scales = chunk
        model = np.zeros_like(signs)
        if model_share:
            unscaled = offsets[:0], scales[:0]
            _native.decode_floats(model, model_share, padded_size, start, *unscaled, model)
        unscaled_products[:] += [
            _native.decode_floats(row, share, padded_size, start, offsets, scales, model)
            for row, share in zip(values, shares, strict=True)
        ]

    decode_chunk(folded, first)
    basis = None
    if segment.width:
        basis = np.empty(2 * BASIS_SIZE * segment.width, np.float32)
        _native.find_basis(basis, folded, count)
    if others:
        _native.add_band_products(basis, folded, products)
        folded *= first.signs
    for chunk in others:
        size = len(chunk.signs)
        values = workspace.ravel()[: count * size].reshape(count, size)
        decode_chunk(values, chunk)
        _native.add_band_products(basis, values, products)
        values *= chunk.signs
        folded[:, :size] += values
    return Fold(folded, basis, _separate_last_band(products)[:, 0], unscaled_products)


def compute_band_products(values: Floats, basis: Floats | None) -> Doubles:
    """Return each row's products with itself and with the last row, in the shape (row, 2, band)."""
    products = np.zeros((len(values), 2, BASIS_SIZE + 1))
    _native.add_band_products(basis, np.ascontiguousarray(values), products)
    return _separate_last_band(products)


def decode_floats(output: Floats, share: Buffer) -> None:
    """Store all values of `share` in `output`, in fixed-point units."""
    _native.decode_floats(output, share, len(output), 0, np.zeros(0, np.int64), output[:0], output)


def _separate_last_band(products: Doubles) -> Doubles:
    """The kernel stores the product over all directions there."""
    products[..., -1] -= products[..., :-1].cumsum(axis=-1)[..., -1]
    return products
