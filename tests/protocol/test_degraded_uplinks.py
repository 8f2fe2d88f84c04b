"""A worker whose uplink is too slow for any round is named, and stops no job of 20 workers."""

import statistics
from itertools import groupby

import pytest

from gradmesh.simulation.faults import Slow
from gradmesh.simulation.scenario import Timing
from gradmesh.simulation.weight_test import create_topology, create_weight_test
from tests.protocol.cluster import (
    assert_equal_weights,
    count_rounds,
    create_settings,
    find_leader,
    list_events,
    list_nodes,
    run_until,
)
from tests.protocol.slow_links import SlowLinkSimulator

FAULTY_INDEX = 4
NETWORK = create_settings(1).network
MAX_STALL_SECONDS = NETWORK.start_timeout_seconds + 20 * NETWORK.liveness_timeout_seconds


def start_job(worker_count, outbound_only=(), rounds=100_000):
    topology = create_topology([worker_count], outbound_only=outbound_only)
    timing = Timing(round_seconds=0.2)
    scenario = create_weight_test(create_settings(rounds), topology, timing=timing)
    simulator = SlowLinkSimulator(scenario, [FAULTY_INDEX])
    simulator.queue.run_for(6)
    return simulator


def measure_longest_stall(simulator, observed_seconds):
    indexes = []
    for _ in range(observed_seconds):
        simulator.queue.run_for(1)
        indexes.append(statistics.median_low(n.state.entry.index for n in list_nodes(simulator)))
    return max(len(list(samples)) for _, samples in groupby(indexes))


@pytest.mark.parametrize("outbound_only", [[], [FAULTY_INDEX]], ids=len)
def test_one_degraded_uplink_of_twenty_stalls_nobody(outbound_only):
    simulator = start_job(20, outbound_only)
    simulator.limit_uplink(FAULTY_INDEX, 50.0)
    assert measure_longest_stall(simulator, 60) <= NETWORK.liveness_timeout_seconds


def test_one_very_slow_gradient_of_twenty_does_not_delay_every_round():
    simulator = start_job(20, [FAULTY_INDEX])
    regular_count = count_rounds(simulator, 10)
    simulator.inject_fault(Slow(workers=(FAULTY_INDEX,), speed=0.001))
    simulator.queue.run_for(5)
    assert count_rounds(simulator, 10) > 0.9 * regular_count


@pytest.mark.parametrize("worker_count", [5, 20])
def test_a_leader_whose_uplink_degrades_during_a_transfer_is_replaced(worker_count):
    simulator = start_job(worker_count)
    simulator.limit_uplink(leader := find_leader(simulator), 0.5)
    simulator.queue.run_for(3)
    simulator.limit_uplink(leader, 125.0)
    worker = simulator.workers[(leader + 1) % worker_count]
    run_until(simulator, lambda: worker.get_status().term.leader != leader, MAX_STALL_SECONDS)


def test_a_small_job_names_a_degraded_uplink_and_keeps_its_worker():
    simulator = start_job(5, [FAULTY_INDEX], rounds=300)
    for vector_seconds in (35.0, 6.0):
        simulator.limit_uplink(FAULTY_INDEX, vector_seconds)
        assert count_rounds(simulator, 60) >= 60 // (vector_seconds + 1)
        assert simulator.workers[0].get_status().term.slow_workers == (FAULTY_INDEX,)
    simulator.limit_uplink(FAULTY_INDEX, 0.0)
    simulator.run_until_finished()
    assert not simulator.list_omissions()
    assert_equal_weights(simulator)


def test_a_worker_whose_uplink_recovers_is_in_every_sum_again():
    simulator = start_job(20, [FAULTY_INDEX])
    for vector_seconds in (50.0, 0.01):
        simulator.limit_uplink(FAULTY_INDEX, vector_seconds)
        simulator.queue.run_for(15)
    simulator.omitted_workers.clear()
    assert count_rounds(simulator, 5) and not simulator.list_omissions()


def test_a_job_whose_uplinks_all_degrade_continues_after_a_few_elections():
    simulator = start_job(5)
    for index in range(5):
        simulator.limit_uplink(index, 15.0)
    assert count_rounds(simulator, 800) >= 5
    assert len(set(list_events(simulator, "election"))) <= 3
