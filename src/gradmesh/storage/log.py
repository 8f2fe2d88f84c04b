"""The commit log: a checkpoint record and the commits after it.

`segments.py` describes the format. Disk use is at most twice the largest segment.
"""

import os
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import NamedTuple, TypeVar

from gradmesh.arrays import Buffer
from gradmesh.chunks import Payload, list_buffers
from gradmesh.errors import GradmeshError
from gradmesh.paths import add_error_filename
from gradmesh.storage.disk import DirectoryReader, Disk
from gradmesh.storage.segments import (
    CORRUPT_FILE_NAMES,
    EMPTY_EPOCH,
    FILE_NAMES,
    HEADER_BYTES,
    CorruptLogError,
    Position,
    Segment,
    encode_header,
    get_file_name,
    read_corrupt_records,
    read_headers,
    read_live_segment,
    read_watermark,
)

ResultType = TypeVar("ResultType")

_MAX_READ_ATTEMPTS = 1000


class PoisonedLogError(GradmeshError):
    """The log was used after a failed write or sync, or after `close`."""


class Salvage(NamedTuple):
    """The verifiable part of a corrupt log. `records` may be empty, or lack the latest commits."""

    watermark: int
    records: Sequence[Buffer]


class CommitLog:
    """Call `recover` first. Calls may come from any thread, but only one at a time."""

    def __init__(self, disk: Disk) -> None:
        self._disk = disk
        self._end: Position | None = None
        self._is_poisoned = False
        self._watermark = read_watermark(disk)

    def recover(self) -> Sequence[Buffer]:
        """Return the latest checkpoint and the commits after it, all of them durable.

        The result is valid until the next write.
        """
        self._check_usable()
        segment = read_live_segment(self._disk)
        if segment is None:
            self._create_files()
            return []
        self._is_poisoned = True
        self._sync_segment(segment)
        # A torn checkpoint must be erased. The next checkpoint overwrites the same sectors, and if
        # it is torn too it can complete the obsolete one, which would replace later commits.
        self._write_empty_segment(segment.end.epoch - 1)
        self._end, self._is_poisoned = segment.end, False
        return segment.records

    def append(self, record: Payload, watermark: int = 0) -> None:
        """Add `record` durably. `salvage` returns the highest `watermark`."""
        end = self._get_end()
        if end.epoch == EMPTY_EPOCH:
            raise ValueError("The first record must be written with write_checkpoint().")
        is_jump, self._watermark = watermark > self._watermark + 1, max(self._watermark, watermark)
        if is_jump:
            # A crash may follow the record's sync, and the watermark may lag by 1 only.
            self._is_poisoned = True
            header = encode_header(end.epoch, watermark, end.offset)
            self._disk.write(get_file_name(end.epoch), 0, header)
        self._commit_record(end, record, end.offset)

    def write_checkpoint(self, record: Payload, watermark: int = 0) -> None:
        """Replace all earlier records with `record`, atomically and durably."""
        epoch = self._get_end().epoch + 1
        self._watermark = max(self._watermark, watermark)
        header = encode_header(epoch, self._watermark)
        self._commit_record(Position.start_segment(epoch), record, 0, header)

    def discard(self) -> None:
        """Start empty. The files are kept as `*.corrupt` until the next `discard`."""
        self._check_usable()
        self._is_poisoned = True
        for name, corrupt_name in zip(FILE_NAMES, CORRUPT_FILE_NAMES, strict=True):
            self._disk.rename(name, corrupt_name)
        self._create_files()

    def salvage(self) -> Salvage | None:
        """Return what remains of the last discarded log, or None if no log has been discarded."""
        if not any(map(self._disk.get_size, CORRUPT_FILE_NAMES)):
            return None
        return Salvage(self._watermark, read_corrupt_records(self._disk))

    def close(self) -> None:
        self._is_poisoned = True
        self._disk.close()

    def _check_usable(self) -> None:
        if self._is_poisoned:
            raise PoisonedLogError(
                "The commit log is closed, or an earlier write or sync failed. "
                "Check the disk and its free space, then restart the worker."
            )

    def _get_end(self) -> Position:
        self._check_usable()
        if self._end is None:
            raise ValueError("recover() or discard() must succeed before the log is written.")
        return self._end

    def _commit_record(self, end: Position, record: Payload, offset: int, *header: bytes) -> None:
        # The flag stays set if anything raises. A failed sync cannot be retried: the kernel may
        # have dropped the dirty pages, and would then report success.
        self._is_poisoned = True
        prefix = end.advance(record)
        self._disk.write(get_file_name(end.epoch), offset, *header, prefix, *list_buffers(record))
        self._sync_to(end)
        self._end, self._is_poisoned = end, False

    def _sync_to(self, end: Position) -> None:
        name = get_file_name(end.epoch)
        self._disk.sync(name)
        # Until the synced offset is durable too, damage to the record would pass as a torn tail.
        self._disk.write(name, 0, encode_header(end.epoch, self._watermark, end.offset))
        self._disk.sync(name)

    def _sync_segment(self, segment: Segment) -> None:
        """Rewrite what may be only in the page cache, where a failed sync leaves it as clean."""
        end, synced_offset = segment.end, segment.synced_offset
        name = get_file_name(end.epoch)
        unsynced_data = self._disk.read(name, synced_offset, end.offset - synced_offset)
        self._disk.write(name, 0, encode_header(end.epoch, self._watermark, synced_offset))
        self._disk.write(name, synced_offset, unsynced_data)
        self._disk.truncate(name, end.offset)
        self._sync_to(end)

    def _write_empty_segment(self, epoch: int) -> None:
        name = get_file_name(epoch)
        self._disk.write(name, 0, encode_header(epoch, self._watermark))
        self._disk.truncate(name, HEADER_BYTES)
        self._disk.sync(name)

    def _create_files(self) -> None:
        self._is_poisoned = True
        self._write_empty_segment(EMPTY_EPOCH - 1)
        self._write_empty_segment(EMPTY_EPOCH)
        self._end, self._is_poisoned = Position.start_segment(EMPTY_EPOCH), False


def read_records(directory: Path) -> list[Buffer]:
    """Return what `recover` would, without a lock or a write, even while a worker is writing."""
    return scan_records(directory, list)


def scan_records(directory: Path, convert: Callable[[Sequence[Buffer]], ResultType]) -> ResultType:
    """Return `convert(read_records(directory))`, with one large record in memory at a time."""
    reader = DirectoryReader(directory)
    for _ in range(_MAX_READ_ATTEMPTS):
        headers = read_headers(reader)
        try:
            segment = read_live_segment(reader)
            result = convert(segment.records if segment else [])
        except CorruptLogError as error:
            # A worker changes a file's header before it overwrites the records.
            if read_headers(reader) != headers:
                continue
            raise CorruptLogError(f"The commit log in {directory} is corrupt. {error}") from None
        if segment and segment.end.offset > segment.synced_offset:
            # The caller may publish a round number, which a power loss must not take back.
            path = directory / get_file_name(segment.end.epoch)
            with add_error_filename(path), open(path, "rb") as file:
                os.fdatasync(file.fileno())
        return result
    raise GradmeshError(
        f"The commit log in {directory} was overwritten during each of {_MAX_READ_ATTEMPTS} "
        "attempts to read it. Retry, or stop the worker first."
    )
