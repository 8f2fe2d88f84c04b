"""Programs that would silently train on other rates or batches than they ask for."""

from concurrent.futures import ThreadPoolExecutor

import pytest
import torch
from torch import nn
from torch.utils.data import DataLoader

from gradmesh.errors import GradmeshError, InputError
from gradmesh.transport.handshake import RefusedError, check_hello
from tests.pytorch.test_training_scripts import start_worker


def create_program(rate=1.0, length=300):
    sgd = torch.optim.SGD(module := nn.ParameterList([torch.zeros(1)]), rate)
    return module, sgd, torch.optim.lr_scheduler.CosineAnnealingLR(sgd, length)


def test_handshake_refuses_a_scheduler_of_another_length(provision_kits, tmp_path, monkeypatch):
    provision_kits(tmp_path, 3, "rounds = 300")
    kits = []
    monkeypatch.setattr(
        "gradmesh.pytorch.round_loop.run_learner", lambda kit, *_, **__: kits.append(kit)
    )
    for index, arguments in enumerate([(1.0, 300), (torch.tensor(0.3), 300), (1.0, 315)]):
        with pytest.raises(GradmeshError, match="stopped"):
            start_worker(tmp_path, index, *create_program(*arguments))
    first, scaled, longer = (kit.manifest.create_hello() for kit in kits)
    check_hello(first, scaled)
    with pytest.raises(RefusedError, match="scheduler"):
        check_hello(first, longer)


def test_handshake_refuses_a_short_warmup_of_another_length(provision_kits, tmp_path, monkeypatch):
    provision_kits(tmp_path, 2, "rounds = 2000")
    kits = []
    monkeypatch.setattr(
        "gradmesh.pytorch.round_loop.run_learner", lambda kit, *_, **__: kits.append(kit)
    )
    for index, length in enumerate([15, 30]):
        module, sgd, _ = create_program()
        scheduler = torch.optim.lr_scheduler.LinearLR(sgd, total_iters=length)
        with pytest.raises(GradmeshError, match="stopped"):
            start_worker(tmp_path, index, module, sgd, scheduler)
    with pytest.raises(RefusedError, match="scheduler"):
        check_hello(*(kit.manifest.create_hello() for kit in kits))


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


def test_list_of_batches_is_refused(provision_kits, tmp_path):
    provision_kits(tmp_path, 1, "rounds = 3")
    refusal = pytest.raises(InputError, match="expected DataLoader")
    with start_worker(tmp_path, 0, *create_program()) as optimizer, refusal:
        next(optimizer.iterate_batches([1, 2]))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="GradScaler sees two optimizers")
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
