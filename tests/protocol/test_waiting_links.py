"""Links that are live, but of no use."""

import pytest

from gradmesh.simulation.faults import Partition, Pause
from gradmesh.simulation.scenario import Timing
from gradmesh.simulation.weight_test import create_topology
from tests.protocol.cluster import (
    block_messages,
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


def record_dials(simulator):
    """Return a set that receives each dialer and listener from now on."""
    dials = set()
    block_messages(simulator, lambda *dial: dials.add(dial))
    return dials


def test_rounds_longer_than_a_liveness_timeout_cause_no_dials():
    simulator = create_simulator(create_topology([8] * 6), timing=Timing(3.0, restart_seconds=0))
    dials = record_dials(simulator)
    run_to_position(simulator, 1)
    earlier_dials = set(dials)
    run_to_position(simulator, 3)
    assert dials == earlier_dials


def test_the_leader_does_not_dial_the_site_of_a_failed_head():
    simulator = create_simulator(create_topology([45, 45]))
    run_to_position(simulator, 3)
    leader, dials = find_leader(simulator), record_dials(simulator)
    head = min(simulator.workers[leader].node.roles.router.children)
    simulator.inject_fault(Pause(workers=(head,)))
    run_to_position(simulator, 6)
    assert sum(dialer == leader for dialer, _ in dials) < 30
