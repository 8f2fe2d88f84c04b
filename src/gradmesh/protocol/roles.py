"""A worker's roles in one term, and what it tells its neighbors about them."""

import math
from collections.abc import Callable
from itertools import filterfalse

from gradmesh.protocol.consensus.certificates import Verifier
from gradmesh.protocol.consensus.log import ReplicatedLog
from gradmesh.protocol.consensus.terms import Election
from gradmesh.protocol.overlay.copies import VectorExchange
from gradmesh.protocol.overlay.links import Link, LinkTable
from gradmesh.protocol.overlay.routes import Router
from gradmesh.protocol.overlay.timeouts import Timeouts
from gradmesh.protocol.overlay.watchdog import Watchdog
from gradmesh.protocol.reduce.aggregator import Aggregator
from gradmesh.protocol.reduce.checks import SumChecker
from gradmesh.protocol.reduce.context import RoundContext
from gradmesh.protocol.reduce.cosigner import Cosigner
from gradmesh.protocol.reduce.deadlines import Subtree
from gradmesh.protocol.reduce.inbox import Inbox
from gradmesh.protocol.reduce.leader import Leader
from gradmesh.protocol.reduce.proposals import ProposedEntry
from gradmesh.protocol.reduce.readiness import ReadinessExchange
from gradmesh.protocol.reduce.relay import ProposalRelay
from gradmesh.protocol.wire.actions import ActionSink
from gradmesh.protocol.wire.masks import create_mask, list_indexes
from gradmesh.protocol.wire.messages import (
    Endorsement,
    PrematureMessageError,
    Proposal,
    ProposalInput,
    Readiness,
    Submission,
)
from gradmesh.protocol.wire.vectors import Vector


class TermRoles:
    """Every worker aggregates, unless it leads. A leader that has resigned has no path.

    Attributes:
        narrow_mask: The members of the sites that only the tree's large vectors enter and leave.
    """

    def __init__(
        self,
        index: int,
        context: RoundContext,
        election: Election,
        log: ReplicatedLog,
        verifier: Verifier,
        links: LinkTable,
        vectors: VectorExchange,
        timeouts: Timeouts,
        checker: SumChecker,
        emit: ActionSink,
        append_entry: Callable[[ProposedEntry], None] | None,
        now: float,
    ) -> None:
        """`append_entry` is None unless this worker leads the term."""
        self._index = index
        self._links = links
        self._vectors = vectors
        self.term, roster, network = context.term, context.roster, context.settings.network
        requests = election.certificate.view_changes if election.certified_term == self.term else ()
        parent_mask = context.present_mask
        if requests and context.head.term:
            parent_mask &= ~(1 << verifier.rosters.get_leader(context.head.term))
        self.router = Router(
            index,
            self.term,
            roster,
            parent_mask,
            links,
            has_large_vectors=context.has_large_vectors,
            slow_mask=context.slow_mask,
        )
        self._avoid_workers(context, context.clip_state.barred_mask)
        self.watchdog = Watchdog(index, election, self.router, timeouts, network, now)
        self.inbox = Inbox(index, verifier.signer, context, checker, emit, now)
        self.aggregator = Aggregator(self.inbox, self.router, timeouts, emit)
        self._readiness = ReadinessExchange(self.inbox, self.router, links)
        cosigners = roster.list_cosigners(self.term)
        self.copy_receivers = cosigners if self.term and context.has_large_vectors else []
        self._previous_roots: list[int] = []
        if self.copy_receivers and (term := context.head.term):
            self._previous_roots = verifier.rosters.get_roster(term).list_cosigners(term)
        self._copied: Vector | None = None
        self.narrow_mask = 0
        self._previous_vector: Vector | None = None
        self._relay = ProposalRelay(cosigners, self.router, links)
        self.leader: Leader | None = None
        self.cosigner: Cosigner | None = None
        if append_entry:
            self.leader = Leader(
                self.inbox,
                log,
                verifier,
                links,
                self.router,
                vectors,
                self.watchdog,
                emit,
                append_entry,
            )
            self.router.is_leading = True
        elif self.term and index in cosigners:
            self.cosigner = Cosigner(index, context, log, verifier, links, vectors, emit)
        # The workers that started the term count as connected while they dial their new parents.
        self._dialing_mask = create_mask(item.index for item in requests) or (
            context.present_mask | context.contributor_mask
        )
        self._inherited_mask = self._dialing_mask
        self._deposed_mask = bool(requests and context.head.term) << verifier.rosters.get_leader(
            context.head.term
        )
        self._dialing_until = now + network.link_timeout_seconds
        self._dialing_limit = now + network.liveness_timeout_seconds

    @property
    def deadline(self) -> float:
        return (self.leader or self.aggregator).deadline

    @property
    def recent_mask(self) -> int:
        """The workers that have pushed lately, although perhaps to another parent."""
        context = self.inbox.context
        return context.present_mask * (context.head.term == self.term) | self._inherited_mask

    @property
    def has_closed_round(self) -> bool:
        """Whether co-signers may have signed its next entry, which then fixes that one's parent."""
        return self.leader is not None and self.leader.closed_at < math.inf

    def has_computed_total(self, link: Link) -> bool:
        """Return whether the peer is a root of the entry that it lacks, perhaps a handover."""
        head = self.inbox.context.head
        is_earlier = head.term < self.term and head.is_newer_than(link.head)
        roots = self._previous_roots if is_earlier else self.copy_receivers
        return link.peer in roots and not self._is_narrow(link)

    def update_narrow_sites(self, late_mask: int) -> None:
        """If most of a site is late although its gradients are not slow, its link is the cause."""
        context, self.narrow_mask = self.inbox.context, 0
        if self.copy_receivers and (mask := late_mask & ~context.slow_mask):
            for site_mask in map(create_mask, context.roster.site_orders.values()):
                if 2 * (mask & site_mask).bit_count() > site_mask.bit_count():
                    self.narrow_mask |= site_mask
        if self.leader:
            self.leader.set_narrow_mask(self.narrow_mask)

    def start_round(self, context: RoundContext, now: float) -> None:
        if self.copy_receivers:
            self._previous_vector = self.inbox.own_vector or self._previous_vector
        self.inbox.start_round(context, now)
        self._avoid_workers(context, context.clip_state.barred_mask | self.inbox.pinned_mask)
        if self.inbox.pinned_mask >> self._index & 1:
            self.router.suspect_parent()
        if self.leader:
            self.leader.start_round()

    def resign_leadership(self) -> None:
        if self.leader:
            self.leader.start_round()
        self.leader, self.router.is_leading = None, False

    def receive_message(self, link: Link, message: Submission | Proposal | Endorsement) -> None:
        if isinstance(message, Endorsement):
            if self.leader:
                self.leader.receive_endorsement(message)
            else:
                self._relay.receive_message(link, message)
        elif isinstance(message, Proposal | ProposalInput):
            term = message.header.header.term if isinstance(message, Proposal) else message.term
            if not self._is_current(term):
                return
            if message.cosigner != self._index:
                self._relay.receive_message(link, message)
            elif self.cosigner:
                self.cosigner.receive_message(link, message, self.router.parent)
        elif (push := message.push).sender != link.peer:
            raise ValueError(f"its push begins with the vote of worker {push.sender}")
        elif self._is_current(max(vote.term for _, vote in push.listed_votes)):
            self.inbox.receive_push(push)

    def receive_readiness(self, link: Link, message: Readiness) -> None:
        if self._is_current(message.term):
            self._readiness.receive_message(link, message)

    def poll(self, subtree: Subtree, progressed_at: float, now: float) -> None:
        self.inbox.poll()
        self._inherited_mask *= now < self._dialing_limit
        if self.leader:
            self._dialing_mask &= ~self.inbox.voted_mask if now < self._dialing_until else 0
            if (
                self._dialing_mask & subtree.connected_mask
                and self.inbox.context.head.term < self.term
            ):
                # That worker may not have left its previous parent yet.
                self._dialing_until = min(now + self._links.timeout_seconds, self._dialing_limit)
            subtree = subtree._replace(
                connected_mask=subtree.connected_mask | self._dialing_mask,
                silent_mask=subtree.silent_mask | self._deposed_mask,
            )
        self._readiness.poll(subtree)
        if self.leader:
            self.leader.poll(subtree, progressed_at, now)
        else:
            self.aggregator.poll(subtree, now)
        if self.copy_receivers:
            self._copy_input()
        if self._previous_vector:
            # This copy pays for TCP's slow start, which the next term would otherwise wait for.
            for link in filterfalse(self._is_narrow, self.router.take_cold_links()):
                self._vectors.offer_copy(link, self._previous_vector)
                self._links.mark_due([link])
        if self.cosigner:
            self.cosigner.poll(self.inbox.context)

    def offer_messages(self, link: Link) -> None:
        if self.leader:
            self.leader.offer_proposal(link)
        elif link is self.router.parent:
            self.aggregator.offer_push(link)
        if self.cosigner:
            self.cosigner.offer_endorsement(link)
        self._relay.offer_messages(link)
        self._readiness.offer_messages(link)
        is_receiver = link.peer in self.copy_receivers and not self._is_narrow(link)
        if self._copied and is_receiver and link is self._find_link(link.peer):
            self._vectors.offer_input(link, self._copied)

    def _copy_input(self) -> None:
        """Each input of the leader goes from its sender straight to the co-signers."""
        vector = self.inbox.own_vector if self.leader else self.aggregator.root_vector
        if vector is not self._copied:
            self._copied = vector
            self._links.mark_due(filter(None, map(self._find_link, self.copy_receivers)))
            if vector and self.cosigner:
                self._vectors.add_vector(vector)

    def _is_narrow(self, link: Link) -> bool:
        mask = 1 << self._index | 1 << link.peer
        return bool(mask & self.narrow_mask) and self.router.is_costly(link)

    def _find_link(self, peer: int) -> Link | None:
        links = (
            self._links.get_link(peer, is_dialed=is_dialed)
            for is_dialed in (not self.leader, bool(self.leader))
        )
        return next((link for link in links if link in self._links.live_links), None)

    def _avoid_workers(self, context: RoundContext, mask: int) -> None:
        mask &= ~(1 << context.roster.get_leader(self.term))
        self.router.suspects.update(list_indexes(mask))

    def _is_current(self, term: int) -> bool:
        if term > self.term:
            raise PrematureMessageError
        return term == self.term
