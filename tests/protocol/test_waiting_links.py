"""Links that are live, but of no use."""

import pytest

from gradmesh.simulation.faults import Partition
from gradmesh.simulation.weight_test import create_topology
from tests.protocol.cluster import (
    count_rounds,
    create_simulator,
    find_leader,
    list_nodes,
    run_to_position,
)

MEMBER_COUNT, RUNNING_COUNT = 100, 40


def test_gossip_keeps_no_link_alive():
    faults = [{"kind": "kill", "workers": list(range(RUNNING_COUNT, MEMBER_COUNT))}]
    simulator = create_simulator(create_topology([MEMBER_COUNT]), faults=faults)
    simulator.schedule.is_held_down = lambda index: index >= RUNNING_COUNT
    simulator.queue.run_for(6)
    nodes = list_nodes(simulator)
    assert sum(len(node.links.live_links) for node in nodes) < 16 * RUNNING_COUNT
    assert {node.discovery.reachable_mask for node in nodes} == {2**RUNNING_COUNT - 1}


@pytest.mark.parametrize("position", range(5, 13))
def test_a_child_that_receives_nothing_is_not_awaited(position):
    simulator = create_simulator(create_topology([3]), network={"liveness_timeout_seconds": 0.5})
    run_to_position(simulator, position)
    child = (find_leader(simulator) + 1) % 3
    simulator.inject_fault(Partition(workers=(child,), direction="inbound"))
    assert count_rounds(simulator, 1.5) > 20
