"""Resolves a push whose link is broken while both workers are alive.

The sender's query travels through other workers. The receiver answers with its receipt. If it has
not applied the push, it first logs a refusal, so a copy that arrives later is a duplicate. The
sender then takes the refused mass back, and it leaves by another link.
"""

from msgspec.structs import replace

from gradmesh.kernels.hashing import MASK_64
from gradmesh.protocol.context import WorkerContext
from gradmesh.protocol.messages import Notice, Push, Receipt
from gradmesh.protocol.relay import MAX_HOPS, Relay


class StrandedPushResolver:
    def __init__(self, context: WorkerContext) -> None:
        self._context = context
        self._notice_count = 0
        self._waiting_since: dict[tuple[int, int], float] = {}
        self._unanswered_peers: set[int] = set()
        self.relay = Relay()

    def send_queries(self, now: float) -> None:
        """Ask about each push that has waited for a liveness timeout on a link without replies."""
        context = self._context
        timeout = context.limits.liveness_seconds
        self.relay.expire(now, timeout)
        pushes = context.delivery.durable.pushes
        keys = [(peer, push.sequence) for peer, push in pushes.items()]
        self._waiting_since = {key: self._waiting_since.get(key, now) for key in keys}
        for (peer, sequence), since in self._waiting_since.items():
            is_peer_live = now - context.heartbeats.updated_at[peer] < timeout
            is_broken = not context.neighborhood.is_established(peer, now)
            if is_peer_live and is_broken and now - since > timeout:
                self._waiting_since[peer, sequence] = now
                self._send_notice(peer, replace(pushes[peer], share=b""), now)

    def receive_notice(self, notice: Notice, now: float) -> None:
        context, delivery = self._context, self._context.delivery
        if notice.target != context.index:
            self.relay.add(notice, now)
            return
        if (
            context.commits.published is None
            or notice.origin not in context.membership.members
            or notice.target_incarnation != context.state.incarnation
            or not self.relay.add(replace(notice, remaining_hops=0), now)
        ):
            return
        delivery.identify_peer(notice.origin, notice.origin_incarnation)
        if notice.origin_incarnation != delivery.get_incarnation(notice.origin):
            return
        if isinstance(notice.body, Receipt):
            delivery.receive_receipt(notice.origin, notice.body)
        else:
            delivery.receive_push(notice.origin, notice.body)
            self._unanswered_peers.add(notice.origin)
            self.send_answers(now)

    def send_answers(self, now: float) -> None:
        """Answer the queries whose receipts have become durable."""
        delivery = self._context.delivery
        for peer in sorted(self._unanswered_peers):
            receipt = delivery.get_receipt(peer)
            if receipt == delivery.durable.receipts.get(peer, Receipt()):
                self._unanswered_peers.remove(peer)
                self._send_notice(peer, receipt, now)

    def _send_notice(self, target: int, body: Push | Receipt, now: float) -> None:
        context = self._context
        self._notice_count += 1
        notice = Notice(
            (context.nonce + self._notice_count) & MASK_64,
            MAX_HOPS,
            context.index,
            context.state.incarnation,
            target,
            context.delivery.get_incarnation(target),
            body,
        )
        self.relay.add(notice, now)
