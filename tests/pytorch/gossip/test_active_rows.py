"""A step on a table's active rows against the dense step."""

from functools import partial

import numpy as np
import pytest
import torch
from torch import nn

from gradmesh.gossip.steps import StepTask
from gradmesh.pytorch.flat_module import FlatModule
from gradmesh.pytorch.gossip import active_rows
from gradmesh.pytorch.gossip.local_steps import LocalSteps

ROW_COUNT, WIDTH = 100, 4


def run_rounds(create_optimizer):
    """Return the final model, and the row count of each step. Round 4 follows a restart."""
    rng = np.random.default_rng(0)
    model = rng.standard_normal(ROW_COUNT * WIDTH, np.float32)
    row_counts, solver_state = [], None
    for round_index in range(8):
        if round_index in (0, 4):
            table = nn.Embedding(ROW_COUNT, WIDTH, sparse=True)
            optimizer = create_optimizer(table.parameters())
            optimizer.register_step_pre_hook(
                lambda stepped, *_: row_counts.append(len(stepped.param_groups[0]["params"][0]))
            )
            steps = LocalSteps(FlatModule(table), [optimizer], [], 1)
            if solver_state:
                steps.restore_state(solver_state)
        correction = np.zeros_like(model)
        correction[rng.integers(len(model))] = 1
        task = StepTask(model, correction, round_index, 0, True, 0.5)
        steps.start_round(task)
        table(torch.tensor(rng.integers(ROW_COUNT, size=3))).square().sum().backward()
        steps.apply_step()
        result = steps.finish_round(task, 0.0)
        model, solver_state = result.model, result.solver_state
    return model, row_counts


@pytest.mark.parametrize(
    ("create_optimizer", "is_restricted"),
    [
        (partial(torch.optim.AdamW, weight_decay=0, fused=True), True),
        (partial(torch.optim.Adam, amsgrad=True), True),
        (partial(torch.optim.SGD, lr=0.1, momentum=0.9), True),
        (partial(torch.optim.AdamW, weight_decay=0.1), False),
        (torch.optim.Adafactor, False),
    ],
)
def test_result_is_that_of_the_dense_step(create_optimizer, is_restricted, monkeypatch):
    actual, row_counts = run_rounds(create_optimizer)
    assert (row_counts[4] < ROW_COUNT) == is_restricted
    assert row_counts[-1] == ROW_COUNT
    monkeypatch.setattr(active_rows, "_MAX_ACTIVE_FRACTION", 0)
    expected, row_counts = run_rounds(create_optimizer)
    assert set(row_counts) == {ROW_COUNT}
    np.testing.assert_allclose(actual, expected, rtol=0, atol=1e-7)
