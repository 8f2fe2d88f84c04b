"""Damaged log files give an error or the confirmed records, and never anything else."""

import random
import struct
from pathlib import Path

import pytest
from gradmesh.storage.log import CommitLog, read_records
from hypothesis import given, settings
from hypothesis import strategies as st

from gradmesh.simulation.simulated_disk import SimulatedDisk
from gradmesh.storage import segments
from gradmesh.storage.segments import (
    FILE_NAMES,
    HEADER_BYTES,
    CorruptLogError,
    UnsupportedLogVersionError,
)
from tests.hypothesis_settings import seeded
from tests.storage.memory_cap import MEMORY_CAP_BYTES, run_under_memory_cap

RECORDS = [b"checkpoint" * 5, b"first commit", b"last commit"]
LIVE_FILE = FILE_NAMES[0]
LIVE_BYTES = HEADER_BYTES + sum(16 + len(record) for record in RECORDS)


def create_disk():
    """Return a disk whose live segment overwrote a longer one with the same first records."""
    disk = SimulatedDisk(random.Random(0))
    log = CommitLog(disk)
    log.recover()
    for records in ([*RECORDS, b"obsolete"], [b"previous checkpoint"], RECORDS):
        log.write_checkpoint(records[0])
        for record in records[1:]:
            log.append(record)
    return disk


def test_records_of_an_overwritten_segment_are_ignored():
    assert CommitLog(create_disk()).recover() == RECORDS


def test_every_bit_flip_in_live_data_is_detected():
    original = create_disk()
    for offset in range(LIVE_BYTES):
        for bit in range(8):
            disk = original.copy()
            disk.write(LIVE_FILE, offset, bytes([disk.read(LIVE_FILE, offset, 1)[0] ^ 1 << bit]))
            with pytest.raises(CorruptLogError):
                CommitLog(disk).recover()


def test_every_truncation_of_live_data_is_detected():
    for size in range(LIVE_BYTES):
        disk = create_disk()
        disk.truncate(LIVE_FILE, size)
        with pytest.raises(CorruptLogError):
            CommitLog(disk).recover()


@pytest.mark.parametrize("name", FILE_NAMES)
def test_missing_file_is_detected(name):
    disk = create_disk()
    disk.rename(name, "elsewhere")
    with pytest.raises(CorruptLogError, match=name):
        CommitLog(disk).recover()


def test_newer_format_version_is_refused_without_modification(monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr(segments, "FORMAT_VERSION", 2)
        disk = create_disk()
    sync_count = disk.sync_count
    with pytest.raises(UnsupportedLogVersionError, match=r"version 2, .* version 1") as raised:
        CommitLog(disk).recover()
    assert not isinstance(raised.value, CorruptLogError)
    assert disk.sync_count == sync_count


_LENGTHS = st.sampled_from([0, 2**29, 2**31, 2**40, 2**64 - 1]).map(struct.Struct("<Q").pack)
_OFFSETS = st.sampled_from([0, HEADER_BYTES, LIVE_BYTES]) | st.integers(0, 2 * LIVE_BYTES)
_DAMAGE = st.tuples(st.sampled_from(FILE_NAMES), _OFFSETS, _LENGTHS | st.binary(max_size=100))


@settings(seeded, max_examples=1000)
@given(st.lists(_DAMAGE, max_size=3))
def fuzz_log_parser(damage):
    disk = create_disk()
    for name, offset, data in damage:
        disk.write(name, offset, data)
    # Real files, because only a real read allocates the size that it is asked for.
    for name in FILE_NAMES:
        Path(name).write_bytes(disk.read(name, 0, disk.get_size(name)))
    try:
        records = read_records(Path())
    except CorruptLogError:
        assert damage
    else:
        are_headers_erased = not any(b"".join(segments.read_headers(disk)))
        assert records == ([] if are_headers_erased else RECORDS)


def allocate_above_the_cap():
    return bytearray(MEMORY_CAP_BYTES)


def test_parser_survives_fuzzing_under_a_memory_cap(tmp_path):
    result = run_under_memory_cap(__file__, "fuzz_log_parser", tmp_path)
    assert result.returncode == 0, result.stderr


def test_memory_cap_is_enforced(tmp_path):
    assert (
        "MemoryError" in run_under_memory_cap(__file__, "allocate_above_the_cap", tmp_path).stderr
    )
