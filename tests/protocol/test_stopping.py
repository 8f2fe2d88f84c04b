"""Early stopping in the simulator, with validation losses that depend only on the position."""

import dataclasses
import math

import numpy as np
import pytest
from msgspec.structs import replace

from gradmesh.protocol import Validation
from gradmesh.protocol.progress.stopping import sum_loss_changes
from gradmesh.simulation.faults import Kill
from gradmesh.simulation.simulator import Simulator
from gradmesh.simulation.weight_test import QuadraticLearner, create_topology
from tests.protocol.cluster import (
    assert_equal_weights,
    create_settings,
    create_simulator,
    get_final_state,
    run_to_position,
    run_until,
)

ROUNDS = 400


def create_job(
    compute_loss, faults=(), topology="flat", rounds=ROUNDS, positive_rate=0.0, **options
):
    """Return the simulator, and the model of each validated position at its first validation."""
    settings = replace(create_settings(rounds), validation_rounds=10, positive_rate=positive_rate)
    scenario = create_simulator(topology, faults=faults, settings=settings, **options).scenario
    models = {}

    def create_learner(index):
        learner = scenario.create_learner(index)

        def compute_gradient(task):
            gradient = QuadraticLearner.compute_gradient(learner, task)
            weight = scenario.objective_weights.get(index, 1.0)
            gradient = dataclasses.replace(gradient, weight=weight)
            if not task.needs_validation:
                return gradient
            models.setdefault(task.position, learner.get_parameters().tobytes())
            state = simulator.workers[index].node.state
            position = state.ledger.model.selected_position or task.position
            plan, loss, reference_loss = state.plan, compute_loss(index, float(position)), None
            if task.reference:
                positions = {item.index: item.position for item in plan.checkpoints}
                reference_loss = compute_loss(index, float(positions[plan.reference_index]))
            validation = None if loss is None else Validation(loss, reference_loss)
            return dataclasses.replace(gradient, validation=validation)

        learner.compute_gradient = compute_gradient
        return learner

    simulator = Simulator(dataclasses.replace(scenario, create_learner=create_learner))
    return simulator, models


def run_job(*arguments, **options):
    simulator, models = create_job(*arguments, **options)
    simulator.run_until_finished()
    return simulator, models


def get_final_bytes(simulator):
    (result,) = {model.tobytes() for model in simulator.get_final_models().values()}
    return result


@pytest.mark.parametrize(
    "compute_loss",
    [
        lambda index, position: (position - (15 + 10 * index)) ** 2,
        lambda index, position: abs(position - 40) if index == 3 else None,
        lambda index, position: math.nan if position > 40 and index == 3 else -position,
    ],
    ids=["mean_over_workers", "one_worker_validates", "non_finite_loss"],
)
def test_job_ends_early_with_the_best_version(compute_loss):
    simulator, models = run_job(compute_loss)
    assert get_final_bytes(simulator) == models[40] != models[ROUNDS]
    assert get_final_state(simulator).entry.index < 170
    assert not simulator.audit().violations


@pytest.mark.parametrize("has_loss", [True, False])
def test_job_without_a_plateau_runs_in_full(has_loss):
    simulator, models = run_job(lambda index, position: -position if has_loss else None)
    assert sorted(models) == list(range(10, ROUNDS + 1, 10))
    assert get_final_bytes(simulator) == models[ROUNDS]


def test_best_version_survives_the_restart_of_every_worker():
    faults = [{"kind": "kill", "workers": list(range(6)), "start": 0.18, "end": 0.18}]
    simulator, models = run_job(lambda index, position: abs(position - 40), faults)
    assert get_final_bytes(simulator) == models[40]


def test_best_version_without_a_late_worker_is_not_the_result():
    faults = [{"kind": "kill", "workers": [4], "start": 0.0, "end": 0.5}]
    simulator, models = run_job(lambda index, position: abs(position - 40), faults)
    assert get_final_bytes(simulator) != models[40]
    assert get_final_state(simulator).ledger.extension_rounds
    assert_equal_weights(simulator)


@pytest.mark.parametrize("start", [0.85, 0.9, 0.93])
def test_a_late_restart_of_all_workers_leaves_equal_weights(start):
    faults = [{"kind": "kill", "workers": list(range(6)), "start": start, "end": start}]
    simulator = create_simulator("flat", 40, faults)
    simulator.run_until_finished()
    assert_equal_weights(simulator)


@pytest.mark.parametrize(
    "compute_lie",
    [lambda p: 1e30 * p, lambda p: -1e30 * p, lambda p: math.nan if p > 10 else -math.inf],
    ids=["early", "never_stop", "non_finite"],
)
def test_a_false_loss_does_not_change_the_selected_version(compute_lie):
    def compute_loss(index, position):
        return compute_lie(position) if index == 7 else 1 + abs(position - 40) / 400

    simulator, models = run_job(compute_loss, topology=create_topology([20]))
    assert get_final_bytes(simulator) == models[40]
    assert get_final_state(simulator).entry.index < 170


@pytest.mark.parametrize("worker_count", [20, 100, 900])
@pytest.mark.parametrize("weight", [0.0, 0.5, 0.97])
def test_a_version_that_neglects_one_worker_is_worse(worker_count, weight):
    def compute_losses(model):
        return np.square(model - np.eye(worker_count)).sum(axis=1) / 2

    models = np.ones((2, worker_count))
    models[0, 0] = weight
    losses = (compute_losses(model / model.sum()) for model in models)
    change, outlier_change = sum_loss_changes(*losses, worker_count // 20)
    assert change < 0 < change + outlier_change


def test_a_stalled_worker_causes_neither_an_early_result_nor_a_restart():
    faults = [{"kind": "stall", "operation": "gradients", "workers": [4], "start": 0.02}]
    simulator, models = run_job(lambda index, position: 1 + abs(position - 40) / 100, faults)
    assert get_final_bytes(simulator) == models[40]
    assert get_final_state(simulator).ledger.skipped_rounds > 0
    assert simulator.audit().missing_workers == (4,)


def test_a_best_version_that_one_worker_did_not_validate_needs_no_repair():
    def compute_loss(index, position):
        return None if (index, position) == (3, 40) else min(abs(position - 40), 50)

    simulator, _ = run_job(compute_loss)
    assert get_final_state(simulator).ledger.extension_rounds == 0
    assert_equal_weights(simulator)


@pytest.mark.parametrize("speed", [1 / 3, 1 / 10])
def test_the_validation_loss_of_a_slow_worker_counts(speed):
    def compute_loss(index, position):
        return 1 + (abs(position - 80) / 100 if index == 3 else abs(position - 40) / 10_000)

    simulator, models = run_job(compute_loss, [{"kind": "slow", "workers": [3], "speed": speed}])
    assert get_final_bytes(simulator) == models[80]
    assert not get_final_state(simulator).ledger.extension_rounds


def compute_loss_of_small_shards(index, position):
    """Only worker 3 gains after position 40, and its gain outweighs the others' overfitting."""
    return 100 - position / 10 if index == 3 else 1 + abs(position - 40) / 400


@pytest.mark.parametrize(
    ("topology", "indexes"),
    [("flat", [3]), (create_topology([3, 2, 2]), [3, 4]), (create_topology([20]), [3])],
    ids=["worker", "site", "defended"],
)
def test_a_selection_without_a_dead_worker_names_it(topology, indexes):
    faults = [{"kind": "kill", "workers": indexes, "start": 0.11}]
    simulator, models = run_job(compute_loss_of_small_shards, faults, topology)
    assert get_final_bytes(simulator) == models[40]
    assert simulator.audit().missing_workers == tuple(indexes)


def test_a_worker_that_returns_at_the_last_position_causes_a_restore():
    simulator, _ = create_job(compute_loss_of_small_shards)
    run_to_position(simulator, 44)
    simulator.inject_fault(kill := Kill(workers=(3,)))
    run_until(simulator, lambda: simulator.workers[0].get_position() == ROUNDS)
    simulator.remove_fault(kill)
    simulator.run_until_finished()
    ledger = get_final_state(simulator).ledger
    assert ledger.extension_rounds == ledger.workers["missed_count"][3] > 0
    assert not ledger.model.selected_position
    assert_equal_weights(simulator)


def compute_loss_of_overfitted_shard(index, position):
    """Only worker 3 overfits, from position 40 on, and that outweighs the others' gains."""
    return 1 + min(abs(position - 40), 30) / 100 if index == 3 else 1 - position / 10_000


@pytest.mark.parametrize(
    ("start_position", "end_position"),
    [(80, 81), (80, 88), (78, 82), (70, 300), (ROUNDS, ROUNDS + 1)],
)
def test_an_absence_at_a_validation_keeps_the_best_version(start_position, end_position):
    topology = create_topology([4], outbound_only=[3])
    simulator, models = create_job(compute_loss_of_overfitted_shard, topology=topology)
    run_to_position(simulator, start_position - 2)
    worker, observer = simulator.workers[3], simulator.workers[0]
    run_until(simulator, lambda: worker.get_position() >= start_position)
    simulator.inject_fault(kill := Kill(workers=(3,)))
    run_until(
        simulator, lambda: observer.has_final_model() or observer.get_position() >= end_position
    )
    simulator.remove_fault(kill)
    simulator.run_until_finished()
    assert get_final_bytes(simulator) == models[40]
    assert not simulator.audit().missing_workers


def test_the_loss_of_a_discarded_version_does_not_count_for_a_dead_worker():
    def compute_loss(index, position):
        return 1 + (position > 40) if index == 3 else 1 - position / 10_000

    simulator, _ = create_job(compute_loss, topology=create_topology([6], outbound_only=[3, 4]))
    run_to_position(simulator, 43)
    simulator.inject_fault(kill := Kill(workers=(4,)))
    run_to_position(simulator, 65)
    simulator.remove_fault(kill)
    run_until(simulator, lambda: simulator.workers[0].node.state.ledger.extension_rounds)
    simulator.inject_fault(Kill(workers=(3,)))
    run_until(simulator, simulator.workers[0].has_final_model)
    ledger = get_final_state(simulator).ledger
    assert ledger.extension_rounds and not ledger.model.selected_position


def test_an_absence_at_the_first_overfitted_validation_keeps_the_best_version():
    test_an_absence_at_a_validation_keeps_the_best_version(50, 58)


@pytest.mark.parametrize(("offset", "best_position"), [(100, 150), (-100, 40)])
@pytest.mark.parametrize("restarts", [False, True])
def test_versions_are_compared_on_the_current_validation_rows(offset, best_position, restarts):
    positions = {0}

    def compute_loss(index, position):
        positions.add(position)
        is_revised = max(positions) > 65
        return 1 + abs(position - (best_position if is_revised else 40)) / 100 + offset * is_revised

    faults = [{"kind": "kill", "workers": list(range(6)), "start": 0.18, "end": 0.18}]
    simulator, _ = run_job(compute_loss, faults * restarts)
    assert get_final_state(simulator).ledger.model_position == best_position
