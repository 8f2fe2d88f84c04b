"""The seeded routing schedule."""

import numpy as np
import pytest

from gradmesh.protocol.membership import Membership
from gradmesh.protocol.routing import Router
from gradmesh.protocol.settings import ProtocolSettings
from gradmesh.testing.quadratic import create_topology
from gradmesh.testing.scenario import decode_amendment

SETTINGS = ProtocolSettings(rounds=1000)
POSITIONS = range(0, 600, 15)


def create_routers(*topology_arguments):
    membership = Membership(*create_topology(*topology_arguments), decode_amendment)
    return membership, [Router(SETTINGS, membership, index) for index in membership.members]


@pytest.mark.parametrize("site_sizes", [[2], [9], [4, 4], [5, 5, 5], [3] * 6, [1] * 4])
def test_every_slot_is_a_permutation_for_equal_sites(site_sizes):
    """A permutation mixed with the identity is doubly stochastic."""
    _, routers = create_routers(site_sizes)
    indexes = np.arange(len(routers))[:, None]
    for position in POSITIONS:
        neighbors = np.array([r.select_neighbors(position, lambda _: True) for r in routers])
        assert (np.sort(neighbors, axis=0) == indexes).all()
        assert (neighbors != indexes).all()


def test_schedule_uses_every_allowed_link_and_no_other():
    membership, routers = create_routers([3, 3, 2], {0: [0], 1: [0, 1], 2: [1]}, [2, 7])
    for index, router in enumerate(routers):
        used = {
            p for position in POSITIONS for p in router.select_neighbors(position, lambda _: True)
        }
        assert used == {peer for peer in membership.members if membership.can_dial(index, peer)}


def test_rerouting_changes_one_slot_at_a_time():
    _, routers = create_routers([20])
    neighbors = np.array([routers[0].select_neighbors(p, lambda _: True) for p in range(300)])
    assert (neighbors[1:] != neighbors[:-1]).sum(axis=1).max() == 1


def test_unusable_peers_are_replaced_by_the_next_candidate():
    _, routers = create_routers([4, 4])
    assert set(routers[0].select_neighbors(0, lambda peer: peer == 6)) == {6}
    assert routers[0].select_neighbors(0, lambda _: False) == []
