"""Random sites and dial rules, with 1 to 45 workers."""

import random

from gradmesh.protocol import Member, Membership, Site
from gradmesh.simulation.scenario import decode_amendment
from gradmesh.simulation.weight_test import create_topology

# A run's time is proportional to its workers. The defense starts at 20 workers, sites that may dial
# the leader get aggregators at 26, and a term gets seven roots at 40.
_WEIGHTS_BY_SIZE_RANGE = {(1, 3): 18, (4, 8): 45, (9, 19): 15, (20, 25): 10, (26, 45): 12}
_SHAPES = ("flat", "full", "one_way", "chain", "ring", "neutral_zone", "random")


def sample_topology(rng: random.Random) -> tuple[list[Site], list[Member], set[int]]:
    """Return a topology that can train, and its workers without rows."""
    ranges, weights = zip(*_WEIGHTS_BY_SIZE_RANGE.items(), strict=True)
    worker_count = rng.randint(*rng.choices(ranges, weights)[0])
    while True:
        shape = rng.choice(_SHAPES)
        sizes = [1] * (1 if shape == "flat" else min(worker_count, rng.randint(2, 7)))
        for _ in range(worker_count - len(sizes)):
            sizes[rng.choices(range(len(sizes)), sizes)[0]] += 1
        dials = {i: _sample_dials(rng, shape, i, len(sizes)) for i in range(len(sizes))}
        outbound_rate = rng.choice((0, 0, 0.2, 0.7))
        outbound_only = [i for i in range(worker_count) if rng.random() < outbound_rate]
        sites, members = create_topology(sizes, dials, outbound_only)
        empty_rate = rng.choice((0, 0, 0, 0.2))
        empty_workers = {i for i in range(worker_count) if rng.random() < empty_rate}
        empty_workers.update(range(sizes[0]) if shape == "neutral_zone" else ())
        if len(empty_workers) < worker_count and is_connected(sites, members):
            return sites, members, empty_workers


def is_connected(sites: list[Site], members: list[Member]) -> bool:
    return not Membership(sites, members, decode_amendment).find_disconnected_sites()


def _sample_dials(rng: random.Random, shape: str, site: int, site_count: int) -> list[int]:
    targets = {
        "one_way": range(site),
        "chain": [max(0, site - 1)],
        "ring": [(site + 1) % site_count],
        "neutral_zone": [0],
        "random": [other for other in range(site_count) if rng.random() < 0.4],
    }.get(shape, range(site_count))
    return sorted({*targets, site} if rng.random() < 0.85 else targets)
