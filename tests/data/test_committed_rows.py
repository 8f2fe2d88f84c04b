"""The rows read are those that the writer committed, or the shard is refused with a remedy."""

import base64
import json
import shutil
import uuid
from pathlib import Path

import pyarrow.parquet as pq
import pyarrow.parquet.encryption as encryption
import pytest
from sqlalchemy.orm import Session

from gradmesh.data.config import DataConfig
from gradmesh.data.shards import find_shards
from gradmesh.errors import InputError
from tests.data.rows import read_column
from tests.data.table_writers import create_iceberg_table, create_rows
from tests.workspace import TRAIN

CATALOG_VARIABLE = "PYICEBERG_CATALOG__TEST__URI"


@pytest.fixture
def catalog_uri(tmp_path, monkeypatch):
    monkeypatch.setattr("gradmesh.data.tables.snapshot.CATALOG_CACHE_SECONDS", 0)
    return f"sqlite:///{tmp_path}/catalog.db"


@pytest.fixture
def failed_table(tmp_path, monkeypatch, catalog_uri):
    """Rows 0 to 2 are committed. The metadata file with the highest number is not."""

    def lose_connection(_):
        raise ConnectionError

    table = create_iceberg_table(tmp_path / "table", catalog_uri)
    table.append(create_rows(0, 3))
    with monkeypatch.context() as patch, pytest.raises(ConnectionError):
        patch.setattr(Session, "commit", lose_connection)
        table.append(create_rows(3, 6))
    return table.refresh()


def get_metadata_path(table):
    return Path(table.metadata_location.removeprefix("file://"))


def test_iceberg_version_comes_from_the_catalog(failed_table, tmp_path, monkeypatch, catalog_uri):
    with pytest.raises(InputError, match=r"only its catalog knows.*version-hint"):
        read_column(tmp_path / "table", "row")
    monkeypatch.setenv(CATALOG_VARIABLE, catalog_uri)
    assert read_column(tmp_path / "table", "row") == [0, 1, 2]
    shutil.copytree(tmp_path / "table", tmp_path / "copy")
    failed_table.overwrite(create_rows(6, 8))
    assert read_column(tmp_path / "copy", "row") == [0, 1, 2]
    assert read_column(tmp_path / "table", "row") == [6, 7]

    properties = {"write.metadata.path": (tmp_path / "moved").as_uri()}
    failed_table.transaction().set_properties(properties).commit_transaction()
    failed_table.overwrite(create_rows(8, 10))
    assert read_column(tmp_path / "table", "row") == [8, 9]


def test_iceberg_version_comes_from_a_named_file(failed_table, tmp_path):
    path = get_metadata_path(failed_table)
    assert read_column(path, "row") == [0, 1, 2]
    path.with_name("version-hint.text").write_text(f"{path.name}\n")
    assert read_column(tmp_path / "table", "row") == [0, 1, 2]
    with pytest.raises(InputError, match="more than once"):
        find_shards(DataConfig(shards=str(path), holdout="table/data"), tmp_path)


def test_a_run_trains_on_a_metadata_file_and_resumes(failed_table, workspace):
    data = f'shards = "{get_metadata_path(failed_table)}"'
    workspace.write_file("job.toml", f"[data]\n{data}\n[training]\nrounds = 5")
    for _ in range(2):
        assert workspace.run_json(*TRAIN)["audit"]["passed"]


def test_iceberg_version_comes_from_hadoop_names_despite_an_outdated_hint(tmp_path):
    create_iceberg_table(tmp_path).append(create_rows(0, 3))
    for version, path in enumerate(sorted(tmp_path.glob("metadata/*.metadata.json")), 9):
        path.rename(path.with_name(f"v{version}.metadata.json"))
    (tmp_path / "metadata/version-hint.text").write_text("9")
    assert read_column(tmp_path, "row") == [0, 1, 2]


def test_iceberg_files_without_their_metadata_are_refused(tmp_path, catalog_uri):
    properties = {"write.metadata.path": (tmp_path / "other/moved").as_uri()}
    table = create_iceberg_table(tmp_path / "table", catalog_uri, properties=properties)
    table.append(create_rows(0, 3))
    table.delete("row == 1")
    with pytest.raises(InputError, match="metadata is elsewhere"):
        read_column(tmp_path / "table", "row")
    assert read_column(get_metadata_path(table), "row") == [0, 2]


def test_databricks_markers_select_the_files(write_file, tmp_path):
    # Vacuumed markers, overwritten, failed, committed, and a speculative task of that commit.
    names = [f"part-0-tid-{tid}-{row}.parquet" for row, tid in enumerate([1, 2, 3, 4, 4])]
    for row, name in enumerate(names):
        write_file(f"shard/day=1/{name}", create_rows(row, row + 1))
    for transaction_id in (3, 4):
        write_file(f"shard/day=1/_started_{transaction_id}", "")
    commit = json.dumps({"added": [names[3]], "removed": [names[1]]})
    marker = write_file("shard/day=1/_committed_4", commit)
    assert read_column(tmp_path / "shard", "row") == [0, 3]
    shards = find_shards(DataConfig(shards="shard/*/*.parquet"), tmp_path)
    assert [shard.name for shard in shards] == [names[0], names[3]]
    marker.write_text(commit[:20])
    with pytest.raises(InputError, match="commit marker is incomplete"):
        read_column(tmp_path / "shard", "row")


def test_files_of_an_unfinished_spark_job_are_not_read(write_file, tmp_path):
    for row, (directory, job) in enumerate([("", 0), ("", 1), ("_temporary/0/attempt/", 1)]):
        name = f"shard/{directory}day=1/part-0000{row}-{uuid.UUID(int=job)}.c000.parquet"
        write_file(name, create_rows(row, row + 1))
    with pytest.raises(InputError, match="no _SUCCESS"):
        read_column(tmp_path / "shard", "row")
    write_file("shard/_SUCCESS", "")
    assert read_column(tmp_path / "shard", "row") == [0]
    assert len(find_shards(DataConfig(shards="shard/**/*.parquet"), tmp_path)) == 1


def test_an_underscore_directory_is_a_partition_unless_it_is_staged(write_file, tmp_path):
    for row, name in enumerate(["a/_day=1", "a/_day=2", "b/day=1", "b/_day=2", "b/_tmp.day=3"]):
        write_file(f"{name}/rows.parquet", create_rows(row, row + 1))
    assert read_column(tmp_path / "a", "_day") == ["1", "2"]
    assert read_column(tmp_path / "b", "row") == [2]
    assert len(find_shards(DataConfig(shards="*/*"), tmp_path)) == 3


@pytest.mark.parametrize("name", ["_rows.csv", ".export/000000_0", "day=1.tmp/a.csv", "a.csv.part"])
def test_a_directory_with_only_skipped_data_is_refused(write_file, tmp_path, name):
    for sidecar in ("_SUCCESS", ".DS_Store", ".a.csv.crc", "._a.csv"):
        write_file(f"shard/{sidecar}", "metadata")
    assert read_column(tmp_path / "shard", "label") == []
    write_file(f"shard/{name}", "label\n1\n")
    with pytest.raises(InputError, match=f"such as {name}, are skipped"):
        read_column(tmp_path / "shard", "label")


class PlaintextKms(encryption.KmsClient):
    def wrap_key(self, key, master_key_identifier):
        return base64.b64encode(key)


@pytest.mark.parametrize("name", ["rows.parquet", "rows"])
@pytest.mark.parametrize("has_plaintext_footer", [False, True])
def test_encrypted_parquet_is_named_as_such(tmp_path, name, has_plaintext_footer):
    config = encryption.EncryptionConfiguration(
        footer_key="a", column_keys={"b": ["row"]}, plaintext_footer=has_plaintext_footer
    )
    factory = encryption.CryptoFactory(lambda _: PlaintextKms())
    properties = factory.file_encryption_properties(encryption.KmsConnectionConfig(), config)
    pq.write_table(create_rows(0, 3), tmp_path / name, encryption_properties=properties)
    with pytest.raises(InputError, match="modular encryption"):
        read_column(tmp_path / name, "row")
