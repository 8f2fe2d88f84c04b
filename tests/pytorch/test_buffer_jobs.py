"""Loaders and buffers in a simulated job, against plain PyTorch on the same batches."""

import copy
from itertools import chain, count

import numpy as np
import pytest
import torch
from torch import nn

from gradmesh.pytorch.batches import count_epoch_positions, start_epoch
from gradmesh.training.pytorch.flat_module import FlatModule
from tests.pytorch.single_loop import SingleLoop
from tests.pytorch.test_batch_order import LOADERS
from tests.pytorch.test_simulated_jobs import create_kill, record_job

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


def compute_plain_model(loader_name, size, loss_scale, steps):
    def iterate_batches(index):
        loader = LOADERS[loader_name]()
        return chain.from_iterable(start_epoch(loader, index + 100 * i, i, 0) for i in count())

    module, streams = Regression(loss_scale), list(map(iterate_batches, range(size)))
    for _, contributors in steps:
        replicas, size = [copy.deepcopy(module) for _ in contributors], len(contributors)
        for replica, index in zip(replicas, contributors, strict=True):
            replica(next(streams[index])).backward()
        for name, parameter in module.named_parameters():
            parameter.grad = sum(replica.get_parameter(name).grad for replica in replicas) / size
        for name, buffer in module.named_buffers():
            buffer.copy_(sum(replica.get_buffer(name) for replica in replicas) / size)
        module.optimizer.step()
    return FlatModule(module).create_vector()


def compare_with_pytorch(loader_name, size, loss_scale, faults):
    def create_learner(index):
        def run_body(_):
            epoch, batch_index = divmod(loop.step_index, count_epoch_positions(loader))
            module(next(start_epoch(loader, index + 100 * epoch, epoch, batch_index))).backward()

        module, loader = Regression(loss_scale), LOADERS[loader_name]()
        return (loop := SingleLoop(module, module.optimizer, run_body))

    model, round_count, steps = record_job(create_learner, size, ROUND_COUNT, faults)
    assert not faults or round_count > ROUND_COUNT + 15
    expected = compute_plain_model(loader_name, size, loss_scale, steps)
    np.testing.assert_allclose(model, expected, rtol=2e-4, atol=2e-5)


@pytest.mark.parametrize("size", [4, 20], ids=["undefended", "defended"])
@pytest.mark.parametrize("loader_name", ["sampler-generator", "lazy-sampler", "numpy", "attribute"])
def test_batches_and_buffers_survive_new_leaders_a_restart_and_a_repeat(loader_name, size):
    compare_with_pytorch(loader_name, size, 1, [create_kill(3, 0.2, 0.8)])


@pytest.mark.parametrize("size", [4, 20], ids=["undefended", "defended"])
def test_large_gradients_do_not_change_buffers(size):
    compare_with_pytorch("nested-set-epoch", size, 5e3, [])
