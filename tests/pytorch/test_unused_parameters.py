"""An optimizer skips what no worker has a gradient for, unless the loop zeroes that."""

from functools import partial
from itertools import product

import pytest
import torch
from torch import nn

from tests.pytorch.test_training_scripts import run_workers, start_worker


def zero_gradients(module, set_to_none):
    for parameter in module.parameters():
        if parameter.grad is not None:
            parameter.grad.zero_()


@pytest.mark.parametrize(
    ("none_rounds", "target"),
    [
        *product([(), (9,), range(14)], ["mesh"]),
        *product([(), (9,)], ["module", "optimizer"]),
        ((), "tensors"),
    ],
)
def test_zeroed_gradient_of_an_unused_parameter_is_stepped(
    provision_kits, tmp_path, none_rounds, target
):
    provision_kits(tmp_path, 2, "rounds = 14\nlocal_steps = 1\n[network]\nreroute_rounds = 3")

    def create_program():
        module = nn.ParameterList([torch.ones(1) for _ in range(3)])
        return module, torch.optim.AdamW(module.parameters(), 0.1, weight_decay=0.5)

    def compute_loss(module, index, position):
        return module[0].sum() + (module[1].sum() if (index, position) == (1, 2) else 0)

    def run_worker(index):
        module, optimizer = create_program()
        with start_worker(tmp_path, index, module, optimizer) as mesh:
            owner = {"mesh": mesh, "module": module, "optimizer": optimizer}.get(target)
            zero_grad = owner.zero_grad if owner else partial(zero_gradients, module)
            while not mesh.is_finished:
                zero_grad(set_to_none=mesh.round in none_rounds)
                compute_loss(module, index, mesh.round).backward()
                mesh.step()
        return module

    expected, optimizer = create_program()
    for position in range(14):
        optimizer.zero_grad(set_to_none=position in none_rounds)
        (sum(compute_loss(expected, index, position) for index in range(2)) / 2).backward()
        optimizer.step()
    torch.testing.assert_close(run_workers(run_worker, 2)[0].state_dict(), expected.state_dict())
