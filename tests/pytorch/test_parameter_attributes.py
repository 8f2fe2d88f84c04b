"""What a step stores outside the optimizer is handed over, or refused if it affects the model."""

import numpy as np
import pytest
import torch
from gradmesh.training.pytorch.root_optimizer import TorchRootOptimizer
from torch import nn

from gradmesh.errors import InputError
from gradmesh.training.pytorch.flat_module import FlatModule


def compare_with_pytorch(create_optimizer):
    """Each of two leaders takes two steps at a time."""
    plain, *modules = (nn.ParameterList([torch.arange(3.0)]) for _ in range(3))
    optimizer = create_optimizer(plain[0])
    roots = [TorchRootOptimizer(FlatModule(m), [create_optimizer(m[0])], []) for m in modules]
    model, state = np.arange(3, dtype=np.float32), None
    for position in range(8):
        plain[0].grad = plain[0].detach().cos()
        optimizer.step()
        root = roots[position // 2 % 2]
        if position % 2 == 0:
            root.load_state(state)
        model = model - root.compute_step(model, np.cos(model), position)
        state = root.export_state()
    np.testing.assert_allclose(model, plain[0].detach(), atol=1e-6)


def average_in_attribute(item, *_):
    item.slow = 0.9 * getattr(item, "slow", item.data) + 0.1 * item.data
    item.data.lerp_(item.slow, 0.2)


def average_in_dict(item, _, values):
    values["slow"] = 0.9 * values.get("slow", item.data) + 0.1 * item.data
    item.data = item.data.lerp(values["slow"], 0.2)


def add_previous_gradient(item, _, values):
    item.grad, values["previous"] = item.grad + values.get("previous", 0), item.grad


def clip_by_earlier_norms(item, _, values):
    values.setdefault("norms", []).append(item.grad.norm())
    item.grad = item.grad.clone()
    torch._foreach_mul_([item.grad], torch.stack(values["norms"]).mean())


def log_statistics(item, _, values):
    item.change = (item.data - getattr(item, "previous", 0)).abs_().sum().item()
    item.previous = item.data.clone()
    values["total"] = values.get("total", 0) + item.grad.norm()
    item.data.mul_(0.9)


def cache_constant(item, *_):
    if not hasattr(item, "mask"):
        item.mask = torch.ones_like(item) - item.new_full((3,), 0.1) * torch.ones(3).to(item)
    item.data.mul_(item.mask)


def average_in_optimizer(item, optimizer, _):
    average_in_dict(item, optimizer, vars(optimizer))


def average_in_group(item, optimizer, _):
    average_in_dict(item, optimizer, optimizer.param_groups[0])


def keep_gradient_in_state(item, optimizer, _):
    add_previous_gradient(item, optimizer, optimizer.state[item])


def compare_hook(hook):
    def create_optimizer(item):
        optimizer, values = torch.optim.SGD([item], 0.5), {}
        optimizer.register_step_pre_hook(lambda own, *_: hook(item, own, values))
        return optimizer

    compare_with_pytorch(create_optimizer)


@pytest.mark.parametrize(
    "hook", [average_in_attribute, average_in_dict, add_previous_gradient, clip_by_earlier_norms]
)
def test_hook_that_applies_a_tensor_of_an_earlier_step_is_refused(hook):
    with pytest.raises(InputError, match="kept from an earlier step"):
        compare_hook(hook)


@pytest.mark.parametrize(
    "hook",
    [
        log_statistics,
        cache_constant,
        average_in_optimizer,
        average_in_group,
        keep_gradient_in_state,
    ],
)
def test_hook_may_keep_logs_constants_and_optimizer_state(hook):
    compare_hook(hook)


def create_subclass_optimizer(item, update_parameter):
    class Subclass(torch.optim.Optimizer):
        def step(self):
            item_copy = self.param_groups[0]["params"][0]
            item_copy.data -= item_copy.grad
            update_parameter(item_copy)

    return Subclass([item], {})


def test_hook_passes_a_tensor_to_the_rest_of_its_step():
    def halve_step(item):
        item.data.lerp_(item.start, 0.5)

    def create_optimizer(item):
        optimizer = create_subclass_optimizer(item, halve_step)
        optimizer.register_step_pre_hook(lambda *_: setattr(item, "start", item.data.clone()))
        optimizer.register_step_post_hook(lambda *_: halve_step(item))
        return optimizer

    compare_with_pytorch(create_optimizer)


def count_in_attribute(item):
    item.count = getattr(item, "count", 0) + 1
    item.data /= item.count


def average_in_place(item):
    item.data.lerp_(vars(item).setdefault("slow", item.data.clone()).lerp_(item.data, 0.1), 0.2)


@pytest.mark.parametrize("update", [average_in_attribute, count_in_attribute, average_in_place])
def test_attribute_that_a_step_adds_survives_a_handover(update):
    compare_with_pytorch(lambda item: create_subclass_optimizer(item, update))


@pytest.mark.parametrize("update", [average_in_attribute, count_in_attribute, average_in_place])
def test_step_that_changes_an_attribute_of_the_program_is_refused(update):
    def create_optimizer(item):
        item.slow, item.count = item.data.clone(), 0
        return create_subclass_optimizer(item, update)

    with pytest.raises(InputError, match=r"changes the attribute '(slow|count)'"):
        compare_with_pytorch(create_optimizer)


def test_post_hook_that_applies_an_earlier_view_of_a_parameter_is_refused():
    def create_optimizer(item):
        optimizer, view = torch.optim.SGD([item], 0.5), item.detach()
        optimizer.register_step_post_hook(lambda *_: item.data.div_(view.norm()))
        return optimizer

    with pytest.raises(InputError, match="kept from an earlier step"):
        compare_with_pytorch(create_optimizer)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="each worker counts its own steps")
def test_hook_counts_the_steps_in_a_python_number():
    compare_hook(lambda item, *_: count_in_attribute(item))


@pytest.mark.xfail(strict=True, raises=InputError, reason="a later step may read it")
def test_step_overwrites_an_attribute_of_the_program_for_a_log():
    def create_optimizer(item):
        item.logged = 0.0
        return create_subclass_optimizer(item, lambda own: setattr(own, "logged", 1.0))

    compare_with_pytorch(create_optimizer)


@pytest.mark.xfail(strict=True, raises=InputError, reason="each leader caches its first step's")
def test_hook_caches_a_mask_that_it_derives_from_a_parameter():
    def mask_gradient(item, _, cache):
        item.grad.mul_(cache.setdefault("mask", item != 0))

    compare_hook(mask_gradient)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the view is not redirected")
@pytest.mark.parametrize(
    "hook",
    [
        lambda item, view: item.data.div_(view.norm().item()),
        lambda _, view: np.clip(view.numpy(), -0.4, 0.4, out=view.numpy()),
    ],
)
def test_post_hook_uses_an_earlier_view_outside_the_dispatcher(hook):
    def create_optimizer(item):
        optimizer, view = torch.optim.SGD([item], 0.5), item.detach()
        optimizer.register_step_post_hook(lambda *_: hook(item, view))
        return optimizer

    compare_with_pytorch(create_optimizer)
