"""Division of a Parquet shard that is too large to cache into segments that each represent it.

A segment is a stratified sample of stripes. A row group is one stripe, unless it has several times
the mean share of a label's rows: then it is that many, so its rows reach that many segments.
"""

import itertools
from collections.abc import Iterator, Sequence
from concurrent.futures import CancelledError
from threading import Event

import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

from gradmesh.data.columns import ColumnSelection
from gradmesh.data.config import normalize_name
from gradmesh.data.data_file import DataFile
from gradmesh.data.encoding import FeatureEncoding
from gradmesh.data.files import is_parquet, read_chunks, translate_read_errors
from gradmesh.data.keys import encode_keys
from gradmesh.data.parquet_files import count_stored_rows, open_parquet, split_deletion_mask
from gradmesh.data.values import parse_labels

# Neighboring rows resemble each other, so a segment's sampling error depends on its row groups.
MIN_ROW_GROUP_COUNT = 256
# The smallest mean size of a segment, in memory budgets.
MIN_SEGMENT_BUDGETS = 32
# By chance, a key with this many rows in one segment is almost never absent from another.
_MIN_FREQUENT_KEY_ROWS = 16
_MAX_MISSING_KEY_FRACTION = 0.05


class RowGroup(Struct, frozen=True, gc=False):
    """One Parquet row group. Its row `i` is in stripe `i % stripe_count`."""

    file: DataFile
    index: int
    row_count: int
    stripe_count: int


class Stripes(Struct, frozen=True):
    """The stripes `indexes` of a row group."""

    group: RowGroup
    indexes: list[int]

    def compute_row_mask(self) -> NDArray[np.bool_]:
        return np.isin(np.arange(self.group.row_count) % self.group.stripe_count, self.indexes)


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


class SegmentPartition:
    """The segments of one epoch."""

    def __init__(
        self, groups: Sequence[RowGroup], segment_count: int, generator: np.random.Generator
    ) -> None:
        self._groups = groups
        stripe_counts = np.array([group.stripe_count for group in groups])
        row_counts = np.array([group.row_count for group in groups])
        self._group_indexes = owners = np.repeat(np.arange(len(groups)), stripe_counts)
        self._stripe_indexes = np.arange(len(owners)) - owners.searchsorted(owners)
        self._partition = StratifiedPartition(len(owners), segment_count, generator)
        sizes = -((self._stripe_indexes - row_counts[owners]) // stripe_counts[owners])
        self.row_counts = np.array(
            [sizes[self._partition.get_items(index)].sum() for index in range(segment_count)]
        )

    def list_stripes(self, segment_index: int) -> list[Stripes]:
        items = self._partition.get_items(segment_index).tolist()
        return [
            Stripes(self._groups[index], self._stripe_indexes[list(group_items)].tolist())
            for index, group_items in itertools.groupby(items, self._group_indexes.item)
        ]


def plan_segments(
    files: Sequence[DataFile], encoding: FeatureEncoding, max_row_count: int, cancellation: Event
) -> tuple[list[RowGroup], int]:
    """Return the row groups and the segment count, which is 1 for a shard that is loaded whole."""
    if not all(is_parquet(file.path) for file in files):
        return [], 1

    def iterate_files() -> Iterator[DataFile]:
        for file in files:
            if cancellation.is_set():
                raise CancelledError
            yield file

    row_counts = {file: count_group_rows(file) for file in iterate_files()}
    groups = [(file, *group) for file in files for group in enumerate(row_counts[file])]
    sizes = np.array([row_count for *_, row_count in groups], np.int64)
    group_count = int(np.count_nonzero(sizes))
    segment_count = min(
        group_count // MIN_ROW_GROUP_COUNT,
        int(sizes.sum() // (MIN_SEGMENT_BUDGETS * max_row_count)),
    )
    # Two segments are cached at a time.
    if segment_count <= 2:
        return [], 1
    filled_groups = [(file, index) for file, index, row_count in groups if row_count]
    if _has_clustered_keys(filled_groups, encoding, segment_count, cancellation):
        return [], 1
    positive_counts = np.concatenate(
        [_count_positives(file, encoding.label, row_counts[file]) for file in iterate_files()]
    )
    shares = [
        counts / max(counts.sum(), 1) for counts in (positive_counts, sizes - positive_counts)
    ]
    stripe_counts = np.clip(np.rint(group_count * np.max(shares, axis=0)), 1, sizes)
    return [
        RowGroup(file, index, row_count, int(stripe_count))
        for (file, index, row_count), stripe_count in zip(groups, stripe_counts, strict=True)
        if row_count
    ], segment_count


def _has_clustered_keys(
    groups: Sequence[tuple[DataFile, int]],
    encoding: FeatureEncoding,
    segment_count: int,
    cancellation: Event,
) -> bool:
    """Return whether one random segment lacks keys that are frequent in another.

    The keys are read, because footers do not show a partitioning by their hash.
    """
    generator = np.random.default_rng(0)
    segments = [
        StratifiedPartition(len(groups), segment_count, generator).get_items(0) for _ in range(2)
    ]
    # With fewer rows, a key would be absent from some segments in any row order.
    min_row_count = max(_MIN_FREQUENT_KEY_ROWS, segment_count)
    for feature in encoding.categorical_features:
        counts = np.zeros((len(segments), feature.bucket_count), np.int64)
        for bucket_counts, items in zip(counts, segments, strict=True):
            for file, members in itertools.groupby(items, lambda item: groups[item][0]):
                indexes = [groups[item][1] for item in members]
                for chunk in read_chunks(file, ColumnSelection([feature.name]), indexes):
                    if cancellation.is_set():
                        raise CancelledError
                    buckets = encode_keys(chunk[feature.name], feature, encoding.format_version)
                    np.add.at(bucket_counts, buckets, 1)
        is_missing = (counts >= min_row_count) & (counts[::-1] == 0)
        if counts[is_missing].sum() > _MAX_MISSING_KEY_FRACTION * counts.sum():
            return True
    return False


def count_group_rows(file: DataFile) -> list[int]:
    """Return the row count of each row group, without deleted rows."""
    with translate_read_errors(file.path), open_parquet(file.path) as parquet:
        row_counts = count_stored_rows(parquet.metadata)
        masks = split_deletion_mask(file, row_counts)
    return [int(np.count_nonzero(~mask)) for mask in masks] or row_counts


def _count_positives(file: DataFile, label: str, row_counts: list[int]) -> NDArray[np.int64]:
    """Return the number of rows with label 1 in each row group."""
    label, stops = normalize_name(label), np.cumsum(row_counts)
    cumulative_counts, offset = np.zeros(len(stops), np.int64), 0
    for chunk in read_chunks(file, ColumnSelection([label])):
        labels = parse_labels(chunk[label])
        cumulative_counts += np.flatnonzero(labels).searchsorted(stops - offset)
        offset += len(labels)
    return np.diff(cumulative_counts, prepend=0)
