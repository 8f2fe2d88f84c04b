"""A job waits for the workers behind a slow link, unless they are few and very slow."""

import pytest

from gradmesh.simulation.faults import Pause, Stall
from gradmesh.simulation.weight_test import create_topology, create_weight_test
from tests.protocol.cluster import (
    TOPOLOGIES,
    apply_fault,
    assert_equal_weights,
    count_rounds,
    create_settings,
    get_final_state,
    list_events,
    run_to_position,
    run_until,
)
from tests.protocol.slow_links import SlowLinkSimulator, finish_job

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


@pytest.mark.parametrize("layout", LAYOUTS)
@pytest.mark.parametrize("link", [{"round_trip_seconds": 0.6}, {"vector_seconds": 0.2}], ids=str)
def test_no_step_omits_a_worker_behind_a_slow_link(layout, link):
    finish_job(simulator := create_job(layout, **link))
    assert len(simulator.omitted_workers) >= 100 and not simulator.list_omissions()
    assert_equal_weights(simulator)


@pytest.mark.parametrize("link", [(0.6, 0.25), (0.8, 0.15), (1.0, 0.0)], ids=str)
def test_a_worker_whose_round_trip_is_up_to_1_second_is_in_the_first_40_steps(link):
    options = dict(zip(("round_trip_seconds", "vector_seconds"), link, strict=True))
    simulator = create_job("defended_worker", 10_000, **options)
    run_to_position(simulator, 40)
    assert not simulator.list_omissions()


LINKS_TIME_OUT = pytest.mark.xfail(strict=True, raises=AssertionError, reason="its links time out")


@pytest.mark.parametrize(
    ("seconds", "step_count"),
    [
        (1.0, 70),
        pytest.param(1.05, 70, marks=LINKS_TIME_OUT),
        pytest.param(1.6, 40, marks=LINKS_TIME_OUT),
    ],
)
def test_no_step_omits_a_worker_whose_round_trip_is_half_of_the_liveness_timeout_or_more(
    seconds, step_count
):
    simulator = create_job("defended_worker", 10_000, round_trip_seconds=seconds)
    run_to_position(simulator, step_count)
    assert not simulator.list_omissions()


@pytest.mark.parametrize("start_timeout_seconds", [20, 80])
def test_a_transfer_that_takes_many_link_timeouts_breaks_no_link(start_timeout_seconds):
    network = {"start_timeout_seconds": start_timeout_seconds}
    finish_job(simulator := create_job("worker", 50, network, vector_seconds=8.0))
    assert not simulator.list_omissions()
    assert len(set(list_events(simulator, "election"))) == 1
    assert len(simulator.omitted_workers) == 50
    assert not get_final_state(simulator).ledger.extension_rounds


@pytest.mark.parametrize("layout", ["worker", "defended_site"])
def test_a_restarted_worker_rejoins_terms_that_are_shorter_than_its_round_trip(layout):
    simulator = create_job(layout, 10_000, {"reroute_rounds": 10}, round_trip_seconds=0.6)
    worker = simulator.workers[simulator.distant_indexes[0]]
    run_to_position(simulator, 5)
    worker.kill(is_power_loss=False)
    simulator.queue.run_for(15)
    simulator.omitted_workers.clear()
    simulator.queue.run_for(10)
    assert simulator.omitted_workers and not simulator.list_omissions()
    assert worker.node.reported_round is not None


@pytest.mark.parametrize("layout", ["worker", "defended_worker"])
def test_a_hung_worker_is_awaited_only_once(layout):
    simulator = create_job(layout, 10_000, round_trip_seconds=0.001)
    run_to_position(simulator, 50)
    regular_seconds = 3 * simulator.queue.now
    simulator.inject_fault(Stall(workers=tuple(simulator.distant_indexes), operation="gradients"))
    run_to_position(simulator, 150)
    assert simulator.queue.now < regular_seconds + 8


def test_a_narrow_link_that_fails_briefly_during_the_wait_for_it_costs_no_weight():
    simulator = create_job("worker", 400, vector_seconds=2.0)
    run_to_position(simulator, 12)
    simulator.queue.run_for(0.5)
    apply_fault(simulator, Pause(workers=(3,)), 3)
    simulator.queue.run_for(200)
    assert list(simulator.omitted_workers.values())[-2:] == [[], []]
    simulator.limit_links(0.0)
    finish_job(simulator)
    assert_equal_weights(simulator)


def test_a_small_job_names_the_worker_whose_link_is_nearly_dead():
    simulator = create_job("worker", 100_000)
    run_to_position(simulator, 25)
    simulator.limit_links(1000.0)
    simulator.queue.run_for(10)
    assert simulator.workers[0].get_status().term.slow_workers == (3,)


def test_one_dead_link_of_twenty_is_awaited_only_once():
    simulator = create_job("defended_worker", 10_000, round_trip_seconds=0.001)
    run_to_position(simulator, 5)
    regular_count = count_rounds(simulator, 1)
    simulator.limit_links(1000)
    simulator.queue.run_for(1.25 * simulator.scenario.settings.network.liveness_timeout_seconds)
    assert count_rounds(simulator, 3) > 0.8 * 3 * regular_count
    assert simulator.workers[0].get_status().term.slow_workers == (19,)


def test_a_worker_behind_a_narrow_link_catches_up_with_short_rounds():
    simulator = create_job("defended_worker", 10_000, vector_seconds=0.05)
    run_to_position(simulator, 10)
    apply_fault(simulator, Pause(workers=(19,)), 2.5)
    assert simulator.list_omissions()
    sums = simulator.omitted_workers
    run_until(simulator, lambda: not sums[max(sums)], timeout_seconds=20)
    simulator.queue.run_for(4)
    sums.clear()
    assert count_rounds(simulator, 1) and not simulator.list_omissions()
