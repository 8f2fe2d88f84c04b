"""The columns and rows of a Parquet file, after its table's column mapping and deletions."""

import itertools
import re
from collections.abc import Iterator, Sequence

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from numpy.typing import NDArray

from gradmesh.data.columns import ColumnSelection
from gradmesh.data.data_file import DataFile
from gradmesh.data.parquet_row_groups import open_parquet, read_row_groups
from gradmesh.data.tables import records
from gradmesh.errors import InputError

# The data files of Iceberg's own libraries, and those of Trino.
_ICEBERG_FILE_NAME = re.compile(r"([0-9]{5}-[0-9]+|[0-9_]{22}\w{5})-[0-9a-f]{8}-[0-9a-f-]{27}")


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
