"""An I/O error says nothing about content: it selects no other rows, and its exit code is 1."""

import errno
import glob
import os
from contextlib import contextmanager

import pytest
from deltalake import DeltaTable, write_deltalake
from hudi import HudiTable

from gradmesh.data import csv_files
from gradmesh.data.config import DataConfig
from gradmesh.data.shards import find_shards, list_data_files
from gradmesh.data.tables.__main__ import read_snapshot
from gradmesh.errors import InputError, ReadError
from gradmesh.paths import expand_glob
from tests.data.rows import read_column
from tests.data.table_writers import commit_hudi_file, create_hudi_table, create_rows
from tests.data.test_changed_files import HEADER, Worker, format_rows


@contextmanager
def inject_io_error(path, *function_names):
    def wrap_function(function):
        def call_or_fail(argument=".", *arguments, **options):
            if os.path.normpath(str(argument)) == str(path):
                raise OSError(errno.EIO, os.strerror(errno.EIO), str(path))
            return function(argument, *arguments, **options)

        return call_or_fail

    with pytest.MonkeyPatch.context() as patch:
        for name in function_names:
            patch.setattr(os, name, wrap_function(getattr(os, name)))
        yield


@contextmanager
def expect_io_error():
    with pytest.raises(ReadError, match="Input/output error") as error:
        yield
    assert error.value.exit_code == 1


@pytest.mark.parametrize("shard_name", [".", "table", "table/label=1"])
def test_unreadable_log_does_not_turn_a_table_into_a_directory(tmp_path, shard_name):
    for rows in (create_rows(0, 10), create_rows(10, 14)):
        write_deltalake(tmp_path / "table", rows, mode="overwrite", partition_by=["label"])
    with inject_io_error(tmp_path / "table/_delta_log", "stat"), expect_io_error():
        list_data_files(tmp_path / shard_name)
    assert min(read_column(tmp_path / shard_name, "row")) >= 10


@pytest.mark.parametrize(
    ("message", "is_io_error"),
    [
        ("Generic LocalFileSystem error: Input/output error (os error 5)", True),
        ('Os { code: 5, kind: Uncategorized, message: "Input/output error" }', True),
        ("No such file or directory (os error 2)", False),
        ("Invalid JSON in log record", False),
    ],
)
def test_library_reports_an_io_error_by_its_errno(tmp_path, monkeypatch, message, is_io_error):
    def raise_error(*_):
        raise RuntimeError(message)

    monkeypatch.setattr("deltalake.DeltaTable.__init__", raise_error)
    assert (read_snapshot("delta", tmp_path) == errno.EIO) == is_io_error


def test_delta_commit_that_the_library_skips_is_an_io_error(tmp_path, monkeypatch):
    def open_first_version(table, uri, open_table=DeltaTable.__init__):
        open_table(table, uri, version=0)

    for start in (0, 10):
        write_deltalake(tmp_path, create_rows(start, start + 10), mode="overwrite")
    monkeypatch.setattr(DeltaTable, "__init__", open_first_version)
    assert read_snapshot("delta", tmp_path) == errno.EIO


def test_hudi_commit_that_the_library_skips_once_is_read(tmp_path, monkeypatch):
    def open_table(uri):
        table = HudiTable(uri)
        if hidden_path.exists():
            hidden_path.rename(commit_path)
        return table

    create_hudi_table(root := tmp_path / "table")
    instants = [commit_hudi_file(root, index, "a-0", create_rows(0, 3)) for index in range(2)]
    commit_path = root / f".hoodie/{instants[1]}.commit"
    hidden_path = commit_path.rename(tmp_path / "hidden")
    monkeypatch.setattr("gradmesh.data.tables.hudi.HudiTable", open_table)
    assert list(read_snapshot("hudi", root).entries) == [f"a-0_0-0-0_{instants[1]}.parquet"]


def test_io_error_in_a_log_file_exits_with_1(tmp_path):
    (tmp_path / "_spark_metadata").mkdir()
    # A read at address 0 fails with EIO.
    (tmp_path / "_spark_metadata/0").symlink_to("/proc/self/mem")
    with expect_io_error():
        list_data_files(tmp_path)


@pytest.mark.parametrize("pattern", ["sites/*/*.csv", "sites/*/rows.csv", "**/*.csv"])
def test_io_error_does_not_drop_a_shard_from_a_job(tmp_path, write_file, pattern):
    write_file("sites/a/rows.csv", HEADER)
    path = write_file("sites/b/rows.csv", HEADER)
    with (
        inject_io_error(path.parent, "listdir", "scandir"),
        inject_io_error(path, "stat", "lstat"),
        expect_io_error(),
    ):
        find_shards(DataConfig(shards=pattern), tmp_path)


@pytest.mark.parametrize(
    "pattern", ["*", "*/", "a/**", "**/*.csv", "*/.*", "[ab]/?.csv", "a/../*/x.csv", "**/"]
)
@pytest.mark.parametrize("is_absolute", [False, True])
def test_patterns_match_as_in_the_standard_library(tmp_path, write_file, pattern, is_absolute):
    for name in ("x.csv", "a/x.csv", "a/.y.csv", "a/c/z.csv", ".d/x.csv"):
        write_file(name, HEADER)
    (tmp_path / "b").symlink_to("a")
    (tmp_path / "dangling").symlink_to("absent")
    pattern = f"{tmp_path}/{pattern}" if is_absolute else pattern
    expected = {tmp_path / name for name in glob.glob(pattern, root_dir=tmp_path, recursive=True)}
    assert sorted(expand_glob(tmp_path, pattern)) == sorted(expected)


def test_io_error_does_not_double_a_hard_link(write_file):
    path = write_file("shard/a.csv", HEADER)
    path.with_name("b.csv").hardlink_to(path)
    with inject_io_error(path, "stat"), expect_io_error():
        list_data_files(path.parent)


def test_scans_continue_after_an_io_error_on_the_directory(tmp_path):
    worker = Worker(tmp_path)
    worker.restart_shard()
    worker.append_bytes("new.csv", HEADER + format_rows(10, 20))
    with inject_io_error(worker.path, "stat"):
        assert worker.read_rows(scan_count=2) == list(range(10))
    assert worker.read_rows(scan_count=2) == list(range(20))
    assert worker.events == ["shard_scan_failed", "shard_changed"]


def test_io_error_in_a_compacted_file_loses_no_rows(tmp_path, monkeypatch):
    def open_or_fail(file, open_file=csv_files.open_decompressed):
        if file.name == "compacted.csv":
            raise OSError(errno.EIO, "")
        return open_file(file)

    worker = Worker(tmp_path)
    worker.append_bytes("old.csv", HEADER + format_rows(10, 20))
    worker.restart_shard()
    (worker.path / "old.csv").unlink()
    worker.append_bytes("compacted.csv", HEADER + format_rows(15, 20) + format_rows(10, 15))
    monkeypatch.setattr(csv_files, "open_decompressed", open_or_fail)
    assert worker.read_rows(scan_count=4) == list(range(20))
    with pytest.raises(InputError) as error:
        worker.restart_shard()
    assert error.value.exit_code == 1


def test_lasting_io_error_in_one_file_does_not_stop_a_rolling_shard(tmp_path, monkeypatch):
    def open_or_fail(file, open_file=csv_files.open_decompressed):
        if file.name == "bad.csv":
            raise OSError(errno.EIO, "")
        return open_file(file)

    worker = Worker(tmp_path)
    worker.restart_shard()
    (worker.path / "archive.csv").unlink()
    for name in ("bad.csv", "new.csv"):
        worker.append_bytes(name, HEADER + format_rows(10, 20))
    monkeypatch.setattr(csv_files, "open_decompressed", open_or_fail)
    assert worker.read_rows(scan_count=10) == list(range(10))
    assert worker.read_rows(scan_count=3) == list(range(10, 20))
    assert "bad.csv: Input/output error" in worker.shard.rejected_files[0]
