"""Protects the table rows that only an absent shard trains."""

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

    def suspend_penalty(
        self, gradient: FloatVector, table: FloatVector, step: Step, penalty_factor: float
    ) -> None:
        """Give each row's penalty the weight of its owner's gradient.

        An adaptive optimizer would otherwise soon shrink the row to zero during an absence, and
        overfit it during a repayment.
        """
        if len(rows := self.list_absent_rows(step)):
            gradient[rows] -= penalty_factor * self.l2 * table[rows]
        for index, weight_factor in step.shard_factors.items():
            rows = self._list_rows([index])
            gradient[rows] += (weight_factor - 1) * penalty_factor * self.l2 * table[rows]

    def list_absent_rows(self, step: Step) -> NDArray[np.int32]:
        return self._list_rows(step.absent_shards)

    def _list_rows(self, shard_indexes: Sequence[int]) -> NDArray[np.int32]:
        indexes = (index for index in shard_indexes if index < len(self.owned_rows))
        return np.frombuffer(b"".join(self.owned_rows[index] for index in indexes), "<i4")
