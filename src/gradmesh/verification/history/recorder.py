"""Turns the callbacks of one worker process into history events."""

import hashlib
import threading
from collections.abc import Callable, Sequence
from contextlib import suppress
from pathlib import Path

import msgspec

from gradmesh.arrays import Buffer
from gradmesh.chunks import Payload
from gradmesh.verification.history.events import (
    CompletionSent,
    Event,
    PushSent,
    RoundPublished,
    Start,
    Sync,
    VersionReceived,
    VersionSent,
    VersionSummary,
    Write,
)
from gradmesh.verification.history.files import HistoryFile
from gradmesh.verification.history.fingerprints import fingerprint_share
from gradmesh.verification.history.formats import EncodedVersion, decode_message, decode_record
from gradmesh.worker.observer import Observer


class Recorder(Observer):
    """Passes events to `emit`, one at a time, although the log has a thread of its own."""

    def __init__(self, index: int, emit: Callable[[Event], None]) -> None:
        self._index = index
        self._emit = emit
        self._lock = threading.Lock()
        self._log_digest = b""
        self._last_events: dict[type, Event] = {}

    def observe_start(self, records: Sequence[Buffer]) -> None:
        self._add_event(Start(tuple(map(self._summarize_record, records))))

    def observe_write(self, record: Payload, is_checkpoint: bool) -> None:
        if is_checkpoint:
            self._log_digest = b""
        self._add_event(self._summarize_record(bytes(record)))

    def observe_sync(self) -> None:
        self._add_event(Sync())

    def observe_send(self, peer: int, payload: Payload) -> None:
        message = decode_message(bytes(payload))
        if push := message.push:
            vector = fingerprint_share(push.share, push.shift)
            self._add_new_event(
                PushSent(peer, push.entries, vector, push.rounding_checksum, push.clips)
            )
        if message.version:
            self._add_new_event(VersionSent(_summarize_version(message.version)))
        if int.from_bytes(message.state.finished) >> self._index & 1:
            self._add_new_event(CompletionSent())

    def observe_receive(self, peer: int, payload: Buffer) -> None:
        # The worker itself reports a malformed message.
        with suppress(msgspec.DecodeError):
            if version := decode_message(payload).version:
                self._add_new_event(VersionReceived(version.header.id))

    def observe_status(self, round_number: int | None) -> None:
        if round_number is not None:
            self._add_new_event(RoundPublished(round_number))

    def _add_event(self, event: Event) -> None:
        with self._lock:
            self._emit(event)

    def _add_new_event(self, event: Event) -> None:
        if self._last_events.get(type(event)) != event:
            self._last_events[type(event)] = event
            self._add_event(event)

    def _summarize_record(self, payload: Buffer) -> Write:
        record = decode_record(payload)
        self._log_digest = _compute_digest(self._log_digest + _compute_digest(payload))
        totals = (total for total in record.totals or () if not isinstance(total, int))
        return Write(
            self._log_digest,
            record.term,
            record.round,
            tuple((item.total, fingerprint_share(item.share, item.shift)) for item in totals),
            _summarize_version(record.version) if record.version else None,
            record.root_input,
            record.final,
        )


class FileRecorder(Recorder):
    """Records one start of worker `index` in `directory`."""

    def __init__(self, directory: Path | str, index: int) -> None:
        super().__init__(index, HistoryFile(Path(directory), index).append_event)


class History:
    """The events of a simulation, in memory and by worker index."""

    def __init__(self) -> None:
        self.events: dict[int, list[Event]] = {}

    def create_observer(self, index: int) -> Observer:
        """Return the observer for one start of worker `index`."""
        return Recorder(index, self.events.setdefault(index, []).append)


def _summarize_version(version: EncodedVersion) -> VersionSummary:
    model_digest = _compute_digest(version.snapshots[0].model) if version.snapshots else None
    step, factors = (
        (version.delta.step, version.delta.clip_factors) if version.delta else (b"", b"")
    )
    return VersionSummary(
        version.header, model_digest, _compute_digest(step) if step else None, factors
    )


def _compute_digest(data: Buffer) -> bytes:
    return hashlib.sha256(data).digest()[:8]
