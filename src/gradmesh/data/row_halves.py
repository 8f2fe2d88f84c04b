"""Recognizes an edited row by the hash of its unchanged half, so that it keeps its role."""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from gradmesh.data.row_cache import Rows

# A rewrite can remove rows before it returns them edited, so the history exceeds the present rows.
# A longer one would pass roles on to unrelated rows whose half is equal by chance.
_HISTORY_FACTOR = 2


class HalfRoles(NamedTuple):
    """The distinct hashes of halves that identified one row, newest first, and that row's role.

    Attributes:
        capacity: The most entries, as a multiple of the most that any one file set has had.
    """

    hashes: NDArray[np.uint64] = np.empty(0, np.uint64)
    is_withheld: NDArray[np.bool_] = np.empty(0, np.bool_)
    capacity: int = 0

    def match_rows(
        self, half_hashes: NDArray[np.uint64], is_unique: NDArray[np.bool_]
    ) -> tuple[NDArray[np.bool_], NDArray[np.bool_]]:
        """Return which rows were withheld, and which trained on. Arguments are rows by halves."""
        was_withheld, was_trained = np.zeros((2, len(half_hashes)), np.bool_)
        order = self.hashes.argsort()
        known = self.hashes[order]
        # The half that identifies more rows has fewer chance matches, so it overrides the other.
        for half in is_unique.sum(axis=0).argsort(kind="stable") if len(known) else ():
            indexes = known.searchsorted(half_hashes[:, half]) % len(known)
            is_match = is_unique[:, half] & (known[indexes] == half_hashes[:, half])
            was_withheld[is_match] = self.is_withheld[order[indexes[is_match]]]
            was_trained[is_match] = ~was_withheld[is_match]
        return was_withheld, was_trained

    def add_history(self, earlier: "HalfRoles", is_absent: NDArray[np.bool_]) -> "HalfRoles":
        """Append the newest entries of `earlier` whose half `is_absent` from the shard."""
        capacity = max(earlier.capacity, _HISTORY_FACTOR * len(self.hashes))
        return HalfRoles(
            np.append(self.hashes, earlier.hashes[is_absent])[:capacity],
            np.append(self.is_withheld, earlier.is_withheld[is_absent])[:capacity],
            capacity,
        )


def choose_split_index(rows: Rows, multipliers: NDArray[np.uint64]) -> int:
    """Return the input count of the first half at which both halves distinguish the most `rows`."""
    inputs = rows.view(np.uint32)[:, :-1]
    totals, first_hashes = inputs @ multipliers[:-1], np.zeros(len(rows), np.uint64)
    distinct_counts = [0]
    for column, multiplier in zip(inputs.T, multipliers[:-1], strict=True):
        first_hashes += column.astype(np.uint64) * multiplier
        halves = first_hashes, totals - first_hashes
        distinct_counts.append(min(len(np.unique(half)) for half in halves))
    best_indexes = np.flatnonzero(np.equal(distinct_counts, max(distinct_counts)))
    return int(best_indexes[len(best_indexes) // 2])
