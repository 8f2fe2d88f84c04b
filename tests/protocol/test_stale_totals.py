"""A worker whose gradients stall ends with its fault-free loss, or the audit names it."""

from functools import partial

import msgspec
import numpy as np
import pytest

from gradmesh.optimizers import Optimizer
from gradmesh.protocol import Gradient
from gradmesh.simulation.faults import FaultPlan
from gradmesh.simulation.scenario import Scenario
from gradmesh.simulation.simulator import Simulator
from gradmesh.simulation.weight_test import create_topology
from gradmesh.training.layout import ParameterLayout, TensorSpec
from tests.optimizers.steps import create_config
from tests.protocol import private_key_jobs
from tests.protocol.cluster import create_settings

ROUND_COUNT, KEY_COUNT, BATCH_SIZE, FAULTY_INDEX = 1000, 200, 32, 2
POSITIVE_RATES = np.random.default_rng(0).uniform(0.1, 0.6, (3, KEY_COUNT))


def compute_loss(index, model):
    logits = model.reshape(POSITIVE_RATES.shape)[index]
    return float(np.mean(np.logaddexp(0, logits) - POSITIVE_RATES[index] * logits))


class PrivateKeyLearner(Optimizer):
    """Logistic regression with one logit for each key. No two workers share a key."""

    def __init__(self, index, config, model):
        super().__init__(ParameterLayout([TensorSpec("logits", model.shape)]), config, model.copy())
        self.index = index

    def compute_gradient(self, task):
        model, generator = self.get_parameters(), np.random.default_rng([self.index, task.position])
        keys = self.index * KEY_COUNT + generator.integers(KEY_COUNT, size=BATCH_SIZE)
        labels = generator.random(BATCH_SIZE) < POSITIVE_RATES.flat[keys]
        residuals = 1 / (1 + np.exp(-model[keys])) - labels
        values = np.bincount(keys, residuals / BATCH_SIZE, len(model)).astype(np.float32)
        return Gradient(values, compute_loss(self.index, model), task.step_index + task.step_count)


def run_job(faults):
    """Return the final loss of worker `FAULTY_INDEX`, and the audit."""
    model = np.zeros(POSITIVE_RATES.size, np.float32)
    config = create_config(
        rounds=ROUND_COUNT, optimizer="adam", schedule="constant", learning_rate=0.02
    )

    create_learner = partial(PrivateKeyLearner, config=config, model=model)
    topology = create_topology([3], outbound_only=[FAULTY_INDEX])
    settings, plan = create_settings(ROUND_COUNT), msgspec.convert({"faults": faults}, FaultPlan)
    simulator = Simulator(Scenario(settings, *topology, model, create_learner, faults=plan))
    simulator.run_until_finished()
    loss = compute_loss(FAULTY_INDEX, simulator.get_final_models()[0])
    return loss, simulator.audit()


@pytest.mark.parametrize("kind", ["kill", "stall"])
def test_a_worker_without_new_gradients_keeps_its_loss_or_is_named(kind):
    expected_loss, _ = run_job([])
    loss, audit = run_job([{"kind": kind, "workers": [FAULTY_INDEX], "start": 0.9, "end": 0.92}])
    is_named = FAULTY_INDEX in (*audit.missing_workers, *audit.underweighted_workers)
    assert is_named or loss < 1.005 * expected_loss


@pytest.mark.parametrize("speed", [1 / 3, 1 / 40])
def test_a_slow_worker_keeps_its_loss_without_restores(tmp_path, speed):
    private_key_jobs.write_shards(tmp_path, 5)
    run = partial(private_key_jobs.run_job, tmp_path, {"rounds": 300, "batch_size": 64})
    losses, report = run([{"kind": "slow", "workers": [FAULTY_INDEX], "speed": speed}])
    np.testing.assert_allclose(losses, run().losses, rtol=0.02)
    assert (report.audit.verdict, report.extension_rounds) == ("passed", 0)


@pytest.mark.parametrize("speed", [0.1, 0.01])
def test_a_slow_worker_keeps_its_loss_with_a_constant_rate(speed):
    expected_loss, _ = run_job([])
    loss, _ = run_job([{"kind": "slow", "workers": [FAULTY_INDEX], "speed": speed}])
    assert loss < 1.02 * expected_loss
