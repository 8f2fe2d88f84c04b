"""How long a round stays open. No rule depends on why a worker is late.

All deadlines are multiples of a time since the round's start. So an aggregator's deadline precedes
its parent's in a tree of any depth. journal/round-deadline.md compares the alternatives.
"""

import math
from typing import NamedTuple

from gradmesh.protocol.overlay.links import LinkTable
from gradmesh.protocol.reduce.context import RoundContext
from gradmesh.protocol.reduce.inbox import Inbox
from gradmesh.protocol.wire.masks import list_indexes

DEADLINE_FACTOR = 2
# A worker that keeps up by repeating its total needs this much longer for a fresh one.
_FRESH_DEADLINE_FACTOR = 6
# The fraction of the job's time that the leader may spend on pauses of punctual workers.
_SLACK_FRACTION = 0.05


class Subtree(NamedTuple):
    """The workers that push through one, and those of them known to have no total in time."""

    connected_mask: int
    lagging_mask: int


def find_expected_workers(context: RoundContext, subtree: Subtree) -> int:
    """Without a tolerated attacker, that is everybody who makes progress."""
    mask = subtree.connected_mask & ~subtree.lagging_mask & context.roster.mask
    is_selective = context.roster.attacker_count and context.needs_totals
    return mask & context.plan.awaited_mask if is_selective else mask


def scale_time(inbox: Inbox, time: float, factor: float = DEADLINE_FACTOR) -> float:
    return inbox.started_at + factor * (time - inbox.started_at)


def find_median_deadline(inbox: Inbox, mask: int) -> float:
    """Return the deadline that follows from the answers of half of the workers in `mask`."""
    arrival = inbox.find_arrival(mask, (mask.bit_count() + 1) // 2)
    return scale_time(inbox, arrival.time) if arrival else math.inf


class RoundDeadline:
    """The leader's rule, for one term.

    A scheduler or a collector pauses a healthy process for longer than a short round. So a worker
    that voted in the previous round is awaited beyond the deadline, out of a bounded slack.
    """

    def __init__(self, inbox: Inbox, links: LinkTable) -> None:
        self._inbox = inbox
        self._links = links
        self._network = inbox.context.settings.network
        self._slack_seconds = self._max_slack_seconds = self._network.link_timeout_seconds / 2
        self.start_round()

    def start_round(self) -> None:
        self._reported_at = self._slack_from = math.inf

    def close_round(self, now: float) -> None:
        slack_seconds = self._slack_seconds - max(0.0, now - self._slack_from)
        slack_seconds += _SLACK_FRACTION * (now - self._inbox.started_at)
        self._slack_seconds = min(max(0.0, slack_seconds), self._max_slack_seconds)

    def find_deadline(self, subtree: Subtree, now: float) -> float:
        """Call it once a quorum has answered."""
        inbox, context = self._inbox, self._inbox.context
        roster, plan = context.roster, context.plan
        missing_mask = find_expected_workers(context, subtree) & ~inbox.answered_mask
        if missing_mask.bit_count() > roster.attacker_count:
            # An attacker can claim a subtree that it does not have.
            limit = find_median_deadline(inbox, roster.mask) + self._network.start_timeout_seconds
            return limit if roster.is_defended else math.inf
        self._reported_at = min(self._reported_at, inbox.answered_at)
        if not missing_mask:
            # A worker that is not connected may be changing its parent.
            absent_mask = plan.awaited_mask & context.present_mask & ~inbox.answered_mask
            if not (absent_mask := absent_mask & roster.mask):
                return -math.inf
            accepted = (self._links.get_link(i, is_dialed=False) for i in list_indexes(absent_mask))
            is_lost = all(k.state.subtree and k not in self._links.live_links for k in accepted)
            if is_lost and roster.attacker_count:
                return -math.inf
            self._slack_from = scale_time(inbox, self._reported_at)
            if now < self._slack_from or not self._may_run(
                absent_mask & ~subtree.connected_mask, now
            ):
                return self._slack_from
            return self._reported_at + self._slack_seconds
        is_fresh = plan.min_model_number == plan.fresh_model_number
        factor = _FRESH_DEADLINE_FACTOR if is_fresh else DEADLINE_FACTOR
        self._slack_from = scale_time(inbox, self._reported_at, factor)
        is_pause = missing_mask & context.present_mask & ~inbox.voted_mask
        return self._slack_from + (self._slack_seconds if is_pause else 0.0)

    def _may_run(self, mask: int, now: float) -> bool:
        """Probe the workers in `mask`, and return False once all have refused or are silent."""
        links, context, may_run = self._links, self._inbox.context, False
        for peer in list_indexes(mask):
            accepted, dialed = links.get_link(peer, is_dialed=False), links.get_link(peer)
            can_probe = context.roster.membership.can_dial(
                context.roster.get_leader(context.term), peer
            )
            is_closed = not (can_probe or accepted in links.live_links)
            is_silent = is_closed or now >= accepted.heard_at + links.timeout_seconds
            may_run |= links.is_responsive(peer, now) and not (accepted.state.subtree and is_silent)
            if can_probe and dialed.sent_at < self._slack_from:
                links.request_probe(dialed)
        return may_run
