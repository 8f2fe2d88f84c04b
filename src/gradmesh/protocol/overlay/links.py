"""A worker's links, and the failure detector.

The connection that a worker dials and the one that it accepts from the same peer are two links.

Senders keep no queue. Each role *offers* what the peer should have, under a slot and a key, and the
link sends it unless that key is the slot's latest. A lost packet or a restart of the peer clears
the slots, so the next offer is sent again.

Gossip travels on every live link, but keeps none alive. Otherwise the links of a waiting job, whose
workers search for parents, would grow into a full mesh.
"""

import math
from collections import deque
from collections.abc import Hashable, Iterable, Iterator
from itertools import chain, count

from gradmesh.chunks import MIN_CHUNK_BYTES
from gradmesh.protocol.wire.actions import Send
from gradmesh.protocol.wire.entries import EntryId
from gradmesh.protocol.wire.masks import decode_mask
from gradmesh.protocol.wire.messages import (
    Message,
    Packet,
    PeerState,
    Proposal,
    StripeState,
    Submission,
)

_REPEATED_ACKNOWLEDGMENT_COUNT = 64
# A delayed message of these types must not replace a later one.
_ORDERED_TYPES = (PeerState, Submission, Proposal, StripeState)
UNKNOWN_STATE = PeerState(term=-1)


class Link:
    """One end of a link.

    Attributes:
        state: What the peer last said, as are `head` and `committed_index`.
        asked_at: The time of the oldest unanswered probe. It is -inf after a failed dial.
        is_needed: Whether this worker has had a use for it, other than gossip, in this tick.
        needed_at: When either end last had one.
        receiving_at: When a part of a large packet last arrived.
        pushed_at: When a push last arrived, of any round.
        vector_delivered_at: When the peer last acknowledged the latest packet with a vector.
        retry_at: When to probe, to learn whether an unacknowledged packet was lost.
    """

    def __init__(self, peer: int, is_dialed: bool) -> None:
        self.peer = peer
        self.is_dialed = is_dialed
        self.heard_at = self.sent_at = self.receiving_at = self.needed_at = -math.inf
        self.pushed_at = self.vector_delivered_at = -math.inf
        self.asked_at = self.retry_at = math.inf
        self.retry_seconds = 0.0
        self.needs_probe = self.needs_packet = self.is_needed = False
        self._sequence = self._vector_sequence = 0
        self._sent_head = EntryId()
        self._incarnation: int | None = None
        self._outgoing: list[tuple[Hashable, Message]] = []
        self._acknowledgments: list[int] = []
        self._forget_peer()

    @property
    def is_acknowledged(self) -> bool:
        return not self._unacknowledged

    @property
    def is_finished(self) -> bool:
        return bool(decode_mask(self.state.finished) >> self.peer & 1)

    def get_key(self, slot: Hashable) -> Hashable:
        """Return the key that has arrived or is on its way, or None."""
        return self._keys.get(slot)

    def has_delivered(self, slot: Hashable, key: Hashable) -> bool:
        return self._keys.get(slot) == key and not self.count_pending_messages(slot)

    def count_pending_messages(self, slot: Hashable) -> int:
        """Count those that are offered or sent, and not acknowledged."""
        pending = chain(self._outgoing, *self._unacknowledged.values())
        return sum(item[0] == slot for item in pending)

    def offer_message(self, slot: Hashable, key: Hashable, message: Message) -> None:
        if self._keys.get(slot) != key:
            self._keys[slot] = key
            self._outgoing.append((slot, message))
            self.is_needed |= not message.is_gossip

    def has_large_message(self) -> bool:
        return any(message.vector_bytes >= MIN_CHUNK_BYTES for _, message in self._outgoing)

    def discard_slot(self, slot: Hashable) -> None:
        self._keys.pop(slot, None)

    def receive_packet(self, packet: Packet, now: float) -> tuple[list[Message], bool]:
        """Return the messages that are not outdated, and whether an own packet was lost."""
        if self._incarnation not in (None, packet.incarnation):
            self._forget_peer()
        self._incarnation, self.heard_at = packet.incarnation, now
        if packet.is_probe:
            self._answer, self.needs_packet = (packet.sequence, not packet.is_overtaking), True
        if packet.answered or packet.acknowledged:
            self.asked_at = math.inf
        for sequence in packet.acknowledged:
            if self._unacknowledged.pop(sequence, None) and sequence == self._vector_sequence:
                self.vector_delivered_at = now
        has_loss = packet.is_ordered and self.discard_packets(packet.answered)
        if not self._unacknowledged:
            self.retry_at = math.inf
        if self._is_newest(Packet, packet.sequence):
            self.head, self.committed_index = packet.head, packet.committed_index
        messages = [
            message
            for message in packet.messages
            if type(message) not in _ORDERED_TYPES
            or self._is_newest(type(message), packet.sequence)
        ]
        if any(type(message) is Submission for message in messages):
            # No entry will soon acknowledge a late push, and the next one waits for that.
            self.needs_packet |= packet.head != self._sent_head
            self.pushed_at = now
        return messages, has_loss

    def acknowledge_packet(self, sequence: int) -> None:
        self._received.append(sequence)
        self._acknowledgments.append(sequence)
        self.needs_packet |= len(self._acknowledgments) >= _REPEATED_ACKNOWLEDGMENT_COUNT

    def discard_packets(self, last_sequence: float = math.inf) -> bool:
        """Treat the unacknowledged packets up to one as lost, and return whether there was any."""
        sequences = [sequence for sequence in self._unacknowledged if sequence <= last_sequence]
        for sequence in sequences:
            for slot, key in self._unacknowledged.pop(sequence):
                # A message with a mask as its key has only what the previous key lacked.
                if self._keys.get(slot) == key or isinstance(key, frozenset):
                    self._keys.pop(slot, None)
        return bool(sequences)

    def create_packets(self, incarnation: int, head: EntryId, committed_index: int) -> list[Packet]:
        """Small messages share a packet, which a large one does not delay."""
        groups: list[list[tuple[Hashable, Message]]] = []
        byte_count = 0
        for item in self._outgoing:
            byte_count += item[1].vector_bytes
            if not groups or byte_count >= MIN_CHUNK_BYTES:
                groups.append([])
                byte_count = item[1].vector_bytes
            groups[-1].append(item)
        is_urgent = self.needs_probe or self.needs_packet
        if is_urgent and (not groups or groups[0][0][1].vector_bytes >= MIN_CHUNK_BYTES):
            groups.insert(0, [])
        packets = []
        for group in groups:
            self._sequence += 1
            messages = tuple(message for _, message in group)
            packets.append(Packet(incarnation, self._sequence, head, committed_index, messages))
            packets[-1].is_incidental = not self.is_needed
            if any(message.vector_bytes for message in messages):
                self._vector_sequence = self._sequence
            if group:
                keys = [(slot, self._keys.get(slot)) for slot, _ in group]
                self._unacknowledged[self._sequence] = keys
        if packets:
            first, self._sent_head = packets[0], head
            first.answered, first.is_ordered = self._answer
            first.acknowledged = tuple(self._received if first.answered else self._acknowledgments)
            first.is_probe = self.needs_probe
            self._outgoing, self._acknowledgments, self._answer = [], [], (0, False)
            self.needs_probe = self.needs_packet = False
        return packets

    def _is_newest(self, kind: type, sequence: int) -> bool:
        self._newest_sequences[kind] = max(sequence, self._newest_sequences.get(kind, 0))
        return self._newest_sequences[kind] == sequence

    def _forget_peer(self) -> None:
        self.state = UNKNOWN_STATE
        self.head, self.committed_index = EntryId(), 0
        self._keys: dict[Hashable, Hashable] = {}
        self._unacknowledged: dict[int, list[tuple[Hashable, Hashable]]] = {}
        self._newest_sequences: dict[type, int] = {}
        self._received: deque[int] = deque(maxlen=_REPEATED_ACKNOWLEDGMENT_COUNT)
        self._acknowledgments = []
        self._answer = (0, False)


class LinkTable:
    """All links that have ever been used, so that a failed peer is remembered across terms.

    The dictionaries are ordered sets, which keep a simulation deterministic.

    Attributes:
        timeout_seconds: The silence after which a link counts as broken.
        live_links: Those that were needed, and on which a packet has arrived, within the timeout.
        due_links: Those for which the roles must repeat their offers.
        create_key: Returns a key that no offer has had.
    """

    def __init__(self, incarnation: int, timeout_seconds: float) -> None:
        self._incarnation = incarnation
        self.timeout_seconds = timeout_seconds
        self._links: dict[tuple[int, bool], Link] = {}
        self.live_links: dict[Link, None] = {}
        self.due_links: dict[Link, None] = {}
        self.deadline = math.inf
        self.failure_count = 0
        self.create_key = count().__next__

    def get_link(self, peer: int, *, is_dialed: bool = True) -> Link:
        if (link := self._links.get((peer, is_dialed))) is None:
            link = self._links[peer, is_dialed] = Link(peer, is_dialed)
        return link

    def is_responsive(self, peer: int, now: float) -> bool:
        """Return whether `peer` answers this worker's dials, or has not been tried."""
        link = self._links.get((peer, True))
        return link is None or now < link.asked_at + self.timeout_seconds

    def mark_due(self, links: Iterable[Link]) -> None:
        self.due_links.update(dict.fromkeys(links))

    def send_message(self, link: Link, slot: Hashable, key: Hashable, message: Message) -> None:
        if link.get_key(slot) != key:
            link.offer_message(slot, key, message)
            self.due_links[link] = None

    def request_probe(self, link: Link) -> None:
        link.needs_probe = link.is_needed = True
        self.due_links[link] = None

    def record_packet(self, link: Link, packet: Packet, now: float) -> None:
        if not link.is_dialed and link not in self.live_links:
            link.asked_at = math.inf
        if link.is_needed or not packet.is_incidental:
            link.needed_at = now
        if now < link.needed_at + self.timeout_seconds:
            self.live_links[link] = None
        self.due_links[link] = None

    def receive_partial_packet(self, link: Link, now: float) -> None:
        """The peer's probes and answers may be queued behind that packet, so it counts as one."""
        link.heard_at = link.receiving_at = link.needed_at = now
        link.asked_at = max(link.asked_at, now)

    def check_links(self, kept_links: Iterable[Link], silent_since: float, now: float) -> None:
        """Expire silent links, probe those in use, and answer the sender of a large packet."""
        for link in list(self.live_links):
            link.is_needed = False
            if now >= min(link.heard_at, link.needed_at) + self.timeout_seconds:
                del self.live_links[link]
            elif link.receiving_at > link.sent_at:
                link.acknowledge_packet(0)
                link.needs_packet, self.due_links[link] = True, None
        for link in kept_links:
            link.is_needed = True
            if min(link.heard_at, link.sent_at) <= silent_since or link.asked_at < math.inf:
                self.request_probe(link)

    def close_link(self, link: Link) -> None:
        """A connection that had worked is dialed again. A dead process refuses that at once."""
        link.asked_at = math.inf if link in self.live_links else -math.inf
        link.retry_at = math.inf
        self.live_links.pop(link, None)
        link.discard_packets()
        self.failure_count += 1

    def probe_unacknowledged_links(self, now: float) -> None:
        if now >= self.deadline:
            for link in self.live_links:
                if now >= link.retry_at:
                    link.needs_probe, self.due_links[link] = True, None
            times = (link.retry_at for link in self.live_links if link.retry_at > now)
            self.deadline = min(times, default=math.inf)

    def flush_links(
        self, head: EntryId, committed_index: int, retry_seconds: float, now: float
    ) -> Iterator[Send]:
        # Encrypting a large message would delay the small ones on other links.
        links, self.due_links = sorted(self.due_links, key=Link.has_large_message), {}
        for link in links:
            for packet in link.create_packets(self._incarnation, head, committed_index):
                packet.is_probe |= link.is_dialed and link not in self.live_links
                link.sent_at = now
                if link.is_needed:
                    link.needed_at = now
                if packet.is_probe:
                    link.asked_at = min(link.asked_at, now)
                if packet.messages:
                    is_used = link.is_needed or link.state.is_pulling
                    link.retry_seconds = retry_seconds if is_used else self.timeout_seconds / 2
                    link.retry_at = min(link.retry_at, now + link.retry_seconds)
                yield Send(link.peer, link.is_dialed, packet)
            if link.retry_at <= now:
                link.retry_seconds = min(2 * link.retry_seconds, self.timeout_seconds / 2)
                link.retry_at = now + link.retry_seconds
            self.deadline = min(self.deadline, link.retry_at)
