"""Damaged log files give an error or the confirmed records, and never anything else."""

import random
import struct
from pathlib import Path

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from gradmesh.simulation.simulated_disk import SimulatedDisk
from gradmesh.storage import segments
from gradmesh.storage.segments import (
    HEADER_BYTES,
    CorruptLogError,
    UnsupportedLogVersionError,
    get_segment_name,
)
from gradmesh.storage.snapshot import read_store
from gradmesh.storage.store import DiskStore
from tests.hypothesis_settings import seeded
from tests.storage.logs import create_store, list_records
from tests.storage.memory_cap import MEMORY_CAP_BYTES, run_under_memory_cap

RECORDS = [b"checkpoint" * 5, b"first commit", b"last commit"]
FILE_NAMES = [get_segment_name(number) for number in range(3)]
LIVE_BYTES = HEADER_BYTES + sum(16 + len(record) for record in RECORDS)


def create_disk():
    disk = SimulatedDisk(random.Random(0))
    create_store(disk, RECORDS, RECORDS, RECORDS)
    return disk


@pytest.mark.parametrize("name", FILE_NAMES)
def test_every_bit_flip_is_detected(name):
    original = create_disk()
    for offset in range(LIVE_BYTES):
        for bit in range(8):
            disk = original.copy()
            disk.write(name, offset, bytes([disk.read(name, offset, 1)[0] ^ 1 << bit]))
            assert name in DiskStore(disk).damage


@pytest.mark.parametrize("name", FILE_NAMES)
def test_every_truncation_is_detected(name):
    for size in range(LIVE_BYTES):
        disk = create_disk()
        content = disk.read(name, 0, size)
        disk.delete(name)
        disk.write(name, 0, content)
        assert name in DiskStore(disk).damage


def test_missing_segment_is_detected():
    disk = create_disk()
    disk.delete(FILE_NAMES[1])
    assert "missing" in DiskStore(disk).damage


def test_newer_format_version_is_refused_without_modification(monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr(segments, "FORMAT_VERSION", 4)
        disk = create_disk()
    sync_count = disk.sync_count
    with pytest.raises(UnsupportedLogVersionError, match=r"version 4, .* version 3") as raised:
        DiskStore(disk)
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
        records = read_store(Path(), list_records)
    except CorruptLogError:
        assert damage
    else:
        assert records == 3 * RECORDS


def allocate_above_the_cap():
    return bytearray(MEMORY_CAP_BYTES)


def test_parser_survives_fuzzing_under_a_memory_cap(tmp_path):
    result = run_under_memory_cap(__file__, "fuzz_log_parser", tmp_path)
    assert result.returncode == 0, result.stderr


def test_memory_cap_is_enforced(tmp_path):
    assert (
        "MemoryError" in run_under_memory_cap(__file__, "allocate_above_the_cap", tmp_path).stderr
    )
