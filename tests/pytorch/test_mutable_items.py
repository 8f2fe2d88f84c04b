"""A loop can edit the tensors and lists of `param_groups` in place, and retain them."""

import pytest
import torch
from torch import nn

from tests.pytorch.single_loop import SingleLoop


class ScaledDescent(torch.optim.Optimizer):
    def step(self):
        for group in self.param_groups:
            group["params"][0].data -= group["lr"] * group["factors"][1]


class Program:
    def __init__(self):
        self.module = nn.ParameterList([torch.zeros(1), torch.zeros(1)])
        self.rate, self.factors, self.table = torch.tensor(1.0), [1.0, 1.0], torch.arange(1.0, 9)
        defaults = {"lr": self.rate, "factors": self.factors}
        self.optimizer = ScaledDescent([{"params": item} for item in self.module], defaults)
        self.group = self.optimizer.param_groups[0]

    def fill_group_rate(self, position):
        self.group["lr"].fill_(0.7 ** (position // 5))

    def fill_retained_rate(self, position):
        self.rate.fill_(0.7 ** (position // 5))

    def multiply_retained_rate(self, position):
        if position % 5 == 4:
            self.rate.mul_(0.5)

    def edit_group_list(self, position):
        self.group["factors"][1] = 0.7 ** (position // 5)

    def edit_retained_list(self, position):
        self.factors[1] = 0.7 ** (position // 5)

    def derive_rate_from_constant(self, position):
        self.group["lr"] = self.rate * 0.7 ** (position // 5)

    def assign_table_entry(self, position):
        self.group["lr"] = self.table[position // 5]


@pytest.mark.parametrize("method", [name for name in vars(Program) if not name.startswith("_")])
@pytest.mark.parametrize("restart_round", [0, 7, 10, 14, 17])
def test_steps_equal_pytorchs_after_a_restart_and_an_extension(method, restart_round):
    plain, expected, state = Program(), [], None
    for position in range(30):
        getattr(plain, method)(position)
        groups = plain.optimizer.param_groups
        expected.append([float(group["lr"] * group["factors"][1]) for group in groups])
    for positions in (range(restart_round), [*range(restart_round, 26), *range(3, 30)]):
        program = Program()
        loop = SingleLoop(program.module, program.optimizer, getattr(program, method))
        loop.load_state(state)
        for position in positions:
            before, state = loop.learner.get_parameters(), loop.run_round(position)
            assert before - state.parameters == pytest.approx(expected[position], abs=1e-5), (
                position
            )
