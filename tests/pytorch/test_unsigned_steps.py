"""A defended job ends with an error if no two roots compute the same optimizer state."""

from types import SimpleNamespace

import numpy as np
import pytest
import torch
from torch import nn

from gradmesh.errors import InputError
from gradmesh.protocol import Gradient
from gradmesh.simulation.scenario import Scenario
from gradmesh.simulation.simulator import Simulator
from gradmesh.simulation.weight_test import create_topology
from gradmesh.training.pytorch.flat_module import FlatModule
from gradmesh.training.pytorch.root_optimizer import BufferAveragingOptimizer, TorchRootOptimizer
from tests.protocol.cluster import create_settings, list_events, run_to_position, run_until


def compute_gradient(task):
    return Gradient(np.ones(1, np.float32), 1.0, task.step_index + task.step_count)


def create_simulator(topology, get_seconds):
    def create_learner(index):
        flat_module = FlatModule(nn.ParameterList([torch.zeros(1)]))
        sgd = torch.optim.SGD(flat_module.module.parameters(), 0.1)
        sgd.register_step_post_hook(lambda own, *_: setattr(own, "seconds", get_seconds(index)))
        root = BufferAveragingOptimizer(flat_module, TorchRootOptimizer(flat_module, [sgd], []))
        return SimpleNamespace(compute_gradient=compute_gradient), root

    settings = create_settings(100, reroute_rounds=2)
    return Simulator(Scenario(settings, *topology, np.zeros(1, np.float32), create_learner))


SOLE_LEADER = pytest.mark.xfail(strict=True, raises=AssertionError, reason="it may be an attacker")


@pytest.mark.parametrize("candidate_count", [pytest.param(1, marks=SOLE_LEADER), 2, 20])
def test_job_ends_if_every_root_stores_another_time(candidate_count):
    topology = create_topology([20], outbound_only=range(candidate_count, 20))
    with pytest.raises(InputError, match="must not store a measured time"):
        run_to_position(create_simulator(topology, lambda index: 2.0**index), 1)


@pytest.mark.parametrize("candidate_count", [2, 20])
def test_one_differing_root_ends_no_worker(candidate_count):
    topology = create_topology([20], outbound_only=range(candidate_count, 20))
    run_to_position(simulator := create_simulator(topology, lambda index: float(index == 1)), 90)
    assert list_events(simulator, "refused_version")


def test_differing_sole_candidate_ends_no_worker():
    topology, faulty_indexes = create_topology([20], outbound_only=range(1, 20)), {0}
    simulator = create_simulator(topology, lambda index: float(index in faulty_indexes))
    run_until(simulator, lambda: simulator.queue.now > 100)
    assert list_events(simulator, "refused_version")
    faulty_indexes.clear()
    run_to_position(simulator, 5)
