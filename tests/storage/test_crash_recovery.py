"""The commit log on a simulated disk: no crash loses a confirmed record or invents one."""

import errno
import itertools
import random
from contextlib import suppress

import pytest

from gradmesh.protocol import Location
from gradmesh.simulation.simulated_disk import SimulatedCrash, SimulatedDisk
from gradmesh.storage.store import DiskStore, PoisonedLogError, ReadOnlyStore
from tests.storage.logs import append_record, create_store, list_records

SEED_COUNT = 400


class CheckedWriter:
    """Writes random records, and checks each recovery against what the log confirmed."""

    def __init__(self, seed, log_type=DiskStore):
        self.rng = random.Random(seed)
        self.disk = SimulatedDisk(self.rng)
        self.log_type = log_type
        self.confirmed = []
        self.attempted = []

    def run_process(self, commit_count, crash_point):
        """Recover and commit. Return whether the process reached `crash_point`."""
        self.disk.crash_after(crash_point)
        try:
            log = self.log_type(self.disk)
            records = list_records(log)
            assert not log.damage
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
        self.attempted = [*self.confirmed, record]
        append_record(log, record, is_new_segment=self.rng.random() >= 0.6)
        self.confirmed = self.attempted


def run_repeated_crashes(seed, log_type):
    writer = CheckedWriter(seed, log_type)
    for _ in range(60):
        writer.run_process(writer.rng.randrange(5), crash_point=writer.rng.randrange(20))
        writer.disk.crash(lose_unsynced=writer.rng.random() < 0.6)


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


def test_repeated_crashes_keep_confirmed_records():
    for seed in range(SEED_COUNT):
        run_repeated_crashes(seed, DiskStore)


class LogWithoutRecoverySync(DiskStore):
    def _sync_tail(self, segment):
        pass


class LogWithoutSync(DiskStore):
    def _create_file(self, name, parts):
        self._disk.write(name, 0, *parts)


@pytest.mark.parametrize("log_type", [LogWithoutRecoverySync, LogWithoutSync])
def test_checker_detects_planted_bug(log_type):
    with pytest.raises(AssertionError):
        for seed in range(SEED_COUNT):
            run_repeated_crashes(seed, log_type)


def test_each_commit_takes_one_sync():
    disk = SimulatedDisk(random.Random(0))
    create_store(disk, [b"a", b"b"], [b"c", b"d"])
    assert disk.sync_count == 4


def test_full_disk_poisons_the_log_and_loses_nothing():
    for seed in range(20):
        disk, record = SimulatedDisk(random.Random(seed)), bytes([seed]) * 2000
        store = create_store(disk, [b"first"])
        disk.is_full = True
        with pytest.raises(OSError, match="No space left"):
            append_record(store, record, is_new_segment=seed % 2)
        disk.is_full = False
        with pytest.raises(PoisonedLogError):
            append_record(store, b"later")
        assert list_records(DiskStore(disk)) in ([b"first"], [b"first", record])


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

    def rename(self, name, new_name):
        super().rename(name, new_name)
        self.device.rename(name, new_name)


def test_record_recovered_after_a_failed_sync_is_durable():
    disk = DiskWithFailingSync()
    store = create_store(disk, [b"first"])
    disk.is_failing = True
    with pytest.raises(OSError, match="Input/output error"):
        append_record(store, b"cached")
    disk.is_failing = False
    with pytest.raises(PoisonedLogError):
        append_record(store, b"later")
    assert list_records(DiskStore(disk)) == [b"first", b"cached"]
    assert list_records(DiskStore(disk.device)) == [b"first", b"cached"]


def test_corrupt_log_keeps_a_prefix_of_its_records_through_crashes():
    for seed in range(300):
        writer = CheckedWriter(seed)
        writer.run_process(1 + seed % 7, crash_point=1000)
        disk = writer.disk
        disk.crash(lose_unsynced=seed % 2)
        disk.corrupt()
        disk.crash(lose_unsynced=True)
        assert ReadOnlyStore(disk).damage
        prefix = list_records(ReadOnlyStore(disk))
        assert prefix == writer.confirmed[: len(prefix)]
        disk.crash_after(seed % 9)
        with suppress(SimulatedCrash):
            DiskStore(disk)
        disk.crash(lose_unsynced=True)
        append_record(DiskStore(disk), b"new", is_new_segment=True)
        assert not DiskStore(disk).damage
        assert list_records(DiskStore(disk)) == [*prefix, b"new"]


def test_interrupted_discard_leaves_a_suffix():
    for crash_point in range(3):
        disk = SimulatedDisk(random.Random(0))
        store = create_store(disk, [b"a"], [b"b"], [b"c"])
        disk.crash_after(crash_point)
        with suppress(SimulatedCrash):
            store.discard_segments(2)
        disk.crash(lose_unsynced=True)
        assert list_records(DiskStore(disk)) == [b"a", b"b", b"c"][crash_point:]
    with pytest.raises(LookupError):
        store.read_record(Location(0, 0))


def test_checkpoint_is_complete_or_absent_after_a_power_loss():
    for seed, crash_point in itertools.product(range(10), range(4)):
        disk = SimulatedDisk(random.Random(seed))
        disk.crash_after(crash_point)
        with suppress(SimulatedCrash):
            DiskStore(disk).write_checkpoint(b"digest", [b"a" * 900, b"b" * 900])
        disk.crash(lose_unsynced=True)
        store = DiskStore(disk)
        if crash_point == 3:
            assert store.list_checkpoints() == [b"digest"]
            assert store.read_checkpoint(b"digest", 899, 2**40) == b"a" + b"b" * 900
            store.delete_checkpoint(b"digest")
        assert not disk.list_names()
        with pytest.raises(LookupError):
            store.read_checkpoint(b"digest", 0, 1)


def test_backup_is_independent_of_the_erased_disk():
    disk = SimulatedDisk(random.Random(0))
    store, backup = create_store(disk, [b"first"]), disk.copy()
    append_record(store, b"after the backup")
    disk.erase()
    assert list_records(DiskStore(disk)) == []
    assert list_records(DiskStore(backup)) == [b"first"]


def test_large_checkpoint_is_synced_in_pieces(monkeypatch):
    monkeypatch.setattr("gradmesh.storage.store._MAX_SYNCED_BYTES", 1000)
    disk, synced_sizes = SimulatedDisk(random.Random(0)), []
    monkeypatch.setattr(disk, "sync", lambda name: synced_sizes.append(disk.get_size(name)))
    parts = [random.Random(size).randbytes(size) for size in (600, 0, 2400, 1)]

    (store := DiskStore(disk)).write_checkpoint(b"digest", parts)

    assert synced_sizes == [1000, 2000, 3000, 3001]
    assert store.read_checkpoint(b"digest", 0, 2**40) == b"".join(parts)
