"""The seeded routing schedule."""

import random

import numpy as np
import pytest

from gradmesh.gossip.route_plan import NO_TARGET, RoutePlan
from gradmesh.gossip.routing import Router
from gradmesh.gossip.testing.quadratic import create_topology
from gradmesh.protocol import Membership, ProtocolSettings
from gradmesh.simulation.scenario import decode_amendment

SETTINGS = ProtocolSettings(rounds=1000)
POSITIONS = range(0, 600, 15)
RING = {site: [site, (site + 1) % 6] for site in range(6)}
CHAIN = {site: [site, max(site - 1, 0)] for site in range(6)}
STAR = {site: [site, 0] for site in range(6)}


def create_membership(*topology_arguments):
    return Membership(*create_topology(*topology_arguments), decode_amendment)


def create_routers(*topology_arguments):
    membership = create_membership(*topology_arguments)
    return membership, [Router(SETTINGS, membership, index) for index in membership.members]


def compute_schedule(membership, epoch_count=8):
    """Return the peer of each worker, by epoch and slot."""
    plan = RoutePlan(SETTINGS, membership)
    return np.array([[plan.compute_targets(s, e) for s in range(4)] for e in range(epoch_count)])


def measure_cross_site_fraction(membership):
    sites = np.array([member.site for member in membership.members.values()])
    return (sites[compute_schedule(membership)] != sites).mean()


@pytest.mark.parametrize(
    "topology",
    [
        *[(sizes,) for sizes in ([2], [9], [4, 4], [5, 5, 5], [3] * 6, [1] * 4)],
        ([40, 5, 7, 11],),
        ([9, 5, 7, 11, 6, 8], RING),
    ],
)
def test_every_slot_is_a_permutation(topology):
    """A permutation mixed with the identity is doubly stochastic."""
    _, routers = create_routers(*topology)
    indexes = np.arange(len(routers))[:, None]
    for position in POSITIONS:
        neighbors = np.array([r.select_neighbors(position, lambda _: True) for r in routers])
        assert (np.sort(neighbors, axis=0) == indexes).all()
        assert (neighbors != indexes).all()


@pytest.mark.parametrize("dead_workers", [{3, 4, 17, 30}, set(range(12))], ids=["some", "site"])
def test_slots_stay_permutations_of_the_live_workers(dead_workers):
    _, routers = create_routers([12, 10, 14])
    live_workers = [index for index in range(36) if index not in dead_workers]
    for position in POSITIONS:
        neighbors = [
            routers[i].select_neighbors(position, live_workers.__contains__) for i in live_workers
        ]
        assert (live_workers == np.sort(neighbors, axis=0).T).all()


def test_every_allowed_link_and_no_other_is_a_candidate():
    membership, routers = create_routers([3, 3, 2], {0: [0], 1: [0, 1], 2: [1]}, [2, 7])
    for index, router in enumerate(routers):
        for position in POSITIONS:
            candidates = []
            router.select_neighbors(position, candidates.append)
            assert set(candidates) == {
                p for p in membership.members if membership.can_dial(index, p)
            }


def test_random_topologies_follow_the_dial_rules_and_reach_one_root():
    rng, checked_count = random.Random(0), 0
    while checked_count < 150:
        sizes = [rng.choice((1, 2, 3, 9, 40)) for _ in range(rng.randint(1, 6))]
        numbers = range(len(sizes))
        dials = {
            i: [j for j in numbers if rng.random() < (0.8 if i == j else 0.4)] for i in numbers
        }
        outbound_rate = rng.choice((0, 0.5, 0.9))
        outbound_only = [i for i in range(sum(sizes)) if rng.random() < outbound_rate]
        membership = create_membership(sizes, dials, outbound_only)
        if membership.find_disconnected_sites():
            continue
        checked_count += 1
        is_reachable = np.eye(sum(sizes))
        for targets in compute_schedule(membership, epoch_count=4).reshape(16, -1):
            for index in np.flatnonzero(targets != NO_TARGET):
                assert membership.can_dial(index, targets[index])
                is_reachable[index, targets[index]] = 1
        for _ in range(8):
            is_reachable = np.sign(is_reachable @ is_reachable)
        assert is_reachable.all(axis=0).any(), (sizes, dials, outbound_only)


@pytest.mark.parametrize(
    "topology",
    [
        ([4, 896], STAR),
        ([150] * 6, STAR),
        ([150] * 6, CHAIN, range(1, 900, 2)),
        ([449, 2, 449], {0: [0, 1], 1: [0, 1, 2], 2: [1, 2]}),
        ([450, 449, 1],),
        ([450, 450], None, range(452, 900)),
    ],
    ids=["few_gateways", "star", "chain", "bottleneck", "tiny_site", "few_local_listeners"],
)
def test_no_worker_has_more_than_six_dialers_in_a_slot(topology):
    for targets in compute_schedule(create_membership(*topology)).reshape(32, -1):
        assert np.bincount(targets).max() <= 6


def test_outbound_only_workers_keep_one_link_each_to_scarce_gateways():
    schedule = compute_schedule(create_membership([905], None, range(5, 905)))[..., 5:]
    assert (schedule == schedule[0, 0]).all()
    assert np.bincount(schedule[0, 0]).tolist() == [180] * 5


@pytest.mark.parametrize(
    ("dials", "limit"), [(None, 0.25), (STAR, 0.25), (CHAIN, 0.25), (RING, 0.5)]
)
def test_few_links_cross_sites(dials, limit):
    assert 0.1 < measure_cross_site_fraction(create_membership([150] * 6, dials)) <= limit


def test_a_worker_of_a_large_cluster_has_a_bounded_set_of_peers():
    schedule = compute_schedule(create_membership([150] * 6, RING, range(0, 900, 3)), 40)
    peer_counts = [len(set(peers)) for peers in schedule.reshape(160, -1).T.tolist()]
    assert 8 < min(peer_counts) <= max(peer_counts) <= 16


def test_rerouting_changes_one_slot_at_a_time():
    _, routers = create_routers([20])
    neighbors = np.array([routers[0].select_neighbors(p, lambda _: True) for p in range(300)])
    assert (neighbors[1:] != neighbors[:-1]).sum(axis=1).max() == 1


def test_unusable_peers_are_replaced_by_the_next_candidate():
    _, routers = create_routers([4, 4])
    assert set(routers[0].select_neighbors(0, lambda peer: peer == 6)) == {6}
    assert routers[0].select_neighbors(0, lambda _: False) == []


@pytest.mark.parametrize(
    "topology", [([8],), ([30],), ([2] * 10,), *[([6] * 6, dials) for dials in (None, RING, CHAIN)]]
)
def test_a_router_remembers_only_targets_that_repeat(topology):
    membership, routers = create_routers(*topology)
    plan = RoutePlan(SETTINGS, membership)
    for position in POSITIONS:
        targets = [plan.compute_targets(*pair) for pair in enumerate(plan.get_epochs(position))]
        selected = [router.select_neighbors(position, lambda _: True) for router in routers]
        assert selected == np.transpose(targets).tolist()
