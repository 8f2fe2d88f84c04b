"""Runs a program of `programs.py` on real worker processes, with faults."""

import json
import multiprocessing
import os
import signal
import subprocess
import sys
import time
from dataclasses import replace
from multiprocessing.connection import wait
from pathlib import Path

import msgspec
import torch
import torch._dynamo

from gradmesh.errors import InputError
from gradmesh.protocol import decode_mask
from gradmesh.protocol.progress import replica as core_replica
from gradmesh.provisioning.manifest import Manifest
from gradmesh.pytorch import MeshOptimizer
from gradmesh.training.pytorch.replica import Replica
from tests.pytorch import programs
from tests.pytorch.scripted_core import add_rounding_error

CONTEXT = multiprocessing.get_context("fork")
KILL_POSITION, EARLY_KILL_POSITION = 21, 5
LIAR_INDEX, SLOW_INDEX = 1, 2


def record_contributors(path):
    def create_recorded_step(entry, item, *arguments):
        mask = decode_mask(entry.header.round_sum.contributors)
        with path.open("a") as file:
            print([item.update.position, mask], file=file)
        return create_step(entry, item, *arguments)

    create_step, core_replica._create_step = core_replica._create_step, create_recorded_step


def forbid_stale_totals():
    """A busy machine causes some. test_default_jobs.py has a reference that follows them."""

    def create_strict_settings(manifest):
        return msgspec.structs.replace(create_settings(manifest), max_total_age=0)

    create_settings = Manifest.create_protocol_settings
    Manifest.create_protocol_settings = create_strict_settings


def falsify_reports():
    def create_false_gradient(*arguments, **options):
        gradient = create_gradient(*arguments, **options)
        values = (1e3,) * len(gradient.hyperparameters.values)
        return replace(
            gradient,
            hyperparameters=msgspec.structs.replace(gradient.hyperparameters, values=values),
        )

    def save_false_state(replica):
        state = save_state(replica)
        return replace(state, parameters=state.parameters * (1 + 2**-20))

    create_gradient, Replica.create_gradient = Replica.create_gradient, create_false_gradient
    save_state, Replica.save_state = Replica.save_state, save_false_state


def run_worker(directory, index, table_name, name, faults, is_killed):
    def wrap_optimizer(module, **options):
        if "mixed" in faults and index % 3 == SLOW_INDEX:
            add_rounding_error(module, options["optimizer"])
        kit, state_directory = directory / f"kits/worker-{index}", directory / f"state-{index}"
        return MeshOptimizer(module, kit=kit, state_directory=state_directory, **options)

    def read_batch(position):
        if is_killed and position == (EARLY_KILL_POSITION if "early" in faults else KILL_POSITION):
            os.kill(os.getpid(), signal.SIGKILL)
        time.sleep(0.03 * ("slow" in faults and index == SLOW_INDEX))
        return programs.create_batch(index, position)

    torch.set_num_threads(1)
    record_contributors(directory / f"steps-{index}")
    if "liar" in faults:
        forbid_stale_totals()
        if index == LIAR_INDEX:
            falsify_reports()
    try:
        result = getattr(programs, table_name)[name].run(wrap_optimizer, read_batch)
    except InputError as error:
        result = str(error)
    torch.save(result, path := directory / f"partial-{index}")
    path.rename(directory / f"result-{index}")
    sys.exit(isinstance(result, str))


def run_processes(directory, worker_count, name, faults, table_name="PROGRAMS"):
    """Return each worker's result, and each round's contributors. Raise any worker's InputError."""
    arguments = json.dumps([worker_count, name, list(faults), table_name])
    command = [sys.executable, "-m", __name__, directory, arguments]
    subprocess.run(command, cwd=Path(__file__).parents[2], check=True)
    results = [torch.load(path) for path in directory.glob("result-*")]
    for message in (result for result in results if isinstance(result, str)):
        raise InputError(message)
    assert len(results) == worker_count
    paths = sorted(directory.glob("steps-*"), key=lambda path: path.stat().st_size)
    masks = dict(json.loads(line) for path in paths for line in path.read_text().splitlines())
    indexes = range(worker_count)
    return results, {key: [i for i in indexes if mask >> i & 1] for key, mask in masks.items()}


def fork_workers(directory, worker_count, name, faults, table_name):
    def start_process(index, is_killed):
        arguments = directory, index, table_name, name, faults, is_killed
        (process := CONTEXT.Process(target=run_worker, args=arguments)).start()
        processes[process.sentinel] = index, process

    processes = {}
    try:
        for index in range(worker_count):
            start_process(index, "restart_all" in faults)
        while processes:
            index, process = processes.pop(wait(processes)[0])
            process.join()
            if process.exitcode == -signal.SIGKILL:
                start_process(index, False)
            elif process.exitcode:
                break
    finally:
        for _, process in processes.values():
            process.kill()
            process.join()


if __name__ == "__main__":
    fork_workers(Path(sys.argv[1]), *json.loads(sys.argv[2]))
