"""Jobs whose workers compute the next gradient during the exchange."""

import dataclasses

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

from gradmesh.protocol import Gradient, LearnerState
from gradmesh.protocol.wire.plans import RoundPlan
from gradmesh.protocol.wire.pushes import Total
from gradmesh.simulation.faults import FaultPlan, Pause
from gradmesh.simulation.scenario import Timing
from gradmesh.simulation.simulator import Simulator
from gradmesh.simulation.weight_test import create_topology, create_weight_test
from gradmesh.training.config import TrainingConfig
from tests.protocol.cluster import (
    assert_equal_weights,
    count_rounds,
    create_settings,
    create_simulator,
    find_newest_node,
    get_final_state,
    run_simulator,
    run_to_position,
    run_until,
)
from tests.protocol.slow_jobs import create_kill, create_training, get_model

ROUNDS, WORKER_COUNT = 60, 4


class CountingLearner:
    """Its model counts how often each minibatch was applied, and ends with the number of steps.

    The second half has the age of the model at which each of those gradients was computed.
    """

    def __init__(self, index):
        self.index, self.model = index, np.zeros(2 * WORKER_COUNT * 4 * ROUNDS + 1)

    def compute_gradient(self, task):
        values, stop = np.zeros_like(self.model), task.step_index + task.step_count
        counts, positions = values[:-1].reshape(2, WORKER_COUNT, -1)
        counts[self.index, task.step_index : stop] = 1
        positions[self.index, task.step_index : stop] = self.model[-1]
        return Gradient(values, 1.0, stop)

    def apply_step(self, step):
        counts, positions = (
            step.gradient[:-1].reshape(2, -1) / step.gradient[: len(self.model) // 2].max()
        )
        self.model[:-1] += np.concatenate([counts, counts * self.model[-1] - positions])
        self.model[-1] += 1

    def get_parameters(self):
        return self.model

    def save_state(self):
        return LearnerState(self.model.copy())

    def load_state(self, state):
        self.model = state.parameters.copy()


def create_overlap_settings(rounds=150, **fields):
    settings = create_settings(rounds, reroute_rounds=20)
    return replace(settings, tracking=replace(settings.tracking, overlap=True), **fields)


@pytest.mark.parametrize("topology", ["single", "flat", "chain", "six_sites"])
def test_every_topology_gives_equal_weights(topology):
    assert_equal_weights(run_simulator(topology, settings=create_overlap_settings()))


@pytest.mark.parametrize("has_faults", [False, True])
def test_each_minibatch_counts_once_and_is_one_step_old(has_faults):
    settings = create_overlap_settings(ROUNDS, max_total_age=0)
    settings = replace(settings, tracking=replace(settings.tracking, share_bits=64))
    kills = [
        {"kind": "kill", "workers": [i], "start": 0.2 * i + 0.1, "end": 0.2 * i + 0.15}
        for i in range(4)
    ]
    faults = msgspec.convert({"faults": kills * has_faults}, FaultPlan)
    scenario = create_weight_test(settings, create_topology([2, 2]), faults=faults)
    model = CountingLearner(0).model
    simulator = Simulator(
        dataclasses.replace(scenario, initial_model=model, create_learner=CountingLearner)
    )
    simulator.run_until_finished()
    counts, ages = simulator.get_final_models()[0][:-1].reshape(2, WORKER_COUNT, -1).round(3)
    for row in counts:
        assert row.sum() >= 1.9 * ROUNDS and (row[: int(row.sum())] == 1).all()
    assert set(ages[counts > 0]) == {0, 1} and np.median(ages[counts > 0]) == 1


def test_a_round_takes_the_longer_of_the_gradient_and_the_exchange():
    timing, counts = Timing(round_seconds=0.1, remote_latency_seconds=0.05, jitter=0), []
    for settings in (create_settings(1000), create_overlap_settings(1000)):
        simulator = create_simulator(create_topology([2, 2]), settings=settings, timing=timing)
        run_to_position(simulator, 5)
        counts.append(count_rounds(simulator, 10))
    assert counts[0] <= 50 and counts[1] >= 90


@pytest.mark.parametrize(("max_age", "expected"), [(1, False), (2, True)])
def test_only_a_round_that_accepts_late_totals_repeats_one(max_age, expected):
    plan = RoundPlan(
        round=9,
        position=9,
        model_number=9,
        min_model_number=9 - max_age,
        cursors=np.array([4]),
        checkpoints=(),
        has_overlap=True,
    )
    assert plan.accepts_total(0, Total(8, 4, 6, 1.0, 0, 0.0))
    assert plan.accepts_total(0, Total(8, 2, 4, 1.0, 0, 0.0)) == expected


def test_a_restore_gives_the_fault_free_model():
    kills = [create_kill(1, 0.5, 0.55), create_kill(2, 0.8, 0.95)]
    options = {"settings": create_overlap_settings(), "training": create_training(150, "adam")}
    expected, simulator = (run_simulator("flat", faults=item, **options) for item in ([], kills))
    np.testing.assert_allclose(get_model(simulator), get_model(expected), rtol=1e-6)
    assert 0 < get_final_state(simulator).ledger.extension_rounds < 150


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no disk has the previous model")
def test_a_restore_gives_the_fault_free_model_of_20_workers():
    kill, training = create_kill(3, 0.3, 0.5), create_training(20, "adam")
    options = {"settings": create_overlap_settings(20), "training": training}
    topology = create_topology([20])
    expected, actual = (run_simulator(topology, faults=item, **options) for item in ([], [kill]))
    np.testing.assert_allclose(get_model(actual), get_model(expected), rtol=1e-6)


def run_with_absences(positions):
    """Pause another worker at each of `positions`, after the restore of the previous absence."""
    training = TrainingConfig(rounds=30, optimizer="adamw", schedule="linear", learning_rate=0.05)
    settings = create_overlap_settings(30)
    simulator = create_simulator(create_topology([8]), settings=settings, training=training)
    run_to_position(simulator, 1)

    def run_until_position_in(expected):
        run_until(simulator, lambda: find_newest_node(simulator).state.plan.position in expected)

    for number, position in enumerate(positions):
        run_until_position_in(range(5))
        run_until_position_in(range(position, 31))
        simulator.inject_fault(pause := Pause(workers=(7 - number,)))
        run_until_position_in(range(position + 2, 31))
        simulator.remove_fault(pause)
    simulator.run_until_finished()
    return simulator


EXTENDS = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a third restore would exceed the limit on repairs"
)


@pytest.mark.parametrize(
    "positions", [(16, 16), pytest.param((16, 16, 25), marks=EXTENDS)], ids=str
)
def test_an_oscillating_model_is_the_fault_free_one_unless_a_worker_is_named(positions):
    expected, actual = run_with_absences(()), run_with_absences(positions)
    assert get_final_state(actual).ledger.repair_rounds > 0
    if not actual.audit().missing_workers:
        np.testing.assert_allclose(get_model(actual), get_model(expected), rtol=0.02)
