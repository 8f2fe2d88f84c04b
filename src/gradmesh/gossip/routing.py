"""One worker's neighbors: the peers of the route plan, and their replacements."""

from collections.abc import Callable, Iterator
from itertools import takewhile

from gradmesh.gossip.route_plan import NO_TARGET, RoutePlan
from gradmesh.protocol import Membership, ProtocolSettings

_MAX_SKIPPED_PEERS = 8


class Router:
    """The schedule of one worker, for one version of the membership."""

    def __init__(self, settings: ProtocolSettings, membership: Membership, index: int) -> None:
        self._plan = RoutePlan(settings, membership)
        self._membership = membership
        self._index = index
        self._planned_peers: dict[tuple[int, int | None], tuple[int, list[int]]] = {}
        self.get_epochs = self._plan.get_epochs
        # A worker that an amendment is yet to add has no row in the plan, and runs no round.
        self.mixing_weight = float(self._plan.mixing_weights.take(index, mode="clip"))
        self.relayed_count = float(self._plan.relayed_counts.take(index, mode="clip"))
        self.is_in_core = index in self._plan.core_workers
        self.load = float(self._plan.loads.take(index, mode="clip"))
        self.dialable_peers = [
            p for p in sorted(membership.members) if membership.can_dial(index, p)
        ]

    def is_link_into_core(self, peer: int) -> bool:
        return not self.is_in_core and peer in self._plan.core_workers

    def select_neighbors(self, position: int, is_usable: Callable[[int], bool]) -> list[int]:
        """Return the first usable candidate of each slot. A peer may fill several slots."""
        if not self.dialable_peers:
            return []
        selected = (
            next(filter(is_usable, self._iterate_candidates(slot, epoch)), None)
            for slot, epoch in enumerate(self.get_epochs(position))
        )
        return [peer for peer in selected if peer is not None]

    def _iterate_candidates(self, slot: int, epoch: int) -> Iterator[int]:
        peers = self._get_planned_peers(slot, epoch)
        # Taking over the link of an unusable peer keeps a permutation of the remaining workers.
        yield from takewhile(lambda peer: self._membership.can_dial(self._index, peer), peers)
        rotation = self._index + slot + epoch
        for site in self._list_fallback_sites(peers[0], rotation):
            workers = self._plan.graph.groups[site]
            start = rotation % len(workers)
            yield from (peer for peer in workers[start:] + workers[:start] if peer != self._index)

    def _get_planned_peers(self, slot: int, epoch: int) -> list[int]:
        """Return the slot's peer, that peer's peer, and so on."""
        reduced_epoch = self._plan.reduce_epoch(epoch)
        key, epoch = (slot, reduced_epoch), epoch if reduced_epoch is None else reduced_epoch
        if key not in self._planned_peers or self._planned_peers[key][0] != epoch:
            targets = self._plan.compute_targets(slot, epoch)
            peers = [int(targets[self._index])]
            while len(peers) < _MAX_SKIPPED_PEERS:
                peers.append(int(targets[peers[-1]]))
            self._planned_peers[key] = epoch, peers
        return self._planned_peers[key][1]

    def _list_fallback_sites(self, planned_peer: int, rotation: int) -> list[str]:
        """Return the planned peer's site, then the remote sites, then the own site."""
        graph, members = self._plan.graph, self._membership.members
        own_site = members[self._index].site
        remote_sites = graph.targets[own_site]
        start = rotation % max(1, len(remote_sites))
        planned_sites = [] if planned_peer == NO_TARGET else [members[planned_peer].site]
        sites = dict.fromkeys([*planned_sites, *remote_sites[start:], *remote_sites, own_site])
        return [site for site in sites if graph.can_dial(own_site, site)]
