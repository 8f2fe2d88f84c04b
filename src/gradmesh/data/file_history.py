"""The durable record of which files a directory shard consists of at each step."""

import math
import os
from collections.abc import Iterable
from pathlib import Path
from typing import Literal

import msgspec
from msgspec import Struct

from gradmesh.data.shards import list_file_names
from gradmesh.errors import GradmeshError, InputError
from gradmesh.storage.files import write_atomically


class FileVersion(Struct, frozen=True, array_like=True, gc=False):
    """One content of a file. `name` is relative to the shard, so that the shard may be moved."""

    name: str
    size: int
    modified_ns: int


FileSet = frozenset[FileVersion]


class _Change(Struct, frozen=True):
    step_index: int
    added: FileSet
    removed: FileSet


class _HistoryFile(Struct, kw_only=True):
    format_version: Literal[1] = 1
    changes: list[_Change]


def list_file_versions(shard: Path) -> FileSet:
    return read_file_versions(shard, list_file_names(shard))


def read_file_versions(shard: Path, names: Iterable[str]) -> FileSet:
    """Return the current versions of those files that exist."""
    versions = set()
    for name in names:
        try:
            status = os.stat(f"{shard}/{name}")
        except OSError:
            continue
        versions.add(FileVersion(name, status.st_size, status.st_mtime_ns))
    return frozenset(versions)


class FileHistory:
    """A change is durable before a step uses it, so a restart repeats the same file sets."""

    def __init__(self, path: Path) -> None:
        self._path = path
        self._changes: list[_Change] = []
        try:
            self._changes = msgspec.json.decode(path.read_bytes(), type=_HistoryFile).changes
        except FileNotFoundError:
            pass
        except ValueError as error:
            raise InputError(
                f"{path}: {error}; use the gradmesh release that wrote it, or delete it to train "
                "on all current files of the shard"
            ) from None

    @property
    def is_empty(self) -> bool:
        return not self._changes

    def get_files(self, step_index: float = math.inf) -> FileSet:
        files: set[FileVersion] = set()
        for change in self._changes:
            if change.step_index <= step_index:
                files -= change.removed
                files |= change.added
        return frozenset(files)

    def find_unchanged_steps(self, step_index: int) -> range:
        """Return the steps around `step_index` that have the same files."""
        starts = [change.step_index for change in self._changes]
        return range(
            max((start for start in starts if start <= step_index), default=0),
            min((start for start in starts if start > step_index), default=2**63 - 1),
        )

    def record_files(self, step_index: int, files: FileSet) -> None:
        """Make `files` the set of `step_index` and of every later step."""
        previous = self.get_files(step_index - 1)
        changes = [change for change in self._changes if change.step_index < step_index]
        changes.append(_Change(step_index, files - previous, previous - files))
        try:
            write_atomically(self._path, msgspec.json.encode(_HistoryFile(changes=changes)))
        except OSError as error:
            raise GradmeshError(
                f"{self._path}: {error.strerror}; check the disk and its free space"
            ) from error
        self._changes = changes
