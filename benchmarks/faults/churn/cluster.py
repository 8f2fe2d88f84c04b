"""One job on real processes in emulated sites, with the controls that the scenarios use."""

import json
import mmap
import os
import signal
import subprocess
import time
from functools import partial
from pathlib import Path

import numpy as np
from safetensors import safe_open

from benchmarks.local_runs import COMMAND
from benchmarks.peers.network import Link, Network, get_site_address
from benchmarks.peers.processes import start_process
from gradmesh.provisioning.kit import load_kit
from gradmesh.worker.driver import WorkerDriver
from gradmesh.worker.job_worker import run_worker

SITE_COUNT = 6
# The target worker has a namespace of its own, so that its link can be slowed or cut.
TARGET_NAMESPACE = SITE_COUNT
FIRST_PORT = 7400
LOCAL_STEPS = 4
ROLES = ("leaf", "aggregator", "co-signer", "leader")
_TIMEOUT_RATIO = 3


class JobEndedError(Exception):
    """A worker has saved the final model."""


class TimedDriver(WorkerDriver):
    """Sleeps in each gradient and sync, and records its role and the time of each round."""

    def __init__(self, rows, components):
        super().__init__(components)
        self._row = rows[components.index]

    def run_computation(self, action):
        sync_seconds = self._row["sync_seconds"] * (action.queue == "commits")
        if seconds := action.step_count * self._row["step_seconds"] + sync_seconds:
            time.sleep(seconds)
        return super().run_computation(action)

    def _poll_core(self):
        super()._poll_core()
        roles, row, round_number = self._node.roles, self._row, self._node.state.plan.round
        if round_number and not row["times"][round_number]:
            row["times"][round_number] = time.monotonic()
            flags = True, roles.router.children, roles.cosigner, roles.leader
            row["role"] = max(index for index, flag in enumerate(flags) if flag)


class Cluster:
    """Runs in the working directory, and moves the calling process into new namespaces.

    Attributes:
        rows: Shared with the workers, by index.
    """

    def __init__(self, options, link: Link, reroute_rounds):
        self.options, self.target = options, options.target
        self.network = Network(SITE_COUNT + 1, link)
        self.network.local_pair = {TARGET_NAMESPACE, self.get_site(self.target)}
        for namespace in range(SITE_COUNT + 1):
            start_process(self.network.forward_packets, namespace)
        fields = [("step_seconds", "f8"), ("sync_seconds", "f8"), ("role", "i8")]
        row_type = np.dtype([*fields, ("times", "f8", 4 * options.rounds)])
        self.rows = np.frombuffer(
            mmap.mmap(-1, row_type.itemsize * (options.workers + 1)), row_type
        )
        self.rows["step_seconds"] = options.gradient_seconds / LOCAL_STEPS
        self.process_ids = {}
        self._timeout_at = time.monotonic() + 60 + _TIMEOUT_RATIO * self.nominal_seconds
        self.network.enter_site(0)
        self._provision_job(reroute_rounds)

    @property
    def nominal_seconds(self):
        return self.options.rounds * self.options.gradient_seconds

    def get_shard_index(self, index):
        """The worker after the provisioned ones replaces the target."""
        return index if index < self.options.workers else self.target

    def get_site(self, index):
        return self.get_shard_index(index) * SITE_COUNT // self.options.workers

    def list_site_workers(self, site):
        return [index for index in range(self.options.workers) if self.get_site(index) == site]

    def get_address(self, index):
        return f"{get_site_address(self._get_namespace(index))}:{FIRST_PORT + index}"

    def get_shard_path(self, index):
        return sorted(Path("shards").iterdir())[self.get_shard_index(index)]

    def find_workers(self, role):
        return [i for i in self.process_ids if self.rows[i]["role"] == ROLES.index(role)]

    def run_command(self, *arguments):
        subprocess.run([*COMMAND, *map(str, arguments)], check=True, capture_output=True)

    def start_workers(self, indexes):
        for index in indexes:
            self.process_ids[index] = start_process(self._run_worker, index)

    def signal_workers(self, indexes, signal_number):
        for index in indexes:
            os.kill(self.process_ids[index], signal_number)
            if signal_number in (signal.SIGKILL, signal.SIGTERM):
                os.waitpid(self.process_ids.pop(index), 0)

    def wait_until(self, condition):
        while not condition():
            if any(Path().glob("state-*/model.safetensors")):
                raise JobEndedError
            if time.monotonic() > self._timeout_at:
                raise TimeoutError(f"the job is still in round {self.get_round()}")
            time.sleep(0.03)

    def wait_for_seconds(self, seconds):
        end_time = time.monotonic() + seconds
        self.wait_until(lambda: time.monotonic() >= end_time)

    def wait_for_fraction(self, fraction):
        self.wait_for_seconds(fraction * self.nominal_seconds)

    def wait_for_rounds(self, count, index=None):
        """Wait until the job, or worker `index`, is `count` rounds past the job's current one."""
        round_number = self.get_round() + count
        times = self.rows["times"] if index is None else self.rows["times"][index]
        self.wait_until(lambda: times[..., round_number:].any())

    def get_round(self):
        return int(np.flatnonzero(self.rows["times"].any(axis=0)).max(initial=0))

    def list_round_times(self):
        """Return when the median worker logged each round, from round 1 on."""
        times = self.rows["times"]
        times = np.where(times > 0, times, np.inf)[times.any(axis=1), 1 : self.get_round() + 1]
        times = np.median(np.minimum.accumulate(times[:, ::-1], axis=1)[:, ::-1], axis=0)
        return times[np.isfinite(times)]

    def read_named_workers(self):
        with safe_open(next(Path().glob("state-*/model.safetensors")), "numpy") as file:
            return json.loads(file.metadata()["missing_workers"])

    def _get_namespace(self, index):
        return TARGET_NAMESPACE if index == self.target else self.get_site(index)

    def _provision_job(self, reroute_rounds):
        options = self.options
        self.run_command("generate", ".", "--workers", options.workers, "--seed", options.seed)
        lines = ["[model]", "kind = 'mlp'", f"hidden_sizes = {options.hidden_sizes}"]
        lines += [
            "[training]",
            f"rounds = {options.rounds}",
            "optimizer = 'adam'",
            "batch_size = 32",
        ]
        lines += [f"local_steps = {LOCAL_STEPS}", f"seed = {options.seed}"]
        lines += ["[network]", f"reroute_rounds = {reroute_rounds}"] * bool(reroute_rounds)
        for site in range(SITE_COUNT):
            addresses = list(map(self.get_address, self.list_site_workers(site)))
            lines += ["[[sites]]", f"name = 'site{site}'", f"workers = {len(addresses)}"]
            lines += [f"addresses = {addresses}"]
        with open("job.toml", "a") as file:
            print("", *lines, sep="\n", file=file)
        self.run_command("provision", "job.toml", "--output-directory", "kits")

    def _run_worker(self, index):
        self.network.enter_site(self._get_namespace(index))
        with open(f"output-{index}.txt", "a") as output:
            os.dup2(output.fileno(), 2)
        kit, state_directory = load_kit(Path(f"kits/worker-{index}")), Path(f"state-{index}")
        create_driver = partial(TimedDriver, self.rows)
        run_worker(kit, self.get_shard_path(index), state_directory, create_driver=create_driver)
