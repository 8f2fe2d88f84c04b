"""The job's result has a loop's whole code after the last `step`, whatever a worker suffers."""

import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress
from itertools import islice

import pytest
import torch
from safetensors.torch import load_file
from torch import nn
from torch.utils.data import DataLoader

import gradmesh
from gradmesh.errors import InputError
from gradmesh.pytorch import MeshOptimizer
from tests.pytorch.single_loop import SingleLoop
from tests.workspace import wait_until

# A checkpoint lies between the two writes.
LAST_ROUND = 100
KEYS = f"rounds = {LAST_ROUND}\nlocal_steps = 1\n[network]\nlinger_seconds = 2"
# Each step subtracts 1, and round 3 and the last one then halve the value.
PLAIN_RESULT = (-3 / 2 - (LAST_ROUND - 3)) / 2


def run_loop(directory, index, run_last_code=lambda _: None, row_count=9, form="inline"):
    model = nn.ParameterList([torch.zeros(1)])
    paths = directory / f"kits/worker-{index}", directory / f"state-{index}"
    optimizer = MeshOptimizer(model, torch.optim.SGD(model.parameters(), 1.0), *paths)

    def create_batches():
        if form == "while":
            return iter(lambda: optimizer.is_finished, True)
        batches = optimizer.iterate_batches(DataLoader(range(row_count)))
        return (batch for batch in batches) if form == "wrapped" else batches

    try:
        for _ in create_batches():
            model[0].backward()
            optimizer.step()
            if optimizer.round == LAST_ROUND:
                run_last_code(model[0].data)
            if optimizer.round in (3, LAST_ROUND):
                model[0].data.mul_(0.5)
    finally:
        optimizer.close()
    return model[0].item()


def raise_error(_):
    raise OSError


@pytest.mark.parametrize("form", ["inline", "wrapped", "while"])
def test_a_restart_completes_the_last_code_after_an_exception(provision_kits, tmp_path, form):
    provision_kits(tmp_path, 1, KEYS)
    with pytest.raises(OSError):
        run_loop(tmp_path, 0, raise_error, form=form)
    assert [run_loop(tmp_path, 0, form=form) for _ in range(2)] == [PLAIN_RESULT] * 2


@pytest.mark.parametrize("fault", ["raise_signal(SIGKILL)", "raise_signal(SIGTERM)", "1 / 0"])
def test_a_restart_completes_the_last_code_of_an_ended_process(provision_kits, tmp_path, fault):
    provision_kits(tmp_path, 1, KEYS)
    program = f"""
import sys, torch
from signal import *
from gradmesh.pytorch import MeshOptimizer
model = torch.nn.ParameterList([torch.zeros(1)])
optimizer = MeshOptimizer(model, torch.optim.SGD(model.parameters(), 1.0), *sys.argv[1:])
while not optimizer.is_finished:
    model[0].backward()
    optimizer.step()
    optimizer.round == {LAST_ROUND} and {fault}
    optimizer.round == 3 and model[0].data.mul_(0.5)
"""
    paths = tmp_path / "kits/worker-0", tmp_path / "state-0"
    subprocess.run([sys.executable, "-c", program, *paths], check=False, capture_output=True)
    assert run_loop(tmp_path, 0) == PLAIN_RESULT


def test_a_loop_ends_if_it_calls_step_in_an_exception_handler(provision_kits, tmp_path):
    provision_kits(tmp_path, 1, "rounds = 5\nlocal_steps = 1\n[network]\nlinger_seconds = 2")
    model = nn.ParameterList([torch.zeros(1)])
    paths = tmp_path / "kits/worker-0", tmp_path / "state"
    with MeshOptimizer(model, torch.optim.SGD(model.parameters(), 1.0), *paths) as optimizer:
        for _ in islice(optimizer.iterate_batches(DataLoader(range(9))), 20):
            try:
                raise MemoryError
            except MemoryError:
                model[0].backward()
                optimizer.step()
            model[0].data.mul_(0.5)
    assert optimizer.is_finished and model[0].item() == -(1 - 0.5**5)


@pytest.mark.parametrize("ending", ["return", "close", "with", "assignment"])
def test_code_after_the_loop_changes_only_its_own_module(provision_kits, tmp_path, caplog, ending):
    provision_kits(tmp_path, 1, KEYS)
    model = nn.ParameterList([torch.zeros(1)])
    paths = tmp_path / "kits/worker-0", tmp_path / "state"
    optimizer = MeshOptimizer(model, torch.optim.SGD(model.parameters(), 1.0), *paths)

    def train_and_calibrate():
        batches = optimizer.iterate_batches(DataLoader(range(9)))
        for _ in islice(batches, LAST_ROUND):
            model[0].backward()
            optimizer.step()
            model[0].detach().clamp_(max=0)
        model.half()[0].data.add_(7)
        if ending == "assignment":
            batches = None
        return None if ending == "return" else batches

    with optimizer if ending == "with" else closing(optimizer):
        _batches = train_and_calibrate()

    assert model[0].item() == 7 - LAST_ROUND and "lacks the program's writes" in caplog.text
    assert gradmesh.export_model(paths[1], path := tmp_path / "model.safetensors").is_finished
    assert load_file(path)["0"] == -LAST_ROUND


@pytest.mark.parametrize("ending", ["break", "return", "islice", "generator"])
def test_a_for_statement_that_releases_the_iterator_keeps_the_last_write(
    provision_kits, tmp_path, ending
):
    provision_kits(tmp_path, 1, "rounds = 5\nlocal_steps = 1\n[network]\nlinger_seconds = 2")
    model = nn.ParameterList([torch.zeros(1)])
    paths = tmp_path / "kits/worker-0", tmp_path / "state"
    optimizer = MeshOptimizer(model, torch.optim.SGD(model.parameters(), 1.0), *paths)
    loader = DataLoader(range(9))

    def run_body():
        model[0].backward()
        optimizer.step()
        model[0].data.mul_(0.5)
        return optimizer.round == 5 and ending != "islice"

    def run_function():
        for _ in islice(optimizer.iterate_batches(loader), 5):
            if (is_last := run_body()) and ending == "return":
                return
            if is_last:
                break

    def iterate_rounds():
        for _ in optimizer.iterate_batches(loader):
            if run_body():
                break
            yield

    with optimizer:
        list(iterate_rounds()) if ending == "generator" else run_function()

    gradmesh.export_model(paths[1], path := tmp_path / "model.safetensors")
    assert load_file(path)["0"] == -(1 - 0.5**5)


@pytest.mark.parametrize("counting_index", [0, 1])
def test_a_worker_accepts_the_result_of_one_that_has_left_before_its_last_write(
    provision_kits, tmp_path, caplog, counting_index
):
    """As after a restart, only one of the workers has an iteration to spare."""
    provision_kits(tmp_path, 2, KEYS)

    def run_worker(index):
        model = nn.ParameterList([torch.zeros(1)])
        paths = tmp_path / f"kits/worker-{index}", tmp_path / f"state-{index}"
        with MeshOptimizer(model, torch.optim.SGD(model.parameters(), 1.0), *paths) as optimizer:
            batches = optimizer.iterate_batches(DataLoader(range(9)))
            for _ in islice(batches, LAST_ROUND + (index != counting_index)):
                model[0].backward()
                optimizer.step()
                model[0].data.clamp_(min=-5)
        gradmesh.export_model(paths[1], path := tmp_path / f"{index}.safetensors")
        assert model[0].item() == -5
        return load_file(path)["0"].item()

    with ThreadPoolExecutor(2) as executor:
        (exported,) = set(executor.map(run_worker, range(2)))
    assert (exported, caplog.text.count("lacks the program's writes")) in ((-5, 0), (-6, 2))


def test_a_worker_with_an_empty_loader_takes_the_last_write(provision_kits, tmp_path):
    provision_kits(tmp_path, 2, KEYS)

    def run_worker(index):
        return run_loop(tmp_path, index, row_count=9 * index)

    with ThreadPoolExecutor(2) as executor:
        assert list(executor.map(run_worker, range(2))) == [PLAIN_RESULT] * 2


def test_last_writes_that_differ_between_workers_are_refused(provision_kits, tmp_path):
    provision_kits(tmp_path, 2, KEYS)
    with ThreadPoolExecutor(2) as executor:
        futures = [
            executor.submit(run_loop, tmp_path, i, lambda x, i=i: x.add_(9 * i)) for i in (0, 1)
        ]
        with pytest.raises(InputError, match=f"differs from the job's in round {LAST_ROUND}"):
            futures[1].result()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="one worker's state is certified")
def test_last_writes_that_differ_are_refused_at_every_worker(provision_kits, tmp_path):
    provision_kits(tmp_path, 2, KEYS)
    with ThreadPoolExecutor(2) as executor:
        futures = [
            executor.submit(run_loop, tmp_path, i, lambda x, i=i: x.add_(9 * i + 1)) for i in (0, 1)
        ]
    assert all(isinstance(future.exception(), InputError) for future in futures)


@pytest.mark.parametrize("mode", ['mode = "continuous"', "rounds = 100_000_000"])
def test_a_running_export_has_the_write_after_each_step(provision_kits, workspace, mode):
    provision_kits(workspace.path, 1, f"{mode}\nlocal_steps = 1\n[network]\nlinger_seconds = 2")
    is_cancelled = threading.Event()

    def run_worker():
        model = nn.ParameterDict({"weight": torch.ones(2)})
        sgd = torch.optim.SGD(model.parameters(), 1.0)
        with MeshOptimizer(model, sgd, "kits/worker-0", "state-0") as optimizer:
            while not is_cancelled.is_set():
                model["weight"].sum().backward()
                optimizer.step()
                model["weight"].data[0] = 0

    def export_model():
        with suppress(gradmesh.GradmeshError):
            return gradmesh.export_model("state-0", "model.safetensors").position > 50

    with ThreadPoolExecutor(1) as executor:
        executor.submit(run_worker)
        try:
            wait_until(export_model, "a checkpoint")
        finally:
            is_cancelled.set()
    masked, trained = load_file("model.safetensors")["weight"]
    assert masked == 0 and trained < -30


def test_a_first_write_after_the_last_step_is_reported(provision_kits, tmp_path):
    provision_kits(tmp_path, 1, KEYS)
    model = nn.ParameterList([torch.zeros(1)])
    paths = tmp_path / "kits/worker-0", tmp_path / "state"
    optimizer = MeshOptimizer(model, torch.optim.SGD(model.parameters(), 1.0), *paths)
    with optimizer, pytest.warns(RuntimeWarning, match=r"first write .* follows the job's last"):
        for _ in optimizer.iterate_batches(DataLoader(range(9))):
            model[0].backward()
            optimizer.step()
            if optimizer.round == LAST_ROUND:
                model[0].data.mul_(0.5)
    assert model[0].item() == -LAST_ROUND / 2


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the job has ended before it")
def test_a_first_write_after_the_last_step_is_exported(provision_kits, tmp_path):
    test_a_first_write_after_the_last_step_is_reported(provision_kits, tmp_path)
    gradmesh.export_model(tmp_path / "state", path := tmp_path / "model.safetensors")
    assert load_file(path)["0"] == -LAST_ROUND / 2


@pytest.mark.parametrize("form", ["iterator", "break", "while"])
def test_a_write_after_a_read_of_is_finished_is_reported(provision_kits, tmp_path, form):
    provision_kits(tmp_path, 1, KEYS)
    model = nn.ParameterList([torch.zeros(1)])
    paths = tmp_path / "kits/worker-0", tmp_path / "state"
    optimizer = MeshOptimizer(model, torch.optim.SGD(model.parameters(), 1.0), *paths)

    def create_batches():
        if form == "while":
            return iter(lambda: optimizer.is_finished, True)
        return optimizer.iterate_batches(DataLoader(range(9)))

    with optimizer, pytest.warns(RuntimeWarning, match="before it reads that"):
        for _ in create_batches():
            model[0].backward()
            optimizer.step()
            is_finished = optimizer.is_finished
            model[0].data.clamp_(min=-5)
            if is_finished and form == "break":
                break
    assert model[0].item() == -5


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="that read waits for the job's end")
def test_a_write_after_a_read_of_is_finished_is_exported(provision_kits, tmp_path):
    test_a_write_after_a_read_of_is_finished_is_reported(provision_kits, tmp_path, "iterator")
    gradmesh.export_model(tmp_path / "state", path := tmp_path / "model.safetensors")
    assert load_file(path)["0"] == -5


def test_the_last_write_of_a_loop_that_never_reads_is_finished_is_reported(
    provision_kits, tmp_path
):
    provision_kits(tmp_path, 1, KEYS)
    model = nn.ParameterList([torch.zeros(1)])
    paths = tmp_path / "kits/worker-0", tmp_path / "state"
    optimizer = MeshOptimizer(model, torch.optim.SGD(model.parameters(), 1.0), *paths)
    for _ in range(LAST_ROUND):
        model[0].backward()
        optimizer.step()
        model[0].data.clamp_(min=-5)
    with pytest.warns(RuntimeWarning, match="must run until is_finished"):
        optimizer.close()
    assert model[0].item() == -5


def run_buffer_loop(provision_kits, directory, has_clamp):
    """With two minibatches in a round, the buffer changes in round 0, and so takes the mean."""
    provision_kits(directory, 1, "rounds = 5\nlocal_steps = 2\n[network]\nlinger_seconds = 2")
    model = nn.ParameterDict({"weight": torch.ones(1)})
    model.register_buffer("target", torch.zeros(1))
    paths = directory / "kits/worker-0", directory / "state"
    with MeshOptimizer(model, torch.optim.SGD(model.parameters(), 1.0), *paths) as optimizer:
        for _ in optimizer.iterate_batches(DataLoader(range(9))):
            model.weight.backward()
            optimizer.step()
            if has_clamp:
                model.weight.detach().clamp_(max=1)
            model.target.copy_(model.weight.data)


@pytest.mark.parametrize("has_clamp", [False, True])
def test_the_last_write_to_an_averaged_buffer_is_reported(
    provision_kits, tmp_path, caplog, has_clamp
):
    run_buffer_loop(provision_kits, tmp_path, has_clamp)
    assert caplog.text.count("lacks the change of the buffers ['target']") == 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no step averages that change")
def test_the_last_write_to_an_averaged_buffer_is_exported(provision_kits, tmp_path):
    run_buffer_loop(provision_kits, tmp_path, has_clamp=False)
    gradmesh.export_model(tmp_path / "state", path := tmp_path / "model.safetensors")
    assert load_file(path)["target"] == -4


class FinalWriteProgram:
    """Clamps a weight after each step, and doubles `target` after the last one."""

    def __init__(self, target, has_flag, state=None):
        self.module = nn.ParameterDict({"clamped": torch.ones(1), "weight": torch.ones(1)})
        self.module["frozen"] = nn.Parameter(torch.ones(1), requires_grad=False)
        self.module.register_buffer("scale", torch.ones(1))
        self.target, self.has_flag, self.is_done = getattr(self.module, target), has_flag, False
        sgd = torch.optim.SGD([self.module.clamped, self.module.weight], 1.0)
        self.loop = SingleLoop(self.module, sgd, self.run_body, round_count=8)
        self.loop.load_state(state)

    def run_body(self, position):
        self.module.clamped.detach().clamp_(min=0)
        if position == 8 and not self.is_done:
            self.target.data.mul_(2)
            self.is_done = self.has_flag
        self.module.clamped.grad, self.module.weight.grad = torch.ones(1), -torch.ones(1)


@pytest.mark.parametrize("restarts", [False, True])
@pytest.mark.parametrize("has_flag", [False, True])
@pytest.mark.parametrize("target", ["frozen", "scale", "weight"])
def test_an_extension_moves_the_last_write_to_the_new_end(target, has_flag, restarts):
    program = FinalWriteProgram(target, has_flag)
    *_, state = map(program.loop.run_round, range(8))
    program = FinalWriteProgram(target, has_flag, state) if restarts else program
    *_, state = map(program.loop.run_round, range(4, 7))
    if (target, has_flag, restarts) == ("weight", True, False):
        with pytest.raises(InputError, match="does not write 'weight' again; run the program"):
            program.loop.run_round(7)
        program = FinalWriteProgram(target, has_flag, state)

    program.loop.run_round(7)

    expected = {"clamped": 0, "weight": 13, "frozen": 1, "scale": 1}
    expected[target] *= 2
    assert {name: item.item() for name, item in program.module.state_dict().items()} == expected
