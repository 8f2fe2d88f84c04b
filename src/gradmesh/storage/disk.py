"""The file operations that a store needs, and their implementation on real files."""

import os
from collections.abc import Callable
from functools import lru_cache
from pathlib import Path
from typing import Protocol

from gradmesh.arrays import Buffer
from gradmesh.buffers import allocate_bytes
from gradmesh.paths import (
    add_error_filename,
    path_exists,
)
from gradmesh.storage.files import (
    create_directory,
    remove_temporary_files,
    sync_ancestors,
    sync_directory,
)
from gradmesh.storage.lock import DirectoryLock

SECTOR_BYTES = 512
_MAX_CHUNK_COUNT = os.sysconf("SC_IOV_MAX")


class ReadableDisk(Protocol):
    """A flat set of named files. A missing file reads as an empty one."""

    def list_names(self) -> list[str]: ...

    def get_size(self, name: str) -> int: ...

    def read(self, name: str, offset: int, size: int) -> bytes:
        """Return `size` bytes from `offset`, or fewer at the end of the file."""

    def read_large(self, name: str, offset: int, size: int) -> Buffer:
        """Like `read`, for many megabytes."""


class Disk(ReadableDisk, Protocol):
    """Until `sync`, a power loss may keep or lose each written sector, but splits none.

    Several threads may use it at a time, if each writes other files.
    """

    def write(self, name: str, offset: int, *chunks: Buffer) -> None:
        """Write `chunks` consecutively from `offset`. A missing file is created durably."""

    def sync(self, name: str) -> None:
        """Make the content and the size of the file durable."""

    def rename(self, name: str, new_name: str) -> None:
        """Replace `new_name` durably. Nothing happens if `name` is missing."""

    def delete(self, name: str) -> None:
        """Remove the file durably, if it exists."""

    def close(self) -> None: ...


class DirectoryReader:
    """Reads the files of a directory without a lock."""

    def __init__(self, path: Path) -> None:
        self.path = path
        self.get_path: Callable[[str], Path] = lru_cache(lambda name: path / name)

    def list_names(self) -> list[str]:
        try:
            return os.listdir(self.path)
        except FileNotFoundError:
            return []

    def get_size(self, name: str) -> int:
        try:
            return self.get_path(name).stat().st_size
        except FileNotFoundError:
            return 0

    def read(self, name: str, offset: int, size: int) -> bytes:
        try:
            with add_error_filename(path := self.get_path(name)), open(path, "rb") as file:
                file.seek(offset)
                return file.read(size)
        except FileNotFoundError:
            return b""

    def read_large(self, name: str, offset: int, size: int) -> Buffer:
        buffer = allocate_bytes(size)
        try:
            with add_error_filename(path := self.get_path(name)), open(path, "rb") as file:
                file.seek(offset)
                return buffer[: file.readinto(buffer)].toreadonly()
        except FileNotFoundError:
            return b""


class DirectoryDisk(DirectoryReader):
    """A `Disk` on a directory, which is created if necessary and locked until `close`."""

    def __init__(self, path: Path) -> None:
        super().__init__(path)
        create_directory(path)
        sync_ancestors(path)
        self._lock = DirectoryLock(path)
        remove_temporary_files(path)
        self._descriptors: dict[str, int] = {}

    def write(self, name: str, offset: int, *chunks: Buffer) -> None:
        descriptor = self._open_file(name)
        remaining = [memoryview(chunk) for chunk in chunks]
        while remaining:
            with add_error_filename(self.get_path(name)):
                written_bytes = os.pwritev(descriptor, remaining[:_MAX_CHUNK_COUNT], offset)
            offset += written_bytes
            while remaining and written_bytes >= len(remaining[0]):
                written_bytes -= len(remaining.pop(0))
            if remaining:
                remaining[0] = remaining[0][written_bytes:]

    def sync(self, name: str) -> None:
        with add_error_filename(self.get_path(name)):
            os.fdatasync(self._open_file(name))

    def rename(self, name: str, new_name: str) -> None:
        self._close_file(name)
        self._close_file(new_name)
        if path_exists(self.path / name):
            os.replace(self.path / name, self.path / new_name)
            sync_directory(self.path)

    def delete(self, name: str) -> None:
        self._close_file(name)
        self.get_path(name).unlink(missing_ok=True)
        sync_directory(self.path)

    def close(self) -> None:
        for name in list(self._descriptors):
            self._close_file(name)
        self._lock.release()

    def _open_file(self, name: str) -> int:
        if name not in self._descriptors:
            self._descriptors[name] = os.open(self.path / name, os.O_RDWR | os.O_CREAT, 0o644)
            # Also for an existing file: its creator may have been killed before this sync.
            sync_directory(self.path)
        return self._descriptors[name]

    def _close_file(self, name: str) -> None:
        if (descriptor := self._descriptors.pop(name, None)) is not None:
            os.close(descriptor)
