"""A restored aggregator forwards its child's pushes before it has synced a current round."""

import pytest

from gradmesh.simulation.faults import DiskRollback, Stall
from gradmesh.simulation.weight_test import create_topology
from tests.protocol.cluster import create_simulator, run_to_position, run_until

AGGREGATOR_INDEX = 3
CHAIN = create_topology([3, 1, 1], {0: [0], 1: [0], 2: [1]})


@pytest.mark.parametrize("synced_count", [3, 4])
def test_a_restored_aggregator_publishes_no_round_until_it_has_synced_a_current_one(synced_count):
    simulator = create_simulator(CHAIN, 10_000, network={"reroute_rounds": 10_000})
    worker = simulator.workers[AGGREGATOR_INDEX]
    restore = DiskRollback(workers=(AGGREGATOR_INDEX,), end=1.0)
    stall = Stall(workers=(AGGREGATOR_INDEX,), operation="sync")
    run_to_position(simulator, 10)
    simulator.save_backup(restore.backup, AGGREGATOR_INDEX)
    run_to_position(simulator, 100)
    published_round = worker.get_status().round
    simulator.inject_fault(restore)
    simulator.queue.run_for(3)

    sync_count = worker.disk.sync_count + synced_count
    simulator.remove_fault(restore)
    while worker.disk.sync_count < sync_count:
        simulator.queue.run_for(1e-4)
    simulator.inject_fault(stall)
    simulator.queue.run_for(3)

    assert worker.read_state().published_round < published_round
    assert worker.get_status().round is None
    simulator.remove_fault(stall)
    run_until(simulator, lambda: worker.get_status().round is not None)
    assert worker.get_status().round >= published_round
