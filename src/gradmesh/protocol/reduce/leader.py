"""The leader closes each round, has the co-signers repeat its computation, and logs the entry."""

import math
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass, field
from functools import partial, reduce
from operator import and_

from gradmesh.protocol.consensus.certificates import Verifier, sign_header
from gradmesh.protocol.consensus.log import ReplicatedLog
from gradmesh.protocol.consensus.quorums import count_votes
from gradmesh.protocol.overlay.copies import VectorExchange
from gradmesh.protocol.overlay.links import Link, LinkTable
from gradmesh.protocol.overlay.routes import Router
from gradmesh.protocol.overlay.watchdog import Watchdog
from gradmesh.protocol.reduce.context import RoundContext
from gradmesh.protocol.reduce.deadlines import RoundDeadline, Subtree, find_median_deadline
from gradmesh.protocol.reduce.forwarding import ForwardedInputs
from gradmesh.protocol.reduce.inbox import Inbox
from gradmesh.protocol.reduce.proposals import (
    ProposedEntry,
    create_entry,
    has_enough_totals,
    judge_checkpoints,
)
from gradmesh.protocol.reduce.validity import select_pushes
from gradmesh.protocol.wire.actions import ActionSink, Compute, Log
from gradmesh.protocol.wire.entries import FORK_COMMIT_LENGTH, Entry, SignedHeader
from gradmesh.protocol.wire.masks import create_mask, decode_mask, list_indexes
from gradmesh.protocol.wire.messages import Endorsement, Proposal
from gradmesh.protocol.wire.pushes import Vote
from gradmesh.protocol.wire.status import WaitReason

# A worker counts as slow once it has been late in this many rounds in a row.
_LATE_ROUND_COUNT = 4


@dataclass(slots=True)
class _ClosedRound:
    context: RoundContext
    result: ProposedEntry | None = None
    signatures: dict[int, bytes] = field(default_factory=dict)


class Leader:
    """The role of one term.

    Attributes:
        deadline: The time at which `poll` must be called again.
        closed_at: When it closed the current round, or infinity.
        wait_reason: What that round is open for, and `required_mask` for which absent workers.
    """

    def __init__(
        self,
        inbox: Inbox,
        log: ReplicatedLog,
        verifier: Verifier,
        links: LinkTable,
        router: Router,
        vectors: VectorExchange,
        watchdog: Watchdog,
        emit: ActionSink,
        append_entry: Callable[[ProposedEntry], None],
    ) -> None:
        self._inbox = inbox
        self._log = log
        self._verifier = verifier
        self._links = links
        self._emit = emit
        self._append_entry = append_entry
        context = self._first_context = inbox.context
        self._index = context.roster.get_leader(context.term)
        self._router = router
        self._vectors = vectors
        self._watchdog = watchdog
        self._cosigners = context.roster.list_cosigners(context.term)
        self._round_deadline = RoundDeadline(inbox, links)
        self._late_masks = deque[int](maxlen=_LATE_ROUND_COUNT)
        self._narrow_mask = self._spare_mask = self._behind_mask = 0
        self._slow_masks = deque([0], maxlen=_LATE_ROUND_COUNT)
        self._missed_mask = self._returned_count = 0
        self.start_round()

    def start_round(self) -> None:
        if (context := self._inbox.context).head.term != context.term:
            self._first_context = context
        self._round_deadline.start_round()
        self._closed: _ClosedRound | None = None
        self._inputs = ForwardedInputs(self._inbox)
        self._polled_state: tuple[int, Subtree] | None = None
        self.deadline = self.closed_at = math.inf
        self.wait_reason: WaitReason = "gradients"
        self.required_mask = 0

    def set_narrow_mask(self, mask: int) -> None:
        """The narrow sites of the previous term count as late until they are on time."""
        self._narrow_mask = mask
        if not self._late_masks:
            self._late_masks.append(mask)

    def set_behind_mask(self, mask: int) -> None:
        """Those workers have signed that they fall further behind at the rounds' pace."""
        if mask != self._behind_mask:
            self._behind_mask, self._polled_state = mask, None

    def can_certify(self, connected_mask: int) -> bool:
        """Return whether a quorum and enough co-signers are connected."""
        roster = self._inbox.context.roster
        count = 1 + len(self._find_cosigner_links())
        return roster.is_quorum(connected_mask) and count >= roster.signature_count

    def has_lost_cosigners(self) -> bool:
        """Probe the co-signers that are not connected, and return whether too many have refused."""
        roster, links = self._inbox.context.roster, self._links
        absent = set(self._cosigners).difference(self._find_cosigner_links())
        for link in (
            links.get_link(i) for i in absent if roster.membership.can_dial(self._index, i)
        ):
            if link.asked_at == math.inf and link not in links.live_links:
                links.request_probe(link)
        failed_mask = create_mask(i for i in absent if links.get_link(i).asked_at == -math.inf)
        return not roster.can_sign(self._inbox.context.term, roster.mask & ~failed_mask)

    def find_slow_workers(self, subtree: Subtree, *, is_waiting: bool) -> int:
        mask = reduce(and_, self._late_masks)
        if is_waiting and self.wait_reason == "stragglers":
            mask |= ~self._inbox.answered_mask
        return (mask | subtree.lagging_mask) & subtree.connected_mask

    def poll(self, subtree: Subtree, progressed_at: float, now: float) -> None:
        """`progressed_at` is when the log last got a new head."""
        self._spare_mask = self._find_spare_cosigners(subtree, now)
        if self._cosigners and not self._closed and self._inputs.add_received_pushes():
            self._links.mark_due(self._find_cosigner_links().values())
        state = self._inbox.revision + self._links.failure_count, subtree
        if self._closed or (state == self._polled_state and now < self.deadline):
            return
        self._polled_state, self.deadline = state, math.inf
        if self._inbox.context.roster.is_quorum(self._inbox.voted_mask):
            votes = self._inbox.list_votes()
            self.deadline = self._find_deadline(votes, subtree, progressed_at, now)
            if now >= self.deadline:
                self._close_round(votes, subtree, now)

    def offer_proposal(self, link: Link) -> None:
        """The leader's signature comes last, so a proposal that it drops is never certified."""
        context, result = self._inbox.context, self._closed and self._closed.result
        key = context.term, context.head
        peers = (peer for peer in self._cosigners if not self._spare_mask >> peer & 1)
        for peer in (peer for peer in peers if self._find_cosigner_link(peer) is link):
            for message in self._inputs.iterate_messages(peer):
                slot = "input", peer, message.ordinal
                if context.has_large_vectors and link.peer == peer:
                    self._vectors.offer_detached(link, slot, key, message)
                else:
                    link.offer_message(slot, key, message)
            if result:
                link.offer_message(("proposal", peer), key, Proposal(result.entry.signed, peer))

    def receive_endorsement(self, endorsement: Endorsement) -> None:
        closed, peer = self._closed, endorsement.cosigner
        if closed and closed.result and peer in self._cosigners:
            signed = closed.result.entry.signed
            if endorsement.digest == signed.id.digest:
                self._verifier.verify_signatures(signed, {peer: endorsement.signature})
                self._add_signature(closed, peer, endorsement.signature)

    def _find_spare_cosigners(self, subtree: Subtree, now: float) -> int:
        """One in a narrow site would fetch every input, so it is asked only if the others fail."""
        context, mask = self._inbox.context, self._narrow_mask
        if not mask or now >= self.closed_at + context.settings.network.liveness_timeout_seconds:
            return 0
        return mask * context.roster.can_sign(context.term, subtree.connected_mask & ~mask)

    def _find_cosigner_links(self) -> dict[int, Link]:
        return {peer: link for peer in self._cosigners if (link := self._find_cosigner_link(peer))}

    def _find_cosigner_link(self, peer: int) -> Link | None:
        """A co-signer without a connection of its own is reached through the tree."""
        direct = self._links.get_link(peer, is_dialed=False)
        return direct if direct in self._links.live_links else self._router.find_child(peer)

    def _find_deadline(
        self, votes: dict[int, Vote], subtree: Subtree, progressed_at: float, now: float
    ) -> float:
        context, log = self._inbox.context, self._log
        count = count_votes(votes, context.term, log, self._verifier.rosters)
        self.required_mask = count.required_mask
        if not count.is_sufficient:
            self.wait_reason = "recovery"
            return math.inf
        is_restart = all(vote.is_starting for vote in votes.values())
        awaited_mask = context.plan.required_mask | context.present_mask * is_restart
        absent_mask = awaited_mask & context.roster.mask & ~count.waived_mask & ~create_mask(votes)
        self._absent_mask = absent_mask * (is_restart or not log.committed_index)
        if log.committed_index:
            # A worker that has returned for its repair votes before it has a total.
            absent_mask |= (
                context.plan.required_mask & create_mask(votes) & ~self._inbox.answered_mask
            )
        absent_mask &= ~self._inbox.pinned_mask
        network = context.settings.network
        running_mask = subtree.connected_mask & ~self.find_slow_workers(subtree, is_waiting=False)
        has_returned = absent_mask & running_mask and not self._absent_mask
        seconds = network.work_timeout_seconds if has_returned else network.start_timeout_seconds
        if absent_mask and now < progressed_at + seconds:
            self.wait_reason = "start" if self._absent_mask else "restart"
            return progressed_at + seconds
        behind_mask = self._behind_mask & subtree.connected_mask & context.roster.mask
        behind_count = (behind_mask & ~self._inbox.answered_mask).bit_count()
        limit = progressed_at + network.start_timeout_seconds
        if 0 < context.roster.attacker_count < behind_count and now < limit:
            self.wait_reason = "catch_up"
            return limit
        self.wait_reason = "gradients"
        if not context.needs_totals:
            return -math.inf if self._needs_no_op(votes) else math.inf
        if not has_enough_totals(context, {i: v.total for i, v in votes.items() if v.total}):
            if context.roster.is_quorum(self._inbox.answered_mask) and all(
                vote.total and not vote.total.weight for vote in votes.values()
            ):
                self.wait_reason = "rows"
            return math.inf
        self.wait_reason = "stragglers"
        deadline = self._round_deadline.find_deadline(subtree, now)
        # A whole distant site counts as slow if the rounds are short.
        unanswered_mask = subtree.connected_mask & context.present_mask & ~subtree.lagging_mask
        unanswered_mask &= ~self._inbox.answered_mask
        if context.plan.needs_validation and unanswered_mask:
            # Its duration depends on the shard, and no later round can use a late validation.
            return max(deadline, progressed_at + network.start_timeout_seconds)
        return deadline

    def _needs_no_op(self, votes: dict[int, Vote]) -> bool:
        """The last checkpoint must be committed, then certified, and that committed too."""
        context, plan = self._inbox.context, self._inbox.context.plan
        is_uncommitted = self._log.committed_index < plan.checkpoints[-1].index
        has_verdict = judge_checkpoints(votes, context) != ((), None)
        return context.is_reconfiguring or is_uncommitted or has_verdict or plan.is_final

    def _close_round(self, votes: dict[int, Vote], subtree: Subtree, now: float) -> None:
        inbox, context = self._inbox, self._inbox.context
        self.closed_at, self.deadline, self.wait_reason = now, math.inf, "gradients"
        self._is_slow = self._watchdog.must_hand_over(self._round_deadline.close_round(now))
        self._is_slow |= self._has_outdated_tree() | self._has_slow_head()
        pushes = inbox.list_pushes(self._index, self._router.children)
        selected, duplicate_mask = select_pushes(pushes)
        if context.has_large_vectors and not duplicate_mask:
            # Co-signers need no push that a former child has since sent through another parent.
            pushes = selected
        closed = self._closed = _ClosedRound(context)
        next_term = self._select_next_term(votes, subtree)
        self._inputs.select_inputs(pushes, next_term)
        timely_mask = inbox.find_answered_workers(find_median_deadline(inbox, inbox.answered_mask))
        self._late_masks.append(subtree.connected_mask & ~timely_mask)
        if self._absent_mask:
            message = f"continuing without workers {list_indexes(self._absent_mask)}"
            self._emit(Log("start_timeout", message, is_warning=True))
        run = partial(create_entry, pushes, context, next_term)
        self._emit(Compute("vectors", run, partial(self._finish_entry, closed)))
        self._links.mark_due(self._find_cosigner_links().values())

    def _has_outdated_tree(self) -> bool:
        """Workers that return together take any parent, so a new term follows once all are back."""
        context, previous_count = self._inbox.context, self._returned_count
        if not (context.has_large_vectors and context.contributor_mask):
            return False
        self._missed_mask |= ~context.contributor_mask
        self._returned_count = (self._missed_mask & context.contributor_mask).bit_count()
        return 0 < context.roster.attacker_count < self._returned_count <= previous_count

    def _has_slow_head(self) -> bool:
        """One that was slow when the tree was planned has no replacement in the next term."""
        context, children = self._inbox.context, self._router.children
        self._slow_masks.append(context.slow_mask & ~self._first_context.slow_mask)
        mask = reduce(and_, self._slow_masks) if context.roster.attacker_count else 0
        links = (link for peer, link in children.items() if mask >> peer & 1)
        return any(decode_mask(link.state.subtree).bit_count() > 1 for link in links)

    def _select_next_term(self, votes: dict[int, Vote], subtree: Subtree) -> int | None:
        """Hand over to a leader that this one can dial, and so remains connected to."""
        context, first, links = self._inbox.context, self._first_context, self._links
        entry_count = context.head.index + 1 - first.head.index
        length = 1 if self._is_slow else max(2, context.settings.network.reroute_rounds)
        length = max(length, FORK_COMMIT_LENGTH * context.roster.can_fork)
        if entry_count < length or not context.needs_totals:
            return None
        mask = create_mask(index for index, vote in votes.items() if not vote.incarnation)
        mask &= context.present_mask
        roster, fast_mask = context.roster, mask & ~(context.slow_mask | subtree.lagging_mask)
        terms = sorted(
            roster.list_successor_terms(context.term, first.present_mask),
            key=lambda term: self._narrow_mask >> roster.get_leader(term) & 1,
        )
        return next(
            (
                term
                for root_mask in (fast_mask & ~self._narrow_mask, fast_mask, mask)
                for term in terms
                if roster.can_sign(term, root_mask)
                and links.is_responsive(roster.get_leader(term), self.closed_at)
            ),
            None,
        )

    def _finish_entry(self, closed: _ClosedRound, result: ProposedEntry, _: float) -> None:
        if closed is self._closed:
            closed.result = result
            if closed.context.has_large_vectors:
                self._vectors.set_total(result.entry.vector)
            if result.total:
                self._inbox.history.add_sum((), result.total.result)
            self._links.mark_due(self._find_cosigner_links().values())
            signature = sign_header(self._verifier.signer, result.entry.signed)
            self._add_signature(closed, self._index, signature)

    def _add_signature(self, closed: _ClosedRound, index: int, signature: bytes) -> None:
        assert closed.result is not None
        signature_count = closed.context.roster.signature_count
        if len(closed.signatures) < signature_count:
            closed.signatures[index] = signature
            if len(closed.signatures) == signature_count:
                entry, total = closed.result
                signed = SignedHeader(entry.signed.content, closed.signatures)
                self._append_entry(ProposedEntry(Entry(signed, entry.vector), total))
