"""The choice of parents, among the workers that this one can dial right now.

A worker trusts the plan until a planned ancestor fails or reports that it has no path. It then
takes any peer with a path that does not lead through itself, as in path-vector routing.
"""

import math
from collections.abc import Iterator
from itertools import cycle, islice

import numpy as np
from numpy.typing import NDArray

from gradmesh.protocol.exchange.trees import TreePlan
from gradmesh.protocol.membership.links import Link, LinkTable
from gradmesh.protocol.membership.roster import Roster, decode_mask
from gradmesh.protocol.messages import Path

_SEARCH_WIDTH = 3
# After a leader's failure, outdated paths would otherwise be tried in every order.
_MAX_REROUTES_PER_TICK = 2
# A worker waits longer than its parent does, because the omitting worker may be above both.
_OMISSIONS_PER_LEVEL = 3


class Route:
    """This worker's position in one tree of one term. `path` is None while it has no parent."""

    def __init__(
        self,
        index: int,
        term: int,
        roster: Roster,
        present_mask: int,
        links: LinkTable,
        *,
        is_pull: bool,
    ) -> None:
        self._index = index
        self._term = term
        self._members = roster.members
        self._links = links
        self._is_pull = is_pull
        self._lost_at = -math.inf
        self._leader = roster.get_leader(term)
        self.suspects: set[int] = set()
        self._omission_count = self.reroute_count = 0
        ancestors = TreePlan(roster, term, present_mask, is_pull=is_pull).list_ancestors(index)
        self._planned_path = ancestors
        self.ancestors = [peer for peer in ancestors if roster.membership.can_dial(index, peer)]
        self.parent: Link | None = None
        self.path: Path = None

    @property
    def is_settled(self) -> bool:
        return self.parent is not None and self.parent.peer not in self.suspects

    def update_parent(self, now: float) -> None:
        """A suspected parent is kept until there is another."""
        if self.parent and self._get_path(self.parent, now) is None:
            self.parent, self._lost_at = None, now
        if not self.is_settled:
            other = self._find_planned_parent(now) or self._find_other_parent(now)
            self.parent = other or self.parent
        self.path = self._get_path(self.parent, now) if self.parent else None

    def avoid_peers(self, peers: set[int]) -> None:
        """Suspect those that this worker can bypass by dialing a higher ancestor."""
        self.suspects |= peers.intersection(self.ancestors[:-1])

    def adopt_parent(self, link: Link, now: float) -> None:
        if self._offers_path(link, now):
            self.parent = link

    def check_ancestors(self, term: int, parents: NDArray[np.uint16]) -> None:
        """Leave a planned parent that pushes to an unplanned one, which may not check its sums."""
        ancestor, planned = int(parents[self._index]), self._planned_path
        if term == self._term and self.parent and self.parent.peer == ancestor in planned:
            for peer in planned[:-1]:
                ancestor = int(parents[peer]) if ancestor == peer else ancestor
            if ancestor != self._leader:
                self.count_omission()

    def count_omission(self) -> None:
        """The depth is taken from the plan, because an announced path may be false."""
        if self.parent and (peer := self.parent.peer) != self._leader:
            self._omission_count += 1
            ancestors = self._planned_path
            depth = len(ancestors) - (ancestors.index(peer) if peer in ancestors else 0)
            if self._omission_count >= _OMISSIONS_PER_LEVEL * (depth - 1):
                self.suspects.add(peer)
                self._omission_count = 0

    def _offers_path(self, link: Link, now: float) -> bool:
        is_current = link.is_dialed and link.state.term == self._term and link.peer in self._members
        return is_current and self._get_path(link, now) is not None

    def _get_path(self, link: Link, now: float) -> Path:
        if not self._links.is_responsive(link.peer, now):
            return None
        if link.state.term != self._term:
            return (link.peer,)
        path = link.state.pull_path if self._is_pull else link.state.push_path
        if path is None or self._index in path or len(path) >= len(self._members):
            return None
        return (link.peer, *path)

    def _find_planned_parent(self, now: float) -> Link | None:
        """An ancestor that answers has tried those above it, so their timeouts do not add up."""
        for peer in self.ancestors:
            if peer not in self.suspects and self._links.is_responsive(peer, now):
                link = self._links.get_link(peer)
                return link if self._get_path(link, now) else None
        return None

    def _find_other_parent(self, now: float) -> Link | None:
        """A path that was announced before the own one broke has probably broken with it."""
        site, suspects = self._members[self._index].site, self.suspects
        ranks = {
            link: (
                len(suspects.intersection(path)),
                self._members[link.peer].site != site,
                len(path),
            )
            for link in self._links.recent_links
            if link.heard_at > self._lost_at and self._offers_path(link, now)
            if not (self.parent and link.peer in suspects) and (path := self._get_path(link, now))
        }
        if not ranks or self.reroute_count >= _MAX_REROUTES_PER_TICK:
            return None
        self.reroute_count += 1
        return min(ranks, key=ranks.__getitem__)


class Router:
    """Both routes of a worker, its children, and the probes that find other workers.

    Attributes:
        subtree_mask: This worker, and all that push through it.
        tunnel: The one to the leader, while this worker co-signs and its dial has no answer.
    """

    def __init__(self, index: int, links: LinkTable) -> None:
        self._index = index
        self._links = links
        self._roster: Roster | None = None
        self._search_order: Iterator[int] = iter(())
        self._probe_order: Iterator[int] = iter(())
        self._searched_peers: list[int] = []
        self.dialable_peers: list[int] = []
        self.parents: list[Link] = []
        self.has_parents = False
        self.tunnel: Link | None = None
        self.children: set[int] = set()
        self.subtree_mask = 1 << index

    def start_term(self, term: int, roster: Roster, present_mask: int) -> None:
        index = self._index
        if roster is not self._roster:
            peers = [peer for peer in roster.members if roster.membership.can_dial(index, peer)]
            # Each worker has its own order, so that together they soon try every peer.
            peers.sort(key=lambda peer: hash((index, peer)))
            self._search_order, self._probe_order = cycle(peers), cycle(peers)
            self.dialable_peers = peers
        self._term, self._roster = term, roster
        self.push, self.pull = self._plan_routes(term, present_mask)
        self._planned_peers = self._list_peers(term, [self.push, self.pull])
        self._upcoming_peers: list[int] | None = None
        self._is_cosigner, self.tunnel = index in roster.list_cosigners(term), None

    def prepare_term(self, next_term: int, present_mask: int) -> None:
        """Its links hide its handshakes, and carry complaints if the current leader fails."""
        if self._upcoming_peers is None:
            routes = self._plan_routes(next_term, present_mask)
            self._upcoming_peers = self._list_peers(next_term, routes)

    def update_routes(self, now: float, *, is_leading: bool) -> None:
        if not is_leading:
            self.push.update_parent(now)
            self.pull.update_parent(now)
        self.parents = [*filter(None, (self.push.parent, self.pull.parent))]
        self.has_parents = is_leading or (self.push.is_settled and self.pull.is_settled)
        if self.has_parents:
            self._searched_peers = []
        elif not self._searched_peers:
            self._search_parents()
        self.children, self.subtree_mask = set(), 1 << self._index
        assert self._roster is not None
        if self._is_cosigner:
            self._update_tunnel(self._roster.get_leader(self._term), now)
        for link in self._links.recent_links:
            if link.state.subtree and link.state.term == self._term and not link.is_dialed:
                self.children.add(link.peer)
                self.subtree_mask |= decode_mask(link.state.subtree) & self._roster.mask

    def list_kept_links(self) -> list[Link]:
        peers = self._planned_peers + (self._upcoming_peers or []) + self._searched_peers
        return [*self.parents, *map(self._links.get_link, peers)]

    def probe_peers(self, absent_mask: int, now: float) -> None:
        """Continue the search for a parent, and take a turn at probing the absent and the failed.

        Those probes bring terms and the final version to workers that can dial nobody.
        """
        self.push.reroute_count = self.pull.reroute_count = 0
        if self._searched_peers:
            self._search_parents()
        for peer in islice(self._probe_order, 1):
            if absent_mask >> peer & 1 or not self._links.is_responsive(peer, now):
                self._links.request_probe(self._links.get_link(peer))

    def _update_tunnel(self, leader: int, now: float) -> None:
        """It opens before the dial has timed out, because the leader waits only that long."""
        links, path, self.tunnel = self._links, self.push.path or (), None
        is_overdue = not links.is_responsive(leader, now + links.timeout_seconds / 2)
        is_connected = links.get_link(leader) in links.recent_links
        if is_overdue and not is_connected and len(path) > 1 and path[-1] == leader:
            self.tunnel = links.get_tunnel(leader, is_dialed=True)
            self.tunnel.route = (self._index, *dict.fromkeys(path))

    def _plan_routes(self, term: int, present_mask: int) -> list[Route]:
        assert self._roster is not None
        arguments = (self._index, term, self._roster, present_mask, self._links)
        return [Route(*arguments, is_pull=is_pull) for is_pull in (False, True)]

    def _list_peers(self, term: int, routes: list[Route]) -> list[int]:
        """Return the planned parents, and the roots that get this worker's signatures or copies."""
        assert self._roster is not None
        peers = [peer for route in routes for peer in route.ancestors[:1]]
        leader, cosigners = self._roster.get_leader(term), self._roster.list_cosigners(term)
        if peers[:1] == [leader]:
            peers += [
                peer for peer in cosigners if self._roster.membership.can_dial(self._index, peer)
            ]
        return [*peers, leader] if self._index in cosigners else peers

    def _search_parents(self) -> None:
        self._searched_peers = list(islice(self._search_order, _SEARCH_WIDTH))
        for link in self.list_kept_links():
            self._links.request_probe(link)
