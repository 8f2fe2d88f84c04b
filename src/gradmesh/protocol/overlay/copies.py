"""Moves large vectors ahead of the messages that use them, and by shorter paths.

A message is *detached*: it has only the digests of its vectors. The receiver holds it until it has
copies of them, from any neighbor or from its own computation. It requests a missing one from the
sender, which retains it. So a copy is only an optimization, and needs no trust.
"""

import math
from collections.abc import Callable, Hashable, Iterator
from dataclasses import dataclass, field
from typing import NamedTuple

from msgspec.structs import replace

from gradmesh.protocol.overlay.links import Link, LinkTable
from gradmesh.protocol.overlay.stripes import StripeExchange
from gradmesh.protocol.wire.entries import Entry, EntryId
from gradmesh.protocol.wire.messages import Entries, Message, ProposalInput, VectorCopy
from gradmesh.protocol.wire.vectors import Vector

# A partial sum, the complete one and a total.
_COPIES_PER_LINK = 3
# A peer that keeps up has acknowledged the previous copy, with its head at that time.
_MAX_REPORTED_LAG = 2


@dataclass(slots=True)
class _HeldMessage:
    """`request_at` is when it stops waiting for the copies that other workers have announced."""

    message: Entries | ProposalInput
    digests: list[bytes]
    head: EntryId
    request_at: float


class _Selection(NamedTuple):
    head: EntryId
    selected: tuple[int, ...]
    request_at: float


@dataclass(slots=True)
class _Peer:
    """What one link has sent, and what it may request.

    Attributes:
        copies: Its latest, by digest, including those that it has only announced.
        retained: The vectors of the detached message in each slot.
        sent_digests: Those of the copies that have a slot.
        is_overdue: Whether an announced copy has timed out, and none has arrived since.
        closing: The inputs with which it has closed its latest round, as the leader.
    """

    held: dict[Hashable, _HeldMessage] = field(default_factory=dict)
    copies: dict[bytes, VectorCopy] = field(default_factory=dict)
    missing: tuple[bytes, ...] = ()
    retained: dict[Hashable, dict[bytes, Vector]] = field(default_factory=dict)
    sent_digests: dict[bytes, int] = field(default_factory=dict)
    is_overdue: bool = False
    closing: _Selection | None = None

    def iterate_required_messages(self, head: EntryId) -> Iterator[tuple[_HeldMessage, float]]:
        """Yield each with its `request_at`. An input is required once the leader selects it.

        Those of a later round than that after `head` would delay the entries of a late co-signer.
        """
        closing = self.closing if self.closing and self.closing.head.index <= head.index else None
        for slot, item in self.held.items():
            if isinstance(item.message, Entries):
                yield item, item.request_at
            elif closing and closing.head == item.head and slot in closing.selected:
                yield item, max(item.request_at, closing.request_at)


class VectorExchange:
    """Its state for a round is discarded with the round's next entry.

    Attributes:
        stripes: Has the probable vector of the next entry, which spreads before that is certified.
    """

    def __init__(self, links: LinkTable, head: EntryId, stripes: StripeExchange) -> None:
        self._links = links
        self._head = head
        self._peers: dict[Link, _Peer] = {}
        self._own: dict[bytes, VectorCopy] = {}
        self._request_at = math.inf
        self.stripes = stripes

    @property
    def deadline(self) -> float:
        """The time at which `update_requests` must be called again."""
        return min(self._request_at, self.stripes.deadline)

    def start_round(self, head: EntryId) -> None:
        self._head = head
        self._own = {key: copy for key, copy in self._own.items() if copy.index >= head.index}
        for link, peer in list(self._peers.items()):
            peer.held = {key: item for key, item in peer.held.items() if item.head >= head}
            peer.closing = peer.closing if peer.closing and peer.closing.head >= head else None
            peer.copies = {k: copy for k, copy in peer.copies.items() if copy.index >= head.index}
            for slot in list(peer.retained):
                if slot != "entries" or link not in self._links.live_links:
                    del peer.retained[slot]
                    link.discard_slot(slot)
            for digest, index in list(peer.sent_digests.items()):
                # The new entry is offered next, without its vector if that has a slot.
                if index + 1 < head.index and digest not in peer.retained.get("entries", ()):
                    del peer.sent_digests[digest]
                    link.discard_slot(digest)
            if peer == _Peer():
                del self._peers[link]

    def add_vector(self, vector: Vector, round_offset: int = 0) -> None:
        """Keep an own result for this round, or for the next one."""
        self._own[vector.digest] = VectorCopy(
            vector.digest, self._head.index + round_offset, vector
        )

    def expect_vector(self, digest: bytes) -> None:
        """Announce a call of `add_vector`."""
        self._own.setdefault(digest, VectorCopy(digest, self._head.index))

    def set_total(self, vector: Vector | None) -> None:
        if vector:
            self.add_vector(vector)
            self.stripes.set_total(vector, self._head.index)

    def offer_total(self, link: Link, *, has_stripes: bool) -> None:
        """Stripes would cost a child in another site a round trip each, so it gets all at once."""
        total = self.stripes.total
        if total and has_stripes and total.is_large:
            self.stripes.offer_stripes(link, is_initiator=True)
        elif total and total.vector and total.index == self._head.index == link.head.index:
            self.offer_copy(link, total.vector, is_total=True)

    def offer_copy(self, link: Link, vector: Vector, *, is_total: bool = False) -> None:
        """The announcement overtakes the copy, so the receiver knows that it need not ask."""
        if link.get_key(digest := vector.digest) is None:
            index = self._get_peer(link).sent_digests[digest] = self._head.index
            link.offer_message("announcement", self._links.create_key(), VectorCopy(digest, index))
            link.offer_message(digest, True, VectorCopy(digest, index, vector, is_total))

    def offer_input(self, link: Link, vector: Vector) -> None:
        """A co-signer that lags gets none, so copies cannot accumulate on a narrow link."""
        if link.head.index >= self._head.index - _MAX_REPORTED_LAG:
            self.offer_copy(link, vector)

    def has_offered(self, link: Link, vector: Vector) -> bool:
        return link.get_key(vector.digest) is not None or self.stripes.has_offered(link, vector)

    def offer_detached(
        self, link: Link, slot: Hashable, key: Hashable, message: Entries | ProposalInput
    ) -> None:
        def detach_vector(vector: Vector) -> Vector:
            vectors[vector.digest] = vector
            return Vector(b"", reference=vector.digest)

        if link.get_key(slot) != key:
            vectors = self._get_peer(link).retained[slot] = {}
            link.offer_message(slot, key, _map_vectors(message, detach_vector))

    def answer_requests(self, link: Link) -> None:
        for digest in link.state.missing_vectors:
            for vectors in self._get_peer(link).retained.values():
                if vector := vectors.get(digest):
                    if link.has_delivered(digest, True):
                        # The receiver has discarded that copy.
                        link.discard_slot(digest)
                    self.offer_copy(link, vector)

    def receive_copy(self, link: Link, copy: VectorCopy, parent: Link | None) -> None:
        if copy.vector and copy.vector.digest != copy.digest:
            raise ValueError(f"a copy of a vector does not have the digest {copy.digest.hex()}")
        peer = self._get_peer(link)
        link.needs_packet |= bool(copy.vector) and link is not parent
        peer.is_overdue &= not (copy.vector and copy.digest in peer.copies)
        if copy.vector or copy.digest not in peer.copies:
            peer.copies[copy.digest] = copy
        held_digests = self._list_held_digests()
        for digest in [key for key in peer.copies if key not in held_digests][:-_COPIES_PER_LINK]:
            del peer.copies[digest]
        if copy.vector and copy.is_total and link is parent and copy.index == self._head.index:
            self.stripes.set_total(copy.vector, copy.index)

    def hold_message(self, link: Link, message: Message, request_at: float) -> bool:
        """Return False if `message` is not detached."""

        def record_digest(vector: Vector) -> Vector:
            digests.extend(filter(None, [vector.reference]))
            return vector

        digests: list[bytes] = []
        if isinstance(message, ProposalInput):
            slot, head = message.ordinal, message.head
            if message.selected:
                peer = self._get_peer(link)
                if not (peer.closing and peer.closing.head > head):
                    peer.closing = _Selection(head, message.selected, request_at)
        elif isinstance(message, Entries) and len(message.entries) == 1:
            slot, head = -1, message.entries[0].header.parent
        else:
            return False
        _map_vectors(message, record_digest)
        if digests and head >= self._head:
            held = self._get_peer(link).held
            # A delayed message must not displace a later one, which is not sent again.
            if slot not in held or head >= held[slot].head:
                held[slot] = _HeldMessage(message, digests, head, request_at)
        return bool(digests)

    def iterate_ready_messages(self) -> Iterator[tuple[Link, Message, Callable[[], object]]]:
        """Yield each with its vectors, and a function that ends the repetition of that."""
        held = [(k, p, s, item) for k, p in self._peers.items() for s, item in p.held.items()]
        vectors = self._collect_vectors() if held else {}
        for link, peer, slot, item in held:
            if peer.held.get(slot) is item and all(map(vectors.__contains__, item.digests)):
                message = _map_vectors(item.message, lambda v: vectors.get(v.reference, v))
                yield link, message, lambda p=peer, s=slot: p.held.pop(s, None)  # type: ignore[misc]

    def update_requests(self, parent: Link | None, now: float) -> None:
        self.stripes.poll(parent, self._head.index, now)
        self._request_at = math.inf
        if not any(peer.held or peer.missing for peer in self._peers.values()):
            return
        vectors, live_links = self._collect_vectors(), self._links.live_links
        senders = [p for k, p in self._peers.items() if k in live_links and not p.is_overdue]
        announced = {key for sender in senders for key in sender.copies}
        announced.update(self._own)
        for link, peer in self._peers.items():
            missing: dict[bytes, None] = {}
            for item, request_at in peer.iterate_required_messages(self._head):
                for digest in (key for key in item.digests if key not in vectors):
                    if self.stripes.is_fetching(link, digest):
                        continue
                    if now >= request_at or digest not in announced:
                        missing[digest] = None
                        for sender in senders:
                            sender.is_overdue |= digest in sender.copies
                    else:
                        self._request_at = min(self._request_at, request_at)
            if peer.missing != tuple(missing):
                peer.missing = tuple(missing)
                self._links.mark_due([link])

    def list_missing_vectors(self, link: Link) -> tuple[bytes, ...]:
        return self._peers[link].missing if link in self._peers else ()

    def _get_peer(self, link: Link) -> _Peer:
        return self._peers.get(link) or self._peers.setdefault(link, _Peer())

    def _list_held_digests(self) -> set[bytes]:
        items = (item for peer in self._peers.values() for item in peer.held.values())
        return {digest for item in items for digest in item.digests}

    def _collect_vectors(self) -> dict[bytes, Vector]:
        groups = self._own, *(peer.copies for peer in self._peers.values())
        vectors = {k: copy.vector for group in groups for k, copy in group.items() if copy.vector}
        if total := self.stripes.total and self.stripes.total.vector:
            vectors[total.digest] = total
        return vectors


def _map_vectors(
    message: Entries | ProposalInput, convert: Callable[[Vector], Vector]
) -> Entries | ProposalInput:
    if isinstance(message, Entries):
        entries = (Entry(e.signed, e.vector and convert(e.vector)) for e in message.entries)
        return replace(message, entries=tuple(entries))
    push, average = message.push, message.push.average
    average = average and replace(average, vector=convert(average.vector))
    push = replace(push, vector=push.vector and convert(push.vector), average=average)
    return replace(message, push=push)
