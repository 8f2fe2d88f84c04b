"""Detects edits of rows that only their values identify, since an edit can change their roles.

An edit replaces a row by another of the same time. Expired rows and new ones differ in their times.
The withheld rows serve as a sample of all rows, so an edit of very few goes unnoticed.
"""

from collections.abc import Iterable

import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

from gradmesh.data.sampler import ShardSampler

# An edited file can arrive after the deletion of its original.
_MAX_REMOVED_ROW_COUNT = 1 << 14


class RowSamples(Struct, frozen=True):
    """Each row has the two hashes of `RowRoles.hash_withheld_rows`.

    Attributes:
        by_source: The withheld rows of each source, by its digest.
        removed: The latest of those that the shard no longer has.
    """

    by_source: dict[str, bytes] = {}
    removed: bytes = b""


def update_samples(previous: RowSamples, sampler: ShardSampler) -> tuple[RowSamples, bool]:
    """Return the samples of `sampler`, and whether it has an edited form of an earlier row."""
    by_source = {}
    for source in sampler.window_rows.sources if sampler.needs_row_samples else ():
        content = previous.by_source.get(digest := source.compute_digest())
        by_source[digest] = sampler.hash_withheld_rows(source) if content is None else content
    old_rows = _join_rows([previous.removed, *previous.by_source.values()])
    new_rows = _join_rows(by_source.values())
    removed = old_rows[~np.isin(old_rows[:, 1], new_rows[:, 1])]
    added = new_rows[~np.isin(new_rows[:, 1], old_rows[:, 1])]
    samples = RowSamples(by_source, removed[-_MAX_REMOVED_ROW_COUNT:].tobytes())
    return samples, bool(np.isin(added[:, 0], removed[:, 0]).any())


def _join_rows(parts: Iterable[bytes]) -> NDArray[np.uint64]:
    return np.frombuffer(b"".join(parts), np.uint64).reshape(-1, 2)
