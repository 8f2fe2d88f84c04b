"""Snapshots with the optimizer's state do not exclude a worker behind a slow link."""

import pytest

from gradmesh.protocol.messages import decode_message
from gradmesh.simulation.faults import Kill, Pause
from gradmesh.simulation.scenario import Timing
from gradmesh.simulation.weight_test import create_topology, create_weight_test
from tests.protocol.cluster import assert_equal_weights, create_settings, list_events, run_until
from tests.protocol.slow_links import SlowLinkSimulator, count_vectors
from tests.protocol.test_slow_links import finish_job


class DenseStateSimulator(SlowLinkSimulator):
    """A dense model's state has the size of seven pushes, and twice that with a savepoint."""

    @staticmethod
    def count_vectors(payload):
        count = count_vectors(payload)
        if version := decode_message(payload).version:
            state_count = 7 * bool(version.optimizer_state or version.ancestor_state)
            count += state_count + (2 + state_count) * bool(version.savepoint)
        return count


def create_job(vector_seconds, round_seconds, worker_count=4):
    topology = create_topology([worker_count], outbound_only=[worker_count - 1])
    scenario = create_weight_test(
        create_settings(100), topology, timing=Timing(round_seconds=round_seconds)
    )
    return DenseStateSimulator(scenario, [worker_count - 1], vector_seconds=vector_seconds)


def restart_distant_worker(simulator, position=18):
    run_until(simulator, lambda: (simulator.workers[0].get_position() or 0) >= position, 1000)
    simulator.inject_fault(fault := Kill(workers=tuple(simulator.distant_indexes)))
    simulator.queue.run_for(5)
    simulator.remove_fault(fault)


@pytest.mark.parametrize("vector_seconds", [2.5, 3.5, 5.5])
def test_a_worker_that_skips_versions_is_in_every_step(vector_seconds):
    finish_job(simulator := create_job(vector_seconds, round_seconds=0.01))
    assert not simulator.count_omissions()


@pytest.mark.parametrize(
    ("vector_seconds", "round_seconds"), [(1.8, 0.04), (3.5, 0.04), (1.4, 0.2), (3.5, 0.2)]
)
def test_a_restarted_worker_regains_its_weight(vector_seconds, round_seconds):
    restart_distant_worker(simulator := create_job(vector_seconds, round_seconds))
    finish_job(simulator)
    assert_equal_weights(simulator)


def test_a_snapshot_in_the_last_part_does_not_spend_the_budget():
    restart_distant_worker(simulator := create_job(5.5, 0.2), position=55)
    finish_job(simulator)
    assert_equal_weights(simulator)


def test_a_crash_loop_that_aborts_each_snapshot_stops_the_others_only_briefly():
    topology, timing = create_topology([4], outbound_only=[3]), Timing(round_seconds=0.25)
    scenario = create_weight_test(create_settings(10_000), topology, timing=timing)
    restart_distant_worker(simulator := DenseStateSimulator(scenario, [3], vector_seconds=2.0))
    for _ in range(9):
        simulator.queue.run_for(7)
        simulator.inject_fault(fault := Kill(workers=(3,)))
        simulator.queue.run_for(4)
        simulator.remove_fault(fault)
    assert simulator.workers[0].get_position() > 100


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a congested link is silent too")
def test_the_others_keep_their_speed_beside_a_narrow_link_with_recurring_outages():
    simulator = create_job(2.0, 0.25)
    for _ in range(5):
        simulator.queue.run_for(8)
        simulator.inject_fault(fault := Pause(workers=(3,)))
        simulator.queue.run_for(4)
        simulator.remove_fault(fault)
    assert simulator.workers[0].core.relay.version.header.progress.round > 60


ENDS_TERM = pytest.mark.xfail(strict=True, reason="the slow worker's complaint ends each term")


@pytest.mark.parametrize("vector_seconds", [3.5, pytest.param(12, marks=ENDS_TERM)])
def test_one_of_two_workers_does_not_end_the_term_during_its_snapshot(vector_seconds):
    restart_distant_worker(simulator := create_job(vector_seconds, 0.2, worker_count=2))
    finish_job(simulator)
    assert_equal_weights(simulator)
    assert len(set(list_events(simulator, "election"))) == 1


def test_a_defended_worker_does_not_request_its_snapshot_from_many_neighbors():
    simulator = create_job(0.0, 0.2, worker_count=20)
    restart_distant_worker(simulator)
    simulator.vector_seconds, download_counts = 2.6, []
    for _ in range(18):
        simulator.queue.run_for(1)
        download_counts.append(len(simulator.workers[19].core.control.links.receiving_links))
    assert 1 <= max(download_counts) <= 2


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="an attacker could feign that link")
def test_a_defended_job_waits_for_a_link_that_exceeds_the_allowance():
    settings = create_settings(100, liveness_timeout_seconds=0.5)
    scenario = create_weight_test(settings, create_topology([20], outbound_only=[19]))
    simulator = DenseStateSimulator(scenario, [19], vector_seconds=2.6)
    worker = simulator.workers[0]
    run_until(simulator, lambda: simulator.count_omissions() or worker.has_final_model(), 2000)
    assert not simulator.count_omissions()
