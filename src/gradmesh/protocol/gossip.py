"""A table with one row for each worker, spread by gossip.

Only a worker writes its own row. The row with the higher `(incarnation, version)` wins, so merging
is idempotent and commutative. Ages are relative, so clock skew does not affect them.
"""

from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from gradmesh.protocol.messages import TableUpdate

Indexes = NDArray[np.intp]
Rows = NDArray[Any]


class DecodedUpdate(NamedTuple):
    indexes: Indexes
    rows: Rows
    ages: NDArray[np.float32]


class GossipTable:
    """`row_type` is a structured type with `incarnation` and `version` fields.

    Attributes:
        updated_at: The local time at which each row's worker wrote it, less the transit time.
    """

    def __init__(self, row_type: np.dtype[np.void], own_index: int) -> None:
        self._own_index = own_index
        # NumPy copies opaque rows several times faster than structured rows.
        self._opaque_type = np.dtype((np.void, row_type.itemsize))
        self.rows: Rows = np.zeros(0, row_type)
        self.updated_at: NDArray[np.float64] = np.zeros(0)

    def grow(self, row_count: int) -> None:
        added_count = row_count - len(self.rows)
        self.rows = np.concatenate((self.rows, np.zeros(added_count, self.rows.dtype)))
        self.updated_at = np.concatenate((self.updated_at, np.full(added_count, -np.inf)))

    def encode(self, indexes: Indexes, now: float) -> TableUpdate:
        return TableUpdate(
            indexes.astype("<u2").tobytes(),
            self.rows.view(self._opaque_type)[indexes].tobytes(),
            (now - self.updated_at[indexes]).astype("<f4").tobytes(),
        )

    def decode(self, update: TableUpdate) -> DecodedUpdate:
        """Drop rows of unknown workers. Raise ValueError if `update` is malformed."""
        indexes = np.frombuffer(update.indexes, "<u2").astype(np.intp)
        rows = np.frombuffer(update.rows, self.rows.dtype)
        ages = np.frombuffer(update.ages, "<f4")
        if not 0 < len(indexes) == len(rows) == len(ages):
            raise ValueError(
                f"a table update has {len(indexes)} indexes, {len(rows)} rows and {len(ages)} ages"
            )
        if indexes.max() >= len(self.rows):
            is_known = indexes < len(self.rows)
            return DecodedUpdate(indexes[is_known], rows[is_known], ages[is_known])
        return DecodedUpdate(indexes, rows, ages)

    def take(self, indexes: Indexes) -> Rows:
        return self.rows.view(self._opaque_type)[indexes].view(self.rows.dtype)

    def merge(self, update: DecodedUpdate, now: float) -> bool:
        """Keep the newer of each pair of rows, and return whether any row changed."""
        indexes, rows, ages = update
        known = self.take(indexes)
        incarnations, known_incarnations = rows["incarnation"], known["incarnation"]
        is_newer = (incarnations == known_incarnations) & (rows["version"] > known["version"])
        is_newer |= incarnations > known_incarnations
        is_newer &= indexes != self._own_index
        changed = indexes[is_newer]
        if len(changed):
            self.rows.view(self._opaque_type)[changed] = rows.view(self._opaque_type)[is_newer]
            self.updated_at[changed] = now - np.fmax(ages[is_newer], 0, dtype=np.float64)
        return len(changed) > 0
