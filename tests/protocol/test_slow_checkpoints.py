"""A worker behind a slow link catches up from the log or from a checkpoint."""

import pytest

from gradmesh.simulation.faults import DiskLoss, Kill, Pause
from gradmesh.simulation.scenario import Timing
from gradmesh.simulation.weight_test import create_topology, create_weight_test
from tests.protocol.cluster import (
    apply_fault,
    assert_equal_weights,
    create_settings,
    list_events,
    run_until,
)
from tests.protocol.slow_links import VECTOR_BYTES, SlowLinkSimulator, finish_job


def create_job(vector_seconds, round_seconds, worker_count=4, rounds=100):
    topology = create_topology([worker_count], outbound_only=[worker_count - 1])
    timing = Timing(round_seconds=round_seconds)
    scenario = create_weight_test(create_settings(rounds), topology, timing=timing)
    return SlowLinkSimulator(scenario, [worker_count - 1], vector_seconds=vector_seconds)


def restart_distant_worker(simulator, position=18):
    run_until(simulator, lambda: (simulator.workers[0].get_position() or 0) >= position, 1000)
    apply_fault(simulator, Kill(workers=tuple(simulator.distant_indexes)), 5)


@pytest.mark.parametrize(
    ("vector_seconds", "round_seconds", "position"),
    [(1.8, 0.04, 18), (3.5, 0.04, 18), (1.4, 0.2, 18), (3.5, 0.2, 18), (5.5, 0.2, 55)],
)
def test_a_restarted_worker_regains_its_weight(vector_seconds, round_seconds, position):
    restart_distant_worker(simulator := create_job(vector_seconds, round_seconds), position)
    finish_job(simulator)
    assert_equal_weights(simulator)


def test_a_crash_loop_that_aborts_each_transfer_stops_the_others_only_briefly():
    restart_distant_worker(simulator := create_job(2.0, 0.25, rounds=10_000))
    for _ in range(9):
        simulator.queue.run_for(7)
        apply_fault(simulator, Kill(workers=(3,)), 4)
    assert simulator.workers[0].get_position() > 100


def test_the_others_keep_their_speed_beside_a_narrow_link_with_recurring_outages():
    simulator = create_job(2.0, 0.25, worker_count=20, rounds=10_000)
    for _ in range(5):
        simulator.queue.run_for(8)
        apply_fault(simulator, Pause(workers=(19,)), 4)
    assert simulator.workers[0].node.state.plan.round > 60


@pytest.mark.parametrize("vector_seconds", [3.5, 12])
def test_one_of_two_workers_does_not_end_the_term_while_it_catches_up(vector_seconds):
    restart_distant_worker(simulator := create_job(vector_seconds, 0.2, worker_count=2))
    finish_job(simulator, timeout_seconds=400 * vector_seconds)
    assert_equal_weights(simulator)
    assert len(set(list_events(simulator, "election"))) == 1


def test_a_worker_downloads_each_vector_from_one_neighbor():
    simulator = create_job(0.01, 0.2, worker_count=20, rounds=10_000)
    worker, downlink = simulator.workers[19], simulator.links.get_interface(19, is_outbound=False)
    run_until(simulator, lambda: (worker.get_position() or 0) >= 40)
    apply_fault(simulator, DiskLoss(workers=(19,), end=1.0), 1)
    downlink.byte_count = 0
    run_until(simulator, worker.get_position)
    assert downlink.byte_count < 1.5 * worker.node.state.entry.index * VECTOR_BYTES
