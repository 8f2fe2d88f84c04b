"""The protocol's `Store` on a `Disk`: a commit log of segments, and checkpoint files.

A file gets its name only after its sync, so a file that is empty or has no header is damaged.
"""

import re
from collections.abc import Iterator, Sequence

from gradmesh.arrays import Buffer
from gradmesh.chunks import MIN_CHUNK_BYTES, Chunks, list_buffers
from gradmesh.errors import GradmeshError
from gradmesh.packing import pack_payload, unpack_payload
from gradmesh.protocol import Location
from gradmesh.storage.counter import CommitCounter, CommitId
from gradmesh.storage.disk import Disk, ReadableDisk
from gradmesh.storage.files import PARTIAL_SUFFIX
from gradmesh.storage.segments import (
    RECORD_PREFIX,
    RecordExtent,
    Segment,
    compute_checksum,
    get_segment_name,
    list_segment_numbers,
    scan_log,
)

CHECKPOINT_NAME_PATTERN = re.compile(r"checkpoint-((?:[0-9a-f]{2})+)")
_CORRUPT_SUFFIX = ".corrupt"
# A commit's sync waits for the sync of any other file: see journal/checkpoint-interval.md.
_MAX_SYNCED_BYTES = 2**23


class PoisonedLogError(GradmeshError):
    """The log was written after a failed write or sync."""


def get_checkpoint_name(digest: bytes) -> str:
    return f"checkpoint-{digest.hex()}"


class ReadOnlyStore:
    """Has the records before the first damaged one. `damage` describes that, if there is one."""

    def __init__(self, disk: ReadableDisk) -> None:
        self._reader = disk
        segments, self.damage = scan_log(disk)
        self._segments = {segment.number: segment for segment in segments if segment.records}

    def iterate_records(self) -> Iterator[tuple[Location, Buffer]]:
        for number, ordinal, _ in self._list_commits():
            location = Location(number, ordinal)
            yield location, self.read_record(location)

    def read_record(self, location: Location) -> Buffer:
        segment = self._segments[location.segment]
        offset, length, checksum = segment.records[location.ordinal]
        data = self._read_range(segment.name, offset, length)
        if compute_checksum([data], segment.get_seed(location.ordinal)) != checksum:
            raise LookupError(f"the record at offset {offset} of {segment.name} fails its checksum")
        return unpack_payload(data)

    def list_checkpoints(self) -> list[bytes]:
        matches = map(CHECKPOINT_NAME_PATTERN.fullmatch, self._reader.list_names())
        return sorted(bytes.fromhex(match[1]) for match in matches if match)

    def read_checkpoint(self, digest: bytes, offset: int, size: int) -> Buffer:
        name = get_checkpoint_name(digest)
        file_size = self._reader.get_size(name)
        size = max(0, min(size, file_size - offset))
        data = self._read_range(name, min(offset, file_size), size)
        if not file_size or len(data) < size:
            raise LookupError(f"{name} is missing")
        return data

    def append_record(self, location: Location, record: bytes | Chunks) -> None:
        raise PermissionError("a read-only store cannot append a record")

    def discard_segments(self, first_retained: int) -> None:
        raise PermissionError("a read-only store cannot discard segments")

    def write_checkpoint(self, digest: bytes, parts: Sequence[Buffer]) -> None:
        raise PermissionError("a read-only store cannot write a checkpoint")

    def delete_checkpoint(self, digest: bytes) -> None:
        raise PermissionError("a read-only store cannot delete a checkpoint")

    def _read_range(self, name: str, offset: int, size: int) -> Buffer:
        read = self._reader.read if size < MIN_CHUNK_BYTES else self._reader.read_large
        return read(name, offset, size)

    def _list_commits(self) -> list[CommitId]:
        return [
            (segment.number, ordinal, record.checksum)
            for segment in self._segments.values()
            for ordinal, record in enumerate(segment.records)
        ]


class DiskStore(ReadOnlyStore):
    """Opening it makes the valid records durable, and sets the segments after damage aside.

    Attributes:
        is_intact: Whether `counter` proved, at the start, that the log lacks no commit.
    """

    def __init__(self, disk: Disk, counter: CommitCounter | None = None) -> None:
        super().__init__(disk)
        self._disk, self._counter = disk, counter or CommitCounter()
        self._is_poisoned = False
        self._tail = next(reversed(self._segments.values()), None)
        self._remove_unusable_files()
        if self._tail:
            self._sync_tail(self._tail)
        last_commits = self._list_commits()[-2:]
        self.is_intact = not self.damage and self._counter.value in last_commits
        if self.is_intact:
            self._counter.record_commit(last_commits[-1])

    def append_record(self, location: Location, record: bytes | Chunks) -> None:
        segment = self._select_segment(location)
        # The flag stays set if anything raises. A failed sync cannot be retried: the kernel may
        # have dropped the dirty pages, and would then report success.
        self._is_poisoned = True
        payload = pack_payload(record)
        buffers, offset = list_buffers(payload), segment.end_offset
        checksum = compute_checksum(buffers, segment.checksum)
        prefix = RECORD_PREFIX.pack(len(payload), checksum)
        extent = RecordExtent(offset + len(prefix), len(payload), checksum)
        segment.synced_offset = extent.offset + extent.length
        if location.ordinal:
            self._disk.write(segment.name, offset, prefix, *buffers)
            self._disk.sync(segment.name)
            # The next commit syncs this. If a power loss comes first, the start is unverified.
            self._disk.write(segment.name, 0, segment.encode_header())
        else:
            self._create_file(segment.name, [segment.encode_header(), prefix, *buffers])
        segment.records.append(extent)
        self._segments[segment.number] = self._tail = segment
        self._counter.record_commit((location.segment, location.ordinal, checksum))
        self._is_poisoned = False

    def discard_segments(self, first_retained: int) -> None:
        for number in [number for number in self._segments if number < first_retained]:
            self._disk.delete(self._segments.pop(number).name)

    def write_checkpoint(self, digest: bytes, parts: Sequence[Buffer]) -> None:
        self._create_file(get_checkpoint_name(digest), parts)

    def delete_checkpoint(self, digest: bytes) -> None:
        self._disk.delete(get_checkpoint_name(digest))

    def _select_segment(self, location: Location) -> Segment:
        if self._is_poisoned:
            raise PoisonedLogError(
                "An earlier write or sync of the commit log failed. "
                "Check the disk and its free space, then restart the worker."
            )
        tail = self._tail
        if tail and location == (tail.number, len(tail.records)):
            return tail
        if tail and location == (tail.number, 0):
            return Segment(tail.number, tail.seed)
        if location.ordinal or (tail and location.segment < tail.number):
            raise ValueError(f"{location} does not follow the last record of the log")
        return Segment(location.segment, tail.checksum if tail else 0)

    def _create_file(self, name: str, parts: Sequence[Buffer]) -> None:
        partial_name = name + PARTIAL_SUFFIX
        offset = 0
        for piece in _split_parts(parts):
            self._disk.write(partial_name, offset, *piece)
            self._disk.sync(partial_name)
            offset += sum(map(len, piece))
        self._disk.rename(partial_name, name)

    def _remove_unusable_files(self) -> None:
        """Segments that were set aside are kept until the log is damaged again."""
        names = self._disk.list_names()
        for name in names:
            is_set_aside = name.endswith(_CORRUPT_SUFFIX) and list_segment_numbers(
                [name.removesuffix(_CORRUPT_SUFFIX)]
            )
            if name.endswith(PARTIAL_SUFFIX) or (self.damage and is_set_aside):
                self._disk.delete(name)
        # In this order, an interrupted start leaves the damage for the next one to find.
        for number in reversed(list_segment_numbers(names)):
            if number not in self._segments:
                name = get_segment_name(number)
                self._disk.rename(name, name + _CORRUPT_SUFFIX)

    def _sync_tail(self, segment: Segment) -> None:
        """Rewrite what may be only in the page cache, where a failed sync leaves it as clean."""
        name, offset = segment.name, segment.synced_offset
        self._disk.write(name, offset, self._read_range(name, offset, segment.end_offset - offset))
        self._disk.sync(name)
        segment.synced_offset = segment.end_offset
        self._disk.write(name, 0, segment.encode_header())
        self._disk.sync(name)


def _split_parts(parts: Sequence[Buffer]) -> Iterator[list[memoryview]]:
    """Yield consecutive pieces of up to `_MAX_SYNCED_BYTES`, and at least one."""
    piece: list[memoryview] = []
    free_bytes = _MAX_SYNCED_BYTES
    for view in (memoryview(part) for part in parts):
        while len(view) > free_bytes:
            yield [*piece, view[:free_bytes]]
            piece, view, free_bytes = [], view[free_bytes:], _MAX_SYNCED_BYTES
        piece.append(view)
        free_bytes -= len(view)
    yield piece
