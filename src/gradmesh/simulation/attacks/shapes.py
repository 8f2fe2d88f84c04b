"""The attackers' copy of the clip's fold and norm, for vectors with a value for each parameter."""

import math
from typing import NamedTuple

import numpy as np

from gradmesh.arrays import FloatVector
from gradmesh.kernels.folds import BAND_COUNT, BASIS_SIZE, Doubles, Floats, Indexes, fold_rows
from gradmesh.protocol.reduce.context import RoundContext
from gradmesh.protocol.reduce.fold_layout import FoldLayout, get_fold_layout
from gradmesh.protocol.reduce.metric import create_norm


class Bands(NamedTuple):
    """The parameters of one group, as rows, with the directions and the weights of its bands."""

    indexes: Indexes
    basis: Doubles
    weights: Doubles

    def compute_energies(self, scaled: FloatVector) -> Doubles:
        rows = scaled[self.indexes].astype(float)
        energies = np.square(rows @ self.basis).sum(axis=0)
        return np.append(energies, np.square(rows).sum() - energies.sum())


class FoldMap(NamedTuple):
    """For each parameter: its index in the fold, its signed factor and its group.

    Attributes:
        model_indexes: The parameter of each value in `Calibration.model_share`.
    """

    targets: Indexes
    factors: Floats
    groups: Indexes
    model_indexes: Indexes
    layout: FoldLayout

    def estimate_bands(self, honest: FloatVector) -> list[Bands]:
        scaled, groups = honest * self.factors, []
        for number, (_, width) in enumerate(self.layout.groups):
            indexes = np.flatnonzero(self.groups == number).reshape(-1, width or 1)
            basis = np.zeros((1, BASIS_SIZE))
            if width:
                rows = scaled[:, indexes].reshape(-1, width)
                basis = np.linalg.eigh((rows.T @ rows).astype(float))[1][:, :-BAND_COUNT:-1]
            groups.append(Bands(indexes, basis, np.ones(BAND_COUNT)))
        medians = [np.median(list(map(g.compute_energies, scaled)), axis=0) for g in groups]
        weights = create_norm(np.ravel(medians), self.layout).weights.reshape(-1, BAND_COUNT)
        return [group._replace(weights=row) for group, row in zip(groups, weights, strict=True)]

    def compute_length(self, values: FloatVector, groups: list[Bands]) -> float:
        return math.sqrt(sum(g.compute_energies(values * self.factors) @ g.weights for g in groups))

    def maximize_product(
        self, target: FloatVector, honest: FloatVector, *, is_even: bool
    ) -> FloatVector:
        """Return the vector that has the largest inner product with `target` for its norm.

        With `is_even`, every group gets the same part of that norm.
        """
        result: FloatVector = (target / self.factors).astype(float)
        for group in self.estimate_bands(honest):
            indexes, basis, weights = group
            excesses = result[indexes] @ basis * (1 / weights[:-1] - 1 / weights[-1])
            result[indexes] = result[indexes] / weights[-1] + excesses @ basis.T
            if is_even:
                result[indexes] /= math.sqrt(abs(group.compute_energies(result) @ weights)) + 1e-100
        return result / self.factors

    def remove_fold(self, values: FloatVector, factor: float) -> FloatVector:
        """Remove what the fold shows of the values that share it, and multiply the rest."""
        counts = np.bincount(self.targets)[self.targets]
        shown = np.bincount(self.targets, values * self.factors)[self.targets] / self.factors
        return np.where(counts > 1, factor * (values - shown / counts), values)


def create_fold_map(context: RoundContext, worker: int) -> FoldMap:
    layout, parameters = get_fold_layout(context), np.arange(context.parameter_count)
    dense = np.concatenate([parameters[part] for part in context.layout.dense_slices])
    targets, groups = np.zeros((2, len(parameters)), np.int64)
    factors, model_parts = np.zeros(len(parameters), np.float32), [dense]
    for segment, offset, group, _ in layout.parts:
        size, width, indexes = segment.size, segment.width, dense[segment.start :]
        if segment.table_number is not None:
            indexes = parameters[context.layout.tables[segment.table_number].start :]
            model_parts.append(indexes[:size].reshape(-1, width)[segment.frequent_rows].ravel())
        rows = segment.map_rows(np.arange(-(-size // width))).scale_rows(worker)
        indexes = indexes[:size]
        signed = np.zeros((len(rows.indexes), width), np.float32)
        fold_rows(signed, rows._replace(targets=rows.indexes), signed + 1)
        targets[indexes] = (offset + width * rows.targets[:, None] + np.arange(width)).ravel()[
            :size
        ]
        factors[indexes], groups[indexes] = signed.ravel()[:size], group
    return FoldMap(targets, factors, groups, np.concatenate(model_parts), layout)
