"""Reads the store of a state directory without a lock, also while a worker writes it."""

import os
from collections.abc import Callable
from contextlib import closing, suppress
from pathlib import Path
from typing import BinaryIO, TypeVar

from gradmesh.arrays import Buffer
from gradmesh.buffers import allocate_bytes
from gradmesh.paths import add_error_filename
from gradmesh.storage.disk import DirectoryReader
from gradmesh.storage.segments import CorruptLogError, get_segment_name, list_segment_numbers
from gradmesh.storage.store import CHECKPOINT_NAME_PATTERN, ReadOnlyStore

ResultType = TypeVar("ResultType")


class DirectorySnapshot:
    """A `ReadableDisk` that keeps a store's files open, so that their deletion has no effect."""

    def __init__(self, directory: Path) -> None:
        self._directory = directory
        self._files: dict[str, BinaryIO] = {}
        names: set[str] = set()
        try:
            while (latest_names := self._list_store_files()) != names:
                self.close()
                names = latest_names
                for name in names:
                    with suppress(FileNotFoundError):
                        self._files[name] = (directory / name).open("rb")
        except OSError:
            self.close()
            raise

    def list_names(self) -> list[str]:
        return list(self._files)

    def get_size(self, name: str) -> int:
        return os.fstat(self._files[name].fileno()).st_size if name in self._files else 0

    def read(self, name: str, offset: int, size: int) -> bytes:
        if name not in self._files:
            return b""
        with add_error_filename(self._directory):
            return os.pread(self._files[name].fileno(), size, offset)

    def read_large(self, name: str, offset: int, size: int) -> Buffer:
        buffer, file = allocate_bytes(size), self._files[name]
        with add_error_filename(self._directory / name):
            file.seek(offset)
            return buffer[: file.readinto(buffer)].toreadonly()  # type: ignore[attr-defined]

    def sync_log(self) -> None:
        for number in list_segment_numbers(self._files)[-1:]:
            with add_error_filename(self._directory / (name := get_segment_name(number))):
                os.fdatasync(self._files[name].fileno())

    def close(self) -> None:
        while self._files:
            self._files.popitem()[1].close()

    def _list_store_files(self) -> set[str]:
        names = DirectoryReader(self._directory).list_names()
        segment_names = map(get_segment_name, list_segment_numbers(names))
        return {*segment_names, *filter(CHECKPOINT_NAME_PATTERN.fullmatch, names)}


def read_store(directory: Path, convert: Callable[[ReadOnlyStore], ResultType]) -> ResultType:
    """Return `convert(store)`. Raise CorruptLogError for damage, or if it raises LookupError."""
    previous_problem = None
    while True:
        with closing(DirectorySnapshot(directory)) as snapshot:
            store = ReadOnlyStore(snapshot)
            if (problem := store.damage) is None:
                # The caller may publish a round number, which a power loss must not take back.
                snapshot.sync_log()
                try:
                    return convert(store)
                except LookupError as error:
                    problem = f"Its base is lost: {error}."
        # A concurrent write can tear a header or add a checkpoint. Only damage recurs unchanged.
        if problem == previous_problem:
            raise CorruptLogError(f"The commit log in {directory} is corrupt. {problem}")
        previous_problem = problem
