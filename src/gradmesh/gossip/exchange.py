"""The dialer's side of a link: requests with pulls and pushes, and the replies to them.

There is no retransmission timer for large payloads. A small request asks first, and the reply shows
whether an earlier push or pull on the same link was lost.
"""

from gradmesh.arrays import view_bytes
from gradmesh.gossip.context import WorkerContext
from gradmesh.gossip.control import ControlPlane
from gradmesh.gossip.delivery import Outbox, StaleStateError
from gradmesh.gossip.heartbeats import Phase
from gradmesh.gossip.influence.guard import InfluenceGuard
from gradmesh.gossip.listener import Listener
from gradmesh.gossip.messages import Message, ProtocolViolationError, Reply, Request
from gradmesh.gossip.pulls import PullCodec
from gradmesh.gossip.slot_cycle import SlotCycle
from gradmesh.gossip.traffic import CrossSiteBudget

# A tick sends a request over a link that has been idle for the first number of ticks if there is a
# reason, and otherwise for the second.
_MIN_IDLE_TICKS, _MAX_IDLE_TICKS = 0.5, 1.5


class Exchange:
    """Receives every message, and passes requests on to `listener`."""

    def __init__(
        self, context: WorkerContext, control: ControlPlane, guard: InfluenceGuard
    ) -> None:
        self._context = context
        self._control = control
        self._guard = guard
        self._request_count = 0
        self._pulls = PullCodec(context)
        self.listener = Listener(context, control, guard, self._pulls)
        self._push_budget, self._pull_budget = CrossSiteBudget(context), CrossSiteBudget(context)
        self._slots = SlotCycle(context.index)
        self._request_count_at_tick = 0

    def handle_message(self, peer: int, message: Message, now: float, *, may_hold: bool) -> None:
        """With `may_hold`, the reply to a new push waits for the next commit."""
        if isinstance(message, Request):
            # The dialer infers a loss from replies that are out of order.
            self.listener.answer_held_request(peer, now)
        try:
            if not self._control.receive_membership(peer, message.header, now):
                if isinstance(message, Request):
                    self.listener.refuse_request(peer, message)
            elif isinstance(message, Request):
                self.listener.handle_request(peer, message, now, may_hold=may_hold)
            elif peer in self._context.neighborhood.links:
                self._handle_reply(peer, message, now)
        except StaleStateError as error:
            self._control.handle_stale_state(error, message.header, now)
        except ProtocolViolationError as error:
            self._context.report_liar(peer, str(error))
        except ValueError as error:
            self._context.log_event("invalid_message", f"worker {peer}: {error}", is_warning=True)

    def select_push_target(self, now: float) -> int | None:
        """Return this round's neighbor, or the next one whose link is free."""
        context, neighborhood = self._context, self._context.neighborhood
        for peer in self._slots.order_neighbors(neighborhood.neighbors):
            if (
                neighborhood.links[peer].peer_generation == context.state.ledger.generation.number
                and neighborhood.is_established(peer, now)
                and context.delivery.get_incarnation(peer)
                and not context.delivery.has_pending_push(peer)
                and self._guard.can_push_to(peer)
                and self._push_budget.is_available(peer, now)
                and peer not in context.suspended_peers
            ):
                return peer
        return None

    def send_committed(self, released: Outbox, now: float, *, is_pull_due: bool) -> None:
        """Acknowledge and push what a commit made durable, and start the next round's pull."""
        self.listener.send_receipts(released.receipts, now)
        self._control.resolver.send_answers(now)
        if is_pull_due:
            self.send_next_requests(now, is_pull=True, push_peers=set(released.pushes))
        else:
            for peer in released.pushes:
                self._send_request(peer, now, has_push=True)

    def send_next_requests(
        self, now: float, *, is_pull: bool, push_peers: set[int] | None = None
    ) -> None:
        """Contact the next neighbor in the rotation, and the receivers of `push_peers`."""
        context, links = self._context, self._context.neighborhood.links
        push_peers = push_peers or set()
        context.neighborhood.update_neighbors(context.state.progress.position, now)
        neighbors = self._slots.visit_slot(context.neighborhood.neighbors, push_peers)
        available = [peer for peer in neighbors if not links[peer].is_congested]
        sources = [p for p in available if not (context.is_averaging and p in context.swept_peers)]
        pull_peer = next((p for p in sources if is_pull and self._can_pull(p, now)), None)
        peers = push_peers | set(available[:1]) | ({pull_peer} if pull_peer is not None else set())
        if self._slots.is_complete:
            peers |= {
                peer
                for peer in context.delivery.durable.pushes
                if peer not in neighbors and links[peer].unanswered_count < 2
            }
        if pull_peer is not None and context.commits.is_compressed:
            # A separate request lets the model come back while the push is still going out.
            self._send_request(pull_peer, now, is_pull=True)
            peers, pull_peer = peers - {pull_peer} | push_peers, None
        for peer in sorted(peers):
            self._send_request(peer, now, is_pull=peer == pull_peer, has_push=peer in push_peers)

    def handle_tick(self, now: float, *, is_pull: bool) -> None:
        """Detect broken links, and keep idle ones and their gossip alive."""
        context, neighborhood = self._context, self._context.neighborhood
        self.listener.answer_held_requests(now, context.limits.tick_seconds)
        pending_peers = set(context.delivery.durable.pushes)
        neighborhood.expire_links(pending_peers.union(neighborhood.neighbors), now)
        neighborhood.update_neighbors(context.state.progress.position, now, is_forced=True)
        self._control.resolver.send_queries(now)
        probe = neighborhood.select_probe(now)
        peers = pending_peers.union(neighborhood.neighbors, () if probe is None else (probe,))
        links, tick_seconds = neighborhood.links, context.limits.tick_seconds
        # Gossip needs a request for each slot in each tick, and rounds may have sent that many.
        expected_count = self._request_count_at_tick + len(neighborhood.neighbors)
        for peer in sorted(peers, key=lambda peer: (links[peer].requested_at, peer)):
            is_in_rotation = peer in neighborhood.neighbors and not links[peer].is_congested
            has_reason = is_pull or not is_in_rotation or self._request_count < expected_count
            idle_ticks = _MIN_IDLE_TICKS if has_reason else _MAX_IDLE_TICKS
            if now - links[peer].requested_at >= idle_ticks * tick_seconds:
                self._send_request(peer, now, is_pull=is_pull and self._can_pull(peer, now))
        self._pull_replacements(now)
        self._request_count_at_tick = self._request_count

    def _handle_reply(self, peer: int, reply: Reply, now: float) -> None:
        context, header = self._context, reply.header
        link = context.neighborhood.links[peer]
        was_established = context.neighborhood.is_established(peer, now)
        link.note_reply(now)
        if reply.model or reply.request_id >= link.pull_request_id:
            link.pull_request_id = 0
        is_valid = self._control.receive_header(peer, header, now, is_two_way=True)
        link.peer_generation = header.generation.number if is_valid else -1
        gate = self._control.generation_gate
        if reply.receipt and is_valid and gate.admit_transfer(peer, reply.receipt, now):
            context.delivery.receive_receipt(peer, reply.receipt)
        if reply.model and context.phase != Phase.FINISHED:
            self._pull_budget.charge_bytes(peer, len(reply.model), now)
            self._pulls.receive_model(peer, reply)
            if peer in context.mixer.superseding_models:
                self._pull_replacements(now)
        if not context.neighborhood.neighbors:
            context.neighborhood.update_neighbors(
                context.state.progress.position, now, is_forced=True
            )
        push = context.delivery.durable.pushes.get(peer)
        is_push_lost = (
            is_valid
            and push is not None
            and reply.request_id >= max(1, link.push_request_id)
            and reply.received_sequence < push.sequence
        )
        has_model = reply.needs_model and reply.request_id >= link.model_request_id
        # A recovering peer waits for a request over an established link.
        if is_push_lost or has_model or (header.incarnation == 0 and not was_established):
            self._send_request(peer, now, has_push=is_push_lost, has_model=has_model)

    def _pull_replacements(self, now: float) -> None:
        tick_seconds = self._context.limits.tick_seconds
        for peer in self._control.replacements.find_missing_sources(now):
            link = self._context.neighborhood.links[peer]
            # A request without a pull shows whether an outstanding pull was lost.
            if self._can_pull(peer, now) or now - link.requested_at >= tick_seconds:
                self._send_request(peer, now, is_pull=self._can_pull(peer, now))

    def _send_request(
        self,
        peer: int,
        now: float,
        *,
        is_pull: bool = False,
        has_push: bool = False,
        has_model: bool = False,
    ) -> None:
        context, neighborhood = self._context, self._context.neighborhood
        link, published = neighborhood.links[peer], context.commits.published
        self._request_count += 1
        header = self._control.create_header(peer)
        self._control.add_tables(
            header,
            peer,
            now,
            is_complete=link.peer_generation < 0 and neighborhood.is_established(peer, now),
        )
        request = Request(header, self._request_count, neighborhood.is_established(peer, now))
        if is_pull:
            request.is_pull, link.pull_request_id = True, request.request_id
            request.exponents = self._pulls.get_exponents(peer)
        if has_push:
            request.push = context.delivery.durable.pushes[peer]
            link.push_request_id = request.request_id
            self._push_budget.charge_bytes(peer, len(request.push.share), now)
        if has_model and published:
            request.model, link.model_request_id = view_bytes(published.model), request.request_id
        neighborhood.note_request(peer, now)
        context.send_message(peer, request)

    def _can_pull(self, peer: int, now: float) -> bool:
        context = self._context
        is_early = context.commits.is_compressed and context.phase >= Phase.AVERAGING
        if is_early and context.get_view(now).clock < context.end_position:
            # Most workers are still training, so averaging would only take their bandwidth.
            return False
        outstanding_request_id = context.neighborhood.links[peer].pull_request_id
        return not outstanding_request_id and self._pull_budget.is_available(peer, now)
