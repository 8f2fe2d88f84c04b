"""Programs that would silently train on other rates or batches than they ask for."""

from concurrent.futures import ThreadPoolExecutor

import pytest
import torch
from torch import nn
from torch.optim.lr_scheduler import CosineAnnealingLR, LambdaLR
from torch.utils.data import DataLoader

from gradmesh.errors import InputError
from tests.pytorch.test_training_scripts import start_worker


def create_program(rate=1.0, length=300):
    sgd = torch.optim.SGD(module := nn.ParameterList([torch.zeros(1)]), rate)
    return module, sgd, torch.optim.lr_scheduler.CosineAnnealingLR(sgd, length)


@pytest.mark.parametrize(
    "create_scheduler",
    [
        lambda sgd, index: CosineAnnealingLR(sgd, 300 + index // 2),
        lambda sgd, index: LambdaLR(sgd, lambda step: 0.999 if index == 2 and step == 40 else 1),
    ],
)
def test_worker_with_another_schedule_is_refused(provision_kits, tmp_path, create_scheduler):
    provision_kits(tmp_path, 3, "rounds = 300\nlocal_steps = 1")
    optimizers = []

    def run_worker(index):
        module, sgd, _ = create_program()
        optimizer = start_worker(tmp_path, index, module, sgd, create_scheduler(sgd, index))
        optimizers.append(optimizer)
        while optimizer.round < 45:
            optimizer.step()

    with ThreadPoolExecutor(3) as executor:
        futures = [executor.submit(run_worker, index) for index in range(3)]
    for optimizer in optimizers:
        optimizer.close()
    assert [future.result() for future in futures[:2]] == [None, None]
    with pytest.raises(InputError, match="same optimizer and scheduler arguments"):
        futures[2].result()


def test_prefetch_thread_around_iterate_batches_is_refused(provision_kits, tmp_path):
    provision_kits(tmp_path, 1, "rounds = 300")
    with start_worker(tmp_path, 0, *create_program()) as optimizer, ThreadPoolExecutor(1) as pool:
        batches = optimizer.iterate_batches(DataLoader(range(4)))
        pool.submit(next, batches).result()
        with pytest.raises(InputError, match="different threads"):
            optimizer.step()


@pytest.mark.parametrize("step_count", [2, 3])
def test_loop_that_ends_before_the_job_prints_a_warning(
    provision_kits, tmp_path, caplog, step_count
):
    provision_kits(tmp_path, 1, "rounds = 3\nlocal_steps = 1")
    with start_worker(tmp_path, 0, *create_program()) as optimizer:
        while optimizer.round < step_count:
            optimizer.step()
    optimizer.close()
    assert caplog.text.count("does not hold the final model") == (step_count < 3)


@pytest.mark.parametrize("logs_round", [False, True])
def test_fixed_iteration_count_is_refused_if_a_round_repeats(provision_kits, tmp_path, logs_round):
    provision_kits(tmp_path, 1, "rounds = 6\nlocal_steps = 1")

    def run_loop(factors):
        module, sgd, _ = create_program()
        with start_worker(tmp_path, 0, module, sgd) as optimizer:
            for factor in factors:
                assert not logs_round or optimizer.round < 6
                (factor * sum(item.sum() for item in module.parameters())).backward()
                optimizer.step()
            completed_counts.append(len(factors))
        return optimizer

    completed_counts = []
    with pytest.raises(InputError, match=r"fixed number of iterations.* only in round 5"):
        run_loop([1, 1, torch.inf, 1, 1, 1])
    assert completed_counts == [6] * logs_round
    assert run_loop([1]).is_finished


def test_list_of_batches_is_refused(provision_kits, tmp_path):
    provision_kits(tmp_path, 1, "rounds = 3")
    refusal = pytest.raises(InputError, match="expected DataLoader")
    with start_worker(tmp_path, 0, *create_program()) as optimizer, refusal:
        next(optimizer.iterate_batches([1, 2]))


def test_wrapped_optimizer_is_unscaled_once(provision_kits, tmp_path):
    provision_kits(tmp_path, 1, "rounds = 3\nlocal_steps = 1")
    (module, sgd, _), scaler = create_program(), torch.amp.GradScaler("cpu")
    with start_worker(tmp_path, 0, module, sgd) as optimizer:
        while not optimizer.is_finished:
            scaler.scale(module[0]).backward()
            scaler.unscale_(sgd)
            scaler.step(optimizer)
            scaler.update()
    assert module[0].item() == pytest.approx(-3)
