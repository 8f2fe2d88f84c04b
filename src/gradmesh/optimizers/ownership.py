"""Applies `Step.owner_factors` to the table rows that only one shard trains."""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from gradmesh.arrays import FloatVector
from gradmesh.layout import ParameterLayout


@dataclass(frozen=True, slots=True)
class RowOwnership:
    """`owned_rows` has each shard's row indexes as int32. Every gradient has the penalty `l2`."""

    layout: ParameterLayout
    table_name: str
    l2: float
    owned_rows: Sequence[bytes]

    def suspend_penalty(
        self, gradient: FloatVector, parameters: FloatVector, owner_factors: Mapping[int, float]
    ) -> None:
        """Without its owner's gradient, an adaptive optimizer would soon shrink a row to zero."""
        if 0 in owner_factors.values():
            rows = self._list_rows(owner_factors, 0)
            self._get_table(gradient)[rows] -= self.l2 * self._get_table(parameters)[rows]

    def scale_update(self, update: FloatVector, owner_factors: Mapping[int, float]) -> None:
        """An adaptive optimizer would normalize a scaled gradient again."""
        for factor in set(owner_factors.values()) - {0}:
            self._get_table(update)[self._list_rows(owner_factors, factor)] *= factor

    def _list_rows(self, owner_factors: Mapping[int, float], factor: float) -> NDArray[np.int32]:
        indexes = (i for i, f in owner_factors.items() if f == factor and i < len(self.owned_rows))
        return np.frombuffer(b"".join(self.owned_rows[index] for index in indexes), "<i4")

    def _get_table(self, vector: FloatVector) -> FloatVector:
        return self.layout.split_vector(vector)[self.table_name]
