"""A worker whose uplink is too slow for any round stops a healthy quorum only once, and briefly."""

from itertools import groupby

import pytest

from gradmesh.simulation.faults import Slow
from gradmesh.simulation.scenario import Timing
from gradmesh.simulation.weight_test import create_topology, create_weight_test
from tests.protocol.cluster import (
    assert_equal_weights,
    create_settings,
    find_leader,
    list_events,
    run_until,
)
from tests.protocol.slow_links import SlowLinkSimulator

FAULTY_INDEX, OBSERVED_SECONDS, MIN_STALL_SECONDS = 4, 400, 20
NETWORK = create_settings(1).network
MAX_STALL_SECONDS = NETWORK.start_timeout_seconds + 20 * NETWORK.liveness_timeout_seconds


class SlowUplinkSimulator(SlowLinkSimulator):
    def _crosses_link(self, sender, receiver):
        return sender in self.distant_indexes


def start_job(outbound_only=(), worker_count=5, rounds=100_000):
    topology = create_topology([worker_count], outbound_only=outbound_only)
    scenario = create_weight_test(
        create_settings(rounds), topology, timing=Timing(round_seconds=0.2)
    )
    simulator = SlowUplinkSimulator(scenario, [FAULTY_INDEX])
    simulator.queue.run_for(6)
    return simulator


def measure_stall_seconds(simulator, vector_seconds, observed_seconds=OBSERVED_SECONDS):
    """Return the duration of each interval in which worker 0 stays at one position."""
    simulator.vector_seconds = vector_seconds
    positions = []
    for _ in range(observed_seconds):
        simulator.queue.run_for(1)
        positions.append(simulator.workers[0].get_position())
    durations = (len(list(samples)) for _, samples in groupby(positions))
    return [seconds for seconds in durations if seconds >= MIN_STALL_SECONDS]


def test_a_degraded_uplink_stalls_the_other_workers_at_most_once():
    stall_seconds = measure_stall_seconds(start_job(outbound_only=[FAULTY_INDEX]), 50.0)
    assert len(stall_seconds) <= 1


def test_a_gradient_that_outlasts_the_longest_wait_does_not_delay_every_round():
    simulator = start_job(outbound_only=[FAULTY_INDEX])
    simulator.inject_fault(Slow(workers=(FAULTY_INDEX,), speed=0.001))
    contributor = simulator.workers[FAULTY_INDEX].core.contributor
    run_until(simulator, lambda: contributor.has_slow_gradient(simulator.queue.now), 2000)
    simulator.queue.run_for(MAX_STALL_SECONDS)
    number = simulator.workers[0].core.relay.version.id.number
    simulator.queue.run_for(30)
    assert simulator.workers[0].core.relay.version.id.number > number + 30


def test_a_candidate_with_a_degraded_uplink_stalls_the_other_workers_for_a_bounded_time():
    assert max(measure_stall_seconds(start_job(), 125.0), default=0) <= MAX_STALL_SECONDS


@pytest.mark.parametrize("worker_count", [5, 20])
def test_a_leader_whose_uplink_degrades_during_a_transfer_is_replaced(worker_count):
    simulator = start_job(worker_count=worker_count)
    leader = find_leader(simulator)
    simulator.distant_indexes, simulator.vector_seconds = [leader], 0.5
    delays = simulator.workers[0].core.control.delays
    run_until(simulator, lambda: delays.is_tree_busy)
    stall_seconds = measure_stall_seconds(simulator, 125.0, 70)
    assert max(stall_seconds, default=0) <= MAX_STALL_SECONDS
    assert find_leader(simulator) != leader


def test_a_worker_whose_uplink_recovers_to_a_slow_rate_is_awaited_again():
    simulator = start_job(outbound_only=[FAULTY_INDEX], rounds=1000)
    assert measure_stall_seconds(simulator, 50.0, 50)
    simulator.vector_seconds = 0.0
    simulator.queue.run_for(100)
    simulator.vector_seconds = 3.0
    simulator.omitted_masks.clear()
    simulator.queue.run_for(30)
    assert simulator.omitted_masks and not simulator.count_omissions()
    simulator.vector_seconds = 0.0
    simulator.run_until_finished()
    assert_equal_weights(simulator)


def test_queued_pushes_do_not_exclude_a_worker_whose_uplink_partly_recovers():
    simulator = start_job(outbound_only=[FAULTY_INDEX])
    assert measure_stall_seconds(simulator, 50.0, 60)
    simulator.vector_seconds = 6.0
    simulator.omitted_masks.clear()
    # The two transfers in progress keep their 50 s each.
    simulator.queue.run_for(150)
    assert list(simulator.omitted_masks.values())[-2:] == [0, 0]


def test_a_job_whose_uplinks_all_degrade_continues_after_a_few_elections():
    simulator = start_job()
    simulator.distant_indexes, position = range(5), simulator.workers[0].get_position()
    measure_stall_seconds(simulator, 15.0, 800)
    assert simulator.workers[0].get_position() >= position + 5
    assert len(set(list_events(simulator, "election"))) <= 3


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the leader first waits for it")
def test_a_degraded_uplink_does_not_stall_the_other_workers():
    assert not measure_stall_seconds(start_job(outbound_only=[FAULTY_INDEX]), 50.0, 50)
