"""Division of a Parquet shard that is too large to cache into segments that each represent it.

A segment is a stratified sample of stripes. A row group is one stripe, unless it has several times
the mean share of a label's rows: then it is that many, so its rows reach that many segments.
"""

import itertools
from collections.abc import Sequence
from functools import partial

import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

from gradmesh.data.columns import ColumnSelection
from gradmesh.data.config import DataConfig, normalize_name
from gradmesh.data.encoding import FeatureEncoding
from gradmesh.data.files import is_parquet, read_chunks, translate_read_errors
from gradmesh.data.keys import encode_keys
from gradmesh.data.memo import Memo
from gradmesh.data.parquet_files import open_parquet, read_statistics
from gradmesh.data.sources import ALL_TIMES, Source, count_group_rows, iterate_group_slices
from gradmesh.data.values import parse_labels, parse_row_times

# Neighboring rows resemble each other, so a segment's sampling error depends on its row groups.
MIN_ROW_GROUP_COUNT = 256
# The smallest mean size of a segment, in memory budgets.
MIN_SEGMENT_BUDGETS = 32
# By chance, a key with this many rows in one segment is almost never absent from another.
_MIN_FREQUENT_KEY_ROWS = 16
_MAX_MISSING_KEY_FRACTION = 0.05
# Reading the labels of more rows would delay a start by minutes.
MAX_LABEL_SCAN_ROW_COUNT = 1 << 30


class RowGroup(Struct, frozen=True, gc=False):
    """One Parquet row group. Its row `i` is in stripe `i % stripe_count`."""

    source: Source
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
    sources: Sequence[Source],
    encoding: FeatureEncoding,
    config: DataConfig,
    max_row_count: int,
    memo: Memo,
) -> tuple[list[RowGroup], int]:
    """Return the row groups and the segment count, which is 1 for a shard that is loaded whole."""
    digests, groups = [source.compute_digest() for source in sources], list[tuple[Source, int]]()
    # Most shards with CSV files have no others, and need no memo.
    if not (sources and is_parquet(sources[0].file.path)):
        return [], 1
    row_counts: list[int] = []
    for source, digest in zip(sources, digests, strict=True):
        count_rows = partial(_count_stored_rows, source)
        counts = memo.get_value(f"rows {digest}", dict[int, int], count_rows)
        if -1 in counts:
            return [], 1
        groups += ((source, index) for index in counts)
        row_counts += counts.values()

    def count_segments(group_count: int, row_count: int) -> int:
        """Two segments are cached at a time, so fewer than three save nothing."""
        max_count = int(row_count // (MIN_SEGMENT_BUDGETS * max_row_count))
        count = min(group_count // MIN_ROW_GROUP_COUNT, max_count)
        return count if count > 2 else 1

    if (segment_count := count_segments(len(groups), sum(row_counts))) == 1:
        return [], 1
    # The verdict holds until most of the shard has changed.
    is_clustered, _ = memo.get_value(
        "clustered",
        tuple[bool, set[str]],
        lambda: (_has_clustered_keys(groups, encoding, segment_count, memo), set(digests)),
        lambda value: 2 * len(value[1].intersection(digests)) > len(digests),
    )
    if is_clustered:
        return [], 1
    rate = None if sum(row_counts) <= MAX_LABEL_SCAN_ROW_COUNT else encoding.positive_rate
    label_counts: list[tuple[int, int]] = []
    for source, digest in zip(sources, digests, strict=True):
        count_labels = partial(_count_labels, source, config, rate)
        key = f"labels {config.label} {rate} {digest}"
        label_counts += memo.get_value(key, list[tuple[int, int]], count_labels)
    counts_by_label = np.array(label_counts, np.int64).T
    shares = counts_by_label / np.maximum(counts_by_label.sum(axis=1, keepdims=True), 1)
    sizes = counts_by_label.sum(axis=0)
    group_count = int(np.count_nonzero(sizes))
    # A time window can omit rows of every row group.
    if (segment_count := count_segments(group_count, sizes.sum())) == 1:
        return [], 1
    stripe_counts = np.clip(np.rint(group_count * shares.max(axis=0)), 1, sizes).astype(np.int64)
    return [
        RowGroup(*group, row_count, stripe_count)
        for group, row_count, stripe_count in zip(
            groups, sizes.tolist(), stripe_counts.tolist(), strict=True
        )
        if row_count
    ], segment_count


def _has_clustered_keys(
    groups: Sequence[tuple[Source, int]], encoding: FeatureEncoding, segment_count: int, memo: Memo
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
            for file, members in itertools.groupby(items, lambda item: groups[item][0].file):
                indexes = [groups[item][1] for item in members]
                for chunk in read_chunks(file, ColumnSelection([feature.name]), indexes):
                    memo.check_cancellation()
                    buckets = encode_keys(chunk[feature.name], feature, encoding.format_version)
                    np.add.at(bucket_counts, buckets, 1)
        is_missing = (counts >= min_row_count) & (counts[::-1] == 0)
        if counts[is_missing].sum() > _MAX_MISSING_KEY_FRACTION * counts.sum():
            return True
    return False


def _count_stored_rows(source: Source) -> dict[int, int]:
    """Map each row group that has rows to their number, at all times. A CSV file has index -1."""
    if not is_parquet(source.file.path):
        return {-1: 0}
    row_counts = count_group_rows(source.file)
    indexes = source.row_groups or range(len(row_counts))
    return {index: row_counts[index] for index in indexes if row_counts[index]}


def _count_labels(
    source: Source, config: DataConfig, positive_rate: float | None
) -> list[tuple[int, int]]:
    """Return the negatives and the positives in each row group of `_count_stored_rows`.

    Args:
        positive_rate: If set, it is assumed wherever the footer does not show a single label.
    """
    file, label, groups = source.file, normalize_name(config.label), _count_stored_rows(source)
    if positive_rate is not None and source.times == ALL_TIMES:
        with translate_read_errors(file.path), open_parquet(file.path) as parquet:
            statistics = read_statistics(file, parquet, label)
            items = (statistics[index] if statistics else None for index in groups)
            bounds = [(item.min_raw, item.max_raw) if item else None for item in items]
        rates = [{(0, 0): 0, (1, 1): 1}.get(item or (0, 1), positive_rate) for item in bounds]
        pairs = zip(groups.values(), rates, strict=True)
        return [(count - round(count * rate), round(count * rate)) for count, rate in pairs]
    counts = np.zeros((len(groups), 2), np.int64)
    names = [label] if source.times == ALL_TIMES else config.list_row_columns()
    for chunk, slices in iterate_group_slices(file, names, list(groups), list(groups.values())):
        labels = parse_labels(chunk[label], may_be_missing=config.label_delay is not None)
        if source.times != ALL_TIMES:
            times = parse_row_times(chunk[normalize_name(config.time_column or "")])
            labels[~source.times.compute_mask(times)] = np.nan
        for index, part in slices:
            counts[index] += [np.count_nonzero(labels[part] == value) for value in (0, 1)]
    return [(negatives, positives) for negatives, positives in counts.tolist()]
