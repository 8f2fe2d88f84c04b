"""With the defence, a slow worker's gradients are not delayed."""

import dataclasses

import numpy as np
import pytest
from msgspec.structs import replace

from gradmesh.simulation.weight_test import QuadraticLearner, create_topology
from gradmesh.training.config import TrainingConfig
from tests.protocol.cluster import create_settings, run_simulator

WORKER_COUNT, ROUND_COUNT = 20, 50
TRAINING = TrainingConfig(
    rounds=ROUND_COUNT, optimizer="sgd", schedule="constant", learning_rate=1 / ROUND_COUNT
)


@pytest.mark.parametrize("local_steps", [2, 32])
def test_a_slow_worker_trains_its_private_parameter_like_the_others(monkeypatch, local_steps):
    compute_gradient = QuadraticLearner.compute_gradient

    def compute_private_gradient(source, task):
        values = (WORKER_COUNT * source.get_parameters() - 1) * source.center
        return dataclasses.replace(compute_gradient(source, task), values=values)

    monkeypatch.setattr(QuadraticLearner, "compute_gradient", compute_private_gradient)
    simulator = run_simulator(
        create_topology([WORKER_COUNT]),
        faults=[{"kind": "slow", "workers": [7], "speed": 0.33}],
        settings=replace(create_settings(ROUND_COUNT, 64), local_steps=local_steps),
        training=TRAINING,
    )
    model = simulator.get_final_models()[0]
    np.testing.assert_allclose(model, model[0], rtol=0.02)
