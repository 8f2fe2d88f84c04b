"""A healthy worker is in the sum of every step, whatever its link, and attackers gain a bound."""

import pytest

from gradmesh.simulation.faults import Pause, Stall
from gradmesh.simulation.weight_test import create_topology, create_weight_test
from tests.protocol.cluster import (
    TOPOLOGIES,
    assert_equal_weights,
    create_settings,
    get_final_header,
    list_events,
    run_to_position,
)
from tests.protocol.slow_links import SlowLinkSimulator, count_vectors

# Each topology with its distant workers. Those with at least 20 members have the defence.
LAYOUTS = {
    "worker": (create_topology([4], outbound_only=[3]), [3]),
    "candidate": (TOPOLOGIES["flat"], [3]),
    "chain": (TOPOLOGIES["chain"], [12, 13, 14, 15]),
    "defended_worker": (create_topology([20], outbound_only=[19]), [19]),
    "defended_site": (TOPOLOGIES["neutral_zone"], [3, 4, 5, 6]),
}


def create_job(layout, rounds=100, network=None, **link):
    topology, distant_indexes = LAYOUTS[layout]
    settings = create_settings(rounds, **{"reroute_rounds": 30, **(network or {})})
    return SlowLinkSimulator(create_weight_test(settings, topology), distant_indexes, **link)


def finish_job(simulator):
    while not all(worker.has_final_model() for worker in simulator.workers.values()):
        assert simulator.queue.now < 2000
        simulator.queue.run_for(1)


@pytest.mark.parametrize("layout", LAYOUTS)
@pytest.mark.parametrize("link", [{"round_trip_seconds": 0.6}, {"vector_seconds": 0.2}], ids=str)
def test_no_step_omits_a_worker_behind_a_slow_link(layout, link):
    finish_job(simulator := create_job(layout, **link))
    assert len(simulator.omitted_masks) >= 100 and not simulator.count_omissions()
    assert_equal_weights(simulator)


@pytest.mark.parametrize("start_timeout_seconds", [20, 80])
def test_a_transfer_that_takes_many_link_timeouts_breaks_no_link(start_timeout_seconds):
    """The last part begins with a backlog of 8 vectors, whose wait takes no idle version."""
    network = {"start_timeout_seconds": start_timeout_seconds}
    finish_job(simulator := create_job("worker", 50, network, vector_seconds=8.0))
    assert get_final_header(simulator).number == 51
    assert not simulator.count_omissions()
    assert len(set(list_events(simulator, "election"))) == 1
    assert len(simulator.omitted_masks) == 50
    assert not get_final_header(simulator).progress.repeated_rounds


@pytest.mark.parametrize("layout", ["worker", "defended_worker"])
def test_a_restarted_worker_rejoins_terms_that_are_shorter_than_its_round_trip(layout):
    simulator = create_job(layout, 10_000, {"reroute_rounds": 10}, round_trip_seconds=0.6)
    worker = simulator.workers[simulator.distant_indexes[0]]
    run_to_position(simulator, 5)
    worker.kill(is_power_loss=False)
    simulator.queue.run_for(15)
    simulator.omitted_masks.clear()
    simulator.queue.run_for(10)
    assert simulator.omitted_masks and not simulator.count_omissions()
    assert worker.core.reported_round is not None


@pytest.mark.parametrize("layout", ["worker", "defended_worker"])
def test_a_hung_worker_is_awaited_only_once(layout):
    simulator = create_job(layout, 10_000, round_trip_seconds=0.001)
    run_to_position(simulator, 50)
    regular_seconds = 3 * simulator.queue.now
    simulator.inject_fault(Stall(workers=tuple(simulator.distant_indexes), operation="gradients"))
    run_to_position(simulator, 150)
    assert simulator.queue.now < regular_seconds + 8


def test_a_narrow_link_that_fails_briefly_during_the_wait_for_it_causes_no_omission():
    simulator = create_job("worker", 1000, vector_seconds=2.0)
    run_to_position(simulator, 12)
    simulator.queue.run_for(0.5)
    simulator.inject_fault(fault := Pause(workers=(3,)))
    simulator.queue.run_for(3)
    simulator.remove_fault(fault)
    run_to_position(simulator, 20)
    assert not simulator.count_omissions()


def test_a_nearly_dead_link_stops_the_others_only_briefly():
    simulator = create_job("worker", 100_000)
    run_to_position(simulator, 25)
    simulator.vector_seconds = 1000.0
    run_to_position(simulator, 500)
    assert simulator.queue.now < 60


def test_an_endless_transfer_at_a_sufficient_rate_stops_the_others_for_a_bounded_time():
    simulator = create_job("worker", 100_000, {"liveness_timeout_seconds": 0.5})
    run_to_position(simulator, 25)
    simulator.vector_seconds, simulator.count_vectors = 1.0, lambda p: 1e9 * count_vectors(p)
    simulator.queue.run_for(160)
    assert not simulator.count_omissions()
    simulator.queue.run_for(60)
    assert simulator.workers[0].get_position() > 100


def test_a_feigned_transfer_delays_a_defended_term_by_at_most_its_allowance():
    network = {"liveness_timeout_seconds": 0.5, "reroute_rounds": 20}
    simulator = create_job("defended_worker", 10_000, network, round_trip_seconds=0.001)
    run_to_position(simulator, 25)
    round_seconds, simulator.vector_seconds = simulator.queue.now / 25, 1e9
    run_to_position(simulator, 80)
    allowance_seconds = 20 * (0.5 + 8 * round_seconds)
    assert 20 * 0.5 < simulator.queue.now < allowance_seconds + 2 * 80 * round_seconds


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it may be an honest, distant worker")
def test_a_feigned_delay_slows_a_defended_job_about_twice():
    durations = []
    for round_trip_seconds in (0.001, 0.6):
        simulator = create_job("defended_worker", 10_000, round_trip_seconds=0.001)
        run_to_position(simulator, 5)
        simulator.round_trip_seconds, started_at = round_trip_seconds, simulator.queue.now
        run_to_position(simulator, 25)
        durations.append(simulator.queue.now - started_at)
    assert durations[1] < 2.3 * durations[0]
