"""Rounds that take longer than a liveness timeout, because the links between sites are narrow."""

import pytest

from gradmesh.simulation.bandwidth import BandwidthModel
from gradmesh.simulation.weight_test import create_topology
from tests.protocol.cluster import (
    create_simulator,
    find_leader,
    list_events,
    list_nodes,
    run_to_position,
)
from tests.protocol.slow_links import SHARE_BYTES, VECTOR_BYTES
from tests.protocol.test_vector_copies import create_large_settings

VECTOR_SECONDS = 1.0
BANDWIDTH = BandwidthModel(
    site_rate=VECTOR_BYTES / VECTOR_SECONDS, vector_scale=VECTOR_BYTES / SHARE_BYTES
)
TOPOLOGIES = {
    "chain": create_topology([6] * 4, {0: [0], 1: [0, 1], 2: [1, 2], 3: [2, 3]}),
    "outbound_site": create_topology([6] * 4, outbound_only=range(18, 24)),
}


@pytest.mark.parametrize("name", TOPOLOGIES)
def test_first_round_takes_the_time_of_few_vectors(name):
    settings = create_large_settings()
    simulator = create_simulator(TOPOLOGIES[name], settings=settings, bandwidth=BANDWIDTH)
    run_to_position(simulator, 2)
    assert simulator.queue.now < 15 * VECTOR_SECONDS


@pytest.mark.parametrize("seed", [1, 2, 3, 5])
@pytest.mark.parametrize("name", TOPOLOGIES)
def test_a_start_needs_one_term_and_no_parent_outside_the_site_of_the_leader(name, seed):
    """With these seeds, the leader starts after it has refused a dial, or a round takes 10 s."""
    options = {"settings": create_large_settings(), "bandwidth": BANDWIDTH, "seed": seed}
    simulator = create_simulator(TOPOLOGIES[name], **options)

    run_to_position(simulator, 2)

    assert len(set(list_events(simulator, "election"))) == 1
    site = find_leader(simulator) // 6
    for node in list_nodes(simulator):
        parent = node.roles.router.parent
        assert node.index // 6 != site or parent is None or parent.peer // 6 == site
