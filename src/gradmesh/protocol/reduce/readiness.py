"""Ends the waits of all aggregators at once, when the round as a whole has enough answers.

An aggregator cannot tell whether its late workers are among the last `f` of the job. By its own
deadlines, the slowest group would set the pace. So it reports who has answered, which costs far
less than a large sum, and the leader then requests the sums. Neither message needs trust: the
leader counts only signed votes, and all deadlines still apply. journal/requested-sums.md
"""

from gradmesh.protocol.overlay.links import Link, LinkTable
from gradmesh.protocol.overlay.routes import Router
from gradmesh.protocol.reduce.deadlines import Subtree, find_expected_workers
from gradmesh.protocol.reduce.inbox import Inbox
from gradmesh.protocol.wire.masks import create_mask, decode_mask, encode_mask
from gradmesh.protocol.wire.messages import Readiness

# The next report follows once this part of the missing workers has answered.
_REPORT_FRACTION = 0.125


class ReadinessExchange:
    """The state of one term. It sets `Inbox.requested_mask`."""

    def __init__(self, inbox: Inbox, router: Router, links: LinkTable) -> None:
        self._inbox = inbox
        self._router = router
        self._links = links
        self._reports: dict[int, Readiness] = {}
        self._report: Readiness | None = None
        self._request: Readiness | None = None

    def receive_message(self, link: Link, message: Readiness) -> None:
        if message.is_request:
            if link is self._router.parent:
                self._request = _select_later(self._request, message)
        elif link.peer in self._inbox.context.roster.members:
            self._reports[link.peer] = _select_later(self._reports.get(link.peer), message)

    def poll(self, subtree: Subtree) -> None:
        inbox, context, router = self._inbox, self._inbox.context, self._router
        if not (context.has_large_vectors and router.children) or inbox.requested_mask:
            return
        plan, attacker_count = context.plan, context.roster.attacker_count
        has_late_totals = attacker_count and plan.min_model_number < plan.fresh_model_number
        if not (has_late_totals and context.needs_totals):
            return
        expected_mask, ready_mask = find_expected_workers(inbox, subtree), self._find_ready_mask()
        missing_count = (expected_mask & ~ready_mask).bit_count()
        if missing_count <= min(attacker_count, expected_mask.bit_count() // 2):
            if router.is_leading:
                # A leaf needs no sum, so the leader's own slack applies to it.
                ready_mask |= create_mask(router.children)
                self._request = Readiness(context.term, context.head, encode_mask(ready_mask), True)
            elif self._is_report_due(expected_mask, missing_count):
                self._report = Readiness(context.term, context.head, encode_mask(ready_mask))
                router.mark_parent_due()
        if self._request and self._request.head == context.head:
            inbox.requested_mask = decode_mask(self._request.mask)
            self._links.mark_due(filter(_is_aggregator, router.children.values()))

    def offer_messages(self, link: Link) -> None:
        router, message = self._router, None
        if link is router.parent:
            message = self._report
        elif self._inbox.requested_mask and link.peer in router.children and _is_aggregator(link):
            message = self._request
        if message and message.head == self._inbox.context.head:
            link.offer_message("readiness", message, message)

    def _find_ready_mask(self) -> int:
        mask, head = self._inbox.answered_mask, self._inbox.context.head
        for peer, link in self._router.children.items():
            if (report := self._reports.get(peer)) and report.head == head:
                mask |= decode_mask(report.mask) & decode_mask(link.state.subtree)
        return mask

    def _is_report_due(self, expected_mask: int, missing_count: int) -> bool:
        if not (self._report and self._report.head == self._inbox.context.head):
            return True
        reported_count = (expected_mask & ~decode_mask(self._report.mask)).bit_count()
        return missing_count < (1 - _REPORT_FRACTION) * reported_count


def _is_aggregator(child: Link) -> bool:
    return decode_mask(child.state.subtree).bit_count() > 1


def _select_later(previous: Readiness | None, message: Readiness) -> Readiness:
    """Packets may be reordered."""
    items = filter(None, (message, previous))
    return max(items, key=lambda item: (item.head, decode_mask(item.mask).bit_count()))
