"""Layouts in which a directory's listing differs from its rows."""

import json

import pytest
from deltalake import DeltaTable, write_deltalake

from gradmesh.data.config import DataConfig
from gradmesh.data.shards import find_shards
from gradmesh.errors import InputError
from tests.data import table_writers as writers
from tests.data.rows import read_column
from tests.data.table_writers import create_rows


def test_delta_partition_with_files_elsewhere_is_refused(tmp_path):
    write_deltalake(tmp_path, create_rows(0, 4), partition_by=["label"])
    assert read_column(tmp_path / "label=1", "row") == [1, 3]
    DeltaTable(tmp_path).alter.set_table_properties({"delta.columnMapping.mode": "name"})
    write_deltalake(tmp_path, create_rows(4, 8), mode="append")
    with pytest.raises(InputError, match="outside its directory"):
        read_column(tmp_path / "label=1", "row")


def test_iceberg_partition_behind_a_link_has_its_current_rows(tmp_path):
    table = writers.create_iceberg_table(root := tmp_path / "table")
    (tmp_path / "disk").mkdir()
    (root / "data").symlink_to(tmp_path / "disk")
    table.update_spec().add_identity("label").commit()
    table.append(create_rows(0, 6))
    table.delete("row == 1")
    assert read_column(root / "data/label=1", "row") == [3, 5]


def test_iceberg_table_whose_highest_version_is_outdated_is_refused(tmp_path):
    table = writers.create_iceberg_table(root := tmp_path / "table")
    table.append(create_rows(0, 4))
    min(root.glob("metadata/*.metadata.json")).rename(root / "metadata/v2.metadata.json")
    (root / "metadata/version-hint.text").write_text("2")
    with pytest.raises(InputError, match="only its catalog knows"):
        read_column(root, "row")


@pytest.mark.parametrize("cause", ["subdirectory", "bootstrap"])
def test_hudi_table_that_the_library_misreads_is_refused(tmp_path, cause):
    generator = "org.apache.hudi.keygen.SimpleKeyGenerator"
    overrides = {"table.partition.fields": "label", "table.keygenerator.class": generator}
    writers.create_hudi_table(tmp_path, overrides)
    instant = writers.commit_hudi_file(tmp_path, 0, "a-0", create_rows(0, 1), partition="0")
    if cause == "subdirectory":
        (tmp_path / "0/.snapshot").mkdir()
    else:
        for path in list(tmp_path.rglob(f"*{instant}*")):
            path.rename(path.with_name(path.name.replace(instant, "00000000000001")))
    with pytest.raises(InputError, match=cause):
        read_column(tmp_path, "row")


def test_link_within_a_shard_does_not_double_rows(write_file, tmp_path):
    write_file("shard/day/a.parquet", create_rows(0, 2))
    (tmp_path / "shard/current").symlink_to("day")
    (tmp_path / "shard/other.parquet").symlink_to(write_file("b.parquet", create_rows(2, 4)))
    assert read_column(tmp_path / "shard", "row") == [0, 1, 2, 3]
    assert find_shards(DataConfig(shards="shard"), tmp_path) == [tmp_path / "shard"]


def test_link_from_the_holdout_to_a_shard_is_refused(write_file, tmp_path):
    (tmp_path / "holdout").mkdir()
    (tmp_path / "holdout/a.parquet").symlink_to(write_file("shard/a.parquet", create_rows(0, 2)))
    with pytest.raises(InputError, match="more than once"):
        find_shards(DataConfig(shards="shard", holdout="holdout"), tmp_path)


def test_wildcard_skips_temporary_directories(write_file, tmp_path):
    path = write_file("_data/site/a.csv", "label\n1\n")
    write_file("_data/_temporary/0/a.csv", "label\n1\n")
    assert find_shards(DataConfig(shards="_data/**/*.csv"), tmp_path) == [path]
    assert find_shards(DataConfig(shards="_d*/*/*.csv"), tmp_path) == [path]


def test_shards_may_link_to_one_file_without_rows(write_file, tmp_path):
    for name in "ab":
        path = write_file(f"shards/{name}/rows.csv", "label\n1\n")
        path.with_name("empty.csv").symlink_to(write_file("blob", "label\n"))
    assert len(find_shards(DataConfig(shards="shards/*"), tmp_path)) == 2


def test_empty_and_null_partitions_are_different_shards(tmp_path):
    rows = create_rows(0, 2).append_column("site", [["", None]])
    write_deltalake(tmp_path, rows, partition_by=["site"])
    shards = find_shards(DataConfig(shards="site=*"), tmp_path)
    assert sorted(read_column(shard, "row") for shard in shards) == [[0], [1]]


def create_merge_on_read_table(root):
    writers.create_hudi_table(root, {"table.type": "MERGE_ON_READ"})
    return writers.commit_hudi_file(root, 0, "a-0", create_rows(0, 3), "deltacommit")


@pytest.mark.parametrize("file_id", ["a-0", "b-0"])
def test_hudi_log_files_of_a_pending_compaction_are_refused(tmp_path, file_id):
    create_merge_on_read_table(tmp_path)
    (tmp_path / ".hoodie/20240101000001000.compaction.requested").touch()
    writers.commit_hudi_file(tmp_path, 2, "c-0", create_rows(3, 6), "deltacommit")
    (tmp_path / f".{file_id}_20240101000001000.log.1_0-0-0").write_bytes(b"#HUDI#")
    with pytest.raises(InputError, match="compact the table"):
        read_column(tmp_path, "row")


@pytest.mark.parametrize(("action", "file_id"), [("commit", "a-0"), ("replacecommit", "b-0")])
def test_hudi_log_files_that_are_superseded_are_skipped(tmp_path, action, file_id):
    instant = create_merge_on_read_table(tmp_path)
    (tmp_path / f".a-0_{instant}.log.1_0-0-0").write_bytes(b"#HUDI#")
    instant = writers.commit_hudi_file(tmp_path, 1, file_id, create_rows(3, 6), action)
    if action == "replacecommit":
        path = tmp_path / f".hoodie/{instant}.{action}"
        replaced = {"partitionToReplaceFileIds": {"": ["a-0"]}}
        path.write_text(json.dumps(json.loads(path.read_text()) | replaced))
    assert read_column(tmp_path, "row") == [3, 4, 5]


@pytest.mark.parametrize("is_uniform", [False, True])
def test_logs_of_two_formats_must_agree_unless_one_is_generated(tmp_path, is_uniform):
    write_deltalake(root := tmp_path / "table", create_rows(0, 3))
    if is_uniform:
        lines = (root / f"_delta_log/{0:020}.json").read_text().splitlines()
        (action,) = (action for action in map(json.loads, lines) if "metaData" in action)
        action["metaData"]["configuration"] = {"delta.universalFormat.enabledFormats": "iceberg"}
        writers.commit_delta_actions(root, action)
    table = writers.create_iceberg_table(root)
    table.add_files([path.as_uri() for path in root.glob("*.parquet")])
    assert read_column(root, "row") == [0, 1, 2]
    if is_uniform:
        write_deltalake(root, create_rows(3, 5), mode="overwrite")
        assert read_column(root, "row") == [3, 4]
    else:
        table.overwrite(create_rows(3, 5))
        with pytest.raises(InputError, match=r"_delta_log and the Iceberg log .* different rows"):
            read_column(root, "row")


def test_hard_link_within_a_partition_does_not_double_rows(write_file, tmp_path):
    path = write_file("shard/day=1/a.parquet", create_rows(0, 2))
    path.with_name("latest.parquet").hardlink_to(path)
    (tmp_path / "shard/day=2").mkdir()
    (tmp_path / "shard/day=2/a.parquet").hardlink_to(path)
    assert read_column(tmp_path / "shard", "day") == ["1", "1", "2", "2"]
