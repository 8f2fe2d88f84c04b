"""Damage and interference that must not go unnoticed."""

import fcntl
import os
import random
import shutil
import subprocess
import sys
from contextlib import closing

import pytest

from gradmesh.simulation.simulated_disk import SimulatedDisk
from gradmesh.storage.counter import CommitCounter
from gradmesh.storage.disk import DirectoryDisk
from gradmesh.storage.segments import HEADER_BYTES, get_segment_name
from gradmesh.storage.store import DiskStore
from tests.storage.logs import create_store, list_records

OPEN_DIRECTORY = """
import pathlib, sys
from gradmesh.storage.disk import DirectoryDisk
DirectoryDisk(pathlib.Path(sys.argv[1]))
"""


def test_a_log_with_records_and_a_zeroed_header_is_corrupt(tmp_path):
    with closing(DirectoryDisk(tmp_path)) as disk:
        create_store(disk, [b"record"])
        disk.write(get_segment_name(0), 0, bytes(HEADER_BYTES))

        assert DiskStore(disk).damage


@pytest.mark.parametrize("seed", range(8))
def test_a_log_whose_last_record_is_damaged_after_a_power_loss_is_not_intact(seed):
    disk, counter, name = SimulatedDisk(random.Random(seed)), CommitCounter(), get_segment_name(0)
    create_store(disk, [b"first", b"record"], counter=counter)
    disk.crash(lose_unsynced=True)
    disk.write(name, disk.get_size(name) - 1, b"?")

    store = DiskStore(disk, counter)
    assert not store.is_intact
    assert list_records(store) == [b"first"]


def test_a_program_that_copies_its_state_directory_keeps_other_writers_out(tmp_path):
    with closing(DirectoryDisk(tmp_path / "state")):
        shutil.copytree(tmp_path / "state", tmp_path / "backup")

        command = [sys.executable, "-c", OPEN_DIRECTORY, tmp_path / "state"]
        assert b"is in use" in subprocess.run(command, capture_output=True, check=False).stderr


def test_a_forked_child_does_not_keep_the_lock(tmp_path):
    (started, report_start), (resumed, resume) = os.pipe(), os.pipe()
    with closing(DirectoryDisk(tmp_path)):
        if not (pid := os.fork()):
            os.write(report_start, b"x")
            os.read(resumed, 1)
            os._exit(0)
        os.read(started, 1)
    try:
        with closing(DirectoryDisk(tmp_path)) as disk:
            assert list_records(DiskStore(disk)) == []
    finally:
        os.write(resume, b"x")
        os.waitpid(pid, 0)


def test_a_flock_of_the_user_on_the_directory_is_no_conflict(tmp_path):
    descriptor = os.open(tmp_path, os.O_RDONLY)
    fcntl.flock(descriptor, fcntl.LOCK_EX)

    with closing(DirectoryDisk(tmp_path)) as disk:
        assert list_records(DiskStore(disk)) == []
    os.close(descriptor)
