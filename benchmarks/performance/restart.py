"""Writes, memory and restart time of a worker with the reference model of benchmarks/peers.

Three `gradmesh worker` processes run the default optimizer. Their gradients are random, and have as
many table rows together as those of 48 workers. Worker 0, or each, is killed and started again.
"""

import argparse
import json
import socket
import statistics
import subprocess
import tempfile
import time
from contextlib import ExitStack, suppress
from itertools import pairwise
from pathlib import Path

import numpy as np
import torch  # noqa: F401  The reference worker imports it too.

import gradmesh
from benchmarks.local_runs import COMMAND, sum_field
from benchmarks.performance.instrumented_run import create_job
from gradmesh.client.cluster import open_cluster
from gradmesh.client.queries import query_all_workers
from gradmesh.optimizers import Optimizer
from gradmesh.protocol import Gradient, TableRows
from gradmesh.training.layout import ParameterLayout, TensorSpec
from gradmesh.worker.query_handler import Query

WORKER_COUNT = 3
TABLE_SHAPE = (2_400_000, 16)
LAYER_SIZES = (168, 1024, 1024, 256, 1)
# The sum then has 23% of the rows.
PUSHED_ROW_COUNT = 200_000
GRADIENT_SECONDS = 0.1
TIMEOUT_SECONDS = 600


class RandomLearner(Optimizer):
    def compute_gradient(self, task):
        deadline, generator = time.monotonic() + GRADIENT_SECONDS, np.random.default_rng()
        indexes = np.flatnonzero(
            generator.random(TABLE_SHAPE[0], np.float32) < PUSHED_ROW_COUNT / TABLE_SHAPE[0]
        )
        dense_size = len(self.get_parameters()) - np.prod(TABLE_SHAPE)
        values, rows = (
            generator.random(shape, np.float32) - 0.5
            for shape in (dense_size, (len(indexes), TABLE_SHAPE[1]))
        )
        time.sleep(max(0, deadline - time.monotonic()))
        tables = [TableRows(indexes, rows)]
        return Gradient(values, 1.0, task.step_index + task.step_count, tables=tables)


class RandomTrainer:
    def __init__(self, config, encoding):
        layers = [TensorSpec(f"layer{i}", shape) for i, shape in enumerate(pairwise(LAYER_SIZES))]
        self.layout = ParameterLayout([TensorSpec("table", TABLE_SHAPE), *layers], ["table"])

    def create_parameters(self, seed):
        return np.full(self.layout.parameter_count, 0.01, np.float32)

    def create_learner(self, batch_source, objective_weight, config, has_sparse_tables):
        return RandomLearner(self.layout, config, self.create_parameters(config.seed), ["table"])

    def compute_gradient(self, parameters, batch):
        return 1.0, np.zeros_like(parameters)

    def predict(self, parameters, batch):
        return np.full(len(batch.labels), 0.5)


def provision_kits(directory):
    with ExitStack() as stack:
        servers = (socket.create_server(("127.0.0.1", 0)) for _ in range(WORKER_COUNT))
        ports = [stack.enter_context(server).getsockname()[1] for server in servers]
    addresses = json.dumps([f"127.0.0.1:{port}" for port in ports])
    tables = (
        f'[model]\nfactory = "{__spec__.name}:RandomTrainer"\n[training]\nrounds = 1000000\n'
        f'[[sites]]\nname = "local"\nworkers = {WORKER_COUNT}\naddresses = {addresses}\n'
    )
    gradmesh.provision_job(create_job(directory, WORKER_COUNT, tables), directory / "kits")


def start_worker(directory, index):
    shard_path = sorted((directory / "shards").iterdir())[index]
    options = ("--data", shard_path, "--state-directory", directory / f"state-{index}")
    arguments = [*COMMAND, "worker", directory / f"kits/worker-{index}", *options]
    return subprocess.Popen(arguments, stderr=subprocess.DEVNULL)


def wait_for_status(directory, is_expected):
    cluster = open_cluster(directory / "kits")
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while time.monotonic() < deadline:
        with suppress(IndexError):
            result = query_all_workers(cluster.kit, {1: cluster.get_addresses()[1]}, Query())
            if is_expected(status := result.answers[0].status):
                return status
        time.sleep(0.2)
    raise TimeoutError(f"the job has not reached the expected status in {TIMEOUT_SECONDS} s")


def wait_for_round(directory, round_number):
    return wait_for_status(directory, lambda status: (status.round or 0) >= round_number)


def measure_restart(directory, workers, killed_count):
    """Return the seconds until an entry has a new total of worker 0."""
    for worker in workers[:killed_count]:
        worker.kill()
    for worker in workers[:killed_count]:
        worker.wait()
    started_at = time.monotonic()
    workers[:killed_count] = [start_worker(directory, index) for index in range(killed_count)]
    # The log may still get the last total of the killed process.
    count = wait_for_status(directory, bool).members[0].commit_index + 1
    wait_for_status(directory, lambda status: status.members[0].commit_index > count)
    return time.monotonic() - started_at


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rounds", type=int, default=150, help="before the first kill")
    parser.add_argument("--restarts", type=int, default=4)
    parser.add_argument("--rounds-between", type=int, default=15)
    parser.add_argument("--all", action="store_true", help="kill all workers at once")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as name:
        provision_kits(directory := Path(name))
        workers = [start_worker(directory, index) for index in range(WORKER_COUNT)]
        try:
            samples = []
            for round_number in (5, arguments.rounds):
                status = wait_for_round(directory, round_number)
                sizes = [sum_field([worker.pid], "io", "write_bytes") for worker in workers]
                samples.append(np.array([status.round, time.monotonic(), *sizes]))
            round_count, seconds, *sizes = samples[1] - samples[0]
            print(f"a round: {seconds / round_count:.2f} s")
            print(f"written: {statistics.fmean(sizes) / round_count / 1e6:.1f} MB a round")
            peaks = [sum_field([worker.pid], "status", "VmHWM") for worker in workers]
            for _ in range(arguments.restarts):
                status = wait_for_round(directory, status.round + arguments.rounds_between)
                entry_count = status.audit.snapshot_index - status.checkpoints[-1].index
                seconds = measure_restart(directory, workers, WORKER_COUNT if arguments.all else 1)
                print(f"restart {entry_count} entries after a checkpoint: {seconds:.1f} s")
                peaks.append(sum_field([workers[0].pid], "status", "VmHWM"))
                status = wait_for_status(directory, bool)
            print(f"checkpoint: {status.checkpoints[-1].size / 1e6:.0f} MB")
            print(f"peak resident: {max(peaks) / 2**20:.2f} GiB")
        finally:
            for worker in workers:
                worker.kill()
                worker.wait()


if __name__ == "__main__":
    main()
