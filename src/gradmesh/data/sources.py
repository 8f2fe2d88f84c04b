"""The unit in which rows are read and cached: a file, or some of its row groups."""

import itertools
import math
import os
from collections.abc import Iterator, Mapping, Sequence
from typing import NamedTuple

import numpy as np
import xxhash
from msgspec import Struct
from numpy.typing import NDArray

from gradmesh.data.columns import Column, ColumnSelection
from gradmesh.data.config import DataConfig, normalize_name
from gradmesh.data.data_file import DataFile
from gradmesh.data.files import is_parquet, read_chunks, translate_read_errors
from gradmesh.data.parquet_files import count_live_rows
from gradmesh.data.parquet_row_groups import open_parquet
from gradmesh.data.values import parse_row_times

# The summary of that many rows takes minutes.
MAX_SUMMARIZED_ROW_COUNT = 1 << 27
MIN_SAMPLED_GROUP_COUNT = 64
_SAMPLED_ROW_COUNT = 1 << 24


class TimeRange(NamedTuple):
    """Seconds since 1970, from `start` and before `stop`."""

    start: float = -math.inf
    stop: float = math.inf

    def compute_mask(self, times: NDArray[np.float64]) -> NDArray[np.bool_]:
        return (self.start <= times) & (times < self.stop)


ALL_TIMES = TimeRange()


class Source(Struct, frozen=True, gc=False):
    """The rows of `file` that are in `row_groups` and `times`. None selects all row groups."""

    file: DataFile
    row_groups: tuple[int, ...] | None = None
    times: TimeRange = ALL_TIMES

    def select_groups(self, row_counts: Mapping[DataFile, list[int]]) -> dict[int, int]:
        """Map each row group that has rows, at any time, to their number."""
        counts = row_counts[self.file]
        return {i: counts[i] for i in self.row_groups or range(len(counts)) if counts[i]}

    def compute_digest(self) -> str:
        """Identify the rows. An append does not change a listed version of a file."""
        file, path = self.file, self.file.path
        version = file.byte_count, file.modified_ns
        if file.modified_ns is None:
            with translate_read_errors(path):
                status = path.stat()
            version = file.byte_count or status.st_size, status.st_mtime_ns
        identity = os.path.abspath(path), file.name, version, file.compute_table_digest()
        return xxhash.xxh3_128_hexdigest(ascii((identity, self.row_groups, self.times)).encode())


def filter_chunk(
    chunk: dict[str, Column], times: TimeRange, config: DataConfig | None
) -> dict[str, Column]:
    """Return the rows in `times`, or no column if there are none. Other rows may be invalid."""
    if times == ALL_TIMES or not (config and config.time_column):
        return chunk
    row_times = parse_row_times(chunk[normalize_name(config.time_column)])
    indexes = times.compute_mask(row_times).nonzero()[0]
    return {name: column.take_rows(indexes) for name, column in chunk.items() if len(indexes)}


def count_group_rows(file: DataFile) -> list[int]:
    """Return the row count of each row group, without deleted rows."""
    with translate_read_errors(file.path), open_parquet(file.path) as parquet:
        return count_live_rows(file, parquet)


def sample_sources(sources: list[Source]) -> tuple[list[Source], float]:
    """Return the sources to summarize, and the shard's rows for each of their rows.

    A sample of row groups is stratified, so it covers a sorted shard evenly.
    """
    files = dict.fromkeys(source.file for source in sources)
    if not all(is_parquet(file.path) for file in files):
        return sources, 1.0
    row_counts = {file: count_group_rows(file) for file in files}
    groups = [
        (source, *item) for source in sources for item in source.select_groups(row_counts).items()
    ]
    if (row_count := sum(count for *_, count in groups)) <= MAX_SUMMARIZED_ROW_COUNT:
        return sources, 1.0
    size = max(MIN_SAMPLED_GROUP_COUNT, len(groups) * _SAMPLED_ROW_COUNT // row_count)
    if size >= len(groups):
        return sources, 1.0
    starts = np.arange(size + 1) * len(groups) // size
    sample = [groups[i] for i in np.random.default_rng(0).integers(starts[:-1], starts[1:])]
    return [
        Source(source.file, tuple(index for _, index, _ in items), source.times)
        for source, items in itertools.groupby(sample, lambda group: group[0])
    ], row_count / sum(count for *_, count in sample)


def iterate_group_slices(
    file: DataFile,
    selection: ColumnSelection,
    row_groups: Sequence[int] | None,
    row_counts: list[int],
) -> Iterator[tuple[dict[str, Column], list[tuple[int, slice]]]]:
    """Yield each chunk, with the slice of it that each item of `row_counts` has.

    The last item has all further rows.
    """
    stops = np.cumsum([*row_counts[:-1], 1 << 62])
    for chunk in read_chunks(file, selection, row_groups):
        column = next(iter(chunk.values()))
        offset, size = column.row_offset, len(column.values)
        first, last = stops.searchsorted([offset, offset + size - 1], "right").tolist()
        ends = np.minimum(stops[first : last + 1] - offset, size).tolist()
        ranges = zip(range(first, last + 1), [0, *ends], ends, strict=False)
        yield chunk, [(index, slice(start, stop)) for index, start, stop in ranges if start < stop]
