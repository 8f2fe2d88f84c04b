"""A job that restarts after every step gives the values of one process."""

from collections import deque
from functools import partial

import numpy as np
import pytest
import torch
from torch import nn
from torch.optim import Optimizer

from gradmesh.errors import InputError
from tests.pytorch.single_loop import SingleLoop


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


class UninitializedWrapper(Optimizer):
    def __init__(self, parameters):
        self.base, self.state = torch.optim.Adam(parameters, 0.1), {}
        self.param_groups = self.base.param_groups

    @torch.no_grad()
    def step(self):
        self.base.step()
        for item in self.param_groups[0]["params"]:
            item.copy_(self.state.setdefault(item, {"slow": item.clone()})["slow"].lerp_(item, 0.5))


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


class ParameterAttributes(CountingOptimizer):
    def __init__(self, parameters):
        super().__init__(parameters := list(parameters))
        parameters[0].slow, parameters[0].count = parameters[0].data.clone(), 5

    def count_step(self):
        for item in self.param_groups[0]["params"]:
            item.count = getattr(item, "count", 0) + 1
            item.data.lerp_(vars(item).setdefault("slow", item + 1).lerp_(item, 0.1), 0.2)
        return item.count


def create_patched_optimizer(parameters):
    optimizer = torch.optim.Adam(parameters, 0.1)
    run_step, optimizer.step = optimizer.step, lambda: (run_step(), run_step())
    return optimizer


def create_fused_adagrad(parameters):
    return torch.optim.Adagrad(parameters, 0.1, fused=True)


def create_module():
    torch.manual_seed(0)
    return nn.Conv2d(3, 2, 2)


def compare_with_pytorch(create_program, round_count=6):
    """`create_program` returns a module, its optimizer and an optional function of the round."""

    def run_body(module, edit_functions, position):
        for edit_optimizer in edit_functions:
            edit_optimizer(position)
        for parameter in module.parameters():
            parameter.grad = parameter.detach().sin() + position % 3 - 1

    (expected, plain, *plain_edits), state = create_program(), None
    for position in range(round_count):
        run_body(expected, plain_edits, position)
        plain.step()
        module, optimizer, *edits = create_program()
        (loop := SingleLoop(module, optimizer, partial(run_body, module, edits))).load_state(state)
        state = loop.run_round(position)
        torch.testing.assert_close(module.state_dict(), expected.state_dict(), atol=1e-6, rtol=0)


@pytest.mark.parametrize(
    "create_optimizer",
    [
        *(GlobalKey, Attribute, TypedContainers, ExtendedStateDict, Wrapper, create_fused_adagrad),
        *(TaggedParameters, UninitializedWrapper, ParameterAttributes, create_patched_optimizer),
        *(Rebinding, torch.optim.NAdam, torch.optim.ASGD, torch.optim.Rprop, torch.optim.Adafactor),
    ],
)
def test_state_survives_every_restart(create_optimizer, device):
    def create_program():
        is_cpu_only = create_optimizer in (create_fused_adagrad, TypedContainers)
        module = create_module().to(
            "cpu" if is_cpu_only else device, memory_format=torch.channels_last
        )
        return module, create_optimizer(module.parameters())

    compare_with_pytorch(create_program)


def test_state_that_cannot_be_saved_is_named():
    optimizer = GlobalKey((module := create_module()).parameters())
    optimizer.state["generator"] = np.random.default_rng(0)
    with pytest.raises(InputError, match="type Generator"):
        SingleLoop(module, optimizer, None).learner.save_state()


def clamp_parameters(module, *_):
    for parameter in module.parameters():
        parameter.data.clamp_(-0.1, 0.1)


def replace_gradients(module, *_):
    for parameter in module.parameters():
        parameter.grad = parameter.grad / torch.tensor(1.0).add_(parameter.detach().norm())


def scale_own_gradients(module, optimizer, _):
    for parameter in optimizer.param_groups[0]["params"]:
        parameter.grad.mul_(module.factor)


def look_up_parameters(module, optimizer, _):
    factors = {module.weight: 0.5}
    for parameter in optimizer.param_groups[0]["params"]:
        parameter.data.mul_(factors.get(parameter, 1))


def average_in_state(module, optimizer, _):
    for parameter in module.parameters():
        average = optimizer.state[parameter].setdefault("average", torch.zeros_like(parameter))
        parameter.data.lerp_(average.lerp_(parameter.detach(), 0.5), 0.5)


HOOKS = [
    look_up_parameters,
    average_in_state,
    clamp_parameters,
    replace_gradients,
    scale_own_gradients,
    lambda module, *_: module.average.lerp_(module.bias.detach(), 0.1),
    lambda module, *_: setattr(module.average, "data", module.bias.detach() / 2),
    lambda module, optimizer, _: optimizer.param_groups[0].update(lr=module.bias.norm().item()),
    lambda module, *_: nn.utils.clip_grad_value_(module.parameters(), 0.5),
    lambda module, *_: nn.utils.clip_grad_norm_(module.parameters(), 0.5, foreach=True),
    lambda module, *_: module.zero_grad(),
    lambda module, optimizer, _: optimizer.zero_grad(),
    lambda module, _, log: log.extend(map(float, torch._foreach_norm(list(module.parameters())))),
    lambda module, _, log: log.extend(item.grad.sum().item() for item in module.parameters()),
]


def create_hooked_program(hook, phase):
    torch.manual_seed(0)
    module, log = nn.Linear(3, 2), []
    module.register_buffer("factor", torch.tensor(0.25), persistent=False)
    module.register_buffer("average", torch.zeros(2))
    optimizer = torch.optim.SGD(module.parameters(), 0.5, momentum=0.9)

    def run_hook(own, *_):
        hook(module, own, log)

    getattr(optimizer, f"register_step_{phase}_hook")(run_hook)
    return module, optimizer


@pytest.mark.filterwarnings("ignore:Converting a tensor with requires_grad")
@pytest.mark.parametrize("phase", ["pre", "post"])
@pytest.mark.parametrize("hook", HOOKS)
def test_hook_that_uses_the_module_has_its_effect_in_pytorch(hook, phase):
    compare_with_pytorch(partial(create_hooked_program, hook, phase))


class GroupItems(CountingOptimizer):
    def __init__(self, parameters):
        super().__init__([{"params": parameters, "counts": [0], "total": torch.tensor(0)}])

    def count_step(self):
        group = self.param_groups[0]
        group["counts"][0] += 1
        return group["total"].add_(group["counts"][0])


def test_items_that_a_step_changes_in_place_survive_every_restart():
    test_state_survives_every_restart(GroupItems, "cpu")


class SharedCounter(torch.optim.Optimizer):
    def __init__(self, module, rebinds_counter, last_norm):
        defaults = {"lr": 0.1, "counter": [0], "rebinds": rebinds_counter, "last_norm": last_norm}
        super().__init__([{"params": [item]} for item in module.parameters()], defaults)

    def step(self):
        for group in self.param_groups:
            if group["rebinds"] and not group["counter"][0]:
                group["counter"] = [0]
            group["counter"][0] += 1
            group["last_norm"] = torch.tensor(1.0)
            group["params"][0].data -= group["counter"][0]


@pytest.mark.parametrize("last_norm", [0.0, float("nan"), torch.tensor(float("nan"))])
@pytest.mark.parametrize("rebinds_counter", [False, True])
def test_items_that_groups_share_survive_every_restart(rebinds_counter, last_norm):
    def create_program():
        return (module := create_module()), SharedCounter(module, rebinds_counter, last_norm)

    compare_with_pytorch(create_program)


def test_group_item_with_parameter_keys_survives_every_restart():
    def add_momentum(own, *_):
        momenta = own.param_groups[0].setdefault("momenta", {})
        for item in own.param_groups[0]["params"]:
            item.grad = momenta[item] = item.grad + momenta.get(item, 0)

    def create_program():
        optimizer = torch.optim.SGD((module := create_module()).parameters(), 0.1)
        optimizer.register_step_pre_hook(add_momentum)
        return module, optimizer

    compare_with_pytorch(create_program)


@pytest.mark.parametrize("rebinds_counter", [False, True])
@pytest.mark.parametrize("own_indexes", [(), (2,), (3,), (2, 3)])
@pytest.mark.parametrize("added_rounds", [(0, 0), (2, 2), (1, 3)])
def test_added_groups_share_an_item_only_if_pytorchs_do(rebinds_counter, own_indexes, added_rounds):
    def create_program():
        module = nn.ParameterList([torch.zeros(1) for _ in range(4)])
        optimizer = SharedCounter(module[:2], rebinds_counter, 0.0)
        return module, optimizer, partial(add_groups, module, optimizer)

    def add_groups(module, optimizer, position):
        for index, added_round in enumerate(added_rounds, 2):
            if position >= added_round and len(optimizer.param_groups) == index:
                items = {"counter": [0]} if index in own_indexes else {}
                optimizer.add_param_group({"params": [module[index]], "rebinds": False} | items)

    compare_with_pytorch(create_program, 8)
