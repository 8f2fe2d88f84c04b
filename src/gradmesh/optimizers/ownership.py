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
        """Without its owner's gradient, an adaptive optimizer would soon shrink a row to zero."""
        if len(rows := self.list_absent_rows(step)):
            gradient[rows] -= penalty_factor * self.l2 * table[rows]

    def list_absent_rows(self, step: Step) -> NDArray[np.int32]:
        indexes = (index for index in step.absent_shards if index < len(self.owned_rows))
        return np.frombuffer(b"".join(self.owned_rows[index] for index in indexes), "<i4")
