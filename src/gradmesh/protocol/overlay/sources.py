"""Which neighbors have a checkpoint, and from which of them a worker may download it."""

import math
from collections.abc import Iterable

from gradmesh.protocol.consensus.members import Membership
from gradmesh.protocol.overlay.links import UNKNOWN_STATE, Link, LinkTable
from gradmesh.protocol.overlay.routes import Router
from gradmesh.protocol.wire.entries import CheckpointId, EntryId
from gradmesh.protocol.wire.messages import PeerState

# A neighbor can claim to catch up for ever, so the wait ends after this many start timeouts.
_MAX_WAIT_TIMEOUTS = 8


class SourceSelector:
    """Leaves a download from another site to a neighbor in the own site, if one will make it.

    Otherwise each worker of a site that returns would fetch a copy across the same link.
    """

    def __init__(self, index: int, membership: Membership, links: LinkTable) -> None:
        self._index = index
        self._members = membership.members
        self._links = links
        self._started_at = self._removed_at = math.inf
        self._awaited_at = -math.inf

    def list_sources(self, parent: Link | None, *, is_urgent: bool) -> list[Link]:
        """For a worker that has its base."""
        self._started_at = math.inf
        has_local_parent = parent is not None and self._shares_site(parent.peer)
        return self._sort_links(parent, is_local=has_local_parent and not is_urgent)

    def list_base_sources(
        self, router: Router, head: EntryId, now: float, start_timeout_seconds: float
    ) -> list[Link]:
        """The neighbors get a link timeout to notice that they are behind too."""
        parent, link = router.parent, router.catch_up_link
        is_first, self._started_at = self._started_at == math.inf, min(self._started_at, now)
        if is_first or self._has_local_download(parent, head):
            self._awaited_at = now
        if link and now < self._started_at + self._links.timeout_seconds:
            return [link] if link in self._links.live_links else []
        limit = self._started_at + _MAX_WAIT_TIMEOUTS * start_timeout_seconds
        is_waiting = now < min(self._awaited_at + self._links.timeout_seconds, limit)
        has_neighbors = any(self._shares_site(i) for i in self._members if i != self._index)
        return self._sort_links(router.pulled_link, is_local=is_waiting and has_neighbors)

    def list_scarce_checkpoints(self, missing: Iterable[CheckpointId]) -> list[CheckpointId]:
        """Return those that half of the members lack, so that few more losses would be final."""
        states = self._list_member_states()
        return [
            item
            for item in missing
            if 2 * (1 + sum(item.entry.index in state.missing_checkpoints for state in states))
            >= len(self._members)
        ]

    def is_last_source(
        self, stored: Iterable[CheckpointId], served_at: float, now: float, timeout_seconds: float
    ) -> bool:
        """For a removed worker. Return whether it must stay, because no member may have a copy."""
        self._removed_at = min(self._removed_at, now)
        states = [state for state in self._list_member_states() if not state.is_behind]
        return now < max(self._removed_at, served_at) + timeout_seconds and any(
            all(item.entry.index in state.missing_checkpoints for state in states)
            for item in stored
        )

    def _list_member_states(self) -> list[PeerState]:
        links = (link for link in self._links.live_links if link.state is not UNKNOWN_STATE)
        return list({k.peer: k.state for k in links if k.peer in self._members}.values())

    def _has_local_download(self, parent: Link | None, head: EntryId) -> bool:
        """Among those whose parents are in other sites, the order of indexes prevents a cycle."""
        if parent and self._shares_site(parent.peer):
            return parent.state.is_behind or parent.head.is_newer_than(head)
        return any(
            link.state.is_behind and link.peer < self._index and self._shares_site(link.peer)
            for link in self._links.live_links
            if link.state.path and not self._shares_site(link.state.path[0])
        )

    def _sort_links(self, parent: Link | None, *, is_local: bool) -> list[Link]:
        ranks = {
            k: (not self._shares_site(k.peer), k is not parent) for k in self._links.live_links
        }
        links = sorted(ranks, key=ranks.__getitem__)
        return [link for link in links if not (is_local and ranks[link][0])]

    def _shares_site(self, index: int) -> bool:
        own, peer = map(self._members.get, (self._index, index))
        return bool(own and peer and own.site == peer.site)
