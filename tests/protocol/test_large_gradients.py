"""Gradients above the range of a share count in full, in every layout."""

import dataclasses

import numpy as np
import pytest
from msgspec.structs import replace

from gradmesh.protocol import Gradient, Vector
from gradmesh.protocol.reduce.blocks import decode_mean
from gradmesh.protocol.reduce.calibration import create_calibration
from gradmesh.simulation.simulator import Simulator
from gradmesh.simulation.weight_test import create_topology
from gradmesh.training.config import TrainingConfig
from tests.protocol.cluster import create_settings, create_simulator, list_events
from tests.protocol.parents import CONTEXT, SIZE

ROUND_COUNT, RATE = 20, 0.05


@dataclasses.dataclass
class ScaledLearner:
    learner: object
    scale: float

    def __getattr__(self, name):
        return getattr(self.learner, name)

    def compute_gradient(self, task):
        gradient = self.learner.compute_gradient(task)
        values, loss = gradient.values * np.float32(self.scale), gradient.loss * self.scale
        return dataclasses.replace(gradient, values=values, loss=loss)


def run_scaled_job(topology, get_scale, learning_rate, faults=()):
    training = TrainingConfig(
        rounds=ROUND_COUNT, optimizer="sgd", schedule="constant", learning_rate=learning_rate
    )
    settings = replace(create_settings(ROUND_COUNT), has_unbounded_gradients=True)
    options = {"settings": settings, "training": training}
    scenario = create_simulator(topology, faults=faults, **options).scenario

    def create_learner(index):
        return ScaledLearner(scenario.create_learner(index), get_scale(index))

    scaled = dataclasses.replace(scenario, create_learner=create_learner, node_types={})
    simulator = Simulator(scaled)
    simulator.run_until_finished()
    audit = simulator.audit()
    assert (audit.violations, audit.altered_sums, audit.relative_error) == ((), (), 0)
    assert not list_events(simulator, "invalid_message") + list_events(simulator, "refused_version")
    return simulator


@pytest.mark.parametrize("scale", [4e4, 1e9, 1.5e10])
@pytest.mark.parametrize("topology", ["pair", "chain", "two_levels"])
def test_large_gradients_give_the_model_of_small_ones(topology, scale):
    simulator = run_scaled_job(topology, lambda index: scale * (1 + index % 2), RATE / scale)
    model = simulator.get_final_models()[0]
    weights, expected = 1 + np.arange(len(model)) % 2, np.zeros(len(model))
    for _ in range(ROUND_COUNT):
        expected -= RATE * (weights.mean() * expected - weights / len(model))
    np.testing.assert_allclose(model, expected, rtol=2e-3)


@pytest.mark.parametrize("scale", [4e4, 1e9, 1.5e10])
@pytest.mark.parametrize("site_sizes", [[20], [30]])
def test_the_defence_clips_one_large_gradient(site_sizes, scale):
    topology = create_topology(site_sizes)
    simulator = run_scaled_job(topology, lambda index: scale if index == 7 else 1, RATE)
    model = simulator.get_final_models()[0]
    assert simulator.audit().clipped_workers == (7,)
    assert 0 <= model[7] < 4 * model[0]
    np.testing.assert_allclose(np.delete(model, 7), model[0], rtol=0.01)


@pytest.mark.parametrize("site_sizes", [[20], [10, 10, 10]])
def test_the_defence_clips_nobody_if_all_gradients_are_large(site_sizes):
    topology = create_topology(site_sizes)
    small, large = (run_scaled_job(topology, lambda _, x=x: x, RATE / x) for x in (1, 2**34))
    assert not large.audit().clipped_workers
    np.testing.assert_allclose(large.get_final_models()[0], small.get_final_models()[0], rtol=2e-3)


def test_an_injected_attack_scales_a_large_gradient():
    attack = {"kind": "gradient_scale", "workers": [7], "scale": 30}
    simulator = run_scaled_job(create_topology([20]), lambda _: 1e7, RATE / 1e7, [attack])
    assert simulator.audit().clipped_workers == (7,)


def test_the_calibration_has_a_large_zero_label_gradient():
    calibration = create_calibration(
        Gradient(np.full(SIZE, 1e7), 0.0, 1), np.zeros(SIZE), CONTEXT, 0
    )
    decoded = decode_mean(Vector(calibration.share, calibration.shift), 1, SIZE, np.float32)
    np.testing.assert_allclose(abs(decoded), 1e7, rtol=0.01)
