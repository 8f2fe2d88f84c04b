"""A worker's copy of its validation rows, and its record of whether a rewrite changed any role.

Roles need no state. The copy saves a restart the search for the rows, and the record matters only
for rows that have no other identity than their number in a file.
"""

import logging
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path

import msgspec
import xxhash
from msgspec import Struct
from msgspec.structs import replace

from gradmesh.data.data_file import DataFile
from gradmesh.data.growing_shard import EventWriter
from gradmesh.data.sampler import ShardSampler
from gradmesh.data.sources import ALL_TIMES, TimeRange
from gradmesh.errors import translate_os_errors
from gradmesh.paths import read_file, read_range, suppress_absence
from gradmesh.storage.files import write_atomically

_FILE_NAME = "validation.bin"
_CHECKSUM_BYTES = 8
_TAIL_BYTES = 4096


class FileEntry(Struct, frozen=True, array_like=True):
    """`tail_digest` covers the bytes before `size`, so an append or a renaming preserves it."""

    name: str
    size: int = 0
    modified_ns: int = 0
    tail_digest: int = 0


class ValidationRecord(Struct, frozen=True):
    """`rows` are the validation rows of `files` in `times`. The flags cover all earlier file sets.

    Attributes:
        has_renumbered_rows: Whether a file was added whose rows have only their numbers.
        has_removed_files: Whether a file is gone, whose rows may be in such an added one.
    """

    rows: bytes
    numeric_count: int
    categorical_count: int
    files: tuple[FileEntry, ...] = ()
    has_renumbered_rows: bool = False
    has_removed_files: bool = False
    times: TimeRange = ALL_TIMES
    has_weights: bool = False

    @property
    def is_trusted(self) -> bool:
        return not (self.has_renumbered_rows and self.has_removed_files)

    def revoke_trust(self) -> "ValidationRecord":
        return replace(self, has_renumbered_rows=True, has_removed_files=True)


@dataclass(frozen=True)
class ValidationStore:
    """The state directory and the event log of a worker.

    Attributes:
        has_original_roles: Whether a worker that has trained, and lost its record, can validate.
    """

    directory: Path
    write_event: EventWriter
    has_original_roles: bool = True

    def load_record(self) -> ValidationRecord | None:
        """A damaged record counts as a lost one."""
        with suppress_absence():
            content = read_file(self.directory / _FILE_NAME)
            checksum, content = content[:_CHECKSUM_BYTES], content[_CHECKSUM_BYTES:]
            if checksum == xxhash.xxh3_64_digest(content):
                return msgspec.msgpack.decode(content, type=ValidationRecord)
        return None

    def save_record(self, record: ValidationRecord) -> None:
        content = msgspec.msgpack.encode(record)
        path = self.directory / _FILE_NAME
        write_atomically(path, xxhash.xxh3_64_digest(content) + content, 0o600)

    def report_unknown_roles(self, cause: str) -> None:
        message = (
            f"{cause}, so this worker reports no validation loss. If no worker reports one, the "
            "job returns its last model, which may overfit. Set data.id_column in a new job."
        )
        self.write_event("validation_disabled", message, logging.WARNING)


def list_entries(
    files: Sequence[DataFile], previous: ValidationRecord | None
) -> tuple[FileEntry, ...]:
    known = {(e.name, e.size, e.modified_ns): e for e in previous.files} if previous else {}

    def create_entry(file: DataFile) -> FileEntry:
        with translate_os_errors(file.path), suppress_absence():
            status = file.path.stat()
            size = status.st_size if file.byte_count is None else file.byte_count
            key = _get_entry_name(file), size, status.st_mtime_ns
            return known.get(key) or FileEntry(*key, _read_tail_digest(file, size))
        return FileEntry(file.name)

    return tuple(map(create_entry, files))


def track_changes(
    previous: ValidationRecord, record: ValidationRecord, sampler: ShardSampler
) -> ValidationRecord:
    """Return `record`, which is that of `sampler`, with the flags that follow from `previous`."""
    old, new = ([replace(e, modified_ns=0) for e in r.files] for r in (previous, record))
    files = dict(zip(new, sampler.files, strict=True))
    added, removed = set(new).difference(old), set(old).difference(new)
    if old == new and record.times == previous.times and record.rows != previous.rows:
        # An edit has preserved the size and the tail of some file.
        added, removed = set(new), set(old)
    else:
        by_name, by_tail = {e.name: e for e in added}, {e.tail_digest: e for e in added}
        for entry in list(removed):
            successor = by_tail.get(entry.tail_digest) or by_name.get(entry.name)
            if successor and _read_tail_digest(files[successor], entry.size) == entry.tail_digest:
                removed.remove(entry)
                added.discard(successor)
    return replace(
        record,
        has_renumbered_rows=previous.has_renumbered_rows
        or not all(sampler.has_row_identity(files[entry]) for entry in added),
        has_removed_files=previous.has_removed_files or bool(removed),
    )


def _get_entry_name(file: DataFile) -> str:
    return file.name + _compute_mask_digest(file)


def _compute_mask_digest(file: DataFile) -> str:
    """A table's deletion renumbers the later rows of a file, without changing its bytes."""
    mask = file.table_entry and file.table_entry.deletion_mask
    return xxhash.xxh3_64_hexdigest(mask) if mask else ""


def _read_tail_digest(file: DataFile, size: int) -> int:
    with translate_os_errors(file.path), suppress_absence():
        tail = read_range(file.path, max(size - _TAIL_BYTES, 0), size)
        return xxhash.xxh3_64_intdigest(tail + _compute_mask_digest(file).encode())
    return 0
