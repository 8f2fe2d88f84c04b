"""A simulated job gives the values of one process, across handovers, restarts and rollbacks."""

import dataclasses

import numpy as np
import pytest
import torch
from torch import nn
from torch.optim.lr_scheduler import CosineAnnealingLR

from gradmesh.simulation.simulator import Simulator
from gradmesh.simulation.weight_test import create_topology
from gradmesh.training.learner import RestartAdapter
from gradmesh.training.pytorch.flat_module import FlatModule
from gradmesh.training.pytorch.root_optimizer import TorchRootOptimizer
from tests.protocol.cluster import create_simulator, get_final_header, list_events
from tests.protocol.test_rollback import create_kill
from tests.pytorch.test_handover_state import Attribute

ROUND_COUNT = 100


class SlowAttribute(Attribute):
    step_count = 100


# None of these converges, so the model shows every step.
OPTIMIZERS = {
    "adagrad": lambda parameters: torch.optim.Adagrad(parameters, 0.002),
    "momentum": lambda parameters: torch.optim.SGD(parameters, 0.001, momentum=0.95),
    "custom": SlowAttribute,
}


def create_program(name, size):
    module = nn.ParameterList([torch.zeros(size)])
    optimizer = OPTIMIZERS[name](module.parameters())
    schedulers = [] if name == "custom" else [CosineAnnealingLR(optimizer, ROUND_COUNT)]
    return module, optimizer, schedulers


def compute_plain_model(name, size, step_count):
    module, optimizer, schedulers = create_program(name, size)
    for _ in range(step_count):
        module[0].grad = module[0].detach() - 1 / size
        for item in (optimizer, *schedulers):
            item.step()
    return module[0].detach().numpy()


def create_job(name, size, faults):
    topology, network = create_topology([size]), {"reroute_rounds": 20}
    scenario = create_simulator(topology, ROUND_COUNT, faults, network=network).scenario

    def create_learner(index):
        module, optimizer, schedulers = create_program(name, size)
        root = TorchRootOptimizer(FlatModule(module), [optimizer], schedulers)
        return scenario.create_learner(index)[0], RestartAdapter(root, scenario.initial_model.copy)

    return Simulator(dataclasses.replace(scenario, create_learner=create_learner))


@pytest.mark.parametrize("absence", [(0.25, 0.7), (0.9, 0.97)], ids=["long", "late"])
@pytest.mark.parametrize(("name", "size"), [*((name, 4) for name in OPTIMIZERS), ("momentum", 20)])
def test_rollback_restores_the_optimizer(name, absence, size):
    simulator = create_job(name, size, [create_kill(3, *absence)])
    simulator.run_until_finished()
    assert get_final_header(simulator).progress.repeated_rounds
    assert len(set(list_events(simulator, "election"))) == 1, "a failover has lost the state"
    assert not list_events(simulator, "refused_version")
    expected = compute_plain_model(name, size, ROUND_COUNT)
    np.testing.assert_allclose(simulator.get_final_models()[0], expected, rtol=2e-4)
