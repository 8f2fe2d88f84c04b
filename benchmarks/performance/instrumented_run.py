"""Runs real worker processes whose drivers record when they compute and what they move."""

import json
import os
import resource
import socket
import time
from collections import defaultdict
from contextlib import closing
from pathlib import Path

import numpy as np

from gradmesh.client.run_directory import RunDirectory
from gradmesh.data.synthetic import generate_dataset
from gradmesh.launcher.launcher import FaultInjector, Launcher, LaunchListener
from gradmesh.launcher.processes import WorkerProcesses
from gradmesh.launcher.run_setup import open_run
from gradmesh.storage.disk import DirectoryDisk
from gradmesh.training.layout import ParameterLayout, TensorSpec
from gradmesh.transport.connection import Connection
from gradmesh.transport.endpoint import Endpoint
from gradmesh.worker.driver import WorkerDriver
from gradmesh.worker.observer import Observer

SO_MAX_PACING_RATE = 47
SLOW_SPEED = 1 / 3


class VectorTrainer:
    """A model of `hidden_sizes[0]` parameters whose minibatches sleep instead of computing."""

    step_seconds = 0.0

    def __init__(self, config, encoding):
        self.layout = ParameterLayout([TensorSpec("values", config.hidden_sizes)])
        self._generator = np.random.default_rng()

    def create_parameters(self, seed):
        return np.random.default_rng(seed).standard_normal(self.layout.parameter_count, np.float32)

    def compute_gradient(self, parameters, batch):
        deadline = time.monotonic() + self.step_seconds
        pattern = 1e-3 * self._generator.standard_normal(1009, np.float32)
        gradient = np.tile(pattern, len(parameters) // len(pattern) + 1)[: len(parameters)]
        if self.step_seconds:
            time.sleep(max(0, deadline - time.monotonic()))
        return 1.0, gradient

    def predict(self, parameters, batch):
        return np.full(len(batch.labels), 0.5)


class Probe(Observer):
    """Appends a line to a file after each `period` rounds. Times are on the monotonic clock."""

    def __init__(self, path, period, speed):
        self._path, self._period, self._speed = path, period, speed
        self._totals = defaultdict(float)

    def count_bytes(self, key, function):
        """Wrap `function`, whose first argument is data that leaves the process."""

        def count_and_call(data, *arguments):
            self._totals[key] += len(data)
            return function(data, *arguments)

        return count_and_call

    def count_written_bytes(self, byte_count):
        self._totals["written_bytes"] += byte_count

    def run_computation(self, action):
        totals, started_at, started_cpu = self._totals, time.monotonic(), time.thread_time()
        result = action.run()
        if action.step_count and self._speed < 1:
            time.sleep((time.monotonic() - started_at) * (1 / self._speed - 1))
        kind = "gradients" if action.step_count else action.queue
        totals[f"{kind}_seconds"] += time.monotonic() - started_at
        totals[f"{kind}_cpu_seconds"] += time.thread_time() - started_cpu
        return result

    def record_round(self, round_count, step_count):
        totals = self._totals
        if round_count >= totals["round_count"] + self._period:
            usage = resource.getrusage(resource.RUSAGE_SELF)
            totals.update(round_count=round_count, step_count=step_count)
            totals.update(time=time.monotonic(), pid=os.getpid())
            totals.update(peak_bytes=usage.ru_maxrss * 1024, cpu_seconds=time.process_time())
            with self._path.open("a") as file:
                print(json.dumps(totals), file=file)


def create_driver_type(link_mbit):
    """The kernel paces each connection to half of `link_mbit`: a push and a pull share a link."""

    class PacedConnection(Connection):
        def connection_made(self, transport):
            if link_mbit:
                option = (socket.SOL_SOCKET, SO_MAX_PACING_RATE, int(link_mbit * 1e6 / 16))
                transport.get_extra_info("socket").setsockopt(*option)
            super().connection_made(transport)

    class ProbedDriver(WorkerDriver):
        def __init__(self, components):
            probe = components.observer
            write_file = DirectoryDisk.write

            def count_and_write(disk, name, offset, *chunks):
                probe.count_written_bytes(sum(map(len, chunks)))
                write_file(disk, name, offset, *chunks)

            DirectoryDisk.write = count_and_write
            super().__init__(components)
            self.run_computation = probe.run_computation

        def create_endpoint(self):
            count_bytes = self.components.observer.count_bytes

            class PacedEndpoint(Endpoint):
                def create_connection(self, context, max_frame_bytes):
                    connection = PacedConnection(context, max_frame_bytes)
                    write_slice = connection.write_frame_slice
                    connection.write_frame_slice = count_bytes("sent_bytes", write_slice)
                    return connection

            return super().create_endpoint(PacedEndpoint)

        def _report_progress(self):
            super()._report_progress()
            node, plan = self.components.node, self.components.node.state.plan
            self.components.observer.record_round(plan.round, plan.get_cursor(node.index))

    return ProbedDriver


class KillListener(LaunchListener):
    """Sends SIGKILL to worker 0 when the job reaches `kill_round`."""

    def __init__(self, processes, kill_round):
        self._processes, self._kill_round = processes, kill_round
        self.killed_at = None

    def show_progress(self, progress):
        if self._kill_round and self.killed_at is None and progress.round >= self._kill_round:
            self.killed_at = time.monotonic()
            self._processes.kill_workers([0])


def create_job(directory, worker_count, tables, row_count=20_000, seed=0):
    """Generate shards, and return a job file with the given tables besides [data]."""
    job_path = generate_dataset(
        Path(directory), worker_count=worker_count, row_count=row_count, seed=seed
    )
    job_path.write_text(f'[data]\nshards = "shards/*"\nholdout = "holdout.parquet"\n{tables}\n')
    return job_path


def describe_vector_model(parameter_count):
    return f'[model]\nfactory = "{__name__}:VectorTrainer"\nhidden_sizes = [{parameter_count}]\n'


def run_job(job_path, *, link_mbit=None, kill_round=None, period=1, slow_indexes=()):
    """Return the run, each worker's samples, and the time of the kill."""
    directory = job_path.parent
    run = RunDirectory(directory / "run")
    processes = WorkerProcesses(
        run,
        lambda index: Probe(
            directory / f"probe-{index:04}.jsonl",
            period,
            SLOW_SPEED if index in slow_indexes else 1,
        ),
        create_driver_type(link_mbit),
    )
    listener = KillListener(processes, kill_round)
    with closing(processes), open_run(job_path, run):
        Launcher(processes, FaultInjector(), listener).run()
    samples = [
        [defaultdict(float, json.loads(line)) for line in path.read_text().splitlines()]
        for path in sorted(directory.glob("probe-*.jsonl"))
    ]
    return run, samples, listener.killed_at


def sum_increase(samples, key):
    """Return the growth of a counter between each worker's first and last sample."""
    return sum(rows[-1][key] - rows[0][key] for rows in samples)
