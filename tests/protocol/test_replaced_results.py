"""A later term may replace the entry that has proved the end of the job to some workers."""

from gradmesh.simulation.faults import Kill, Partition
from gradmesh.simulation.weight_test import create_topology
from tests.protocol.cluster import (
    assert_equal_weights,
    create_simulator,
    find_leader,
    list_nodes,
    run_exactly_until,
    run_to_position,
    run_until,
)


def test_a_finished_worker_votes_for_the_entry_that_replaces_its_last_one():
    simulator = create_simulator(create_topology([3]), 10, network={"linger_seconds": 1000})
    run_to_position(simulator, 5)
    finished = simulator.workers[find_leader(simulator)].node
    others = [node for node in list_nodes(simulator) if node is not finished]
    run_exactly_until(
        simulator,
        lambda: finished.state.plan.is_final and finished.job_log.log.head != finished.state.entry,
    )
    simulator.inject_fault(partition := Partition(workers=(finished.index,)))
    term = finished.state.entry.term
    run_exactly_until(simulator, lambda: any(node.state.entry.term > term for node in others))
    absent, remaining = sorted(others, key=lambda node: node.state.entry)
    simulator.inject_fault(kill := Kill(workers=(absent.index,)))
    simulator.remove_fault(partition)
    assert finished.is_finished and not remaining.is_finished

    run_until(simulator, lambda: remaining.is_finished)

    simulator.remove_fault(kill)
    simulator.run_until_finished()
    assert_equal_weights(simulator)
