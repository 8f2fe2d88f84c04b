"""Turns the callbacks of one worker process into history events."""

from collections.abc import Callable, Sequence

from gradmesh.arrays import Buffer
from gradmesh.chunks import Payload
from gradmesh.verification.gossip_history import formats
from gradmesh.verification.gossip_history.events import (
    Event,
    LinkUsed,
    PeerHeard,
    PushSent,
    ReceiptSent,
    RoundPublished,
    Start,
    Sync,
)
from gradmesh.verification.gossip_history.formats import Push, Receipt
from gradmesh.verification.gossip_history.records import RecordSummarizer
from gradmesh.worker.observer import Observer


class Recorder(Observer):
    """Passes events to `emit`. An event that repeats the last of its kind is left out."""

    def __init__(self, index: int, emit: Callable[[Event], None]) -> None:
        self._index = index
        self._emit = emit
        self._summarizer = RecordSummarizer()
        self._used_links: set[tuple[int, bool]] = set()
        self._last_transfers: dict[tuple[int, type], PushSent | ReceiptSent] = {}
        self._published_round: int | None = None
        self._highest_round = -1

    def observe_start(self, records: Sequence[Buffer]) -> None:
        for record_index, record in enumerate(records):
            self._summarizer.summarize(bytes(record), is_checkpoint=record_index == 0)
        self._emit(Start(self._summarizer.digest))

    def observe_write(self, record: Payload, is_checkpoint: bool) -> None:
        self._emit(self._summarizer.summarize(bytes(record), is_checkpoint))

    def observe_sync(self) -> None:
        self._emit(Sync())

    def observe_send(self, peer: int, payload: Payload) -> None:
        index = self._index
        message = formats.read_message(bytes(payload), index, peer)
        if (peer, message.is_request) not in self._used_links:
            self._used_links.add((peer, message.is_request))
            self._emit(LinkUsed(index, peer) if message.is_request else LinkUsed(peer, index))
        for origin, incarnation, target, target_incarnation, body in message.transfers:
            if origin == index and body.sequence:
                self._record_transfer(incarnation, target, target_incarnation, body)
        heartbeat = message.heartbeats and formats.read_heartbeat(message.heartbeats, index)
        if heartbeat and heartbeat[1]:
            self.observe_status(heartbeat[0])

    def observe_receive(self, peer: int, payload: Buffer) -> None:
        message = formats.read_message(bytes(payload), peer, self._index)
        for origin, _, target, _, body in message.transfers:
            if target == self._index:
                self._summarizer.note_arrival(origin, body)
        if message.is_two_way and message.heartbeats:
            round_number, _ = formats.read_heartbeat(message.heartbeats, self._index) or (0, False)
            if round_number > self._highest_round:
                self._highest_round, self._published_round = round_number, None
                self._emit(PeerHeard(round_number))

    def observe_status(self, round_number: int | None) -> None:
        if round_number is not None and round_number != self._published_round:
            self._published_round = round_number
            self._highest_round = max(self._highest_round, round_number)
            self._emit(RoundPublished(round_number))

    def _record_transfer(
        self, incarnation: int, peer: int, peer_incarnation: int, body: Push | Receipt
    ) -> None:
        event: PushSent | ReceiptSent
        if isinstance(body, Push):
            link = (self._index, incarnation, peer, peer_incarnation)
            share = self._summarizer.fingerprint_push(peer, body)
            event = PushSent(link, body.sequence, body.generation, share)
        else:
            link = (peer, peer_incarnation, self._index, incarnation)
            event = ReceiptSent(link, body.sequence, body.fraction)
        if self._last_transfers.get((peer, type(body))) != event:
            self._last_transfers[peer, type(body)] = event
            self._emit(event)


class History:
    """The events of a simulation, in memory and by worker index."""

    def __init__(self) -> None:
        self.events: dict[int, list[Event]] = {}

    def create_observer(self, index: int) -> Observer:
        """Return the observer for one start of worker `index`."""
        return Recorder(index, self.events.setdefault(index, []).append)
