"""Delta Lake, with partition values, column mapping and deletion vectors."""

import errno
import os
from pathlib import Path
from urllib.parse import unquote

import pyarrow as pa
from deltalake import DeltaTable

from gradmesh.data.tables import records
from gradmesh.data.tables.snapshot import Snapshot, TableEntry
from gradmesh.paths import list_children


def read_snapshot(root: Path) -> Snapshot:
    def get_name(uri: str) -> str:
        path = os.path.join(root, unquote(records.convert_to_local_path(uri)))
        return path.removeprefix(f"{root}/")

    commits = list_children(root / "_delta_log", "[0-9]" * 20 + ".json")
    table = DeltaTable(root.as_uri())
    # The library skips a commit whose `stat` fails.
    if any(int(path.stem) > table.version() for path in commits):
        raise OSError(errno.EIO, os.strerror(errno.EIO))
    actions = pa.table(table.get_add_actions())
    names = [get_name(uri) for uri in actions["path"].to_pylist()]
    masks = {
        get_name(uri.as_py()): records.encode_mask(~is_kept.values.to_numpy(zero_copy_only=False))
        for batch in pa.RecordBatchReader.from_stream(table.deletion_vectors())
        for uri, is_kept in zip(batch["filepath"], batch["selection_vector"], strict=True)
    }
    assert masks.keys() <= set(names)
    metadata = table.metadata()
    partitions = actions["partition"] if metadata.partition_columns else [{}] * len(names)
    entries = {
        name: TableEntry(
            partition_values=records.encode_values(dict(partition)),
            deletion_mask=masks.get(name, b""),
        )
        for name, partition in zip(names, partitions, strict=True)
    }
    mapping_mode = metadata.configuration.get("delta.columnMapping.mode", "none").lower()
    columns = []
    for field in table.schema().fields:
        mapping = {} if mapping_mode == "none" else field.metadata
        stored_name = mapping.get("delta.columnMapping.physicalName", field.name)
        field_id = int(mapping["delta.columnMapping.id"]) if mapping_mode == "id" else None
        columns.append(records.TableColumn(field.name, (stored_name,), field_id))
    enabled_formats = metadata.configuration.get("delta.universalFormat.enabledFormats", "")
    derived_formats = tuple(name.strip() for name in enabled_formats.lower().split(","))
    return Snapshot(entries, records.encode_schema(columns), derived_formats, str(metadata.id))
