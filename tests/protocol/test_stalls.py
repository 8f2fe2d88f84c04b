"""Faults of a few workers that must neither stop the others nor end their term."""

import numpy as np
import pytest

from gradmesh.errors import DivergenceError
from gradmesh.protocol import NetworkConfig
from gradmesh.protocol.membership.failures import FailureNotice
from gradmesh.protocol.membership.leader_timer import LeaderTimer
from gradmesh.simulation.faults import Kill, Stall
from gradmesh.simulation.scenario import Timing
from gradmesh.simulation.weight_test import create_topology
from tests.protocol.cluster import (
    block_messages,
    create_simulator,
    get_term,
    list_cores,
    run_to_position,
    run_until,
)
from tests.protocol.test_rollback import create_training, get_model

CHAIN = create_topology([2, 1, 4], {0: [0], 1: [0], 2: [1]})


def test_a_gateway_whose_sync_hangs_forwards_its_subtree_in_later_terms():
    simulator = create_simulator(CHAIN, 10_000, network={"reroute_rounds": 10})
    run_to_position(simulator, 5)
    simulator.inject_fault(Stall(workers=(2,), operation="sync"))
    run_to_position(simulator, 100)
    assert get_term(simulator.workers[0].core) >= 10


def test_rounds_keep_their_pace_with_stalled_workers_at_several_levels():
    topology = create_topology([2] * 6, {site: [max(0, site - 1), site] for site in range(6)})
    simulator = create_simulator(topology, 10_000)
    run_to_position(simulator, 50)
    regular_seconds = simulator.queue.now
    simulator.inject_fault(Stall(workers=(3, 5, 7, 9), operation="sync"))
    run_to_position(simulator, 80)
    started_at = simulator.queue.now
    run_to_position(simulator, 130)
    assert simulator.queue.now - started_at < 1.2 * regular_seconds


def test_a_long_gradient_on_half_of_the_workers_ends_no_term():
    simulator = create_simulator("pair", 10_000)
    run_to_position(simulator, 5)
    terms = list(map(get_term, list_cores(simulator)))
    simulator.inject_fault(fault := Stall(workers=(0,), operation="gradients"))
    simulator.queue.run_for(60)
    simulator.remove_fault(fault)
    run_to_position(simulator, 20)
    assert list(map(get_term, list_cores(simulator))) == terms


def test_a_slow_workers_first_hang_does_not_lengthen_the_wait_for_its_second():
    faults = [{"kind": "slow", "workers": [4], "speed": 0.05}]
    simulator = create_simulator(create_topology([5], None, [4]), 100_000, faults)
    run_to_position(simulator, 100)
    simulator.inject_fault(fault := Stall(workers=(4,), operation="gradients"))
    simulator.queue.run_for(10)
    simulator.remove_fault(fault)
    simulator.inject_fault(fault)
    started_at = simulator.queue.now
    run_to_position(simulator, simulator.workers[0].get_position() + 200)
    assert simulator.queue.now - started_at < 12


def inject_absence(simulator, fault, round_count):
    """Return once the job has rolled back the rounds of `fault`."""
    relay = simulator.workers[0].core.relay
    progress = relay.version.header.progress
    simulator.inject_fault(fault)
    run_to_position(simulator, progress.position + round_count)
    simulator.remove_fault(fault)
    run_until(
        simulator, lambda: relay.version.header.progress.repeated_rounds > progress.repeated_rounds
    )


@pytest.mark.parametrize("operation", ["sync", "gradients"])
@pytest.mark.parametrize(("is_stalled_before", "max_seconds"), [(True, 5), (False, 40)])
def test_a_stalled_worker_does_not_stop_a_repeat(operation, is_stalled_before, max_seconds):
    simulator = create_simulator(create_topology([7], None, [5, 6]), 20_000)
    stall = Stall(workers=(6,), operation=operation)
    run_to_position(simulator, 20)
    if is_stalled_before:
        simulator.inject_fault(stall)
    inject_absence(simulator, Kill(workers=(5,)), 300)
    if not is_stalled_before:
        simulator.inject_fault(stall)
    run_until(simulator, lambda: simulator.workers[0].get_position() > 150, max_seconds)


def test_the_timeout_in_a_repeat_of_long_rounds_does_not_grow_with_its_own_wait():
    topology, timing = create_topology([7], None, [5, 6]), Timing(round_seconds=3.0)
    simulator = create_simulator(topology, 400, timing=timing)
    run_to_position(simulator, 5)
    inject_absence(simulator, Kill(workers=(5,)), 20)
    simulator.inject_fault(Stall(workers=(6,), operation="gradients"))
    run_until(simulator, lambda: simulator.workers[0].get_position() > 20, 150)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it may only pause, as a loop does")
def test_a_stalled_worker_delays_the_last_part_only_briefly():
    topology, timing = create_topology([4], None, [3]), Timing(round_seconds=1.0)
    simulator = create_simulator(topology, 300, timing=timing)
    run_until(simulator, lambda: (simulator.workers[0].get_position() or 0) >= 280, 1000)
    simulator.inject_fault(Stall(workers=(3,), operation="gradients"))
    run_until(simulator, lambda: simulator.workers[0].get_position() > 285, 100)


def test_a_repeat_waits_for_a_pause_that_recurs_at_the_same_position():
    simulator = create_simulator(create_topology([4], None, [3]), 5000)
    worker, missed_rounds = simulator.workers[0], []
    for _ in range(2):
        run_until(simulator, lambda: 40 <= (worker.get_position() or 0) < 50)
        simulator.inject_fault(stall := Stall(workers=(3,), operation="gradients"))
        simulator.queue.run_for(32)
        simulator.remove_fault(stall)
        missed_rounds.append(worker.get_position() - 40)
    assert missed_rounds[0] > 1000 and missed_rounds[1] < 10


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="each return causes a rollback")
def test_the_others_train_during_a_crash_loop_and_one_rollback_repairs_it():
    topology, network = create_topology([5], None, [4]), {"start_timeout_seconds": 2}
    simulator = create_simulator(topology, 1500, network=network, training=create_training(1500))
    run_to_position(simulator, 20)
    relay = simulator.workers[0].core.relay
    for _ in range(10):
        simulator.inject_fault(fault := Kill(workers=(4,)))
        run_to_position(simulator, relay.version.header.progress.position + 70)
        simulator.remove_fault(fault)
        run_until(simulator, lambda: relay.version.state.tally["absent_rounds"][4] == 0)
        simulator.queue.run_for(0.1)
    assert relay.version.header.progress.round > 450
    simulator.run_until_finished()
    np.testing.assert_allclose(get_model(simulator), get_model(simulator)[0], rtol=1e-3)
    assert relay.version.header.progress.repeated_rounds < 1000


def test_earlier_reroutes_do_not_excuse_a_leader_whose_sync_hangs():
    simulator = create_simulator(create_topology([5]), 10_000, network={"reroute_rounds": 10})
    run_to_position(simulator, 9)
    core = simulator.workers[0].core
    successor = core.control.election.roster.get_leader(get_term(core) + 1)
    simulator.inject_fault(Stall(workers=(successor,), operation="sync"))
    worker = simulator.workers[successor]
    worker.core.control.delays._observe_workers(0b11111, worker._now)
    run_to_position(simulator, 30)


def test_a_defended_job_trains_through_a_single_allowed_dial():
    simulator = create_simulator(create_topology([10, 10]), 10_000)
    block_messages(simulator, lambda *link: link[0] // 10 != link[1] // 10 and link != (10, 0))
    run_until(simulator, simulator.workers[0].get_position, 60)


def test_a_wait_for_the_start_is_not_charged_between_polls():
    simulator = create_simulator("single")
    run_to_position(simulator, 1)
    timer = LeaderTimer(NetworkConfig(), simulator.workers[0].core.relay.version, 0.0)
    for seconds in range(35):
        timer.set_computing(False, seconds)
        timer.poll("start", seconds)
        assert seconds > 20 or not timer.is_late
    assert timer.has_expired


def test_a_lone_worker_dials_every_member_within_half_of_the_linger_time():
    faults = [{"kind": "kill", "workers": list(range(1, 300))}]
    simulator, peers = create_simulator(create_topology([300]), faults=faults), set()
    simulator.schedule.is_held_down = bool
    simulator.queue.run_for(30)
    transmit = simulator.transmit

    def record_peer(sender, receiver, *arguments):
        assert sender == 0
        peers.add(receiver)
        transmit(sender, receiver, *arguments)

    simulator.transmit = record_peer
    simulator.queue.run_for(15)
    assert len(peers) == 299


def fail_workers(simulator, indexes):
    for index in indexes:
        simulator.workers[index].core.control.announce_failure(is_divergence=True)
    simulator.queue.run_for(1)
    simulator.inject_fault(fault := Kill(workers=indexes))
    return fault


def test_workers_exit_only_once_divergences_leave_them_no_quorum():
    simulator = create_simulator(create_topology([5]), 100_000)
    run_to_position(simulator, 5)
    fail_workers(simulator, (0, 1))
    run_to_position(simulator, 500)
    fail_workers(simulator, (2,))
    with pytest.raises(DivergenceError, match=r"diverged at workers \[0, 1, 2\]"):
        simulator.queue.run_for(10)


def test_a_defended_job_ends_when_its_only_candidate_diverges():
    simulator = create_simulator(create_topology([20], None, range(1, 20)), 100_000)
    run_to_position(simulator, 5)
    fail_workers(simulator, (0,))
    with pytest.raises(DivergenceError, match=r"diverged at workers \[0\]"):
        simulator.queue.run_for(5)


def test_outdated_and_forged_notices_end_no_worker():
    simulator = create_simulator(create_topology([3]), 100_000)
    run_to_position(simulator, 5)
    for index in (0, 1):
        simulator.remove_fault(fail_workers(simulator, (index,)))
        simulator.queue.run_for(4)
    failures = simulator.workers[1].core.control.failures
    failures.notices = {i: FailureNotice(i, 10**6, True, bytes(64)) for i in (0, 1)}
    simulator.queue.run_for(1)
    simulator.inject_fault(Kill(workers=(0, 1)))
    simulator.queue.run_for(10)
    assert simulator.workers[2].core.control.wait_reason == "quorum"
