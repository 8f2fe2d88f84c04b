"""What an export reads from the state of a loop."""

import math
from dataclasses import replace

import torch
from torch import nn

from gradmesh.training.module_state import read_module_state
from tests.pytorch.single_loop import SingleLoop


def create_loop():
    def run_body(position):
        module.count += 1
        module.mask[0] = position < 5
        module[0].sum().backward()

    module = nn.ParameterList([torch.zeros(2)])
    module.register_buffer("count", torch.tensor(0))
    module.register_buffer("mask", torch.ones(2, dtype=torch.bool))
    module.register_buffer("scale", torch.ones(2))
    return SingleLoop(module, torch.optim.SGD(module.parameters(), 1.0), run_body)


def test_the_age_of_a_mask_ignores_a_counter():
    loop = create_loop()
    ages = [read_module_state(loop.run_round(position)).mask_age for position in range(9)]
    assert ages == [math.inf] * 5 + [1, 2, 3, 4]


def test_a_trained_tensor_of_release_0_6_0_is_no_buffer():
    state = create_loop().run_round(0)
    data = b"".join(state.optimizer_parts).replace(b"buffer_names", b"unknown_names")
    assert read_module_state(replace(state, optimizer_parts=[data])).buffer_names == ["scale"]
