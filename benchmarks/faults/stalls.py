"""Times every round of real workers, while each role and whole sites are killed or frozen.

    python -m benchmarks.faults.stalls [--sites N] [--repeats N]

A stall is the longest time that any unaffected worker waits for an entry. Exits with 1 if a frozen
victim costs more than the liveness timeout and five rounds, a killed one as much as a link's
timeout, or a scheduled term change more than one round.
"""

import argparse
import multiprocessing
import os
import signal
import sys
import tempfile
import time
from contextlib import suppress
from functools import partial
from pathlib import Path

import numpy as np

from benchmarks.faults.packets import list_headers, list_messages
from gradmesh.client.process_table import map_array
from gradmesh.client.run_directory import RunDirectory
from gradmesh.data.synthetic import generate_dataset
from gradmesh.launcher.launcher import RunStoppedError
from gradmesh.launcher.train import train_job
from gradmesh.protocol import NetworkConfig
from gradmesh.protocol.wire.messages import PeerState, Submission
from gradmesh.worker.observer import Observer

SITE_SIZE = 5
MAX_ENTRY_COUNT = 200_000
QUIET_SECONDS = 15
FAULT_SECONDS = 2.5
RECOVERY_SECONDS = 1.5
NETWORK = NetworkConfig()


def open_record(directory, worker_count):
    """Return each worker's time of each entry, the entries' terms, and the current roles."""
    fields = [
        ("times", "f8", (worker_count, MAX_ENTRY_COUNT)),
        ("terms", "i8", MAX_ENTRY_COUNT),
        ("leader", "i8"),
        ("aggregator", "i8"),
        ("relay", "i8"),
    ]
    return map_array(directory / "record", np.dtype(fields))[0]


class EntryTimer(Observer):
    def __init__(self, directory, worker_count, index):
        self.record, self.index = open_record(directory, worker_count), index
        self.path = None

    def observe_send(self, peer, payload):
        if any(len(m.push.envelopes) > 1 for m in list_messages(payload, Submission)):
            self.record["aggregator"] = self.index
        for state in list_messages(payload, PeerState):
            self.path = state.path
        if (headers := list_headers(payload)) and self.path is not None:
            self.record["relay" if self.path else "leader"] = self.index
        self.record_headers(headers)

    def observe_receive(self, peer, payload):
        self.record_headers(list_headers(payload))

    def record_headers(self, headers):
        times = self.record["times"][self.index]
        for header in headers:
            if not times[header.index]:
                times[header.index] = time.monotonic()
                self.record["terms"][header.index] = header.term


def run_job(directory, worker_count):
    create_observer = partial(EntryTimer, directory, worker_count)
    with suppress(RunStoppedError):
        train_job(directory / "job.toml", directory / "run", create_observer=create_observer)


def list_waits(record, start, end, victims=()):
    rows = np.delete(record["times"], victims, axis=0)
    windows = (np.sort(row[(row > start) & (row < end)]) for row in rows)
    return np.concatenate([np.diff([start, *window, end]) for window in windows])


def measure_stall(run, record, role, signal_number):
    victims = [int(record["leader" if role == "site" else role])]
    if role == "site":
        victims = [victims[0] // SITE_SIZE * SITE_SIZE + rank for rank in range(SITE_SIZE)]
    pids, start = list(map(run.process_table.find_pid, victims)), time.monotonic()
    for pid in pids:
        os.kill(pid, signal_number)
    time.sleep(FAULT_SECONDS)
    for pid in pids if signal_number == signal.SIGSTOP else ():
        os.kill(pid, signal.SIGCONT)
    time.sleep(RECOVERY_SECONDS)
    return list_waits(record, start, time.monotonic(), victims)


def print_rounds(title, waits):
    median, slowest = 1000 * np.percentile(waits, [50, 99])
    print(f"{title}: median round {median:.1f} ms, slowest 1% from {slowest:.1f} ms")


def measure_faults(run, record, repeat_count):
    """Return whether all limits hold."""
    start, first = time.monotonic(), np.count_nonzero(record["terms"])
    time.sleep(QUIET_SECONDS)
    quiet_waits = list_waits(record, start, time.monotonic())
    print_rounds("no faults", quiet_waits)
    round_seconds, last = np.median(quiet_waits), np.count_nonzero(record["terms"])
    durations = np.diff(record["times"][:, first:last].max(axis=0))
    costs = durations[np.diff(record["terms"][first:last]) > 0] / round_seconds - 1
    print(
        f"{len(costs)} term changes: median {np.median(costs):.2f} rounds, most {costs.max():.2f}"
    )
    is_within_limits, all_waits = np.median(costs) <= 1, []
    limits = {
        signal.SIGKILL: NETWORK.link_timeout_seconds,
        signal.SIGSTOP: NETWORK.liveness_timeout_seconds + 5 * round_seconds,
    }
    for number, limit in limits.items():
        for role in ("leader", "aggregator", "relay", "site"):
            waits = [measure_stall(run, record, role, number) for _ in range(repeat_count)]
            stalls = sorted(round(1000 * values.max()) for values in waits)
            print(f"{number.name} {role}: stalls of {stalls} ms", flush=True)
            is_within_limits &= stalls[-1] < 1000 * limit
            all_waits += waits
    print_rounds("with faults", np.concatenate(all_waits))
    return is_within_limits


def run_benchmark():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--sites", type=int, default=6)
    parser.add_argument("--repeats", type=int, default=5)
    arguments = parser.parse_args()
    worker_count = SITE_SIZE * arguments.sites
    with tempfile.TemporaryDirectory() as name:
        directory = Path(name)
        with generate_dataset(directory, worker_count=worker_count).open("a") as job_file:
            job_file.write('[model]\nkind = "mlp"\n')
            job_file.write(f"[training]\nrounds = {MAX_ENTRY_COUNT}\nlocal_steps = 8\n")
            for site in range(arguments.sites):
                job_file.write(f'[[sites]]\nname = "site-{site}"\nworkers = {SITE_SIZE}\n')
        record = open_record(directory, worker_count)
        context = multiprocessing.get_context("spawn")
        launcher = context.Process(target=run_job, args=(directory, worker_count))
        launcher.start()
        try:
            while launcher.is_alive() and not record["terms"][100]:
                time.sleep(0.1)
            return not measure_faults(RunDirectory(directory / "run"), record, arguments.repeats)
        finally:
            launcher.terminate()
            launcher.join()


if __name__ == "__main__":
    sys.exit(int(run_benchmark()))
