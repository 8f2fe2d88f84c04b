"""Creates tables. Commits that the Python libraries cannot write follow the specifications."""

import json
import struct
import uuid
import zlib

import pyarrow as pa
import pyarrow.parquet as pq
from pyiceberg.catalog.sql import SqlCatalog
from pyiceberg.manifest import (
    DataFile,
    DataFileContent,
    FileFormat,
    ManifestContent,
    ManifestWriterV2,
)
from pyiceberg.typedef import Record
from pyroaring import BitMap


def create_rows(start, stop):
    rows = range(start, stop)
    shops = [("a b", "c/%20", None)[row % 3] for row in rows]
    return pa.table({"row": rows, "shop": shops, "label": [row % 2 for row in rows]})


def encode_deletion_vector(indices):
    """Delta Lake and Iceberg share this format."""
    content = struct.pack("<IQI", 1681511377, 1, 0) + BitMap(indices).serialize()
    return struct.pack(">I", len(content)) + content + struct.pack(">I", zlib.crc32(content))


def commit_delta_actions(root, *actions):
    version = len(list(root.glob("_delta_log/*.json")))
    (root / f"_delta_log/{version:020}.json").write_text("\n".join(map(json.dumps, actions)))


def delete_delta_rows(root, indices):
    """Give the only file of the first commit a deletion vector."""
    lines = (root / f"_delta_log/{0:020}.json").read_text().splitlines()
    (addition,) = (action["add"] for action in map(json.loads, lines) if "add" in action)
    vector = encode_deletion_vector(indices)
    (root / f"deletion_vector_{uuid.UUID(int=0)}.bin").write_bytes(b"\1" + vector)
    descriptor = {"storageType": "u", "pathOrInlineDv": "0" * 20, "offset": 1}
    descriptor |= {"sizeInBytes": len(vector) - 8, "cardinality": len(indices)}
    removal = {"path": addition["path"], "dataChange": True}
    commit_delta_actions(
        root, {"remove": removal}, {"add": addition | {"deletionVector": descriptor}}
    )


class HintingCatalog(SqlCatalog):
    def commit_table(self, table, *arguments):
        response = super().commit_table(table, *arguments)
        hint_file = table.io.new_output(f"{table.location()}/metadata/version-hint.text")
        with hint_file.create(overwrite=True) as stream:
            stream.write(response.metadata_location.encode())
        return response


def create_iceberg_table(root, catalog_uri=None, **options):
    """Without `catalog_uri`, each commit is recorded in version-hint.text."""
    catalog_type = SqlCatalog if catalog_uri else HintingCatalog
    uri = catalog_uri or "sqlite:///:memory:"
    catalog = catalog_type("test", uri=uri, warehouse=root.parent.as_uri())
    catalog.create_namespace("test")
    return catalog.create_table(
        "test.rows", create_rows(0, 1).schema, location=root.as_uri(), **options
    )


def delete_iceberg_rows(
    table, indices, monkeypatch, file_format, content=DataFileContent.POSITION_DELETES
):
    """Commit a delete file for the table's only data file."""
    (task,) = table.scan().plan_files()
    location = f"{table.location()}/data/deletes"
    with table.io.new_output(location).create() as stream:
        if file_format == FileFormat.PARQUET:
            columns = {"file_path": [task.file.file_path] * len(indices), "pos": indices}
            pq.write_table(pa.table(columns), stream)
        else:
            vector = encode_deletion_vector(indices)
            blob = {"type": "deletion-vector-v1", "fields": [], "offset": 4, "length": len(vector)}
            blob |= {"snapshot-id": -1, "sequence-number": -1}
            blob["properties"] = {"referenced-data-file": task.file.file_path}
            footer = json.dumps({"blobs": [blob]}).encode()
            stream.write(
                b"PFA1".join([b"", vector, footer + struct.pack("<II", len(footer), 0), b""])
            )
    delete_file = DataFile.from_args(
        content=content,
        file_path=location,
        file_format=file_format,
        partition=Record(),
        record_count=len(indices),
        file_size_in_bytes=len(table.io.new_input(location)),
    )
    delete_file.spec_id = 0
    monkeypatch.setattr(ManifestWriterV2, "content", lambda _: ManifestContent.DELETES)
    with table.transaction() as transaction, transaction.update_snapshot().fast_append() as update:
        update.append_data_file(delete_file)


def create_hudi_table(root, overrides=()):
    properties = {
        "table.name": "rows",
        "table.type": "COPY_ON_WRITE",
        "table.version": 6,
        "table.recordkey.fields": "row",
        "table.keygenerator.class": "org.apache.hudi.keygen.NonpartitionedKeyGenerator",
        "timeline.layout.version": 1,
    } | dict(overrides)
    (root / ".hoodie").mkdir(parents=True)
    lines = (f"hoodie.{key}={value}\n" for key, value in properties.items())
    (root / ".hoodie/hoodie.properties").write_text("".join(lines))


def commit_hudi_file(root, commit_index, file_id, rows, action="commit", partition=""):
    instant = f"2024010100000{commit_index}000"
    name = f"{partition}/{file_id}_0-0-0_{instant}.parquet".lstrip("/")
    for suffix in ("file_name", "partition_path", "record_key", "commit_seqno", "commit_time"):
        rows = rows.add_column(0, f"_hoodie_{suffix}", [[instant] * len(rows)])
    (root / partition).mkdir(exist_ok=True)
    (root / partition / ".hoodie_partition_metadata").touch()
    pq.write_table(rows, root / name)
    types = {"row": "long", "shop": ["null", "string"], "label": "long"}
    fields = [{"name": name, "type": field_type} for name, field_type in types.items()]
    metadata = {
        "partitionToWriteStats": {partition: [{"fileId": file_id, "path": name}]},
        "extraMetadata": {"schema": json.dumps({"type": "record", "name": "r", "fields": fields})},
    }
    (root / f".hoodie/{instant}.{action}").write_text(json.dumps(metadata))
    return instant
