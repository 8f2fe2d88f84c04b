"""What the spanning trees of a job will cost and survive, before the job runs."""

import heapq
from collections import Counter
from collections.abc import Sequence
from fractions import Fraction
from itertools import accumulate

from msgspec import Struct

from gradmesh.protocol import MEMBERS_PER_ATTACKER, Roster, TreePlan, create_mask, is_quorum_of
from gradmesh.provisioning.site_graph import SiteGraph
from gradmesh.provisioning.traffic import LinkTraffic, list_transfers


class TreeLayout(Struct, frozen=True, kw_only=True):
    """Figures with all workers present. Each is the worst over the sites that can have the leader.

    Attributes:
        effective_node_count: For workers of equal speed.
        candidates: The workers that take turns as the leader.
        depth: The links on the longest path to the leader.
        cross_site_vectors: The pushes, copies and entries that cross sites in each round.
        sites_without_aggregator: For each site whose workers cannot dial one of their own, the
            vectors that they send to and get from other sites in each round. Other sites have 2.
        signature_count: The roots that sign each entry. Fewer cannot forge one.
        tolerated_attackers: The attackers whose influence is bounded, whichever workers they are.
        tolerated_absences: Training continues without this many workers, whichever they are.
        critical_workers: The workers without any one of which the others cannot train.
        critical_sites: The same for whole sites.
        busiest_link: The ordered pair of sites with the most bytes in a round. None for one site.
        capped_workers: Those whose shards are so unusual that the defence may clip them.
    """

    effective_node_count: float
    candidates: tuple[int, ...]
    quorum_size: int
    depth: int
    cross_site_vectors: int
    sites_without_aggregator: dict[str, int]
    signature_count: int
    tolerated_attackers: int
    tolerated_absences: int
    critical_workers: tuple[int, ...]
    critical_sites: tuple[str, ...]
    busiest_link: LinkTraffic | None = None
    capped_workers: tuple[int, ...] = ()


def compute_quorum_size(member_count: int) -> int:
    """Return the number of members that are a quorum, whichever they are."""
    member_mask = create_mask(range(member_count))
    masks = (member_mask >> shift << shift for shift in reversed(range(member_count)))
    return next(mask.bit_count() for mask in masks if is_quorum_of(mask, member_mask))


def compute_effective_node_count(weights: Sequence[float], speeds: Sequence[float]) -> float:
    """A speed is the fraction of the planned minibatches that a worker computes."""
    variance = sum(weight**2 / speed for weight, speed in zip(weights, speeds, strict=True))
    return sum(weights) ** 2 / variance


def list_typical_terms(roster: Roster) -> range:
    """Return one term for each site that can have the leader. The first term is 1."""
    sites = {roster.members[index].site for index in roster.membership.find_candidates()}
    return range(1, 1 + len(sites))


def analyze_layout(
    roster: Roster, weights: Sequence[float], *, has_large_vectors: bool = False
) -> TreeLayout:
    """`weights` has the objective weight of each member with rows."""
    members = roster.members
    graph = SiteGraph(roster)
    depth = cross_site_vectors = 0
    site_vectors: Counter[str] = Counter()
    for term in list_typical_terms(roster):
        plan = TreePlan(roster, term, roster.mask, has_large_vectors)
        paths = [[index, *plan.list_ancestors(index)] for index in members]
        links = [[members[index].site for index in path[:2]] for path in paths if len(path) > 1]
        # A push and a pull use each link.
        site_vectors |= Counter(child for child, parent in 2 * links if child != parent)
        depth = max(depth, max(map(len, paths)) - 1)
        transfers = list_transfers(roster, term, has_large_vectors=has_large_vectors)
        cross_site_vectors = max(cross_site_vectors, len(transfers))
    critical = tuple(i for i in sorted(members) if not graph.can_train_without(1 << i))
    quorum_size = compute_quorum_size(len(members))
    return TreeLayout(
        effective_node_count=compute_effective_node_count(weights, [1.0] * len(weights)),
        candidates=tuple(sorted(graph.candidates)),
        quorum_size=quorum_size,
        depth=depth,
        cross_site_vectors=cross_site_vectors,
        sites_without_aggregator={
            site: count
            for site, count in site_vectors.items()
            if count > 2 and not graph.has_aggregator(site)
        },
        signature_count=roster.signature_count,
        tolerated_attackers=_count_tolerated_attackers(roster, weights),
        tolerated_absences=0 if critical else max(1, graph.bound_tolerated_absences(quorum_size)),
        critical_workers=critical,
        critical_sites=tuple(
            site for site, mask in graph.site_masks.items() if not graph.can_train_without(mask)
        ),
    )


def _count_tolerated_attackers(roster: Roster, weights: Sequence[float]) -> int:
    """Attackers choose their own rows, so they may have at most 5% of the objective's weight."""
    max_weight = sum(map(Fraction, weights)) / MEMBERS_PER_ATTACKER
    largest = heapq.nlargest(roster.attacker_count * roster.is_defended, map(Fraction, weights))
    return sum(weight <= max_weight for weight in accumulate(largest))
