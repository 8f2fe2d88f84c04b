"""Folds rows into a few, and measures them within bands, with the same bits on every processor.

A fold adds each row to one of its own, with a pseudo-random sign. That is linear, and approximately
preserves inner products. A matrix has one band for each of the `BASIS_SIZE` directions in which its
rows have the most energy, and a last one for all others. Without a basis, only the last is used.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from gradmesh.kernels import _native
from gradmesh.kernels.shares import Blocks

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


class OtherRows(NamedTuple):
    """Row `i` has the target `first_target + i % target_count`."""

    first_target: int
    target_count: int
    scale: float


class FoldSums(NamedTuple):
    """The scaled rows' energy, and the unscaled ones' products with two vectors."""

    energy: float
    squared_length: float
    model_product: float


def fold_rows(fold: Floats, rows: RowMap, values: Floats) -> FoldSums:
    """Add the scaled rows of `values` to `fold`. The model is `values` too."""
    sums = np.zeros(len(FoldSums._fields))
    _native.fold_rows(fold, sums, *rows, values, values.shape[1])
    return FoldSums(*sums.tolist())


def fold_share(
    fold: Floats,
    rows: RowMap,
    width: int,
    values: range,
    blocks: Blocks,
    model: Blocks | None = None,
) -> FoldSums:
    """As `fold_rows`, for the `values` of two shares, of which the last row may be shorter."""
    sums, shares = np.zeros(len(FoldSums._fields)), (blocks.share, model.share if model else None)
    sizes = values.start, len(values), blocks.size, (model or blocks).size
    _native.fold_share(fold, sums, *rows, *shares, width, *sizes)
    return FoldSums(*sums.tolist())


def fold_table(
    fold: Floats, listed: RowMap, width: int, blocks: Blocks, indexes: Indexes, others: OtherRows
) -> FoldSums:
    """As `fold_rows`, for a share with the rows `indexes`. Those include `listed.indexes`."""
    sums = np.zeros(len(FoldSums._fields))
    _native.fold_table(fold, sums, *listed, blocks.share, indexes, width, blocks.width, *others)
    return FoldSums(*sums.tolist())


def find_basis(matrices: Floats, width: int) -> Floats:
    """Each row of `matrices` is a matrix with rows of `width`. A long one counts no more."""
    basis = np.empty(2 * BASIS_SIZE * width, np.float32)
    _native.find_basis(basis, np.ascontiguousarray(matrices), len(matrices))
    return basis


def compute_band_products(values: Floats, basis: Floats | None) -> Doubles:
    """Return each row's products with itself and with the last row, in the shape (row, 2, band)."""
    products = np.zeros((len(values), 2, BAND_COUNT))
    _native.add_band_products(basis, np.ascontiguousarray(values), products)
    # The kernel stores the product over all directions in the last band.
    products[..., -1] -= products[..., :-1].cumsum(axis=-1)[..., -1]
    return products
