"""The choice of a parent, among the workers that this one can dial right now.

A worker trusts the plan until a planned ancestor fails or reports that it has no path. It then
takes any peer with a path that does not lead through itself, as in path-vector routing.
"""

import math
from collections.abc import Iterator, Sequence
from itertools import cycle, islice, takewhile

from gradmesh.protocol.consensus.roster import Roster
from gradmesh.protocol.overlay.links import Link, LinkTable
from gradmesh.protocol.overlay.trees import TreePlan
from gradmesh.protocol.wire.masks import decode_mask
from gradmesh.protocol.wire.messages import Path

_SEARCH_WIDTH = 3
# A search tries this many peers in two liveness timeouts, and then needs no further handshake.
_MAX_SWEPT_COUNT = 48
# After a leader's failure, outdated paths would otherwise be tried in every order.
_MAX_REROUTES_PER_TICK = 2


class Router:
    """This worker's position in the tree of one term.

    Attributes:
        path: Its ancestors, which are none for the leader. None while it has no parent.
        subtree_mask: This worker, and all that push through it, or did in their latest term.
        lagging_mask: Those below it that are known to have no total in time.
        silent_mask: Those below it whose parents have had no push for a liveness timeout.
        rejoining_mask: Those below it that ask for time to catch up.
        stripe_links: Those that it dials in its site to exchange the stripes of large totals.
        catch_up_link: That to its source in the `CatchUpTree`, while it has one.
        suspects: The workers that it takes as its parent only if there is no other.
        is_leading: Whether it is the root. It is False once the leader has resigned.
    """

    def __init__(
        self,
        index: int,
        term: int,
        roster: Roster,
        present_mask: int,
        links: LinkTable,
        *,
        has_large_vectors: bool = False,
        slow_mask: int = 0,
    ) -> None:
        self._index = index
        self._term = term
        self._roster = roster
        self._links = links
        self._has_large_vectors = has_large_vectors
        self._ancestors = self._plan_ancestors(term, present_mask, slow_mask) if term else []
        self.stripe_links: list[Link] = []
        if has_large_vectors and term and index in roster.members:
            peers = TreePlan(roster, term, present_mask).list_stripe_peers(index)
            self.stripe_links = list(map(links.get_link, peers))
        self.catch_up_link: Link | None = None
        self._search_order: Iterator[int] | None = None
        self._searched_peers: list[int] = []
        self._restored_peers: set[int] = set()
        self._omitting_peers: set[int] = set()
        # A site that was cut off as a whole has no better parents than its own.
        absent = {peer for peer in self._ancestors if not present_mask >> peer & 1}
        self.suspects = absent - {roster.get_leader(term)} if present_mask >> index & 1 else set()
        for link in map(links.get_link, self._ancestors):
            # That worker may have started since it refused a dial.
            if link.asked_at == -math.inf:
                link.asked_at = math.inf
        self._lost_at = self._updated_at = -math.inf
        self._found_at = math.inf
        self._reroute_count = 0
        self._cosigners = roster.list_cosigners(term) if term else []
        self._upcoming_peers: list[int] = []
        self._cold_links: list[Link] = []
        self.is_leading = False
        self.parent: Link | None = None
        self.path: Path = None
        self.children: dict[int, Link] = {}
        self.subtree_mask = 1 << index
        self.lagging_mask = self.silent_mask = self.rejoining_mask = 0

    @property
    def pulled_link(self) -> Link | None:
        """The link on which it asks for entries."""
        return self.catch_up_link or self.parent

    def update_routes(self, now: float) -> None:
        self._updated_at = now
        if self.is_leading:
            self.path = ()
        else:
            self._update_parent(now)
        if self._is_settled:
            self._searched_peers = []
        elif not self._searched_peers:
            self._search_parents()
        self.children, self.subtree_mask = {}, 1 << self._index
        self.lagging_mask = self.silent_mask = self.rejoining_mask = 0
        for link in self._links.live_links:
            if (
                link.state.subtree
                and link.state.term <= self._term
                and link.peer not in (self.path or ())
                # A child that receives nothing cannot know that its last state has not arrived.
                and now < link.asked_at + self._links.timeout_seconds
            ):
                self.children[link.peer] = link
                self.subtree_mask |= (mask := decode_mask(link.state.subtree))
                self.lagging_mask |= mask & decode_mask(link.state.lagging)
                self.rejoining_mask |= mask & decode_mask(link.state.rejoining)
                is_silent = now >= link.pushed_at + 2 * self._links.timeout_seconds
                self.silent_mask |= mask if is_silent else mask & decode_mask(link.state.slow)

    def restore_parent(self, head_index: int, now: float) -> bool:
        """Return to a planned parent that has caught up, between rounds or while the job waits.

        Each gets one such chance in a term, because its next failure costs a timeout.
        """
        for link in map(self._links.get_link, self._list_better_parents()):
            is_current = link.state.term == self._term and link.head.index >= head_index - 2
            if link not in self._links.live_links:
                continue
            # The answer reports its head, in time for the next entry or the one after that.
            self._links.request_probe(link)
            if is_current and self._get_path(link, now):
                self._links.mark_due(filter(None, [self.parent, link]))
                self._restored_peers.add(link.peer)
                self.parent = link
                return True
        return False

    def mark_parent_due(self) -> None:
        self._links.mark_due(filter(None, [self.parent]))

    def find_child(self, index: int) -> Link | None:
        """Return the link through which worker `index` pushes."""
        links = self.children.values()
        return next((k for k in links if decode_mask(k.state.subtree) >> index & 1), None)

    def continue_search(self) -> None:
        """Call it once in each tick."""
        self._reroute_count = 0
        if self._searched_peers:
            self._search_parents()

    def suspect_parent(self, *, has_omitted: bool = False) -> bool:
        """Look for another parent, and return False if there can be no better one.

        The other children leave a parent that has failed, but not one that omits only this worker.
        So with `has_omitted`, any later parent whose path leads through it is suspected too.
        """
        if self.parent is None or self.parent.peer == self._roster.get_leader(self._term):
            return False
        self.suspects.add(self.parent.peer)
        if has_omitted:
            self._omitting_peers.add(self.parent.peer)
        return True

    def prepare_term(self, next_term: int, present_mask: int, slow_mask: int = 0) -> None:
        """Dial ahead. That link hides a handshake, and carries view changes if the leader fails."""
        self._upcoming_peers = self._plan_ancestors(next_term, present_mask, slow_mask)[:1]
        cosigners, parents = self._roster.list_cosigners(next_term), self._upcoming_peers
        peers = parents + self._list_role_peers(next_term, cosigners, parents)
        links = list(map(self._links.get_link, dict.fromkeys(peers)))
        for link in links:
            self._links.request_probe(link)
        if self._roster.get_leader(next_term) == self._index:
            links = [self._links.get_link(peer, is_dialed=False) for peer in cosigners]
        members = self._roster.members
        if self._has_large_vectors and self._index in members:
            site, kept = members[self._index].site, self.list_kept_links()
            self._cold_links = [k for k in links if members[k.peer].site != site and k not in kept]

    def take_cold_links(self) -> list[Link]:
        """Return the new connections to other sites that will carry vectors in the next term."""
        links = [link for link in self._cold_links if link.heard_at > -math.inf]
        self._cold_links = [link for link in self._cold_links if link not in links]
        return links

    def list_kept_links(self) -> list[Link]:
        """Return the links whose failure this worker must notice."""
        peers = self._list_role_peers(self._term, self._cosigners, (self.path or ())[:1])
        peers += self._searched_peers + self._list_better_parents()
        if not self._is_settled:
            peers += self._list_dialed_ancestors() + self._upcoming_peers
        peers += [peer for peer, link in self.children.items() if link.is_dialed]
        pulled_links = filter(None, [self.parent, self.catch_up_link])
        return [*pulled_links, *map(self._links.get_link, peers), *self.stripe_links]

    def shares_stripes(self, link: Link) -> bool:
        own, peer = map(self._roster.members.get, (self._index, link.peer))
        return self._has_large_vectors and bool(own and peer and own.site == peer.site)

    def is_costly(self, link: Link) -> bool:
        """Return whether it leads to another site, to which a large entry should cross once."""
        return self._has_large_vectors and not self.shares_stripes(link)

    @property
    def _is_settled(self) -> bool:
        return self.is_leading or not (self.parent is None or self.parent.peer in self.suspects)

    def _list_dialed_ancestors(self) -> list[int]:
        """Stop at one that answers, or at two that may. Otherwise all would dial the leader."""
        links, untried_count = self._links, 0
        for count, link in enumerate(map(links.get_link, self._ancestors), 1):
            if link.peer not in self.suspects:
                untried_count += links.is_responsive(link.peer, self._updated_at)
                if link in links.live_links or untried_count == 2:
                    return self._ancestors[:count]
        return self._ancestors

    def _list_better_parents(self) -> list[int]:
        """A change of parents can cost a worker one round, which only large vectors justify."""
        if not (self._has_large_vectors and (parent := self.parent)):
            return []
        peers = takewhile(lambda peer: peer != parent.peer, self._list_dialed_ancestors())
        return [i for i in peers if i not in self.suspects and i not in self._restored_peers]

    def _list_role_peers(
        self, term: int, cosigners: list[int], parents: Sequence[int]
    ) -> list[int]:
        """A co-signer dials the leader. The leader's children copy large pushes to co-signers."""
        leader = self._roster.get_leader(term)
        peers = [leader] * (self._index in cosigners)
        if self._has_large_vectors and leader in parents:
            peers += (i for i in cosigners if self._roster.membership.can_dial(self._index, i))
        return peers

    def _plan_ancestors(self, term: int, present_mask: int, slow_mask: int) -> list[int]:
        if self._index not in self._roster.members:
            ancestors = [self._roster.get_leader(term)]
        else:
            plan = TreePlan(self._roster, term, present_mask, self._has_large_vectors, slow_mask)
            ancestors = plan.list_parents(self._index)
        return [peer for peer in ancestors if self._roster.membership.can_dial(self._index, peer)]

    def _update_parent(self, now: float) -> None:
        """A suspected parent is kept until there is another."""
        if self.parent and self._get_path(self.parent, now) is None:
            self.parent, self._lost_at = None, now
        if not self._is_settled:
            other = self._find_planned_parent(self.suspects, now) or self._find_other_parent(now)
            self.parent = other or self.parent or self._find_planned_parent(set(), now)
        self.path = self._get_path(self.parent, now) if self.parent else None
        if self.parent:
            self._found_at = math.inf
        if self._is_settled and self._omitting_peers.intersection(self.path or ()):
            self.suspect_parent()
            self._update_parent(now)

    def _get_path(self, link: Link, now: float) -> Path:
        links = self._links
        if not (
            links.is_responsive(link.peer, now) if link.is_dialed else link in links.live_links
        ):
            return None
        if link.state.term != self._term:
            return (link.peer,)
        path = link.state.path
        if path is None or self._index in path or len(path) >= len(self._roster.members):
            return None
        return (link.peer, *path)

    def _find_planned_parent(self, suspects: set[int], now: float) -> Link | None:
        """An ancestor that answers has tried those above it, so their timeouts do not add up."""
        for peer in self._ancestors:
            if peer not in suspects and self._links.is_responsive(peer, now):
                link = self._links.get_link(peer)
                return link if self._get_path(link, now) else None
        return None

    def _find_other_parent(self, now: float) -> Link | None:
        """A path that was announced before the own one broke has probably broken with it.

        A worker whose dials all fail pushes over a connection that it has accepted.
        """
        members, ranks = self._roster.members, {}
        own = members.get(self._index)
        for link in self._links.live_links:
            is_current = link.state.term == self._term and link.heard_at > self._lost_at
            is_better = not (self.parent and link.peer in self.suspects)
            if (
                is_current
                and link.peer in members
                and is_better
                and (path := self._get_path(link, now))
            ):
                is_remote = own is None or members[link.peer].site != own.site
                ranks[link] = (
                    len(self.suspects.intersection(path)),
                    not link.is_dialed,
                    is_remote,
                    len(path),
                )
        self._found_at = min(self._found_at, now) if ranks else math.inf
        if now < self._found_at + self._count_local_ancestors() * self._links.timeout_seconds:
            return None
        if self._reroute_count >= _MAX_REROUTES_PER_TICK:
            return None
        self._reroute_count += 1
        return min(ranks, key=ranks.__getitem__)

    def _count_local_ancestors(self) -> int:
        """Count the planned ones in the site that search too. Each gets a timeout to find a path.

        Otherwise each worker of a site that was cut off would pull large entries from another site.
        """
        links = (self._links.get_link(i) for i in self._ancestors if i not in self.suspects)
        searching = (k for k in links if k in self._links.live_links and k.state.path is None)
        return 0 if self.parent else sum(map(self.shares_stripes, searching))

    def _search_parents(self) -> None:
        """Try new peers. In a large job, keep those that search too, and will announce a path."""
        if self._search_order is None:
            can_dial, index = self._roster.membership.can_dial, self._index
            peers = [peer for peer in self._roster.members if can_dial(index, peer)]
            # Each worker has its own order, so that together they soon try every peer.
            self._search_order = cycle(sorted(peers, key=lambda x: hash((index, self._term, x))))
        is_large, live_links = len(self._roster.members) > _MAX_SWEPT_COUNT, self._links.live_links
        links = map(self._links.get_link, dict.fromkeys(self._searched_peers) if is_large else ())
        peers = [link.peer for link in links if link in live_links and link.state.path is None]
        self._searched_peers = peers + list(islice(self._search_order, _SEARCH_WIDTH - len(peers)))
        for link in self.list_kept_links() if self._searched_peers else ():
            self._links.request_probe(link)
