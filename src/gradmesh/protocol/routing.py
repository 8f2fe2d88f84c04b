"""The seeded routing schedule.

Every worker derives the same permutation of each site's dialable workers for a slot and an epoch.
Inside a site, a dialable worker dials its successor in the permutation, so each slot is one cycle
through the site and the pulls are doubly stochastic. Other dialers spread evenly over the
permutation. Every second slot crosses sites. Slots change epoch at different rounds, so a worker never
replaces all its connections at once.
"""

from collections.abc import Callable, Iterator

import numpy as np
import xxhash

from gradmesh.kernels.hashing import generate_integers
from gradmesh.protocol.membership import Membership
from gradmesh.protocol.settings import ProtocolSettings


class Router:
    """The schedule of one worker, for one version of the membership."""

    def __init__(self, settings: ProtocolSettings, membership: Membership, index: int) -> None:
        self._seed = settings.seed
        self._slot_count = settings.network.neighbor_count
        self._reroute_rounds = settings.network.reroute_rounds
        self._index = index
        member = membership.members.get(index)
        dials = membership.sites[member.site].dials if member else ()
        self._groups = {
            site: workers
            for site, workers in membership.group_dialable_workers().items()
            if site in dials and workers and workers != [index]
        }
        self._local_sites = [site for site in self._groups if member and site == member.site]
        # Listing sites cyclically from the own one makes each rotation a matching between sites.
        names = list(membership.sites)
        start = names.index(member.site) if member else 0
        self._remote_sites = [s for s in names[start + 1 :] + names[:start] if s in self._groups]
        self._rank = sum(
            other.index < index and other.site == member.site
            for other in membership.members.values()
            if member
        )
        self.dialable_peers = [
            peer for workers in self._groups.values() for peer in workers if peer != index
        ]

    def get_epochs(self, position: int) -> tuple[int, ...]:
        """Return each slot's epoch at a position on the cluster clock."""
        return tuple(
            (position + slot * self._reroute_rounds // self._slot_count) // self._reroute_rounds
            for slot in range(self._slot_count)
        )

    def select_neighbors(self, position: int, is_usable: Callable[[int], bool]) -> list[int]:
        """Return the first usable candidate of each slot. A peer may fill several slots."""
        selected = (
            next(filter(is_usable, self._iterate_candidates(slot, epoch)), None)
            for slot, epoch in enumerate(self.get_epochs(position))
        )
        return [peer for peer in selected if peer is not None]

    def _iterate_candidates(self, slot: int, epoch: int) -> Iterator[int]:
        rotation = (self._rank + epoch + slot // 2) % max(1, len(self._remote_sites))
        remote_sites = self._remote_sites[rotation:] + self._remote_sites[:rotation]
        if slot % 2:
            sites = remote_sites + self._local_sites
        else:
            sites = self._local_sites + remote_sites
        for site in sites:
            workers = self._groups[site]
            seed = xxhash.xxh3_64_intdigest(f"{self._seed}/{slot}/{epoch}/{site}".encode())
            order = [workers[i] for i in np.argsort(generate_integers(seed, len(workers))).tolist()]
            start = order.index(self._index) if self._index in order else self._rank % len(order)
            yield from (peer for peer in order[start:] + order[:start] if peer != self._index)
