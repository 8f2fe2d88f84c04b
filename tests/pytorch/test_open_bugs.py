"""Known issues that belong to no other test file. docs/known-issues.md has a line for each."""

import random

import pytest
import torch
from torch import nn
from torch.utils.data import DataLoader, IterableDataset

from gradmesh.protocol import GradientTask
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
