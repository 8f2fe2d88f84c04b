"""No failure ends the scans or goes unreported, and no invalid file blocks the other files."""

import errno
import gc
import os
import socket
import weakref
from contextlib import closing
from threading import Event

import numpy as np
import pyarrow as pa
import pytest
from msgspec.structs import replace

from gradmesh.data import csv_files, file_scanner, parquet_row_groups, scan_progress
from gradmesh.data.config import RowIdentity
from gradmesh.data.row_roles import RowRoles
from gradmesh.data.shards import list_data_files
from gradmesh.data.statistics import compute_statistics
from gradmesh.errors import GradmeshError, InputError, ReadError
from tests.data import test_time_window
from tests.data.rows import read_column
from tests.data.table_writers import create_iceberg_table, create_rows
from tests.data.test_changed_files import HEADER, Worker, format_rows
from tests.data.test_time_window import (
    CONFIG,
    create_columns,
    follow_changes,
    list_day_rows,
    read_epoch,
    write_day,
)
from tests.workspace import wait_until

open_shard = test_time_window.open_shard

JOB_ID = "aaaaaaaa-1111-2222-3333-444444444444"


@pytest.fixture
def worker(tmp_path):
    worker = Worker(tmp_path)
    worker.restart_shard()
    yield worker
    worker.shard.close()


def test_unexpected_exception_fails_the_status_and_ends_no_scan(worker, monkeypatch):
    def raise_error(*_):
        raise ValueError("secret")

    with monkeypatch.context() as patch:
        patch.setattr(file_scanner, "list_file_versions", raise_error)
        worker.shard.start_scanning(0.01)
        (message,) = wait_until(lambda: worker.shard.rejected_files)
    assert "ValueError" in message and "secret" not in message
    worker.append_bytes("new.csv", HEADER + format_rows(10, 20))
    wait_until(lambda: worker.read_rows() == list(range(20)) and not worker.shard.rejected_files)
    assert worker.events == ["shard_scan_failed", "shard_changed"]


def test_unexpected_exception_in_one_file_rejects_only_that_file(worker, monkeypatch):
    def open_or_fail(file, open_file=csv_files.open_decompressed):
        return [][0] if file.name == "bad.csv" else open_file(file)

    monkeypatch.setattr(csv_files, "open_decompressed", open_or_fail)
    for name in ("bad.csv", "new.csv"):
        worker.append_bytes(name, HEADER + format_rows(10, 20))
    assert worker.read_rows(scan_count=2) == list(range(20))
    assert "bad.csv: reading it raised IndexError" in worker.shard.rejected_files[0]


def test_parquet_file_that_is_truncated_while_it_is_read_is_corrupt(write_file, monkeypatch):
    def truncate_and_fail(*_):
        os.truncate(path, 0)
        raise pa.ArrowInvalid

    path = write_file("a.parquet", {"label": [0, 1]})
    monkeypatch.setattr(parquet_row_groups, "_read_run", truncate_and_fail)
    with pytest.raises(InputError, match="corrupt, truncated"):
        read_column(path, "label")


def test_blocked_scan_is_reported_until_it_continues(worker, monkeypatch):
    def block_listing(*arguments, list_versions=file_scanner.list_file_versions):
        is_released.wait()
        return list_versions(*arguments)

    is_released = Event()
    monkeypatch.setattr(file_scanner, "list_file_versions", block_listing)
    worker.shard.start_scanning(0.01)
    try:
        with monkeypatch.context() as patch:
            patch.setattr(scan_progress, "STALL_TIMEOUT_SECONDS", 0.05)
            assert "no progress" in wait_until(lambda: worker.shard.rejected_files)[0]
            assert worker.shard.rejected_files and worker.events == ["shard_scan_failed"]
    finally:
        is_released.set()
    assert worker.shard.rejected_files == ()


@pytest.mark.parametrize("is_rolling", [False, True])
def test_scans_that_fail_with_different_messages_are_reported(worker, is_rolling):
    def fail_to_load(_):
        raise GradmeshError(f"cache-{row} is full")

    for row in range(10, 20):
        worker.append_bytes(f"{row}.csv", HEADER + format_rows(row, row + 1))
    worker.read_rows(scan_count=2)
    worker.shard.prepare_sampler = fail_to_load
    for row in range(20, 26):
        worker.append_bytes(f"{row}.csv", HEADER + format_rows(row, row + 1))
        if is_rolling:
            (worker.path / f"{row - 10}.csv").unlink()
        worker.read_rows(scan_count=1)
    assert "is full" in worker.shard.rejected_files[0]


def test_link_without_a_target_is_reported_and_blocks_nothing(worker):
    (worker.path / "link.csv").symlink_to("absent.csv")
    (worker.path / "loop.csv").symlink_to("loop.csv")
    os.mkfifo(worker.path / "pipe")
    worker.append_bytes("new.csv", HEADER + format_rows(10, 20))
    assert worker.read_rows(scan_count=2) == list(range(20))
    (worker.path / "loop.csv").unlink()
    for _ in range(2):
        worker.assert_restart_rejects("link.csv: the target of the link is missing", range(20))
        (worker.state / "shard-files.json").unlink()
    with pytest.raises(InputError, match=r"link\.csv: the file is missing"):
        read_column(worker.path, "row")


@pytest.mark.parametrize("fault", ["permission", "spark"])
def test_subdirectory_that_cannot_be_listed_blocks_only_if_it_is_in_use(worker, monkeypatch, fault):
    def scan_or_fail(path, scan_directory=os.scandir):
        if path in denied_paths:
            raise PermissionError(errno.EACCES, "Permission denied", str(path))
        return scan_directory(path)

    def add_fault(name):
        if fault == "permission":
            denied_paths.append(worker.path / name)
        else:
            (worker.path / name / "_temporary").mkdir()

    denied_paths = []
    monkeypatch.setattr(os, "scandir", scan_or_fail)
    for name, start in (("good", 10), ("bad", 20)):
        (worker.path / name).mkdir()
        worker.append_bytes(f"{name}/part-0-{JOB_ID}.csv", HEADER + format_rows(start, start + 10))
    add_fault("bad")
    assert worker.read_rows(scan_count=2) == list(range(20))
    worker.assert_restart_rejects(f"{worker.path}/bad", range(20))
    add_fault("good")
    assert worker.read_rows(scan_count=2) == list(range(20))
    assert f"{worker.path}/good" in worker.shard.rejected_files[0]
    assert worker.restart_shard() == list(range(10)) and len(worker.shard.rejected_files) == 2


@pytest.mark.parametrize("name", ["archive.csv", "new.csv"])
def test_file_that_is_deleted_during_a_scan_is_not_rejected(worker, monkeypatch, name):
    def delete_and_read(file, open_file=csv_files.open_decompressed):
        (worker.path / name).unlink(missing_ok=True)
        return open_file(file)

    for new_name in ("new.csv", "other.csv"):
        worker.append_bytes(new_name, HEADER + format_rows(10, 20))
    monkeypatch.setattr(csv_files, "open_decompressed", delete_and_read)
    for _ in range(3):
        rows = worker.read_rows(scan_count=1)
        assert worker.shard.rejected_files == ()
    assert len(rows) == 20 and worker.events == ["shard_changed"]


def test_history_and_memory_do_not_grow_with_the_number_of_changes(worker):
    samplers, sizes = weakref.WeakSet(), []
    gc.disable()
    try:
        for step_index in range(100, 200):
            worker.append_bytes(f"{step_index}.csv", HEADER + format_rows(10, 11))
            (worker.path / f"{step_index - 3}.csv").unlink(missing_ok=True)
            worker.shard.scan_directory()
            worker.shard.scan_directory()
            worker.shard.read_batch(step_index)
            samplers.add(worker.shard.get_latest_sampler())
            sizes.append((worker.state / "shard-files.json").stat().st_size)
        assert len(samplers) == 1 and max(sizes[50:]) < 1.1 * sizes[30]
    finally:
        gc.enable()
    assert worker.restart_shard() == [*range(10), 10, 10, 10]


@pytest.mark.parametrize(
    ("content", "is_lost"),
    [(format_rows(0, 20), False), (format_rows(0, 10), False), (format_rows(50, 70), True)],
    ids=["append", "copy", "replacement"],
)
def test_only_an_append_keeps_the_rows_of_a_file_that_is_not_smaller(worker, content, is_lost):
    (worker.path / "archive.csv").write_bytes(HEADER + content)
    os.utime(worker.path / "archive.csv", (1, 1))
    worker.shard.scan_directory()
    worker.shard.scan_directory()
    worker.shard.read_batch(5)
    assert worker.events == ["shard_changed"]
    assert worker.shard.has_removed_files(range(4, 8)) == is_lost


@pytest.mark.parametrize("is_required", [False, True])
def test_file_with_an_invalid_identifier_blocks_no_other(
    open_shard, write_file, tmp_path, is_required
):
    def write_identified_day(day, identifiers):
        columns = create_columns(rows := list_day_rows(day, day + 1))
        write_file(f"shard/{day}.parquet", columns | identifiers(rows))

    config = replace(CONFIG, label_delay=None)
    roles = RowRoles(RowIdentity("txn_id", is_required), 0.1)
    write_identified_day(0, lambda rows: {"txn_id": rows})
    shard = open_shard(config, roles=roles)
    write_identified_day(1, lambda rows: {} if is_required else {"txn_id": rows, "TXN_ID": rows})
    write_identified_day(2, lambda rows: {"txn_id": rows})
    expected = list_day_rows(0, 1) + list_day_rows(2, 3)
    assert follow_changes(shard) == expected and "'txn_id'" in shard.rejected_files[0]
    (tmp_path / "state/shard-files.json").unlink()
    assert read_epoch(open_shard(config, roles=roles)) == expected


def test_file_that_only_the_sampler_refuses_blocks_no_other(open_shard, write_file):
    write_file("shard/0.parquet", create_columns(range(3000)))
    shard = open_shard()
    columns = create_columns(list_day_rows(30, 31))
    del columns["label"]
    write_file("shard/30.parquet", columns)
    assert follow_changes(shard) == list_day_rows(1, 17) and shard.rejected_files == ()
    for day in range(31, 46):
        write_day(write_file, day)
    follow_changes(shard)
    assert follow_changes(shard) == list_day_rows(16, 30) + list_day_rows(31, 32)
    assert "30.parquet: no column named 'label'" in shard.rejected_files[0]


def test_overdue_label_in_a_later_row_group_blocks_no_other_file(open_shard, write_file):
    write_file("shard/0.parquet", create_columns(range(500)))
    shard = open_shard()
    write_file("shard/1.parquet", create_columns(range(500, 1000), 900), row_group_size=100)
    write_file("shard/2.parquet", create_columns(range(1000, 3000)))
    assert follow_changes(shard) == [*range(900), *range(1000, 1600)]
    assert "1.parquet: column 'label'" in shard.rejected_files[0]


@pytest.mark.parametrize("suffix", ["csv", "parquet"])
@pytest.mark.parametrize("pending", ["nulls", "no-weights", "no-columns", "invalid-old-row"])
def test_check_a_scan_and_a_start_accept_the_same_files(
    open_shard, write_file, tmp_path, suffix, pending
):
    config = replace(CONFIG, weight_column="weight", numeric=("row",))
    write_file("shard/0.parquet", create_columns(range(3100)) | {"weight": np.ones(3100)})
    shard = open_shard(config)
    columns = create_columns(list_day_rows(31, 32), 0 if pending == "nulls" else np.inf)
    columns["weight"] = pa.nulls(100, pa.float64())
    if pending == "no-columns":
        del columns["label"], columns["weight"]
    if pending == "invalid-old-row":
        columns = create_columns([0, 1000, 3199]) | {"weight": [1, 1, 1]}
        columns["row"] = ["invalid", "1000", "0"]
    write_file(f"shard/1.{suffix}", columns)
    expected = sorted(list_day_rows(2, 18) + [1000] * (pending == "invalid-old-row"))
    assert (follow_changes(shard), shard.rejected_files) == (expected, ())
    assert compute_statistics(tmp_path / "shard", config).row_count == len(expected)
    (tmp_path / "state/shard-files.json").unlink()
    assert read_epoch(open_shard(config)) == expected


def test_rejected_file_is_validated_again_after_the_window_has_changed(open_shard, write_file):
    write_file("shard/0.parquet", create_columns(range(1000)))
    shard = open_shard(config := replace(CONFIG, label_delay=None))
    write_day(write_file, 10, has_labels=False)
    write_file("shard/old.csv", create_columns([1]) | {"row": ["invalid"]})
    assert follow_changes(shard) == list_day_rows(0, 10) and len(shard.rejected_files) == 2
    shard.update_config(replace(config, label_delay="2d", window="5d"))
    assert (follow_changes(shard), shard.rejected_files) == (list_day_rows(6, 9), ())


def test_unreadable_partition_before_the_window_is_not_needed(open_shard, write_file, tmp_path):
    for day in range(10):
        columns = create_columns(list_day_rows(day, day + 1))
        del columns["time"]
        write_file(f"shard/time=2024-01-{day + 1:02}/a.parquet", columns if day > 1 else b"PAR1")
    config = replace(CONFIG, window="8d", label_delay=None, numeric=("row",))
    assert read_epoch(open_shard(config)) == list_day_rows(2, 10)
    with pytest.raises(InputError, match=r"01-02/a\.parquet: the file is corrupt"):
        compute_statistics(tmp_path / "shard", replace(config, window="9d"))


@pytest.fixture
def table(tmp_path, monkeypatch):
    monkeypatch.setenv("PYICEBERG_CATALOG__TEST__URI", uri := f"sqlite:///{tmp_path}/catalog.db")
    create_iceberg_table(tmp_path / "table", uri).append(create_rows(0, 3))
    return tmp_path / "table"


def test_incomplete_metadata_of_a_failed_commit_is_ignored(table):
    content = max(table.glob("metadata/*.metadata.json")).read_bytes()
    (table / "metadata/00008-a.metadata.json").write_bytes(content[:200])
    (table / "metadata/00009-a.metadata.json").touch()
    assert read_column(table, "row") == [0, 1, 2]


@pytest.mark.parametrize(("is_listening", "cause"), [(True, "no answer"), (False, "raised")])
def test_unavailable_catalog_is_a_temporary_error(table, monkeypatch, is_listening, cause):
    # The child process imports this module at its start.
    (table.parent / "sitecustomize.py").write_text(
        "from gradmesh.data.tables import snapshot\nsnapshot.CATALOG_TIMEOUT_SECONDS = 1"
        if is_listening
        else ""
    )
    monkeypatch.setenv("PYTHONPATH", str(table.parent), os.pathsep)
    monkeypatch.setenv("no_proxy", "*")
    with closing(socket.socket()) as server:
        server.bind(("127.0.0.1", 0))
        if is_listening:
            server.listen()
        uri = f"http://127.0.0.1:{server.getsockname()[1]}"
        monkeypatch.setenv("PYICEBERG_CATALOG__TEST__URI", uri)
        with pytest.raises(ReadError, match=f"catalog.* {cause}") as error:
            list_data_files(table)
    assert error.value.exit_code == 1
