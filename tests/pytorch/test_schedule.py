import pytest
import torch
from torch import nn
from torch.optim import lr_scheduler

from gradmesh.errors import InputError
from gradmesh.protocol import GradientTask
from gradmesh.pytorch import TorchTrainer
from gradmesh.training.config import ModelConfig, TrainingConfig
from tests.pytorch.models import Logistic
from tests.pytorch.single_loop import SingleLoop
from tests.pytorch.test_trainer import SOURCES


@pytest.mark.parametrize(
    "create_scheduler",
    [
        lambda optimizer: lr_scheduler.StepLR(optimizer, 3, 0.5),
        lambda optimizer: lr_scheduler.OneCycleLR(optimizer, 1.0, total_steps=20),
        lambda optimizer: lr_scheduler.LambdaLR(optimizer, lambda index: 1 / (1 + index)),
        lambda optimizer: lr_scheduler.SequentialLR(
            optimizer,
            [lr_scheduler.LinearLR(optimizer), lr_scheduler.CosineAnnealingLR(optimizer, 15)],
            [5],
        ),
    ],
)
def test_hyperparameters_depend_only_on_the_round(create_scheduler):
    module = nn.Linear(1, 1)
    reference, optimizer = (torch.optim.Adam(module.parameters()) for _ in range(2))
    scheduler, expected = create_scheduler(reference), []
    for _ in range(19):
        expected.append((reference.param_groups[0]["lr"], reference.param_groups[0]["betas"]))
        reference.step()
        scheduler.step()

    def check_group(position):
        group = optimizer.param_groups[0]
        assert (group["lr"], group["betas"]) == expected[position]

    loop = SingleLoop(module, optimizer, check_group, [create_scheduler(optimizer)])
    # A late start, a repeated round, a skip, and a position that falls.
    for position in (7, 8, 8, 15, 2, 0, 18, 13, 14, 4, 6):
        loop.run_round(position)


def test_a_trainer_steps_its_scheduler_once_in_scheduler_rounds():
    trainer = TorchTrainer(
        ModelConfig(),
        Logistic,
        create_scheduler=lambda optimizer, training: lr_scheduler.LinearLR(
            optimizer, 1.0, 0.0, training.rounds
        ),
    )
    learner = trainer.create_learner(SOURCES[0], 1.0, TrainingConfig(rounds=12, scheduler_rounds=3))
    rates = [learner.compute_gradient(GradientTask(0, 1, index)).rate for index in (0, 2, 3, 11)]
    assert [rate / rates[0] for rate in rates] == pytest.approx([1, 1, 0.75, 0.25])


def test_later_extension_does_not_replay_the_schedule_from_round_0():
    optimizer, indexes = torch.optim.SGD((module := nn.Linear(1, 1)).parameters(), 1.0), []
    scheduler = lr_scheduler.LambdaLR(optimizer, lambda index: indexes.append(index) or 1 + index)
    (loop := SingleLoop(module, optimizer, lambda _: None, [scheduler])).run_round(5000)
    indexes.clear()
    for position in (4600, 4601, 4599):
        loop.run_round(position)
        assert optimizer.param_groups[0]["lr"] == 2 + position
    assert min(indexes) > 4000


def test_scheduler_that_depends_on_the_loss_is_refused():
    optimizer = torch.optim.Adam((module := nn.Linear(1, 1)).parameters())
    with pytest.raises(InputError, match="ReduceLROnPlateau"):
        SingleLoop(module, optimizer, None, [lr_scheduler.ReduceLROnPlateau(optimizer)])
