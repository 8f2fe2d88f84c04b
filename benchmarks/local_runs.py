"""Starts `gradmesh train` for the benchmarks, and reads its workers' resource use from /proc."""

import json
import os
import subprocess
import sys
import time
from contextlib import contextmanager
from pathlib import Path

from gradmesh.client.run_directory import RunDirectory

COMMAND = (sys.executable, "-m", "gradmesh")


@contextmanager
def start_training(job_path, *options):
    """Yield the run, and a function that waits for a condition while `train` is running."""
    run = RunDirectory(job_path.parent / "run")
    with (job_path.parent / "train.txt").open("w") as output:
        arguments = [*COMMAND, "train", job_path, "--output-directory", run.path, *options]
        launcher = subprocess.Popen(arguments, stdout=output, stderr=output)

    def wait_until(condition):
        while not condition():
            if launcher.poll() is not None:
                raise RuntimeError(f"train has exited: {Path(output.name).read_text()}")
            time.sleep(0.1)

    try:
        wait_until(lambda: run.is_set_up)
        yield run, wait_until
    finally:
        launcher.terminate()
        launcher.wait()


def query_run(command, run):
    """Return the JSON output of `gradmesh status` or `gradmesh audit`."""
    arguments = [*COMMAND, command, run.path, "--json"]
    return json.loads(subprocess.run(arguments, stdout=subprocess.PIPE).stdout)


def find_pids(run, worker_count):
    return [pid for pid in map(run.process_table.find_pid, range(worker_count)) if pid]


def sum_field(pids, file_name, field):
    """Sum a `field: value` line of /proc/PID/`file_name` over the processes."""
    texts = (Path(f"/proc/{pid}/{file_name}").read_text() for pid in pids)
    return sum(int(f"\n{text}".partition(f"\n{field}:")[2].split()[0]) for text in texts)


def sum_cpu_seconds(pids):
    rows = (Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split() for pid in pids)
    return sum(int(row[11]) + int(row[12]) for row in rows) / os.sysconf("SC_CLK_TCK")


def count_descriptors(pids):
    return sum(len(os.listdir(f"/proc/{pid}/fd")) for pid in pids)
