"""A job with one absence ends at the fault-free job's model, however slowly that model forgets."""

import dataclasses

import numpy as np
import pytest
from msgspec.structs import replace

from gradmesh.protocol import Gradient, Validation
from gradmesh.simulation.faults import Pause, Stall
from gradmesh.simulation.simulator import Simulator
from gradmesh.simulation.weight_test import QuadraticLearner, create_topology
from tests.protocol.cluster import (
    apply_fault,
    assert_equal_weights,
    create_settings,
    create_simulator,
    get_final_state,
    list_events,
    list_nodes,
    run_simulator,
    run_to_position,
    run_until,
)
from tests.protocol.slow_jobs import (
    SLOW_OPTIMIZERS,
    create_kill,
    create_restart,
    create_training,
    get_model,
    run_job,
)


def assert_fault_free_result(faults, **options):
    simulator = run_job(faults, **options)
    models = get_model(simulator), get_model(run_job(**options))
    np.testing.assert_allclose(*(model / model.max() for model in models), rtol=0.02)
    losses = (np.square(model - np.eye(len(model))).sum(axis=1) for model in models)
    np.testing.assert_allclose(*losses, rtol=0.02)
    assert simulator.audit().verdict == "passed"
    return get_final_state(simulator).ledger


@pytest.mark.parametrize("optimizer", SLOW_OPTIMIZERS)
@pytest.mark.parametrize(("start", "end"), [(0.0, 0.5), (0.1, 0.98), (0.4, 0.45)])
def test_a_returned_worker_has_its_fault_free_result(optimizer, start, end):
    ledger = assert_fault_free_result([create_kill(1, start, end)], optimizer=optimizer)
    assert ledger.extension_rounds < 300 * (end - start) + 20


@pytest.mark.parametrize("optimizer", ["momentum", "adam", "soap"])
def test_a_restore_includes_a_built_in_optimizer_across_terms(optimizer):
    options = {"rounds": 100, "optimizer": optimizer, "network": {"reroute_rounds": 20}}
    simulator = run_job([create_kill(3, 0.25, 0.7)], **options)
    assert get_final_state(simulator).ledger.extension_rounds > 40
    np.testing.assert_allclose(get_model(simulator), get_model(run_job(**options)), rtol=1e-3)


@pytest.mark.parametrize("rounds", [30, 100])
def test_a_defended_job_repairs_an_absence_from_most_of_it(rounds):
    topology = create_topology([20])
    assert_fault_free_result([create_kill(1, 0.0, 0.9)], rounds=rounds, topology=topology)


def test_overlapping_absences_share_one_restore():
    ledger = assert_fault_free_result([create_kill(1, 0.3, 0.5), create_kill(2, 0.4, 0.6)])
    assert ledger.extension_rounds < 110


def test_the_checkpoint_survives_the_restart_of_every_worker():
    restart = {"kind": "kill", "workers": [0, 2, 3, 4, 5], "start": 0.6, "end": 0.6}
    ledger = assert_fault_free_result([create_kill(1, 0.4, 0.7), restart])
    assert ledger.extension_rounds < 110


@pytest.mark.parametrize(("start", "end"), [(0.0, 0.9), (0.3, 0.4)])
def test_early_stopping_selects_among_versions_with_all_workers(start, end):
    settings = replace(create_settings(300), validation_rounds=10)
    assert_fault_free_result([create_kill(1, start, end)], settings=settings, best_position=300)


def test_a_worker_that_never_returns_does_not_prevent_the_repair_of_another():
    departure = create_kill(2, 0.2)
    simulator = run_job([departure, create_kill(1, 0.3, 0.6)])
    model = np.delete(get_model(simulator), 2)
    np.testing.assert_allclose(model, model.max(), rtol=0.02)
    assert simulator.audit().missing_workers == (2,)


def test_an_absence_that_later_rounds_outweigh_repeats_nothing():
    ledger = assert_fault_free_result([create_kill(1, 0.1, 0.102)], rounds=1500)
    assert ledger.extension_rounds == 0


def test_the_state_at_the_checkpoint_survives_a_restart_of_all_workers():
    simulator = run_job([create_kill(1, 0.3, 0.7), create_restart(6, 0.5)], 100, "adam")
    assert get_final_state(simulator).ledger.extension_rounds > 15
    np.testing.assert_allclose(get_model(simulator), get_model(run_job([], 100, "adam")), 1e-3)


def test_a_missed_first_step_counts_with_its_share_of_the_moments():
    training = replace(create_training(400, "momentum"), schedule="quartic")
    topology = create_topology([6], outbound_only=[5])
    options = {"training": training, "network": {"start_timeout_seconds": 0.5}}
    simulator = create_simulator(topology, 400, **options)
    simulator.inject_fault(fault := Pause(workers=(5,)))
    run_until(simulator, lambda: any(node.state.plan.position for node in list_nodes(simulator)))
    simulator.remove_fault(fault)
    simulator.run_until_finished()
    expected_model = get_model(run_simulator(topology, 400, **options))
    np.testing.assert_allclose(get_model(simulator), expected_model, rtol=0.01)


def train_model(faults, optimizer):
    settings = replace(create_settings(100, 64), validation_rounds=20)
    options = {"topology": create_topology([6], outbound_only=[3, 4]), "settings": settings}
    return get_model(run_job(faults, 100, optimizer, best_position=100, **options))


@pytest.mark.parametrize("optimizer", ["adam", "momentum", "soap"])
def test_a_restore_past_a_best_version_keeps_the_momentum(optimizer):
    model = train_model([create_kill(3, 0.25, 0.5)], optimizer)
    np.testing.assert_allclose(model, train_model([], optimizer), rtol=0.01)


def test_a_restore_of_two_absences_returns_to_the_earlier_best_version(monkeypatch):
    """The second absence begins while the best version still precedes the first."""
    expected_model, compute_gradient = train_model([], "adam"), QuadraticLearner.compute_gradient

    def compute_gradient_with_plateau(learner, task):
        validation = Validation(2.0 if task.position == 40 else 0.5, 1.0)
        gradient = compute_gradient(learner, task)
        return dataclasses.replace(gradient, validation=gradient.validation and validation)

    monkeypatch.setattr(QuadraticLearner, "compute_gradient", compute_gradient_with_plateau)
    faults = [create_kill(3, 0.21, 0.8), create_kill(4, 0.5, 0.8)]
    np.testing.assert_allclose(train_model(faults, "adam"), expected_model, rtol=0.01)


@pytest.mark.parametrize("start", [0.0, 0.003, 0.2])
def test_a_restore_gives_the_fault_free_model_and_cursors(start):
    options = {"rounds": 800, "optimizer": "adam", "topology": create_topology([5], None, [3, 4])}
    simulator = run_job([create_kill(3, start, 0.3)], **options)
    state = get_final_state(simulator)
    assert state.plan.cursors.tolist() == [2 * 800] * 5
    np.testing.assert_allclose(get_model(simulator), get_model(run_job(**options)), rtol=1e-3)
    assert state.ledger.extension_rounds < 800 * (0.3 - start) + 20


def run_with_unknown_rates(*arguments, **options):
    scenario = create_simulator(*arguments, **options).scenario
    settings = replace(scenario.settings, rate_factors=())
    simulator = Simulator(dataclasses.replace(scenario, settings=settings))
    simulator.run_until_finished()
    return simulator


def test_a_returned_worker_has_its_result_although_the_rates_are_unknown():
    training = create_training(300, "momentum")
    simulator = run_with_unknown_rates("flat", 300, [create_kill(1, 0.5, 0.8)], training=training)
    np.testing.assert_allclose(get_model(simulator), get_model(simulator).max(), rtol=0.02)
    assert simulator.audit().verdict == "passed"


@pytest.mark.parametrize("departures", [[], [create_kill(5, 0.052)]])
def test_a_short_absence_before_an_unknown_drop_of_the_rate_is_repaired(monkeypatch, departures):
    def get_rate(learner, position, overrides=None):
        return 0.05 if position < 155 else 5e-4

    def apply_step(learner, step):
        learner.get_parameters()[:] -= step.gradient * get_rate(learner, step.position)

    monkeypatch.setattr(QuadraticLearner, "get_rate", get_rate)
    monkeypatch.setattr(QuadraticLearner, "apply_step", apply_step)
    simulator = run_with_unknown_rates("flat", 1500, [*departures, create_kill(1, 0.1, 0.102)])
    np.testing.assert_allclose(get_model(simulator)[:5], get_model(simulator).max(), rtol=0.02)


@pytest.mark.parametrize("start", [0.0, 0.2])
def test_the_model_has_each_minibatch_once_after_a_restore(start):
    training = replace(create_training(100), learning_rate=1.0)
    faults = [create_kill(3, start, 0.6)]
    scenario = create_simulator("flat", 100, faults, training=training).scenario
    # The model has one parameter for each minibatch of each worker.
    shape = (6, 200 * scenario.settings.local_steps)
    initial_model = np.zeros(np.prod(shape), np.float32)

    def create_learner(index):
        def compute_gradient(task):
            values, end = np.zeros(shape, np.float32), task.step_index + task.step_count
            values[index, task.step_index : end] = -1
            return Gradient(values.ravel(), 0.0, end, 1.0)

        learner = QuadraticLearner(training, len(initial_model), None)
        learner.compute_gradient = compute_gradient
        return learner

    changes = {"create_learner": create_learner, "initial_model": initial_model}
    simulator = Simulator(dataclasses.replace(scenario, **changes))
    simulator.run_until_finished()
    state = get_final_state(simulator)
    assert state.ledger.extension_rounds > 30
    for index, counts in enumerate(get_model(simulator).reshape(shape)):
        is_applied = np.arange(len(counts)) < state.plan.get_cursor(index)
        assert is_applied.sum() > 90
        np.testing.assert_array_equal(counts > 0.01, is_applied)


def test_a_restore_is_logged_and_lowers_the_position_but_no_round():
    simulator, plans = create_simulator("flat", 100, [create_kill(1, 0.2, 0.6)]), []
    run_to_position(simulator, 10)
    worker = simulator.workers[0]
    simulator.run_until_finished(lambda: plans.append(worker.node.committed_state.plan))
    count, rounds = get_final_state(simulator).ledger.extension_rounds, [p.round for p in plans]
    assert count > 30 and rounds == sorted(rounds)
    assert (plans[-1].round, plans[-1].position) == (100 + count, 100)
    (message,) = (log.message for _, log in worker.events if log.event == "repeat")
    assert f" {count} rounds" in message


@pytest.mark.parametrize("stall_seconds", [0.3, 3])
def test_a_returned_worker_that_is_late_after_the_restore_has_its_result(stall_seconds):
    faults = [create_kill(3, 0.2, 0.6)]
    simulator = create_simulator("flat", 100, faults, training=create_training(100))
    run_until(simulator, lambda: list_events(simulator, "repeat"))
    apply_fault(simulator, Stall(workers=(3,)), stall_seconds)
    simulator.run_until_finished()
    np.testing.assert_allclose(get_model(simulator), get_model(run_job([], 100)), rtol=1e-3)


@pytest.mark.parametrize("speed", [0.05, 0.02])
def test_the_backoff_of_a_slow_worker_ends_after_its_hang(speed):
    faults = [
        {"kind": "slow", "workers": [4], "speed": speed},
        {"kind": "stall", "workers": [4], "start": 0.1, "end": 0.15},
    ]
    simulator = run_simulator(create_topology([5], outbound_only=[4]), 300, faults)
    assert 0 < get_final_state(simulator).ledger.extension_rounds < 100
    assert_equal_weights(simulator)
