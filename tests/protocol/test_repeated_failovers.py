"""Restarts and failovers change neither the optimizer's state nor the model."""

import dataclasses
from functools import cache

import numpy as np
import pytest

from gradmesh.optimizers import Optimizer
from gradmesh.protocol import Gradient
from gradmesh.simulation.simulator import Simulator
from gradmesh.simulation.weight_test import create_topology
from gradmesh.training.config import TrainingConfig
from gradmesh.training.defaults import resolve_gradient_floor
from gradmesh.training.layout import ParameterLayout, TensorSpec
from tests.optimizers.steps import create_config
from tests.protocol.cluster import (
    create_simulator,
    find_leader,
    get_final_state,
    run_simulator,
    run_to_position,
)
from tests.protocol.slow_jobs import (
    create_restart,
    create_training,
    get_model,
    run_job,
)

ROUND_COUNT, ROUND_ROW_COUNT, POSITIVE_INTERVAL_ROUNDS = 600, 3072, 100
LAYOUT = ParameterLayout([TensorSpec(name, (20,)) for name in ("keys", "flags")])
# A standardized rare flag has the value 10.
INPUTS = np.repeat([1, 10], 20).astype(np.float32)
POSITIVE_OFFSETS = np.tile(np.arange(0, POSITIVE_INTERVAL_ROUNDS, 5), 2)


def compute_scores(model):
    return 1 / (1 + (POSITIVE_INTERVAL_ROUNDS - 1) * np.exp(-INPUTS * model))


class RareLabelLearner(Optimizer):
    """Each round has one row for each parameter, and the initial model is the optimum."""

    def compute_gradient(self, task):
        labels = task.position % POSITIVE_INTERVAL_ROUNDS == POSITIVE_OFFSETS
        values = INPUTS * (compute_scores(self.get_parameters()) - labels) / ROUND_ROW_COUNT
        return Gradient(values.astype(np.float32), 0.0, task.step_index + task.step_count)


@cache
def compute_mean_scores(restart_count):
    config = resolve_gradient_floor(create_config(rounds=ROUND_COUNT), [10**6] * 3, "workers")
    model = np.zeros(LAYOUT.parameter_count, np.float32)

    def create_learner(index):
        return RareLabelLearner(LAYOUT, config, model.copy(), ["keys"])

    faults = [create_restart(3, start) for start in np.linspace(0.05, 0.9, restart_count).tolist()]
    scenario = create_simulator(create_topology([3]), ROUND_COUNT, faults).scenario
    changes = {"create_learner": create_learner, "initial_model": model}
    simulator = Simulator(dataclasses.replace(scenario, **changes))
    simulator.run_until_finished()
    assert get_final_state(simulator).ledger.extension_rounds == 0
    return compute_scores(get_model(simulator)).reshape(2, -1).mean(axis=1)


@pytest.mark.parametrize("restart_count", [5, 20])
def test_restarts_keep_the_scores_of_rare_keys_and_flags(restart_count):
    np.testing.assert_allclose(compute_mean_scores(restart_count), compute_mean_scores(0), 0.02)


@pytest.mark.parametrize("start", [0.3, 0.9])
@pytest.mark.parametrize("optimizer", ["sgd", "momentum", "adam", "soap"])
def test_a_restart_of_all_workers_keeps_the_fault_free_model(optimizer, start):
    simulator = run_job([create_restart(6, start)], 45, optimizer)
    np.testing.assert_allclose(get_model(simulator), get_model(run_job([], 45, optimizer)), 1e-3)
    assert get_final_state(simulator).ledger.extension_rounds == 0


def test_the_loss_of_a_defended_jobs_leader_keeps_the_fault_free_model():
    options = {"rounds": 45, "optimizer": "adam", "topology": create_topology([20])}
    simulator = create_simulator(options["topology"], 45, training=create_training(45, "adam"))
    run_to_position(simulator, 20)
    simulator.workers[find_leader(simulator)].kill(is_power_loss=False)
    simulator.run_until_finished()
    np.testing.assert_allclose(get_model(simulator), get_model(run_job(**options)), rtol=5e-3)


def test_lost_messages_do_not_delay_an_oscillating_optimizer():
    training = TrainingConfig(rounds=70, optimizer="adam")
    models = [
        get_model(run_simulator("flat", 70, messages=messages, training=training))
        for messages in ({"loss_rate": 0.1}, {})
    ]
    np.testing.assert_allclose(*models, rtol=1e-3)
