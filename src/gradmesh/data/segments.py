"""Division of a large Parquet shard into segments, each a stratified sample of its row groups."""

from collections.abc import Iterator, Sequence
from concurrent.futures import CancelledError
from threading import Event

import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

from gradmesh.data.columns import ColumnSelection
from gradmesh.data.config import normalize_name
from gradmesh.data.data_file import DataFile
from gradmesh.data.files import is_parquet, translate_read_errors
from gradmesh.data.parquet_files import (
    count_stored_rows,
    match_columns,
    open_parquet,
    split_deletion_mask,
)

MIN_ROW_GROUP_COUNT = 32
_MAX_SINGLE_LABEL_FRACTION = 0.05


class RowGroup(Struct, frozen=True, gc=False):
    """One Parquet row group. `label_range` is None if the file has no statistics for the label."""

    file: DataFile
    index: int
    row_count: int
    label_range: tuple[object, object] | None


class StratifiedPartition:
    """A random partition of `range(item_count)` into `part_count` parts.

    Each run of `part_count` consecutive items gives one item to every part, so a part covers the
    whole range evenly whatever the items are sorted by.
    """

    def __init__(self, item_count: int, part_count: int, generator: np.random.Generator) -> None:
        self._item_count = item_count
        self._starts = np.arange(0, item_count, part_count)
        self._rotations = generator.integers(part_count, size=len(self._starts))
        # Without this permutation, consecutive parts would hold adjacent items.
        self._offsets = generator.permutation(part_count)

    def get_items(self, part_index: int) -> NDArray[np.int64]:
        """Return the items of one part, in ascending order."""
        items = self._starts + (self._offsets[part_index] + self._rotations) % len(self._offsets)
        return np.asarray(items[items < self._item_count], np.int64)

    def compute_part_sizes(self, item_size: int, total_size: int) -> NDArray[np.int64]:
        """Return the size of each part, where all items but the last have size `item_size`."""
        last_items = self._starts[-1] + (self._offsets + self._rotations[-1]) % len(self._offsets)
        last_sizes = np.clip(total_size - last_items * item_size, 0, item_size)
        return np.asarray((len(self._starts) - 1) * item_size + last_sizes, np.int64)


def plan_segments(
    files: Sequence[DataFile], label: str, max_row_count: int, cancellation: Event
) -> tuple[list[RowGroup], int]:
    """Return the row groups and the segment count, from the footers of `files` alone.

    The count is 1 if the shard is small, or if no subset of its row groups represents it.
    """
    if not all(is_parquet(file.path) for file in files):
        return [], 1
    groups: list[RowGroup] = []
    for file in files:
        if cancellation.is_set():
            raise CancelledError
        groups += list_row_groups(file, label)
    # Half the budget is the mean segment size, because row groups differ in size.
    segment_count = min(
        len(groups) // MIN_ROW_GROUP_COUNT,
        2 * sum(group.row_count for group in groups) // max_row_count,
    )
    if segment_count <= 2 or is_clustered_by_label(groups):
        return [], 1
    return groups, segment_count


def is_clustered_by_label(groups: Sequence[RowGroup]) -> bool:
    ranges = [group.label_range for group in groups]
    if None not in ranges and len(set(ranges)) == 1:
        return False
    single_label_count = sum(bounds is None or bounds[0] == bounds[1] for bounds in ranges)
    return single_label_count > _MAX_SINGLE_LABEL_FRACTION * len(groups)


def list_row_groups(file: DataFile, label: str) -> list[RowGroup]:
    """Return the row groups that have rows. Deleted rows do not count."""
    return list(_iterate_row_groups(file, normalize_name(label)))


def _iterate_row_groups(file: DataFile, label: str) -> Iterator[RowGroup]:
    with translate_read_errors(file.path), open_parquet(file.path) as parquet:
        metadata = parquet.metadata
        row_counts = count_stored_rows(metadata)
        if masks := split_deletion_mask(file, row_counts):
            row_counts = [int(np.count_nonzero(~mask)) for mask in masks]
        if not any(row_counts):
            return
        # The label may be a partition column, which the file does not store.
        stored_name = match_columns(file, parquet, ColumnSelection((), label.__eq__)).get(label)
        paths = [metadata.schema.column(index).path for index in range(metadata.num_columns)]
        label_index = paths.index(stored_name) if stored_name in paths else None
        for index, row_count in enumerate(row_counts):
            if row_count:
                group = metadata.row_group(index)
                statistics = None if label_index is None else group.column(label_index).statistics
                label_range = None
                if statistics is not None and statistics.has_min_max:
                    label_range = statistics.min, statistics.max
                yield RowGroup(file, index, row_count, label_range)
