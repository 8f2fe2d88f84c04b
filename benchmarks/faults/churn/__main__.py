"""Times the rounds of real workers in six emulated sites, under each kind of fault.

    python -m benchmarks.faults.churn [--scenarios NAME ...] [--jobs N]

Each scenario is a job of its own. Its gradients sleep, so 30 workers need about one core. This
needs root, or `unshare --user --map-root-user`.
"""

import argparse
import multiprocessing
import os
import subprocess
import tempfile
from contextlib import suppress
from functools import partial
from pathlib import Path
from signal import SIGKILL

import numpy as np

from benchmarks.faults.churn.cluster import Cluster, JobEndedError
from benchmarks.faults.churn.scenarios import LOSSY_SCENARIOS, REROUTED_SCENARIOS, SCENARIOS
from benchmarks.peers import faults
from benchmarks.peers.network import Link


def run_scenario(options, directory, name):
    """Return the duration of each round, and the workers that the model names as missing."""
    (directory / name).mkdir()
    os.chdir(directory / name)
    rates = (faults.LOSS_RATE, faults.DUPLICATE_RATE) if name in LOSSY_SCENARIOS else ()
    reroute_rounds = round(faults.REROUTE_FRACTION * options.rounds) * (name in REROUTED_SCENARIOS)
    cluster = Cluster(options, Link(options.round_trip_seconds / 2, 1e9, *rates), reroute_rounds)
    cluster.start_workers(range(options.workers))
    with suppress(JobEndedError):
        cluster.wait_for_rounds(1)
        SCENARIOS[name](cluster)
        cluster.wait_until(lambda: False)
    cluster.signal_workers(list(cluster.process_ids), SIGKILL)
    return np.diff(cluster.list_round_times()), cluster.read_named_workers()


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--scenarios", nargs="+", choices=SCENARIOS, default=SCENARIOS)
    parser.add_argument("--workers", type=int, default=30)
    parser.add_argument("--target", type=int, default=7, help="The worker of a single fault.")
    parser.add_argument("--rounds", type=int, default=240)
    parser.add_argument("--hidden-sizes", type=int, nargs="+", default=[32])
    parser.add_argument("--gradient-seconds", type=float, default=0.4)
    parser.add_argument("--round-trip-seconds", type=float, default=0.05)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--jobs", type=int, default=2, help="Scenarios that run at once.")
    parser.add_argument("--list-slow-rounds", action="store_true")
    parser.add_argument("--output-directory", type=Path, help="Keeps the jobs' files.")
    options = parser.parse_args()
    names = list(dict.fromkeys(["no_fault", *options.scenarios]))
    # The exit of a scenario's process ends its forwarders, and so removes its namespaces.
    pool = multiprocessing.get_context("fork").Pool(options.jobs, maxtasksperchild=1)
    with tempfile.TemporaryDirectory() as temporary_name, pool:
        directory = (options.output_directory or Path(temporary_name)).resolve()
        results = pool.imap(partial(run_scenario, options, directory), names)
        print("scenario        time  goodput  median  99% from  slowest  named")
        for name in names:
            try:
                seconds, named_workers = next(results)
            except (TimeoutError, subprocess.CalledProcessError, LookupError) as error:
                print(f"{name:16}failed: {error!r}", flush=True)
                continue
            if name == "no_fault":
                baseline = seconds
            median, percentile = np.percentile(seconds, [50, 99])
            print(
                f"{name:16}{seconds.sum() / baseline.sum():4.2f}{len(baseline) / len(seconds):9.2f}"
                f"{median:8.2f}{percentile:10.2f}{seconds.max():9.2f}  {named_workers}",
                flush=True,
            )
            if options.list_slow_rounds:
                indexes = np.flatnonzero(seconds > 1.4 * median)
                print(*(f"{index + 2}:{seconds[index]:.1f}" for index in indexes))


if __name__ == "__main__":
    main()
