"""Collects what every part of a node offers to each neighbor, and sends it."""

from collections.abc import Iterator
from dataclasses import dataclass

from msgspec.structs import replace

from gradmesh.protocol.consensus.log import ReplicatedLog
from gradmesh.protocol.overlay.copies import VectorExchange
from gradmesh.protocol.overlay.gossip import Gossip
from gradmesh.protocol.overlay.links import Link, LinkTable
from gradmesh.protocol.overlay.rejoining import NewestHeader
from gradmesh.protocol.overlay.replication import Replicator
from gradmesh.protocol.overlay.timeouts import Timeouts
from gradmesh.protocol.reduce.checks import SumChecker
from gradmesh.protocol.reduce.deadlines import Subtree
from gradmesh.protocol.roles import TermRoles
from gradmesh.protocol.waiting import WaitReport
from gradmesh.protocol.wire.actions import Send
from gradmesh.protocol.wire.masks import encode_mask
from gradmesh.protocol.wire.messages import CheckpointOffer, PeerState


@dataclass(slots=True)
class Outbox:
    """All live links become due when something changes that every neighbor must know."""

    links: LinkTable
    log: ReplicatedLog
    gossip: Gossip
    replicator: Replicator
    newest: NewestHeader
    vectors: VectorExchange
    checker: SumChecker
    waits: WaitReport
    timeouts: Timeouts
    _offered: object = None

    @property
    def deadline(self) -> float:
        return min(self.links.deadline, self.gossip.deadline, self.vectors.deadline)

    def send_packets(
        self,
        roles: TermRoles,
        subtree: Subtree,
        now: float,
        *,
        is_blocked: bool,
        is_behind: bool,
        missing_checkpoints: tuple[int, ...],
        incomplete_base: CheckpointOffer | None,
    ) -> Iterator[Send]:
        """A worker whose log `is_blocked` can relay nothing, so it announces no path.

        It passes on the offer of `incomplete_base`, whose first stripes it has.
        """
        links, log, router = self.links, self.log, roles.router
        path = None if is_blocked else router.path
        is_behind |= bool(router.parent and router.parent.state.is_behind)
        state = replace(
            self.waits.state,
            term=roles.term,
            path=path,
            is_behind=is_behind,
            missing_checkpoints=missing_checkpoints,
        )
        offered = (
            state,
            subtree,
            log.public_head,
            self.newest.signed,
            router.pulled_link,
            incomplete_base,
        )
        if self.gossip.poll(state, now) or offered != self._offered:
            self._offered = offered
            links.mark_due(links.live_links)
        self.replicator.select_source(router, now, is_waiting=self.waits.is_waiting)
        self.vectors.update_requests(router.parent, now)
        links.probe_unacknowledged_links(now)
        for link in list(links.due_links):
            if link in links.live_links or (link.is_dialed and links.is_responsive(link.peer, now)):
                self._offer_messages(link, roles, state, subtree, now)
                if incomplete_base and link.state.is_pulling:
                    _offer_base(link, incomplete_base)
        return links.flush_links(
            log.public_head, log.committed_index, self.timeouts.retry_seconds, now
        )

    def _offer_messages(
        self, link: Link, roles: TermRoles, state: PeerState, subtree: Subtree, now: float
    ) -> None:
        if link is roles.router.parent:
            connected, lagging, silent, rejoining = map(encode_mask, subtree)
            state = replace(
                state,
                subtree=connected,
                lagging=lagging,
                slow=silent,
                rejoining=rejoining,
                is_pulling=link is roles.router.pulled_link,
            )
        elif link in (self.replicator.source, roles.router.pulled_link):
            state = replace(state, is_pulling=True)
        elif not link.state.is_pulling:
            state = self.gossip.select_state(link, now)
        if digests := self.vectors.list_missing_vectors(link):
            state = replace(state, missing_vectors=digests)
        self.gossip.offer_term(link)
        is_sent, push_key = link.get_key("state") == state, link.get_key("push")
        link.offer_message("state", state, state)
        self.gossip.offer_notices(link)
        if link.state.is_pulling and link in self.links.live_links:
            if has_large_vectors := roles.inbox.context.has_large_vectors:
                self.newest.offer_header(link)
            self.replicator.offer_entries(
                link,
                is_root=roles.has_computed_total(link),
                has_stripes=roles.router.shares_stripes(link),
                may_extend=not has_large_vectors,
            )
        self.vectors.stripes.offer_stripes(link, is_initiator=link in roles.router.stripe_links)
        self.vectors.answer_requests(link)
        self.checker.offer_inputs(link)
        roles.offer_messages(link)
        if is_sent and link.get_key("push") != push_key and link.count_pending_messages("state"):
            # A parent that has missed the state would take the push, but send no entry.
            link.discard_slot("state")
            link.offer_message("state", state, state)


def _offer_base(link: Link, offer: CheckpointOffer) -> None:
    if offer.checkpoint.entry.is_newer_than(link.head):
        key = link.head, offer.checkpoint
        link.offer_message("incomplete checkpoint", key, replace(offer, head=link.head))
