"""The commit log, the lock and atomic writes on real files and processes."""

import os
import random
import stat
import subprocess
import sys
from contextlib import closing, contextmanager

import pytest

from gradmesh.chunks import Chunks
from gradmesh.storage.disk import DirectoryDisk
from gradmesh.storage.files import write_atomically
from gradmesh.storage.lock import DirectoryLockedError, is_directory_locked
from gradmesh.storage.segments import CorruptLogError, get_segment_name
from gradmesh.storage.snapshot import read_store
from gradmesh.storage.store import DiskStore
from tests.storage.logs import append_record, list_records

PRELUDE = """
import os, sys, pathlib
from gradmesh.storage.disk import DirectoryDisk
from gradmesh.storage.lock import is_directory_locked
from gradmesh.storage.store import DiskStore
from tests.storage.logs import append_record, list_records
directory = pathlib.Path(sys.argv[1])
disk = DirectoryDisk(directory)
"""

WRITE_NUMBERS = """
store = DiskStore(disk)
records = list_records(store)
number = int(records[-1]) if records else -1
while True:
    number += 1
    append_record(store, b"%20000d" % number, is_new_segment=not number % 3)
    store.discard_segments(number // 3)
    os.write(1, b"%d\\n" % number)
"""


@contextmanager
def start_process(directory, script):
    command = [sys.executable, "-c", PRELUDE + script, directory]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
        try:
            yield process
        finally:
            process.kill()


@contextmanager
def open_log(directory):
    with closing(DirectoryDisk(directory)) as disk:
        yield DiskStore(disk)


def read_records(directory):
    return read_store(directory, list_records)


def read_files(directory):
    return {path.name: path.read_bytes() for path in directory.iterdir()}


def get_last_number(records):
    numbers = [int(record) for record in records]
    assert numbers == list(range(numbers[0] // 3 * 3, numbers[-1] + 1))
    return numbers[-1]


def test_concurrent_reader_and_sigkill_see_every_confirmed_record(tmp_path):
    rng = random.Random(0)
    for _ in range(5):
        with start_process(tmp_path, WRITE_NUMBERS) as process:
            latest = 0
            for _ in range(rng.randrange(20, 60)):
                confirmed = max(latest, int(process.stdout.readline()))
                latest = get_last_number(read_records(tmp_path))
                assert latest >= confirmed
            process.kill()
            confirmed = max([latest, *map(int, process.stdout.read().split())])
        records = read_records(tmp_path)
        assert confirmed <= get_last_number(records) <= confirmed + 1
        with open_log(tmp_path) as log:
            assert list_records(log) == records


def test_reader_keeps_what_the_worker_deletes_meanwhile(tmp_path):
    def delete_and_read(reader):
        append_record(log, b"second", is_new_segment=True)
        log.discard_segments(1)
        log.delete_checkpoint(b"digest")
        return list_records(reader), reader.read_checkpoint(b"digest", 0, 5)

    with open_log(tmp_path) as log:
        append_record(log, b"first")
        log.write_checkpoint(b"digest", [b"model"])
        assert read_store(tmp_path, delete_and_read) == ([b"first"], b"model")
    assert read_files(tmp_path).keys() == {"lock", get_segment_name(1)}


def test_reader_changes_nothing(tmp_path):
    assert read_records(tmp_path / "missing") == []
    assert not is_directory_locked(tmp_path)
    assert read_files(tmp_path) == {}
    with open_log(tmp_path) as log:
        append_record(log, b"checkpoint")
    with open(tmp_path / get_segment_name(0), "ab") as file:
        file.write(b"a torn tail that is longer than a prefix")
    files = read_files(tmp_path)
    assert read_records(tmp_path) == [b"checkpoint"]
    assert read_files(tmp_path) == files


def test_short_writes_are_continued(tmp_path, monkeypatch):
    def write_seven_bytes(descriptor, chunks, offset):
        return os.pwrite(descriptor, b"".join(chunks)[:7], offset)

    monkeypatch.setattr(os, "pwritev", write_seven_bytes)
    with open_log(tmp_path) as log:
        append_record(log, b"checkpoint")
        append_record(log, b"")
        append_record(log, b"commit")
    assert read_records(tmp_path) == [b"checkpoint", b"", b"commit"]


def test_record_may_have_more_chunks_than_one_system_call_takes(tmp_path):
    chunks = Chunks([b"%d," % index for index in range(3 * os.sysconf("SC_IOV_MAX"))])
    with open_log(tmp_path) as log:
        append_record(log, chunks)
    assert read_records(tmp_path) == [bytes(chunks)]


def test_path_that_another_process_created_is_synced(tmp_path, monkeypatch):
    synced_inodes = set()
    monkeypatch.setattr(os, "fsync", lambda file: synced_inodes.add(os.fstat(file).st_ino))
    directory = tmp_path / "workers" / "0"
    directory.mkdir(parents=True)
    with open_log(directory) as log:
        append_record(log, b"record")
        assert synced_inodes >= {p.stat().st_ino for p in (directory, directory.parent, tmp_path)}


def test_replacement_that_a_killed_worker_began_is_removed(tmp_path):
    script = """
from gradmesh.storage.files import open_replacement
with open_replacement(directory / "model.safetensors"):
    os._exit(0)
"""
    with start_process(tmp_path, script) as process:
        process.wait()
    (tmp_path / ".notes.tmp").touch()
    assert len(read_files(tmp_path)) == 3
    DirectoryDisk(tmp_path).close()
    assert read_files(tmp_path).keys() == {"lock", ".notes.tmp"}


def test_only_the_latest_corrupt_files_are_kept(tmp_path):
    for number in (1, 0):
        with open_log(tmp_path) as log:
            append_record(log, b"first")
            append_record(log, b"second", is_new_segment=number)
        (tmp_path / get_segment_name(number)).write_bytes(b"damaged")
        with pytest.raises(CorruptLogError, match=str(tmp_path)):
            read_records(tmp_path)
        with open_log(tmp_path):
            assert [path.read_bytes() for path in tmp_path.glob("*.corrupt")] == [b"damaged"]
        assert read_records(tmp_path) == [b"first"][:number]


def test_directory_cannot_be_opened_twice_in_one_process(tmp_path):
    directory = tmp_path / "new" / "state"
    with open_log(directory):
        assert is_directory_locked(directory)
        with pytest.raises(DirectoryLockedError, match=str(directory)):
            DirectoryDisk(directory)
    assert not is_directory_locked(directory)


def test_lock_is_neither_lost_to_a_fork_nor_kept_by_one(tmp_path):
    script = """
assert is_directory_locked(directory)
if os.fork() == 0:
    disk.close()
    os._exit(0)
os.wait()
if os.fork() == 0:
    print("ready", flush=True)
sys.stdin.read()
"""
    with start_process(tmp_path, script) as process:
        assert process.stdout.readline() == b"ready\n"
        assert is_directory_locked(tmp_path)
        with pytest.raises(DirectoryLockedError):
            DirectoryDisk(tmp_path)
        process.kill()
        process.wait()
        # The second child is still running, with the lock file open.
        assert not is_directory_locked(tmp_path)
        DirectoryDisk(tmp_path).close()


def test_lock_query_never_makes_a_starting_worker_fail(tmp_path):
    script = """
for _ in range(3000):
    disk.close()
    disk = DirectoryDisk(directory)
"""
    with start_process(tmp_path, script) as process:
        while process.poll() is None:
            is_directory_locked(tmp_path)
        assert process.returncode == 0


def test_atomic_write_sets_the_mode_and_survives_a_failure(tmp_path, monkeypatch):
    path = tmp_path / "kit" / "key.pem"
    previous_umask = os.umask(0o027)
    try:
        write_atomically(path, b"old")
    finally:
        os.umask(previous_umask)
    assert stat.S_IMODE(path.stat().st_mode) == 0o640
    write_atomically(path, b"new", mode=0o600)
    assert stat.S_IMODE(path.stat().st_mode) == 0o600

    def fail_sync(descriptor):
        raise OSError("sync failed")

    monkeypatch.setattr(os, "fsync", fail_sync)
    with pytest.raises(OSError, match="sync failed"):
        write_atomically(path, b"lost")
    assert read_files(path.parent) == {"key.pem": b"new"}


def test_a_partial_checkpoint_frees_its_space_before_any_other_write(tmp_path):
    (path := tmp_path / "checkpoint-00.gradmesh-partial").write_bytes(b"partial")

    with closing(DirectoryDisk(tmp_path)):
        assert not path.exists()
