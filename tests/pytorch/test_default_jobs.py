"""With default settings, a slow worker's total is reused and the clip is active.

Each worker's gradient has a tag in a parameter of its own. So a step hook sees every worker's
weight and model version in the mean, and plain PyTorch repeats the steps without the job's log.
"""

import copy
import json
import subprocess
import sys
import time
from pathlib import Path

import pytest
import torch
from torch import nn
from torch.optim import SGD, Adam, SparseAdam

from gradmesh.pytorch import MeshOptimizer
from tests.pytorch.process_job import CONTEXT
from tests.pytorch.programs import Network, create_batch
from tests.pytorch.single_loop import SingleLoop
from tests.pytorch.test_simulated_jobs import run_job

WORKER_COUNT, ROUND_COUNT, SLOW_INDEX, TAG_SCALE = 20, 60, 3, 2.0**-8


def create_program():
    torch.manual_seed(0)
    module = Network(sparse=True)
    module.rare = nn.Parameter(torch.zeros(WORKER_COUNT, 2))
    dense = [*module.first.parameters(), *module.last.parameters()]
    return module, [Adam(dense, 0.01, eps=1e-4), SparseAdam([module.table.weight], 0.01, eps=1e-4)]


def compute_loss(module, index, version):
    inputs, keys, labels = create_batch(index, version)
    return (module(inputs, keys) - labels).square().mean()


def create_tagged_program(index, record_path):
    def record_tags(*_):
        with record_path.open("a") as file:
            print([module.rare.tolist(), module.rare.grad.tolist()], file=file)

    def run_body(_):
        version = int(optimizers[0].state[module.last.bias].get("step", 0))
        tag = TAG_SCALE * module.rare[index] @ torch.tensor([1, version / ROUND_COUNT])
        (compute_loss(module, index, version) + tag).backward()

    module, optimizers = create_program()
    optimizers.append(SGD([module.rare], 1.0))
    optimizers[-1].register_step_pre_hook(record_tags)
    return module, optimizers, run_body


def read_steps(directory, final_tags):
    """Return the worker, weight and model version of each term of each step of the final model."""
    lines = {line for path in directory.glob("tags-*") for line in path.read_text().splitlines()}
    records = [torch.tensor(json.loads(line)) for line in lines]
    parents, steps = {str((tags - mean).tolist()): (tags, mean) for tags, mean in records}, []
    while final_tags.any():
        final_tags, mean = parents[str(final_tags.tolist())]
        terms = [(index, *row) for index, row in enumerate((mean / TAG_SCALE).tolist()) if row[0]]
        steps.insert(
            0, [(i, weight, round(tag / weight * ROUND_COUNT)) for i, weight, tag in terms]
        )
    return steps


def train_plain_model(steps):
    (module, optimizers), versions = create_program(), []
    for terms in steps:
        versions.append(copy.deepcopy(module))
        parameters = [item for item in module.parameters() if item is not module.rare]
        gradients = [
            torch.autograd.grad(
                weight * compute_loss(versions[version], index, version),
                [
                    item
                    for item in versions[version].parameters()
                    if item.shape != module.rare.shape
                ],
            )
            for index, weight, version in terms
        ]
        for parameter, (first, *others) in zip(
            parameters, zip(*gradients, strict=True), strict=True
        ):
            parameter.grad = sum(others, first)
        for optimizer in optimizers:
            optimizer.step()
        module.zero_grad()
    return module


def assert_plain_result(module, directory):
    """Return the number of reused totals."""
    replayed = train_plain_model(steps := read_steps(directory, module.rare.detach()))
    for name in ("first", "last", "table"):
        actual, expected = (getattr(item, name).state_dict() for item in (module, replayed))
        torch.testing.assert_close(actual, expected, atol=1e-4, rtol=0)
    indexes = range(WORKER_COUNT)
    central = train_plain_model(
        [[(index, 1 / WORKER_COUNT, version) for index in indexes] for version in range(len(steps))]
    )
    actual, expected = (
        sum(
            compute_loss(item, index, 900 + batch).item() for index in indexes for batch in range(9)
        )
        for item in (module, central)
    )
    assert len(steps) >= ROUND_COUNT and actual == pytest.approx(expected, rel=0.02)
    return sum(version < step for step, terms in enumerate(steps) for *_, version in terms)


def test_simulated_job_with_reused_totals_has_pytorchs_result(tmp_path):
    def create_learner(index):
        program = create_tagged_program(index, tmp_path / f"tags-{index}")
        modules[index] = program[0]
        return SingleLoop(*program)

    modules, fault = {}, {"kind": "slow", "speed": 0.25, "workers": [SLOW_INDEX]}
    run_job(create_learner, WORKER_COUNT, ROUND_COUNT, [fault])
    assert assert_plain_result(modules[0], tmp_path) >= 10


def test_job_on_processes_has_pytorchs_result(provision_kits, tmp_path):
    provision_kits(tmp_path, WORKER_COUNT, f"rounds = {ROUND_COUNT}\nlocal_steps = 1")
    command = [sys.executable, "-m", "tests.pytorch.test_default_jobs", tmp_path]
    subprocess.run(command, cwd=Path(__file__).parents[2], check=True)
    module, _ = create_program()
    module.load_state_dict(torch.load(tmp_path / "result-0"))
    print("reused totals:", assert_plain_result(module, tmp_path))


def run_worker(directory, index):
    module, optimizers, run_body = create_tagged_program(index, directory / f"tags-{index}")
    paths = directory / f"kits/worker-{index}", directory / f"state-{index}"
    with MeshOptimizer(module, optimizers, *paths) as optimizer:
        while not optimizer.is_finished:
            time.sleep(0.25 * (index == SLOW_INDEX))
            run_body(optimizer.round)
            optimizer.step()
    torch.save(module.state_dict(), directory / f"result-{index}")


if __name__ == "__main__":
    torch.set_num_threads(1)
    processes = [
        CONTEXT.Process(target=run_worker, args=(Path(sys.argv[1]), index))
        for index in range(WORKER_COUNT)
    ]
    for process in processes:
        process.start()
    for process in processes:
        process.join()
    sys.exit(any(process.exitcode for process in processes))
