"""A worker whose gradients stall ends with its fault-free loss, or the audit names it."""

from dataclasses import dataclass
from functools import partial

import msgspec
import numpy as np
import pytest

from gradmesh.optimizers import create_root_optimizer
from gradmesh.protocol import Gradient
from gradmesh.simulation.faults import FaultPlan
from gradmesh.simulation.scenario import Scenario
from gradmesh.simulation.simulator import Simulator
from gradmesh.simulation.weight_test import create_topology
from gradmesh.training.layout import ParameterLayout, TensorSpec
from gradmesh.training.learner import RestartAdapter
from tests.optimizers.test_root import create_config
from tests.protocol import private_key_jobs
from tests.protocol.cluster import create_settings

ROUND_COUNT, KEY_COUNT, BATCH_SIZE, FAULTY_INDEX = 1000, 200, 32, 2
POSITIVE_RATES = np.random.default_rng(0).uniform(0.1, 0.6, (3, KEY_COUNT))


@dataclass
class PrivateKeySource:
    """Logistic regression with one logit for each key. No two workers share a key."""

    index: int

    def compute_gradient(self, task):
        generator = np.random.default_rng([self.index, task.position])
        keys = self.index * KEY_COUNT + generator.integers(KEY_COUNT, size=BATCH_SIZE)
        labels = generator.random(BATCH_SIZE) < POSITIVE_RATES.flat[keys]
        residuals = 1 / (1 + np.exp(-task.model[keys])) - labels
        values = np.bincount(keys, residuals / BATCH_SIZE, len(task.model)).astype(np.float32)
        return Gradient(values, self.compute_loss(task.model), task.step_index + task.step_count)

    def compute_loss(self, model):
        logits = model.reshape(POSITIVE_RATES.shape)[self.index]
        return float(np.mean(np.logaddexp(0, logits) - POSITIVE_RATES[self.index] * logits))


def run_job(faults):
    """Return the final loss of worker `FAULTY_INDEX`, and the audit."""
    model = np.zeros(POSITIVE_RATES.size, np.float32)
    layout = ParameterLayout([TensorSpec("logits", model.shape)])
    config = create_config(
        rounds=ROUND_COUNT, optimizer="adam", schedule="constant", learning_rate=0.02
    )

    def create_learner(index):
        optimizer = RestartAdapter(create_root_optimizer(layout, config), model.copy)
        return PrivateKeySource(index), optimizer

    topology = create_topology([3], outbound_only=[FAULTY_INDEX])
    settings, plan = create_settings(ROUND_COUNT), msgspec.convert({"faults": faults}, FaultPlan)
    simulator = Simulator(Scenario(settings, *topology, model, create_learner, faults=plan))
    simulator.run_until_finished()
    loss = PrivateKeySource(FAULTY_INDEX).compute_loss(simulator.get_final_models()[0])
    return loss, simulator.audit()


@pytest.mark.parametrize("kind", ["kill", "stall"])
def test_a_worker_without_new_gradients_keeps_its_loss_or_is_named(kind):
    expected_loss, _ = run_job([])
    loss, audit = run_job([{"kind": kind, "workers": [FAULTY_INDEX], "start": 0.9, "end": 0.92}])
    is_named = FAULTY_INDEX in (*audit.missing_workers, *audit.underweighted_workers)
    assert is_named or loss < 1.005 * expected_loss


@pytest.mark.parametrize("speed", [1 / 3, 1 / 40])
def test_a_slow_worker_keeps_its_loss_without_rollbacks(tmp_path, speed):
    private_key_jobs.write_shards(tmp_path, 5)
    run = partial(private_key_jobs.run_job, tmp_path, {"rounds": 300, "batch_size": 64})
    losses, report = run([{"kind": "slow", "workers": [FAULTY_INDEX], "speed": speed}])
    np.testing.assert_allclose(losses, run().losses, rtol=0.02)
    assert (report.audit.verdict, report.extension_rounds) == ("passed", 0)


FEWER_ROWS = pytest.mark.xfail(strict=True, raises=AssertionError, reason="it reads fewer rows")


@pytest.mark.parametrize("speed", [0.1, pytest.param(0.01, marks=FEWER_ROWS)])
def test_a_slow_worker_keeps_its_loss_with_a_constant_rate(speed):
    expected_loss, _ = run_job([])
    loss, _ = run_job([{"kind": "slow", "workers": [FAULTY_INDEX], "speed": speed}])
    assert loss < 1.02 * expected_loss
