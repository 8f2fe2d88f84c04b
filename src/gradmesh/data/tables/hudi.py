"""Hudi tables whose rows are all in base files: copy-on-write, or compacted merge-on-read."""

import os
from pathlib import Path

from hudi import HudiTable

from gradmesh.data.tables import records
from gradmesh.data.tables.snapshot import Snapshot, TableEntry
from gradmesh.errors import InputError

# Base files end in their instant, and Hudi reserves this one.
_SKELETON_SUFFIX = "_00000000000001.parquet"


def read_snapshot(root: Path) -> Snapshot:
    try:
        table = HudiTable(root.as_uri())
    except Exception as error:
        # This reads only the table's properties and file names, so the message has no row value.
        raise InputError(f"{error}; correct the table, or export it to Parquet") from None
    file_slices = table.get_file_slices()
    _check_partitions_are_listed(root, {item.partition_path for item in file_slices})
    if not file_slices:
        return Snapshot({})
    if any(root.glob(".hoodie/.schema/*.schemacommit")):
        raise InputError(
            "its library cannot apply the column renames of hoodie.schema.on.read.enable; export "
            "the table to Parquet"
        )
    if any(file_slice.has_log_files() for file_slice in file_slices):
        raise InputError("some updates are only in merge-on-read log files; compact the table")
    entries = {file_slice.base_file_relative_path(): TableEntry() for file_slice in file_slices}
    if any(name.endswith(_SKELETON_SUFFIX) for name in entries):
        raise InputError(
            "the files of its METADATA_ONLY bootstrap lack the columns; export the table to Parquet"
        )
    columns = (records.TableColumn(name, (name,)) for name in table.get_schema().names)
    return Snapshot(entries, records.encode_schema(columns))


def _check_partitions_are_listed(root: Path, listed_names: set[str]) -> None:
    """The library omits partitions with subdirectories."""
    for directory, subdirectories, files in os.walk(root):
        subdirectories[:] = [name for name in subdirectories if name != ".hoodie"]
        name = os.path.relpath(directory, root).removeprefix(".")
        if not any(file.startswith(".hoodie_partition_metadata") for file in files):
            continue
        if subdirectories and name not in listed_names:
            raise InputError(
                f"its library omits the partition {name!r}, which has the subdirectory "
                f"{min(subdirectories)!r}; move that out of the table"
            )
