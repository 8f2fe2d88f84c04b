"""A restarted program may load the checkpoint that it has saved during the job."""

import numpy as np
import pytest
import torch
from torch import nn
from torch.optim.lr_scheduler import CosineAnnealingLR, LambdaLR, LinearLR, OneCycleLR, SequentialLR

from gradmesh.errors import InputError
from gradmesh.migration.pytorch_state import convert_optimizer_state
from gradmesh.protocol import GradientTask
from gradmesh.provisioning.kit import load_kit
from gradmesh.worker.publication import TrainedModel
from tests.pytorch.lockstep import create_step
from tests.pytorch.test_training_scripts import start_worker

TRAINING = "rounds = 12\nlocal_steps = 1"
SCHEDULERS = {
    "cosine": lambda sgd: CosineAnnealingLR(sgd, 30),
    "lambda": lambda sgd: LambdaLR(sgd, lambda position: 1 / (2 + position)),
    "cycle": lambda sgd: OneCycleLR(sgd, 1.0, 13),
    "sequence": lambda sgd: SequentialLR(sgd, [LinearLR(sgd), CosineAnnealingLR(sgd, 9)], [4]),
}


def create_program(name="cosine"):
    module = nn.ParameterList([torch.zeros(1)])
    sgd = torch.optim.SGD(module.parameters(), 1.0, momentum=0.5 * (name != "cosine"))
    return module, sgd, SCHEDULERS[name](sgd)


def compute_plain_value(round_count, name="cosine"):
    module, sgd, scheduler = create_program(name)
    for _ in range(round_count):
        module[0].grad = torch.ones(1)
        sgd.step()
        scheduler.step()
    return module[0].item()


def run_program(directory, program, stop_round=12, late_checkpoint=None):
    module, sgd, scheduler = program
    with start_worker(directory, 0, *program) as optimizer:
        if late_checkpoint:
            sgd.load_state_dict(late_checkpoint)
        while optimizer.round < stop_round:
            if optimizer.round == 5:
                torch.save([sgd.state_dict(), scheduler.state_dict()], directory / "checkpoint")
            module[0].backward()
            optimizer.step()
    return module[0].item()


def create_checkpoint(provision_kits, directory, name="cosine"):
    provision_kits(directory, 1, TRAINING)
    run_program(directory, create_program(name), stop_round=8)
    return torch.load(directory / "checkpoint", weights_only=True)


@pytest.mark.parametrize("name", SCHEDULERS)
@pytest.mark.parametrize("target", ["both", "optimizer", "scheduler", "late_optimizer"])
def test_own_checkpoint_does_not_shift_the_schedule(provision_kits, tmp_path, name, target):
    optimizer_state, scheduler_state = create_checkpoint(provision_kits, tmp_path, name)
    _, sgd, scheduler = program = create_program(name)
    if target in ("both", "optimizer"):
        sgd.load_state_dict(optimizer_state)
    if target in ("both", "scheduler"):
        scheduler.load_state_dict(scheduler_state)
    value = run_program(tmp_path, program, 12, target == "late_optimizer" and optimizer_state)
    assert value == pytest.approx(compute_plain_value(12, name))


def test_new_job_continues_the_schedule_of_a_checkpoint(provision_kits, tmp_path):
    program = create_program()
    for owner, state in zip(program[1:], create_checkpoint(provision_kits, tmp_path), strict=True):
        owner.load_state_dict(state)
    (directory := tmp_path / "second").mkdir()
    provision_kits(directory, 1, TRAINING)
    expected = compute_plain_value(17) - compute_plain_value(5)
    assert run_program(directory, program) == pytest.approx(expected)


def test_scheduler_that_a_restart_advances_itself_follows_the_job(provision_kits, tmp_path):
    module, sgd, _ = create_program()
    sgd.load_state_dict(create_checkpoint(provision_kits, tmp_path)[0])
    with pytest.raises(InputError, match="use the same ones"):
        run_program(tmp_path, (module, sgd, LinearLR(sgd)))
    module, sgd, _ = create_program()
    value = run_program(tmp_path, (module, sgd, CosineAnnealingLR(sgd, 30, last_epoch=4)))
    assert value == pytest.approx(compute_plain_value(12))


def test_restart_changes_the_rate_only_through_an_edit_in_the_loop(provision_kits, tmp_path):
    provision_kits(tmp_path, 1, TRAINING)
    for rate, stop_round in [(1.0, 6), (0.1, 12)]:
        module = nn.ParameterList([torch.zeros(1)])
        with start_worker(tmp_path, 0, module, torch.optim.SGD(module, rate)) as optimizer:
            while optimizer.round < stop_round:
                if optimizer.round >= 8:
                    optimizer.param_groups[0]["lr"] = rate
                module[0].backward()
                optimizer.step()
    assert module[0].item() == pytest.approx(-8.4)


def test_group_of_a_loaded_checkpoint_does_not_count_from_round_0(provision_kits, tmp_path):
    create_checkpoint(provision_kits, tmp_path)
    (program := create_program())[1].add_param_group({"params": []})
    assert run_program(tmp_path, program) == pytest.approx(compute_plain_value(12))
    assert len(program[1].param_groups) == 1


@pytest.fixture
def resume_converted_state(tmp_path, monkeypatch):
    """Return a function that runs rounds 8 to 11 from the state of an earlier release."""

    def run_learner(kit, state_directory, create_model, open_learner, **_):
        state_directory.mkdir()
        with open_learner() as learner:
            parameters = np.float32([compute_plain_value(8)])
            learner.load_state(convert_optimizer_state(parameters, 8, None))
            for position in range(8, 12):
                gradient = learner.compute_gradient(GradientTask(position, 1, position))
                learner.apply_step(create_step([gradient], position, position))
        return TrainedModel(None, 12, 12, True, {}, (), {})

    def resume_program(program):
        monkeypatch.setattr("gradmesh.pytorch.background_worker.run_learner", run_learner)
        (tmp_path / "state-0").rename(tmp_path / "previous-state")
        return run_program(tmp_path, program)

    return resume_program


@pytest.mark.parametrize("indexes", [[1], [2], [1, 2]], ids=str)
@pytest.mark.parametrize("release", ["0.4.0", "0.5.0"])
def test_checkpoint_of_an_earlier_release_does_not_shift_the_schedule(
    provision_kits, resume_converted_state, tmp_path, indexes, release
):
    states, program = [None, *create_checkpoint(provision_kits, tmp_path)], create_program()
    if release == "0.5.0":
        job_id = load_kit(tmp_path / "kits/worker-0").manifest.job_id
        group = states[1]["param_groups"][0]
        group["gradmesh_initial_values"] = job_id, [("lr", 1.0, group["lr"])]
        states[2]["gradmesh_initial_values"] = job_id, program[2].state_dict()
    for index in indexes:
        program[index].load_state_dict(states[index])
    if release == "0.5.0":
        assert resume_converted_state(program) == pytest.approx(compute_plain_value(12))
    else:
        with pytest.raises(InputError, match="remove that if the checkpoint is of this job"):
            resume_converted_state(program)


def test_upgraded_job_continues_the_declared_checkpoint_of_another_job(
    provision_kits, resume_converted_state, tmp_path
):
    program = create_program()
    for owner, state in zip(program[1:], create_checkpoint(provision_kits, tmp_path), strict=True):
        owner.load_state_dict(state)
    program[1].param_groups[0]["gradmesh_initial_values"] = None
    expected = compute_plain_value(8) + compute_plain_value(17) - compute_plain_value(13)
    assert resume_converted_state(program) == pytest.approx(expected)
