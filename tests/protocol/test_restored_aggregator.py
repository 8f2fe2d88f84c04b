"""A child's entries can get its restored parent admitted before that has synced a new round."""

import pytest

from gradmesh.simulation.faults import DiskRollback, Stall
from gradmesh.simulation.weight_test import create_topology
from tests.protocol.cluster import create_simulator, run_to_position, run_until

AGGREGATOR_INDEX = 3
CHAIN = create_topology([3, 1, 1], {0: [0], 1: [0], 2: [1]})


@pytest.mark.parametrize("seed", range(2))
def test_a_restored_aggregator_publishes_no_round_until_it_has_synced_a_current_one(seed):
    simulator = create_simulator(CHAIN, 10_000, network={"reroute_rounds": 10_000}, seed=seed)
    worker = simulator.workers[AGGREGATOR_INDEX]
    restore = DiskRollback(workers=(AGGREGATOR_INDEX,), end=1.0)
    stall = Stall(workers=(AGGREGATOR_INDEX,), operation="sync")
    run_to_position(simulator, 10)
    simulator.save_backup(restore.backup, AGGREGATOR_INDEX)
    run_to_position(simulator, 100)
    published_round = worker.get_status().round
    simulator.inject_fault(restore)
    simulator.queue.run_for(3)

    def stall_after_first_commit(core):
        del worker._finish_commit
        worker._finish_commit(core)
        simulator.inject_fault(stall)

    worker._finish_commit = stall_after_first_commit
    simulator.remove_fault(restore)
    run_until(simulator, lambda: worker.core and not worker.core.admission.nonce)

    assert worker.core.committer.durable.round < published_round
    assert worker.get_status().round is None
    simulator.remove_fault(stall)
    run_until(simulator, lambda: worker.get_status().round is not None)
    assert worker.get_status().round >= published_round
