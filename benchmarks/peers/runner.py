"""Runs a trial on this machine's emulated sites, or one of its workers on a real network."""

import re
import socket
import subprocess
import time
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import replace
from functools import partial
from pathlib import Path
from tempfile import TemporaryDirectory

from benchmarks.peers.faults import DUPLICATE_RATE, LOSS_RATE, PARTITION_INTERVAL
from benchmarks.peers.network import Link, Network
from benchmarks.peers.processes import kill_process, map_in_processes, start_process
from benchmarks.peers.shards import write_shard
from benchmarks.peers.supervisor import supervise_workers
from benchmarks.peers.systems import load_system
from benchmarks.peers.trial import Directories, Trial, Worker, WorkerRecord

_SAMPLE_SECONDS = 0.25
# A machine with many connections is sampled less often, because its workers need the cores.
_MAX_SAMPLING_FRACTION = 0.01
# The local address, the peer's address and the bytes sent, in a line of `ss`.
_CONNECTION_PATTERN = re.compile(
    r"^\S+ +\d+ +\d+ +(\S+) +((?:\[::ffff:)?([\d.]+)\]?:\d+)\s.*? bytes_sent:(\d+)", re.MULTILINE
)


@contextmanager
def create_directories(work_directory: Path, plan_directory: Path | None) -> Iterator[Directories]:
    """The state directory is temporary, and is also the default for `plan_directory`."""
    work_directory.mkdir(parents=True, exist_ok=True)
    with TemporaryDirectory(prefix="state-", dir=work_directory) as name:
        yield Directories(work_directory / "data", plan_directory or Path(name), Path(name))


def prepare_trial(trial: Trial, directories: Directories) -> None:
    """Write the files that the system's workers need into the plan directory."""
    if function := getattr(load_system(trial.system), "prepare_trial", None):
        map_in_processes(partial(function, trial), [directories])


def run_locally(trial: Trial, link: Link, work_directory: Path) -> list[WorkerRecord]:
    if trial.fault_seconds:
        link = replace(link, loss_rate=LOSS_RATE, duplicate_rate=DUPLICATE_RATE)
    with create_directories(work_directory, None) as directories:
        workers = [Worker(trial, directories, index) for index in range(trial.task.worker_count)]
        map_in_processes(_write_worker_shard, workers)
        prepare_trial(trial, directories)
        return map_in_processes(partial(_run_in_namespaces, link), [workers])[0]


def run_on_host(worker: Worker, start_time: float) -> WorkerRecord:
    """Run one worker from the Unix time `start_time`. The links are left as they are."""
    map_in_processes(_write_worker_shard, [worker])
    counter = _TrafficCounter(worker)
    time.sleep(max(0.0, start_time - time.time()))
    [record] = supervise_workers([worker], lambda _: None, lambda _: counter.sample_connections())
    record.cross_site_bytes = sum(counter.sent_bytes.values())
    return record


def _write_worker_shard(worker: Worker) -> None:
    write_shard(worker.trial.task, worker.index, worker.shard_path)


def _run_in_namespaces(link: Link, workers: list[Worker]) -> list[WorkerRecord]:
    task = workers[0].trial.task
    network = Network(task.site_count, link)

    def update_partition(progress: float) -> None:
        is_isolated = PARTITION_INTERVAL[0] <= progress < PARTITION_INTERVAL[1]
        network.isolated_site.value = task.site_count - 1 if is_isolated else -1

    forwarders = [start_process(network.forward_packets, site) for site in range(task.site_count)]
    try:
        records = supervise_workers(workers, network.enter_site, update_partition)
    finally:
        for process_id in forwarders:
            kill_process(process_id)
    for site, byte_count in enumerate(network.sent_bytes):
        records[task.get_site_workers(site)[0]].cross_site_bytes = byte_count
    return records


class _TrafficCounter:
    """The TCP payload sent to other sites. It misses what follows a connection's last sample."""

    def __init__(self, worker: Worker) -> None:
        task = worker.trial.task
        self.sent_bytes: dict[tuple[str, str], int] = {}
        self._next_time = 0.0
        self._remote_addresses = {
            socket.gethostbyname(host)
            for index, host in enumerate(worker.trial.hosts)
            if task.get_site(index) != task.get_site(worker.index)
        }

    def sample_connections(self) -> None:
        if not self._remote_addresses or (start := time.monotonic()) < self._next_time:
            return
        output = subprocess.check_output(["ss", "-tinHO"], text=True)
        for local, peer, address, byte_count in _CONNECTION_PATTERN.findall(output):
            if address in self._remote_addresses:
                self.sent_bytes[local, peer] = int(byte_count)
        seconds = (time.monotonic() - start) / _MAX_SAMPLING_FRACTION
        self._next_time = start + max(_SAMPLE_SECONDS, seconds)
