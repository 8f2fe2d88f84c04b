"""A job that changes its leader after every step gives the values of one process."""

import threading
from collections import deque
from functools import wraps
from types import MethodType, SimpleNamespace

import numpy as np
import pytest
import torch
from gradmesh.pytorch.loop_optimizer import LoopOptimizer
from gradmesh.training.pytorch.root_optimizer import TorchRootOptimizer
from torch import nn
from torch.optim import Optimizer
from torch.optim.optimizer import register_optimizer_step_pre_hook

from gradmesh.errors import InputError
from gradmesh.training.pytorch.flat_module import FlatModule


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


def create_fused_adagrad(parameters):
    return torch.optim.Adagrad(parameters, 0.1, fused=True)


def create_module():
    torch.manual_seed(0)
    return nn.Conv2d(3, 2, 2)


@pytest.mark.parametrize(
    "create_optimizer",
    [
        *(GlobalKey, Attribute, TypedContainers, ExtendedStateDict, Wrapper, create_fused_adagrad),
        *(TaggedParameters, UninitializedWrapper),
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
    optimizer = torch.optim.SGD(module.parameters(), 0.5, momentum=0.9)

    def run_hook(own, *_):
        hook(module, own, log)

    getattr(optimizer, f"register_step_{phase}_hook")(run_hook)
    return module, optimizer, log


@pytest.mark.filterwarnings("ignore:Converting a tensor with requires_grad")
@pytest.mark.parametrize("phase", ["pre", "post"])
@pytest.mark.parametrize("hook", HOOKS)
def test_hook_that_uses_the_module_has_its_effect_in_pytorch(hook, phase):
    plain, plain_optimizer, expected_log = create_hooked_program(hook, phase)
    module, optimizer, log = create_hooked_program(hook, phase)
    root = TorchRootOptimizer(flat_module := FlatModule(module), [optimizer], [])
    model, initial_model = flat_module.create_vector(), flat_module.create_vector()
    for position in range(3):
        model = model - root.compute_step(model, model + 1, position)
        root.load_state(root.export_state())
        for parameter in plain.parameters():
            parameter.grad = parameter.detach() + 1
        plain_optimizer.step()
    np.testing.assert_allclose(model, FlatModule(plain).create_vector(), atol=1e-6)
    np.testing.assert_allclose(log, expected_log, atol=1e-6)
    np.testing.assert_array_equal(flat_module.create_vector(), initial_model)


@pytest.mark.parametrize("is_buffer", [False, True])
def test_hook_that_keeps_a_moving_average_is_refused(is_buffer):
    module, average = nn.Linear(3, 2), torch.zeros(2)
    if is_buffer:
        module.register_buffer("average", average)
    optimizer = torch.optim.SGD(module.parameters(), 1.0)
    optimizer.register_step_post_hook(lambda *_: average.data.lerp_(module.bias.detach(), 0.1))
    root = TorchRootOptimizer(flat_module := FlatModule(module), [optimizer], [])
    with pytest.raises(InputError, match="a step hook writes to a tensor"):
        root.compute_step(flat_module.create_vector(), flat_module.create_vector(), 0)


def test_hook_that_refers_to_the_original_optimizer_is_refused():
    optimizer = torch.optim.SGD((module := create_module()).parameters(), 1.0)
    program = SimpleNamespace(optimizer=optimizer)
    for hook in (lambda *_: optimizer.state.clear(), lambda *_: program.optimizer.state.clear()):
        refusal = pytest.raises(InputError, match="step hook <lambda> refers to the optimizer")
        with optimizer.register_step_pre_hook(hook), refusal:
            TorchRootOptimizer(FlatModule(module), [optimizer], [])


class Clipper:
    def __init__(self, module):
        self.module, self.limit, self.lock = module, 1.0, threading.Lock()

    def clip_gradients(self, *_):
        nn.utils.clip_grad_value_(self.module.parameters(), self.limit)


class Delegate(Optimizer):
    def __init__(self, inner):
        super().__init__(inner.param_groups, inner.defaults)
        self.inner, self.param_groups = inner, inner.param_groups

    def step(self):
        self.inner.step()


@pytest.mark.parametrize("target", ["own", "wrapped", "global"])
def test_step_runs_the_hooks_that_the_program_has_at_that_time(target):
    optimizer = torch.optim.SGD((module := nn.Linear(3, 2)).parameters(), 1.0)
    outer = Delegate(optimizer) if target == "wrapped" else optimizer
    root, clipper = TorchRootOptimizer(FlatModule(module), [outer], []), Clipper(module)
    register = optimizer.register_step_pre_hook
    if target == "global":
        register = register_optimizer_step_pre_hook
    model = np.ones(8, np.float32)
    with register(clipper.clip_gradients):
        for clipper.limit in (0.5, 0.25):
            np.testing.assert_allclose(root.compute_step(model, model.copy(), 0), clipper.limit)
        root = TorchRootOptimizer(FlatModule(module), [outer], [])
    np.testing.assert_allclose(root.compute_step(model, model.copy(), 0), 1)


def test_hook_that_assigns_the_data_of_a_buffer_is_refused():
    optimizer = torch.optim.SGD((module := nn.BatchNorm1d(2)).parameters(), 1.0)
    optimizer.register_step_post_hook(
        lambda *_: setattr(module.running_mean, "data", module.bias.detach() / 2)
    )
    root = TorchRootOptimizer(flat_module := FlatModule(module), [optimizer], [])
    with pytest.raises(InputError, match="a step hook writes to a tensor"):
        root.compute_step(flat_module.create_vector(), flat_module.create_vector(), 0)


def test_rate_that_a_hook_and_a_scheduler_both_set_is_refused():
    optimizer = torch.optim.SGD((module := nn.Linear(3, 2)).parameters(), 1.0)
    optimizer.register_step_pre_hook(lambda own, *_: own.param_groups[0].update(lr=0.5))
    scheduler = torch.optim.lr_scheduler.StepLR(optimizer, 2)
    root = TorchRootOptimizer(FlatModule(module), [optimizer], [scheduler])
    model = np.ones(8, np.float32)
    for position in range(2):
        np.testing.assert_allclose(root.compute_step(model, model.copy(), position), 0.5)
    with pytest.raises(InputError, match="set it in only one"):
        root.compute_step(model, model.copy(), 2)


def test_momentum_that_a_hook_and_a_scheduler_both_set_is_refused():
    optimizer = torch.optim.SGD((module := nn.Linear(3, 2)).parameters(), 1.0, 0.9)
    optimizer.register_step_pre_hook(lambda own, *_: own.param_groups[0].update(momentum=0.93))
    scheduler = torch.optim.lr_scheduler.OneCycleLR(optimizer, 1.0, 10)
    root = TorchRootOptimizer(FlatModule(module), [optimizer], [scheduler])
    root.compute_step(model := np.ones(8, np.float32), model.copy(), 0)
    root.load_state(root.export_state())
    with pytest.raises(InputError, match="has set 'momentum'"):
        root.compute_step(model, model.copy(), 1)


class GroupItems(CountingOptimizer):
    def __init__(self, parameters):
        super().__init__([{"params": parameters, "counts": [0], "total": torch.tensor(0)}])

    def count_step(self):
        group = self.param_groups[0]
        group["counts"][0] += 1
        return group["total"].add_(group["counts"][0])


def test_items_that_a_step_changes_in_place_survive_every_handover():
    test_state_survives_every_handover(GroupItems)


@pytest.mark.parametrize("is_scheduler_first", [False, True])
def test_replaced_step_method_is_refused(is_scheduler_first):
    optimizer = torch.optim.SGD((module := nn.Linear(3, 2)).parameters(), 1.0)
    if is_scheduler_first:
        torch.optim.lr_scheduler.StepLR(optimizer, 2)
        optimizer.step = torch.compile(optimizer.step)
        TorchRootOptimizer(FlatModule(module), [optimizer], [])
    optimizer.step = MethodType(wraps(optimizer.step)(lambda _: None), optimizer)
    torch.optim.lr_scheduler.StepLR(optimizer, 2)
    with pytest.raises(InputError, match=r"replaced optimizer\.step"):
        TorchRootOptimizer(FlatModule(module), [optimizer], [])


CHANGED_ATTRIBUTE = pytest.mark.xfail(strict=True, raises=AssertionError, reason="it may be state")


@pytest.mark.parametrize("is_timed", [False, pytest.param(True, marks=CHANGED_ATTRIBUTE)])
def test_cosigner_accepts_an_attribute_that_differs_by_worker(is_timed):
    def create_root(index):
        optimizer = torch.optim.Adam((module := nn.Linear(3, 2)).parameters())
        optimizer.log_path = f"log-{index}.txt"
        if is_timed:
            optimizer.register_step_post_hook(lambda own, *_: setattr(own, "seconds", index / 10))
        root = TorchRootOptimizer(FlatModule(module), [optimizer], [])
        root.compute_step(np.ones(8, np.float32), np.ones(8, np.float32), 0)
        return root

    assert create_root(0).matches_state(create_root(1).export_state())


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
def test_items_that_groups_share_survive_every_handover(rebinds_counter, last_norm):
    plain_module, state = nn.Linear(1, 1), None
    plain = SharedCounter(plain_module, rebinds_counter, last_norm)
    for position in range(4):
        nn.utils.vector_to_parameters(torch.zeros(2), plain_module.parameters())
        plain.step()
        optimizer = SharedCounter(module := nn.Linear(1, 1), rebinds_counter, last_norm)
        root = TorchRootOptimizer(FlatModule(module), [optimizer], [])
        root.load_state(state)
        step = root.compute_step(np.zeros(2, np.float32), np.ones(2, np.float32), position)
        assert step.tolist() == [-item.item() for item in plain_module.parameters()]
        state = root.export_state()


def test_group_item_with_parameter_keys_is_refused():
    def store_momentum(own, *_):
        own.param_groups[0]["momenta"] = dict.fromkeys(own.param_groups[0]["params"], 0.0)

    optimizer = torch.optim.SGD((module := nn.Linear(3, 2)).parameters(), 1.0)
    optimizer.register_step_post_hook(store_momentum)
    root = TorchRootOptimizer(FlatModule(module), [optimizer], [])
    root.compute_step(np.ones(8, np.float32), np.ones(8, np.float32), 0)
    with pytest.raises(InputError, match="unsupported key"):
        root.export_state()


@pytest.mark.parametrize("rebinds_counter", [False, True])
@pytest.mark.parametrize("own_indexes", [(), (2,), (3,), (2, 3)])
@pytest.mark.parametrize("added_rounds", [(0, 0), (2, 2), (1, 3)])
def test_added_groups_share_an_item_only_if_pytorchs_do(rebinds_counter, own_indexes, added_rounds):
    def create_program():
        module = nn.ParameterList([torch.zeros(1) for _ in range(4)])
        optimizer = SharedCounter(module[:2], rebinds_counter, 0.0)
        return module, optimizer

    def add_groups(module, optimizer, position):
        for index, added_round in enumerate(added_rounds, 2):
            if position >= added_round and len(optimizer.param_groups) == index:
                items = {"counter": [0]} if index in own_indexes else {}
                optimizer.add_param_group({"params": [module[index]], "rebinds": False} | items)

    (plain_module, plain), state, summary = create_program(), None, b""
    for position in range(8):
        nn.utils.vector_to_parameters(torch.zeros(4), plain_module.parameters())
        add_groups(plain_module, plain, position)
        plain.step()
        if position in (0, 5):
            module, optimizer = create_program()
            root = LoopOptimizer(FlatModule(module), [optimizer], [], None)
        while True:
            add_groups(module, optimizer, root.start_round(position, summary))
            root.record_step(set(), False)
            if not root.needs_rerun:
                break
        root.load_state(state)
        root.load_summary(summary)
        root.load_settings(root.propose_settings())
        step = root.compute_step(np.zeros(4, np.float32), np.ones(4, np.float32), position)
        assert step.tolist() == [-item.item() for item in plain_module], position
        state, summary = root.export_state(), root.export_summary()
