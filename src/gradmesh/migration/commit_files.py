"""Reads `commits-0.log` and `commits-1.log`, the commit log of releases up to 0.5.0.

A segment is a header, a checkpoint record and the commits after it. Segment `epoch` overwrites
file `epoch % 2` in place, so the two files always hold consecutive epochs. Epochs 0 and 1 are
written in that order when the log is created, and have no records.

    header: magic, format version, epoch, synced offset, watermark, padding, checksum
    record: length, checksum, payload

A record's checksum is seeded with the previous one, and the first with the epoch, so the remains
of an overwritten segment never parse. The synced offset is advanced after each sync: a record
that fails before it was durable and is corrupt, and one that fails after it is a torn tail.

The watermark is the highest of the numbers that the writer passed with its records. It outlives
damage to the records, and after a power loss it may be too low by 1.
"""

import contextlib
import struct
from collections.abc import Sequence
from dataclasses import dataclass
from typing import NamedTuple, overload

from xxhash import xxh3_64, xxh3_64_intdigest

from gradmesh.arrays import Buffer
from gradmesh.chunks import MIN_CHUNK_BYTES
from gradmesh.storage.disk import ReadableDisk
from gradmesh.storage.segments import CorruptLogError, UnsupportedLogVersionError

FORMAT_VERSION = 1
FILE_NAMES = ("commits-0.log", "commits-1.log")
CORRUPT_FILE_NAMES = tuple(f"{name}.corrupt" for name in FILE_NAMES)
EMPTY_EPOCH = 1

# Every format version must keep the header size and the offsets of the magic, the version and the
# checksum, so that an older release can distinguish a newer log from a corrupt one.
_MAGIC = b"GMESHLOG"
_HEADER_FIELDS = struct.Struct("<8sQQQQ16x")
HEADER_BYTES = _HEADER_FIELDS.size + 8
_RECORD_PREFIX = struct.Struct("<QQ")


class _Header(NamedTuple):
    epoch: int
    synced_offset: int
    watermark: int


@dataclass(slots=True)
class Position:
    """The end of the log: where the next record goes, and the seed of its checksum."""

    epoch: int
    offset: int
    checksum: int

    @classmethod
    def start_segment(cls, epoch: int) -> "Position":
        return cls(epoch, HEADER_BYTES, epoch)


class _Location(NamedTuple):
    name: str
    offset: int
    length: int
    seed: int
    checksum: int


class Records(Sequence[Buffer]):
    """Verified records. A large one is read and verified again at each access, and not kept."""

    def __init__(self, disk: ReadableDisk) -> None:
        self._disk = disk
        self._items: list[Buffer | _Location] = []

    def __len__(self) -> int:
        return len(self._items)

    def __eq__(self, other: object) -> bool:
        return isinstance(other, Sequence) and list(self) == list(other)

    @overload
    def __getitem__(self, index: int) -> Buffer: ...

    @overload
    def __getitem__(self, index: slice) -> list[Buffer]: ...

    def __getitem__(self, index: int | slice) -> Buffer | list[Buffer]:
        if isinstance(index, slice):
            return [self[i] for i in range(len(self))[index]]
        item = self._items[index]
        if not isinstance(item, _Location):
            return item
        record = self._disk.read_large(item.name, item.offset, item.length)
        if xxh3_64_intdigest(record, item.seed) != item.checksum:
            raise CorruptLogError(f"The record at offset {item.offset} of {item.name} has changed.")
        return record

    def append_if_valid(self, location: _Location) -> bool:
        digest, end = xxh3_64(seed=location.seed), location.offset + location.length
        data = b""
        for offset in range(location.offset, end, MIN_CHUNK_BYTES):
            data = self._disk.read(location.name, offset, min(MIN_CHUNK_BYTES, end - offset))
            digest.update(data)
        if digest.intdigest() != location.checksum:
            return False
        self._items.append(data if len(data) == location.length else location)
        return True


@dataclass(slots=True)
class Segment:
    """The valid records of one file. Those after `synced_offset` may not be durable."""

    end: Position
    synced_offset: int
    records: Records


def get_file_name(epoch: int) -> str:
    return FILE_NAMES[epoch % 2]


def read_headers(disk: ReadableDisk) -> list[bytes]:
    return [disk.read(name, 0, HEADER_BYTES) for name in FILE_NAMES]


def read_live_segment(disk: ReadableDisk) -> Segment | None:
    """Return the newest complete segment, or None if the log has not been created."""
    even, odd = map(_decode_header, FILE_NAMES, read_headers(disk))
    has_records = max(map(disk.get_size, FILE_NAMES)) > HEADER_BYTES
    if odd is None and (even is None or even.epoch == 0) and not has_records:
        return None
    if even is None or odd is None:
        raise CorruptLogError(f"{FILE_NAMES[odd is None]} is missing or has no header.")
    older, newer = sorted((even, odd))
    if newer.epoch != older.epoch + 1 or even.epoch % 2:
        raise CorruptLogError(f"The log files have inconsistent epochs {even.epoch}, {odd.epoch}.")
    # The newer segment has no records if its checkpoint is torn.
    for header in (newer, older):
        segment = _read_segment(disk, header)
        if segment.records or header.epoch == EMPTY_EPOCH:
            return segment
    raise CorruptLogError("Neither log file has a valid checkpoint.")


def read_watermark(disk: ReadableDisk) -> int:
    """Return the highest watermark in a valid header, including those of a discarded log."""
    headers = _read_valid_headers(disk, (*FILE_NAMES, *CORRUPT_FILE_NAMES))
    return max((header.watermark for header in headers), default=0)


def read_corrupt_records(disk: ReadableDisk) -> Sequence[Buffer]:
    """Return the latest valid checkpoint of a discarded log, and the valid commits after it."""
    # The epoch in a damaged header is adjacent to that of the other file.
    headers = _read_valid_headers(disk, CORRUPT_FILE_NAMES)
    epochs = {header.epoch + offset for header in headers for offset in (-1, 0, 1)}
    for epoch in sorted(epochs, reverse=True):
        if epoch > EMPTY_EPOCH:
            records, _ = _read_valid_prefix(disk, CORRUPT_FILE_NAMES[epoch % 2], epoch)
            if records:
                return records
    return []


def _read_valid_headers(disk: ReadableDisk, names: Sequence[str]) -> list[_Header]:
    headers = []
    for name in names:
        with contextlib.suppress(CorruptLogError, UnsupportedLogVersionError):
            headers.append(_decode_header(name, disk.read(name, 0, HEADER_BYTES)))
    return [header for header in headers if header]


def _add_checksum(fields: bytes) -> bytes:
    return fields + xxh3_64_intdigest(fields).to_bytes(8, "little")


def _decode_header(name: str, data: bytes) -> _Header | None:
    if not any(data):
        return None
    if not data.startswith(_MAGIC) or data != _add_checksum(data[: _HEADER_FIELDS.size]):
        raise CorruptLogError(f"The header of {name} fails its checksum.")
    _, version, epoch, synced_offset, watermark = _HEADER_FIELDS.unpack_from(data)
    if version != FORMAT_VERSION:
        raise UnsupportedLogVersionError(
            f"{name} has log format version {version}, and this release reads version "
            f"{FORMAT_VERSION}. Install the gradmesh release that wrote it, or a newer one."
        )
    return _Header(epoch, synced_offset, watermark)


def _read_segment(disk: ReadableDisk, header: _Header) -> Segment:
    name = get_file_name(header.epoch)
    records, end = _read_valid_prefix(disk, name, header.epoch)
    if end.offset < header.synced_offset:
        raise CorruptLogError(
            f"The record at offset {end.offset} of {name} is damaged or missing, although the "
            f"file was synced up to offset {header.synced_offset}."
        )
    return Segment(end, header.synced_offset, records)


def _read_valid_prefix(disk: ReadableDisk, name: str, epoch: int) -> tuple[Records, Position]:
    file_size, records, end = disk.get_size(name), Records(disk), Position.start_segment(epoch)
    while len(prefix := disk.read(name, end.offset, _RECORD_PREFIX.size)) == _RECORD_PREFIX.size:
        length, checksum = _RECORD_PREFIX.unpack(prefix)
        payload_offset = end.offset + len(prefix)
        if payload_offset + length > file_size:
            break
        location = _Location(name, payload_offset, length, end.checksum, checksum)
        if not records.append_if_valid(location):
            break
        end.offset, end.checksum = payload_offset + length, checksum
    return records, end
