"""With the defence, an optimizer still skips what no worker has a gradient for."""

from functools import partial
from itertools import product

import numpy as np
import pytest
import torch
from gradmesh.protocol.defense.smoothing import GradientSmoother, SmoothingInverter
from gradmesh.protocol.defense.sparsity import encode_unused_blocks, intersect_masks
from gradmesh.training.pytorch.root_optimizer import (
    BufferAveragingOptimizer,
    LoopSettings,
    TorchRootOptimizer,
)
from torch import nn

from gradmesh.protocol import Gradient
from gradmesh.simulation.scenario import Scenario
from gradmesh.simulation.simulator import Simulator
from gradmesh.simulation.weight_test import create_topology
from gradmesh.training.pytorch.flat_module import FlatModule
from tests.protocol.cluster import create_settings, list_cores, run_to_position
from tests.pytorch.test_training_scripts import run_workers, start_worker

FREEZE_POSITION = 8
NO_INDEXES = np.zeros(0, np.intp)


class FreezingSource:
    """From `FREEZE_POSITION` on, only worker 7 has a gradient, and only for the last row."""

    def __init__(self, index):
        self._index = index

    def compute_gradient(self, task):
        values = np.random.default_rng([self._index, task.step_index]).random(10, np.float32)
        if task.position >= FREEZE_POSITION:
            values[: 8 if self._index == 7 else 10] = 0
        return Gradient(values, 1.0, task.step_index + task.step_count)


def create_learner(index):
    dense, table = nn.Linear(4, 1, bias=False), nn.Embedding(3, 2, sparse=True)
    flat_module = FlatModule(nn.ModuleList([dense, table]))
    optimizers = [torch.optim.AdamW(dense.parameters()), torch.optim.SparseAdam(table.parameters())]
    optimizer = TorchRootOptimizer(flat_module, optimizers, [])
    optimizer.settings = LoopSettings([(), ()], frozenset())
    return FreezingSource(index), BufferAveragingOptimizer(flat_module, optimizer)


def test_a_frozen_tensor_and_unused_rows_stay_bit_identical():
    topology, model = create_topology([13, 13]), np.ones(10, np.float32)
    simulator = Simulator(Scenario(create_settings(40), *topology, model, create_learner))
    run_to_position(simulator, FREEZE_POSITION + 4)
    frozen = list_cores(simulator)[0].relay.version.state.model
    simulator.run_until_finished()
    assert (simulator.get_final_models()[0] == frozen).tolist() == [True] * 8 + [False] * 2


def test_a_rare_row_of_a_slow_worker_keeps_its_weight():
    smoother, inverter, shapes = GradientSmoother(NO_INDEXES), SmoothingInverter(), ((1, 1),)
    applied = []
    for position in range(600):
        values = np.array([float(position % 20 == 0)])
        mask = encode_unused_blocks(values, shapes)
        smoother.smooth_gradient(values, range(position, position + 1), 20)
        gradient = inverter.invert_mean(values.copy(), 10, NO_INDEXES)
        inverter.clear_unused_blocks(gradient, 10, mask, shapes)
        applied.append(gradient[0])
    assert applied[-20:] == [pytest.approx(1), *[0] * 19]


def test_a_false_mask_hides_no_gradient_of_another_worker():
    mask = encode_unused_blocks(np.array([1.0, 0.0]), ((2, 1),))
    assert intersect_masks([mask, b"\xff" * 100]) == mask
    assert intersect_masks([mask, b""]) == b""


UNSEEN_CALL = pytest.mark.xfail(strict=True, raises=AssertionError, reason="each grad is None")


def zero_gradients(module, set_to_none):
    for parameter in module.parameters():
        if parameter.grad is not None:
            parameter.grad.zero_()


@pytest.mark.parametrize(
    ("none_rounds", "target"),
    [
        *product([(), (9,), range(14)], ["mesh"]),
        *product([(), (9,)], ["module", "optimizer"]),
        pytest.param((), "tensors", marks=UNSEEN_CALL),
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
