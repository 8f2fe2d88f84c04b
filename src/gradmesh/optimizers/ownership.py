"""Applies `Step.owner_factors` to the table rows that only one shard trains."""

from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from gradmesh.arrays import FloatVector
from gradmesh.protocol import Step


@dataclass(frozen=True, slots=True)
class RowOwnership:
    """`owned_rows` has each shard's row indexes as int32. Every gradient has the penalty `l2`."""

    table_name: str
    l2: float
    owned_rows: Sequence[bytes]

    def suspend_penalty(self, gradient: FloatVector, table: FloatVector, step: Step) -> None:
        """Without its owner's gradient, an adaptive optimizer would soon shrink a row to zero."""
        if len(rows := self.list_absent_rows(step)):
            gradient[rows] -= self.l2 * table[rows]

    def scale_update(self, update: FloatVector, step: Step) -> None:
        """An adaptive optimizer would normalize a scaled gradient again."""
        for factor in set(step.owner_factors.values()) - {0}:
            update[self._list_rows(step, factor)] *= factor

    def list_absent_rows(self, step: Step) -> NDArray[np.int32]:
        return self._list_rows(step, 0)

    def _list_rows(self, step: Step, factor: float) -> NDArray[np.int32]:
        factors = step.owner_factors.items()
        indexes = (i for i, f in factors if f == factor and i < len(self.owned_rows))
        return np.frombuffer(b"".join(self.owned_rows[index] for index in indexes), "<i4")
