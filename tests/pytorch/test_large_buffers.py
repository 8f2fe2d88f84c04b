"""A buffer that is too large for the median of changes still gets all of a large change."""

from copy import deepcopy

import pytest
import torch
from torch import nn

from gradmesh.protocol import GradientTask
from tests.pytorch.lockstep import create_step
from tests.pytorch.single_loop import SingleLoop

SIZE = 40_000


def add_rare_counts(values, index, position):
    return values + (100 * index if position == 5 else 0.01 * index)


def average_large_values(values, index, _):
    return 0.9 * values + 100 * index


def average_opposite_values(values, index, _):
    return 0.9 * values + (-200 if index == 2 else 100)


LIMITS_ONE_SIDE = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the limit cuts one worker's change in every round"
)


@pytest.mark.parametrize(
    "update_values",
    [
        add_rare_counts,
        average_large_values,
        pytest.param(average_opposite_values, marks=LIMITS_ONE_SIDE),
    ],
)
def test_a_large_change_arrives_whole_in_the_next_rounds(update_values):
    def create_loop(index):
        def run_body(position):
            module.totals.copy_(update_values(module.totals, index, position))
            module.weight.grad = torch.ones(1)

        module = nn.ParameterDict({"weight": torch.ones(1)})
        module.register_buffer("totals", torch.zeros(SIZE))
        return SingleLoop(module, torch.optim.SGD(module.parameters()), run_body)

    loops, expected = list(map(create_loop, range(3))), torch.zeros(SIZE)
    for position in range(12):
        gradients = [loop.compute_gradient(GradientTask(position, 1, position)) for loop in loops]
        for loop in loops:
            loop.apply_step(deepcopy(create_step(gradients, position, position)))
        expected = sum(update_values(expected, index, position) for index in range(3)) / 3

    for loop in loops:
        torch.testing.assert_close(loop.replica.flat_module.module.totals, expected)
