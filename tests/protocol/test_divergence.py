"""A non-finite gradient is skipped. A job with only such ones, or with too large a one, stops."""

import dataclasses

import numpy as np
import pytest
from msgspec.structs import replace

from gradmesh.data.config import DataConfig
from gradmesh.errors import DivergenceError
from gradmesh.job import Job
from gradmesh.simulation.faults import PowerLoss
from gradmesh.simulation.weight_test import QuadraticLearner, create_topology
from gradmesh.training.config import ModelConfig, TrainingConfig
from tests.protocol.cluster import (
    assert_equal_weights,
    create_settings,
    list_nodes,
    run_simulator,
    run_until,
)
from tests.protocol.operations import (
    assert_resumes,
    assert_waits_for,
    start_job,
    start_workers,
    stop_workers,
)
from tests.verification.test_planted_bugs import wrap_function


def replace_gradients(monkeypatch, value, is_replaced):
    def compute_gradient(original, learner, task):
        gradient = original(learner, task)
        values = np.full_like(gradient.values, value) if is_replaced(task) else gradient.values
        return dataclasses.replace(gradient, values=values)

    wrap_function(monkeypatch, QuadraticLearner, "compute_gradient", compute_gradient)


@pytest.mark.parametrize("value", [np.nan, np.inf])
def test_unusable_minibatches_are_skipped(monkeypatch, value):
    replace_gradients(monkeypatch, value, lambda task: task.step_index % 14 == 0)
    assert_equal_weights(run_simulator("pair", 100))


@pytest.mark.parametrize(
    ("model", "value", "limit"),
    [
        (ModelConfig(kind="mlp"), 4e4, "32767"),
        (ModelConfig(), 1e9, "32767"),
        (ModelConfig(kind="external"), 4e10, r"3\.4\d+e\+10"),
        (ModelConfig(factory="models:Model"), 1e30, r"3\.4\d+e\+10"),
    ],
)
def test_a_finite_gradient_above_the_limit_is_not_skipped(monkeypatch, model, value, limit):
    replace_gradients(monkeypatch, value, lambda task: task.step_index % 14 == 0)
    job = Job(data=DataConfig(shards=()), model=model, training=TrainingConfig(rounds=100))
    with pytest.raises(DivergenceError, match=rf"above the limit of {limit}; .* divide the loss"):
        run_simulator("pair", settings=job.create_protocol_settings())


def test_consecutive_unusable_gradients_stop_the_job(monkeypatch):
    replace_gradients(monkeypatch, np.nan, lambda task: task.position >= 5)
    with pytest.raises(DivergenceError, match=r"in round 5; lower training\.learning_rate"):
        run_simulator("pair", 100)


def test_a_loss_that_needs_a_positive_row_trains_with_the_defense(monkeypatch):
    replace_gradients(monkeypatch, np.nan, lambda task: task.has_zero_labels)
    settings = replace(create_settings(70), positive_rate=0.03)
    assert_equal_weights(run_simulator(create_topology([20]), settings=settings))


@pytest.mark.parametrize("worker_count", [3, 20])
def test_a_quorum_that_needs_the_vote_of_a_diverged_worker_waits_for_a_waiver(worker_count):
    simulator, others = start_job(worker_count), range(1, worker_count)
    stop_workers(simulator, others, PowerLoss)
    simulator.workers[0].node.announce_failure(is_divergence=True)
    notices = simulator.workers[0].node.notices.envelopes
    stop_workers(simulator, [0])
    start_workers(simulator, others)
    run_until(simulator, lambda: len(list_nodes(simulator)) == len(others))

    simulator.workers[1].node.notices.receive_notices(notices)

    assert_waits_for(simulator, 1, (0,))
    assert all(node.notices.find_workers("diverged") == 1 for node in list_nodes(simulator))
    simulator.waive_workers([0])
    assert_resumes(simulator, others, 9)
