"""The role of every worker but the leader. A leaf is an aggregator with only its own push."""

import math
from functools import partial

from gradmesh.protocol.overlay.links import Link
from gradmesh.protocol.overlay.routes import Router
from gradmesh.protocol.overlay.timeouts import Timeouts
from gradmesh.protocol.reduce.deadlines import (
    Subtree,
    SumDeadline,
    find_expected_workers,
    scale_time,
)
from gradmesh.protocol.reduce.inbox import Inbox
from gradmesh.protocol.reduce.summaries import Sum, sign_sum
from gradmesh.protocol.reduce.summing import compute_sum
from gradmesh.protocol.reduce.validity import select_pushes
from gradmesh.protocol.wire.actions import ActionSink, Compute
from gradmesh.protocol.wire.entries import EntryId
from gradmesh.protocol.wire.messages import Submission
from gradmesh.protocol.wire.pushes import Push
from gradmesh.protocol.wire.vectors import Vector


class Aggregator:
    """Sums its inbox when all expected workers have answered, and at each deadline before that.

    Attributes:
        deadline: The time at which `poll` must be called again.
    """

    def __init__(self, inbox: Inbox, router: Router, timeouts: Timeouts, emit: ActionSink) -> None:
        self._inbox = inbox
        self._router = router
        self._timeouts = timeouts
        self._emit = emit
        self._first_deadline = SumDeadline(inbox)
        self._round: tuple[int, EntryId] | None = None
        self._revision = self._answered_mask = self._total_mask = 0
        # The workers whose signed votes have come through this one. A subtree is only a claim.
        self._proven_mask, self._first_head = 0, inbox.context.head
        self._summed_at = 0.0
        self._is_summing = False
        self._submission: Submission | None = None
        self._parent: int | None = None
        self._submission_count = 0
        self._offered_head = EntryId()
        self.deadline = math.inf

    def poll(self, subtree: Subtree, now: float) -> None:
        inbox, link, self.deadline = self._inbox, self._router.parent, math.inf
        if link is None or self._is_summing or not (inbox.voted_mask or inbox.has_late_vote):
            return
        inbox.set_ancestors(self._router.path)
        is_first = self._round != (link.peer, inbox.context.head)
        if not is_first and inbox.revision == self._revision:
            return
        has_deadline = self._router.children and not self._can_serve_request(subtree, is_first)
        if has_deadline and now < (deadline := self._find_deadline(subtree, is_first)):
            self.deadline = deadline
            return
        if is_first and self._router.children:
            self._first_deadline.record_sum(find_expected_workers(inbox, subtree), now)
        self._round, self._revision = (link.peer, inbox.context.head), inbox.revision
        self._answered_mask, self._summed_at = inbox.answered_mask, now
        self._proven_mask |= inbox.answered_mask
        if inbox.context.has_large_vectors:
            self._total_mask = inbox.find_workers_with_totals()
        self._sum_pushes(inbox.list_pushes(link.peer, self._router.children), link.peer, now)

    @property
    def root_vector(self) -> Vector | None:
        """That of its latest push in this round, if the leader is its parent."""
        context, submission = self._inbox.context, self._submission
        is_input = self._parent == context.roster.get_leader(context.term)
        return (
            submission.push.vector
            if submission and is_input and submission.push.head == context.head
            else None
        )

    def offer_push(self, link: Link) -> None:
        """A narrow link must not queue pushes, so those for earlier rounds have to arrive first.

        A small one may follow one other, or a distant worker's total would wait a round trip.
        """
        submission, context = self._submission, self._inbox.context
        max_count = 1 if context.has_large_vectors else 2
        if self._offered_head != context.head and link.count_pending_messages("push") >= max_count:
            return
        if submission and link.peer == self._parent and submission.push.head == context.head:
            self._offered_head = context.head
            link.offer_message("push", (context.term, self._submission_count), submission)

    def _can_serve_request(self, subtree: Subtree, is_first: bool) -> bool:
        """No request makes a worker absent from the step, or most of a sum late."""
        inbox = self._inbox
        if not inbox.requested_mask:
            return False
        mask = find_expected_workers(inbox, subtree)
        late_mask, requested_mask = mask & ~inbox.answered_mask, mask & inbox.requested_mask
        if late_mask & requested_mask or 2 * late_mask.bit_count() > mask.bit_count():
            return False
        mask &= inbox.context.contributor_mask
        is_new = is_first or requested_mask & ~self._answered_mask or mask & ~self._total_mask
        return bool(is_new) and not mask & ~inbox.find_workers_with_totals()

    def _find_deadline(self, subtree: Subtree, is_first: bool) -> float:
        inbox = self._inbox
        expected_mask = find_expected_workers(inbox, subtree)
        context, network = inbox.context, inbox.context.settings.network
        # Workers that have just caught up vote without totals, and then all compute one.
        is_first |= context.has_large_vectors and not self._answered_mask
        awaited_mask = subtree.connected_mask & ~subtree.lagging_mask & context.roster.mask
        # No round expects a site that has returned, so its sums would leave without most workers.
        if 2 * expected_mask.bit_count() >= awaited_mask.bit_count():
            awaited_mask = expected_mask
        is_complete = not awaited_mask & ~inbox.answered_mask
        if is_complete and (is_first or awaited_mask & ~self._answered_mask):
            return -math.inf
        if is_first and not expected_mask & ~inbox.answered_mask:
            arrival = inbox.find_arrival(awaited_mask, max(1, expected_mask.bit_count()))
            return scale_time(inbox, arrival.time) if arrival else -math.inf
        if is_first:
            deadline = self._first_deadline.find_deadline(
                expected_mask, list(self._router.children)
            )
        else:
            deadline = self._summed_at + network.link_timeout_seconds
            deadline = min(scale_time(inbox, self._summed_at), deadline)
        # No subtree can have been proven in a term's first round.
        proven_mask = expected_mask if context.head == self._first_head else self._proven_mask
        missing_count = (expected_mask & proven_mask & ~inbox.answered_mask).bit_count()
        if not (context.has_large_vectors and missing_count):
            return deadline
        # The leader would wait for those workers, so a partial sum would only take bandwidth.
        if missing_count > context.roster.attacker_count:
            limit = inbox.started_at + self._timeouts.leader_seconds
            return max(deadline, limit if is_first else scale_time(inbox, self._summed_at))
        is_fresh = context.plan.min_model_number == context.plan.fresh_model_number
        return max(deadline, inbox.started_at + self._timeouts.round_seconds * is_fresh)

    def _sum_pushes(self, pushes: list[Push], parent: int, now: float) -> None:
        context, (selected, duplicate_mask) = self._inbox.context, select_pushes(pushes)
        if duplicate_mask:
            # Only a new round separates these workers, and only the leader can start it.
            # Each vote is listed once, or a transient cycle of parents would multiply them.
            envelopes = tuple(dict.fromkeys(item for push in pushes for item in push.envelopes))
            self._finish_sum(parent, Push(context.head, envelopes), now)
        elif len(selected) == 1:
            self._finish_sum(parent, selected[0], now)
        else:
            self._is_summing = True
            run = partial(compute_sum, selected, context)
            self._emit(Compute("vectors", run, partial(self._record_sum, parent, selected)))

    def _record_sum(self, parent: int, inputs: list[Push], result: Sum, now: float) -> None:
        self._inbox.history.add_sum(inputs, result)
        self._finish_sum(parent, sign_sum(result.push, self._inbox.signer), now)

    def _finish_sum(self, parent: int, push: Push, _: float) -> None:
        self._is_summing, self._parent, self._submission = False, parent, Submission(push)
        self._submission_count += 1
        self._router.mark_parent_due()
