"""What the spanning trees of a job will cost and survive, before the job runs."""

from collections import Counter
from collections.abc import Sequence

from msgspec import Struct

from gradmesh.protocol import Member, Membership, Roster, Site, TreePlan, create_mask
from gradmesh.provisioning.topology import create_fixed_membership


class TreeLayout(Struct, frozen=True, kw_only=True):
    """Figures with all workers present. Each is the worst over the sites that can have the leader.

    Attributes:
        effective_node_count: For workers of equal speed.
        candidates: The workers that take turns as the leader.
        depth: The links on the longest path to the leader.
        cross_site_vectors: The pushes and versions that cross between sites in each round.
        sites_without_aggregator: For each site whose workers cannot dial one of their own, the
            vectors that they send to and get from other sites in each round. Other sites have 2.
        critical_workers: The workers without any one of which the others cannot train.
        critical_sites: The same for whole sites.
    """

    effective_node_count: float
    candidates: tuple[int, ...]
    quorum_size: int
    depth: int
    cross_site_vectors: int
    sites_without_aggregator: dict[str, int]
    critical_workers: tuple[int, ...]
    critical_sites: tuple[str, ...]


def compute_quorum_size(member_count: int) -> int:
    """Return the number of members that are a quorum, whichever they are."""
    members = [Member(index, "") for index in range(member_count)]
    roster = Roster(create_fixed_membership([Site("", ("",))], members), seed=0)
    masks = (roster.mask >> shift << shift for shift in reversed(range(member_count)))
    return next(filter(roster.is_quorum, masks)).bit_count()


def compute_effective_node_count(weights: Sequence[float], speeds: Sequence[float]) -> float:
    """A speed is the fraction of the planned minibatches that a worker computes."""
    variance = sum(weight**2 / speed for weight, speed in zip(weights, speeds, strict=True))
    return sum(weights) ** 2 / variance


def analyze_layout(membership: Membership, seed: int, weights: Sequence[float]) -> TreeLayout:
    """`weights` has the objective weight of each member with rows."""
    roster, members = Roster(membership, seed), membership.members
    graph = _SiteGraph(roster)
    depth = cross_site_vectors = 0
    site_vectors: Counter[str] = Counter()
    for term in range(len({members[index].site for index in graph.candidates})):
        plans = (TreePlan(roster, term, roster.mask, is_pull=is_pull) for is_pull in (False, True))
        paths = [[index, *plan.list_ancestors(index)] for plan in plans for index in members]
        links = [[members[index].site for index in path[:2]] for path in paths if len(path) > 1]
        counts = Counter(child for child, parent in links if child != parent)
        depth = max(depth, max(map(len, paths)) - 1)
        cross_site_vectors = max(cross_site_vectors, counts.total())
        site_vectors |= counts
    return TreeLayout(
        effective_node_count=compute_effective_node_count(weights, [1.0] * len(weights)),
        candidates=tuple(sorted(graph.candidates)),
        quorum_size=compute_quorum_size(len(members)),
        depth=depth,
        cross_site_vectors=cross_site_vectors,
        sites_without_aggregator={
            site: count
            for site, count in site_vectors.items()
            if count > 2 and not graph.has_aggregator(site)
        },
        critical_workers=tuple(i for i in sorted(members) if not graph.can_train_without(1 << i)),
        critical_sites=tuple(
            site for site, mask in graph.site_masks.items() if not graph.can_train_without(mask)
        ),
    )


class _SiteGraph:
    def __init__(self, roster: Roster) -> None:
        self._roster = roster
        self._sites = roster.membership.sites
        self._dialable_mask = create_mask(i for i, m in roster.members.items() if m.is_dialable)
        self.candidates = roster.membership.find_candidates()
        self._candidate_mask = create_mask(self.candidates)
        orders = roster.site_orders
        self.site_masks = {
            name: create_mask(orders[name]) for name in self._sites if name in orders
        }

    def has_aggregator(self, site: str) -> bool:
        return site in self._sites[site].dials and bool(self.site_masks[site] & self._dialable_mask)

    def can_train_without(self, lost_mask: int) -> bool:
        """Return whether a quorum of the others has dial paths to one of their candidates."""
        return any(
            self._roster.is_quorum(self._find_followers(site, lost_mask) | (mask & -mask))
            for site, site_mask in self.site_masks.items()
            if (mask := site_mask & self._candidate_mask & ~lost_mask)
        )

    def _find_followers(self, leader_site: str, lost_mask: int) -> int:
        targets, unreached, mask = [leader_site], set(self.site_masks), 0
        for target in targets:
            if self.site_masks[target] & self._dialable_mask & ~lost_mask:
                for site in [name for name in unreached if target in self._sites[name].dials]:
                    unreached.remove(site)
                    targets.append(site)
                    mask |= self.site_masks[site]
        return mask & ~lost_mask
