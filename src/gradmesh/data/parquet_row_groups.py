"""Streaming of Parquet. No batch is returned unless its length agrees with the footer."""

import itertools
from collections.abc import Iterator, Sequence
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq

from gradmesh.data.parquet_pages import hide_empty_pages
from gradmesh.objects import ObjectPath

_MAX_CHUNK_ROW_COUNT = 1 << 16
_MAX_CHUNK_VALUE_COUNT = 1 << 20
_BUFFER_BYTES = 1 << 16


def open_parquet(source: Path | pa.NativeFile) -> pq.ParquetFile:
    """Open `source` so that memory use does not depend on the size of its row groups."""
    if is_object := isinstance(source, ObjectPath):
        source = source.open()
    return pq.ParquetFile(
        # PyArrow takes a relative path with a colon for a URI, and expands a leading "~".
        source.absolute() if isinstance(source, Path) else source,
        buffer_size=_BUFFER_BYTES,
        # An object needs few, large requests.
        pre_buffer=is_object,
        page_checksum_verification=True,
        # In nanoseconds, Spark's timestamps outside the years 1677 to 2262 wrap around.
        coerce_int96_timestamp_unit="us",
    )


def read_row_groups(
    path: Path, parquet: pq.ParquetFile, row_groups: Sequence[int], names: list[str]
) -> Iterator[pa.RecordBatch]:
    """Yield every stored row of `row_groups`."""
    batch_size = min(_MAX_CHUNK_ROW_COUNT, _MAX_CHUNK_VALUE_COUNT // max(len(names), 1))
    for run in _split_runs(parquet.metadata, row_groups, batch_size):
        batch_count = 0
        try:
            for batch in _read_run(parquet, run, names, batch_size):
                yield batch
                batch_count += 1
        except pa.ArrowInvalid:
            with (
                path.open("rb") as stream,
                open_parquet(hide_empty_pages(stream, parquet.metadata, run)) as patched,
            ):
                batches = _read_run(patched, run, names, batch_size)
                yield from itertools.islice(batches, batch_count, None)


def _split_runs(
    metadata: pq.FileMetaData, row_groups: Sequence[int], batch_size: int
) -> Iterator[list[int]]:
    """Yield single row groups, or several that fit in one batch.

    PyArrow continues a column that ends early with the next row group. In a longer run, full
    batches would then pair values from different rows before any row is found to be missing.
    """
    run: list[int] = []
    run_row_count = 0
    for index in row_groups:
        if index >= metadata.num_row_groups:
            raise pa.ArrowInvalid(f"the file no longer has row group {index}")
        row_count = metadata.row_group(index).num_rows
        if run and run_row_count + row_count > batch_size:
            yield run
            run, run_row_count = [], 0
        if row_count:
            run.append(index)
            run_row_count += row_count
    if run:
        yield run


def _read_run(
    parquet: pq.ParquetFile, run: list[int], names: list[str], batch_size: int
) -> Iterator[pa.RecordBatch]:
    row_count = sum(parquet.metadata.row_group(index).num_rows for index in run)
    # Arrow splits a batch where a dictionary changes, so one batch may arrive in several parts.
    parts = parquet.iter_batches(batch_size, run, names, use_threads=False)
    for offset in range(0, row_count, batch_size):
        batch_parts, missing_count = [], min(batch_size, row_count - offset)
        while missing_count > 0 and (part := next(parts, None)) is not None:
            # Arrow's reader does not check that strings are UTF-8, and later kernels would raise.
            part.validate(full=True)
            batch_parts.append(part)
            missing_count -= len(part)
        if missing_count:
            raise pa.ArrowInvalid("a row group has fewer rows than the footer states")
        yield from batch_parts
