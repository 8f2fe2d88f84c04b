"""The format of the commit log, and its parser. Each segment is one file.

    header: magic, format version, segment number, seed, synced offset, padding, checksum
    record: length, checksum, payload

A record's checksum is seeded with the previous record's, also across segments, so the last one
identifies the whole log. The synced offset is advanced after each sync: a record that fails before
it was durable and is damaged, and one that fails after it is a torn tail. A power loss can leave
the offset one record behind.
"""

import re
import struct
from collections.abc import Iterable
from dataclasses import dataclass, field
from typing import NamedTuple

from xxhash import xxh3_64, xxh3_64_intdigest

from gradmesh.arrays import Buffer
from gradmesh.chunks import MIN_CHUNK_BYTES
from gradmesh.errors import GradmeshError, InputError
from gradmesh.storage.disk import ReadableDisk

# Version 3 has the layout of version 2, whose readers would replay its entries with other rules.
MIN_FORMAT_VERSION, FORMAT_VERSION = 2, 3

# Every format version must keep the header size and the offsets of the magic, the version and the
# checksum, so that an older release can distinguish a newer log from a corrupt one.
_MAGIC = b"GMESHLOG"
_HEADER_FIELDS = struct.Struct("<8sQQQQ16x")
HEADER_BYTES = _HEADER_FIELDS.size + 8
RECORD_PREFIX = struct.Struct("<QQ")
_NAME_PATTERN = re.compile(r"commits-([0-9]{10})\.log")


class CorruptLogError(GradmeshError):
    """Data that was durable is damaged or missing."""


class UnsupportedLogVersionError(InputError):
    """The log is intact, but a different release wrote it."""


class RecordExtent(NamedTuple):
    """The position of a record's payload in its file."""

    offset: int
    length: int
    checksum: int


@dataclass(slots=True)
class Segment:
    """The valid records of one file. Those after `synced_offset` may not be durable."""

    number: int
    seed: int
    synced_offset: int = HEADER_BYTES
    records: list[RecordExtent] = field(default_factory=list)

    @property
    def name(self) -> str:
        return get_segment_name(self.number)

    @property
    def end_offset(self) -> int:
        return self.records[-1].offset + self.records[-1].length if self.records else HEADER_BYTES

    @property
    def checksum(self) -> int:
        return self.get_seed(len(self.records))

    def get_seed(self, ordinal: int) -> int:
        return self.records[ordinal - 1].checksum if ordinal else self.seed

    def encode_header(self) -> bytes:
        values = self.number, self.seed, self.synced_offset
        return _add_checksum(_HEADER_FIELDS.pack(_MAGIC, FORMAT_VERSION, *values))


class LogScan(NamedTuple):
    """The longest valid prefix of a log. `damage` says why it lacks durable records, if it does."""

    segments: list[Segment]
    damage: str | None


def get_segment_name(number: int) -> str:
    return f"commits-{number:010}.log"


def list_segment_numbers(names: Iterable[str]) -> list[int]:
    return sorted(int(match[1]) for match in map(_NAME_PATTERN.fullmatch, names) if match)


def compute_checksum(buffers: Iterable[Buffer], seed: int) -> int:
    digest = xxh3_64(seed=seed)
    for buffer in buffers:
        digest.update(buffer)
    return digest.intdigest()


def scan_log(disk: ReadableDisk) -> LogScan:
    segments: list[Segment] = []
    numbers = list_segment_numbers(disk.list_names())
    try:
        for number in numbers:
            segment = _read_header(disk, number)
            if segments and segment.seed != segments[-1].checksum:
                raise CorruptLogError(f"Records before {segment.name} are damaged or missing.")
            _read_valid_records(disk, segment)
            segments.append(segment)
            if segment.end_offset < (synced_offset := segment.synced_offset):
                segment.synced_offset = segment.end_offset
                raise CorruptLogError(
                    f"The record at offset {segment.end_offset} of {segment.name} is damaged or "
                    f"missing, although the file was synced up to offset {synced_offset}."
                )
    except CorruptLogError as error:
        return LogScan(segments, str(error))
    return LogScan(segments, None)


def _add_checksum(fields: bytes) -> bytes:
    return fields + xxh3_64_intdigest(fields).to_bytes(8, "little")


def _read_header(disk: ReadableDisk, number: int) -> Segment:
    name = get_segment_name(number)
    data = disk.read(name, 0, HEADER_BYTES)
    if not data.startswith(_MAGIC) or data != _add_checksum(data[: _HEADER_FIELDS.size]):
        raise CorruptLogError(f"The header of {name} fails its checksum.")
    _, version, stored_number, seed, synced_offset = _HEADER_FIELDS.unpack_from(data)
    if not MIN_FORMAT_VERSION <= version <= FORMAT_VERSION:
        raise UnsupportedLogVersionError(
            f"{name} has log format version {version}, and this release reads up to version "
            f"{FORMAT_VERSION}. Install the gradmesh release that wrote it, or a newer one."
        )
    if stored_number != number:
        raise CorruptLogError(f"{name} has the header of segment {stored_number}.")
    return Segment(number, seed, synced_offset)


def _read_valid_records(disk: ReadableDisk, segment: Segment) -> None:
    name, prefix_size = segment.name, RECORD_PREFIX.size
    file_size = disk.get_size(name)
    while len(prefix := disk.read(name, segment.end_offset, prefix_size)) == prefix_size:
        length, checksum = RECORD_PREFIX.unpack(prefix)
        start = segment.end_offset + prefix_size
        end = start + length
        chunks = (
            disk.read(name, offset, min(MIN_CHUNK_BYTES, end - offset))
            for offset in range(start, end, MIN_CHUNK_BYTES)
        )
        if end > file_size or compute_checksum(chunks, segment.checksum) != checksum:
            return
        segment.records.append(RecordExtent(start, length, checksum))
