"""How long a round stays open. No rule depends on why a worker is late.

A late worker whose previous total can stand in for its next one delays a round only out of a
bounded slack. Any other would be absent from the step, so it gets more time. Multiples count from
the round's start, so an aggregator's deadline precedes its parent's in a tree of any depth.
journal/round-deadline.md compares the alternatives.
"""

import math
from typing import NamedTuple

from gradmesh.protocol.consensus.roster import count_attackers
from gradmesh.protocol.overlay.links import LinkTable
from gradmesh.protocol.overlay.trees import FAN_OUT
from gradmesh.protocol.reduce.context import RoundContext
from gradmesh.protocol.reduce.inbox import Inbox
from gradmesh.protocol.wire.masks import create_mask, list_indexes

DEADLINE_FACTOR = 2
# A worker that keeps up by repeating its total needs this much longer for a fresh one.
_FRESH_DEADLINE_FACTOR = 6
# A returned site that is later than the slack gets this multiple of the others' time. Its subtree
# is only a claim, so only these of its late rounds in a term wait that long.
_RETURN_FACTOR, _RETURN_WAIT_ORDINALS = 3, [2 * 4**exponent for exponent in range(8)]
# The fraction of the job's time that a parent may spend on pauses of punctual workers.
_SLACK_FRACTION = 0.05


class Subtree(NamedTuple):
    """The workers that push through one.

    Attributes:
        lagging_mask: Those that are known to have no total in time.
        silent_mask: Those that have missed a round, and not pushed for a liveness timeout.
        rejoining_mask: Those that are absent from the steps, and ask for time to catch up.
    """

    connected_mask: int
    lagging_mask: int
    silent_mask: int
    rejoining_mask: int


def find_expected_workers(inbox: Inbox, subtree: Subtree) -> int:
    """Without a tolerated attacker, that is everybody who makes progress."""
    context = inbox.context
    mask = subtree.connected_mask & ~subtree.lagging_mask & context.roster.mask
    if context.roster.attacker_count and context.needs_totals:
        mask &= context.plan.awaited_mask | context.contributor_mask
    return mask


def scale_time(inbox: Inbox, time: float, factor: float = DEADLINE_FACTOR) -> float:
    return inbox.started_at + factor * (time - inbox.started_at)


def compute_max_round_seconds(context: RoundContext, usual_seconds: float) -> float:
    """Return the longest time that each round may take for one of the last `f` workers."""
    is_fresh = context.plan.min_model_number == context.plan.fresh_model_number
    factor = _FRESH_DEADLINE_FACTOR if is_fresh else DEADLINE_FACTOR
    return max(factor * usual_seconds, _compute_pace_seconds(context))


def _compute_pace_seconds(context: RoundContext) -> float:
    """The rounds in which one total is usable may together take a liveness timeout."""
    round_count = 1 + context.plan.fresh_model_number - context.plan.min_model_number
    return context.settings.network.liveness_timeout_seconds / round_count


def find_median_deadline(inbox: Inbox, mask: int) -> float:
    """Return the deadline that follows from the answers of half of the workers in `mask`."""
    arrival = inbox.find_arrival(mask, (mask.bit_count() + 1) // 2)
    return scale_time(inbox, arrival.time) if arrival else math.inf


class Slack:
    """A token bucket of the time for which a parent waits for its last workers, in one term.

    A scheduler or a collector pauses a healthy process for longer than a short round. A worker
    that is late in every round empties the bucket, misses a round, and is then no longer punctual.
    """

    def __init__(self, context: RoundContext) -> None:
        self.seconds = self._max_seconds = context.settings.network.link_timeout_seconds / 2

    def record_round(self, started_at: float, reported_at: float, now: float) -> None:
        """The wait for the last workers began at `reported_at`."""
        reported_at = min(reported_at, now)
        usual_seconds = reported_at - started_at
        seconds = max(0.0, self.seconds - (now - reported_at)) + _SLACK_FRACTION * usual_seconds
        self.seconds = min(seconds, max(self._max_seconds, usual_seconds))


class SumDeadline:
    """An aggregator's rule for the first sum of each round, for one term."""

    def __init__(self, inbox: Inbox) -> None:
        self._inbox = inbox
        self._slack = Slack(inbox.context)

    def find_deadline(self, expected_mask: int, child_indexes: list[int]) -> float:
        inbox, context = self._inbox, self._inbox.context
        # A child can claim a subtree that it does not have.
        masks = filter(None, (expected_mask, expected_mask & create_mask(child_indexes)))
        deadline = min((find_median_deadline(inbox, mask) for mask in masks), default=-math.inf)
        if context.roster.attacker_count:
            is_pause = expected_mask & context.present_mask & ~inbox.answered_mask
            slack_seconds = self._slack.seconds if is_pause else 0.0
            deadline = min(deadline, self._find_report_time(expected_mask) + slack_seconds)
        return deadline

    def record_sum(self, expected_mask: int, now: float) -> None:
        self._slack.record_round(self._inbox.started_at, self._find_report_time(expected_mask), now)

    def _find_report_time(self, mask: int) -> float:
        """Return when all but the last 5% of the workers had answered."""
        count = mask.bit_count()
        arrival = self._inbox.find_arrival(mask, max(1, count - 1 - count_attackers(count)))
        return arrival.time if arrival else math.inf


class RoundDeadline:
    """The leader's rule, for one term."""

    def __init__(self, inbox: Inbox, links: LinkTable) -> None:
        self._inbox = inbox
        self._links = links
        self._network = inbox.context.settings.network
        self._slack = Slack(inbox.context)
        self._closed_at = self._previous_seconds = math.inf
        self._missed_count, self._has_returned_site = 0, False
        self._pace_deadline = inbox.started_at + self._network.liveness_timeout_seconds
        self.start_round()

    def start_round(self) -> None:
        context, started_at = self._inbox.context, self._inbox.started_at
        self._reported_at = self._sufficient_at = self._disconnected_at = math.inf
        timeout = self._network.liveness_timeout_seconds
        deadline = max(self._pace_deadline, started_at) + _compute_pace_seconds(context)
        self._pace_deadline = min(deadline, started_at + timeout)

    def close_round(self, now: float) -> float:
        """Return the time from the previous call until the leader and all but `f` had answered."""
        context = self._inbox.context
        own = self._inbox.find_arrival(1 << context.roster.get_leader(context.term), 1)
        self._slack.record_round(self._inbox.started_at, self._reported_at, now)
        closed_at, self._closed_at = self._closed_at, now
        self._missed_count += self._has_returned_site
        self._previous_seconds = now - self._inbox.started_at
        return max(0.0, min(max(self._reported_at, own.time if own else now), now) - closed_at)

    def find_deadline(self, subtree: Subtree, now: float) -> float:
        """Call it once a quorum has answered."""
        inbox, deadline = self._inbox, self._find_straggler_deadline(subtree, now)
        context = inbox.context
        absent_mask = context.roster.mask & ~(context.contributor_mask | inbox.answered_mask)
        returned_mask = absent_mask & subtree.connected_mask & ~subtree.lagging_mask
        is_site = returned_mask.bit_count() > context.roster.attacker_count
        self._has_returned_site = context.has_large_vectors and is_site
        if self._has_returned_site and self._sufficient_at < math.inf:
            # A site that has caught up began late, and would stay that late in every round.
            seconds = min(self._slack.seconds, self._network.link_timeout_seconds / 2)
            deadline = max(deadline, self._sufficient_at + seconds)
            if self._missed_count + 1 in _RETURN_WAIT_ORDINALS:
                deadline = max(deadline, scale_time(inbox, self._sufficient_at, _RETURN_FACTOR))
        mask = subtree.rejoining_mask & context.roster.mask
        is_rejoining = mask and mask & ~inbox.find_workers_with_totals()
        return max(deadline, self._pace_deadline) if is_rejoining else deadline

    def _find_straggler_deadline(self, subtree: Subtree, now: float) -> float:
        inbox, context = self._inbox, self._inbox.context
        missing_mask = find_expected_workers(inbox, subtree) & ~inbox.answered_mask
        if missing_mask.bit_count() > context.roster.attacker_count:
            # An attacker can claim a subtree that it does not have.
            limit = find_median_deadline(inbox, context.roster.mask)
            limit += self._network.start_timeout_seconds
            return limit if context.roster.is_defended else math.inf
        self._reported_at = min(self._reported_at, inbox.answered_at)
        self._sufficient_at = min(self._sufficient_at, now)
        if not missing_mask:
            return self._find_disconnection_deadline(subtree, now)
        is_pause = missing_mask & context.present_mask & ~inbox.voted_mask
        is_pause &= inbox.requested_mask or is_pause
        deadline = self._sufficient_at + self._slack.seconds if is_pause else self._reported_at
        absent_mask = missing_mask & ~inbox.find_workers_with_totals()
        is_fresh = context.plan.min_model_number == context.plan.fresh_model_number
        # A worker that returns needs no wait if the next round can use its total.
        if absent_mask if is_fresh else absent_mask & context.contributor_mask:
            factor = _FRESH_DEADLINE_FACTOR if is_fresh else DEADLINE_FACTOR
            deadline = max(deadline, scale_time(inbox, self._reported_at, factor))
        if absent_mask & ~subtree.silent_mask:
            # However short the rounds, no worker that answers within a liveness timeout is absent.
            deadline = max(deadline, self._pace_deadline)
        return deadline

    def _find_disconnection_deadline(self, subtree: Subtree, now: float) -> float:
        """A worker that is not connected may be changing its parent."""
        inbox, context = self._inbox, self._inbox.context
        absent_mask = context.plan.awaited_mask & context.present_mask & context.roster.mask
        if not (absent_mask := absent_mask & ~inbox.answered_mask):
            return -math.inf
        # The failure itself may have lengthened this round.
        max_seconds = max(self._previous_seconds, self._network.link_timeout_seconds / 2)
        deadline = min(scale_time(inbox, self._reported_at), self._reported_at + max_seconds)
        if not self._may_run(absent_mask & ~subtree.connected_mask, self._reported_at, now):
            # A dial may have failed long ago, and a small job must omit no worker for that.
            return -math.inf if context.roster.attacker_count else deadline
        # The round may have waited for many, who have only now left a parent that omitted them.
        deadline = max(deadline, self._sufficient_at + self._slack.seconds)
        # A running worker has another parent within a link timeout, however long the rounds are.
        self._disconnected_at = min(self._disconnected_at, now)
        limit = self._disconnected_at + self._network.link_timeout_seconds
        return min(deadline, limit) if context.roster.attacker_count else deadline

    def _may_run(self, mask: int, since: float, now: float) -> bool:
        """Probe the workers in `mask`, and return False once all have refused or are silent."""
        links, context, may_run = self._links, self._inbox.context, False
        if mask.bit_count() > FAN_OUT:
            # An aggregator has failed, and so many handshakes would stall the leader.
            return True
        for peer in list_indexes(mask):
            accepted, dialed = links.get_link(peer, is_dialed=False), links.get_link(peer)
            can_probe = context.roster.membership.can_dial(
                context.roster.get_leader(context.term), peer
            )
            # Only a small job waits for a child to dial again after a reset.
            may_redial = can_probe and not context.roster.attacker_count
            is_closed = not (may_redial or accepted in links.live_links)
            is_silent = is_closed or now >= accepted.heard_at + links.timeout_seconds
            may_run |= links.is_responsive(peer, now) and not (accepted.state.subtree and is_silent)
            if can_probe and dialed.sent_at < since:
                links.request_probe(dialed)
        return may_run
