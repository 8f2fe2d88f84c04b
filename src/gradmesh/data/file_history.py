"""The durable record of which files a directory shard consists of at each step."""

import math
from contextlib import suppress
from itertools import takewhile
from pathlib import Path
from typing import Literal

import msgspec
from msgspec import Struct

from gradmesh.data.data_file import DataFile
from gradmesh.data.shards import list_data_files
from gradmesh.errors import GradmeshError, InputError, ReadError
from gradmesh.paths import read_file
from gradmesh.storage.files import write_atomically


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


class _HistoryFile(Struct, kw_only=True):
    format_version: Literal[1] = 1
    changes: list[_Change]


def list_file_versions(shard: Path) -> FileListing:
    """Return the current files of the directory `shard`."""
    listing = {}
    for file in list_data_files(shard):
        if version := read_file_version(file):
            listing[version] = msgspec.structs.replace(file, byte_count=version.size)
        elif file.table_entry:
            raise InputError(
                f"{file}: the table's log lists this file, but it is missing; copy the whole "
                "table again"
            )
    return listing


def read_file_version(file: DataFile) -> FileVersion | None:
    """Return None if `file` no longer exists."""
    try:
        status = file.path.stat()
    except FileNotFoundError:
        return None
    except OSError as error:
        raise ReadError(f"{file}: {error.strerror}; check its file system", error) from None
    return FileVersion(file.name, status.st_size, status.st_mtime_ns, file.compute_table_digest())


class FileHistory:
    """A change is durable before a step uses it, so a restart repeats the same file sets."""

    def __init__(self, path: Path) -> None:
        self._path = path
        self._changes: list[_Change] = []
        # A damaged history counts as a lost one, so the worker uses all current files.
        with suppress(FileNotFoundError, ValueError):
            self._changes = msgspec.json.decode(read_file(path), type=_HistoryFile).changes

    @property
    def is_empty(self) -> bool:
        return not self._changes

    @property
    def last_change_step_index(self) -> int:
        return self._changes[-1].step_index if self._changes else 0

    def get_files(self, step_index: float = math.inf) -> FileSet:
        files: set[FileVersion] = set()
        for change in self._changes:
            if change.step_index <= step_index:
                files -= change.removed
                files |= change.added
        return frozenset(files)

    def get_tail_digests(self) -> TailDigests:
        return {
            version: change.tail_digests.get(version.name, 0)
            for change in self._changes
            for version in change.added
        }

    def has_removed_files(self, steps: range) -> bool:
        """Return whether one of `steps` lacks a file of the step before. A file may have grown."""
        for change in takewhile(lambda c: c.step_index >= steps.start, reversed(self._changes)):
            sizes = {version.name: version.size for version in change.added}
            if change.step_index in steps and any(
                sizes.get(v.name, 0) < v.size for v in change.removed
            ):
                return True
        return False

    def has_changed(self, steps: range) -> bool:
        """Return whether one of `steps` has other files than the step before."""
        changes = takewhile(lambda c: c.step_index >= max(steps.start, 1), reversed(self._changes))
        return any(c.step_index in steps and bool(c.added or c.removed) for c in changes)

    def find_unchanged_steps(self, step_index: int) -> range:
        """Return the steps around `step_index` that have the same files."""
        starts = [change.step_index for change in self._changes]
        return range(
            max((start for start in starts if start <= step_index), default=0),
            min((start for start in starts if start > step_index), default=2**63 - 1),
        )

    def record_files(self, step_index: int, files: FileSet, tail_digests: TailDigests) -> None:
        """Make `files` the set of `step_index` and of every later step."""
        previous = self.get_files(step_index - 1)
        changes = [change for change in self._changes if change.step_index < step_index]
        digests = {version.name: tail_digests.get(version, 0) for version in files - previous}
        changes.append(_Change(step_index, files - previous, previous - files, digests))
        self._save_changes(changes)

    def add_tail_digests(self, tail_digests: TailDigests) -> None:
        """Store those of `tail_digests` that the recorded versions lack."""
        changes = []
        for change in self._changes:
            digests = {v.name: tail_digests[v] for v in change.added if tail_digests.get(v)}
            digests |= {name: digest for name, digest in change.tail_digests.items() if digest}
            changes.append(msgspec.structs.replace(change, tail_digests=digests))
        if changes != self._changes:
            self._save_changes(changes)

    def _save_changes(self, changes: list[_Change]) -> None:
        try:
            write_atomically(self._path, msgspec.json.encode(_HistoryFile(changes=changes)))
        except OSError as error:
            raise GradmeshError(
                f"{self._path}: {error.strerror}; check the disk and its free space"
            ) from error
        self._changes = changes
