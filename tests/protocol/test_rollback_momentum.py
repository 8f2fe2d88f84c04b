"""The momentum after a rollback to early stopping's best version."""

import dataclasses
from unittest import mock

import numpy as np
import pytest
from msgspec.structs import replace

from gradmesh.simulation.weight_test import QuadraticSource, create_topology
from tests.protocol.cluster import create_settings, run_simulator
from tests.protocol.test_rollback import create_kill, create_training, get_model, run_job


def train_model(faults, optimizer):
    settings = replace(create_settings(100, 64), validation_rounds=20)
    options = {"topology": create_topology([6], outbound_only=[3, 4]), "settings": settings}
    return get_model(run_job(faults, 100, optimizer, best_position=100, **options))


@pytest.mark.parametrize("optimizer", ["adam", "momentum", "soap"])
def test_a_rollback_to_the_best_version_keeps_the_momentum(optimizer):
    model = train_model([create_kill(3, 0.25, 0.5)], optimizer)
    np.testing.assert_allclose(model, train_model([], optimizer), rtol=0.01)


def test_overlapping_absences_keep_the_fault_free_model():
    """The second absence begins while the best version still precedes the first."""
    faults = [create_kill(3, 0.21, 0.8), create_kill(4, 0.5, 0.8)]
    settings = replace(create_settings(100, 64), validation_rounds=20)
    topology, training = create_topology([6], outbound_only=[3, 4]), create_training(100, "adam")
    compute_gradient = QuadraticSource.compute_gradient

    def compute_gradient_with_plateau(source, task):
        loss = 2.0 if task.position == 40 else 1 - task.position / 200
        gradient = compute_gradient(source, task)
        return dataclasses.replace(gradient, validation_loss=gradient.validation_loss and loss)

    with mock.patch.object(QuadraticSource, "compute_gradient", compute_gradient_with_plateau):
        simulator = run_simulator(topology, 100, faults, settings=settings, training=training)
    np.testing.assert_allclose(get_model(simulator), train_model([], "adam"), rtol=0.01)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the best version has no state")
def test_a_rollback_to_the_best_version_keeps_the_momentum_of_a_custom_optimizer(monkeypatch):
    monkeypatch.delattr("gradmesh.optimizers.root._Optimizer.has_transferable_state")
    test_a_rollback_to_the_best_version_keeps_the_momentum("adam")
