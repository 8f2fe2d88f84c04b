"""Optimizer states that release 0.5.0 exported continue as in plain PyTorch."""

import base64
import json
from pathlib import Path

import numpy as np
import pytest
import torch

from gradmesh.migration.pytorch_state import convert_optimizer_state
from gradmesh.optimizers import Optimizer
from gradmesh.protocol import Step
from gradmesh.pytorch import TorchTrainer
from gradmesh.training.config import ModelConfig
from tests.pytorch import test_loop_edits as edits
from tests.pytorch import test_optimizer_state as optimizers
from tests.pytorch.models import Logistic
from tests.pytorch.single_loop import SingleLoop
from tests.pytorch.test_trainer import CONFIG, create_learner

STATES = json.loads(Path(__file__).with_name("states-0.5.0.json").read_text())


@pytest.mark.filterwarnings("ignore:.*optimizer.step")
@pytest.mark.parametrize("name", STATES["edits"])
def test_loop_continues_and_repeats_its_recorded_edits(name):
    stored, edit_groups = map(base64.b64decode, STATES["edits"][name]), getattr(edits, name)
    state = convert_optimizer_state(np.ones(2, np.float32), 17, *stored)
    expected = edits.Loop("cosine", edit_groups).compute_plain_steps()
    loop = edits.Loop("cosine", edit_groups, state)
    for position in [*range(17, 30), *range(30)]:
        loop.worker.run_round(position)
        assert loop.steps[-1] == expected[position], position


@pytest.mark.parametrize("name", STATES["optimizers"])
def test_optimizer_continues_with_its_state(name):
    def set_gradients(module, position):
        for parameter in module.parameters():
            parameter.grad = parameter.detach().sin() + position % 3 - 1

    expected, actual = optimizers.create_module(), optimizers.create_module()
    plain, resumed = (getattr(optimizers, name)(item.parameters()) for item in (expected, actual))
    model, state = map(base64.b64decode, STATES["optimizers"][name])
    loop = SingleLoop(actual, resumed, lambda position: set_gradients(actual, position))
    loop.load_state(convert_optimizer_state(np.frombuffer(model, np.float32), 3, state))
    for position in range(6):
        set_gradients(expected, position)
        plain.step()
        if position >= 3:
            loop.run_round(position)
    torch.testing.assert_close(actual.state_dict(), expected.state_dict())


def test_trainer_continues_from_the_plain_state_of_the_built_in_optimizer():
    trainer = TorchTrainer(ModelConfig(), Logistic)
    optimizer = Optimizer(trainer.layout, CONFIG, trainer.create_parameters(0), ["table.weight"])
    optimizer.apply_step(Step(trainer.create_parameters(1), 0, 0))
    (learner := create_learner(trainer)).load_state(optimizer.save_state())
    for item in (optimizer, learner):
        item.apply_step(Step(trainer.create_parameters(2), 1, 0))
    np.testing.assert_array_equal(learner.get_parameters(), optimizer.get_parameters())
