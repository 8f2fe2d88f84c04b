"""Carries a link between a co-signer and its leader along the push tree, if no dial connects them.

Relays forward each message without storing it. Its sender signs it, so they can only withhold,
delay or repeat it, which the link tolerates. The choice of co-signers does not depend on routes.
"""

from collections import deque

import msgspec
from msgspec.structs import replace

from gradmesh.protocol.membership.links import Link, LinkTable
from gradmesh.protocol.messages import Envelope, Message, decode_message
from gradmesh.protocol.signatures import Signer, compute_digest


class Tunnels:
    """One worker's part as a sender, a relay and a receiver.

    Attributes:
        queue: The envelopes to send, each with the link to its next hop.
    """

    def __init__(self, index: int, links: LinkTable, signer: Signer) -> None:
        self._index = index
        self._links = links
        self._signer = signer
        self.queue: deque[tuple[Link, Envelope]] = deque()

    def send_message(self, tunnel: Link, message: Message) -> None:
        envelope = Envelope(tunnel.route, tunnel.is_dialed, msgspec.msgpack.encode(message))
        signature = self._signer.sign("Envelope", _encode_content(envelope))
        self._forward_envelope(replace(envelope, signature=signature))

    def receive_envelope(
        self, link: Link, envelope: Envelope, term: int, now: float, *, is_overtaking: bool
    ) -> tuple[Link, Message] | None:
        """Return its tunnel and its message if it ends here. Raise ValueError if it is invalid."""
        hops = _list_hops(envelope)
        if self._index not in hops[1:] or len(set(hops)) < len(hops):
            raise ValueError(f"the route {hops} of an envelope has a cycle, or lacks this worker")
        if hops[hops.index(self._index) - 1] != link.peer or link.is_dialed == envelope.is_request:
            raise ValueError(f"an envelope did not arrive along its route {hops}")
        envelope = replace(envelope, is_overtaking=envelope.is_overtaking or is_overtaking)
        if hops[-1] != self._index:
            self._forward_envelope(envelope)
            return None
        content = _encode_content(envelope)
        if not self._signer.verify(hops[0], "Envelope", content, envelope.signature):
            raise ValueError(f"an envelope lacks the signature of worker {hops[0]}")
        message = replace(decode_message(envelope.payload), is_overtaking=envelope.is_overtaking)
        # A former relay could otherwise replace a current receipt with one that it has stored.
        if message.state.term != term:
            return None
        tunnel = self._links.get_tunnel(hops[0], is_dialed=link.is_dialed)
        if envelope.is_request or not tunnel.route:
            tunnel.route = envelope.route
        tunnel.receive_message(message, now)
        self._links.due_links[tunnel] = None
        return tunnel, message

    def _forward_envelope(self, envelope: Envelope) -> None:
        """A relay uses only connections that it has, so that a route cannot make it dial."""
        hops = _list_hops(envelope)
        peer = hops[hops.index(self._index) + 1]
        link = self._links.get_link(peer, is_dialed=envelope.is_request)
        if link in self._links.recent_links:
            self.queue.append((link, envelope))


def _list_hops(envelope: Envelope) -> tuple[int, ...]:
    return envelope.route if envelope.is_request else envelope.route[::-1]


def _encode_content(envelope: Envelope) -> bytes:
    digest = compute_digest(envelope.payload)
    return msgspec.msgpack.encode((envelope.route, envelope.is_request, digest))
