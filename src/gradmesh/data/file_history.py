"""The durable record of which files a directory shard consists of at each step."""

import math
import os
from collections import defaultdict
from collections.abc import Callable
from pathlib import Path
from typing import Literal, NamedTuple

from msgspec import Struct
from msgspec.structs import replace

from gradmesh.data.data_file import DataFile
from gradmesh.data.shards import ListingErrors, list_data_files
from gradmesh.data.tables.snapshot import TableEntry
from gradmesh.errors import GradmeshError, ReadError
from gradmesh.objects import find_object
from gradmesh.paths import read_file, suppress_absence
from gradmesh.storage.checked_json import decode_checked_json, encode_checked_json
from gradmesh.storage.files import write_atomically

# One gradient can span several changes, and reports whether any of them has removed rows.
_MIN_RETAINED_CHANGE_COUNT = 8


class FileVersion(Struct, frozen=True, array_like=True, omit_defaults=True, gc=False):
    """One content of a file.

    Attributes:
        name: Relative to the shard, so that the shard may be moved.
        table_digest: See `DataFile.compute_table_digest`.
    """

    name: str
    size: int
    modified_ns: int
    table_digest: str = ""


FileSet = frozenset[FileVersion]
FileListing = dict[FileVersion, DataFile]
# Hashes of the last bytes of versions, which identify them under another name.
TailDigests = dict[FileVersion, int]


class _Change(Struct, frozen=True):
    step_index: int
    added: FileSet
    removed: FileSet
    # By the name of each added version. Releases before 0.5.0 stored none.
    tail_digests: dict[str, int] = {}
    # The names of the removed versions whose rows an added one begins with.
    extended: frozenset[str] = frozenset()


class _Table(Struct, frozen=True):
    """`entries` are by file name, and omit their common `schema`."""

    schema: bytes
    entries: dict[str, TableEntry]


class _HistoryFile(Struct, kw_only=True):
    format_version: Literal[1] = 1
    changes: list[_Change]
    # For the latest files, because the current version of a table may be a rejected one.
    tables: list[_Table] = []


class ShardListing(NamedTuple):
    """The files of a shard that exist, and a message for each part that is omitted.

    Attributes:
        unknown_parts: By the common start of their names, the files that may exist or reappear.
        dangling_links: They count as deleted files.
    """

    files: FileListing
    unknown_parts: dict[str, str]
    dangling_links: list[str]


def list_file_versions(shard: Path, poll: Callable[[], None] = lambda: None) -> ShardListing:
    """Return the current files of the directory `shard`. `poll` is called for each one."""
    listing, errors = ShardListing({}, {}, []), ListingErrors()
    for file in list_data_files(shard, errors):
        poll()
        if version := read_file_version(file):
            listing.files[version] = replace(file, byte_count=version.size)
        elif file.table_entry:
            listing.unknown_parts[""] = (
                f"{file}: the table's log lists this file, but it is missing; copy the whole "
                "table again"
            )
        elif os.path.islink(file.path):
            listing.dangling_links.append(
                f"{file}: the target of the link is missing; restore it, or delete the link"
            )
    for path, error in errors.items():
        name = "/".join(path.parts[len((find_object(shard) or shard).parts) :])
        listing.unknown_parts[f"{name}/"] = str(error)
    return listing


def read_file_version(file: DataFile) -> FileVersion | None:
    """Return None if `file` no longer exists."""
    try:
        with suppress_absence():
            status = file.path.stat()
            digest = file.compute_table_digest()
            return FileVersion(file.name, status.st_size, status.st_mtime_ns, digest)
    except OSError as error:
        raise ReadError(f"{file}: {error.strerror}; check its file system", error) from None
    return None


class FileHistory:
    """A change is durable before a step uses it, so a restart repeats the same file sets.

    Attributes:
        replay_step_count: The history is exact from this many steps before its latest change on.
            Earlier changes are merged into the first one.
        is_damaged: Whether the stored one was. It counts as lost, so the worker uses all files.
    """

    def __init__(self, path: Path, replay_step_count: int = 0) -> None:
        self._path = path
        self.replay_step_count = replay_step_count
        self._stored, self.is_damaged = _HistoryFile(changes=[]), False
        try:
            self._stored = decode_checked_json(read_file(path), _HistoryFile)
        except (FileNotFoundError, ValueError) as error:
            self.is_damaged = isinstance(error, ValueError)

    @property
    def is_empty(self) -> bool:
        return not self._stored.changes

    @property
    def last_change_step_index(self) -> int:
        return 0 if self.is_empty else self._stored.changes[-1].step_index

    def get_files(self, step_index: float = math.inf) -> FileSet:
        changes = [change for change in self._stored.changes if change.step_index <= step_index]
        return _merge_changes(changes).added

    def get_tail_digests(self) -> TailDigests:
        return {
            version: change.tail_digests.get(version.name, 0)
            for change in self._stored.changes
            for version in change.added
        }

    def get_table_entries(self) -> dict[str, TableEntry]:
        """Return what the logs of tables recorded for the latest files, by file name."""
        return {
            name: replace(entry, schema=table.schema)
            for table in self._stored.tables
            for name, entry in table.entries.items()
        }

    def has_removed_files(self, steps: range) -> bool:
        """Return whether one of `steps` lacks rows of the step before."""
        return any(
            version.name not in change.extended
            for change in self._list_changes(steps)
            for version in change.removed
        )

    def has_changed(self, steps: range) -> bool:
        """Return whether one of `steps` has other files than the step before."""
        return any(change.added or change.removed for change in self._list_changes(steps))

    def find_unchanged_steps(self, step_index: int) -> range:
        """Return the steps around `step_index` that have the same files."""
        starts = [change.step_index for change in self._stored.changes]
        return range(
            max((start for start in starts if start <= step_index), default=0),
            min((start for start in starts if start > step_index), default=2**63 - 1),
        )

    def record_files(
        self, step_index: int, files: FileListing, tail_digests: TailDigests, prefixes: FileSet
    ) -> None:
        """Make `files` the set of `step_index` and of every later step.

        Args:
            prefixes: Earlier versions with whose rows the file of the same name still begins.
        """
        previous = self.get_files(step_index - 1)
        added, removed = frozenset(files) - previous, previous.difference(files)
        digests = {version.name: tail_digests.get(version, 0) for version in added}
        extended = frozenset(version.name for version in removed & prefixes)
        changes = [change for change in self._stored.changes if change.step_index < step_index]
        first_step_index = step_index - self.replay_step_count
        old_count = sum(change.step_index < first_step_index for change in changes)
        if (count := min(old_count, len(changes) - _MIN_RETAINED_CHANGE_COUNT)) > 1:
            changes[:count] = [_merge_changes(changes[:count])]
        self._save_changes(
            [*changes, _Change(step_index, added, removed, digests, extended)], files
        )

    def complete_records(self, files: FileListing, tail_digests: TailDigests) -> None:
        """Store the digests and the table entries of `files` that an earlier release omitted."""
        changes = []
        for change in self._stored.changes:
            digests = {v.name: tail_digests.get(v, 0) for v in change.added if v in files}
            known_digests = {name: digest for name, digest in change.tail_digests.items() if digest}
            changes.append(replace(change, tail_digests=digests | known_digests))
        self._save_changes(changes, files if files.keys() == self.get_files() else None)

    def _list_changes(self, steps: range) -> list[_Change]:
        return [c for c in self._stored.changes if c.step_index and c.step_index in steps]

    def _save_changes(self, changes: list[_Change], latest_files: FileListing | None) -> None:
        tables = self._stored.tables if latest_files is None else _list_tables(latest_files)
        if (stored := _HistoryFile(changes=changes, tables=tables)) == self._stored:
            return
        try:
            write_atomically(self._path, encode_checked_json(stored))
        except OSError as error:
            raise GradmeshError(
                f"{self._path}: {error.strerror}; check the disk and its free space"
            ) from error
        self._stored = stored


def _merge_changes(changes: list[_Change]) -> _Change:
    """Return one change at step 0, which adds the files that remain after `changes`."""
    digests: TailDigests = {}
    for change in changes:
        for version in change.removed:
            digests.pop(version, None)
        digests.update((v, change.tail_digests.get(v.name, 0)) for v in change.added)
    return _Change(0, frozenset(digests), frozenset(), {v.name: d for v, d in digests.items()})


def _list_tables(files: FileListing) -> list[_Table]:
    tables = defaultdict[bytes, dict[str, TableEntry]](dict)
    for file in files.values():
        if entry := file.table_entry:
            tables[entry.schema][file.name] = replace(entry, schema=b"")
    return [_Table(schema, tables[schema]) for schema in sorted(tables)]
