"""Applies `Step.owner_factors` to the table rows that only one shard trains."""

from collections.abc import Mapping
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from gradmesh.arrays import FloatVector
from gradmesh.layout import ParameterLayout


@dataclass(frozen=True, slots=True)
class RowOwnership:
    """`owned_rows` has the rows of the table by owner. Every gradient includes the penalty `l2`."""

    layout: ParameterLayout
    table_name: str
    l2: float
    owned_rows: Mapping[int, NDArray[np.int32]]

    def suspend_penalty(
        self, gradient: FloatVector, parameters: FloatVector, owner_factors: Mapping[int, float]
    ) -> None:
        """Without its owner's gradient, an adaptive optimizer would soon shrink a row to zero."""
        for index, factor in owner_factors.items():
            if not factor and (rows := self.owned_rows.get(index)) is not None:
                self._get_table(gradient)[rows] -= self.l2 * self._get_table(parameters)[rows]

    def scale_update(self, update: FloatVector, owner_factors: Mapping[int, float]) -> None:
        """An adaptive optimizer would normalize a scaled gradient again."""
        for index, factor in owner_factors.items():
            if factor and (rows := self.owned_rows.get(index)) is not None:
                self._get_table(update)[rows] *= factor

    def _get_table(self, vector: FloatVector) -> FloatVector:
        return self.layout.split_vector(vector)[self.table_name]
