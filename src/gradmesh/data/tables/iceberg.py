"""Iceberg, with schema evolution, position deletes and deletion vectors."""

import re
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path

import numpy as np
import pyarrow as pa
from pyiceberg.catalog.noop import NoopCatalog
from pyiceberg.io.pyarrow import PyArrowFile, PyArrowFileIO, schema_to_pyarrow
from pyiceberg.manifest import DataFile, FileFormat
from pyiceberg.table import StaticTable
from pyiceberg.table.deletion_vector import deletion_vectors_from_puffin_file
from pyiceberg.table.metadata import TableMetadata
from pyiceberg.table.puffin import PuffinFile
from pyiceberg.transforms import IdentityTransform

from gradmesh.data.parquet_row_groups import open_parquet, read_row_groups
from gradmesh.data.tables import records
from gradmesh.data.tables.iceberg_versions import (
    fetch_catalog_version,
    find_local_version,
    read_metadata,
)
from gradmesh.data.tables.snapshot import Snapshot, TableEntry, get_table_directory
from gradmesh.errors import InputError


class _RelocatedFileIO(PyArrowFileIO):
    """The metadata has the writer's absolute locations. This opens their copies under `root`."""

    def __init__(self, table_location: str, root: Path) -> None:
        super().__init__()
        self._prefix = _remove_scheme(table_location).rstrip("/") + "/"
        self._root = root

    def get_name(self, location: str) -> str:
        if (path := _remove_scheme(location)).startswith(self._prefix):
            return path.removeprefix(self._prefix).lstrip("/")
        return records.convert_to_local_path(location)

    def get_path(self, location: str) -> Path:
        return self._root / self.get_name(location)

    def new_input(self, location: str) -> PyArrowFile:
        return super().new_input(str(self.get_path(location)))


def read_snapshot(source: Path) -> Snapshot:
    """`source` is the table's directory, or the metadata file of one version."""
    root = get_table_directory(source)
    local_path = find_local_version(root) if source == root else source
    metadata = read_metadata(local_path or fetch_catalog_version(root))
    # The path of such a file says nothing about the table's directory.
    is_relocated = source == root or "write.metadata.path" not in metadata.properties
    file_io = _RelocatedFileIO(metadata.location if is_relocated else str(root), root)
    table = StaticTable((root.name,), metadata, str(root), file_io, NoopCatalog("local"))
    try:
        tasks = list(table.scan().plan_files())
    except ValueError as error:
        if "equality deletes" not in str(error):
            raise
        raise InputError(
            "PyIceberg cannot apply its equality deletes; run rewrite_data_files on the table"
        ) from None
    deleted_indices = defaultdict(list)
    for delete_file in {file for task in tasks for file in task.delete_files}:
        for location, indices in _read_deletions(delete_file, file_io):
            deleted_indices[delete_file, location].append(indices.to_numpy())
    entries = {}
    for task in tasks:
        _require_parquet(task.file)
        mask = np.zeros(task.file.record_count if task.delete_files else 0, np.bool_)
        for delete_file in task.delete_files:
            for indices in deleted_indices[delete_file, task.file.file_path]:
                mask[indices] = True
        entries[file_io.get_name(task.file.file_path)] = TableEntry(
            partition_values=records.encode_values(_get_implicit_values(task.file, metadata)),
            deletion_mask=records.encode_mask(mask),
        )
    # Imported files have no field IDs.
    stored_names = {field.field_id: tuple(field.names) for field in metadata.name_mapping() or ()}
    columns = (
        records.TableColumn(
            field.name, stored_names.get(field.field_id, (field.name,)), field.field_id
        )
        for field in metadata.schema().fields
    )
    return Snapshot(
        entries,
        records.encode_schema(columns),
        uuid=str(metadata.table_uuid),
        is_from_catalog=not local_path,
    )


def _get_implicit_values(file: DataFile, metadata: TableMetadata) -> dict[str, pa.Scalar]:
    """Return the values of columns that `file` may lack: defaults and identity partitions."""
    fields = metadata.schema().fields
    values = {field.field_id: field.initial_default for field in fields}
    for index, partition_field in enumerate(metadata.specs()[file.spec_id].fields):
        if isinstance(partition_field.transform, IdentityTransform):
            values[partition_field.source_id] = file.partition[index]
    return {
        field.name: pa.scalar(values[field.field_id], schema_to_pyarrow(field.field_type))
        for field in fields
        if values[field.field_id] is not None
    }


def _read_deletions(file: DataFile, file_io: _RelocatedFileIO) -> Iterator[tuple[str, pa.Array]]:
    """Yield the locations of data files, each with indices of its deleted rows."""
    path = file_io.get_path(file.file_path)
    if file.file_format == FileFormat.PUFFIN:
        for vector in deletion_vectors_from_puffin_file(PuffinFile(path.read_bytes())):
            yield vector.referenced_data_file, vector.to_vector()
        return
    _require_parquet(file)
    with open_parquet(path) as parquet:
        row_groups = range(parquet.num_row_groups)
        for batch in read_row_groups(path, parquet, row_groups, ["file_path", "pos"]):
            groups = pa.table(batch).group_by("file_path").aggregate([("pos", "list")])
            for location, indices in zip(groups["file_path"], groups["pos_list"], strict=True):
                yield location.as_py(), indices.values


def _require_parquet(file: DataFile) -> None:
    if file.file_format != FileFormat.PARQUET:
        raise InputError(
            f"{file.file_path} is not Parquet; set the table's write.format.default to parquet, "
            "and run rewrite_data_files on it"
        )


def _remove_scheme(location: str) -> str:
    """Writers of one table differ in these: `file:/` and `file:///`, or `s3://` and `s3a://`."""
    return re.sub(r"^[a-z][a-z0-9]*:/+", "/", location)
