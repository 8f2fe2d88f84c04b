"""A custom optimizer gets a sparse gradient if it accepts one, and otherwise a dense one."""

import pytest
import torch
from torch import nn

from tests.pytorch.single_loop import SingleLoop


class SignDescent(torch.optim.Optimizer):
    def __init__(self, parameters, accepts_sparse):
        super().__init__(parameters, {"lr": 0.5})
        self.accepts_sparse, self.layouts = accepts_sparse, []
        for parameter in self.param_groups[0]["params"]:
            self.state[parameter]["total"] = torch.zeros_like(parameter)

    @torch.no_grad()
    def step(self):
        for parameter, state in self.state.items():
            self.layouts.append(parameter.grad.is_sparse)
            if self.accepts_sparse:
                state["total"] += parameter.grad
            else:
                state["total"].lerp_(parameter.grad, 1)
            parameter -= self.defaults["lr"] * state["total"].sign()


@pytest.mark.parametrize("accepts_sparse", [False, True])
def test_custom_optimizer_gets_the_layout_that_it_accepts(accepts_sparse, device):
    table = nn.Embedding.from_pretrained(torch.zeros(5, 1), freeze=False, sparse=True).to(device)
    optimizer, hook_calls = SignDescent(table.parameters(), accepts_sparse), []
    optimizer.register_step_post_hook(lambda *_: hook_calls.append(None))
    keys = torch.tensor([3, 0, 3], device=device)
    SingleLoop(table, optimizer, lambda _: table(keys).sum().backward()).run_round(0)
    assert (optimizer.layouts, len(hook_calls)) == ([accepts_sparse], 1)
    assert table.weight.ravel().tolist() == [-0.5, 0, 0, -0.5, 0]
    assert optimizer.state[table.weight]["total"].ravel().tolist() == [1, 0, 0, 2, 0]
