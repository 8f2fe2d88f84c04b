"""What workers report about the members and the result."""

import pytest
from msgspec.structs import replace

from gradmesh.monitoring.history import read_history
from gradmesh.monitoring.recorder import HistoryRecorder
from gradmesh.protocol import create_status
from gradmesh.simulation.faults import DiskCorruption, DiskLoss, Pause, PowerLoss, Stall
from gradmesh.simulation.scenario import Timing
from gradmesh.simulation.weight_test import create_topology
from gradmesh.worker.publication import describe_model
from tests.protocol.cluster import (
    create_settings,
    create_simulator,
    find_leader,
    list_nodes,
    run_to_position,
    run_until,
)
from tests.protocol.operations import NETWORK, amend_job, start_job, start_workers, stop_workers


def restart_finished_worker(worker_count):
    simulator = start_job(worker_count, rounds=30)
    run_until(simulator, lambda: not list_nodes(simulator))
    simulator.workers[0].kill(is_power_loss=False)
    run_until(simulator, simulator.workers[0].has_final_model)
    return simulator


def test_a_member_that_was_added_after_the_end_is_missing():
    simulator = restart_finished_worker(3)

    amend_job(simulator, "add", 3)

    audit = simulator.workers[0].get_status().audit
    assert (audit.verdict, audit.missing_workers) == ("incomplete", (3,))


@pytest.mark.parametrize("action", ["remove", "revoke"])
def test_a_member_that_was_removed_after_the_end_is_named(action):
    simulator = restart_finished_worker(3)

    amend_job(simulator, action, 2)

    assert simulator.workers[0].get_status().removed_workers == {2: 30}


def get_member_states(simulator):
    statuses = (simulator.workers[node.index].get_status() for node in list_nodes(simulator))
    return {tuple(member.state for member in status.members) for status in statuses}


@pytest.mark.parametrize("training_count", [0, 2])
def test_every_waiting_worker_knows_the_recovering_ones(training_count):
    simulator = start_job(10)
    stop_workers(simulator, range(training_count, 10), PowerLoss)
    simulator.queue.run_for(4)
    start_workers(simulator, range(training_count, 4))
    simulator.queue.run_for(4)

    expected = ("training",) * training_count + ("recovering",) * (4 - training_count)
    assert get_member_states(simulator) == {expected + ("unreachable",) * 6}

    start_workers(simulator, range(4, 10))
    run_until(simulator, lambda: get_member_states(simulator) == {("training",) * 10})


def test_a_recovering_worker_lists_the_committed_round_of_its_stored_log():
    simulator = start_job(3)
    run_to_position(simulator, 40)
    worker = simulator.workers[2]
    published_round = worker.node.reported_round
    run_until(simulator, lambda: worker.node.reported_round > published_round)
    stop_workers(simulator, range(3), PowerLoss)
    start_workers(simulator, [2])
    simulator.queue.run_for(4)

    status = create_status(worker.node)
    assert (status.state, status.round) == ("recovering", None)
    assert status.members[2].round >= published_round > 30

    start_workers(simulator, [0, 1])
    run_until(simulator, lambda: worker.node.reported_round is not None)
    assert worker.node.reported_round >= status.members[2].round


def test_a_restarted_finished_worker_shows_exited_ones_as_unreachable():
    simulator = restart_finished_worker(4)

    for _ in range(5):
        simulator.queue.run_for(1)
        assert get_member_states(simulator) == {("finished",) + ("unreachable",) * 3}


@pytest.mark.parametrize("dials", [{0: [0], 1: [0], 2: [1]}, {0: [1], 1: [1], 2: [1]}])
def test_workers_behind_a_revoked_relay_wait(dials):
    topology = create_topology([3, 1, 2], dials)
    simulator = create_simulator(topology, 10_000, network=NETWORK)
    run_to_position(simulator, 10)

    amend_job(simulator, "revoke", 3)

    run_until(simulator, lambda: simulator.workers[5].get_status().term.wait_reason == "quorum")
    assert len(simulator.read_states()[5].hard_state.amendments) == 1


def list_unreachable_workers(simulator):
    statuses = filter(None, (worker.get_status() for worker in simulator.workers.values()))
    return {tuple(m.index for m in s.members if m.state == "unreachable") for s in statuses}


@pytest.mark.parametrize("topology", [create_topology([12]), "chain"])
def test_a_long_round_shows_only_dead_workers_as_unreachable(topology):
    simulator = create_simulator(topology, 10_000, network=NETWORK)
    run_to_position(simulator, 10)
    indexes = tuple(simulator.workers)
    simulator.inject_fault(Stall(workers=indexes, operation="gradients", end=1.0))

    for _ in range(10):
        simulator.queue.run_for(0.3)
        assert list_unreachable_workers(simulator) == {()}
    stop_workers(simulator, victims := [max({*indexes} - {find_leader(simulator)})])
    simulator.queue.run_for(2)
    assert list_unreachable_workers(simulator) == {tuple(victims)}


def test_a_worker_that_dies_without_a_quorum_becomes_unreachable():
    simulator = start_job(9)
    for first_index in (4, 2):
        stop_workers(simulator, range(first_index, 9))
        simulator.queue.run_for(4)
        assert list_unreachable_workers(simulator) == {tuple(range(first_index, 9))}


@pytest.mark.parametrize("fault_type", [DiskLoss, DiskCorruption])
def test_a_finding_survives_a_power_loss(fault_type):
    simulator = start_job(3)
    for position, fault in ((30, fault_type), (60, PowerLoss)):
        stop_workers(simulator, [1], fault)
        start_workers(simulator, [1])
        run_to_position(simulator, position)
        run_until(simulator, simulator.workers[1].get_position)

    assert {finding.worker for finding in simulator.workers[1].get_status().findings} == {1}


def test_a_restarted_finished_worker_lingers_for_one_that_has_lost_its_disk():
    simulator = restart_finished_worker(3)
    stop_workers(simulator, [1], DiskLoss)
    simulator.queue.run_for(10)

    start_workers(simulator, [1])

    run_until(simulator, simulator.workers[1].has_final_model, 10)


def test_the_history_is_written_although_no_round_ends(tmp_path, monkeypatch):
    simulator = start_job(3)
    worker = simulator.workers[0]
    monkeypatch.setattr("gradmesh.monitoring.recorder._WRITE_INTERVAL_SECONDS", 0)
    recorder = HistoryRecorder(tmp_path, "job", worker.get_status)
    recorder.record_if_due(worker.get_status().round)
    stop_workers(simulator, [1, 2])
    simulator.queue.run_for(2)

    recorder.write_if_due(lambda write: write())

    assert read_history(tmp_path, "job").status.audit.missing_workers == (1, 2)


def test_uneven_gradient_times_show_no_unreachable_worker():
    timing = Timing(round_seconds=0.1, jitter=0.9)
    simulator = create_simulator(create_topology([10] * 4), 10_000, timing=timing)
    run_to_position(simulator, 10)
    for _ in range(25):
        simulator.queue.run_for(0.17)
        assert list_unreachable_workers(simulator) == {()}
        assert {w.get_status().audit.verdict for w in simulator.workers.values()} == {"passed"}


@pytest.mark.parametrize("round_seconds", [0.05, 8.0])
def test_a_suspended_worker_is_unreachable_within_two_liveness_timeouts(round_seconds):
    timing = Timing(round_seconds=round_seconds)
    simulator = create_simulator(create_topology([8] * 3), 10_000, timing=timing)
    run_to_position(simulator, 3)
    simulator.queue.run_for(round_seconds / 2)
    leaves = (node for node in list_nodes(simulator) if not node.roles.router.children)
    index, timeout = (
        next(leaves).index,
        simulator.scenario.settings.network.liveness_timeout_seconds,
    )

    simulator.inject_fault(Pause(workers=(index,), end=1.0))
    simulator.queue.run_for(2 * timeout)

    for node in list_nodes(simulator):
        assert node.index == index or create_status(node).members[index].state == "unreachable"


def test_restarted_workers_never_list_dead_ones_as_training():
    simulator = start_job(5)
    stop_workers(simulator, [1])
    simulator.queue.run_for(1)
    stop_workers(simulator, [0, 2, 3, 4])
    start_workers(simulator, [0, 1])
    for _ in range(40):
        simulator.queue.run_for(0.1)
        assert list_unreachable_workers(simulator) <= {(2, 3, 4), (0, 2, 3, 4), (1, 2, 3, 4)}
        assert all(create_status(node).audit.verdict != "passed" for node in list_nodes(simulator))


def test_a_status_is_incomplete_for_as_long_as_an_export_is():
    settings = replace(create_settings(10**9), is_continuous=True, decay_rounds=100)
    simulator = create_simulator(create_topology([4]), settings=settings)
    run_to_position(simulator, 50)
    stop_workers(simulator, [3])
    run_to_position(simulator, 100)
    start_workers(simulator, [3])
    verdicts = []
    for position in range(101, 700, 5):
        run_to_position(simulator, position)
        node = simulator.workers[0].node
        if (status := create_status(node)).members[3].state == "training":
            verdicts.append(describe_model(None, node.state, node.membership).audit)
            assert status.audit.verdict == verdicts[-1] or status.term.lagging_workers
    assert (verdicts[0], verdicts[-1]) == ("incomplete", "passed")
