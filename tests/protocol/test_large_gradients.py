"""Gradients above the range of a share should count in full."""

import dataclasses

import numpy as np
import pytest

from gradmesh.errors import DivergenceError
from gradmesh.simulation.simulator import Simulator
from gradmesh.training.config import TrainingConfig
from tests.protocol.cluster import create_simulator, list_events

ROUND_COUNT, RATE = 20, 0.05


@dataclasses.dataclass
class ScaledSource:
    source: object
    scale: float

    def compute_gradient(self, task):
        gradient = self.source.compute_gradient(task)
        values, loss = gradient.values * np.float32(self.scale), gradient.loss * self.scale
        return dataclasses.replace(gradient, values=values, loss=loss)


def run_scaled_job(topology, get_scale, learning_rate):
    training = TrainingConfig(
        rounds=ROUND_COUNT, optimizer="sgd", schedule="constant", learning_rate=learning_rate
    )
    scenario = create_simulator(topology, ROUND_COUNT, training=training).scenario

    def create_learner(index):
        source, optimizer = scenario.create_learner(index)
        return ScaledSource(source, get_scale(index)), optimizer

    simulator = Simulator(dataclasses.replace(scenario, create_learner=create_learner))
    simulator.run_until_finished()
    audit = simulator.audit()
    assert (audit.violations, audit.altered_sums, audit.relative_error) == ((), (), 0)
    assert not list_events(simulator, "invalid_message") + list_events(simulator, "refused_version")
    return simulator


EXCEEDS_LIMIT = pytest.mark.xfail(strict=True, raises=DivergenceError, reason="above 32,767")


@pytest.mark.parametrize("scale", [1e4, pytest.param(1e9, marks=EXCEEDS_LIMIT)])
def test_large_gradients_give_the_model_of_small_ones(scale):
    simulator = run_scaled_job("pair", lambda index: scale * (1 + index % 2), RATE / scale)
    model = simulator.get_final_models()[0]
    weights, expected = 1 + np.arange(len(model)) % 2, np.zeros(len(model))
    for _ in range(ROUND_COUNT):
        expected -= RATE * (weights.mean() * expected - weights / len(model))
    np.testing.assert_allclose(model, expected, rtol=2e-3)
