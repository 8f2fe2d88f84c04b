"""Streaming of Parquet. No batch is returned unless its length agrees with the footer."""

import itertools
import re
from collections.abc import Iterator, Sequence
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from numpy.typing import NDArray

from gradmesh.data.columns import ColumnSelection
from gradmesh.data.data_file import DataFile
from gradmesh.data.parquet_pages import hide_empty_pages
from gradmesh.data.tables import records
from gradmesh.errors import InputError
from gradmesh.objects import ObjectPath

_MAX_CHUNK_ROW_COUNT = 1 << 16
_MAX_CHUNK_VALUE_COUNT = 1 << 20
_BUFFER_BYTES = 1 << 16
# The data files of Iceberg's own libraries, and those of Trino.
_ICEBERG_FILE_NAME = re.compile(r"([0-9]{5}-[0-9]+|[0-9_]{22}\w{5})-[0-9a-f]{8}-[0-9a-f-]{27}")


def open_parquet(source: Path | pa.Buffer) -> pq.ParquetFile:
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


def read_parquet(
    file: DataFile, selection: ColumnSelection, row_groups: Sequence[int] | None
) -> Iterator[pa.RecordBatch]:
    """Yield the selected columns without deleted rows. Those not stored have the type null."""
    with open_parquet(file.path) as parquet:
        row_counts = count_stored_rows(parquet.metadata)
        row_groups = range(len(row_counts)) if row_groups is None else row_groups
        if not any(row_counts):
            return
        stored_names = match_columns(file, parquet, selection)
        masks = split_deletion_mask(file, row_counts)
        is_kept = ~np.concatenate([masks[index] for index in row_groups]) if masks else None
        read_names = [name for name in stored_names.values() if name is not None]
        for batch in read_row_groups(file.path, parquet, row_groups, read_names):
            if is_kept is not None:
                batch, is_kept = batch.filter(is_kept[: len(batch)]), is_kept[len(batch) :]
            batch = batch.select(read_names)
            for index, (name, stored_name) in enumerate(stored_names.items()):
                if stored_name is None:
                    batch = batch.add_column(index, name, pa.nulls(len(batch)))
            yield batch.rename_columns(list(stored_names))


def match_columns(
    file: DataFile, parquet: pq.ParquetFile, selection: ColumnSelection
) -> dict[str, str | None]:
    """Map each selected column to its name in the file, or to None if only the table has it."""
    schema = parquet.schema_arrow
    header = stored_names = schema.names
    if file.table_entry and file.table_entry.schema:
        columns = records.map_columns(file.table_entry.schema, schema)
        header, stored_names = list(columns), list(columns.values())
    elif file.name and _ICEBERG_FILE_NAME.match(file.path.name) and _has_field_ids(schema):
        raise InputError(
            f"{file}: the file is from an Iceberg table whose metadata is elsewhere, so it may be "
            "deleted or uncommitted; name the table's current .metadata.json file as the shard, "
            "or rename the files if all of them are current"
        )
    indices = selection.match_header(file.path, header)
    return {name: stored_names[index] for name, index in indices.items()}


def read_statistics(
    file: DataFile, parquet: pq.ParquetFile, name: str
) -> list[pq.Statistics | None] | None:
    """Return each row group's bounds and null count, or None if the column is not stored."""
    stored_name = match_columns(file, parquet, ColumnSelection((), name.__eq__)).get(name)
    metadata = parquet.metadata
    paths = [metadata.schema.column(index).path for index in range(metadata.num_columns)]
    if stored_name not in paths:
        return None
    groups, index = (
        map(metadata.row_group, range(metadata.num_row_groups)),
        paths.index(stored_name),
    )
    items = (group.column(index).statistics for group in groups)
    return [item if item and item.has_min_max and item.has_null_count else None for item in items]


def _has_field_ids(schema: pa.Schema) -> bool:
    return all(b"PARQUET:field_id" in (field.metadata or {}) for field in schema)


def count_stored_rows(metadata: pq.FileMetaData) -> list[int]:
    """Return the row count of each row group."""
    row_counts = [metadata.row_group(index).num_rows for index in range(metadata.num_row_groups)]
    # Some writers leave the total at 0.
    if metadata.num_rows not in (0, sum(row_counts)):
        raise pa.ArrowInvalid("the footer's row count differs from that of its row groups")
    return row_counts


def count_live_rows(file: DataFile, parquet: pq.ParquetFile) -> list[int]:
    """As `count_stored_rows`, without deleted rows."""
    row_counts = count_stored_rows(parquet.metadata)
    masks = split_deletion_mask(file, row_counts)
    return [int(np.count_nonzero(~mask)) for mask in masks] or row_counts


def split_deletion_mask(file: DataFile, row_counts: list[int]) -> list[NDArray[np.bool_]]:
    """Return one mask for each row group, or an empty list if no row is deleted."""
    if not (file.table_entry and file.table_entry.deletion_mask):
        return []
    mask = records.decode_mask(file.table_entry.deletion_mask, sum(row_counts))
    return np.split(mask, list(itertools.accumulate(row_counts[:-1])))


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
            with open_parquet(hide_empty_pages(path, parquet.metadata, run)) as patched:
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
