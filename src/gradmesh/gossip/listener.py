"""The listener's side of a link: it applies pushes, and replies with receipts and models.

A push is acknowledged after the receiver's next commit. If that is imminent, the request is held
until then, which saves a message and returns a newer model.
"""

from gradmesh.arrays import Buffer
from gradmesh.gossip.context import WorkerContext
from gradmesh.gossip.control import ControlPlane
from gradmesh.gossip.influence.guard import InfluenceGuard
from gradmesh.gossip.messages import Receipt, Reply, Request
from gradmesh.gossip.pulls import PullCodec


class Listener:
    """Holds at most one request for each peer."""

    def __init__(
        self, context: WorkerContext, control: ControlPlane, guard: InfluenceGuard, pulls: PullCodec
    ) -> None:
        self._context = context
        self._control = control
        self._guard = guard
        self._pulls = pulls
        # Each held request, with the time of its arrival.
        self._held_requests: dict[int, tuple[Request, float]] = {}

    def handle_request(self, peer: int, request: Request, now: float, *, may_hold: bool) -> None:
        """Apply the push and reply. With `may_hold`, the reply to a new push is held."""
        context, header = self._context, request.header
        is_valid = self._control.receive_header(
            peer, header, now, is_two_way=request.is_established
        )
        replacements, gate = self._control.replacements, self._control.generation_gate
        deferred_sequence, is_receipt_due = 0, False
        if request.push and is_valid and gate.admit_transfer(peer, request.push, now):
            context.delivery.receive_push(peer, request.push, self._select_fraction)
            is_receipt_due = not context.delivery.is_receipt_durable(peer)
        elif request.push and is_valid:
            # The sender repeats the push after its next request, instead of at once.
            deferred_sequence = request.push.sequence
        if request.model and replacements.is_model_requested(peer, header):
            context.mixer.add_model(peer, header, request.model)
        # A large model's pull is slow, and its `exponents` may be malformed.
        is_small = request.exponents is None and not context.commits.is_compressed
        if is_receipt_due and may_hold and is_small:
            self._held_requests[peer] = request, now
        else:
            self._send_reply(peer, request, now, deferred_sequence)

    def refuse_request(self, peer: int, request: Request) -> None:
        """Reply with only the amendments, because one of the two workers is not a member."""
        header = self._control.create_header(peer)
        self._context.send_message(peer, Reply(header, request.request_id))

    def send_receipts(self, receipts: dict[int, Receipt], now: float) -> None:
        """Acknowledge the pushes whose receipts have become durable."""
        for peer, receipt in receipts.items():
            if peer in self._held_requests:
                self.answer_held_request(peer, now)
            else:
                header = self._control.create_header(peer)
                self._context.send_message(peer, Reply(header, 0, receipt=receipt))

    def answer_held_requests(self, now: float, min_seconds: float = 0.0) -> None:
        """Send the replies that have waited for `min_seconds`. Acknowledgements follow later."""
        for peer, (_, received_at) in list(self._held_requests.items()):
            if now - received_at >= min_seconds:
                self.answer_held_request(peer, now)

    def answer_held_request(self, peer: int, now: float) -> None:
        """Reply to the held request of `peer`, if it has one."""
        context, held = self._context, self._held_requests.pop(peer, None)
        if held and context.is_member and peer in context.membership.members:
            self._send_reply(peer, held[0], now)

    def _select_fraction(self, peer: int, share: Buffer) -> int:
        if self._context.is_awaiting_own_reset:
            return 0
        return self._guard.select_accepted_fraction(peer, share)

    def _send_reply(
        self, peer: int, request: Request, now: float, deferred_sequence: int = 0
    ) -> None:
        context, header = self._context, request.header
        reply = Reply(self._control.create_header(peer), request.request_id)
        self._control.add_tables(
            reply.header,
            peer,
            now,
            is_complete=header.incarnation == 0 and reply.header.incarnation != 0,
        )
        if published := context.commits.published:
            reply.received_sequence = (
                deferred_sequence or context.delivery.get_receipt(peer).sequence
            )
            reply.receipt = context.delivery.durable.receipts.get(peer)
            reply.needs_model = self._control.replacements.request_model(peer, header, now)
            if request.is_pull:
                self._pulls.encode_model(request, reply, published)
        context.send_message(peer, reply)
