"""Histories of real processes.

Each start of a worker writes its own file, so a torn tail never needs repair. A file is one zlib
stream of length-prefixed events. Every event reaches the operating system before its callback
returns. It therefore survives SIGKILL, but not a power loss of the disk that holds the history.
"""

import struct
import zlib
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path
from typing import TypeVar

import msgspec

from gradmesh.errors import InputError

EventType = TypeVar("EventType")

_FORMAT_HEADER = b"gradmesh history 3\n"
_LENGTH = struct.Struct("<I")


class HistoryFile:
    """The next file of worker `index`. Create it while holding the worker's state directory."""

    def __init__(self, directory: Path, index: int) -> None:
        directory.mkdir(parents=True, exist_ok=True)
        start_count = len(list(directory.glob(f"{index}-*.history")))
        self._file = (directory / f"{index}-{start_count:06}.history").open("xb")
        self._file.write(_FORMAT_HEADER)
        self._compressor = zlib.compressobj()

    def append_event(self, event: object) -> None:
        encoded = msgspec.msgpack.encode(event)
        self._file.write(self._compressor.compress(_LENGTH.pack(len(encoded)) + encoded))
        self._file.write(self._compressor.flush(zlib.Z_SYNC_FLUSH))
        self._file.flush()


def read_histories(
    directories: Iterable[Path | str], decode_event: Callable[[bytes], EventType]
) -> dict[int, Iterable[EventType]]:
    """Return each worker's events. A worker that moved has its earlier directory listed first."""
    paths_by_index: dict[int, list[Path]] = {}
    for directory in directories:
        paths = sorted(Path(directory).glob("*-*.history"))
        if not paths:
            raise InputError(f"{directory} has no *.history file; pass a recorder's directory")
        for path in paths:
            paths_by_index.setdefault(int(path.name.partition("-")[0]), []).append(path)
    return {index: _read_events(paths, decode_event) for index, paths in paths_by_index.items()}


def _read_events(
    paths: list[Path], decode_event: Callable[[bytes], EventType]
) -> Iterator[EventType]:
    for path in paths:
        content = path.read_bytes()
        if not _FORMAT_HEADER.startswith(content[: len(_FORMAT_HEADER)]):
            raise InputError(
                f"{path} does not start with {_FORMAT_HEADER!r}; use the release that wrote it"
            )
        try:
            stream = zlib.decompressobj().decompress(content[len(_FORMAT_HEADER) :])
            start = _LENGTH.size
            while start <= len(stream):
                end = start + _LENGTH.unpack_from(stream, start - _LENGTH.size)[0]
                if end <= len(stream):
                    yield decode_event(stream[start:end])
                start = end + _LENGTH.size
        except (zlib.error, msgspec.DecodeError) as error:
            raise InputError(f"{path} is corrupt ({error}); record the run again") from error
