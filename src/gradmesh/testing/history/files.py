"""Histories of real processes.

Each start of a worker writes its own file, so a torn tail never needs repair. A file is one zlib
stream of length-prefixed events. Every event reaches the operating system before its callback
returns. It therefore survives SIGKILL, but not a power loss of the disk that holds the history.
"""

import itertools
import struct
import threading
import zlib
from collections.abc import Iterable, Iterator, Sequence
from pathlib import Path

import msgspec

from gradmesh.arrays import Buffer
from gradmesh.chunks import Payload
from gradmesh.errors import InputError
from gradmesh.runtime.observer import Observer
from gradmesh.testing.history.events import Event
from gradmesh.testing.history.recorder import Recorder

_FORMAT_HEADER = b"gradmesh history 1\n"
_LENGTH = struct.Struct("<I")
_encode_event = msgspec.msgpack.Encoder().encode
_decode_event = msgspec.msgpack.Decoder(Event).decode


class FileRecorder(Observer):
    """Records one start of worker `index` in `directory`. Any thread may call it."""

    def __init__(self, directory: Path | str, index: int) -> None:
        self._directory, self._index = Path(directory), index
        self._recorder = Recorder(index, self._append_event)
        self._compressor = zlib.compressobj()
        self._lock = threading.Lock()

    def observe_start(self, records: Sequence[Buffer]) -> None:
        # The process holds the lock on its state directory, so no other start can interleave.
        self._directory.mkdir(parents=True, exist_ok=True)
        start_count = len(list(self._directory.glob(f"{self._index}-*.history")))
        path = self._directory / f"{self._index}-{start_count:06}.history"
        self._file = path.open("xb")
        self._file.write(_FORMAT_HEADER)
        self._recorder.observe_start(records)

    def observe_write(self, record: Payload, is_checkpoint: bool) -> None:
        with self._lock:
            self._recorder.observe_write(record, is_checkpoint)

    def observe_sync(self) -> None:
        with self._lock:
            self._recorder.observe_sync()

    def observe_send(self, peer: int, payload: Payload) -> None:
        with self._lock:
            self._recorder.observe_send(peer, payload)

    def observe_receive(self, peer: int, payload: Buffer) -> None:
        with self._lock:
            self._recorder.observe_receive(peer, payload)

    def observe_status(self, round_number: int | None) -> None:
        with self._lock:
            self._recorder.observe_status(round_number)

    def _append_event(self, event: Event) -> None:
        encoded = _encode_event(event)
        self._file.write(self._compressor.compress(_LENGTH.pack(len(encoded)) + encoded))
        self._file.write(self._compressor.flush(zlib.Z_SYNC_FLUSH))
        self._file.flush()


def read_histories(directories: Iterable[Path | str]) -> dict[int, Iterable[Event]]:
    """Return each worker's events. A worker that moved has its earlier directory listed first."""
    paths_by_index: dict[int, list[Path]] = {}
    for directory in directories:
        paths = sorted(Path(directory).glob("*-*.history"))
        if not paths:
            raise InputError(f"{directory} has no *.history file; pass a recorder's directory")
        for path in paths:
            paths_by_index.setdefault(int(path.name.partition("-")[0]), []).append(path)
    return {
        index: itertools.chain.from_iterable(map(_read_events, paths))
        for index, paths in paths_by_index.items()
    }


def _read_events(path: Path) -> Iterator[Event]:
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
                yield _decode_event(stream[start:end])
            start = end + _LENGTH.size
    except (zlib.error, msgspec.DecodeError) as error:
        raise InputError(f"{path} is corrupt ({error}); record the run again") from error
