"""The signed membership, and not a worker's report, says who has rows."""

import dataclasses

import numpy as np
import pytest

from gradmesh.errors import InputError
from gradmesh.protocol import Amendment, Gradient
from gradmesh.simulation.faults import Partition
from gradmesh.simulation.weight_test import QuadraticLearner
from tests.protocol.cluster import (
    TOPOLOGIES,
    assert_equal_weights,
    create_simulator,
    get_final_state,
    isolate_workers,
    run_simulator,
    run_to_position,
)
from tests.protocol.slow_jobs import compute_expected_model, create_training, get_model, run_job


def wrap_gradients(monkeypatch, wrapper):
    original = QuadraticLearner.compute_gradient
    monkeypatch.setattr(
        QuadraticLearner, "compute_gradient", lambda *args: wrapper(original, *args)
    )


def test_a_worker_that_reports_none_of_its_provisioned_rows_is_named():
    simulator = run_simulator("flat", 100, empty_workers=[1], has_rows={1: True})
    assert_equal_weights(simulator, missing=[1])
    assert simulator.audit().applied_weights[1] == 0


def test_rows_with_an_objective_weight_of_0_are_refused(monkeypatch):
    def compute_gradient(learner, task):
        values = (
            learner.get_parameters() - learner.center
            if task.position >= 10 or not learner.center[1]
            else None
        )
        return Gradient(values, 0.0, task.step_index + task.step_count, 1.0 - learner.center[1])

    monkeypatch.setattr(QuadraticLearner, "compute_gradient", compute_gradient)
    simulator = create_simulator("flat", 100, has_rows={1: False}, objective_weights={1: 0.0})
    run_to_position(simulator, 8)
    with pytest.raises(InputError, match=r"provisioned with none.*members add"):
        simulator.run_until_finished()


def test_an_absent_worker_that_was_provisioned_without_rows_is_not_named():
    simulator = create_simulator("flat", 100, empty_workers=[1], has_rows={1: False})
    simulator.inject_fault(Partition(workers=(1,)))
    simulator.run_until_finished()
    assert_equal_weights(simulator, excluded=[1])


def test_a_late_worker_with_an_undescribed_empty_shard_causes_no_restore():
    simulator = create_simulator("flat", 300, empty_workers=[1])
    isolate_workers(simulator, [1])
    run_to_position(simulator, 150)
    isolate_workers(simulator, [])
    simulator.run_until_finished()
    assert_equal_weights(simulator, excluded=[1])
    assert get_final_state(simulator).ledger.extension_rounds == 0


def assert_worker_counts_from_its_first_round(simulator):
    members = simulator.workers[0].get_status().members
    expected_model = compute_expected_model([(member.first_round, 100) for member in members], 100)
    np.testing.assert_allclose(get_model(simulator), expected_model, rtol=1e-3)
    assert simulator.audit().missing_workers == (1,) * (members[1].first_round > 24)
    assert simulator.audit().added_workers == {1: members[1].first_round}


@pytest.mark.parametrize("position", [1, 60])
def test_a_late_worker_that_has_gained_rows_counts_from_then_on(position):
    options = {"training": create_training(100), "network": {"start_timeout_seconds": 0.5}}
    simulator = create_simulator("flat", 100, has_rows={1: False}, **options)
    isolate_workers(simulator, [1])
    run_to_position(simulator, position)
    isolate_workers(simulator, [])
    simulator.run_until_finished()
    assert_worker_counts_from_its_first_round(simulator)


def test_a_running_worker_that_gains_its_first_rows_counts_from_then_on(monkeypatch):
    positions = {0}

    def compute_gradient(original, learner, task):
        positions.add(task.position)
        is_empty = learner.center[1] and max(positions) < 60
        return Gradient(None, 0.0, task.step_index) if is_empty else original(learner, task)

    wrap_gradients(monkeypatch, compute_gradient)
    simulator = run_job([], 100, has_rows={1: False})
    assert_worker_counts_from_its_first_round(simulator)


def test_a_worker_that_has_lost_its_rows_stays_named_after_a_restore(monkeypatch):
    def compute_gradient(original, learner, task):
        gradient, is_emptied = original(learner, task), learner.center[1] and task.step_index > 40
        return dataclasses.replace(gradient, values=None) if is_emptied else gradient

    wrap_gradients(monkeypatch, compute_gradient)
    amendments = [(0.6, Amendment(1, "remove", TOPOLOGIES["flat"][1][3]))]
    amendments.append((0.6, Amendment(2, "restore", TOPOLOGIES["flat"][1][0])))
    simulator = run_simulator("flat", 100, amendments=amendments)
    assert_equal_weights(simulator, missing=[1], excluded=[3])
    assert get_final_state(simulator).ledger.extension_rounds >= 60


@pytest.mark.parametrize("topology", ["single", "flat"])
def test_a_job_continues_after_all_shards_were_empty(monkeypatch, topology):
    def compute_gradient(original, learner, task):
        gradient = original(learner, task)
        return dataclasses.replace(gradient, values=None) if is_empty else gradient

    is_empty = False
    wrap_gradients(monkeypatch, compute_gradient)
    simulator = create_simulator(topology, 100)
    run_to_position(simulator, 20)
    is_empty = True
    simulator.queue.run_for(10)
    is_empty = False
    simulator.run_until_finished()
    assert_equal_weights(simulator)


def test_a_job_without_rows_says_that_it_waits_for_rows():
    simulator = create_simulator("flat", 100, empty_workers=range(6))
    simulator.queue.run_for(8)
    assert {w.get_status().term.wait_reason for w in simulator.workers.values()} == {"rows"}
