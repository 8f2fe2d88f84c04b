"""Measure 1,000 worker processes against 100, on this machine.

Usage: python -m benchmarks.scaling.thousand_workers [--workers N N] [--seconds N]

Each job trains an MLP with about 10,000 parameters in six sites, with default settings. Network
bytes are those of the loopback interface, so nothing else should run. Exits with 1 if a limit is
missed.
"""

import argparse
import statistics
import sys
import tempfile
import time
from pathlib import Path

import numpy as np

from benchmarks.local_runs import find_pids, query_run, start_training, sum_cpu_seconds, sum_field
from gradmesh.data.synthetic import generate_dataset
from gradmesh.protocol import NetworkConfig
from gradmesh.provisioning.tree_layout import compute_effective_node_count
from gradmesh.worker.event_log import read_event_messages

SITE_COUNT = 6
LOCAL_STEPS = 2
TERM_ROUNDS, WARM_UP_ROUNDS = NetworkConfig().reroute_rounds, 14
TABLES = (
    '[model]\nkind = "mlp"\nhidden_sizes = [48]\n'
    f"[training]\nrounds = 100_000\nlocal_steps = {LOCAL_STEPS}\n"
)
MAX_COST_RATIO = 1.2
COSTS = (
    "CPU ms a worker-round",
    "MiB a worker",
    "KB sent a worker-round",
    "KB written a worker-round",
)


def write_job(directory, worker_count, tables=TABLES):
    job_path = generate_dataset(directory, worker_count=worker_count, row_count=2000 * worker_count)
    with job_path.open("a") as file:
        file.write(tables)
        for site, indexes in enumerate(np.array_split(range(worker_count), SITE_COUNT)):
            file.write(f'[[sites]]\nname = "site-{site}"\nworkers = {len(indexes)}\n')
    return job_path


def read_counters(rows, pids):
    """Return the time, worker-rounds, CPU seconds, bytes sent and written, and wake-ups so far."""
    sent_bytes = int(Path("/proc/net/dev").read_text().partition("lo:")[2].split()[0])
    round_count = rows["step_index"].sum() / LOCAL_STEPS
    counters = [time.monotonic(), round_count, sum_cpu_seconds(pids), sent_bytes]
    switch_count = sum_field(pids, "status", "voluntary_ctxt_switches")
    return np.array([*counters, sum_field(pids, "io", "write_bytes"), switch_count])


def compute_node_fraction(rows):
    step_counts = rows["step_index"] / (LOCAL_STEPS * rows["round"])
    return compute_effective_node_count([1.0] * len(rows), step_counts) / len(rows)


def time_status(run):
    start = time.monotonic()
    query_run("status", run)
    return time.monotonic() - start


def measure_cluster(worker_count, seconds):
    with tempfile.TemporaryDirectory() as directory:
        job_path = write_job(Path(directory), worker_count)
        start = time.monotonic()

        def report_stage(stage):
            seconds = time.monotonic() - start
            print(f"{worker_count} workers, {seconds:.0f} s: {stage}", file=sys.stderr)
            return seconds

        with start_training(job_path) as (run, wait_until):
            report_stage("the shards are checked and the kits are written")
            rows = run.process_table.rows[:worker_count]
            wait_until(lambda: rows["port"].all())
            report_stage("all listen")
            wait_until(lambda: rows["is_active"].all())
            start_seconds = report_stage("all train")
            wait_until(lambda: np.median(rows["round"]) >= WARM_UP_ROUNDS)
            report_stage(f"round {WARM_UP_ROUNDS}")
            pids = find_pids(run, worker_count)
            before = read_counters(rows, pids)
            # New connections come in a burst, so the interval covers at least one term.
            end_round = np.median(rows["round"]) + TERM_ROUNDS
            time.sleep(seconds)
            wait_until(lambda: np.median(rows["round"]) >= end_round)
            increases = read_counters(rows, pids) - before
            elapsed, round_count, cpu_seconds, sent, written, wake_count = increases
            status_seconds = statistics.median(time_status(run) for _ in range(3))
            memory_mib = sum_field(pids, "smaps_rollup", "Pss") / 1024
            costs = np.array([1000 * cpu_seconds, 0, sent / 1000, written / 1000]) / round_count
            costs[1] = memory_mib / worker_count
            return dict(zip(COSTS, costs, strict=True)) | {
                "start s": start_seconds,
                "GiB": memory_mib / 1024,
                "worker-rounds a second": round_count / elapsed,
                "busy cores": cpu_seconds / elapsed,
                "wake-ups a worker-round": wake_count / round_count,
                "status s": status_seconds,
                "effective nodes a worker": compute_node_fraction(rows),
                "elections": len(set(read_event_messages(run.get_state_directory(0), "election"))),
                "restarts": rows["start_count"].sum() - worker_count,
            }


def run_benchmark():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--workers", type=int, nargs=2, default=(100, 1000))
    parser.add_argument("--seconds", type=float, default=20, help="the shortest measured interval")
    arguments = parser.parse_args()
    small, large = (measure_cluster(count, arguments.seconds) for count in arguments.workers)
    results = {name: large[name] <= MAX_COST_RATIO * small[name] for name in COSTS} | {
        "start s": large["start s"] <= 15,
        "GiB": large["GiB"] <= 24,
        "worker-rounds a second": large["worker-rounds a second"] >= 8_000,
        "effective nodes a worker": large["effective nodes a worker"] >= 0.9,
        "status s": large["status s"] < 2,
    }
    print("| | {} workers | {} workers | |\n|---|---|---|---|".format(*arguments.workers))
    for name in small:
        verdict = "" if results.get(name, True) else "MISSED"
        print(f"| {name} | {small[name]:.2f} | {large[name]:.2f} | {verdict} |")
    return int(not all(results.values()))


if __name__ == "__main__":
    sys.exit(run_benchmark())
