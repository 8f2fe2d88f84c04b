"""Runs a defended job of full size to its end, and prints its time, memory and held-out loss.

    python -m benchmarks.faults.full_size --workers 900
    python -m benchmarks.faults.full_size --workers 20 --large-model

The job has six sites, a descriptor limit of 1,024 and the standard fault mix, and its leader is
killed at 3/4 of the rounds. Exits with 1 unless it passes its audit, which then names no worker.
"""

import argparse
import json
import os
import resource
import signal
import subprocess
import sys
import tempfile
import time
from contextlib import suppress
from pathlib import Path

from benchmarks.faults.time_to_target import write_faults, write_job
from benchmarks.local_runs import COMMAND, find_pids, query_run, sum_field
from benchmarks.performance.large_model import EXAMPLE
from gradmesh.client.run_directory import RunDirectory
from gradmesh.data.synthetic import generate_dataset

DESCRIPTOR_LIMIT = 1024
MIN_TERM_ROUNDS = 8
POLL_SECONDS = 2


def create_command(directory, arguments):
    worker_count, rounds = arguments.workers, arguments.rounds
    generate_dataset(directory, worker_count=worker_count, row_count=arguments.rows)
    keys = f"training.rounds={rounds};data.holdout='holdout.parquet'"
    keys += f";network.reroute_rounds={max(MIN_TERM_ROUNDS, round(0.03 * rounds))}"
    job_path = write_job(directory, keys, worker_count)
    if arguments.large_model:
        lines = [line for line in job_path.read_text().splitlines() if "model." not in line]
        job_path.write_text("\n".join(["model.factory = 'fraud_model:create_trainer'", *lines]))
        os.environ["PYTHONPATH"] = str(EXAMPLE.parent)
    command = [*COMMAND, "train", job_path, "--output-directory", directory / "run", "--json"]
    if not arguments.no_faults:
        command += ["--faults", write_faults(directory / "faults.toml", worker_count)]
    return command


def monitor_job(launcher, run, arguments):
    """Kill one leader, and return the largest sampled sum of the workers' memory in KiB."""
    peak_kib, needs_kill = 0, not arguments.no_faults
    while launcher.poll() is None:
        time.sleep(POLL_SECONDS)
        if not run.is_set_up:
            continue
        # A process can exit while it is read.
        with suppress(OSError, IndexError):
            pids = find_pids(run, arguments.workers)
            peak_kib = max(peak_kib, sum_field(pids, "smaps_rollup", "Pss"))
        round_number = run.process_table.rows["round"].max()
        if needs_kill and round_number >= 0.75 * arguments.rounds:
            leader = query_run("status", run)["term"]["leader"]
            if pid := run.process_table.find_pid(leader):
                os.kill(pid, signal.SIGKILL)
                needs_kill = False
                print(f"killed leader {leader} in round {round_number}", flush=True)
    return peak_kib


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--workers", type=int, default=900)
    parser.add_argument("--rounds", type=int, default=128)
    parser.add_argument("--rows", type=int, default=2_000_000)
    parser.add_argument("--large-model", action="store_true", help="examples/fraud_model.py")
    parser.add_argument("--no-faults", action="store_true")
    arguments = parser.parse_args()
    resource.setrlimit(resource.RLIMIT_NOFILE, (DESCRIPTOR_LIMIT, DESCRIPTOR_LIMIT))
    with tempfile.TemporaryDirectory() as name, tempfile.TemporaryFile() as output:
        command, start = create_command(Path(name), arguments), time.monotonic()
        with subprocess.Popen(command, stdout=output) as launcher:
            try:
                peak_kib = monitor_job(launcher, RunDirectory(Path(name, "run")), arguments)
            finally:
                launcher.terminate()
        print(f"{time.monotonic() - start:.0f} s, {peak_kib / 2**20:.1f} GiB")
        output.seek(0)
        report = json.load(output)
    print(
        f"audit {report['audit']['verdict']}, {report['extension_rounds']} repeated rounds, "
        f"held-out log loss {report['metrics']['log_loss']:.5f}"
    )
    return int(launcher.returncode != 0)


if __name__ == "__main__":
    sys.exit(main())
