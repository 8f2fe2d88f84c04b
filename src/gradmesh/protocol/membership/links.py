"""A worker's links: what each peer has, whether it answers, and what may have been lost.

The connection that a worker dials and the one that it accepts from the same peer are two links.
A link is open while its dialer keeps it or one end pulls from the other. Only open links are told
of changes; a closed one still answers what arrives on it. A *tunnel* is a link whose messages
other workers relay. It serves only co-signing, and does not expire.
"""

import math
from collections import deque
from collections.abc import Collection, Hashable

from gradmesh.protocol.exchange.spot_checks import InputRequest
from gradmesh.protocol.exchange.transcripts import Receipt
from gradmesh.protocol.exchange.versions import INITIAL_VERSION_ID
from gradmesh.protocol.messages import LinkState, Message

UNKNOWN_STATE = LinkState(term=-1)


class Link:
    """One end of a link.

    Attributes:
        state: What the peer last said.
        own_state: What this worker has to say, and `sent_state` what it last did.
        asked_at: The time of the oldest unanswered probe. It is -inf after a failed dial.
        vector_sequences: The messages with a push or a version that are not acknowledged.
        awaited_sequence: The latest message that must be repeated if it was lost.
        disconnection_count: The connections that have ended since `reset_disconnection_counts`.
        route: That of a tunnel's envelopes. It is empty for a link with its own connection.
    """

    def __init__(self, peer: int, is_dialed: bool) -> None:
        self.peer = peer
        self.is_dialed = is_dialed
        self.route: tuple[int, ...] = ()
        self.sent_receipt: tuple[bytes, bytes] | None = None
        self.sequence = self.acknowledged = self.awaited_sequence = 0
        self.heard_at = self.answered_at = -math.inf
        self.asked_at = self.retry_at = math.inf
        self.retry_seconds = 0.0
        self.needs_probe = self.needs_answer = False
        self.own_state: LinkState | None = None
        self.own_input_request: InputRequest | None = None
        self.disconnection_count = 0
        self._nonce: int | None = None
        self.forget_peer()

    def forget_peer(self) -> None:
        """The connection has ended, and its messages may have been lost."""
        self.disconnection_count += self._nonce is not None
        self._nonce = None
        self._newest_sequence = self.ordered_sequence = 0
        self.vector_sequences: deque[int] = deque()
        self._transfers: dict[str, tuple[Hashable, int]] = {}
        self.forget_state()

    def forget_state(self) -> None:
        """The peer is silent, but the connection may still deliver the messages in its queue."""
        self.state = UNKNOWN_STATE
        self.sent_state: LinkState | None = None
        self.version_id = INITIAL_VERSION_ID
        self.input_request: InputRequest | None = None
        self.receipt: Receipt | None = None
        self.push_receipt = self.held_push_sequence = 0

    def receive_message(self, message: Message, now: float) -> bool:
        """Take the fields other than the attachments. Return whether the peer's state changed."""
        if self._nonce not in (None, message.nonce):
            self.forget_peer()
        self._nonce, self.heard_at = message.nonce, now
        self.needs_answer |= message.is_probe
        if message.is_answer:
            self.answered_at, self.asked_at = now, math.inf
        if not message.is_overtaking:
            self.ordered_sequence = max(self.ordered_sequence, message.sequence)
        if message.sequence <= self._newest_sequence:
            return False
        self._newest_sequence = message.sequence
        self.acknowledged = min(message.acknowledged, self.sequence)
        while self.vector_sequences and self.vector_sequences[0] <= self.acknowledged:
            self.vector_sequences.popleft()
        self.version_id, self.push_receipt = message.version_id, message.push_receipt
        self.receipt, self.input_request = message.receipt, message.input_request
        if not message.state.subtree:
            self.held_push_sequence = 0
        has_changed, self.state = self.state != message.state, message.state
        return has_changed

    def find_transfer(self, kind: str) -> Hashable | None:
        """Return the key of the latest attachment of `kind`, while it may still be on its way."""
        key, sequence = self._transfers.get(kind, (None, 0))
        return key if sequence > self.acknowledged else None

    def start_transfer(self, kind: str, key: Hashable) -> bool:
        """Return whether the next message must attach `key`, which the peer is known to lack."""
        if self.find_transfer(kind) == key:
            return False
        self._transfers[kind] = key, self.sequence + 1
        return True


class LinkTable:
    """All links that have ever been used, so that a failed peer is remembered across terms.

    Attributes:
        timeout_seconds: The silence after which a link counts as broken.
        open_links: As of the last `update_open_links`.
        due_links: The links that may have something to send.
        receiving_links: Those on which a part of a message has arrived recently, with the time.
        has_transfer_backoff: Whether this worker is not awaited, because a transfer timed out.
    """

    def __init__(self, timeout_seconds: float) -> None:
        self.timeout_seconds = timeout_seconds
        self._links: dict[tuple[int, bool], Link] = {}
        self.tunnels: dict[tuple[int, bool], Link] = {}
        # These dictionaries are ordered sets, which keep a simulation deterministic.
        self.recent_links: dict[Link, None] = {}
        self.open_links: dict[Link, None] = {}
        self.due_links: dict[Link, None] = {}
        self.receiving_links: dict[Link, float] = {}
        self.has_transfer_backoff = False

    def get_link(self, peer: int, *, is_dialed: bool = True) -> Link:
        if (link := self._links.get((peer, is_dialed))) is None:
            link = self._links[peer, is_dialed] = Link(peer, is_dialed)
        return link

    def get_tunnel(self, peer: int, *, is_dialed: bool) -> Link:
        if (link := self.tunnels.get((peer, is_dialed))) is None:
            link = self.tunnels[peer, is_dialed] = Link(peer, is_dialed)
        return link

    def select_accepted_link(self, peer: int) -> Link:
        """Return the connection or the tunnel from `peer`, whichever it has used last."""
        link = self.get_link(peer, is_dialed=False)
        tunnel = self.tunnels.get((peer, False))
        return tunnel if tunnel and tunnel.heard_at > link.heard_at else link

    def is_responsive(self, peer: int, now: float) -> bool:
        """Return whether `peer` answers this worker's dials, or has not been tried."""
        link = self._links.get((peer, True))
        return link is None or now < link.asked_at + self.timeout_seconds

    def may_send_push(self) -> bool:
        """Only a recent push ends a backoff, so it must not share the uplink with earlier ones."""
        return not self.has_transfer_backoff or not any(
            link.find_transfer("push") for link in self.recent_links
        )

    def request_probe(self, link: Link) -> None:
        link.needs_probe = True
        self.due_links[link] = None

    def receive_partial_message(self, link: Link, now: float) -> None:
        """The peer's probes and answers may be queued behind that message, so it counts as one."""
        link.heard_at = self.receiving_links[link] = now
        link.asked_at = max(link.asked_at, now)

    def answer_partial_messages(self, now: float) -> None:
        """Tell each peer whose message is arriving that its link works."""
        for link, received_at in list(self.receiving_links.items()):
            if now < received_at + self.timeout_seconds:
                link.needs_answer, self.due_links[link] = True, None
            else:
                del self.receiving_links[link]

    def expire_links(self, now: float) -> None:
        """Stop relying on the state of each peer that has been silent for the timeout."""
        for link in [k for k in self.recent_links if now >= k.heard_at + self.timeout_seconds]:
            del self.recent_links[link]
            link.forget_state()

    def reset_disconnection_counts(self) -> None:
        for link in self.recent_links:
            link.disconnection_count = 0

    def close_link(self, link: Link) -> None:
        """A connection that had worked is dialed again. A dead process refuses that at once."""
        link.asked_at = math.inf if link in self.recent_links else -math.inf
        self.recent_links.pop(link, None)
        link.forget_peer()

    def update_open_links(self, used_links: Collection[Link]) -> None:
        """Make every link due that was open or is now, because its own state may have changed."""
        requested = (k for k in self.recent_links if k.state.is_kept or k.state.is_pulling)
        previous, self.open_links = self.open_links, dict.fromkeys((*used_links, *requested))
        for link in (*previous, *self.open_links):
            link.own_state, self.due_links[link] = None, None
