"""The norm of the clip, in which size approximates harm.

A bias harms most where honest gradients are small. So half of the squared norm measures each band
of each tensor against the inputs' median there. The other half is Euclidean, and bounds a push
whatever the attackers do to those medians.
"""

import math
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from gradmesh.kernels.folds import BASIS_SIZE, Doubles, Floats, compute_band_products, find_basis
from gradmesh.protocol.reduce.fold_layout import FoldLayout

# A band counts as having at least this much of the energy that its dimensions have on average.
_BAND_DAMPING = 0.01
# A group counts as having this much of a typical one's energy, also if few workers use it.
_GROUP_DAMPING = 0.1
_TINY = 1e-60


class Folds(NamedTuple):
    """Has a row for each of some `Fold`s, or for each of their averages.

    Attributes:
        min_energies: A row counts as having this squared length in each band, even if its values
            have less. That bounds a bias which cancels in the fold.
    """

    values: Floats
    growths: Doubles
    min_energies: Doubles

    def scale_rows(self, factors: Doubles) -> "Folds":
        column = factors[:, None]
        values = self.values * column.astype(np.float32)
        return Folds(values, self.growths * factors, self.min_energies * (column * column))


class Norm(NamedTuple):
    """Multiplies the energy of each band by its weight, which follows from some medians."""

    weights: Doubles

    def add_bands(self, products: Doubles) -> Doubles:
        """Return the weighted sum of each row. `cumsum` adds in one order on every processor."""
        return (products * self.weights).cumsum(axis=-1)[..., -1]

    def compute_length(self, energies: Sequence[float] | Doubles) -> float:
        return math.sqrt(math.fsum((self.weights * energies).tolist()))


def compute_medians(values: Doubles, votes: Doubles) -> Doubles:
    """Return the lower weighted median of each row."""
    order, rows = values.argsort(kind="stable"), np.arange(len(values))
    sums = votes[order].cumsum(axis=1)
    medians: Doubles = values[rows, order[rows, (2 * sums >= sums[:, -1:]).argmax(axis=1)]]
    return medians


def compute_products(folds: Folds, pushes: Floats, layout: FoldLayout) -> tuple[Doubles, Doubles]:
    """Return each row's energy in each band, and its product with the last row there.

    `pushes` determine the directions of the bands.
    """
    bases = (find_basis(pushes[:, part], width) if width else None for part, width in layout.groups)
    parts = (folds.values[:, group.values] for group in layout.groups)
    products = np.concatenate(list(map(compute_band_products, parts, bases)), axis=2)
    return np.maximum(products[:, 0], folds.min_energies), products[:, 1]


def create_norm(median_energies: Sequence[float] | Doubles, layout: FoldLayout) -> Norm:
    shares = [1 / group.width if group.width else 0.0 for group in layout.groups]
    dimensions = np.array([[*[share] * BASIS_SIZE, 1 - BASIS_SIZE * share] for share in shares])
    medians = np.reshape(median_energies, dimensions.shape) + _TINY
    energies = medians.cumsum(axis=1)[:, -1:]
    damped = energies + _GROUP_DAMPING * sorted(energies.ravel().tolist())[len(energies) // 2]
    fractions = medians / energies + _BAND_DAMPING * dimensions
    weights = dimensions / (fractions * damped * len(energies))
    return Norm(weights.ravel() + 1 / math.fsum(energies.ravel().tolist()))
