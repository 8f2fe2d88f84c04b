"""The binary tree along which the workers of a site pull what they have missed of a large model.

A parent has up to 24 children, and would send each of them a checkpoint and every entry. In this
tree each worker sends two copies. All that it carries is certified, and the parent remains the
fallback. journal/return-of-a-site.md
"""

import math

from gradmesh.protocol.consensus.terms import Election
from gradmesh.protocol.overlay.links import Link, LinkTable
from gradmesh.protocol.overlay.routes import Router
from gradmesh.protocol.wire.entries import EntryId

# A shorter backlog does not justify a dial, and a second copy of the entry that is in transit.
_MIN_BACKLOG_COUNT = 4
_STALL_TIMEOUTS = 3
# On a congested link, a connection can be silent for this many start timeouts.
_SILENT_START_TIMEOUTS = 0.25


class CatchUpTree:
    """This worker's position in it. A catch-up can outlast a term."""

    def __init__(self, index: int, election: Election, links: LinkTable) -> None:
        self._index = index
        self._election = election
        self._links = links
        self._path: tuple[int, ...] = ()
        self._ancestors: list[int] = []
        self._min_backlog = self._progressed_at = math.inf
        self._has_failed = False

    def select_link(
        self, router: Router, backlog: int, progressed_at: float, now: float
    ) -> Link | None:
        """Return None to pull from the parent, as for the rest of a catch-up that has stalled.

        Args:
            backlog: The number of entries that the log is known to lack.
            progressed_at: The latest time at which the parent could not have done better.
        """
        links, is_active = self._links, self._min_backlog < math.inf
        if backlog < (2 if is_active else _MIN_BACKLOG_COUNT):
            self._min_backlog, self._has_failed = math.inf, False
            self._path, self._ancestors = (), []
            return None
        if backlog < self._min_backlog or progressed_at > self._progressed_at:
            self._progressed_at = now if backlog < self._min_backlog else progressed_at
            self._min_backlog = backlog
        self._has_failed |= now >= self._progressed_at + _STALL_TIMEOUTS * links.timeout_seconds
        if self._has_failed or not router.path:
            return None
        if router.path != self._path and router.path[-1] == self._election.leader:
            self._path, self._ancestors = router.path, self._list_ancestors(router.path)
        peers = (i for i in self._ancestors if i not in router.suspects)
        return next((links.get_link(i) for i in peers if links.is_responsive(i, now)), None)

    def _list_ancestors(self, path: tuple[int, ...]) -> list[int]:
        """The root is the highest of `path` in the site. It is the leader only if no other is."""
        roster, ancestors = self._election.roster, []
        own = roster.members.get(self._index)
        order = roster.site_orders[own.site] if own else []
        root = next((i for i in (*reversed(path[:-1]), path[-1]) if i in order), None)
        order = sorted(order, key=lambda i: (i != root, not roster.members[i].is_dialable))
        rank = 0 if root is None else order.index(self._index)
        while rank:
            rank = (rank - 1) // 2
            ancestors.append(order[rank])
        return [peer for peer in ancestors if roster.membership.can_dial(self._index, peer)]


class FormerParent:
    """A parent in another site sends the rest of a large entry although its child has left.

    The next parent's copy would share the site's link with it, so that both links time out again.
    """

    def __init__(self) -> None:
        self._link: Link | None = None
        self._left_at = -math.inf

    def select_link(
        self, router: Router, head: EntryId, head_at: float, timeout_seconds: float, now: float
    ) -> Link | None:
        """Return its link while that entry arrives, but for at most `timeout_seconds`."""
        link, parent = self._link, router.parent
        if link and link is not parent and (not parent or router.is_costly(parent)):
            min_time = max(head_at, now - _SILENT_START_TIMEOUTS * timeout_seconds)
            is_sending = link.head.is_newer_than(head) and link.receiving_at > min_time
            if is_sending and now < self._left_at + timeout_seconds:
                return link
        self._link, self._left_at = parent if parent and router.is_costly(parent) else None, now
        return None
