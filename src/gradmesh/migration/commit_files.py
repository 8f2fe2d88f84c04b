"""Reads `commits-0.log` and `commits-1.log`, the commit log of releases up to 0.5.0.

Each file has one segment: a header, a record with the whole state, and the commits after it.
Segment `epoch` overwrites file `epoch % 2` in place. Epochs 0 and 1 have no records.

    header: magic, format version, epoch, synced offset, highest round, padding, checksum
    record: length, checksum, payload

A record's checksum is seeded with the previous one, and the first with the epoch. A record that
fails before the synced offset is corrupt, and one that fails after it is a torn tail.
"""

import struct
from collections.abc import Iterator
from typing import NamedTuple

from xxhash import xxh3_64_intdigest

from gradmesh.arrays import Buffer
from gradmesh.packing import unpack_payload
from gradmesh.storage.disk import ReadableDisk

FILE_NAMES = ("commits-0.log", "commits-1.log")
_HEADER = struct.Struct("<16xQQQ16xQ")
_RECORD_PREFIX = struct.Struct("<QQ")


class _Header(NamedTuple):
    epoch: int
    synced_offset: int
    round: int
    checksum: int


class CommitFiles:
    """One read of the log.

    Attributes:
        fingerprint: It changes with every commit.
        round: The highest that the worker has synced. It outlives damage to the records.
        damage: Describes the damage that has been found so far.
    """

    def __init__(self, disk: ReadableDisk) -> None:
        self._disk = disk
        self._synced_offsets: dict[int, int] = {}
        self.fingerprint, self.round = b"", 0
        self.damage: str | None = None
        self.has_records = max(map(disk.get_size, FILE_NAMES)) > _HEADER.size
        for name in FILE_NAMES if self.has_records else ():
            data = disk.read(name, 0, _HEADER.size).ljust(_HEADER.size, b"\0")
            self.fingerprint += data
            header = _Header(*_HEADER.unpack(data))
            if header.checksum == xxh3_64_intdigest(data[:-8]):
                self._synced_offsets[header.epoch] = header.synced_offset
                self.round = max(self.round, header.round)
            else:
                self.damage = f"The header of {name} fails its checksum."

    def iterate_records(self) -> Iterator[Buffer]:
        """Yield the valid prefix of the newest segment that has one."""
        # The epoch in a damaged header is adjacent to that of the other file.
        offsets = (-1, 0, 1) if self.damage else (0,)
        epochs = {epoch + offset for epoch in self._synced_offsets for offset in offsets} - {-1}
        for epoch in sorted(epochs, reverse=True):
            record = None
            for record in self._iterate_segment(epoch):
                yield unpack_payload(record)
            if record is not None:
                return

    def _iterate_segment(self, epoch: int) -> Iterator[Buffer]:
        disk, name, offset, seed = self._disk, FILE_NAMES[epoch % 2], _HEADER.size, epoch
        file_size = disk.get_size(name)
        while (start := offset + _RECORD_PREFIX.size) <= file_size:
            length, checksum = _RECORD_PREFIX.unpack(disk.read(name, offset, _RECORD_PREFIX.size))
            if start + length > file_size:
                break
            record = disk.read(name, start, length)
            if xxh3_64_intdigest(record, seed) != checksum:
                break
            yield record
            offset, seed = start + length, checksum
        if offset < self._synced_offsets.get(epoch, 0):
            self.damage = f"The synced record at offset {offset} of {name} is damaged or missing."
