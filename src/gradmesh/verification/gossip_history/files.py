"""Histories of real processes of the gossip engine."""

import threading
from collections.abc import Iterable, Sequence
from pathlib import Path

import msgspec

from gradmesh.arrays import Buffer
from gradmesh.chunks import Payload
from gradmesh.verification.gossip_history.events import Event
from gradmesh.verification.gossip_history.recorder import Recorder
from gradmesh.verification.history import files
from gradmesh.worker.observer import Observer

_decode_event = msgspec.msgpack.Decoder(Event).decode


class FileRecorder(Observer):
    """Records one start of worker `index` in `directory`. Any thread may call it."""

    def __init__(self, directory: Path | str, index: int) -> None:
        self._recorder = Recorder(index, files.HistoryFile(Path(directory), index).append_event)
        self._lock = threading.Lock()

    def observe_start(self, records: Sequence[Buffer]) -> None:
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


def read_histories(directories: Iterable[Path | str]) -> dict[int, Iterable[Event]]:
    return files.read_histories(directories, _decode_event)
