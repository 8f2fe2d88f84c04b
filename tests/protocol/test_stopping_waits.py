"""A validation round waits for a worker whose gradients are fast, but whose validation is long."""

import pytest

from gradmesh.simulation.faults import Stall
from gradmesh.simulation.weight_test import create_topology
from tests.protocol.cluster import get_final_state, run_to_position
from tests.protocol.test_stopping import create_job, get_final_bytes

SLOW_INDEX = 3


def create_job_with_long_validations(topology, seconds):
    """Each validation of worker `SLOW_INDEX` takes `seconds` longer than a gradient."""

    def compute_loss(index, position):
        if index == SLOW_INDEX:
            return 1 + abs(position - 80) / 100
        return 1 + abs(position - 40) / 10_000

    simulator, models = create_job(compute_loss, topology=topology)
    worker = simulator.workers[SLOW_INDEX]
    run_computation = worker._run_computation

    def add_validation_seconds(action, remaining_seconds, node):
        is_validation = action.step_count and node.state.plan.needs_validation
        run_computation(action, remaining_seconds + seconds * is_validation, node)

    worker._run_computation = add_validation_seconds
    return simulator, models


@pytest.mark.parametrize(
    ("site_sizes", "seconds"),
    [([4], 0.07), ([4], 15), ([3, 3, 3], 15), ([20], 0.07)],
    ids=str,
)
def test_the_loss_of_a_long_validation_is_compared(site_sizes, seconds):
    simulator, _ = create_job_with_long_validations(create_topology(site_sizes), seconds)
    run_to_position(simulator, 22)
    account = simulator.workers[0].node.state.ledger.model.accounts[SLOW_INDEX]
    assert (account["validation_loss"], account["reference_loss"]) == pytest.approx((1.6, 1.7))


@pytest.mark.parametrize("seconds", [0.07, 15])
def test_a_long_validation_decides_the_result_without_restores(seconds):
    simulator, models = create_job_with_long_validations("flat", seconds)
    simulator.run_until_finished()
    assert get_final_bytes(simulator) == models[80]
    assert not get_final_state(simulator).ledger.extension_rounds


@pytest.mark.parametrize(("worker_count", "seconds"), [(6, 60), (20, 30)])
def test_a_validation_that_exceeds_every_wait_counts_or_is_named(worker_count, seconds):
    simulator, models = create_job_with_long_validations(create_topology([worker_count]), seconds)
    simulator.run_until_finished()
    audit = simulator.audit()
    is_named = SLOW_INDEX in (*audit.missing_workers, *audit.underweighted_workers)
    assert is_named or get_final_bytes(simulator) == models[80]


@pytest.mark.parametrize(("position", "max_seconds"), [(17, 8), (19, 8), (20, 43)])
def test_a_worker_that_hangs_near_a_validation_costs_one_wait(position, max_seconds):
    simulator, _ = create_job_with_long_validations("flat", 0)
    run_to_position(simulator, position)
    started_at = simulator.queue.now
    simulator.inject_fault(Stall(workers=(SLOW_INDEX,)))
    run_to_position(simulator, 65)
    assert simulator.queue.now - started_at < max_seconds
