"""A simulated job gives the values of one process, across handovers, restarts and rollbacks."""

import dataclasses
from types import SimpleNamespace

import numpy as np
import pytest
import torch
from gradmesh.training.pytorch.root_optimizer import TorchRootOptimizer
from tests.pytorch.test_handover_state import Attribute
from torch import nn
from torch.optim.lr_scheduler import CosineAnnealingLR

from gradmesh.protocol import Gradient
from gradmesh.simulation.simulator import Simulator
from gradmesh.simulation.weight_test import create_topology
from gradmesh.training.learner import RestartAdapter
from gradmesh.training.pytorch.flat_module import FlatModule
from tests.protocol.cluster import (
    create_simulator,
    find_leader,
    get_final_header,
    list_events,
    run_to_position,
)
from tests.protocol.slow_jobs import create_kill
from tests.pytorch import test_loop_edits as edits

ROUND_COUNT = 100


class SlowAttribute(Attribute):
    step_count = 100


# Only Adam converges. For the others, the model shows every step.
OPTIMIZERS = {
    "adagrad": lambda parameters: torch.optim.Adagrad(parameters, 0.002),
    "momentum": lambda parameters: torch.optim.SGD(parameters, 0.001, momentum=0.95),
    "custom": SlowAttribute,
    "constant_adagrad": lambda parameters: torch.optim.Adagrad(parameters, 0.002),
    "constant_adam": lambda parameters: torch.optim.Adam(parameters, 0.02),
}


def create_program(name, size):
    module = nn.ParameterList([torch.zeros(size)])
    optimizer = OPTIMIZERS[name](module.parameters())
    is_constant = name.startswith(("custom", "constant"))
    schedulers = [] if is_constant else [CosineAnnealingLR(optimizer, ROUND_COUNT)]
    return module, optimizer, schedulers


def compute_plain_model(name, size, step_count):
    module, optimizer, schedulers = create_program(name, size)
    for _ in range(step_count):
        module[0].grad = module[0].detach() - 1 / size
        for item in (optimizer, *schedulers):
            item.step()
    return module[0].detach().numpy()


def create_job(name, size, faults, round_count=ROUND_COUNT):
    topology, network = create_topology([size]), {"reroute_rounds": 20}
    scenario = create_simulator(topology, round_count, faults, network=network).scenario

    def create_learner(index):
        module, optimizer, schedulers = create_program(name, size)
        root = TorchRootOptimizer(FlatModule(module), [optimizer], schedulers)
        return scenario.create_learner(index)[0], RestartAdapter(root, scenario.initial_model.copy)

    return Simulator(dataclasses.replace(scenario, create_learner=create_learner))


@pytest.mark.parametrize("absence", [(0.25, 0.7), (0.9, 0.97)], ids=["long", "late"])
@pytest.mark.parametrize(
    ("name", "size"), [("adagrad", 4), ("momentum", 4), ("custom", 4), ("momentum", 20)]
)
def test_rollback_restores_the_optimizer(name, absence, size):
    simulator = create_job(name, size, [create_kill(3, *absence)])
    simulator.run_until_finished()
    assert get_final_header(simulator).progress.repeated_rounds
    assert len(set(list_events(simulator, "election"))) == 1, "a failover has lost the state"
    assert not list_events(simulator, "refused_version")
    expected = compute_plain_model(name, size, ROUND_COUNT)
    np.testing.assert_allclose(simulator.get_final_models()[0], expected, rtol=2e-4)


def test_late_failover_keeps_a_converged_model():
    run_to_position(simulator := create_job("constant_adam", 4, [], 400), 390)
    faults = [create_kill(find_leader(simulator), 390 / 400, 391 / 400)]
    (simulator := create_job("constant_adam", 4, faults, 400)).run_until_finished()
    expected = compute_plain_model("constant_adam", 4, 400)
    np.testing.assert_allclose(simulator.get_final_models()[0], expected, rtol=0.002)


def test_early_restart_of_a_long_job_keeps_the_optimizers_state():
    faults = [create_kill(index, 0.1, 0.11) for index in range(4)]
    (simulator := create_job("constant_adagrad", 4, faults, 700)).run_until_finished()
    expected = compute_plain_model("constant_adagrad", 4, 700)
    np.testing.assert_allclose(simulator.get_final_models()[0], expected, rtol=0.002)


@pytest.mark.parametrize("size", [4, 20], ids=["undefended", "defended"])
@pytest.mark.parametrize(
    "edit_groups",
    [
        edits.add_group,
        edits.scale_rate_at_milestones,
        edits.scale_rate_in_every_round,
    ],
)
def test_edits_of_a_loop_survive_handovers_a_restart_and_a_repeat(edit_groups, size):
    topology, faults = create_topology([size]), [create_kill(3, 0.2, 0.8)]
    scenario = create_simulator(topology, 40, faults, network={"reroute_rounds": 4}).scenario

    def create_learner(index):
        loop = edits.Loop("nested", edit_groups)

        def compute_gradient(task):
            header = simulator.workers[index].core.relay.version.header
            if task.position < 40:
                loop.run_body(task.position, header.optimizer_summary)
            values = np.float32([0.5 + index % 2] * 2 + [0])
            return Gradient(values, 1.0, task.step_index + task.step_count)

        source = SimpleNamespace(compute_gradient=compute_gradient)
        return source, RestartAdapter(loop.root, model.copy)

    model = np.zeros(3, np.float32)
    scenario = dataclasses.replace(scenario, create_learner=create_learner, initial_model=model)
    (simulator := Simulator(scenario)).run_until_finished()
    assert get_final_header(simulator).progress.repeated_rounds > 15
    assert not list_events(simulator, "refused_version")
    steps = edits.Loop("nested", edit_groups).compute_plain_steps(40)
    expected = -np.sum([step.expected for step in steps], axis=0)
    np.testing.assert_allclose(simulator.get_final_models()[0][:2], expected, rtol=2e-4)
