"""The commit log on a simulated disk: no crash loses a confirmed record or invents one."""

import errno
import itertools
import random

import pytest
from gradmesh.storage.log import CommitLog, PoisonedLogError

from gradmesh.simulation.simulated_disk import SimulatedCrash, SimulatedDisk
from gradmesh.storage.segments import HEADER_BYTES, CorruptLogError

SEED_COUNT = 400


class CheckedWriter:
    """Writes random records, and checks each recovery against what the log confirmed."""

    def __init__(self, seed, log_type=CommitLog):
        self.rng = random.Random(seed)
        self.disk = SimulatedDisk(self.rng)
        self.log_type = log_type
        self.confirmed = []
        self.attempted = []

    def run_process(self, commit_count, crash_point):
        """Recover and commit. Return whether the process reached `crash_point`."""
        self.disk.crash_after(crash_point)
        log = self.log_type(self.disk)
        try:
            records = log.recover()
            assert records in (self.confirmed, self.attempted)
            self.confirmed = self.attempted = records
            for _ in range(commit_count):
                self.commit_record(log)
        except SimulatedCrash:
            return True
        return False

    def commit_record(self, log):
        # Records share sectors, so that two torn writes can combine into one valid record.
        padding = self.rng.choice((b"a", b"b")) * self.rng.choice((0, 428, 600, 600, 3000))
        record = self.rng.randbytes(4) + padding
        if self.confirmed and self.rng.random() < 0.6:
            self.attempted = [*self.confirmed, record]
            log.append(record)
        else:
            self.attempted = [record]
            log.write_checkpoint(record)
        self.confirmed = self.attempted


def run_repeated_crashes(seed, log_type):
    writer = CheckedWriter(seed, log_type)
    for _ in range(60):
        writer.run_process(writer.rng.randrange(5), crash_point=writer.rng.randrange(20))
        writer.disk.crash(lose_unsynced=writer.rng.random() < 0.6)


def run_torn_checkpoints(seed, log_type):
    disk = SimulatedDisk(random.Random(seed))
    log, confirmed = create_log(disk, b"checkpoint"), [b"checkpoint"]
    for attempt in range(10):
        record = bytes([attempt]) + bytes([len(confirmed[0]) % 255 + 1]) * (600 + attempt % 2)
        disk.crash_after(1)
        with pytest.raises(SimulatedCrash):
            log.write_checkpoint(record)
        disk.crash(lose_unsynced=True)
        log = log_type(disk)
        records = log.recover()
        assert records in (confirmed, [record])
        log.append(b"commit")
        confirmed = [*records, b"commit"]


@pytest.mark.parametrize("lose_unsynced", [False, True])
def test_crash_at_every_operation_keeps_confirmed_records(lose_unsynced):
    for seed in range(30):
        for crash_point in itertools.count():
            writer = CheckedWriter(seed)
            has_crashed = writer.run_process(12, crash_point)
            writer.disk.crash(lose_unsynced)
            assert not writer.run_process(3, crash_point=1000)
            if not has_crashed:
                break
        assert crash_point >= 12 * 3


@pytest.mark.parametrize("run_scenario", [run_repeated_crashes, run_torn_checkpoints])
def test_repeated_crashes_keep_confirmed_records(run_scenario):
    for seed in range(SEED_COUNT):
        run_scenario(seed, CommitLog)


class LogWithoutRecoverySync(CommitLog):
    def _sync_segment(self, segment):
        pass


class LogThatKeepsTornCheckpoints(CommitLog):
    def _write_empty_segment(self, epoch):
        if epoch <= 1:
            super()._write_empty_segment(epoch)


class LogWithoutSync(CommitLog):
    def _sync_to(self, end):
        pass


@pytest.mark.parametrize(
    ("run_scenario", "log_type"),
    [
        (run_repeated_crashes, LogWithoutRecoverySync),
        (run_repeated_crashes, LogWithoutSync),
        (run_torn_checkpoints, LogThatKeepsTornCheckpoints),
    ],
)
def test_checker_detects_planted_bug(run_scenario, log_type):
    with pytest.raises((AssertionError, CorruptLogError)):
        for seed in range(SEED_COUNT):
            run_scenario(seed, log_type)


def create_log(disk, *records):
    log = CommitLog(disk)
    assert log.recover() == []
    log.write_checkpoint(records[0])
    for record in records[1:]:
        log.append(record)
    return log


def test_each_commit_takes_two_syncs():
    disk = SimulatedDisk(random.Random(0))
    log = create_log(disk, b"first")
    for commit in (log.append, log.write_checkpoint, log.write_checkpoint, log.append):
        sync_count = disk.sync_count
        commit(b"record")
        assert disk.sync_count == sync_count + 2


def test_full_disk_poisons_the_log_and_loses_nothing():
    for seed in range(20):
        disk = SimulatedDisk(random.Random(seed))
        log = create_log(disk, b"checkpoint", b"commit")
        record = bytes([seed]) * 2000
        disk.is_full = True
        with pytest.raises(OSError, match="No space left"):
            (log.append if seed % 2 else log.write_checkpoint)(record)
        disk.is_full = False
        for operation in (log.append, log.write_checkpoint):
            with pytest.raises(PoisonedLogError):
                operation(b"later")
        for operation in (log.recover, log.discard):
            with pytest.raises(PoisonedLogError):
                operation()
        attempted = [b"checkpoint", b"commit", record] if seed % 2 else [record]
        assert CommitLog(disk).recover() in ([b"checkpoint", b"commit"], attempted)


class DiskWithFailingSync(SimulatedDisk):
    """Like Linux: a failed sync leaves its pages in the cache, and no later sync writes them."""

    is_failing = False

    def __init__(self):
        super().__init__(random.Random(0))
        self.device = SimulatedDisk(random.Random(0))
        self.dirty_writes = []

    def write(self, name, offset, *chunks):
        super().write(name, offset, *chunks)
        self.dirty_writes.append((name, offset, *chunks))

    def sync(self, name):
        writes = [write for write in self.dirty_writes if write[0] == name]
        self.dirty_writes = [write for write in self.dirty_writes if write[0] != name]
        if self.is_failing:
            raise OSError(errno.EIO, "Input/output error")
        for write in writes:
            self.device.write(*write)


@pytest.mark.parametrize("method", ["append", "write_checkpoint"])
def test_record_recovered_after_a_failed_sync_is_durable(method):
    disk = DiskWithFailingSync()
    log = create_log(disk, b"checkpoint")
    disk.is_failing = True
    with pytest.raises(OSError, match="Input/output error"):
        getattr(log, method)(b"cached")
    disk.is_failing = False
    with pytest.raises(PoisonedLogError):
        log.append(b"later")
    records = CommitLog(disk).recover()
    assert records[-1] == b"cached"
    assert CommitLog(disk.device).recover() == records


def test_crash_during_discard_never_exposes_an_older_segment():
    for seed, crash_point in itertools.product(range(20), range(8)):
        disk = SimulatedDisk(random.Random(seed))
        log = create_log(disk, b"oldest")
        for _ in range(1 + seed % 2):
            log.write_checkpoint(b"record" * HEADER_BYTES)
        disk.corrupt()
        disk.crash_after(crash_point)
        with pytest.raises(SimulatedCrash):
            CommitLog(disk).discard()
        disk.crash(lose_unsynced=True)
        log = CommitLog(disk)
        try:
            assert log.recover() == []
        except CorruptLogError:
            log.discard()
        log.write_checkpoint(b"new")
        assert CommitLog(disk).recover() == [b"new"]


def test_simulated_corruption_is_always_detected():
    for seed in range(200):
        writer = CheckedWriter(seed)
        writer.run_process(seed % 7, crash_point=1000)
        writer.disk.crash(lose_unsynced=seed % 2)
        writer.disk.corrupt()
        writer.disk.crash(lose_unsynced=True)
        with pytest.raises(CorruptLogError):
            CommitLog(writer.disk).recover()


def test_backup_is_independent_of_the_erased_disk():
    disk = SimulatedDisk(random.Random(0))
    log = create_log(disk, b"checkpoint")
    backup = disk.copy()
    log.append(b"after the backup")
    disk.erase()
    assert CommitLog(disk).recover() == []
    assert CommitLog(backup).recover() == [b"checkpoint"]


def test_corrupt_log_keeps_its_watermark_and_a_prefix_of_its_records():
    salvaged_count = 0
    for seed in range(300):
        rng = random.Random(seed)
        disk, watermark, segments = SimulatedDisk(rng), 0, [[b"first"]]
        log = create_log(disk, b"first")
        for index in range(rng.randint(1, 12)):
            watermark += rng.choice((0, 1, 1, 50))
            record = b"record %d" % index
            if rng.random() < 0.2:
                log.write_checkpoint(record, watermark)
                segments.append([record])
            else:
                log.append(record, watermark)
                segments[-1].append(record)
        disk.crash(lose_unsynced=True)
        disk.corrupt()
        CommitLog(disk).discard()
        # The salvage must outlive a crash before the next checkpoint.
        disk.crash(lose_unsynced=True)
        log = CommitLog(disk)
        assert log.recover() == []
        salvage = log.salvage()
        records = list(salvage.records)
        assert any(records == segment[: len(records)] for segment in segments[-2:])
        assert watermark - 1 <= salvage.watermark <= watermark or records == segments[-1]
        salvaged_count += bool(records)
    assert salvaged_count > 250
