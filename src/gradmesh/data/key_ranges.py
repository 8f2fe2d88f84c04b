"""Detects from Parquet footers that a sample of whole row groups would miss keys."""

import itertools
from bisect import bisect_left, bisect_right
from collections import defaultdict
from collections.abc import Iterator, Sequence
from typing import Any

import numpy as np

from gradmesh.data.columns import ColumnSelection
from gradmesh.data.data_file import DataFile
from gradmesh.data.files import select_partition_values, translate_read_errors
from gradmesh.data.parquet_files import match_columns, open_parquet

_SAMPLE_GROUP_COUNT = 8192
_MAX_ISOLATED_FRACTION = 0.05

# The type's name precedes the value, because files may differ in a column's type.
_Bound = tuple[str, Any]


def is_sorted_by_key(
    groups: Sequence[tuple[DataFile, int]], names: Sequence[str], segment_count: int
) -> bool:
    """Return whether the keys of any of `names` lie in fewer row groups than `segment_count`."""
    indexes = np.sort(np.random.default_rng(0).permutation(len(groups))[:_SAMPLE_GROUP_COUNT])
    ranges: dict[str, list[list[_Bound]]] = defaultdict(list)
    for file, items in itertools.groupby((groups[i] for i in indexes), lambda group: group[0]):
        for name, *bounds in _read_ranges(file, [index for _, index in items], names):
            ranges[name].append([(type(bound).__name__, bound) for bound in bounds])
    min_overlap_count = segment_count * len(indexes) / len(groups)
    return any(
        sum(count < min_overlap_count for count in _count_overlaps(column_ranges))
        > _MAX_ISOLATED_FRACTION * len(indexes)
        for column_ranges in ranges.values()
    )


def _count_overlaps(ranges: list[list[_Bound]]) -> Iterator[int]:
    minima, maxima = map(sorted, zip(*ranges, strict=True))
    return (bisect_right(minima, high) - bisect_left(maxima, low) for low, high in ranges)


def _read_ranges(
    file: DataFile, group_indexes: list[int], names: Sequence[str]
) -> Iterator[tuple[str, Any, Any]]:
    """Yield the name, the minimum and the maximum for each row group and column that has them."""
    partitions = select_partition_values(file, ColumnSelection(names))
    with translate_read_errors(file.path), open_parquet(file.path) as parquet:
        metadata = parquet.metadata
        stored_names = match_columns(file, parquet, ColumnSelection((), names.__contains__))
        paths = [metadata.schema.column(index).path for index in range(metadata.num_columns)]
        for index, name in itertools.product(group_indexes, names):
            if (stored_name := stored_names.get(name)) in paths:
                statistics = metadata.row_group(index).column(paths.index(stored_name)).statistics
                if statistics is not None and statistics.has_min_max:
                    yield name, statistics.min_raw, statistics.max_raw
            elif name in partitions:
                yield name, str(partitions[name][0]), str(partitions[name][0])
