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
from gradmesh.data.data_file import DataFile
from gradmesh.data.encoding import FeatureEncoding
from gradmesh.data.files import is_parquet, read_chunks, translate_read_errors
from gradmesh.data.keys import encode_keys
from gradmesh.data.memo import Memo
from gradmesh.data.parquet_files import count_live_rows, read_statistics
from gradmesh.data.parquet_row_groups import open_parquet
from gradmesh.data.sources import ALL_TIMES, Source, iterate_group_slices
from gradmesh.data.values import parse_labels, parse_row_times

# Neighboring rows resemble each other, so a segment's sampling error depends on its row groups.
MIN_ROW_GROUP_COUNT = 256
# A segment has fewer, down to this many, if it would exceed twice the size below.
_MIN_LARGE_ROW_GROUP_COUNT = 64
# The smallest mean size of a segment, in memory budgets.
MIN_SEGMENT_BUDGETS = 32
# By chance, a key with this many rows in one segment is almost never absent from another.
_MIN_FREQUENT_KEY_ROWS = 16
_MAX_MISSING_KEY_FRACTION = 0.05
# Reading the labels of more rows would delay a start by minutes.
MAX_LABEL_SCAN_ROW_COUNT = 1 << 30
_NO_ROW_GROUPS = [-1]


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


class _Footer(Struct, array_like=True):
    """`labels` has the label of each row group that is known to have only one."""

    row_counts: list[int]
    labels: dict[int, int]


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
    # Most shards with CSV files have no others, and need no memo.
    first_path = sources[0].file.path if sources else None
    if not (first_path and (first_path.suffix == ".parquet" or is_parquet(first_path))):
        return [], 1
    digests = {
        file: Source(file).compute_digest() for file in dict.fromkeys(s.file for s in sources)
    }
    label, footers = normalize_name(config.label), dict[DataFile, _Footer]()
    for file, digest in digests.items():
        read_footer = partial(_read_footer, file, label)
        footers[file] = memo.get_value(f"footer {label} {digest}", _Footer, read_footer)
        if footers[file].row_counts == _NO_ROW_GROUPS:
            return [], 1
    row_counts = {file: footer.row_counts for file, footer in footers.items()}
    source_groups = [source.select_groups(row_counts) for source in sources]
    groups = [(s, i) for s, indexes in zip(sources, source_groups, strict=True) for i in indexes]
    row_count = sum(sum(item.values()) for item in source_groups)

    def count_segments(group_count: int, row_count: int) -> int:
        """Two segments are cached at a time, so fewer than three save nothing."""
        max_count = int(row_count // (MIN_SEGMENT_BUDGETS * max_row_count))
        count = min(group_count // MIN_ROW_GROUP_COUNT, max_count)
        bounded_count = min(group_count // _MIN_LARGE_ROW_GROUP_COUNT, max_count // 2)
        return max(count, bounded_count) if count > 2 else 1

    if (segment_count := count_segments(len(groups), row_count)) == 1:
        return [], 1
    # The verdict holds until most of the shard has changed.
    is_clustered, _ = memo.get_value(
        "clustered",
        tuple[bool, set[str]],
        lambda: (_has_clustered_keys(groups, encoding, segment_count, memo), set(digests.values())),
        lambda value: 2 * len(value[1].intersection(digests.values())) > len(digests),
    )
    if is_clustered:
        return [], 1
    label_counts: list[tuple[int, int]] = []
    for source, sizes_by_index in zip(sources, source_groups, strict=True):
        if row_count > MAX_LABEL_SCAN_ROW_COUNT and source.times == ALL_TIMES:
            labels = footers[source.file].labels
            for index, size in sizes_by_index.items():
                positive_count = round(size * labels.get(index, encoding.positive_rate))
                label_counts.append((size - positive_count, positive_count))
        else:
            count_labels = partial(_count_labels, source, sizes_by_index, config)
            key = f"labels {label} {source.compute_digest()}"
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


def _read_footer(file: DataFile, label: str) -> _Footer:
    if not is_parquet(file.path):
        return _Footer(_NO_ROW_GROUPS, {})
    with translate_read_errors(file.path), open_parquet(file.path) as parquet:
        statistics = enumerate(read_statistics(file, parquet, label) or ())
        bounds = {index: (item.min_raw, item.max_raw) for index, item in statistics if item}
        row_counts = count_live_rows(file, parquet)
    return _Footer(row_counts, {i: int(b[0]) for i, b in bounds.items() if b in ((0, 0), (1, 1))})


def _count_labels(
    source: Source, groups: dict[int, int], config: DataConfig
) -> list[tuple[int, int]]:
    """Return the negatives and the positives in each of `groups`, which are those of `source`."""
    file, label = source.file, normalize_name(config.label)
    counts = np.zeros((len(groups), 2), np.int64)
    names = [label] if source.times == ALL_TIMES else config.list_row_columns()
    selection, row_counts = ColumnSelection(dict.fromkeys(names)), list(groups.values())
    for chunk, slices in iterate_group_slices(file, selection, list(groups), row_counts):
        labels = parse_labels(chunk[label], may_be_missing=config.label_delay is not None)
        if source.times != ALL_TIMES:
            times = parse_row_times(chunk[normalize_name(config.time_column or "")])
            labels[~source.times.compute_mask(times)] = np.nan
        for index, part in slices:
            counts[index] += [np.count_nonzero(labels[part] == value) for value in (0, 1)]
    return [(negatives, positives) for negatives, positives in counts.tolist()]
