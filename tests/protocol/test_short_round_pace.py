"""One slow worker or link does not set the pace of a small job, or of one with short rounds."""

import pytest

from gradmesh.simulation.faults import Slow
from gradmesh.simulation.scenario import Timing
from gradmesh.simulation.weight_test import create_topology
from tests.protocol import test_degraded_uplinks as uplinks
from tests.protocol import test_lying_routes as routes
from tests.protocol.cluster import (
    count_rounds,
    create_simulator,
    find_newest_node,
    get_final_state,
    run_simulator,
    run_to_position,
    run_until,
)
from tests.protocol.test_bridged_sites import create_bridged_job
from tests.protocol.test_slow_links import create_job

LENGTHENS_ROUNDS = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="rounds of up to 0.4 s count as timely"
)


def test_a_nearly_dead_link_stops_the_others_only_briefly():
    simulator = create_job("worker", 100_000)
    run_to_position(simulator, 25)
    simulator.limit_links(1000.0)
    worker = simulator.workers[0]
    run_until(simulator, lambda: worker.get_position() >= 500, 60 - simulator.queue.now)


def test_a_degraded_uplink_stalls_the_other_workers_at_most_once():
    simulator = uplinks.start_job(5, [uplinks.FAULTY_INDEX])
    simulator.limit_uplink(uplinks.FAULTY_INDEX, 50.0)
    simulator.queue.run_for(uplinks.MAX_STALL_SECONDS)
    assert uplinks.measure_longest_stall(simulator, 100) < 20


def test_a_candidate_with_a_degraded_uplink_stalls_the_other_workers_for_a_bounded_time():
    simulator = uplinks.start_job(5)
    simulator.limit_uplink(uplinks.FAULTY_INDEX, 125.0)
    assert uplinks.measure_longest_stall(simulator, 130) <= uplinks.MAX_STALL_SECONDS


def test_a_gradient_that_outlasts_the_longest_wait_does_not_delay_every_round():
    simulator = uplinks.start_job(5, [uplinks.FAULTY_INDEX])
    simulator.inject_fault(Slow(workers=(uplinks.FAULTY_INDEX,), speed=0.001))
    simulator.queue.run_for(uplinks.MAX_STALL_SECONDS)
    assert count_rounds(simulator, 30) > 30


@LENGTHENS_ROUNDS
def test_a_worker_that_delays_its_pushes_does_not_set_the_pace():
    run_to_position(simulator := routes.create_job(), 5)
    transmit, started_at = simulator.transmit, simulator.queue.now

    def delay_requests(sender, *arguments):
        simulator.queue.schedule(0.3 * (sender == 25), lambda: transmit(sender, *arguments))

    simulator.transmit = delay_requests
    run_to_position(simulator, 45)
    assert simulator.queue.now - started_at < 1.7 * 40 * routes.ROUND_SECONDS


def test_a_slow_leader_of_short_rounds_costs_little_more_than_one_timeout():
    fault = {"kind": "slow_role", "workers": [routes.ROSTER.get_leader(2)], "scale": 0.4}
    simulator = routes.create_job(faults=[fault], network={"reroute_rounds": 20})
    run_to_position(simulator, 40)
    assert simulator.queue.now < routes.TIMEOUT_SECONDS + 40 * routes.ROUND_SECONDS


def test_two_slow_workers_of_twenty_cause_no_repair():
    faults = [{"kind": "slow", "workers": [3, 11], "speed": 0.15}]
    network = {"reroute_rounds": 10, "start_timeout_seconds": 600}
    options = {"network": network, "timing": Timing(2.0)}
    simulator = run_simulator(create_topology([20]), 18, faults, **options)
    assert get_final_state(simulator).ledger.extension_rounds == 0


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="each blocked dial takes a timeout")
def test_a_new_term_does_not_stall_a_job_with_one_dial_between_its_sites():
    run_to_position(simulator := create_bridged_job(10_000), 5)
    started_at, network = simulator.queue.now, simulator.scenario.settings.network
    run_to_position(simulator, 25)
    assert simulator.queue.now - started_at < network.liveness_timeout_seconds


def test_no_handover_selects_a_worker_that_lags():
    """The others would give a leader that is behind two start timeouts."""
    network, timing = {"reroute_rounds": 30}, Timing(0.1)
    simulator = create_simulator(create_topology([20]), 10_000, network=network, timing=timing)
    run_to_position(simulator, 3)
    election = find_newest_node(simulator).election
    term, successor = election.term, election.roster.get_leader(election.term + 1)
    simulator.workers[successor].timing = Timing(0.1, vector_seconds=0.8)
    run_until(simulator, lambda: election.term > term)
    assert election.leader != successor
    assert count_rounds(simulator, 3) > 15
