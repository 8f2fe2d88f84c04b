"""Known issues that belong to no other test file. docs/known-issues.md has a line for each."""

import random
from dataclasses import replace

import pytest
import torch
from torch import nn
from torch.utils.data import DataLoader, IterableDataset

from gradmesh.protocol import GradientTask
from gradmesh.pytorch import MeshOptimizer
from gradmesh.pytorch.batches import start_epoch
from tests.pytorch.lockstep import create_step
from tests.pytorch.single_loop import SingleLoop

pytestmark = pytest.mark.xfail(strict=True, raises=AssertionError, reason="a known issue")


def test_a_large_buffer_moves_by_the_mean_of_large_changes():
    def create_loop(increment):
        def run_body(_):
            module.totals += increment
            module(torch.ones(1)).backward()

        module = nn.Linear(1, 1)
        module.register_buffer("totals", torch.zeros(40_000))
        return SingleLoop(module, torch.optim.SGD(module.parameters()), run_body)

    loops = [create_loop(100), create_loop(200)]
    gradients = [loop.compute_gradient(GradientTask(0, 1, 0)) for loop in loops]
    loops[0].apply_step(create_step(gradients, 0, 0))
    assert (loops[0].replica.flat_module.module.totals == 150).all()


class ShuffledRows(IterableDataset):
    def __init__(self):
        self.rows = list(range(50))

    def __len__(self):
        return len(self.rows)

    def __iter__(self):
        random.shuffle(self.rows)
        return iter(self.rows)


def test_a_restart_resumes_a_data_set_that_shuffles_in_place():
    loader, restarted_loader = (DataLoader(ShuffledRows(), None) for _ in range(2))
    _, expected = (list(start_epoch(loader, epoch, epoch, 0)) for epoch in range(2))
    assert list(start_epoch(restarted_loader, 1, 1, 0)) == expected


def test_an_absence_does_not_shift_the_writes_of_a_counter():
    def list_weights(absent_shards):
        def run_body(position):
            positions.append(position)
            if len(positions) % 5 == 0:
                module.weight.data.mul_(0.5)
            module.weight.grad = torch.zeros(1)

        module, positions, weights = nn.ParameterDict({"weight": torch.ones(1)}), [], []
        loop = SingleLoop(module, torch.optim.SGD(module.parameters()), run_body)
        for position in range(20):
            gradient = loop.compute_gradient(GradientTask(position, 1, position))
            step = create_step([gradient], position, position)
            loop.apply_step(replace(step, absent_shards=absent_shards))
            weights.append(module.weight.item())
        return weights

    assert list_weights((1,)) == list_weights(())


def test_a_restart_resumes_a_batch_that_has_several_steps(provision_kits, tmp_path):
    provision_kits(tmp_path, 1, "rounds = 20\nlocal_steps = 1\n[network]\nlinger_seconds = 2")
    paths, rows = (tmp_path / "kits/worker-0", tmp_path / "state"), {}

    def run_loop(last_round):
        model = nn.ParameterList([torch.zeros(1)])
        with MeshOptimizer(model, torch.optim.SGD(model.parameters()), *paths) as optimizer:
            for batch in optimizer.iterate_batches(DataLoader(range(100), 10)):
                for row in batch:
                    if optimizer.round == last_round:
                        return
                    rows[optimizer.round] = row.item()
                    model[0].backward()
                    optimizer.step()

    run_loop(15)
    run_loop(20)
    assert rows == {position: position for position in range(20)}


def test_an_extension_keeps_the_write_of_each_step():
    def run_body(position):
        module.count.detach().add_(1)
        if position == 5:
            module.weight.detach().mul_(0.5)
        module.weight.grad = torch.zeros(1)

    module = nn.ParameterDict({"weight": torch.ones(1), "count": torch.zeros(1)})
    loop = SingleLoop(module, torch.optim.SGD([module.weight]), run_body)
    for position in [*range(8), *range(3, 8)]:
        loop.run_round(position)
    assert (module.weight.item(), module.count.item()) == (0.5, 13)
