"""What a program observes at its start, in unusual rounds and at its end."""

import gc
import json
import subprocess
import sys
import threading
import weakref
from concurrent.futures import ThreadPoolExecutor

import pytest
import torch
from torch import nn
from torch.nn.utils import prune
from torch.optim.lr_scheduler import MultiStepLR
from torch.utils.data import DataLoader

from gradmesh.api import stop_job
from gradmesh.client.status import get_job_status
from gradmesh.errors import GradmeshError, InputError
from gradmesh.protocol.progress.completion import Completion
from gradmesh.pytorch import MeshOptimizer
from gradmesh.pytorch.loop_driver import LoopDriver


def start_worker(directory, index, state_name="state"):
    model = nn.ParameterList([torch.zeros(1), torch.zeros(1)])
    sgd = torch.optim.SGD([model[0]], 1.0)
    paths = directory / f"kits/worker-{index}", directory / f"{state_name}-{index}"
    return model, MeshOptimizer(model, sgd, *paths, MultiStepLR(sgd, [10, 20]))


@pytest.mark.parametrize("state_name", ["state", "empty-state"])
def test_restart_gives_the_current_model_and_rates(provision_kits, tmp_path, state_name):
    provision_kits(tmp_path, 3, "rounds = 20000\nlocal_steps = 1")
    has_ended, barrier = threading.Event(), threading.Barrier(3, timeout=300)

    def take_step(model, optimizer):
        if len(optimizer.param_groups) == 1:
            optimizer.add_param_group({"params": [model[1]]})
        (model[0] + model[1]).neg().backward()
        optimizer.step()

    def run_worker(index, should_stop):
        model, optimizer = start_worker(tmp_path, index)
        optimizers.append(optimizer)
        with optimizer:
            barrier.wait()
            while not should_stop(optimizer):
                take_step(model, optimizer)
                rounds[index] = optimizer.round

    rounds, optimizers = [0] * 3, []
    with ThreadPoolExecutor(2) as executor:
        peers = [executor.submit(run_worker, i, lambda _: has_ended.is_set()) for i in (0, 1)]
        try:
            run_worker(2, lambda optimizer: optimizer.round >= 25)
            while (current_round := min(rounds[:2])) < rounds[2] + 10:
                assert not any(peer.done() for peer in peers)
                has_ended.wait(0.01)
            model, optimizer = start_worker(tmp_path, 2, state_name)
            with optimizer:
                # Two iterations see the program's own values, so that the loop can catch up.
                for _ in range(2):
                    take_step(model, optimizer)
                assert optimizer.round >= current_round and model[0].item() > 10
                take_step(model, optimizer)
                first_group, added_group = optimizer.param_groups
                assert added_group["lr"] == first_group["lr"]
        finally:
            has_ended.set()
            # The last peer would otherwise wait for a quorum in `step`.
            for optimizer in optimizers:
                optimizer.close()


def test_program_is_told_of_a_missing_worker(provision_kits, tmp_path):
    network = "[network]\nstart_timeout_seconds = 2\nlinger_seconds = 2"
    provision_kits(tmp_path, 3, f"rounds = 300\nlocal_steps = 1\n{network}")

    def run_worker(index):
        model, optimizer = start_worker(tmp_path, index)
        with optimizer:
            while not optimizer.is_finished and (index < 2 or optimizer.round < 20):
                (model[0] - 1).square().div(4).backward()
                optimizer.step()
        return optimizer

    with pytest.warns(RuntimeWarning, match=r"workers \[2\]"), ThreadPoolExecutor(3) as executor:
        first, *_ = executor.map(run_worker, range(3))
    assert first.missing_workers == (2,) and first.applied_weights[2] < 0.98


def test_program_continues_while_its_finished_worker_answers(provision_kits, tmp_path, monkeypatch):
    provision_kits(tmp_path, 1, "rounds = 3\nlocal_steps = 1")
    with monkeypatch.context() as patch:
        patch.setattr(Completion, "may_exit", lambda *_: False)
        model, optimizer = start_worker(tmp_path, 0)
        while not optimizer.is_finished:
            model[0].backward()
            optimizer.step()
        assert model[0].item() == -3
        assert get_job_status(tmp_path / "kits").workers[0].state == "finished"
    optimizer.close()


def test_forked_child_does_not_keep_the_port(provision_kits, tmp_path):
    provision_kits(tmp_path, 1, "rounds = 5")
    with start_worker(tmp_path, 0)[1]:
        loader = DataLoader(range(9), num_workers=1, multiprocessing_context="fork")
        next(batches := iter(loader))
    with start_worker(tmp_path, 0)[1] as optimizer:
        assert (optimizer.round, next(batches).item()) == (0, 1)


def test_scaled_gradient_outside_the_optimizer_is_ignored(provision_kits, tmp_path):
    provision_kits(tmp_path, 1, "rounds = 5\nlocal_steps = 1")
    (model, optimizer), scaler = start_worker(tmp_path, 0), torch.amp.GradScaler("cpu")
    with optimizer:
        while not optimizer.is_finished:
            scaler.scale(model[0] + model[1]).backward()
            scaler.step(optimizer)
            scaler.update()
    assert [parameter.item() for parameter in model] == [-5, 0]


def test_edit_before_the_loop_also_applies_with_an_empty_loader(provision_kits, tmp_path):
    provision_kits(tmp_path, 2, "rounds = 8\nlocal_steps = 1\n[network]\nreroute_rounds = 2")

    def run_worker(index):
        model, optimizer = start_worker(tmp_path, index)
        with optimizer:
            optimizer.param_groups[0]["lr"] = 0.5
            for _ in optimizer.iterate_batches(DataLoader(range(index))):
                model[0].backward()
                optimizer.step()
        return model[0].item()

    with ThreadPoolExecutor(2) as executor:
        assert list(executor.map(run_worker, range(2))) == [-4, -4]


def test_stopped_program_exits_with_0_and_without_a_final_model(provision_kits, tmp_path):
    provision_kits(tmp_path, 1, "rounds = 1000000000\nlocal_steps = 1")
    model = nn.ParameterList([torch.zeros(1)])
    sgd = torch.optim.SGD(model.parameters())
    optimizer = MeshOptimizer(model, sgd, tmp_path / "kits/worker-0", tmp_path / "state")
    with optimizer, ThreadPoolExecutor(1) as executor:
        executor.submit(stop_job, tmp_path / "kits/worker-0")
        with pytest.raises(SystemExit, match="stopped or removed") as caught:
            while not optimizer.is_finished:
                optimizer.step()
    assert caught.value.code == 0 and isinstance(caught.value, GradmeshError)
    assert not optimizer.is_finished


def test_sigterm_stops_the_worker_gracefully(provision_kits, tmp_path):
    provision_kits(tmp_path, 1, "rounds = 100")
    program = (
        "import signal, sys, torch; from gradmesh.pytorch import MeshOptimizer\n"
        "module = torch.nn.Linear(1, 1)\n"
        "MeshOptimizer(module, torch.optim.SGD(module.parameters()), *sys.argv[1:]).step()\n"
        "signal.raise_signal(signal.SIGTERM); sys.exit(1)"
    )
    paths = tmp_path / "kits/worker-0", tmp_path / "state"
    subprocess.run([sys.executable, "-c", program, *paths], check=True)
    assert json.loads((paths[1] / "events.jsonl").read_text().splitlines()[-1])["event"] == "exit"


def test_closed_optimizer_releases_its_module(provision_kits, tmp_path):
    provision_kits(tmp_path, 1, "rounds = 100")
    model, optimizer = start_worker(tmp_path, 0)
    optimizer.close()
    reference = weakref.ref(model)
    del model, optimizer
    gc.collect()
    assert reference() is None


def test_loop_that_pauses_beyond_the_job_gets_the_final_state(provision_kits, tmp_path):
    network = "[network]\nliveness_timeout_seconds = 1\nlinger_seconds = 600"
    provision_kits(tmp_path, 3, f"rounds = 40\nlocal_steps = 1\n{network}")
    has_ended = threading.Event()

    def run_worker(index):
        model = nn.ParameterList([torch.zeros(1)])
        adam = torch.optim.Adam(model.parameters())
        paths = tmp_path / f"kits/worker-{index}", tmp_path / f"state-{index}"
        with MeshOptimizer(model, adam, *paths) as optimizer:
            while not optimizer.is_finished:
                assert index or optimizer.round < 10 or has_ended.wait(300)
                model[0].backward()
                optimizer.step()
        has_ended.set()
        return model[0].item(), adam.state[model[0]]["step"].item()

    with pytest.warns(RuntimeWarning, match=r"workers \[0\]"), ThreadPoolExecutor(3) as executor:
        ((_, step_count),) = set(executor.map(run_worker, range(3)))
    assert step_count >= 40


def test_pruning_in_the_loop_is_refused(provision_kits, tmp_path):
    provision_kits(tmp_path, 1, "rounds = 10\nlocal_steps = 1")
    sgd = torch.optim.SGD((model := nn.Linear(4, 1)).parameters())
    with MeshOptimizer(model, sgd, tmp_path / "kits/worker-0", tmp_path / "state") as optimizer:
        prune.l1_unstructured(model, "weight", 0.25)
        with pytest.raises(InputError, match="replaced the parameter 'weight'"):
            optimizer.step()


def test_child_that_is_forked_during_a_stop_does_not_keep_the_port(
    provision_kits, tmp_path, monkeypatch
):
    provision_kits(tmp_path, 1, "rounds = 5")
    iterators, hold_port = [], LoopDriver._hold_port

    def hold_port_and_fork(driver):
        hold_port(driver)
        iterators.append(iter(DataLoader(range(9), num_workers=1, multiprocessing_context="fork")))

    monkeypatch.setattr(LoopDriver, "_hold_port", hold_port_and_fork)
    with start_worker(tmp_path, 0)[1]:
        stop_job(tmp_path / "kits/worker-0")
    with start_worker(tmp_path, 0)[1] as optimizer:
        assert (optimizer.round, next(iterators.pop()).item()) == (0, 0)


LOSES_LAST_WRITE = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="code after the loop may have made the write"
)


@pytest.mark.parametrize(
    "ending",
    [
        "is_finished",
        "break",
        "later_read",
        pytest.param("close", marks=LOSES_LAST_WRITE),
        pytest.param("later_release", marks=LOSES_LAST_WRITE),
    ],
)
def test_a_later_start_has_the_write_after_the_last_step(provision_kits, tmp_path, ending):
    network = "[network]\nliveness_timeout_seconds = 1\nlinger_seconds = 1"
    provision_kits(tmp_path, 1, f"rounds = 5\nlocal_steps = 1\n{network}")
    model, optimizer = start_worker(tmp_path, 0)
    with optimizer:
        iterators = [optimizer.iterate_batches(DataLoader(range(9)))]
        for _ in iterators.pop() if ending == "break" else iterators[0]:
            model[0].backward()
            optimizer.step()
            model[0].data.mul_(0.5)
            if ending != "is_finished" and optimizer.round == 5:
                break
        if ending == "later_release":
            iterators.clear()
        assert ending != "break" or optimizer.applied_weights
        assert ending != "later_read" or optimizer.is_finished
    later_model, optimizer = start_worker(tmp_path, 0)
    optimizer.close()
    assert model[0].item() == later_model[0].item() == -(1 - 0.5**5)
