"""Turns the callbacks of one worker process into history events."""

import threading
from collections.abc import Callable, Iterable, Sequence
from contextlib import suppress
from pathlib import Path
from typing import Protocol

import msgspec
from blake3 import blake3

from gradmesh.arrays import Buffer
from gradmesh.chunks import Payload
from gradmesh.verification.history import events, formats
from gradmesh.verification.history.events import Event
from gradmesh.verification.history.files import HistoryFile
from gradmesh.verification.history.fingerprints import Fingerprint, fingerprint_vector
from gradmesh.worker.observer import Observer


class _Store(Protocol):
    def iterate_records(self) -> Iterable[tuple[tuple[int, int], Buffer]]: ...

    def list_checkpoints(self) -> list[bytes]: ...


class Recorder(Observer):
    """Passes events to `emit`, one at a time, although the store has threads of its own."""

    def __init__(self, index: int, emit: Callable[[Event], None]) -> None:
        self._index = index
        self._emit = emit
        self._lock = threading.Lock()
        self._last_events: dict[type, Event] = {}

    def observe_start(self, store: _Store) -> None:
        records = tuple(_summarize_record(*item) for item in store.iterate_records())
        self._add_event(events.Start(records, tuple(store.list_checkpoints())))

    def observe_write(self, location: tuple[int, int], record: Payload) -> None:
        self._add_event(_summarize_record(location, bytes(record)))

    def observe_sync(self) -> None:
        self._add_event(events.Sync())

    def observe_checkpoint(self, digest: bytes, parts: Sequence[Buffer]) -> None:
        self._add_event(events.CheckpointSynced(digest))

    def observe_send(self, peer: int, payload: Payload) -> None:
        for message in formats.iterate_messages(bytes(payload)):
            match message:
                case formats.Submission(push):
                    self._add_new_event(events.PushSent(peer, _summarize_push(push)))
                case formats.Entries(entries):
                    for entry in entries:
                        is_detached = bool(entry.vector and entry.vector.reference)
                        summary = _summarize_entry(
                            formats.Entry(entry.signed, None) if is_detached else entry
                        )
                        self._add_new_event(events.EntrySent(summary, is_detached))
                case formats.PeerState() if self._index in formats.decode_indexes(message.finished):
                    self._add_new_event(events.CompletionSent())

    def observe_receive(self, peer: int, payload: Buffer) -> None:
        # The worker itself reports a malformed packet.
        with suppress(msgspec.DecodeError):
            for message in formats.iterate_messages(payload):
                for entry in message.entries if isinstance(message, formats.Entries) else ():
                    self._add_new_event(events.EntryReceived(entry.signed.decode_header()[0]))

    def observe_status(self, round_number: int | None) -> None:
        if round_number is not None:
            self._add_new_event(events.RoundPublished(round_number))

    def _add_event(self, event: Event) -> None:
        with self._lock:
            self._emit(event)

    def _add_new_event(self, event: Event) -> None:
        if self._last_events.get(type(event)) != event:
            self._last_events[type(event)] = event
            self._add_event(event)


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


def decode_votes(envelopes: Iterable[formats.Envelope]) -> events.Votes:
    return tuple((item.index, formats.decode_vote(item.content)) for item in envelopes)


def _summarize_push(push: formats.Push) -> events.SumSummary:
    votes, vector = decode_votes(push.envelopes), fingerprint_vector(push.vector)
    return events.SumSummary(push.head, votes, vector, push.rounding_checksum, push.clips)


def _summarize_input(encoded: bytes) -> events.SumSummary:
    item = formats.decode_round_input(encoded)
    votes, vector = decode_votes(item.envelopes), Fingerprint(item.sketch.checksum)
    return events.SumSummary(item.parent, votes, vector, item.rounding_checksum, item.clips)


def _compute_input_digest(encoded: bytes) -> bytes:
    """The digest is that of the shortest encoding, which a large record does not have."""
    return blake3(msgspec.msgpack.encode(msgspec.msgpack.decode(encoded))).digest()


def _summarize_entry(entry: formats.Entry) -> events.EntrySummary:
    return events.EntrySummary(*entry.signed.decode_header(), fingerprint_vector(entry.vector))


def _summarize_record(location: tuple[int, int], payload: Buffer) -> events.Write:
    record = formats.decode_record(payload)
    state, encoded_input = record.hard_state, bytes(record.round_input)
    return events.Write(
        blake3(b"%d %d " % location + payload).digest(8),
        events.StateSummary(state.compute_term(), state.min_round, state.base) if state else None,
        tuple((item.total, fingerprint_vector(item.vector)) for item in record.contributions),
        tuple(map(_summarize_entry, record.entries)),
        _summarize_input(encoded_input) if encoded_input else None,
        _compute_input_digest(encoded_input) if encoded_input else b"",
        record.is_reset,
    )
