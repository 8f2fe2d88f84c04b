"""Folds rows into a few, and measures them within bands, with the same bits on every processor.

A fold adds each row to one of its own, with a pseudo-random sign. That is linear, and approximately
preserves inner products. A matrix has one band for each of the `BASIS_SIZE` directions in which its
rows have the most energy, and a last one for all others. Without a basis, only the last is used.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from gradmesh.arrays import Buffer
from gradmesh.kernels import _native

BASIS_SIZE = 4
BAND_COUNT = BASIS_SIZE + 1

Floats = NDArray[np.float32]
Doubles = NDArray[np.float64]
Indexes = NDArray[np.int64]


class RowMap(NamedTuple):
    """For each of the ascending `indexes` of a tensor's rows: its row in the fold, and a factor."""

    indexes: Indexes
    targets: Indexes
    scales: Floats


def decode_range(output: Floats, share: Buffer, size: int, start: int) -> None:
    """Fill `output` with the values from `start` on, of a share that has `size`."""
    _native.decode_range(output, share, size, start)


def fold_rows(
    fold: Floats, products: Doubles, values: Floats, rows: RowMap, basis: Floats | None = None
) -> None:
    """Add the scaled rows of `values` to `fold`, and their energies to `products`.

    `separate_last_band` turns the latter into those of the bands.
    """
    _native.fold_rows(fold, products, values, *rows, basis, values.shape[1])


def multiply_pair(values: Floats, other: Floats) -> tuple[float, float]:
    """Return the products of `values` with themselves and with `other`."""
    return _native.multiply_pair(values, other)


def find_basis(matrices: Floats, width: int) -> Floats:
    """Each row of `matrices` is a matrix with rows of `width`. A long one counts no more."""
    basis = np.empty(2 * BASIS_SIZE * width, np.float32)
    _native.find_basis(basis, np.ascontiguousarray(matrices), len(matrices))
    return basis


def compute_band_products(values: Floats, basis: Floats | None) -> Doubles:
    """Return each row's products with itself and with the last row, in the shape (row, 2, band)."""
    products = np.zeros((len(values), 2, BAND_COUNT))
    _native.add_band_products(basis, np.ascontiguousarray(values), products)
    return separate_last_band(products)


def separate_last_band(products: Doubles) -> Doubles:
    """The kernels store the product over all directions there."""
    products[..., -1] -= products[..., :-1].cumsum(axis=-1)[..., -1]
    return products
