"""Resolves a push whose link is broken while both workers are alive.

The sender's query travels through other workers. The receiver answers with its receipt. If it has
not applied the push, it first logs a refusal, so a copy that arrives later is a duplicate. The
sender then takes the refused mass back, and it leaves by another link.

The same notices tell a worker that a peer has logged an incarnation or a commit that it has lost.
"""

import math

import numpy as np
from msgspec.msgpack import encode
from msgspec.structs import replace

from gradmesh.gossip.admission import GenerationGate
from gradmesh.gossip.context import WorkerContext
from gradmesh.gossip.messages import CommitStamp, Notice, ProtocolViolationError, Push, Receipt
from gradmesh.gossip.relay import Relay
from gradmesh.gossip.settlement import find_lost_commits
from gradmesh.protocol import SIGNATURE_SIZE

_SIGNATURE_DOMAIN = "notice"
# A notice identifier is the commit index, followed by a count, so it grows across restarts.
_NOTICE_COUNT_BITS = 24


class StrandedPushResolver:
    """Sends, relays and answers notices."""

    def __init__(self, context: WorkerContext, generation_gate: GenerationGate) -> None:
        self._context = context
        self._generation_gate = generation_gate
        self._notice_id = 0
        self._waiting_since: dict[tuple[int, int], float] = {}
        self._unanswered_peers: set[int] = set()
        self._evidence_sent_at: dict[int, float] = {}
        self.relay = Relay()

    def reconcile_incarnations(self, now: float) -> None:
        """Close links to replaced incarnations, and tell workers that use a replaced one."""
        context, table = self._context, self._context.heartbeats
        timeout = context.limits.liveness_seconds
        gossiped = table.rows["incarnation"].tolist()
        for peer, incarnation in list(context.state.ledger.accounts.incarnations.items()):
            if gossiped[peer] == incarnation or peer not in context.membership.members:
                continue
            if not table.verify_rows(np.array([peer]), now):
                return
            context.delivery.identify_peer(peer, gossiped[peer])
            if gossiped[peer] < incarnation and now - table.updated_at[peer] < timeout:
                self._send_evidence(peer, Receipt(), now)

    def send_lost_commits(self, now: float) -> None:
        """Show each live worker with an old disk the stamp of a commit that it has lost."""
        context = self._context
        for peer, stamp in find_lost_commits(context).items():
            is_live = now - context.heartbeats.updated_at[peer] < context.limits.liveness_seconds
            if is_live and not context.is_excluded(peer):
                self._send_evidence(peer, stamp, now)

    def send_queries(self, now: float) -> None:
        """Ask about each push that has waited for a liveness timeout on a link without replies."""
        context = self._context
        timeout = context.limits.liveness_seconds
        self.relay.expire_notices(now, timeout)
        pushes = context.delivery.durable.pushes
        keys = [(peer, push.sequence) for peer, push in pushes.items()]
        self._waiting_since = {key: self._waiting_since.get(key, now) for key in keys}
        for (peer, sequence), since in self._waiting_since.items():
            is_peer_live = now - context.heartbeats.updated_at[peer] < timeout
            is_broken = not context.neighborhood.is_established(peer, now)
            if is_peer_live and is_broken and now - since > timeout:
                self._waiting_since[peer, sequence] = now
                self._send_notice(peer, replace(pushes[peer], share=b""), now)

    def receive_notices(self, notices: list[Notice], now: float) -> list[Notice]:
        """Relay or apply `notices`, and return those for another incarnation of this worker."""
        context, misaddressed = self._context, []
        for notice in notices:
            is_own = notice.target == context.index
            if (
                notice.origin not in context.membership.members
                or (is_own and context.commits.published is None)
                or not self.relay.is_acceptable(notice)
            ):
                continue
            self._verify_notice(notice)
            self.relay.add_notice(notice, now, is_forwarded=not is_own)
            if is_own and notice.target_incarnation != context.state.incarnation:
                misaddressed.append(notice)
            elif is_own:
                try:
                    self._apply_notice(notice, now)
                except ProtocolViolationError as error:
                    context.report_liar(notice.origin, str(error))
        return misaddressed

    def send_answers(self, now: float) -> None:
        """Answer the queries whose receipts have become durable."""
        delivery = self._context.delivery
        for peer in sorted(self._unanswered_peers):
            if delivery.is_receipt_durable(peer):
                self._unanswered_peers.remove(peer)
                self._send_evidence(peer, delivery.get_receipt(peer), now)

    def _verify_notice(self, notice: Notice) -> None:
        if isinstance(notice.body, Push) and not _is_query(notice.body):
            raise ProtocolViolationError("it relayed a query that is too large")
        data, signer = encode(replace(notice, signature=b"")), self._context.signer
        if not signer.verify(notice.origin, _SIGNATURE_DOMAIN, data, notice.signature):
            raise ProtocolViolationError("it relayed a notice with an invalid signature")

    def _apply_notice(self, notice: Notice, now: float) -> None:
        delivery, origin, body = self._context.delivery, notice.origin, notice.body
        delivery.identify_peer(origin, notice.origin_incarnation)
        if notice.origin_incarnation != delivery.get_incarnation(origin):
            return
        if isinstance(body, CommitStamp):
            delivery.check_stamp(origin, body)
            return
        if not self._generation_gate.admit_transfer(origin, body, now):
            return
        if isinstance(body, Receipt):
            delivery.receive_receipt(origin, body)
        else:
            delivery.receive_push(origin, body)
            self._unanswered_peers.add(origin)
            self.send_answers(now)

    def _send_evidence(self, peer: int, body: Receipt | CommitStamp, now: float) -> None:
        # One peer must not use up this worker's quota at the relays.
        interval = self._context.limits.liveness_seconds / 2
        if now - self._evidence_sent_at.get(peer, -math.inf) >= interval:
            self._evidence_sent_at[peer] = now
            self._send_notice(peer, body, now)

    def _send_notice(self, target: int, body: Push | Receipt | CommitStamp, now: float) -> None:
        context, published = self._context, self._context.commits.published
        if published is None:
            return
        first_id = published.progress.commit_index << _NOTICE_COUNT_BITS
        self._notice_id = max(self._notice_id + 1, first_id)
        notice = Notice(
            self._notice_id,
            b"",
            context.index,
            context.state.incarnation,
            target,
            context.delivery.get_incarnation(target),
            body,
        )
        if self.relay.is_acceptable(notice):
            signature = context.signer.sign(_SIGNATURE_DOMAIN, encode(notice))
            self.relay.add_notice(replace(notice, signature=signature), now)


def _is_query(push: Push) -> bool:
    return not push.share and len(push.generation.signature) <= SIGNATURE_SIZE
