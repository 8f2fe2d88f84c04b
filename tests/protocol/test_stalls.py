"""Faults of a few workers that must neither stop the others nor end their term."""

import pytest

from gradmesh.errors import DivergenceError
from gradmesh.protocol import Roster, decode_packet, encode_packet
from gradmesh.protocol.wire.messages import Notice, Notices
from gradmesh.protocol.wire.signatures import sign_statement
from gradmesh.simulation.faults import Kill, Stall
from gradmesh.simulation.scenario import Timing
from gradmesh.simulation.signer import KeyedHashSigner
from gradmesh.simulation.weight_test import create_topology
from tests.protocol.cluster import (
    assert_equal_weights,
    count_rounds,
    create_simulator,
    get_final_state,
    get_term,
    list_events,
    list_nodes,
    run_exactly_until,
    run_to_position,
    run_until,
)

CHAIN = create_topology([2, 1, 4], {0: [0], 1: [0], 2: [1]})


def test_a_gateway_whose_sync_hangs_forwards_its_subtree_in_later_terms():
    simulator = create_simulator(CHAIN, 10_000, network={"reroute_rounds": 10})
    run_to_position(simulator, 5)
    simulator.inject_fault(Stall(workers=(2,), operation="sync"))
    run_to_position(simulator, 100)
    assert get_term(simulator.workers[0].node) >= 10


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
    terms = list(map(get_term, list_nodes(simulator)))
    simulator.inject_fault(fault := Stall(workers=(0,), operation="gradients"))
    simulator.queue.run_for(60)
    simulator.remove_fault(fault)
    run_to_position(simulator, 20)
    assert list(map(get_term, list_nodes(simulator))) == terms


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
    """Return once the worker of `fault` contributes again."""
    worker = simulator.workers[0]
    simulator.inject_fault(fault)
    run_to_position(simulator, worker.get_position() + round_count)
    simulator.remove_fault(fault)

    def count_totals():
        return worker.get_status().members[fault.workers[0]].commit_index

    previous_count = count_totals()
    run_until(simulator, lambda: count_totals() > previous_count)


def wait_for_rounds(simulator, round_count, timeout_seconds):
    node = simulator.workers[0].node
    expected_round = node.reported_round + round_count
    run_until(simulator, lambda: node.reported_round >= expected_round, timeout_seconds)


@pytest.mark.parametrize("operation", ["sync", "gradients"])
@pytest.mark.parametrize(("is_stalled_before", "max_seconds"), [(True, 5), (False, 40)])
def test_a_stalled_worker_does_not_stop_a_repair(operation, is_stalled_before, max_seconds):
    simulator = create_simulator(create_topology([7], None, [5, 6]), 20_000)
    stall = Stall(workers=(6,), operation=operation)
    run_to_position(simulator, 20)
    if is_stalled_before:
        simulator.inject_fault(stall)
    inject_absence(simulator, Kill(workers=(5,)), 300)
    if not is_stalled_before:
        simulator.inject_fault(stall)
    wait_for_rounds(simulator, 130, max_seconds)


def test_the_timeout_in_a_repair_of_long_rounds_does_not_grow_with_its_own_wait():
    topology, timing = create_topology([7], None, [5, 6]), Timing(round_seconds=3.0)
    simulator = create_simulator(topology, 400, timing=timing)
    run_to_position(simulator, 5)
    inject_absence(simulator, Kill(workers=(5,)), 20)
    simulator.inject_fault(Stall(workers=(6,), operation="gradients"))
    wait_for_rounds(simulator, 15, 150)


@pytest.mark.parametrize("operation", ["sync", "gradients", "optimizer"])
def test_a_stalled_worker_delays_the_last_part_only_briefly(operation):
    topology, timing = create_topology([4], None, [3]), Timing(round_seconds=1.0)
    simulator = create_simulator(topology, 300, timing=timing)
    run_until(simulator, lambda: (simulator.workers[0].get_position() or 0) >= 280, 1000)
    simulator.inject_fault(Stall(workers=(3,), operation=operation))
    run_until(simulator, simulator.workers[0].has_final_model, 100)


def test_slow_workers_in_the_last_rounds_depose_no_leader():
    faults = [{"kind": "slow", "workers": [3, 11], "speed": 0.15}]
    network = {"reroute_rounds": 10, "start_timeout_seconds": 600}
    options = {"network": network, "timing": Timing(2.0)}
    simulator = create_simulator(create_topology([20]), 18, faults, **options)
    run_to_position(simulator, 2)
    elections = set(list_events(simulator, "election"))
    simulator.run_until_finished()
    assert set(list_events(simulator, "election")) == elections
    assert not simulator.audit().missing_workers


def test_the_others_train_during_a_crash_loop_and_the_result_has_equal_weights():
    topology, network = create_topology([5], None, [4]), {"start_timeout_seconds": 2}
    simulator = create_simulator(topology, 1500, network=network)
    run_to_position(simulator, 20)
    for _ in range(10):
        inject_absence(simulator, Kill(workers=(4,)), 70)
        simulator.queue.run_for(0.1)
    assert simulator.workers[0].get_position() > 450
    simulator.run_until_finished()
    assert_equal_weights(simulator)
    assert get_final_state(simulator).ledger.extension_rounds < 1000


def test_a_leader_whose_sync_hangs_at_its_handover_is_replaced():
    simulator = create_simulator(create_topology([5]), 10_000, network={"reroute_rounds": 10})
    run_to_position(simulator, 9)
    successor = Roster(simulator.membership, 0).get_leader(get_term(simulator.workers[0].node) + 1)
    simulator.inject_fault(Stall(workers=(successor,), operation="sync"))
    run_to_position(simulator, 30)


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
        simulator.workers[index].node.announce_failure(is_divergence=True)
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
    transmit, notice = simulator.transmit, Notice("diverged", 10**6)
    forged = Notices(tuple(sign_statement(KeyedHashSigner(9), i, notice) for i in (0, 1)))

    def transmit_forged(sender, receiver, is_request, payload):
        packet = decode_packet(payload)
        packet.messages += (forged,)
        transmit(sender, receiver, is_request, encode_packet(packet))

    simulator.transmit = transmit_forged
    simulator.queue.run_for(1)
    simulator.inject_fault(Kill(workers=(0, 1)))
    simulator.queue.run_for(10)
    assert simulator.workers[2].get_status().term.wait_reason == "quorum"


@pytest.mark.parametrize("healthy_count", [0, 1])
def test_a_workers_hung_first_gradient_does_not_lengthen_the_wait_for_a_later_one(healthy_count):
    simulator, stall = create_simulator("flat", 10**6), Stall(workers=(1,), operation="gradients")
    network = simulator.scenario.settings.network
    simulator.inject_fault(stall)
    run_to_position(simulator, 1)
    contributor = simulator.workers[1].node.contributor
    simulator.remove_fault(stall)
    for _ in range(healthy_count):
        finished_at = contributor.finished_at
        run_exactly_until(simulator, lambda at=finished_at: contributor.finished_at > at)
    simulator.inject_fault(stall)
    simulator.queue.run_for(network.work_timeout_seconds + network.liveness_timeout_seconds)
    assert count_rounds(simulator, 1) > 0
