"""An accepted file stays in use until it has a valid replacement, also across a restart."""

import errno
import gzip
import json
import shutil
from functools import partial

import pytest

from gradmesh.data import csv_files
from gradmesh.data.encoding import FeatureEncoding, NumericFeature
from gradmesh.data.growing_shard import GrowingShard
from gradmesh.data.sampler import ShardSampler
from gradmesh.errors import InputError

pytestmark = pytest.mark.usefixtures("scale_down_segments")

ENCODING = FeatureEncoding(
    label="label", positive_rate=0.5, numeric_features=(NumericFeature(name="row"),)
)
HEADER = b"label,row\n"


def format_rows(start, stop):
    return "".join(f"{row % 2},{row}\n" for row in range(start, stop)).encode()


class Worker:
    """Its batch size exceeds the row count, so each batch is the whole shard."""

    def __init__(self, directory):
        self.path, self.state = directory / "shard", directory / "state"
        self.shard, self.events, self.sampler_options = None, [], {}
        self.path.mkdir()
        self.append_bytes("archive.csv", HEADER + format_rows(0, 10))

    def append_bytes(self, name, content):
        with (self.path / name).open("ab") as stream:
            stream.write(gzip.compress(content) if name.endswith(".gz") else content)

    def restart_shard(self):
        create = partial(ShardSampler, self.path, ENCODING, 1000, 0, **self.sampler_options)
        self.shard = GrowingShard(
            self.path,
            ENCODING,
            create,
            self.state,
            self.state / "cache",
            lambda name, *_: self.events.append(name),
        )
        return self.read_rows()

    def assert_restart_rejects(self, cause, expected_rows):
        assert self.restart_shard() == list(expected_rows)
        for _ in range(3):
            (message,) = self.shard.rejected_files
            assert cause in message and self.read_rows(scan_count=1) == list(expected_rows)

    def remove_tail_digests(self):
        history = json.loads((path := self.state / "shard-files.json").read_text())
        del history["changes"][0]["tail_digests"]
        path.write_text(json.dumps(history))

    def read_rows(self, scan_count=0):
        for _ in range(scan_count):
            self.shard.scan_directory()
        return sorted(self.shard.read_batch(0).numeric[:, 0].astype(int))


@pytest.fixture
def worker(tmp_path):
    return Worker(tmp_path)


@pytest.mark.parametrize("name", ["log.csv", "log.csv.gz"])
@pytest.mark.parametrize("appended", [b"0,20\n", b"0,2", b"0"])
def test_restart_keeps_the_accepted_rows_of_an_appended_file(worker, name, appended):
    worker.append_bytes(name, HEADER + format_rows(10, 20))
    worker.restart_shard()
    worker.append_bytes(name, appended)
    assert worker.restart_shard() == list(range(20))
    worker.append_bytes(name, format_rows(20, 22).removeprefix(appended))
    assert worker.read_rows(scan_count=2) == list(range(22))


@pytest.mark.parametrize("is_removal", [False, True])
def test_change_of_another_file_keeps_the_rows_of_an_appended_file(worker, is_removal):
    worker.append_bytes("log.csv", HEADER + format_rows(10, 20))
    worker.restart_shard()
    if is_removal:
        (worker.path / "archive.csv").unlink()
    else:
        worker.append_bytes("new.csv", HEADER + format_rows(20, 30))
    for _ in range(3):
        worker.append_bytes("log.csv", b"1,99\n")
        rows = worker.read_rows(scan_count=1)
    assert rows == list(range(10, 20) if is_removal else range(30))


@pytest.mark.parametrize("is_restarted", [False, True])
def test_rotated_log_has_each_row_once(worker, is_restarted):
    worker.append_bytes("log.csv", HEADER + format_rows(10, 20))
    worker.restart_shard()
    worker.append_bytes("log.csv", format_rows(20, 30))
    (worker.path / "log.csv").rename(worker.path / "log-1.csv")
    worker.append_bytes("log.csv", HEADER)
    assert worker.read_rows(scan_count=1) == list(range(20))
    worker.append_bytes("log.csv", format_rows(30, 31))
    rows = worker.restart_shard() if is_restarted else worker.read_rows(scan_count=1)
    assert rows == list(range(31))


@pytest.mark.parametrize("chunk_size", [5, 7], ids=["whole-lines", "partial-lines"])
def test_new_file_waits_for_a_rewrite_in_progress(worker, chunk_size):
    worker.append_bytes("export.csv", HEADER + (content := format_rows(10, 20)))
    worker.restart_shard()
    worker.append_bytes("new.csv", HEADER + format_rows(20, 30))
    (worker.path / "export.csv").write_bytes(HEADER)
    for start in range(0, 3 * chunk_size, chunk_size):
        worker.append_bytes("export.csv", content[start : start + chunk_size])
        assert worker.read_rows(scan_count=1) == list(range(20))
    assert worker.events == ["shard_scan_failed"]
    worker.append_bytes("export.csv", content[3 * chunk_size :])
    assert worker.read_rows(scan_count=2) == list(range(30))


def test_accepted_file_without_a_final_line_break_survives_a_copy_and_an_append(worker, tmp_path):
    worker.append_bytes("export.csv", HEADER + format_rows(10, 20).rstrip())
    worker.restart_shard()
    worker.path = shutil.copytree(worker.path, tmp_path / "copy", copy_function=shutil.copy)
    worker.restart_shard()
    assert worker.read_rows(scan_count=2) == list(range(20))
    assert "file_rejected" not in worker.events
    worker.append_bytes("export.csv", b"\n0,20")
    assert worker.restart_shard() == list(range(20))


@pytest.mark.parametrize("row_count", [3, 300])
@pytest.mark.parametrize("has_other_file", [False, True])
def test_restart_uses_no_row_of_a_truncated_replacement(worker, row_count, has_other_file):
    if has_other_file:
        worker.append_bytes("other.csv", HEADER + format_rows(10, 20))
    expected = worker.restart_shard()
    (worker.path / "archive.csv").write_bytes(HEADER + format_rows(100, 100 + row_count)[:-2])
    assert worker.read_rows(scan_count=2) == expected
    cause = "archive.csv: the last line has no line break"
    if has_other_file:
        worker.assert_restart_rejects(cause, range(10, 20))
    else:
        with pytest.raises(InputError, match=cause):
            worker.restart_shard()


@pytest.mark.parametrize("is_atomic", [False, True])
@pytest.mark.parametrize("name", ["export.csv", "export.csv.gz"])
@pytest.mark.parametrize("content", [b"", b"\n"])
def test_file_that_is_overwritten_by_an_empty_one_keeps_its_rows(worker, name, is_atomic, content):
    worker.append_bytes(name, HEADER + format_rows(10, 20))
    worker.restart_shard()
    if is_atomic:
        worker.append_bytes(f"_{name}", content)
        (worker.path / f"_{name}").replace(worker.path / name)
    else:
        (worker.path / name).write_bytes(b"")
        worker.append_bytes(name, content)
    assert worker.read_rows(scan_count=3) == list(range(20))
    assert worker.events == ["file_rejected"]
    worker.assert_restart_rejects(f"{name}: the file has become empty", range(10))
    worker.append_bytes("new.csv", HEADER + format_rows(20, 30))
    assert worker.read_rows(scan_count=3) == [*range(10), *range(20, 30)]
    worker.append_bytes(name, HEADER)
    assert worker.restart_shard() == [*range(10), *range(20, 30)]


@pytest.mark.parametrize("is_restarted", [False, True])
@pytest.mark.parametrize("is_copied", [False, True])
def test_rotation_can_leave_an_empty_log(worker, is_copied, is_restarted):
    worker.append_bytes("log.csv", HEADER + format_rows(10, 20))
    worker.restart_shard()
    (shutil.copy if is_copied else shutil.move)(worker.path / "log.csv", worker.path / "log-1.csv")
    (worker.path / "log.csv").write_bytes(b"")
    if is_restarted:
        worker.restart_shard()
    worker.append_bytes("new.csv", HEADER + format_rows(20, 30))
    assert worker.read_rows(scan_count=3) == list(range(30))
    assert worker.restart_shard() == list(range(30))


def test_new_file_joins_while_a_renamed_log_grows_beside_an_empty_one(worker):
    worker.append_bytes("log.csv", HEADER + format_rows(10, 20))
    worker.restart_shard()
    (worker.path / "log.csv").rename(worker.path / "log-1.csv")
    (worker.path / "log.csv").touch()
    worker.append_bytes("new.csv", HEADER + format_rows(20, 30))
    for row in range(30, 34):
        worker.append_bytes("log-1.csv", format_rows(row, row + 1))
        rows = worker.read_rows(scan_count=1)
    assert rows == list(range(30))


def test_restart_after_a_compaction_takes_only_the_valid_files(worker):
    worker.append_bytes("kept.csv", HEADER + format_rows(10, 20))
    worker.restart_shard()
    (worker.path / "archive.csv").rename(worker.path / "compacted.csv")
    worker.append_bytes("truncated.csv", HEADER + b"1,9")
    assert worker.restart_shard() == list(range(20))


def test_restart_refuses_an_emptied_directory(worker):
    worker.restart_shard()
    (worker.path / "archive.csv").unlink()
    with pytest.raises(InputError, match="check that it is mounted"):
        worker.restart_shard()


def test_file_is_read_again_after_an_io_error(worker, monkeypatch):
    def raise_error(*_):
        raise OSError(errno.EIO, "")

    worker.restart_shard()
    worker.append_bytes("new.csv", HEADER + format_rows(10, 20))
    with monkeypatch.context() as patch:
        patch.setattr("gradmesh.data.csv_files.open_decompressed", raise_error)
        assert worker.read_rows(scan_count=4) == list(range(10))
    assert worker.read_rows(scan_count=1) == list(range(20))
    assert worker.events == ["file_rejected", "shard_changed"]


def test_removal_and_compacted_file_take_effect_together(worker):
    worker.append_bytes("kept.csv", HEADER + format_rows(10, 20))
    worker.restart_shard()
    worker.read_rows(scan_count=1)
    (worker.path / "archive.csv").rename(worker.path / "compacted.csv")
    assert [worker.read_rows(scan_count=1) for _ in range(2)] == [list(range(20))] * 2


@pytest.mark.parametrize("name", ["old.parquet", "new.parquet"])
def test_compaction_of_a_shard_in_segments_keeps_all_rows(write_file, tmp_path, name):
    columns = {"row": range(4000), "label": [0, 1] * 2000}
    path = write_file("shard/old.parquet", columns, row_group_size=20)
    create = partial(ShardSampler, path.parent, ENCODING, 100, 0, memory_bytes=8000)
    shard = GrowingShard(path.parent, ENCODING, create, tmp_path, tmp_path / "cache", print)
    shard.read_batch(0)
    path.unlink()
    write_file(f"shard/{name}", columns)
    rows = [row for step in range(40, 80) for row in shard.read_batch(step).numeric[:, 0]]
    shard.close()
    assert sorted(rows) == list(range(4000))


@pytest.mark.parametrize("rotate_file", [shutil.copy, shutil.move])
@pytest.mark.parametrize("is_restarted", [False, True])
def test_rotation_of_a_log_that_ends_inside_a_line_keeps_its_rows(
    worker, rotate_file, is_restarted
):
    worker.append_bytes("log.csv", HEADER + format_rows(10, 20))
    worker.restart_shard()
    worker.append_bytes("log.csv", format_rows(20, 30))
    rotate_file(worker.path / "log.csv", worker.path / "log-1.csv")
    (worker.path / "log.csv").write_bytes(HEADER + b"0")
    worker.read_rows(scan_count=1)
    worker.append_bytes("log.csv", b",3")
    rows = worker.restart_shard() if is_restarted else worker.read_rows(scan_count=1)
    assert rows == list(range(30))


def test_rolling_window_follows_a_deletion_and_an_arrival_in_each_scan(worker):
    for row in range(10, 20):
        worker.append_bytes(f"{row}.csv", HEADER + format_rows(row, row + 1))
    worker.restart_shard()
    worker.read_rows(scan_count=1)
    for row in range(20, 24):
        (worker.path / f"{row - 10}.csv").unlink()
        worker.append_bytes(f"{row}.csv", HEADER + format_rows(row, row + 1))
        rows = worker.read_rows(scan_count=1)
    assert rows == [*range(10), *range(14, 23)]


def test_unreadable_new_file_does_not_prevent_a_restart(worker, monkeypatch):
    def open_readable(file, open_file=csv_files.open_decompressed):
        if file.name == "new.csv":
            raise PermissionError
        return open_file(file)

    worker.append_bytes("old.csv", HEADER + format_rows(10, 20))
    worker.restart_shard()
    (worker.path / "old.csv").rename(worker.path / "new.csv")
    with monkeypatch.context() as patch:
        patch.setattr(csv_files, "open_decompressed", open_readable)
        assert worker.restart_shard() == list(range(10))
    assert worker.read_rows(scan_count=2) == list(range(20))


@pytest.mark.parametrize("is_restarted", [False, True])
@pytest.mark.parametrize(("appended", "row_count"), [(b",30\n", 31), (b",3", 30)])
def test_rotation_with_compression_keeps_its_rows(worker, appended, row_count, is_restarted):
    worker.append_bytes("log.csv", HEADER + format_rows(10, 20))
    worker.restart_shard()
    worker.append_bytes("log-1.csv.gz", HEADER + format_rows(10, 30))
    (worker.path / "log.csv").write_bytes(HEADER + b"0")
    worker.read_rows(scan_count=1)
    worker.append_bytes("log.csv", appended)
    rows = worker.restart_shard() if is_restarted else worker.read_rows(scan_count=1)
    assert rows == list(range(row_count))


@pytest.mark.parametrize("stop", [22, 40])
def test_unrelated_compressed_file_is_not_a_rotation(worker, stop):
    worker.append_bytes("export.csv", HEADER + format_rows(10, 20))
    worker.restart_shard()
    worker.append_bytes("new.csv.gz", HEADER + format_rows(20, stop))
    (worker.path / "export.csv").write_bytes(HEADER)
    for row in range(10, 13):
        worker.append_bytes("export.csv", format_rows(row, row + 1))
        assert worker.read_rows(scan_count=1) == list(range(20))


def test_new_file_joins_after_a_log_is_copied_out_of_the_shard(worker):
    worker.append_bytes("log.csv", HEADER + format_rows(100, 500))
    worker.restart_shard()
    (worker.path / "log.csv").write_bytes(HEADER)
    worker.append_bytes("new.csv", HEADER + format_rows(20, 30))
    for row in range(30, 50):
        worker.append_bytes("log.csv", format_rows(row, row + 1))
        rows = worker.read_rows(scan_count=1)
    assert set(rows) >= set(range(20, 30))
    assert worker.read_rows(scan_count=2) == [*range(10), *range(20, 50)]


@pytest.mark.parametrize("may_fork", [False, True])
@pytest.mark.parametrize("last_line", [b"0", b"0,50\n1,x\n"])
def test_slow_overwrite_that_fails_keeps_the_loaded_rows(worker, last_line, may_fork):
    worker.sampler_options = {"may_fork": may_fork}
    worker.append_bytes("export.csv", HEADER + format_rows(100, 500))
    worker.restart_shard()
    (worker.path / "export.csv").write_bytes(HEADER)
    for row in range(30, 50):
        if row in (30, 45):
            worker.append_bytes(f"new-{row}.csv", HEADER + format_rows(row - 20, row - 19))
        worker.append_bytes("export.csv", format_rows(row, row + 1))
        assert set(worker.read_rows(scan_count=1)) >= set(range(100, 500))
    worker.append_bytes("export.csv", last_line)
    assert worker.read_rows(scan_count=3) == [*range(11), 25, *range(100, 500)]
    (worker.path / "export.csv").write_bytes(HEADER + format_rows(30, 50))
    assert worker.read_rows(scan_count=2) == [*range(11), 25, *range(30, 50)]


@pytest.mark.parametrize("is_restarted", [False, True])
def test_slow_overwrite_keeps_the_rows_of_a_cached_shard(worker, is_restarted):
    worker.sampler_options = {"memory_bytes": 8000}
    worker.append_bytes("export.csv", HEADER + format_rows(10, 40_000))
    worker.append_bytes("last.csv", HEADER + format_rows(40_000, 40_990))
    for _ in range(1 + is_restarted):
        worker.restart_shard()
    (worker.path / "export.csv").write_bytes(HEADER)
    worker.append_bytes("new.csv", HEADER + format_rows(40_990, 41_000))
    for row in range(50_000, 50_012):
        worker.append_bytes("export.csv", format_rows(row, row + 1))
        worker.read_rows(scan_count=1)
    rows = [row for step in range(41) for row in worker.shard.read_batch(step).numeric[:, 0]]
    worker.shard.close()
    assert sorted(rows) == list(range(41_000))


def test_slow_export_of_the_same_rows_loses_none_and_delays_no_file_for_long(worker):
    worker.append_bytes("export.csv", content := HEADER + format_rows(1000, 1900))
    expected = worker.restart_shard()
    (worker.path / "export.csv").write_bytes(b"")
    worker.append_bytes("new.csv", HEADER + format_rows(20, 30))
    worker.append_bytes("export.csv", content[:4200])
    for start in range(4200, 6000, 60):
        worker.append_bytes("export.csv", content[start : start + 60])
        rows = worker.read_rows(scan_count=1)
        assert rows == sorted([*expected, *range(20, 30 if start >= 4800 else 20)])


def test_rows_that_move_out_of_an_emptied_file_count_once(worker):
    worker.append_bytes("today.csv", HEADER + format_rows(10, 20))
    worker.restart_shard()
    worker.append_bytes("day-1.csv", HEADER + format_rows(15, 20) + format_rows(10, 15))
    (worker.path / "today.csv").write_bytes(b"")
    assert [worker.read_rows(scan_count=1) for _ in range(4)] == [list(range(20))] * 4
    assert "today.csv: the file has become empty" in worker.shard.rejected_files[0]


@pytest.mark.parametrize("name", ["log.csv.1", "renamed.csv"])
@pytest.mark.parametrize("has_new_log", [False, True])
def test_renamed_log_that_receives_appends_keeps_its_rows(worker, name, has_new_log):
    worker.append_bytes("log.csv", HEADER + format_rows(10, 20))
    worker.restart_shard()
    (worker.path / "log.csv").rename(worker.path / name)
    if has_new_log:
        (worker.path / "log.csv").touch()
    for row in range(20, 25):
        worker.append_bytes(name, format_rows(row, row + 1))
        assert worker.read_rows(scan_count=1) == list(range(20))
    assert worker.restart_shard() == list(range(20))
    assert worker.read_rows(scan_count=2) == list(range(25))


@pytest.mark.parametrize("is_restarted", [False, True])
@pytest.mark.parametrize("appended", [b"", b"\n1\n", b"\n1,2"])
def test_rotated_log_with_an_invalid_end_keeps_its_rows(worker, appended, is_restarted):
    worker.append_bytes("log.csv", HEADER + format_rows(10, 20).rstrip())
    worker.restart_shard()
    worker.append_bytes("log.csv", appended)
    (worker.path / "log.csv").rename(worker.path / "log-1.csv")
    worker.append_bytes("log.csv", HEADER)
    if is_restarted:
        worker.restart_shard()
    assert [worker.read_rows(scan_count=1) for _ in range(4)] == [list(range(20))] * 4


@pytest.mark.parametrize(("name", "is_upgraded"), [("2027-01-08.csv", False), ("log.csv.1", True)])
def test_restart_finds_a_truncated_rotated_log_by_its_digest(worker, name, is_upgraded):
    worker.append_bytes("log.csv", HEADER + format_rows(10, 20))
    worker.restart_shard()
    if is_upgraded:
        worker.remove_tail_digests()
        worker.restart_shard()
    worker.append_bytes("log.csv", b"0,2")
    (worker.path / "log.csv").rename(worker.path / name)
    worker.append_bytes("log.csv", HEADER + format_rows(20, 25))
    assert worker.restart_shard() == list(range(25))


@pytest.mark.parametrize("appended", [b"", b"1\n"])
def test_log_keeps_its_rows_until_its_compressed_file_is_accepted(worker, appended):
    worker.append_bytes("log.csv", content := HEADER + format_rows(10, 20))
    worker.restart_shard()
    (worker.path / "log.csv").rename(worker.path / "log.csv.1")
    worker.append_bytes("log.csv", HEADER)
    (worker.path / "log.csv.1.gz").write_bytes(gzip.compress(content)[:20])
    worker.read_rows(scan_count=1)
    (worker.path / "log.csv.1.gz").write_bytes(gzip.compress(content + appended))
    (worker.path / "log.csv.1").unlink()
    assert [worker.read_rows(scan_count=1) for _ in range(4)] == [list(range(20))] * 4


@pytest.mark.parametrize("has_source", [False, True])
def test_restart_names_a_log_that_is_lost_to_an_invalid_compressed_file(worker, has_source):
    worker.append_bytes("log.csv", content := HEADER + format_rows(10, 20))
    worker.restart_shard()
    (worker.path / "log.csv").rename(worker.path / "log.csv.1")
    worker.append_bytes("log.csv.1.gz", content + b"1\n")
    if has_source:
        assert worker.restart_shard() == list(range(20))
    else:
        (worker.path / "log.csv.1").unlink()
        worker.assert_restart_rejects("log.csv.1.gz: row 12 has 1 fields", range(10))


@pytest.mark.parametrize("name", ["logins.csv", "log-2.csv", "log.csv.1.gz"])
def test_invalid_file_with_other_rows_does_not_replace_a_deleted_one_at_a_restart(worker, name):
    worker.append_bytes("log.csv", HEADER + format_rows(10, 20))
    worker.restart_shard()
    (worker.path / "log.csv").unlink()
    worker.append_bytes(name, HEADER + format_rows(50, 70) + b"1\n")
    assert worker.restart_shard() == list(range(10))


@pytest.mark.parametrize("is_oldest_kept", [False, True])
@pytest.mark.parametrize("oldest_stop", [35, 40, 45])
def test_restart_finds_a_truncated_log_under_an_accepted_name(worker, oldest_stop, is_oldest_kept):
    worker.append_bytes("log.csv", HEADER + format_rows(10, 20))
    worker.append_bytes("log.csv.1", HEADER + format_rows(30, oldest_stop))
    worker.restart_shard()
    worker.append_bytes("log.csv", b"0,")
    if is_oldest_kept:
        (worker.path / "log.csv.1").rename(worker.path / "log.csv.2")
    (worker.path / "log.csv").replace(worker.path / "log.csv.1")
    worker.append_bytes("log.csv", HEADER)
    expected = [*range(20), *(range(30, oldest_stop) if is_oldest_kept else ())]
    assert worker.restart_shard() == expected
    assert worker.read_rows(scan_count=3) == expected


@pytest.mark.parametrize(
    ("name", "has_new_log"), [("log.csv.1", True), ("log-1.csv", False), ("2027-01-08.csv", True)]
)
def test_first_start_after_an_upgrade_finds_a_truncated_rotated_log(worker, name, has_new_log):
    worker.append_bytes("log.csv", HEADER + format_rows(10, 20))
    worker.restart_shard()
    worker.remove_tail_digests()
    worker.append_bytes("log.csv", b"0,2")
    (worker.path / "log.csv").rename(worker.path / name)
    if has_new_log:
        worker.append_bytes("log.csv", HEADER)
    assert worker.restart_shard() == list(range(20))
    assert worker.read_rows(scan_count=3) == worker.restart_shard() == list(range(20))


def test_first_start_after_an_upgrade_ignores_an_unrelated_invalid_file(worker):
    worker.append_bytes("part-1.csv", HEADER + format_rows(10, 20))
    worker.restart_shard()
    worker.remove_tail_digests()
    (worker.path / "part-1.csv").unlink()
    worker.append_bytes("part-100.csv", HEADER + format_rows(50, 70) + b"1\n")
    assert worker.restart_shard() == list(range(10))


@pytest.mark.parametrize("name", ["2027-01-08.csv", "2027-01-08.csv.gz"])
def test_truncated_log_that_is_copied_to_another_stem_keeps_its_rows(worker, name):
    worker.append_bytes("log.csv", content := HEADER + format_rows(10, 20))
    worker.restart_shard()
    worker.append_bytes(name, content + b"0")
    (worker.path / "log.csv").write_bytes(HEADER)
    assert [worker.read_rows(scan_count=1) for _ in range(4)] == [list(range(20))] * 4


def test_new_log_that_outgrew_the_rotated_one_is_not_its_continuation(worker):
    worker.append_bytes("log.csv", HEADER + format_rows(10, 20))
    worker.restart_shard()
    worker.append_bytes("log.csv", b"0")
    (worker.path / "log.csv").rename(worker.path / "log-1.csv")
    worker.append_bytes("log.csv", HEADER + format_rows(30, 50))
    worker.append_bytes("new.csv", HEADER + format_rows(20, 30))
    worker.read_rows(scan_count=1)
    worker.append_bytes("log.csv", format_rows(50, 51))
    assert worker.read_rows(scan_count=1) == list(range(51))


@pytest.mark.parametrize(
    ("name", "content"),
    [("export.csv", b"label\n"), ("export.csv", b"label,ro\n"), ("export.csv.gz", b"label,ro")],
)
def test_file_that_is_overwritten_by_an_incomplete_header_keeps_its_rows(worker, name, content):
    worker.append_bytes(name, HEADER + format_rows(10, 20))
    worker.restart_shard()
    (worker.path / name).write_bytes(b"")
    worker.append_bytes(name, content)
    assert worker.read_rows(scan_count=3) == list(range(20))
    assert worker.events == ["file_rejected"]
    worker.assert_restart_rejects(f"{name}: no column named 'row'", range(10))


def test_header_of_an_emptied_file_needs_no_partition_column(worker):
    (worker.path / "label=1").mkdir()
    worker.append_bytes("label=1/export.csv", b"row\n10\n")
    assert worker.restart_shard() == list(range(11))
    (worker.path / "label=1/export.csv").write_bytes(b"row\n")
    assert worker.read_rows(scan_count=3) == list(range(10))
