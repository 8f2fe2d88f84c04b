import pytest
import torch
from torch import nn
from torch.optim import lr_scheduler

from gradmesh.errors import InputError
from gradmesh.pytorch import TorchTrainer
from gradmesh.training.config import ModelConfig, TrainingConfig
from gradmesh.training.pytorch.schedule import ClockSchedule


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
@pytest.mark.parametrize("checkpoint_interval", [1, 4, 256])
def test_hyperparameters_depend_only_on_the_round(
    create_scheduler, checkpoint_interval, monkeypatch
):
    monkeypatch.setattr(
        "gradmesh.training.pytorch.schedule._CHECKPOINT_INTERVAL_ROUNDS", checkpoint_interval
    )
    reference, optimizer = (torch.optim.Adam([nn.Parameter(torch.ones(1))]) for _ in range(2))
    scheduler, expected = create_scheduler(reference), []
    for _ in range(19):
        expected.append((reference.param_groups[0]["lr"], reference.param_groups[0]["betas"]))
        reference.step()
        scheduler.step()
    schedule, group = ClockSchedule([create_scheduler(optimizer)]), optimizer.param_groups[0]
    # A late start, a repeated round, a skip, and a clock that falls.
    for schedule_round in (7, 8, 8, 15, 2, 0, 18, 13, 14, 4, 6):
        schedule.set_round(schedule_round)
        assert (group["lr"], group["betas"]) == expected[schedule_round]


def test_a_trainer_steps_its_scheduler_once_in_scheduler_rounds():
    trainer = TorchTrainer(
        ModelConfig(),
        lambda: nn.Bilinear(1, 1, 1),
        create_scheduler=lambda optimizer, training: lr_scheduler.LinearLR(
            optimizer, 1.0, 0.0, training.rounds
        ),
    )
    optimizer = trainer.create_optimizer(TrainingConfig(rounds=12, scheduler_rounds=3))
    factors = [optimizer.get_rate_factor(position) for position in (0, 2, 3, 11)]
    assert factors == pytest.approx([1, 1, 0.75, 0.25])


def test_extension_does_not_replay_the_schedule_from_round_0():
    replayed_rounds = []
    optimizer = torch.optim.Adam([nn.Parameter(torch.ones(1))])
    schedule = ClockSchedule(
        [lr_scheduler.LambdaLR(optimizer, lambda index: replayed_rounds.append(index) or 1.0)]
    )
    schedule.set_round(5000)
    replayed_rounds.clear()
    for schedule_round in (4600, 4601, 4599):
        schedule.set_round(schedule_round)
    assert min(replayed_rounds) > 4000


def test_scheduler_that_depends_on_the_loss_is_refused():
    optimizer = torch.optim.Adam([nn.Parameter(torch.ones(1))])
    with pytest.raises(InputError, match="ReduceLROnPlateau"):
        ClockSchedule([lr_scheduler.ReduceLROnPlateau(optimizer)])


def test_rate_factor_is_relative_to_the_peak():
    optimizer = torch.optim.Adam([nn.Parameter(torch.ones(1))])
    schedule = ClockSchedule([lr_scheduler.LambdaLR(optimizer, lambda i: [1, 4, 2, 1][i])])
    factors = [schedule.get_rate_factor(position) for position in (3, 2, 1, 0)]
    assert factors == [0.25, 0.5, 1, 0.25]


def test_scheduler_that_the_loop_also_steps_is_refused():
    optimizer = torch.optim.Adam([nn.Parameter(torch.ones(1))])
    schedule = ClockSchedule([scheduler := lr_scheduler.StepLR(optimizer, 1)])
    optimizer.step()
    scheduler.step()
    with pytest.raises(InputError, match="remove the call"):
        schedule.set_round(1)


def test_any_round_of_a_tabulated_schedule_needs_a_short_replay(monkeypatch):
    monkeypatch.setattr("gradmesh.training.pytorch.schedule._CHECKPOINT_INTERVAL_ROUNDS", 4)
    optimizer, indexes = torch.optim.SGD([nn.Parameter(torch.ones(1))], 1.0), []
    scheduler = lr_scheduler.LambdaLR(optimizer, lambda index: indexes.append(index) or 1 + index)
    schedule = ClockSchedule([scheduler])
    schedule.get_rate_factor(5000)
    for schedule_round in (4000, 100, 3001, 4999):
        indexes.clear()
        schedule.set_round(schedule_round)
        assert optimizer.param_groups[0]["lr"] == 1 + schedule_round
        assert len(indexes) < 5000 / 32
