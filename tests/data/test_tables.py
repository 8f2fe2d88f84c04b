"""The rows read from a table's directory are those of its current version."""

import json
import shutil
import sys
from datetime import UTC, date, datetime
from functools import partial

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from deltalake import DeltaTable, WriterProperties, write_deltalake
from hudi import HudiTable
from pyiceberg.manifest import DataFileContent, FileFormat
from pyiceberg.transforms import BucketTransform
from pyiceberg.types import StringType

from gradmesh.data.config import DataConfig
from gradmesh.data.growing_shard import GrowingShard
from gradmesh.data.sampler import ShardSampler
from gradmesh.data.shards import find_shards
from gradmesh.data.tables import snapshot
from gradmesh.data.tables.__main__ import read_snapshot
from gradmesh.errors import InputError
from tests.data import table_writers as writers
from tests.data.rows import iterate_rows, read_column
from tests.data.table_writers import create_rows
from tests.data.test_growing_shard import ENCODING
from tests.workspace import TRAIN

pytestmark = pytest.mark.usefixtures("scale_down_segments")

BATCH_SIZE = 10
DELETION_VECTORS = {"delta.enableDeletionVectors": "true"}


@pytest.fixture
def root(tmp_path):
    return tmp_path / "table"


def assert_rows(shard, expected):
    sort_rows = partial(sorted, key=lambda row: row["row"])
    assert sort_rows(iterate_rows(shard)) == sort_rows(pa.table(expected).to_pylist())


@pytest.mark.parametrize("mapping_mode", ["none", "name", "id"])
def test_delta_table_after_updates_and_a_move(root, mapping_mode):
    rows = create_rows(0, 12).append_column("day", [[date(2024, 1, 31)] * 12])
    rows = rows.append_column("time", [[datetime(2024, 1, 31, 13, tzinfo=UTC)] * 12])
    configuration = {"delta.columnMapping.mode": mapping_mode}
    write_deltalake(root, rows, partition_by=["shop", "day", "time"], configuration=configuration)
    table = DeltaTable(root)
    table.delete("row < 2")
    table.create_checkpoint()
    table.update({"label": "1"}, predicate="row = 4")
    expected = pa.table(table.scan())
    assert len(expected) == 10
    assert_rows(root.rename(root.with_name("moved é#1")), expected)


def test_delta_column_is_null_in_older_files(root):
    write_deltalake(root, create_rows(2, 3).drop_columns("shop"))
    write_deltalake(root, create_rows(0, 2), mode="append", schema_mode="merge")
    assert_rows(root, create_rows(0, 3))


def test_delta_deletion_vector(root):
    write_deltalake(root, create_rows(0, 70_000), configuration=DELETION_VECTORS)
    writers.delete_delta_rows(root, range(3, 69_990))
    assert read_column(root, "row") == [0, 1, 2, *range(69_990, 70_000)]
    assert_rows(root, DeltaTable(root).scan())


def test_tables_in_a_directory_and_behind_a_link(tmp_path, root):
    for path, start in ((tmp_path / "shard/site=a", 0), (root, 3)):
        write_deltalake(path, create_rows(10, 13))
        write_deltalake(path, create_rows(start, start + 3), mode="overwrite")
    (tmp_path / "shard/site=b").symlink_to(root)
    assert_rows(tmp_path / "shard", create_rows(0, 6).append_column("site", [list("aaabbb")]))


@pytest.mark.parametrize("pattern", ["table/*", "table/*/*.parquet"])
def test_parts_of_a_table_as_shards(root, pattern):
    write_deltalake(root, create_rows(10, 16), partition_by=["shop"])
    removed_path = next(root.rglob("*.parquet"))
    write_deltalake(root, create_rows(0, 2), mode="overwrite")
    shards = find_shards(DataConfig(shards=pattern), root.parent)
    assert [read_column(shard, "row") for shard in shards] == [[0], [1]]
    with pytest.raises(InputError, match="not in its current version"):
        read_column(removed_path, "row")


def test_unchanged_log_is_not_read_again(root, monkeypatch):
    write_deltalake(root, create_rows(0, 2))
    assert read_column(root, "row") == [0, 1]
    monkeypatch.delattr(snapshot, "_read_snapshot")
    assert read_column(root, "row") == [0, 1]


def test_unknown_delta_feature_is_refused(root):
    write_deltalake(root, create_rows(0, 2))
    protocol = {"minReaderVersion": 3, "minWriterVersion": 7}
    protocol |= {"readerFeatures": ["future"], "writerFeatures": ["future"]}
    writers.commit_delta_actions(root, {"protocol": protocol})
    with pytest.raises(InputError, match=r"Delta Lake table.*newer feature"):
        read_column(root, "row")


def test_missing_file_of_a_table_is_refused(root):
    write_deltalake(root, create_rows(0, 2))
    next(root.glob("*.parquet")).unlink()
    with pytest.raises(InputError, match="missing"):
        read_column(root, "row")


def test_missing_library_names_the_extra(root, monkeypatch):
    monkeypatch.setitem(sys.modules, "deltalake", None)
    monkeypatch.delitem(sys.modules, "gradmesh.data.tables.delta", raising=False)
    assert "pip install 'gradmesh[delta]'" in read_snapshot("delta", root)


def test_iceberg_table_after_schema_changes_and_a_move(root):
    table = writers.create_iceberg_table(root)
    table.append(create_rows(0, 6))
    table.update_spec().add_field("row", BucketTransform(2)).add_identity("label").commit()
    table.append(create_rows(6, 12))
    table.delete("row < 2")
    table.update_schema().rename_column("shop", "merchant").commit()
    table.update_schema().add_column("shop", StringType()).commit()
    expected = table.scan().to_arrow()
    assert (len(expected), expected["shop"].null_count) == (10, 10)
    assert_rows(root.rename(root.with_name("moved é#1")), expected)


def test_iceberg_file_without_field_ids_uses_the_name_mapping(root, write_file):
    table = writers.create_iceberg_table(root)
    table.add_files([write_file("imported/a.parquet", create_rows(0, 3)).as_uri()])
    table.update_schema().rename_column("shop", "merchant").commit()
    assert_rows(root, create_rows(0, 3).rename_columns({"shop": "merchant"}))


@pytest.mark.parametrize("file_format", [FileFormat.PARQUET, FileFormat.PUFFIN])
def test_iceberg_position_deletes(root, monkeypatch, file_format):
    table = writers.create_iceberg_table(root)
    table.append(create_rows(0, 6))
    writers.delete_iceberg_rows(table, [1, 4], monkeypatch, file_format)
    assert read_column(root, "row") == table.scan().to_arrow()["row"].to_pylist() == [0, 2, 3, 5]


def test_iceberg_equality_deletes_are_refused(root, monkeypatch):
    table = writers.create_iceberg_table(root)
    table.append(create_rows(0, 6))
    writers.delete_iceberg_rows(
        table, [1], monkeypatch, FileFormat.PARQUET, DataFileContent.EQUALITY_DELETES
    )
    with pytest.raises(InputError, match="equality deletes; run rewrite_data_files"):
        read_column(root, "row")


def test_two_iceberg_tables_at_one_location_are_refused(root):
    dropped_table = writers.create_iceberg_table(root)
    dropped_table.append(create_rows(0, 3))
    (root / "metadata/version-hint.text").unlink()
    writers.create_iceberg_table(root)
    with pytest.raises(InputError, match="only its catalog knows"):
        read_column(root, "row")


def test_hudi_table_has_only_the_latest_committed_file_versions(root):
    writers.create_hudi_table(root)
    writers.commit_hudi_file(root, 0, "a-0", create_rows(10, 13))
    writers.commit_hudi_file(root, 1, "b-0", create_rows(3, 6))
    writers.commit_hudi_file(root, 2, "a-0", create_rows(0, 3))
    writers.commit_hudi_file(root, 3, "b-0", create_rows(20, 23), "inflight")
    assert sum(map(len, HudiTable(str(root)).read())) == 6
    assert_rows(root.rename(root.with_name("moved é#1")), create_rows(0, 6))


def test_unsupported_hudi_property_is_named(root):
    writers.create_hudi_table(root, {"datasource.write.drop.partition.columns": "true"})
    with pytest.raises(InputError, match=r"drop\.partition\.columns.*export it to Parquet"):
        read_column(root, "row")


def test_partitioned_hudi_table(root):
    generator = "org.apache.hudi.keygen.SimpleKeyGenerator"
    overrides = {"table.partition.fields": "label", "table.keygenerator.class": generator}
    writers.create_hudi_table(root, overrides)
    for row in range(2):
        writers.commit_hudi_file(
            root, row, f"a-{row}", create_rows(row, row + 1), partition=str(row)
        )
    assert_rows(root, create_rows(0, 2))


def test_hudi_schema_on_read_is_refused(root, write_file):
    writers.create_hudi_table(root)
    instant = writers.commit_hudi_file(root, 0, "a-0", create_rows(0, 3))
    write_file(f"table/.hoodie/.schema/{instant}.schemacommit", "{}")
    with pytest.raises(InputError, match="column renames"):
        read_column(root, "row")


def test_hudi_log_files_are_refused(root):
    writers.create_hudi_table(root, {"table.type": "MERGE_ON_READ"})
    instant = writers.commit_hudi_file(root, 0, "a-0", create_rows(0, 3), "deltacommit")
    (root / f".a-0_{instant}.log.1_0-0-0").write_bytes(b"#HUDI#")
    with pytest.raises(InputError, match="compact the table"):
        read_column(root, "row")


def test_spark_stream_has_only_committed_files(root, write_file):
    for index in range(4):
        write_file(f"table/day=1/part-{index}.csv", {"row": [index], "label": [1]})
    for name, indices in {"8": [0], "9.compact": [0, 1], "10": [2], ".11.tmp": [3]}.items():
        paths = (f"s3a://bucket/rows/day=1/part-{index}.csv" for index in indices)
        lines = (json.dumps({"path": path, "action": "add"}) for path in paths)
        write_file(f"table/_spark_metadata/{name}", "\n".join(["v1", *lines]))
    assert_rows(root, {"row": list("012"), "label": list("111"), "day": list("111")})


class TableWorker:
    """Reads a table as a worker does, with too little memory for a table of 4,000 rows."""

    def __init__(self, root):
        self.root, self.events, self.step_index, self.shard = root, [], 0, None

    def restart_shard(self):
        if self.shard:
            self.shard.close()
        create = partial(ShardSampler, self.root, ENCODING, BATCH_SIZE, 0, memory_bytes=4000)
        state = self.root.with_name("state")
        self.shard = GrowingShard(
            self.root,
            ENCODING,
            create,
            state,
            state / "cache",
            lambda name, *_: self.events.append(name),
        )
        self.shard.read_batch(self.step_index)

    def read_epoch(self):
        self.shard.read_batch(self.step_index)
        step_count = self.shard.row_count // BATCH_SIZE
        start = -(-self.step_index // step_count) * step_count
        self.step_index = start + step_count
        batches = map(self.shard.read_batch, range(start, self.step_index))
        return sorted(int(row) for batch in batches for row in batch.numeric[:, 0])


@pytest.fixture
def worker(root):
    worker = TableWorker(root)
    yield worker
    worker.shard.close()


def append_row_groups(root, start, stop):
    properties = WriterProperties(max_row_group_size=20)
    rows = create_rows(start, stop)
    write_deltalake(
        root, rows, mode="append", configuration=DELETION_VECTORS, writer_properties=properties
    )


@pytest.mark.parametrize("is_restarted", [False, True])
def test_growing_table_has_each_current_row_once(root, worker, is_restarted):
    def assert_epoch(previous, expected):
        if is_restarted:
            worker.restart_shard()
            assert worker.read_epoch() == list(previous)
        worker.shard.scan_directory()
        assert worker.read_epoch() == list(expected)

    append_row_groups(root, 0, 2000)
    append_row_groups(root, 2000, 3000)
    worker.restart_shard()
    assert worker.read_epoch() == list(range(3000))
    writers.delete_delta_rows(root, range(30))
    assert_epoch(range(3000), range(30, 3000))
    append_row_groups(root, 3000, 4000)
    assert DeltaTable(root).optimize.compact()["numFilesRemoved"] == 3
    assert_epoch(range(30, 3000), range(30, 4000))


def test_vacuumed_files_are_replaced_before_the_next_scan(root, worker):
    append_row_groups(root, 0, 2000)
    append_row_groups(root, 2000, 4000)
    worker.restart_shard()
    DeltaTable(root).optimize.compact()
    DeltaTable(root).vacuum(0, dry_run=False, enforce_retention_duration=False)
    worker.read_epoch()
    assert worker.events == ["shard_changed"]
    assert worker.read_epoch() == list(range(4000))


def test_restart_after_an_append_repeats_the_recorded_version(root, worker):
    append_row_groups(root, 0, 20)
    worker.restart_shard()
    append_row_groups(root, 20, 40)
    worker.restart_shard()
    assert worker.read_epoch() == list(range(20))
    worker.shard.scan_directory()
    assert worker.read_epoch() == list(range(40))


def test_history_that_lists_removed_files_without_digests_is_replaced(root, worker, write_file):
    write_deltalake(root, create_rows(0, 20))
    write_deltalake(root, create_rows(20, 40), mode="overwrite")
    added = [
        [path.name, path.stat().st_size, path.stat().st_mtime_ns] for path in root.glob("*.parquet")
    ]
    history = {"format_version": 1, "changes": [{"step_index": 0, "added": added, "removed": []}]}
    write_file("state/shard-files.json", json.dumps(history))
    worker.restart_shard()
    assert worker.read_epoch() == list(range(20, 40))


def test_partly_copied_commit_is_not_used(root, worker, tmp_path):
    write_deltalake(root, create_rows(0, 20), partition_by=["label"])
    worker.restart_shard()
    old_paths = set(root.rglob("*.parquet"))
    write_deltalake(root, create_rows(20, 60), mode="overwrite")
    path = min(set(root.rglob("*.parquet")) - old_paths)
    complete_path = path.rename(tmp_path / "complete")
    worker.shard.scan_directory()
    path.write_bytes(complete_path.read_bytes()[:-10])
    worker.shard.scan_directory()
    assert worker.read_epoch() == list(range(20))
    assert worker.events == ["shard_scan_failed", "file_rejected"]
    shutil.copy(complete_path, path)
    worker.shard.scan_directory()
    assert worker.read_epoch() == list(range(20, 60))


@pytest.mark.parametrize("is_restarted", [False, True])
def test_rejected_version_blocks_only_its_own_table(root, worker, is_restarted):
    def assert_epoch(expected):
        for _ in range(2):
            worker.shard.scan_directory()
        assert worker.read_epoch() == list(expected)
        if is_restarted:
            worker.restart_shard()
            assert worker.read_epoch() == list(expected)

    for name, start in (("a", 0), ("a", 20), ("a2", 40)):
        write_deltalake(root / name, create_rows(start, start + 20), mode="append")
    worker.restart_shard()
    DeltaTable(root / "a").update(updates={"label": "7"}, predicate="row = 3")
    write_deltalake(root / "a", create_rows(100, 120), mode="append")
    assert_epoch(range(60))
    write_deltalake(root / "a2", create_rows(60, 80), mode="append")
    assert_epoch(range(80))
    pq.write_table(create_rows(80, 100), root / "plain.parquet")
    assert_epoch(range(100))
    DeltaTable(root / "a").update(updates={"label": "1"}, predicate="row = 3")
    assert_epoch(range(120))


def test_vacuumed_version_before_a_rejected_one_stays_whole(root, worker):
    for name, start in (("a", 0), ("a", 20), ("b", 40)):
        write_deltalake(root / name, create_rows(start, start + 20), mode="append")
    worker.restart_shard()
    DeltaTable(root / "a").update(updates={"label": "7"}, predicate="row = 3")
    DeltaTable(root / "a").vacuum(0, dry_run=False, enforce_retention_duration=False)
    write_deltalake(root / "b", create_rows(60, 80), mode="append")
    for _ in range(3):
        worker.shard.scan_directory()
    assert worker.read_epoch()[:60] == list(range(60))


@pytest.mark.parametrize("file_count", [1, 2])
def test_restart_keeps_the_version_before_a_rejected_one(root, worker, file_count):
    for start in range(0, 20 * file_count, 20):
        write_deltalake(root, create_rows(start, start + 20), mode="append")
    worker.restart_shard()
    DeltaTable(root).update(updates={"label": "7"}, predicate="row = 3")
    for _ in range(2):
        worker.shard.scan_directory()
        worker.shard.scan_directory()
        assert "the label is not 0, 1" in worker.shard.rejected_files[0]
        worker.restart_shard()
        assert worker.read_epoch() == list(range(20 * file_count))
    DeltaTable(root).delete("row < 20")
    write_deltalake(root, create_rows(100, 120), mode="append")
    worker.shard.scan_directory()
    assert worker.read_epoch() == [*range(20, 20 * file_count), *range(100, 120)]


def test_first_start_reports_a_missing_file_and_uses_the_others(root, worker):
    write_deltalake(root, create_rows(0, 20))
    (path,) = root.glob("*.parquet")
    write_deltalake(root, create_rows(20, 40), mode="append")
    path.unlink()
    worker.restart_shard()
    for _ in range(3):
        (message,) = worker.shard.rejected_files
        assert "but it is missing" in message and worker.read_epoch() == list(range(20, 40))
        worker.shard.scan_directory()


def test_restart_repeats_the_deletions_of_the_recorded_version(root, worker):
    append_row_groups(root, 0, 100)
    writers.delete_delta_rows(root, range(20))
    worker.restart_shard()
    DeltaTable(root).update(updates={"label": "7"}, predicate="row = 30")
    worker.restart_shard()
    assert worker.read_epoch() == list(range(20, 100))


def test_train_reads_tables_in_forked_workers_and_resumes_after_a_compaction(workspace):
    workspace.create_fraud_job(worker_count=2, rounds=20)
    paths = sorted(workspace.path.glob("shards/*"))
    for path in paths:
        rows = pq.read_table(path)
        path.unlink()
        for part in (rows[:100], rows[100:]):
            write_deltalake(path, part, mode="append")
    assert workspace.run_json(*TRAIN)["audit"]["passed"]
    assert DeltaTable(paths[0]).optimize.compact()["numFilesRemoved"] == 2
    assert workspace.run_json(*TRAIN)["audit"]["passed"]
