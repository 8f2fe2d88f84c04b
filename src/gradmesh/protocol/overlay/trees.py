"""The planned spanning tree of a term. A child can always dial its parent.

Each site is a tree whose head connects to the leader, or to the next site on the way there. So a
site sends one sum and receives one entry in a round. A head is a co-signer where possible, so the
total need not cross to its site. The plan is only a preference: any worker
accepts any child, so workers may disagree about who is present.
"""

import itertools

from gradmesh.protocol.consensus.roster import Roster

# A parent clips each child by the median of its group, which is noisy in a small group.
FAN_OUT = 24
_STRIPE_PEER_COUNT = 3


class TreePlan:
    """Workers outside `present_mask` or in `slow_mask` get children only if no other can."""

    def __init__(
        self,
        roster: Roster,
        term: int,
        present_mask: int,
        has_large_vectors: bool = False,
        slow_mask: int = 0,
    ) -> None:
        self._roster = roster
        self._term = term
        self._present_mask = present_mask
        self._slow_mask = slow_mask
        self._has_large_vectors = has_large_vectors
        self._leader = roster.get_leader(term)
        self._cosigners = roster.list_cosigners(term)
        is_local = not has_large_vectors or len(roster.site_orders) == 1
        self._is_flat = is_local and len(roster.members) <= FAN_OUT + 1
        # Co-signers repeat the leader's sum, so the leader's site sums itself first. Random checks
        # do not suffice for a sum of most workers.
        local_count = len(roster.site_orders[roster.members[self._leader].site])
        self._has_local_head = bool(self._cosigners) and 2 * local_count <= len(roster.members)
        self._next_sites = self._find_next_sites()

    def list_ancestors(self, index: int) -> list[int]:
        """Return the path from the parent of worker `index` to the leader.

        It is empty if a revocation has left the worker's site without a dial path there.
        """
        ancestors = []
        while index != self._leader and self._roster.members[index].site in self._next_sites:
            index = self._find_parent(index)
            ancestors.append(index)
        return ancestors

    def list_parents(self, index: int) -> list[int]:
        """Return the ancestors, and after each site's head the worker that replaces it.

        Without that one, all children of a failed head would send their pushes across sites.
        """
        members, parents = self._roster.members, list[int]()
        ancestors = self.list_ancestors(index)
        for site, group in itertools.groupby(ancestors[:-1], lambda i: members[i].site):
            parents += group
            if self._has_local_head or site != members[self._leader].site:
                others = (
                    i for i in self._order_site(site)[0] if i not in ancestors[-1:] + parents[-1:]
                )
                parents += (i for i in itertools.islice(others, 1) if i not in (index, *ancestors))
        return parents + ancestors[-1:]

    def list_stripe_peers(self, index: int) -> list[int]:
        """Return those that worker `index` dials for stripes. They connect a site in few hops."""
        members = self._roster.members
        order = self._roster.site_orders[members[index].site]
        dialable = [i for i in order if self._roster.membership.can_dial(index, i) or i == index]
        rank, count = dialable.index(index), len(dialable)
        strides = (round(count ** (i / _STRIPE_PEER_COUNT)) for i in range(_STRIPE_PEER_COUNT))
        peers = dict.fromkeys(dialable[(rank + stride) % count] for stride in strides)
        present_mask = (self._present_mask or self._roster.mask) & ~(1 << index)
        return [peer for peer in peers if present_mask >> peer & 1]

    def _find_parent(self, index: int) -> int:
        roster, site = self._roster, self._roster.members[index].site
        reaches_leader = roster.membership.can_dial(index, self._leader)
        if reaches_leader and self._is_flat:
            return self._leader
        parents, leaves = self._order_site(site)
        if self._has_local_head and parents[:1] == [self._leader] and len(parents) > 1:
            del parents[0]
        rank = (parents + leaves).index(index)
        if parents and rank and roster.membership.can_dial(index, parents[0]):
            return parents[_find_parent_rank(rank, len(parents + leaves)) % len(parents)]
        if reaches_leader and not parents and (relays := self._list_relay_sites(site)):
            heads, _ = self._order_site(relays[rank % len(relays)])
            return heads[rank // len(relays) // FAN_OUT % len(heads)]
        if reaches_leader and rank == 0:
            return self._leader
        next_site = self._next_sites[site]
        parents, _ = self._order_site(next_site)
        if reaches_leader and next_site not in roster.membership.sites[next_site].dials:
            return self._leader
        return parents[rank // FAN_OUT % len(parents)]

    def _list_relay_sites(self, site: str) -> list[str]:
        """Return those whose heads add the large pushes of `site`, which has no dialable worker.

        As the leader's children, its workers would send each push to every co-signer too.
        """
        membership, leader_site = self._roster.membership, self._roster.members[self._leader].site
        return [
            name
            for name in membership.sites[site].dials
            if self._has_large_vectors
            and name != leader_site
            and {name, leader_site} <= set(membership.sites[name].dials)
            and name in self._roster.site_orders
            and self._order_site(name)[0]
        ]

    def _order_site(self, site: str) -> tuple[list[int], list[int]]:
        """Return the workers that may have children, the head first, and the other workers."""
        members, order = self._roster.members, self._roster.site_orders[site]
        head = [self._leader] if members[self._leader].site == site else []
        dialable = [i for i in order if members[i].is_dialable and i != self._leader]
        parents = [i for i in dialable if self._present_mask >> i & 1] or dialable
        parents = [i for i in parents if not self._slow_mask >> i & 1] or parents
        offset = self._term % max(1, len(parents))
        parents = parents[offset:] + parents[:offset]
        if root := next(([i] for i in parents if i in self._cosigners), None):
            parents = root + [i for i in parents if [i] != root]
        parents = head + parents
        return parents, sorted(set(order).difference(parents))

    def _find_next_sites(self) -> dict[str, str]:
        """Return the first site on a shortest dial path from each site to the leader."""
        membership = self._roster.membership
        dialable = membership.group_dialable_workers()
        next_sites: dict[str, str] = {}
        targets = [membership.members[self._leader].site]
        for target in targets:
            for site in membership.sites.values():
                if site.name not in next_sites and target in site.dials and dialable[target]:
                    next_sites[site.name] = target
                    targets.append(site.name)
        return next_sites


def _find_parent_rank(rank: int, worker_count: int) -> int:
    """The tree has as few levels as `FAN_OUT` allows, and groups of about equal size."""
    level_count = next(count for count in itertools.count(1) if FAN_OUT**count >= worker_count - 1)
    group_size: int = round((worker_count - 1) ** (1 / level_count))
    first_rank, parent_count = 0, 1
    for _ in range(level_count - 1):
        if rank >= first_rank + parent_count * (1 + group_size):
            first_rank, parent_count = first_rank + parent_count, parent_count * group_size
    return first_rank + rank % parent_count
