"""What late workers, and leaders that misstate times, can cost the others."""

import dataclasses

import numpy as np
import pytest

from gradmesh.protocol import Amendment, Gradient, Member
from gradmesh.protocol.exchange.versions import RoundTimes
from gradmesh.simulation.faults import Partition, Stall
from gradmesh.simulation.weight_test import QuadraticSource, create_topology
from tests.protocol.cluster import (
    assert_equal_weights,
    create_simulator,
    find_leader,
    get_final_header,
    list_cores,
    list_events,
    run_simulator,
    run_to_position,
    run_until,
)
from tests.protocol.test_rollback import create_training, get_model, run_job
from tests.verification.test_planted_bugs import wrap_function

TWENTY = create_topology([20])
# The job is then long enough for its own time to set the budget.
SHORT_TIMEOUTS = {"liveness_timeout_seconds": 0.2, "start_timeout_seconds": 0.5}


def get_progress(simulator):
    return max((c.relay.version for c in list_cores(simulator)), key=lambda v: v.id).header.progress


def list_leaves(simulator):
    """Return the workers that are not roots of the current term."""
    return [core.index for core in list_cores(simulator) if not (core.root or core.cosigner)]


def wait_for_seconds(simulator, seconds):
    end = simulator.queue.now + seconds
    run_until(simulator, lambda: simulator.queue.now >= end)


def isolate_briefly(simulator, index):
    simulator.inject_fault(fault := Partition(workers=(index,)))
    wait_for_seconds(simulator, 0.45)
    simulator.remove_fault(fault)


def test_a_worker_that_spends_the_shared_budget_leaves_another_its_reserve():
    simulator = create_simulator("flat", 100, network=SHORT_TIMEOUTS | {"reroute_rounds": 1000})
    run_to_position(simulator, 70)
    stalled, late = list_leaves(simulator)[:2]
    simulator.inject_fault(Stall(workers=(stalled,), operation="gradients"))
    run_until(simulator, lambda: get_progress(simulator).idle_count > 3)
    assert simulator.workers[late].get_status().term.wait_reason == "stragglers"
    run_to_position(simulator, 95)
    isolate_briefly(simulator, late)
    simulator.run_until_finished()
    assert get_final_header(simulator).progress.repeated_rounds
    assert_equal_weights(simulator, missing=[stalled])


def test_a_worker_that_never_pushes_is_not_awaited_at_the_end():
    faults = [{"kind": "stall", "operation": "gradients", "workers": [5]}]
    simulator = run_simulator(TWENTY, 100, faults, network=SHORT_TIMEOUTS)
    assert get_final_header(simulator).progress.overtime_seconds < 0.1
    assert_equal_weights(simulator, missing=[5])


def run_with_flapping_worker(position):
    """Return the simulator, that worker, and the job's time as a multiple of its regular time."""
    network = SHORT_TIMEOUTS | {"reroute_rounds": 1000}
    simulator = create_simulator(TWENTY, 150, network=network)
    run_to_position(simulator, position)
    regular_seconds, index = simulator.queue.now * 145 / position, list_leaves(simulator)[0]
    while not simulator.get_final_models():
        isolate_briefly(simulator, index)
        wait_for_seconds(simulator, 0.1)
    time_ratio = simulator.queue.now / regular_seconds
    simulator.run_until_finished()
    return simulator, index, time_ratio


@pytest.mark.parametrize("position", [145, 125])
def test_a_flapping_worker_does_not_double_the_time(position):
    simulator, _, time_ratio = run_with_flapping_worker(position)
    assert 1.3 < time_ratio < 2
    assert_equal_weights(simulator)


def test_a_worker_that_flaps_through_every_repair_is_named_within_the_budget():
    simulator, index, time_ratio = run_with_flapping_worker(100)
    assert 1.3 < time_ratio < 2.3
    assert_equal_weights(simulator, missing=[index])


@pytest.mark.parametrize(
    ("times", "reason"),
    [
        (RoundTimes(1e6), None),
        (RoundTimes(0.01, 0.01, b"\x01"), "claims a wait"),
        (RoundTimes(0.01, 0.0, b"\xff" * 4), "no member"),
        (RoundTimes(0.01, 0.0, b"\x03"), "several workers"),
    ],
)
def test_false_times_are_not_signed(times, reason):
    simulator = create_simulator(TWENTY, 60, network=SHORT_TIMEOUTS)
    run_to_position(simulator, 5)
    liar = find_leader(simulator)
    collector = simulator.workers[liar].core.root.collector
    add_round = collector.add_round

    def add_false_round(closed, *arguments):
        # The leader's own step would fail on the invalid masks.
        closed = dataclasses.replace(closed) if reason else closed
        object.__setattr__(closed, "times", times)
        return add_round(closed, *arguments)

    collector.add_round = add_false_round
    run_to_position(simulator, 10)
    assert find_leader(simulator) != liar
    progress, refusals = get_progress(simulator), list_events(simulator, "refused_version")
    assert progress.regular_seconds < 1 and progress.overtime_seconds == 0
    assert bool(refusals) == bool(reason) and all(reason in text for text in refusals)


def test_steady_faults_share_their_repeats():
    faults = [
        {"kind": "kill", "workers": [step % 6], "start": step / 50, "end": step / 50 + 0.01}
        for step in range(30, 46)
    ]
    simulator = run_simulator("flat", 600, faults)
    assert get_final_header(simulator).progress.repeated_rounds < 240
    assert_equal_weights(simulator)


def exhaust_budget(simulator):
    run_to_position(simulator, 10)
    for _ in range(5):
        simulator.inject_fault(fault := Partition(workers=(4,)))
        run_until(simulator, lambda: get_progress(simulator).position >= 110)
        simulator.remove_fault(fault)
        run_until(simulator, lambda: not 110 <= get_progress(simulator).position < 140)
    assert get_progress(simulator).position >= 140, "the budget must not cover this rollback"


def test_the_first_rows_of_an_empty_shard_renew_a_spent_budget(monkeypatch):
    def compute_gradient(original, source, task):
        is_empty = source.center[1] and not has_rows
        return Gradient(None, 0.0, task.step_index) if is_empty else original(source, task)

    has_rows = False
    wrap_function(monkeypatch, QuadraticSource, "compute_gradient", compute_gradient)
    simulator = create_simulator(TWENTY, 150, network=SHORT_TIMEOUTS, has_rows={1: False})
    exhaust_budget(simulator)
    has_rows = True
    simulator.run_until_finished()
    assert_equal_weights(simulator)


@pytest.mark.parametrize("action", ["add", "remove"])
def test_an_amendment_renews_a_spent_budget(action):
    amendments, member = [], Member(6 if action == "add" else 5, "site-0")
    simulator = create_simulator(
        "flat", 150, network=SHORT_TIMEOUTS, amendments=amendments, added_worker_count=1
    )
    exhaust_budget(simulator)
    amendments.append((0.0, Amendment(1, action, member)))
    simulator.run_until_finished()
    assert_equal_weights(simulator, excluded=[] if action == "add" else [5, 6])


def test_an_added_worker_that_starts_during_the_repeat_has_its_weight():
    amendments = [
        (0.3, Amendment(1, "remove", Member(3, "site-0"))),
        (0.5, Amendment(2, "add", Member(21, "site-0"))),
    ]
    options = {"network": SHORT_TIMEOUTS, "amendments": amendments, "added_worker_count": 1}
    simulator = create_simulator(create_topology([21]), 150, **options)
    run_until(simulator, lambda: 21 in simulator.workers)
    simulator.inject_fault(fault := Partition(workers=(21,)))
    run_until(simulator, lambda: get_progress(simulator).repeated_rounds > 100)
    run_until(simulator, lambda: 50 < get_progress(simulator).position < 100)
    simulator.remove_fault(fault)
    simulator.run_until_finished()
    assert_equal_weights(simulator, excluded=[3])


def test_no_repeat_precedes_a_rollback_that_would_discard_it():
    amendments = [(0.85, Amendment(1, "add", Member(6, "site-0")))]
    simulator = run_simulator("flat", 100, amendments=amendments, added_worker_count=1)
    assert get_final_header(simulator).progress.repeated_rounds == pytest.approx(100, abs=2)
    assert_equal_weights(simulator)


def run_with_recurring_partitions(topology, absent_rounds):
    """Partition worker 4 until the budget does not cover a rollback at its return."""
    options = {
        "network": SHORT_TIMEOUTS | {"start_timeout_seconds": 0.2},
        "training": create_training(150),
    }
    simulator = create_simulator(topology, 150, **options)

    def run_rounds(round_count):
        """Return False at a rollback."""
        start = get_progress(simulator).position
        positions = range(start, start + round_count)
        run_until(simulator, lambda: get_progress(simulator).position not in positions)
        return get_progress(simulator).position > start

    run_to_position(simulator, 2)
    while True:
        run_rounds(2)
        simulator.inject_fault(fault := Partition(workers=(4,)))
        run_rounds(absent_rounds)
        simulator.remove_fault(fault)
        if run_rounds(30):
            simulator.run_until_finished()
            return simulator


@pytest.mark.parametrize("topology", ["flat", TWENTY], ids=["undefended", "defended"])
def test_a_recovered_worker_gets_its_rollback_at_the_last_round_without_a_budget(topology):
    simulator = run_with_recurring_partitions(topology, 30)
    assert not simulator.audit().missing_workers
    expected_model = get_model(run_job([], 150, topology=topology))
    np.testing.assert_allclose(get_model(simulator), expected_model, rtol=0.02)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/unused-repair-rounds.md")
def test_a_worker_has_its_weight_after_absences_that_need_over_two_repeats_of_the_job():
    assert not run_with_recurring_partitions("flat", 90).audit().missing_workers
