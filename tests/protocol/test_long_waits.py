"""A job waits for a worker that makes progress, and for a bounded time for one that does not."""

import pytest

from gradmesh.simulation.faults import Kill, Stall
from gradmesh.simulation.scenario import Timing
from gradmesh.simulation.weight_test import create_topology, create_weight_test
from tests.protocol import test_stopping_waits as stopping_waits
from tests.protocol.cluster import (
    apply_fault,
    assert_equal_weights,
    create_settings,
    create_simulator,
    get_final_state,
    get_term,
    run_to_position,
    run_until,
)
from tests.protocol.slow_links import SlowLinkSimulator, finish_job
from tests.protocol.test_slow_links import create_job
from tests.protocol.test_stalls import inject_absence, wait_for_rounds


def create_job_with_transfers(worker_count, rounds, **network):
    """Each push of worker 1 is a long transfer. Workers 1 and 2 never lead."""
    topology = create_topology([worker_count], outbound_only=[1, 2])
    settings = create_settings(rounds, **network)
    scenario = create_weight_test(settings, topology, timing=Timing(round_seconds=0.25))
    return SlowLinkSimulator(scenario, [1], vector_seconds=0.01)


def test_a_worker_that_never_pushes_is_not_awaited_at_the_end():
    faults = [{"kind": "stall", "operation": "gradients", "workers": [5]}]
    network = {"liveness_timeout_seconds": 0.2, "start_timeout_seconds": 0.5}
    simulator = create_simulator(create_topology([20]), 100, faults, network=network)
    run_to_position(simulator, 99)
    run_until(simulator, simulator.get_final_models, timeout_seconds=0.2)
    simulator.run_until_finished()
    assert_equal_weights(simulator, missing=[5])


@pytest.mark.parametrize("layout", ["worker", "defended_worker"])
def test_a_worker_whose_first_gradient_after_a_late_restart_is_long_has_its_weight(layout):
    simulator = create_job(layout, 40, {"reroute_rounds": 10}, round_trip_seconds=0.1)
    indexes = tuple(simulator.distant_indexes)
    run_to_position(simulator, 10)
    simulator.inject_fault(kill := Kill(workers=indexes))
    run_to_position(simulator, 40)
    simulator.inject_fault(stall := Stall(workers=indexes, operation="gradients"))
    simulator.remove_fault(kill)
    simulator.queue.run_for(35)
    simulator.remove_fault(stall)
    finish_job(simulator)
    assert_equal_weights(simulator)


def test_the_round_after_a_return_waits_for_a_transfer_beyond_the_start_timeout():
    simulator = create_job("worker", 1000)
    run_to_position(simulator, 10)
    inject_absence(simulator, Stall(workers=(3,), operation="gradients"), 100)
    simulator.limit_links(35.0)
    simulator.omitted_workers.clear()
    run_until(simulator, lambda: simulator.omitted_workers)
    assert not simulator.list_omissions()


@pytest.mark.parametrize("worker_count", [7, 20])
def test_the_transfers_of_others_do_not_extend_a_repairs_wait_for_a_hung_worker(worker_count):
    simulator = create_job_with_transfers(worker_count, 20_000)
    run_to_position(simulator, 5)
    inject_absence(simulator, Kill(workers=(1,)), 30)
    simulator.inject_fault(Stall(workers=(2,), operation="gradients"))
    wait_for_rounds(simulator, 16, 45)


def test_the_transfers_of_others_postpone_no_handover_during_the_wait_for_a_hung_worker():
    simulator = create_job_with_transfers(7, 30, reroute_rounds=10)
    run_to_position(simulator, 5)
    term = get_term(simulator.workers[0].node)
    simulator.inject_fault(Stall(workers=(2,), operation="gradients"))
    run_until(simulator, lambda: get_term(simulator.workers[0].node) > term, 30)


def test_a_feigned_transfer_delays_a_defended_term_by_at_most_its_allowance():
    network = {"liveness_timeout_seconds": 0.5, "reroute_rounds": 20}
    simulator = create_job("defended_worker", 10_000, network, round_trip_seconds=0.001)
    run_to_position(simulator, 25)
    round_seconds = simulator.queue.now / 25
    simulator.limit_links(1e9)
    run_to_position(simulator, 80)
    assert simulator.queue.now < 20 * (0.5 + 8 * round_seconds) + 2 * 80 * round_seconds


def test_a_pause_that_recurs_at_one_position_costs_no_weight():
    """A loop can pause in a fixed round, as for a validation, and again when that repeats."""
    simulator = create_simulator(create_topology([4], None, [3]), 300, timing=Timing(0.25))
    worker, paused_worker = simulator.workers[0], simulator.workers[3]
    while not worker.has_final_model():
        simulator.step()
        if worker.get_position() == paused_worker.get_position() == 40:
            apply_fault(simulator, Stall(workers=(3,), operation="gradients"), 32)
    simulator.run_until_finished()
    assert_equal_weights(simulator)
    assert get_final_state(simulator).ledger.extension_rounds < 300


@pytest.mark.parametrize("site_sizes", [[20], [15, 15]], ids=str)
def test_a_validation_of_eight_seconds_is_compared_in_a_defended_job(site_sizes):
    stopping_waits.test_the_loss_of_a_long_validation_is_compared(site_sizes, 8)
