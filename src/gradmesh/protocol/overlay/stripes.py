"""Spreads a round's large total through a site, so that each worker sends about one copy of it.

A worker gets the digests of the total's stripes from its parent. It then requests one stripe at a
time from each neighbor that has some, and passes each on at once. A neighbor therefore needs no
trust, and a slow one serves fewer stripes. journal/striped-pulls.md
"""

import math
import random
import statistics
from collections import deque
from contextlib import suppress
from dataclasses import dataclass, field
from typing import NamedTuple, cast

from gradmesh.arrays import Buffer
from gradmesh.protocol.overlay.links import Link, LinkTable
from gradmesh.protocol.wire.masks import create_mask, decode_mask, encode_mask, list_indexes
from gradmesh.protocol.wire.messages import StripeState, VectorStripe
from gradmesh.protocol.wire.signatures import compute_digest
from gradmesh.protocol.wire.vectors import Vector, join_stripes, merge_stripe_digests

# A stripe is also requested from another neighbor after this multiple of the median duration.
_RETRY_FACTOR = 3
_DURATION_SAMPLE_COUNT = 16


class _Request(NamedTuple):
    ordinal: int
    time: float


@dataclass(slots=True)
class StripedTotal:
    """The probable vector of the entry after entry `index`. `vector` is None until it is complete.

    Attributes:
        serial: Differs for each instance, so that a stripe is sent again after it was discarded.
        requests: The unanswered one on each link.
    """

    index: int
    digests: tuple[bytes, ...]
    serial: int
    stripes: dict[int, Buffer] = field(default_factory=dict)
    vector: Vector | None = None
    requests: dict[Link, _Request] = field(default_factory=dict)

    @property
    def is_large(self) -> bool:
        return self.vector is None or self.vector.exceeds_one_stripe

    def is_named_by(self, state: StripeState) -> bool:
        return (state.index, state.digests) == (self.index, self.digests)


class StripeExchange:
    """It keeps one total, until the next round has one. No total exceeds `max_bytes`.

    Attributes:
        deadline: The time at which `poll` must be called again.
    """

    def __init__(self, links: LinkTable, max_bytes: int, seed: int) -> None:
        self._links = links
        self._max_bytes = max_bytes
        self._random = random.Random(seed)
        self._states: dict[Link, StripeState] = {}
        self._adopted: tuple[int, tuple[bytes, ...]] | None = None
        self._durations: deque[float] = deque(maxlen=_DURATION_SAMPLE_COUNT)
        self.total: StripedTotal | None = None
        self.deadline = math.inf

    def set_total(self, vector: Vector, index: int) -> None:
        if self.total and self.total.index > index:
            return
        total = self._select_total(index, vector.stripe_digests)
        if not total.vector:
            total.vector, total.stripes = vector, dict(enumerate(vector.list_stripes()))
            self._links.mark_due(self._links.live_links)

    def has_offered(self, link: Link, vector: Vector) -> bool:
        sent = cast(StripeState | None, link.get_key("stripes"))
        return sent is not None and sent.digests == vector.stripe_digests

    def is_fetching(self, link: Link, digest: bytes) -> bool:
        """Return whether `link` will provide the stripes that the vector with `digest` lacks."""
        total = self.total
        if not (total and len(total.stripes) < len(total.digests) and self._find_state(link)):
            return False
        return digest == merge_stripe_digests(total.digests)

    def receive_message(self, link: Link, message: StripeState | VectorStripe, now: float) -> None:
        if isinstance(message, StripeState):
            self._states[link] = message
        elif (total := self.total) and message.serial == total.serial:
            self._receive_stripe(link, total, message, now)

    def poll(self, parent: Link | None, head_index: int, now: float) -> None:
        self.deadline = math.inf
        state = self._states.get(parent) if parent else None
        if state and state.index == head_index and self._adopted != (head_index, state.digests):
            self._adopted = head_index, state.digests
            self._select_total(*self._adopted)
        if (total := self.total) and len(total.stripes) < len(total.digests):
            self._request_stripes(total, now)

    def offer_stripes(self, link: Link, *, is_initiator: bool) -> None:
        """Without `is_initiator`, only answer the neighbor, so that an unused link expires."""
        total, state = self.total, self._find_state(link)
        if not (total and (state or (is_initiator and total.is_large))):
            return
        held_mask, request = create_mask(total.stripes), total.requests.get(link)
        requested = request.ordinal if request else None
        sent = cast(StripeState | None, link.get_key("stripes"))
        known_mask = decode_mask(sent.held if sent else b"") | decode_mask(
            state.held if state else b""
        )
        is_current = sent and sent.serial == total.serial and requested in (None, sent.requested)
        if not is_current or held_mask & ~known_mask:
            sent = StripeState(
                total.index, total.digests, total.serial, encode_mask(held_mask), requested
            )
            link.offer_message("stripes", sent, sent)
        if state and (ordinal := state.requested) in total.stripes:
            stripe = VectorStripe(state.serial, ordinal, total.stripes[ordinal])
            link.offer_message("vector stripe", (state.serial, ordinal), stripe)

    def _select_total(self, index: int, digests: tuple[bytes, ...]) -> StripedTotal:
        if not self.total or (self.total.index, self.total.digests) != (index, digests):
            self.total = StripedTotal(index, digests, self._links.create_key())
            self._links.mark_due(self._links.live_links)
        return self.total

    def _find_state(self, link: Link) -> StripeState | None:
        state = self._states.get(link)
        return state if state and self.total and self.total.is_named_by(state) else None

    def _receive_stripe(
        self, link: Link, total: StripedTotal, stripe: VectorStripe, now: float
    ) -> None:
        request = total.requests.get(link)
        if not request or request.ordinal != stripe.ordinal:
            return
        if compute_digest(stripe.data) != total.digests[stripe.ordinal]:
            raise ValueError(f"stripe {stripe.ordinal} of a total does not have its digest")
        del total.requests[link]
        self._durations.append(now - request.time)
        if stripe.ordinal in total.stripes:
            return
        if sum(map(len, (stripe.data, *total.stripes.values()))) > self._max_bytes:
            raise ValueError(f"the stripes of a total exceed {self._max_bytes} bytes")
        total.stripes[stripe.ordinal] = stripe.data
        self._links.mark_due(self._links.live_links)
        if len(total.stripes) == len(total.digests):
            # Only the parent is responsible for the list. No entry names a malformed vector.
            with suppress(ValueError):
                stripes = [total.stripes[ordinal] for ordinal in sorted(total.stripes)]
                self.set_total(join_stripes(stripes, total.digests), total.index)

    def _request_stripes(self, total: StripedTotal, now: float) -> None:
        """Take the rarest stripe, and leave to complete neighbors those that only they have."""
        missing_mask = (1 << len(total.digests)) - 1 & ~create_mask(total.stripes)
        states = ((link, self._find_state(link)) for link in self._links.live_links)
        masks = {link: decode_mask(state.held) & missing_mask for link, state in states if state}
        timeout = _RETRY_FACTOR * statistics.median(
            self._durations or [self._links.timeout_seconds / _DURATION_SAMPLE_COUNT]
        )
        pending = [r for k, r in total.requests.items() if k in masks and now < r.time + timeout]
        for link in sorted(masks, key=lambda link: masks[link].bit_count()):
            ordinals = list_indexes(masks[link] & ~create_mask(r.ordinal for r in pending))
            if ordinals and link not in total.requests:
                self._random.shuffle(ordinals)
                ordinal = min(ordinals, key=lambda i: sum(m >> i & 1 for m in masks.values()))
                pending.append(total.requests.setdefault(link, _Request(ordinal, now)))
                self._links.mark_due([link])
        self.deadline = min((request.time + timeout for request in pending), default=math.inf)
