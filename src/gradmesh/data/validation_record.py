"""A worker's copy of its validation rows, and its record of whether a rewrite changed any role.

Roles need no state. The copy saves a restart the search for the rows, and the record matters only
for rows that have no other identity than their values, or their number in a file.
"""

import logging
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

import msgspec
import xxhash
from msgspec import Struct
from msgspec.structs import astuple, replace

from gradmesh.data.data_file import DataFile
from gradmesh.data.edited_rows import RowSamples
from gradmesh.data.growing_shard import EventWriter
from gradmesh.data.sampler import ShardSampler
from gradmesh.data.sources import ALL_TIMES, TimeRange
from gradmesh.errors import ReadError, is_io_error, translate_os_errors
from gradmesh.paths import read_file, read_range, suppress_absence
from gradmesh.storage.files import write_atomically

_FILE_NAME = "validation.bin"
_CHECKSUM_BYTES = 8
_TAIL_BYTES = 4096
_BLOCK_BYTES = 8 << 20
# Beyond this number and that of the present files, missing files count as removed for good.
_MIN_MISSING_FILE_LIMIT = 256


class FileEntry(Struct, frozen=True, array_like=True):
    """The digests cover bytes before `size`, so an append or a renaming preserves them.

    Attributes:
        content_digest: That of all those bytes, or 0 if they were not read.
    """

    name: str
    size: int = 0
    modified_ns: int = 0
    tail_digest: int = 0
    content_digest: int = 0


class ValidationRecord(Struct, frozen=True):
    """`rows` are the validation rows of `files` in `times`. The flags cover all earlier file sets.

    Attributes:
        has_renumbered_rows: Whether a file was added whose rows have only their numbers.
        has_removed_files: Whether a file is gone, whose rows may be in such an added one.
        missing_files: As `has_removed_files`, until they return unchanged.
        versions_digest: Identifies the versions that `rows` are from. `files` can be newer.
    """

    rows: bytes
    numeric_count: int
    categorical_count: int
    files: tuple[FileEntry, ...] = ()
    has_renumbered_rows: bool = False
    has_removed_files: bool = False
    times: TimeRange = ALL_TIMES
    has_weights: bool = False
    versions_digest: int = 0
    samples: RowSamples = RowSamples()
    missing_files: tuple[FileEntry, ...] = ()

    @property
    def is_trusted(self) -> bool:
        if self.samples.excluded and not self.rows:
            return False
        return not (self.has_renumbered_rows and (self.has_removed_files or self.missing_files))

    @property
    def is_revoked(self) -> bool:
        return self.has_renumbered_rows and self.has_removed_files

    def revoke_trust(self) -> "ValidationRecord":
        return replace(self, has_renumbered_rows=True, has_removed_files=True)


@dataclass(frozen=True)
class ValidationStore:
    """The state directory and the event log of a worker.

    Attributes:
        has_original_roles: Whether a worker that has trained, and lost its record, can validate.
        has_inherited_roles: Whether the rows have the roles that they had at any earlier worker.
    """

    directory: Path
    write_event: EventWriter
    has_original_roles: Callable[[ShardSampler], bool] = lambda _: True
    has_inherited_roles: Callable[[ShardSampler], bool] = lambda _: True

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


def list_entries(sampler: ShardSampler, previous: ValidationRecord | None) -> tuple[FileEntry, ...]:
    known = {(e.name, e.size, e.modified_ns): e for e in previous.files} if previous else {}

    def create_entry(file: DataFile) -> FileEntry:
        sampler.check_cancellation()
        try:
            with translate_os_errors(file.path):
                status = file.path.stat()
            size = status.st_size if file.byte_count is None else file.byte_count
            key = _get_entry_name(file), size, status.st_mtime_ns
            entry = known.get(key) or FileEntry(*key, _read_tail_digest(file, size))
            if sampler.needs_content_digests and not entry.content_digest:
                return replace(entry, content_digest=_read_content_digest(file, size, sampler))
            return entry
        except ReadError as error:
            # The file may be deleted or archived.
            if is_io_error(error):
                raise
        return FileEntry(file.name)

    return tuple(map(create_entry, sampler.files))


def compute_versions_digest(sampler: ShardSampler) -> int:
    versions = [
        (file.name, file.modified_ns, file.compute_table_digest()) for file in sampler.files
    ]
    return xxhash.xxh3_64_intdigest(ascii(versions).encode())


def track_changes(
    previous: ValidationRecord, record: ValidationRecord, sampler: ShardSampler
) -> ValidationRecord:
    """Return `record`, which is that of `sampler`, with the flags that follow from `previous`."""
    old, new = ([(e.name, e.size, e.tail_digest) for e in r.files] for r in (previous, record))
    has_same_rows = (old, previous.times, previous.rows) == (new, record.times, record.rows)
    files = dict(zip(record.files, sampler.files, strict=True))

    def has_same_roles(entry: FileEntry, successor: FileEntry) -> bool:
        file = files[successor]
        if replace(successor, name=entry.name, content_digest=entry.content_digest) == entry:
            return True
        if _read_tail_digest(file, entry.size) != entry.tail_digest:
            return False
        # An edit of one label, which keeps the size and the tail, renumbers all later rows.
        if entry.content_digest:
            return _read_content_digest(file, entry.size, sampler) == entry.content_digest
        return has_same_rows or sampler.has_row_identity(file)

    earlier = {*previous.files, *previous.missing_files}
    added, removed = set(files) - earlier, earlier.difference(files)
    by_name, by_tail = {e.name: e for e in added}, {e.tail_digest: e for e in added}
    for entry in list(removed):
        for successor in filter(None, (by_name.get(entry.name), by_tail.get(entry.tail_digest))):
            if has_same_roles(entry, successor):
                removed.remove(entry)
                added.discard(successor)
                break
    max_count = max(len(files), _MIN_MISSING_FILE_LIMIT)
    is_removed = previous.has_removed_files or len(removed) > max_count
    return replace(
        record,
        has_renumbered_rows=previous.has_renumbered_rows
        or not all(sampler.has_row_identity(files[entry]) for entry in added),
        has_removed_files=is_removed,
        missing_files=() if is_removed else tuple(sorted(removed, key=astuple)),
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


def _read_content_digest(file: DataFile, size: int, sampler: ShardSampler) -> int:
    digest = xxhash.xxh3_64()
    with translate_os_errors(file.path), suppress_absence(), file.path.open("rb") as stream:
        while size and (block := stream.read(min(size, _BLOCK_BYTES))):
            sampler.check_cancellation()
            digest.update(block)
            size -= len(block)
    return digest.intdigest()
