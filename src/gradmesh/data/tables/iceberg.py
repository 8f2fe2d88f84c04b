"""Iceberg without a catalog, with schema evolution, position deletes and deletion vectors."""

import re
from collections import Counter, defaultdict
from collections.abc import Iterator
from pathlib import Path

import numpy as np
import pyarrow as pa
from pyiceberg.catalog.noop import NoopCatalog
from pyiceberg.io.pyarrow import PyArrowFile, PyArrowFileIO, schema_to_pyarrow
from pyiceberg.manifest import DataFile, FileFormat
from pyiceberg.serializers import FromInputFile
from pyiceberg.table import StaticTable
from pyiceberg.table.deletion_vector import deletion_vectors_from_puffin_file
from pyiceberg.table.metadata import TableMetadata
from pyiceberg.table.puffin import PuffinFile
from pyiceberg.transforms import IdentityTransform

from gradmesh.data.parquet_files import open_parquet, read_row_groups
from gradmesh.data.tables import records
from gradmesh.data.tables.snapshot import Snapshot, TableEntry
from gradmesh.errors import InputError
from gradmesh.paths import (
    list_children,
)

_METADATA_VERSION = re.compile(r"v?([0-9]+)[-.]")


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


def read_snapshot(root: Path) -> Snapshot:
    metadata = _read_current_metadata(root)
    file_io = _RelocatedFileIO(metadata.location, root)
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
    return Snapshot(entries, records.encode_schema(columns), uuid=str(metadata.table_uuid))


def _read_current_metadata(root: Path) -> TableMetadata:
    """Return the highest version, unless another file could be the one that the catalog names."""
    versions = defaultdict(list)
    for path in list_children(root / "metadata", "*.metadata.json"):
        if match := _METADATA_VERSION.match(path.name):
            versions[int(match[1])].append(path)
    # A dropped table leaves its versions beside those of a new one at the same location.
    candidates = {
        path: FromInputFile.table_metadata(PyArrowFileIO().new_input(str(path)))
        for version, paths in versions.items()
        if Counter(map(_has_hadoop_name, paths))
        - Counter(map(_has_hadoop_name, versions.get(version + 1, ())))
        for path in paths
    }
    latest_path, *other_paths = versions[max(versions)]
    if other_paths or len({metadata.table_uuid for metadata in candidates.values()}) > 1:
        raise InputError(
            f"any of {', '.join(sorted(path.name for path in candidates))} can be its current "
            "version; run remove_orphan_files on the table, or write it to a new directory"
        )
    # A catalog that registers a table with Hadoop's file names numbers its commits from 0 again.
    for path, metadata in candidates.items():
        if metadata.last_updated_ms > candidates[latest_path].last_updated_ms:
            raise InputError(
                f"{latest_path.name} has the highest version number, but {path.name} is newer; "
                "move the metadata files of the earlier catalog out of the directory"
            )
    return candidates[latest_path]


def _has_hadoop_name(path: Path) -> bool:
    return path.name.startswith("v")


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
