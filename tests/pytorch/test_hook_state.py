"""A program with state that the job cannot save gives PyTorch's result, or is refused."""

from contextlib import suppress

import pytest
import torch
from torch.optim import lr_scheduler

from gradmesh.errors import InputError
from tests.pytorch.programs import Program, add_hook, create_sgd, increment_count, set_rate
from tests.pytorch.test_programs import check_program, kit_directory  # noqa: F401


def average_in_dict(loop):
    loop.state["slow"] = 0.9 * loop.state.get("slow", loop.weight.data) + 0.1 * loop.weight.data
    loop.weight.data.lerp_(loop.state["slow"], 0.2)


def add_previous_gradient(loop):
    def add_gradient(*_):
        gradient = loop.weight.grad.clone()
        loop.weight.grad += loop.state.get("previous", 0)
        loop.state["previous"] = gradient

    loop.optimizer.register_step_pre_hook(add_gradient)


def clip_by_earlier_norms(loop):
    def scale_gradient(*_):
        loop.state.setdefault("norms", []).append(loop.weight.grad.norm())
        loop.weight.grad *= torch.stack(loop.state["norms"]).mean()

    loop.optimizer.register_step_pre_hook(scale_gradient)


def step_scheduler_in_hook(loop):
    scheduler = lr_scheduler.CosineAnnealingLR(loop.optimizer, 30)
    add_hook(lambda _: scheduler.step())(loop)


def average_slowly(loop):
    loop.state["slow"] = loop.state.get("slow", loop.weight.data).lerp(loop.weight.data, 0.001)
    loop.weight.data.lerp_(loop.state["slow"], 0.2)


def shrink_periodically(loop):
    loop.weight.data.mul_(1 if increment_count(loop) % 7 else 0.9)


def subtract_rate_once(loop):
    if loop.mesh.round >= 3 and not loop.state["count"]:
        loop.group["lr"] -= 0.007
        loop.state["count"] = 1


def assign_rate_of_own_epoch(loop):
    loop.state["count"] += 1
    if loop.state["count"] % 5 == 0:
        set_rate(loop, 0.05 / (1 + loop.state["count"] // 5))


def assign_rate_once_an_epoch(loop):
    loop.state["count"] += 1
    if loop.state["count"] % 5 == 0:
        set_rate(loop, 0.05 / (1 + loop.mesh.round))


PROGRAMS = {
    "average_in_dict": Program(run_setup=add_hook(average_in_dict)),
    "slow_average": Program(run_setup=add_hook(average_slowly)),
    "periodic_hook": Program(run_setup=add_hook(shrink_periodically)),
    "previous_gradient": Program(create_sgd, run_setup=add_previous_gradient),
    "earlier_norms": Program(create_sgd, run_setup=clip_by_earlier_norms),
    "scheduler_in_hook": Program(run_setup=step_scheduler_in_hook),
    "hook_and_scheduler": Program(
        create_scheduler=lambda optimizer: lr_scheduler.StepLR(optimizer, 2, 0.9),
        run_setup=lambda loop: loop.optimizer.register_step_pre_hook(
            lambda *_: set_rate(loop, 0.02)
        ),
    ),
    "cleared_state_in_hook": Program(run_setup=add_hook(lambda loop: loop.optimizer.state.clear())),
    "subtraction": Program(run_before=subtract_rate_once),
    "own_epoch": Program(run_before=assign_rate_of_own_epoch),
    "once_an_epoch": Program(run_before=assign_rate_once_an_epoch),
}


@pytest.mark.parametrize(
    "faults", [{"restart_all": 17}, {"restart_one": 17}, {"restore": 17}], ids=str
)
@pytest.mark.parametrize("name", PROGRAMS)
def test_program_is_refused_or_has_pytorchs_result(check_program, name, faults):  # noqa: F811
    with suppress(InputError):
        check_program(PROGRAMS[name], faults)
