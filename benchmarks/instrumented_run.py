"""Runs real worker processes whose solver and driver record when they work and what they move."""

import dataclasses
import json
import os
import resource
import socket
import time
from collections import defaultdict
from contextlib import closing
from pathlib import Path

import numpy as np

from gradmesh.chunks import MIN_CHUNK_BYTES
from gradmesh.client.run_directory import RunDirectory
from gradmesh.data.synthetic import generate_dataset
from gradmesh.launcher.launcher import FaultInjector, Launcher, LaunchListener
from gradmesh.launcher.processes import WorkerProcesses
from gradmesh.launcher.run_setup import open_run
from gradmesh.training.layout import ParameterLayout, TensorSpec
from gradmesh.transport.connection import Connection
from gradmesh.transport.endpoint import Endpoint
from gradmesh.verification.history.formats import decode_message
from gradmesh.worker.driver import WorkerDriver
from gradmesh.worker.observer import Observer

SO_MAX_PACING_RATE = 47
# Only a reply with a model is this long.
MIN_MODEL_BYTES = 30_000
SLOW_SPEED = 1 / 3


class VectorTrainer:
    """A model of `hidden_sizes[0]` parameters whose steps take a set time and almost no CPU."""

    step_seconds = 0.0

    def __init__(self, config, encoding):
        self.layout = ParameterLayout([TensorSpec("values", config.hidden_sizes)])

    def create_parameters(self, seed):
        return np.random.default_rng(seed).standard_normal(self.layout.parameter_count, np.float32)

    def compute_gradient(self, parameters, batch):
        return 0.0, np.zeros_like(parameters)

    def predict(self, parameters, batch):
        return np.full(len(batch.labels), 0.5)

    def create_solver(self, batch_source, config, objective_weight):
        return IdleSolver(self.step_seconds, config.local_steps or 1)


class IdleSolver:
    """Sleeps in place of computing. Its state is as large as Adam's."""

    def __init__(self, step_seconds, step_count):
        self._step_seconds, self._step_count = step_seconds, step_count
        self._gradient = None

    def run_steps(self, task):
        step_count = max(self._step_count, getattr(task, "min_step_count", 1))
        deadline = time.monotonic() + step_count * self._step_seconds
        if self._gradient is None:
            pattern = np.random.default_rng().standard_normal(10_007, np.float32)
            self._gradient = np.resize(1e-3 * pattern, len(task.model))
        model = np.subtract(task.model, self._gradient, out=task.model)
        state = b"".join((model.data, model.data)) if task.include_solver_state else None
        if self._step_seconds:
            time.sleep(max(0, deadline - time.monotonic()))
        return StepResult(model, self._gradient, 1.0, step_count, state)

    def restore_state(self, solver_state):
        pass


class Probe(Observer):
    """Appends a line to a file after each `period` rounds. Times are on the monotonic clock."""

    def __init__(self, path, period, speed):
        self._path, self._period, self._speed = path, period, speed
        self._totals = defaultdict(float)
        self._round_ended_at = None
        self._applied_sequences = defaultdict(int)
        self._is_large = False
        self.solver = None

    def count_bytes(self, key, function):
        """Wrap `function`, whose first argument is data that leaves the process."""

        def count_and_call(data, *arguments):
            self._totals[key] += len(data)
            return function(data, *arguments)

        return count_and_call

    def observe_write(self, record, is_checkpoint):
        self._totals["checkpoint_count"] += is_checkpoint

    def observe_reply(self, payload):
        if len(payload) >= MIN_MODEL_BYTES:
            self._add_delay("exchange_seconds", "pull_count")

    def observe_receive(self, peer, payload):
        """A large push is answered as soon as it has been applied."""
        if not self._is_large:
            return
        sequence = getattr(decode_message(payload), "received_sequence", 0)
        if sequence > self._applied_sequences[peer]:
            self._applied_sequences[peer] = sequence
            self._add_delay("push_seconds", "push_count")

    def _add_delay(self, seconds_key, count_key):
        if self._round_ended_at:
            self._totals[seconds_key] += time.monotonic() - self._round_ended_at
            self._totals[count_key] += 1

    def restore_state(self, solver_state):
        self.solver.restore_state(solver_state)

    def run_steps(self, task):
        totals, started_at, started_cpu = self._totals, time.monotonic(), time.thread_time()
        if totals["round_count"] % self._period == 0:
            usage = resource.getrusage(resource.RUSAGE_SELF)
            totals.update(time=started_at, pid=os.getpid(), position=task.schedule_round)
            totals.update(peak_bytes=usage.ru_maxrss * 1024, cpu_seconds=time.process_time())
            with self._path.open("a") as file:
                print(json.dumps(totals), file=file)
        self._is_large = len(task.model) >= MIN_CHUNK_BYTES
        result = self.solver.run_steps(task)
        if self._speed < 1:
            time.sleep((time.monotonic() - started_at) * (1 / self._speed - 1))
        self._round_ended_at = time.monotonic()
        totals["round_count"] += 1
        totals["step_count"] += result.step_count
        totals["compute_seconds"] += self._round_ended_at - started_at
        totals["compute_cpu_seconds"] += time.thread_time() - started_cpu
        return result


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
            probe.solver = components.solver
            log = components.commit_log
            log.append = probe.count_bytes("written_bytes", log.append)
            log.write_checkpoint = probe.count_bytes("written_bytes", log.write_checkpoint)
            super().__init__(dataclasses.replace(components, solver=probe))

        def create_endpoint(self):
            count_bytes = self.components.observer.count_bytes

            class PacedEndpoint(Endpoint):
                def create_connection(self, context, max_frame_bytes):
                    connection = PacedConnection(context, max_frame_bytes)
                    write_slice = connection.write_frame_slice
                    connection.write_frame_slice = count_bytes("sent_bytes", write_slice)
                    return connection

            return super().create_endpoint(PacedEndpoint)

        def handle_reply(self, peer, payload):
            super().handle_reply(peer, payload)
            self.components.observer.observe_reply(payload)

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
    return (
        f'[model]\nfactory = "instrumented_run:VectorTrainer"\nhidden_sizes = [{parameter_count}]\n'
    )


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
