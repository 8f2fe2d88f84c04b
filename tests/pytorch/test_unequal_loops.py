"""Loops that differ between workers are refused, and do not train another model silently."""

import pytest
import torch
from torch import nn

from gradmesh.errors import InputError
from gradmesh.protocol import GradientTask
from tests.pytorch.lockstep import create_step
from tests.pytorch.single_loop import SingleLoop


def create_loop(rank, edit_rate=lambda group, position: None, loop_state=None):
    def run_body(position):
        edit_rate(sgd.param_groups[0], position)
        module[0].sum().backward()

    module = nn.ParameterList([torch.zeros(4)])
    sgd = torch.optim.SGD(module.parameters(), 1.0)
    return SingleLoop(module, sgd, run_body, rank=rank, loop_state=loop_state)


def run_loops(loops):
    for position in range(12):
        gradients = [loop.compute_gradient(GradientTask(position, 1, position)) for loop in loops]
        for loop in loops:
            loop.apply_step(create_step(gradients, position, position))


def test_another_limit_of_the_gradient_norm_is_refused():
    loops = [create_loop(rank) for rank in range(3)]
    loops[0].replica._max_gradient_norm = 1.0
    with pytest.raises(InputError, match="differs from the job's in round 1"):
        run_loops(loops)


@pytest.mark.parametrize("has_loop_state", [False, True])
def test_edits_at_the_ends_of_unequal_epochs_are_refused(has_loop_state):
    def create_epoch_loop(rank):
        def edit_rate(group, position):
            group["lr"] /= 2 if position == 4 + 2 * rank else 1

        return create_loop(rank, edit_rate, {"best_loss": 1.0} if has_loop_state else None)

    with pytest.raises(InputError, match="different edits"):
        run_loops([create_epoch_loop(rank) for rank in range(3)])


def test_a_declared_count_of_unequal_epochs_is_refused():
    def create_epoch_loop(rank):
        def count_epoch(_, position):
            state["epoch"] += position == 4 + 2 * rank

        return create_loop(rank, count_epoch, state := {"epoch": 0})

    with pytest.raises(InputError, match=r"different edits in round 4 \(epoch\)"):
        run_loops([create_epoch_loop(rank) for rank in range(3)])


def test_a_lowest_loss_and_a_repeated_edit_of_one_worker_take_the_median():
    def create_tracking_loop(rank):
        def edit_rate(group, position):
            state["best_loss"] -= position in ((0, 5) if rank == 0 else (0,))
            group["lr"] = 0.5 if rank == 0 and position > 2 else group["lr"]

        return create_loop(rank, edit_rate, state := {"best_loss": 9.0})

    run_loops(loops := [create_tracking_loop(rank) for rank in range(3)])
    assert [loop.replica.list_rates() for loop in loops] == [[1.0]] * 3
