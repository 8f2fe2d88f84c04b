"""The seeded choice of every worker's peer in each slot and epoch.

The dialable workers of the core sites dial each other along a permutation, so their pulls are
doubly stochastic. No core worker pulls from any other worker, so the others need no balance. They
form tiers that lead to the core with a bounded fan-in, and only a site's first tier leaves it.
"""

import math
from collections import Counter
from dataclasses import dataclass
from itertools import chain

import numpy as np
import xxhash

from gradmesh.gossip.gossip import Indexes
from gradmesh.gossip.site_graph import SiteGraph
from gradmesh.kernels.hashing import generate_integers
from gradmesh.protocol import Membership, ProtocolSettings

NO_TARGET = -1
_TIER_FAN_IN = 3
# A first tier has this part of its site, but enough workers to give each slot its own peer.
_EXIT_FRACTION = 0.25
# Outbound-only workers also dial other sites if they outnumber their site's dialable workers by
# more than this, or if those are too few to fill the slots.
_LOCAL_FAN_IN = 4
# Outbound-only workers that outnumber their targets by more than this keep one link each.
_SINGLE_LINK_FAN_IN = 16
# In a larger cluster the permutations repeat, so that connections are reused, and a worker's
# connections and link accounts do not grow with the cluster.
_MAX_APERIODIC_MEMBER_COUNT = 17
_PERIOD_EPOCHS = 4
# A core of one worker sees the effect of its steps only after they have passed all relays and come
# back. With full steps, that delay makes the job oscillate.
LONE_CORE_DAMPING = 3
# Without relays, the links from other sites cause a shorter delay.
_REMOTE_STAR_DAMPING = 1.5
# Any core has that delay, in proportion to the workers' mean number of links to it. Its steps are
# divided by the ratio of that number to this one.
_UNDAMPED_HOP_COUNT = 1.25
# Only the core's mixing weight affects the effective node count. A higher one elsewhere shortens
# the delay of the models along the tiers, which would otherwise make the job oscillate.
_MIN_TIER_MIXING_WEIGHT = 0.5


@dataclass(frozen=True, slots=True)
class _Tier:
    """Workers outside the core, which spread evenly over `targets` from rank `offset` on."""

    workers: Indexes
    targets: Indexes
    offset: int


class RoutePlan:
    """The schedule of all workers, for one version of the membership.

    Attributes:
        core_workers: The workers that all models come from.
        mixing_weights: The weight that each worker gives a pulled model.
        relayed_counts: How many workers' pushes pass through each worker outside the core,
            including its own. In the core it is 1, or the divisor that damps the steps.
        loads: How many workers' tracker mass each worker relays or, in the core, holds on average.
    """

    def __init__(self, settings: ProtocolSettings, membership: Membership) -> None:
        self._seed = settings.seed
        self._slot_count = settings.network.neighbor_count
        self._reroute_rounds = settings.network.reroute_rounds
        self._slot_offsets = [
            slot * self._reroute_rounds // self._slot_count for slot in range(self._slot_count)
        ]
        self._index_count = membership.index_count
        self._is_periodic = len(membership.members) > _MAX_APERIODIC_MEMBER_COUNT
        self.graph = graph = SiteGraph(membership)
        # Sites that all dial each other mix fast enough with half as many links between them,
        # if each has enough workers to give the other slots different peers.
        has_local_peers = all(len(graph.groups[site]) >= self._slot_count for site in graph.core)
        is_dense = graph.is_complete and graph.cycle_widths and has_local_peers
        self._crossing_interval = 4 if is_dense else 2
        # `_route_core` otherwise rotates through the other sites with every epoch.
        has_cycles = all(graph.can_dial(s, s) and len(graph.groups[s]) > 1 for s in graph.core)
        has_fixed_crossings = bool(graph.cycle_widths) or len(graph.core) == 1
        self._has_period = self._is_periodic and has_cycles and has_fixed_crossings
        self._tiers: list[_Tier] = []
        self._assigned_counts: Counter[tuple[int, ...]] = Counter()
        self._add_dialable_tiers()
        self._add_outbound_only_tiers(membership)
        core_weight = settings.tracking.mixing_weight
        self.mixing_weights = np.full(self._index_count, max(core_weight, _MIN_TIER_MIXING_WEIGHT))
        self.relayed_counts = counts = np.ones(self._index_count)
        for tier in reversed(self._tiers):
            counts[tier.targets] += counts[tier.workers].sum() / len(tier.targets)
        core_workers = [worker for site in graph.core for worker in graph.groups[site]]
        self.core_workers = frozenset(core_workers)
        self.mixing_weights[core_workers], counts[core_workers] = core_weight, 1
        self.loads = counts.copy()
        self.loads[core_workers] = len(membership.members) / max(1, len(core_workers))
        damping = self._count_hops() / len(membership.members) / _UNDAMPED_HOP_COUNT
        if len(core_workers) == 1 < sum(map(len, graph.groups.values())):
            damping = max(damping, LONE_CORE_DAMPING)
        elif len(core_workers) == 1 < len({member.site for member in membership.members.values()}):
            damping = max(damping, _REMOTE_STAR_DAMPING)
        if damping > 1:
            counts[core_workers] = damping * self.loads[core_workers]

    def get_epochs(self, position: int) -> tuple[int, ...]:
        """Return each slot's epoch at a position on the cluster clock.

        Slots change epoch at different rounds, so a worker never replaces all its links at once.
        """
        return tuple([(position + offset) // self._reroute_rounds for offset in self._slot_offsets])

    def reduce_epoch(self, epoch: int) -> int | None:
        """Return the first epoch with the same targets, or None if they may not repeat."""
        return epoch % _PERIOD_EPOCHS if self._has_period else None

    def compute_targets(self, slot: int, epoch: int) -> Indexes:
        """Return the peer of each worker index, or `NO_TARGET`."""
        targets = np.full(self._index_count, NO_TARGET, np.intp)
        permutation_epoch = epoch % _PERIOD_EPOCHS if self._is_periodic else epoch
        label = f"{self._seed}/{slot}/{permutation_epoch}"
        self._route_core(targets, label, slot, epoch)
        for tier in self._tiers:
            ranks = tier.offset + np.arange(len(tier.workers))
            if len(tier.workers) <= _SINGLE_LINK_FAN_IN * len(tier.targets):
                stride = self._slot_count if len(tier.targets) > self._slot_count else 1
                ranks += slot + stride * permutation_epoch
            targets[tier.workers] = tier.targets.take(ranks, mode="wrap")
        return targets

    def _count_hops(self) -> float:
        """Return the sum over all workers of the mean number of links to the core."""
        hop_counts = np.zeros(self._index_count)
        for tier in self._tiers:
            hop_counts[tier.workers] = 1 + hop_counts[tier.targets].mean()
        return float(hop_counts.sum())

    def _route_core(self, targets: Indexes, label: str, slot: int, epoch: int) -> None:
        graph = self.graph
        orders = {site: _shuffle_workers(graph.groups[site], label) for site in graph.core}
        successors = {site: np.roll(order, -1) for site, order in orders.items()}
        is_crossing = slot % self._crossing_interval == 1
        for site, order in orders.items():
            has_cycle = graph.can_dial(site, site) and len(order) > 1
            others = [other for other in graph.targets[site] if other in orders]
            if others and (not has_cycle or (is_crossing and not graph.cycle_widths)):
                for rank, worker in enumerate(order):
                    other = others[(rank + epoch + slot // 2) % len(others)]
                    targets[worker] = successors[other][rank % len(orders[other])]
            elif has_cycle:
                targets[order] = successors[site]
        if is_crossing:
            # Along a cycle of sites, equally many workers of each take over the next site's links.
            used_counts = dict.fromkeys(orders, 0)
            for cycle, width in graph.cycle_widths.items():
                ranks = {s: slice(used_counts[s], used_counts[s] + width) for s in cycle}
                for site, other in zip(cycle, cycle[1:] + cycle[:1], strict=True):
                    targets[orders[site][ranks[site]]] = successors[other][ranks[other]]
                    used_counts[site] += width

    def _add_dialable_tiers(self) -> None:
        graph = self.graph
        closer_sites = {
            site: [other for other in others if graph.distances[other] < graph.distances[site]]
            for site, others in graph.targets.items()
            if site not in graph.core and graph.groups[site]
        }
        source_counts = Counter(chain.from_iterable(closer_sites.values()))
        entrances = dict(graph.groups)
        for site in sorted(closer_sites, key=graph.distances.__getitem__):
            workers = _shuffle_workers(graph.groups[site], str(self._seed)).tolist()
            targets = [worker for other in closer_sites[site] for worker in entrances[other]]
            share = sum(len(entrances[s]) / source_counts[s] for s in closer_sites[site])
            size = max(self._slot_count, math.ceil(_EXIT_FRACTION * len(workers)))
            size = min(size, math.ceil(_TIER_FAN_IN * share))
            if not (graph.can_dial(site, site) and targets):
                size = len(workers)
            entrances[site] = workers[:size]
            while workers:
                tier, workers = workers[:size], workers[size:]
                self._add_tier(tier, targets)
                targets, size = tier, size * _TIER_FAN_IN

    def _add_outbound_only_tiers(self, membership: Membership) -> None:
        graph = self.graph
        dialers: dict[str, list[int]] = {site: [] for site in graph.groups}
        for index, member in sorted(membership.members.items()):
            if not member.is_dialable:
                dialers[member.site].append(index)
        for site, workers in dialers.items():
            targets = graph.groups[site] if graph.can_dial(site, site) else []
            if len(targets) < max(self._slot_count, len(workers) / _LOCAL_FAN_IN):
                remote = (graph.groups[other] for other in graph.targets[site])
                targets = sorted(chain(targets, *remote))
            self._add_tier(workers, targets)

    def _add_tier(self, workers: list[int], targets: list[int]) -> None:
        if workers and targets:
            key = tuple(targets)
            order = _shuffle_workers(targets, str(self._seed))
            self._tiers.append(_Tier(np.array(workers), order, self._assigned_counts[key]))
            self._assigned_counts[key] += len(workers)


def _shuffle_workers(workers: list[int], label: str) -> Indexes:
    seed = xxhash.xxh3_64_intdigest(f"{label}/{workers[:1]}".encode())
    return np.array(workers, np.intp)[np.argsort(generate_integers(seed, len(workers)))]
