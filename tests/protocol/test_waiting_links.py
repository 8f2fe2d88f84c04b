"""The links of a job without a quorum stay sparse."""

from gradmesh.simulation.weight_test import create_topology
from tests.protocol.cluster import create_simulator, list_nodes

MEMBER_COUNT, RUNNING_COUNT = 100, 40


def test_gossip_keeps_no_link_alive():
    faults = [{"kind": "kill", "workers": list(range(RUNNING_COUNT, MEMBER_COUNT))}]
    simulator = create_simulator(create_topology([MEMBER_COUNT]), faults=faults)
    simulator.schedule.is_held_down = lambda index: index >= RUNNING_COUNT
    simulator.queue.run_for(6)
    nodes = list_nodes(simulator)
    assert sum(len(node.links.live_links) for node in nodes) < 16 * RUNNING_COUNT
    assert {node.discovery.reachable_mask for node in nodes} == {2**RUNNING_COUNT - 1}
