"""Detects edits of rows that only their values identify, since an edit can change their roles.

An edit replaces a row by another of the same time. Expired rows and new ones differ in their times.
The withheld rows serve as a sample of all rows, so an edit of very few goes unnoticed.

A copy that arrives before its original is deleted looks like further rows of those times, of which
the earlier ones then expire. So such rows leave the validation, and the others stay.
"""

from collections.abc import Iterable

import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

from gradmesh.data.batch import Batch, select_rows
from gradmesh.data.row_roles import hash_encoded_rows
from gradmesh.data.sampler import ShardSampler
from gradmesh.kernels.hashing import mix_integers

_Words = NDArray[np.uint64]

# An edited file can arrive after the deletion of its original.
_MAX_REMOVED_ROW_COUNT = 1 << 14


class RowSamples(Struct, frozen=True):
    """Each row has the words of `RowRoles.hash_withheld_rows`.

    Attributes:
        by_source: The withheld rows of each source, by its digest.
        removed: The latest of those that the shard no longer has.
        late: Those that were not newer than all earlier rows at their arrival.
        excluded: The late ones that are within the time range of a later removal.
    """

    by_source: dict[str, bytes] = {}
    removed: bytes = b""
    late: bytes = b""
    excluded: bytes = b""


def update_samples(previous: RowSamples, sampler: ShardSampler) -> tuple[RowSamples, bool]:
    """Return the samples of `sampler`, and whether it has an edited form of an earlier row."""
    if not sampler.needs_row_samples:
        return RowSamples(), False
    by_source, width = {}, sampler.count_sample_words()
    for source in sampler.window_rows.sources:
        content = previous.by_source.get(digest := source.compute_digest())
        by_source[digest] = sampler.hash_withheld_rows(source) if content is None else content
    old_rows = _join_rows([previous.removed, *previous.by_source.values()], width)
    new_rows = _join_rows(by_source.values(), width)
    is_removed, is_added = ~_find_rows(old_rows, new_rows), ~_find_rows(new_rows, old_rows)
    removed = old_rows[is_removed]
    is_edited = _find_rows(new_rows[is_added, 1:], removed[:, 1:]).any()
    is_late = _find_rows(new_rows, _join_rows([previous.late], width))
    is_removed[: len(previous.removed) // (8 * width)] = False
    is_excluded = is_late & _is_in_time_range(new_rows, old_rows[is_removed])
    is_excluded |= _find_rows(new_rows, _join_rows([previous.excluded], width))
    is_late |= is_added & _is_in_time_range(new_rows, old_rows)
    parts = removed[-_MAX_REMOVED_ROW_COUNT:], new_rows[is_late], new_rows[is_excluded]
    return RowSamples(by_source, *(part.tobytes() for part in parts)), bool(is_edited)


def drop_excluded_rows(rows: Batch, samples: RowSamples, sampler: ShardSampler) -> Batch:
    if not samples.excluded:
        return rows
    excluded = _join_rows([samples.excluded], sampler.count_sample_words())
    return select_rows(rows, ~np.isin(hash_encoded_rows(rows), excluded[:, 0]))


def _join_rows(parts: Iterable[bytes], width: int) -> _Words:
    return np.frombuffer(b"".join(parts), np.uint64).reshape(-1, width)


def _find_rows(rows: _Words, others: _Words) -> NDArray[np.bool_]:
    hashes = np.zeros(len(rows) + len(others), np.uint64)
    for words in np.concatenate([rows, others]).T:
        hashes = mix_integers(hashes + words)
    return np.isin(hashes[: len(rows)], hashes[len(rows) :])


def _is_in_time_range(rows: _Words, others: _Words) -> NDArray[np.bool_]:
    """A null time is in every range."""
    times, other_times = rows[:, 1:].view(np.float64), others[:, 1:].view(np.float64)
    is_before = times < np.fmin.reduce(other_times, initial=np.inf)
    is_after = times > np.fmax.reduce(other_times, initial=-np.inf)
    return np.asarray(~np.any(is_before | is_after, axis=1))
