"""The defence keeps no state that a step depends on, so it changes no honest job's model."""

import functools
import random

import numpy as np
import pytest
from msgspec.structs import replace

from gradmesh.protocol import InfluenceConfig
from gradmesh.simulation.simulated_disk import SimulatedDisk
from gradmesh.simulation.weight_test import QuadraticLearner, create_topology
from gradmesh.training.config import TrainingConfig
from tests.protocol.cluster import (
    create_settings,
    create_simulator,
    get_final_state,
    run_to_position,
)

# All 32 rounds wait for fresh totals, so the model does not depend on timing.
WORKER_COUNT, ROUND_COUNT = 20, 32


def create_job(positive_rate=0.0, share_bits=64, **fields):
    settings = replace(
        create_settings(ROUND_COUNT, share_bits), positive_rate=positive_rate, **fields
    )
    training = TrainingConfig(
        rounds=ROUND_COUNT, optimizer="sgd", schedule="constant", learning_rate=1 / ROUND_COUNT
    )
    return create_simulator(create_topology([WORKER_COUNT]), settings=settings, training=training)


@functools.cache
def compute_undefended_model():
    simulator = create_job(influence=InfluenceConfig(enabled=False))
    simulator.run_until_finished()
    return simulator.get_final_models()[1]


def assert_undefended_model(simulator, tolerance=1e-5):
    simulator.run_until_finished()
    np.testing.assert_allclose(
        simulator.get_final_models()[1], compute_undefended_model(), tolerance
    )


def restart_workers(simulator, worker_count, position):
    run_to_position(simulator, position)
    for index in range(worker_count):
        simulator.workers[index].kill(is_power_loss=True)


@pytest.mark.parametrize(
    ("worker_count", "position", "positive_rate"),
    [(20, 15, 0.0), (10, 15, 0.0), (20, 12, 0.05), (10, 13, 0.05)],
)
def test_a_restart_keeps_the_fault_free_model(worker_count, position, positive_rate):
    restart_workers(simulator := create_job(positive_rate), worker_count, position)
    assert_undefended_model(simulator)


def test_a_restart_does_not_amplify_the_rounding_of_eight_bits():
    restart_workers(simulator := create_job(share_bits=8), WORKER_COUNT, 15)
    assert_undefended_model(simulator, 0.005)


def test_a_lost_log_keeps_the_fault_free_model():
    restart_workers(simulator := create_job(), WORKER_COUNT, 15)
    simulator.workers[0].disk = SimulatedDisk(random.Random(0))
    assert_undefended_model(simulator)


def test_a_job_whose_workers_cannot_calibrate_takes_the_same_steps(monkeypatch):
    compute_gradient = QuadraticLearner.compute_gradient

    def refuse_zero_labels(learner, task):
        assert not task.has_zero_labels
        return compute_gradient(learner, task)

    monkeypatch.setattr(QuadraticLearner, "compute_gradient", refuse_zero_labels)
    assert_undefended_model(simulator := create_job(0.05))
    assert get_final_state(simulator).clip_state.calibration is None
