"""Hudi tables whose rows are all in base files: copy-on-write, or compacted merge-on-read."""

from pathlib import Path

from hudi import HudiTable

from gradmesh.data.tables import records
from gradmesh.data.tables.snapshot import Snapshot, TableEntry
from gradmesh.errors import InputError


def read_snapshot(root: Path) -> Snapshot:
    try:
        table = HudiTable(root.as_uri())
    except Exception as error:
        # This reads only the table's properties and file names, so the message has no row value.
        raise InputError(f"{error}; correct the table, or export it to Parquet") from None
    if not (file_slices := table.get_file_slices()):
        return Snapshot({})
    if any(root.glob(".hoodie/.schema/*.schemacommit")):
        raise InputError(
            "its library cannot apply the column renames of hoodie.schema.on.read.enable; export "
            "the table to Parquet"
        )
    if any(file_slice.has_log_files() for file_slice in file_slices):
        raise InputError("some updates are only in merge-on-read log files; compact the table")
    entries = {file_slice.base_file_relative_path(): TableEntry() for file_slice in file_slices}
    columns = (records.TableColumn(name, (name,)) for name in table.get_schema().names)
    return Snapshot(entries, records.encode_schema(columns))
