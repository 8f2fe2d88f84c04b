"""A job that changes its leader after every step gives the values of one process."""

from collections import deque
from types import SimpleNamespace

import numpy as np
import pytest
import torch
from torch import nn
from torch.optim import Optimizer

from gradmesh.errors import InputError
from gradmesh.training.pytorch.flat_module import FlatModule
from gradmesh.training.pytorch.root_optimizer import TorchRootOptimizer


class CountingOptimizer(Optimizer):
    def __init__(self, parameters):
        super().__init__(parameters, {})

    @torch.no_grad()
    def step(self):
        step_count = self.count_step()
        for parameter in self.param_groups[0]["params"]:
            parameter -= parameter.grad / step_count


class GlobalKey(CountingOptimizer):
    def count_step(self):
        return self.state.setdefault("k", torch.tensor([0])).add_(1).item()


class Attribute(CountingOptimizer):
    step_count = 0

    def count_step(self):
        self.step_count += 1
        return self.step_count


class TypedContainers(CountingOptimizer):
    def count_step(self):
        state = self.state[self.param_groups[0]["params"][0]]
        window = state.setdefault((0, "window"), deque(maxlen=3))
        window.append("step")
        return len(window) + torch.arange(9)[state.setdefault(1, torch.tensor(0)).add_(1)]


class ExtendedStateDict(CountingOptimizer):
    def __init__(self, parameters):
        super().__init__(parameters)
        self.counter = np.zeros(1)

    def count_step(self):
        self.counter += 1
        return self.counter.item()

    def state_dict(self):
        return super().state_dict() | {"counter": self.counter.item()}

    def load_state_dict(self, state):
        self.counter[0] = state["counter"]
        super().load_state_dict(state)


class Wrapper(Optimizer):
    def __init__(self, parameters):
        super().__init__(parameters, {})
        self.base = torch.optim.Adam(self.param_groups, 0.1)
        self.param_groups = self.base.param_groups

    def step(self):
        self.base.step()


class Rebinding(CountingOptimizer):
    def step(self):
        for parameter in self.param_groups[0]["params"]:
            parameter.data = parameter.data - parameter.grad


class TaggedParameters(Optimizer):
    def __init__(self, parameters):
        super().__init__(parameters := list(parameters), {})
        parameters[0].rate_factor = 0.5
        self.factors, self.excluded_ids = {id(parameters[0]): 0.1}, {id(parameters[1])}

    @torch.no_grad()
    def step(self):
        for item in self.param_groups[0]["params"]:
            factor = getattr(item, "rate_factor", 1) * self.factors.get(id(item), 1)
            item -= factor * item.grad * (id(item) not in self.excluded_ids)


def create_fused_adagrad(parameters):
    return torch.optim.Adagrad(parameters, 0.1, fused=True)


def create_module():
    torch.manual_seed(0)
    return nn.Conv2d(3, 2, 2)


@pytest.mark.parametrize(
    "create_optimizer",
    [
        *(GlobalKey, Attribute, TypedContainers, ExtendedStateDict, Wrapper, create_fused_adagrad),
        TaggedParameters,
        *(Rebinding, torch.optim.NAdam, torch.optim.ASGD, torch.optim.Rprop, torch.optim.Adafactor),
    ],
)
def test_state_survives_every_handover(create_optimizer):
    reference = create_module()
    optimizer = create_optimizer(reference.parameters())
    modules = [create_module().to(memory_format=torch.channels_last) for _ in range(3)]
    *leaders, cosigner = (
        TorchRootOptimizer(FlatModule(module), [create_optimizer(module.parameters())], [])
        for module in modules
    )
    model, state = FlatModule(reference).create_vector(), None
    for position in range(6):
        for parameter in reference.parameters():
            parameter.grad = torch.randn_like(parameter)
        gradient = torch.cat([item.grad.flatten() for item in reference.parameters()]).numpy()
        optimizer.step()
        for root in (cosigner, leaders[position % 2]):
            root.load_state(state)
            step = root.compute_step(model, gradient.copy(), position)
        model, state = model - step, root.export_state()
        assert cosigner.matches_state(state)
    np.testing.assert_allclose(model, FlatModule(reference).create_vector(), atol=1e-6)


def test_state_that_cannot_be_handed_over_is_named():
    optimizer = GlobalKey((module := create_module()).parameters())
    optimizer.state["generator"] = np.random.default_rng(0)
    with pytest.raises(InputError, match="type Generator"):
        TorchRootOptimizer(FlatModule(module), [optimizer], []).export_state()


def test_only_a_hook_that_acts_on_the_original_module_is_refused():
    optimizer = torch.optim.SGD((module := create_module()).parameters(), 1.0)
    optimizer.register_step_pre_hook(
        lambda own, *_: nn.utils.clip_grad_value_(own.param_groups[0]["params"], 0.5)
    )
    root, model = TorchRootOptimizer(FlatModule(module), [optimizer], []), np.ones(26, np.float32)
    np.testing.assert_allclose(root.compute_step(model, model.copy(), 0), 0.5)
    program = SimpleNamespace(module=module)
    for hook in (lambda *_: module.zero_grad(), lambda *_: program.module.zero_grad()):
        refusal = pytest.raises(InputError, match="step hook <lambda> refers to the module")
        with optimizer.register_step_pre_hook(hook), refusal:
            TorchRootOptimizer(FlatModule(module), [optimizer], [])


@pytest.mark.parametrize("phase", ["pre", "post"])
@pytest.mark.parametrize(
    "use_parameters",
    [
        lambda parameters: nn.utils.clip_grad_value_(parameters, 0.5),
        lambda parameters: [parameter.data.clamp_(0) for parameter in parameters],
        lambda parameters: torch._foreach_norm(list(parameters)),
    ],
)
def test_hook_that_reaches_the_module_through_a_function_is_refused(use_parameters, phase):
    optimizer = torch.optim.SGD((module := create_module()).parameters(), 1.0)

    def use_module():
        use_parameters(module.parameters())

    getattr(optimizer, f"register_step_{phase}_hook")(lambda *_: use_module())
    root, model = TorchRootOptimizer(FlatModule(module), [optimizer], []), np.ones(26, np.float32)
    with pytest.raises(InputError, match="a step hook refers to the module"):
        root.compute_step(model, model.copy(), 0)
