"""Measure what a scheduled change of the term costs, on real processes in six sites.

Usage: python -m benchmarks.scaling.rerouting [--workers N] [--terms N] [--term-rounds N]

A change's cost is the time of a whole term, less that of as many median rounds. Exits with 1
if the slowest 1% of the changes cost a round or more.
"""

import argparse
import sys
import tempfile
import time
from pathlib import Path

import numpy as np

from benchmarks.local_runs import start_training
from benchmarks.scaling.thousand_workers import TABLES, write_job

# The clip calibrates more often in the first rounds.
WARM_UP_ROUNDS = 32
POLL_SECONDS = 0.001


def record_round_times(worker_count, term_rounds, round_count):
    """Return the time at which the first worker has published each round."""
    with tempfile.TemporaryDirectory() as directory:
        tables = f"{TABLES}[network]\nreroute_rounds = {term_rounds}\n"
        with start_training(write_job(Path(directory), worker_count, tables)) as (run, wait_until):
            rounds, times = run.process_table.rows["round"][:worker_count], []
            wait_until(rounds.any)
            while len(times) <= round_count:
                times += [time.monotonic()] * (rounds.max() + 1 - len(times))
                time.sleep(POLL_SECONDS)
    return np.array(times[: round_count + 1])


def run_benchmark():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--workers", type=int, default=100)
    parser.add_argument("--terms", type=int, default=100)
    parser.add_argument("--term-rounds", type=int, default=8)
    arguments = parser.parse_args()
    length = arguments.term_rounds
    times = record_round_times(arguments.workers, length, WARM_UP_ROUNDS + arguments.terms * length)
    durations = np.diff(times[WARM_UP_ROUNDS:]).reshape(-1, length)
    round_seconds = np.median(np.median(durations, axis=0))
    costs = durations.sum(axis=1) / round_seconds - length
    median, slowest = np.percentile(costs, [50, 99])
    print("median ms of each round of a term:", np.median(1000 * durations, axis=0).round())
    print(f"a change costs {median:.2f} rounds, and {slowest:.2f} in the slowest 1%")
    return int(slowest >= 1)


if __name__ == "__main__":
    sys.exit(run_benchmark())
