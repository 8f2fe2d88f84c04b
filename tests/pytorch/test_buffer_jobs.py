"""Loaders and buffers in a simulated job, against plain PyTorch on the same batches."""

import copy
import dataclasses
from itertools import chain, count
from types import SimpleNamespace

import numpy as np
import pytest
import torch
from gradmesh.training.pytorch.root_optimizer import BufferAveragingOptimizer, TorchRootOptimizer
from torch import nn

from gradmesh.protocol import BufferGradient
from gradmesh.pytorch.batches import count_epoch_positions, start_epoch
from gradmesh.simulation.simulator import Simulator
from gradmesh.simulation.weight_test import create_topology
from gradmesh.training.learner import RestartAdapter
from gradmesh.training.pytorch.flat_module import FlatModule
from gradmesh.training.pytorch.gradients import GradientSum
from tests.protocol.cluster import create_simulator, get_final_header, list_events
from tests.protocol.slow_jobs import create_kill
from tests.pytorch.test_batch_order import LOADERS

ROUND_COUNT = 40


class Regression(nn.Module):
    """Has running statistics, a moving average and a constant, in one block with the gradients."""

    def __init__(self, loss_scale):
        super().__init__()
        self.loss_scale, self.norm = loss_scale, nn.BatchNorm1d(2)
        self.register_buffer("average", torch.zeros(()))
        self.register_buffer("mask", torch.tensor([0, -torch.inf]))
        self.optimizer = torch.optim.SGD(self.parameters(), 0.01 / loss_scale)

    def forward(self, rows):
        features = torch.stack([rows.sin() + 3, rows.cos() / 100], dim=1)
        outputs = self.norm(features)
        self.average.lerp_(outputs.detach().mean(), 0.1)
        return self.loss_scale * (outputs - features).square().mean()


def compute_plain_model(loader_name, size, loss_scale):
    def iterate_batches(index):
        loader = LOADERS[loader_name]()
        return chain.from_iterable(start_epoch(loader, index + 100 * i, i, 0) for i in count())

    module, streams = Regression(loss_scale), list(map(iterate_batches, range(size)))
    for _ in range(ROUND_COUNT):
        replicas = [copy.deepcopy(module) for _ in streams]
        for replica, batches in zip(replicas, streams, strict=True):
            replica(next(batches)).backward()
        for name, parameter in module.named_parameters():
            parameter.grad = sum(replica.get_parameter(name).grad for replica in replicas) / size
        for name, buffer in module.named_buffers():
            buffer.copy_(sum(replica.get_buffer(name) for replica in replicas) / size)
        module.optimizer.step()
    return FlatModule(module).create_vector()


def run_job(loader_name, site_sizes, loss_scale, faults):
    def create_learner(index):
        flat_module, loader = FlatModule(module := Regression(loss_scale)), LOADERS[loader_name]()

        def compute_gradient(task):
            total = GradientSum(flat_module, task.model)
            epoch, batch_index = divmod(task.step_index, count_epoch_positions(loader))
            module(next(start_epoch(loader, index + 100 * epoch, epoch, batch_index))).backward()
            total.add_gradients()
            values, compute_changes = total.compute_mean(), total.bind_buffer_changes()
            return BufferGradient(values, 1.0, task.step_index + 1, compute_changes=compute_changes)

        root = TorchRootOptimizer(flat_module, [module.optimizer], [])
        optimizer = RestartAdapter(BufferAveragingOptimizer(flat_module, root), model.copy)
        return SimpleNamespace(compute_gradient=compute_gradient), optimizer

    model, network = FlatModule(Regression(1)).create_vector(), {"reroute_rounds": 4}
    scenario = create_simulator(
        create_topology(site_sizes), ROUND_COUNT, faults, network=network
    ).scenario
    scenario = dataclasses.replace(scenario, create_learner=create_learner, initial_model=model)
    (simulator := Simulator(scenario)).run_until_finished()
    audit = simulator.audit()
    assert (audit.violations, audit.altered_sums, audit.relative_error) == ((), (), 0)
    assert not list_events(simulator, "invalid_message") + list_events(simulator, "refused_version")
    return simulator


@pytest.mark.parametrize("size", [4, 20], ids=["undefended", "defended"])
@pytest.mark.parametrize("loader_name", ["sampler-generator", "lazy-sampler", "numpy", "attribute"])
def test_batches_and_buffers_survive_handovers_a_restart_and_a_repeat(loader_name, size):
    simulator = run_job(loader_name, [size], 1, [create_kill(3, 0.2, 0.8)])
    assert get_final_header(simulator).progress.repeated_rounds > 15
    expected = compute_plain_model(loader_name, size, 1)
    np.testing.assert_allclose(simulator.get_final_models()[0], expected, rtol=2e-4, atol=2e-5)


@pytest.mark.parametrize("site_sizes", [[4], [20]], ids=["undefended", "defended"])
@pytest.mark.parametrize("loss_scale", [5e3])
def test_large_gradients_do_not_change_buffers(loss_scale, site_sizes):
    simulator = run_job("nested-set-epoch", site_sizes, loss_scale, [])
    expected = compute_plain_model("nested-set-epoch", sum(site_sizes), loss_scale)
    np.testing.assert_allclose(simulator.get_final_models()[0], expected, rtol=2e-4, atol=2e-5)
