"""Runs a program of `programs.py` on real worker processes, with faults."""

import json
import multiprocessing
import os
import signal
import time
from dataclasses import replace
from multiprocessing.connection import wait

import msgspec
import torch

from gradmesh.errors import InputError
from gradmesh.protocol import decode_mask
from gradmesh.protocol.progress import replica as core_replica
from gradmesh.pytorch import MeshOptimizer
from gradmesh.training.pytorch.replica import Replica
from tests.pytorch import programs
from tests.pytorch.scripted_core import add_rounding_error

# A fork of this server imports nothing.
CONTEXT = multiprocessing.get_context("forkserver")
CONTEXT.set_forkserver_preload([__name__, "torch._dynamo"])
KILL_POSITION = 21
LIAR_INDEX, SLOW_INDEX = 1, 2


def record_contributors(path):
    def create_recorded_step(entry, item, *arguments):
        mask = decode_mask(entry.header.round_sum.contributors)
        with path.open("a") as file:
            print([item.update.position, mask], file=file)
        return create_step(entry, item, *arguments)

    create_step, core_replica._create_step = core_replica._create_step, create_recorded_step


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
        if is_killed and position == KILL_POSITION:
            os.kill(os.getpid(), signal.SIGKILL)
        time.sleep(0.03 * ("slow" in faults and index == SLOW_INDEX))
        return programs.create_batch(index, position)

    torch.set_num_threads(1)
    record_contributors(directory / f"steps-{index}")
    if "liar" in faults and index == LIAR_INDEX:
        falsify_reports()
    try:
        result = getattr(programs, table_name)[name].run(wrap_optimizer, read_batch)
    except InputError as error:
        result = str(error)
    torch.save(result, directory / f"result-{index}")


def run_processes(directory, worker_count, name, faults, table_name="PROGRAMS"):
    """Return each worker's result, and each round's contributors. Raise any worker's InputError."""

    def start_process(index, is_killed):
        arguments = directory, index, table_name, name, faults, is_killed
        (process := CONTEXT.Process(target=run_worker, args=arguments)).start()
        processes[process.sentinel] = index, process

    processes, results = {}, {}
    try:
        for index in range(worker_count):
            start_process(index, "restart_all" in faults)
        while processes:
            index, process = processes.pop(wait(processes)[0])
            process.join()
            if process.exitcode == -signal.SIGKILL:
                start_process(index, False)
                continue
            results[index] = torch.load(directory / f"result-{index}")
            if isinstance(results[index], str):
                raise InputError(results[index])
    finally:
        for _, process in processes.values():
            process.kill()
            process.join()
    paths = sorted(directory.glob("steps-*"), key=lambda path: path.stat().st_size)
    masks = dict(json.loads(line) for path in paths for line in path.read_text().splitlines())
    indexes = range(worker_count)
    return results, {key: [i for i in indexes if mask >> i & 1] for key, mask in masks.items()}
