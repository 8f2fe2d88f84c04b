"""Rounds that need every total wait for a healthy worker, without elections or repeats."""

import pytest

from gradmesh.simulation.faults import Kill, Stall
from gradmesh.simulation.scenario import Timing
from gradmesh.simulation.weight_test import create_topology, create_weight_test
from tests.protocol.cluster import (
    assert_equal_weights,
    create_settings,
    create_simulator,
    get_final_header,
    get_term,
    list_events,
    run_to_position,
    run_until,
)
from tests.protocol.slow_links import SlowLinkSimulator
from tests.protocol.test_slow_links import create_job, finish_job
from tests.protocol.test_stalls import inject_absence


def test_idle_versions_in_the_last_rounds_depose_no_leader():
    faults = [{"kind": "slow", "workers": [3, 11], "speed": 0.15}]
    network = {"reroute_rounds": 10, "start_timeout_seconds": 600}
    options = {"network": network, "timing": Timing(2.0)}
    simulator = create_simulator(create_topology([20]), 18, faults, **options)
    run_to_position(simulator, 2)
    elections = set(list_events(simulator, "election"))
    simulator.run_until_finished()
    assert set(list_events(simulator, "election")) == elections
    assert get_final_header(simulator).progress.repeated_rounds == 0


@pytest.mark.parametrize("layout", ["worker", "defended_worker"])
def test_a_handover_does_not_end_the_wait_for_a_restarted_worker(layout):
    simulator = create_job(layout, 40, {"reroute_rounds": 10}, round_trip_seconds=0.1)
    indexes = tuple(simulator.distant_indexes)
    run_to_position(simulator, 10)
    simulator.inject_fault(kill := Kill(workers=indexes))
    run_to_position(simulator, 40)
    simulator.inject_fault(stall := Stall(workers=indexes, operation="gradients"))
    simulator.remove_fault(kill)
    simulator.queue.run_for(35)
    assert simulator.workers[0].core.relay.version.header.progress.repeated_rounds == 0
    simulator.remove_fault(stall)
    finish_job(simulator)
    assert_equal_weights(simulator)


def test_the_round_after_a_rollback_waits_for_a_transfer_beyond_the_start_timeout():
    simulator = create_job("worker", 1000)
    run_to_position(simulator, 10)
    inject_absence(simulator, Stall(workers=(3,), operation="gradients"), 100)
    simulator.vector_seconds = 35.0
    simulator.omitted_masks.clear()
    run_until(simulator, lambda: simulator.omitted_masks)
    assert not simulator.count_omissions()


def create_job_with_transfers(worker_count, rounds, **network):
    """Each idle version causes a transfer from worker 1. Workers 1 and 2 never lead."""
    topology = create_topology([worker_count], outbound_only=[1, 2])
    settings = create_settings(rounds, **network)
    scenario = create_weight_test(settings, topology, timing=Timing(round_seconds=0.25))
    return SlowLinkSimulator(scenario, [1], vector_seconds=0.01)


@pytest.mark.parametrize("worker_count", [7, 20])
def test_the_transfers_of_others_do_not_extend_a_repeats_wait_for_a_hung_worker(worker_count):
    simulator = create_job_with_transfers(worker_count, 20_000)
    run_to_position(simulator, 5)
    inject_absence(simulator, Kill(workers=(1,)), 30)
    simulator.inject_fault(Stall(workers=(2,), operation="gradients"))
    run_until(simulator, lambda: simulator.workers[0].get_position() > 20, 45)


@pytest.mark.parametrize("operation", ["sync", "gradients"])
def test_a_hung_worker_costs_a_long_jobs_last_part_a_fraction_of_the_jobs_time(operation):
    options = {"network": {"start_timeout_seconds": 0.5}, "timing": Timing(round_seconds=0.25)}
    simulator = create_simulator(create_topology([4], None, [3]), 1000, **options)
    run_until(simulator, lambda: (simulator.workers[0].get_position() or 0) >= 980, 1000)
    simulator.inject_fault(Stall(workers=(3,), operation=operation))
    run_until(simulator, simulator.workers[0].has_final_model, simulator.queue.now / 3)


def test_the_last_part_waits_for_a_recurring_pause_above_its_timeout():
    options = {"network": {"start_timeout_seconds": 0.5}, "timing": Timing(round_seconds=0.25)}
    simulator = create_simulator(create_topology([4], None, [3]), 1000, **options)
    worker, missed_rounds = simulator.workers[0], []
    for _ in range(2):
        run_until(simulator, lambda: (worker.get_position() or 0) >= 960, 1000)
        position = worker.get_position()
        simulator.inject_fault(stall := Stall(workers=(3,), operation="gradients"))
        simulator.queue.run_for(45)
        missed_rounds.append(worker.get_position() - position)
        simulator.remove_fault(stall)
        simulator.queue.run_for(3)
    assert missed_rounds[0] > 2 and missed_rounds[1] <= 1
    simulator.run_until_finished()
    assert_equal_weights(simulator)


def test_the_transfers_of_others_postpone_no_handover_during_the_wait_for_a_hung_worker():
    simulator = create_job_with_transfers(7, 30, reroute_rounds=10)
    run_to_position(simulator, 5)
    term = get_term(simulator.workers[0].core)
    simulator.inject_fault(Stall(workers=(2,), operation="gradients"))
    run_until(simulator, lambda: get_term(simulator.workers[0].core) > term, 30)
