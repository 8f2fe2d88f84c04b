"""A log is intact only if it has every commit that a process of its worker has acted on."""

import random
from contextlib import closing, suppress

from gradmesh.simulation.simulated_disk import SimulatedCrash, SimulatedDisk
from gradmesh.storage import counter as counter_module
from gradmesh.storage.counter import CommitCounter, TmpfsCounter
from gradmesh.storage.store import DiskStore
from tests.storage.logs import append_record, create_store, list_records


def test_no_backup_that_lacks_a_used_record_is_intact():
    intact_count = 0
    for seed in range(100):
        rng, counter = random.Random(seed), CommitCounter()
        disk = SimulatedDisk(rng)
        used, backups = list_records(create_store(disk, [b"first"], counter=counter)), []
        for _ in range(12):
            disk.crash_after(rng.randrange(16))
            with suppress(SimulatedCrash):
                store = DiskStore(disk, counter)
                assert store.is_intact
                for _ in range(rng.randrange(4)):
                    used = list_records(store)
                    backups.append(disk.copy())
                    append_record(store, rng.randbytes(700), is_new_segment=rng.random() < 0.3)
                used = list_records(store)
            disk.crash(lose_unsynced=False)
            for backup in backups:
                copied_counter = CommitCounter()
                copied_counter.record_commit(counter.value)
                if (restored := DiskStore(backup.copy(), copied_counter)).is_intact:
                    assert list_records(restored)[: len(used)] == used
                    intact_count += 1
    assert intact_count


def test_log_of_equal_length_with_another_earlier_record_is_not_intact():
    disk, counter = SimulatedDisk(random.Random(0)), CommitCounter()
    create_store(disk, [b"old"], [b"last"])
    create_store(SimulatedDisk(random.Random(0)), [b"new"], [b"last"], counter=counter)
    assert not DiskStore(disk, counter).is_intact


def test_tmpfs_counter_is_kept_for_each_job_and_worker(tmp_path, monkeypatch):
    monkeypatch.setattr(counter_module, "_TMPFS_DIRECTORY", tmp_path)
    with closing(TmpfsCounter("a", 1)) as counter:
        assert counter.value is None
        counter.record_commit((0, 0, 2**64 - 1))
    for job_id, index, expected in ("a", 1, (0, 0, 2**64 - 1)), ("a", 2, None), ("b", 1, None):
        with closing(TmpfsCounter(job_id, index)) as counter:
            assert counter.value == expected


def test_machine_without_a_tmpfs_has_no_intact_log(tmp_path, monkeypatch):
    monkeypatch.setattr(counter_module, "_TMPFS_DIRECTORY", tmp_path / "missing")
    disk = SimulatedDisk(random.Random(0))
    create_store(disk, [b"first"], counter=TmpfsCounter("a", 0))
    assert not DiskStore(disk, TmpfsCounter("a", 0)).is_intact
