"""Selects the rows whose age is within `data.label_delay` and `data.window`.

Each file's range of times is read once, from its footer if possible. A new file therefore causes
only the sources at the two ends of the window to be read again. See journal/time-windows.md.
"""

import itertools
import json
import math
from collections.abc import Iterator, Sequence
from functools import partial
from typing import NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from msgspec import Struct

from gradmesh.data import values
from gradmesh.data.columns import Column, ColumnSelection
from gradmesh.data.config import DataConfig, normalize_name
from gradmesh.data.data_file import DataFile
from gradmesh.data.files import (
    is_parquet,
    read_chunks,
    select_partition_values,
    translate_read_errors,
)
from gradmesh.data.labels import parse_labels_and_weights, select_columns
from gradmesh.data.memo import Memo
from gradmesh.data.parquet_files import count_stored_rows, read_statistics
from gradmesh.data.parquet_row_groups import open_parquet
from gradmesh.data.sources import (
    ALL_TIMES,
    Source,
    TimeRange,
    count_group_rows,
    filter_chunk,
    iterate_group_slices,
)
from gradmesh.errors import InputError

# A Parquet file is divided into sources, so that an end of the window covers only a part of it.
MIN_SOURCE_ROW_COUNT = 1 << 20
_MAX_SOURCES_PER_FILE = 16
_MIN_WINDOW_ROW_COUNT, _MIN_WINDOW_FRACTION = 500, 0.01
_STRAY_GAP_SECONDS, _MAX_STRAY_FRACTION = 3600, 0.01
_TICKS_PER_SECOND = {"milliseconds": 10**3, "microseconds": 10**6, "nanoseconds": 10**9}


class _Span(Struct, array_like=True, gc=False):
    """The times in one row group, or in a CSV file."""

    row_count: int = 0
    min_time: float = math.inf
    max_time: float = -math.inf
    may_lack_labels: bool = False


class WindowRows(NamedTuple):
    """`problems` has a message for each file whose rows lack a label that is due."""

    sources: list[Source]
    times: TimeRange = ALL_TIMES
    newest_time: float | None = None
    problems: tuple[str, ...] = ()
    newest_file: DataFile | None = None
    shard_row_count: int = 0

    def list_files(self) -> list[DataFile]:
        return list(dict.fromkeys(source.file for source in self.sources))

    def add_row_count(self, row_count: int) -> "WindowRows":
        """Report a window that a stray time or a gap has left almost empty."""
        if row_count >= min(_MIN_WINDOW_ROW_COUNT, _MIN_WINDOW_FRACTION * self.shard_row_count):
            return self
        problem = (
            f"{self.newest_file}: the shard's newest row is in this file, and leaves only "
            f"{row_count} of {self.shard_row_count:,} rows within data.window and "
            "data.label_delay; correct its time, add the missing files, or change those keys"
        )
        return self._replace(problems=(*self.problems, problem))


def select_window_rows(files: Sequence[DataFile], config: DataConfig, memo: Memo) -> WindowRows:
    """Of a file that lacks a label in the window, only the rows before that one are selected.

    Its later labels may be those that arrive first, such as the confirmed frauds.
    """
    if config.time_column is None:
        return WindowRows(list(map(Source, files)))
    columns = " ".join([config.time_column, config.label, str(config.label_delay is None)])
    columns += f" {config.weight_column}" if config.weight_column and config.label_delay else ""
    file_spans, errors = list[list[_Span]](), dict[DataFile, InputError]()
    for file in files:
        try:
            key = f"times {columns} {Source(file).compute_digest()}"
            file_spans.append(memo.get_value(key, list[_Span], partial(_read_spans, file, config)))
        except InputError as error:
            if _read_partition_time(file, config) is None:
                raise
            errors[file] = error
            file_spans.append([])
    max_times = [max((s.max_time for s in spans), default=-math.inf) for spans in file_spans]
    max_time = max(max_times, default=-math.inf)
    newest_time = -math.inf
    for index in sorted(range(len(files)), key=max_times.__getitem__, reverse=True):
        if max_times[index] > newest_time:
            key = f"newest {columns} {Source(files[index]).compute_digest()}"
            find_time = partial(_find_newest_time, files[index], file_spans[index], config)
            max_times[index] = memo.get_value(key, float, find_time)
            newest_time = max(newest_time, max_times[index])
    for file, read_error in errors.items():
        # A partition before the window may be archived.
        if (_read_partition_time(file, config) or 0) > newest_time - config.window_seconds:
            raise read_error
    if newest_time == -math.inf:
        return WindowRows([])
    window = find_window(newest_time, config)
    if config.label_delay is None:
        window = TimeRange(window.start, find_window(max_time, config).stop)
    sources, problems = list[Source](), []
    for file, spans in zip(files, file_spans, strict=True):
        stop = window.stop
        for source in _list_sources(file, spans, window):
            if any(spans[i].may_lack_labels for i in source.row_groups or range(len(spans))):
                key = f"unlabelled {columns} {source.compute_digest()}"
                find_time = partial(_find_unlabelled_time, source, config)
                stop = min(stop, memo.get_value(key, float, find_time))
        sources += _list_sources(file, spans, TimeRange(window.start, stop))
        if stop < window.stop:
            names = " or ".join(map(repr, filter(None, (config.label, config.weight_column))))
            problems.append(
                f"{file}: column {names}: a row that is older than data.label_delay = "
                f'"{config.label_delay}" has no value, so the later rows of the file are not '
                "trained on; write the file again with its labels, or raise data.label_delay"
            )
    newest_file = files[max_times.index(newest_time)]
    row_count = sum(span.row_count for spans in file_spans for span in spans)
    return WindowRows(sources, window, newest_time, tuple(problems), newest_file, row_count)


def find_window(newest_time: float, config: DataConfig) -> TimeRange:
    return TimeRange(
        float(np.floor(newest_time - config.window_seconds)) + 1,
        float(np.floor(newest_time - config.label_delay_seconds)) + 1,
    )


def read_source_chunks(
    source: Source, selection: ColumnSelection, config: DataConfig
) -> Iterator[dict[str, Column]]:
    """Yield the non-empty chunks of `source`. `selection` must have the time column, if any."""
    for chunk in read_chunks(source.file, selection, source.row_groups):
        if rows := filter_chunk(chunk, source.times, config):
            yield rows


def list_sources_since(file: DataFile, config: DataConfig | None, start: float) -> list[Source]:
    """Return the parts of `file` that are in a window that begins at `start`, or will be."""
    if config is None or start == -math.inf:
        return [Source(file)]
    return list(_list_sources(file, _read_spans(file, config), TimeRange(start)))


def _list_sources(file: DataFile, spans: list[_Span], window: TimeRange) -> Iterator[Source]:
    """A source that lies within `window` has a digest that does not depend on it."""
    starts = [0, *itertools.accumulate(span.row_count for span in spans)]
    size = max(MIN_SOURCE_ROW_COUNT, starts[-1] // _MAX_SOURCES_PER_FILE)
    selected = (
        index
        for index, span in enumerate(spans)
        if span.max_time >= window.start and span.min_time < window.stop
    )
    for _, members in itertools.groupby(selected, lambda index: starts[index] // size):
        indexes = tuple(members)
        times = TimeRange(
            window.start if min(spans[i].min_time for i in indexes) < window.start else -math.inf,
            window.stop if max(spans[i].max_time for i in indexes) >= window.stop else math.inf,
        )
        yield Source(file, None if len(indexes) == len(spans) else indexes, times)


def _find_newest_time(file: DataFile, spans: list[_Span], config: DataConfig) -> float:
    """Ignore a few rows that are hours ahead of both the file's own time and all its other rows.

    A local time without a zone can be ahead of the file's too, but then the other rows are.
    """
    max_time = max(span.max_time for span in spans)
    with translate_read_errors(file.path):
        modified_time = (file.modified_ns or file.path.stat().st_mtime_ns) / 1e9
    # A file with still later rows has lost its modification time, as in a container image.
    if not _STRAY_GAP_SECONDS < max_time - modified_time <= values.MAX_FUTURE_SECONDS:
        return max_time
    max_count = int(_MAX_STRAY_FRACTION * sum(span.row_count for span in spans))
    name = normalize_name(config.time_column or "")
    times = np.array([span.max_time for span in spans if span.max_time < modified_time])
    groups = [index for index, span in enumerate(spans) if span.max_time >= modified_time]
    for chunk in read_chunks(file, ColumnSelection([name]), groups):
        times = np.sort(np.append(times, values.parse_row_times(chunk[name])))[-max_count - 1 :]
    is_stray = times[1:] > np.maximum(times[:-1], modified_time) + _STRAY_GAP_SECONDS
    return float(times[is_stray.argmax()]) if is_stray.any() else max_time


def _find_unlabelled_time(source: Source, config: DataConfig) -> float:
    time_name, first_time = normalize_name(config.time_column or ""), math.inf
    for chunk in read_source_chunks(source, ColumnSelection(config.list_row_columns()), config):
        if (is_missing := np.isnan(parse_labels_and_weights(chunk, config)[0])).any():
            first_time = min(first_time, values.parse_row_times(chunk[time_name])[is_missing].min())
    return float(first_time)


def _read_spans(file: DataFile, config: DataConfig) -> list[_Span]:
    time_name, row_counts = normalize_name(config.time_column or ""), [0]
    if is_parquet(file.path):
        if (spans := _read_footer_spans(file, time_name, config)) is not None:
            return spans
        row_counts = count_group_rows(file)
    spans = [_Span() for _ in row_counts]
    has_delay = config.label_delay is not None
    selection = select_columns([time_name, normalize_name(config.label)], config)
    for chunk, slices in iterate_group_slices(file, selection, None, row_counts):
        times = values.parse_row_times(chunk[time_name])
        labels = parse_labels_and_weights(chunk, config)[0] if has_delay else np.zeros(len(times))
        for index, part in slices:
            span = spans[index]
            span.row_count += len(times[part])
            span.min_time = min(span.min_time, float(times[part].min()))
            span.max_time = max(span.max_time, float(times[part].max()))
            span.may_lack_labels |= bool(np.isnan(labels[part]).any())
    return spans


def _read_footer_spans(file: DataFile, time_name: str, config: DataConfig) -> list[_Span] | None:
    """Return None unless the footer or the partition shows that all times are valid."""
    with translate_read_errors(file.path), open_parquet(file.path) as parquet:
        row_counts = count_stored_rows(parquet.metadata)
        time_statistics = read_statistics(file, parquet, time_name)
        label_statistics = read_statistics(file, parquet, normalize_name(config.label))
        if (file.table_entry and file.table_entry.deletion_mask) or not any(row_counts):
            return None
        if time_statistics is None and (time := _read_partition_time(file, config)) is not None:
            bounds: list[tuple[float, ...]] = [(time, time)] * len(row_counts)
        else:
            bounds = list(map(_convert_bounds, time_statistics or [None]))
        if not all(item and item[1] <= values.compute_max_row_time() for item in bounds):
            return None
        # The null count does not cover NaN or a text such as "N/A".
        has_labels = [
            config.label_delay is None
            or bool(item and not item.null_count and item.physical_type[:3] in ("INT", "BOO"))
            for item in label_statistics or [None] * len(row_counts)
        ]
        if config.label_delay and config.weight_column:
            weight_statistics = read_statistics(file, parquet, normalize_name(config.weight_column))
            for index, item in enumerate(weight_statistics or [None] * len(row_counts)):
                has_labels[index] &= bool(item and not item.null_count)
    return [
        _Span(row_count, min_time, max_time, not is_labelled) if row_count else _Span()
        for row_count, (min_time, max_time), is_labelled in zip(
            row_counts, bounds, has_labels, strict=True
        )
    ]


def _read_partition_time(file: DataFile, config: DataConfig) -> float | None:
    name = normalize_name(config.time_column or "")
    if partition := select_partition_values(file, ColumnSelection([name])).get(name):
        column = Column(file.path, name, pa.repeat(partition[0], 1), 0, partition[1])
        return float(values.parse_row_times(column)[0])
    return None


def _convert_bounds(statistics: pq.Statistics | None) -> tuple[float, ...]:
    """Return the first and the last time, or nothing if they are unknown or a time is null."""
    if statistics is None or statistics.null_count:
        return ()
    logical_type = json.loads(statistics.logical_type.to_json())
    bounds = statistics.min_raw, statistics.max_raw
    if logical_type["Type"] == "Timestamp":
        return tuple(float(b // _TICKS_PER_SECOND[logical_type["timeUnit"]]) for b in bounds)
    return tuple(86_400.0 * bound for bound in bounds) if logical_type["Type"] == "Date" else ()
