"""Damage and interference that must not go unnoticed."""

import fcntl
import os
import random
import shutil
import subprocess
import sys
from contextlib import closing

import pytest
from gradmesh.storage.log import CommitLog

from gradmesh.simulation.simulated_disk import SimulatedDisk
from gradmesh.storage.disk import DirectoryDisk
from gradmesh.storage.segments import FILE_NAMES, HEADER_BYTES, CorruptLogError

OPEN_DIRECTORY = """
import pathlib, sys
from gradmesh.storage.disk import DirectoryDisk
DirectoryDisk(pathlib.Path(sys.argv[1]))
"""


def test_a_log_with_records_and_two_zeroed_headers_is_corrupt(tmp_path):
    with closing(DirectoryDisk(tmp_path)) as disk:
        log = CommitLog(disk)
        log.recover()
        log.write_checkpoint(b"record")
        for name in FILE_NAMES:
            disk.write(name, 0, bytes(HEADER_BYTES))

        with pytest.raises(CorruptLogError):
            CommitLog(disk).recover()


@pytest.mark.parametrize("seed", range(8))
def test_a_last_record_that_is_damaged_after_a_power_loss_is_corrupt(seed):
    disk = SimulatedDisk(random.Random(seed))
    log, name = CommitLog(disk), FILE_NAMES[0]
    log.recover()
    log.write_checkpoint(b"checkpoint")
    log.append(b"record")
    disk.crash(lose_unsynced=True)
    disk.write(name, disk.get_size(name) - 1, b"?")

    with pytest.raises(CorruptLogError):
        CommitLog(disk).recover()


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
            assert CommitLog(disk).recover() == []
    finally:
        os.write(resume, b"x")
        os.waitpid(pid, 0)


def test_a_flock_of_the_user_on_the_directory_is_no_conflict(tmp_path):
    descriptor = os.open(tmp_path, os.O_RDONLY)
    fcntl.flock(descriptor, fcntl.LOCK_EX)

    with closing(DirectoryDisk(tmp_path)) as disk:
        assert CommitLog(disk).recover() == []
    os.close(descriptor)
