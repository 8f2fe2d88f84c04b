"""Attributes the time of a job on real processes to the kinds of its rounds, fault by fault.

    python -m benchmarks.faults.round_times DIRECTORY [--job 'training.rounds=192'] [--faults NAME]

DIRECTORY and the job are those of `benchmarks.faults.time_to_target`.
"""

import argparse
import tempfile
import time
from functools import partial
from pathlib import Path

import numpy as np

from benchmarks.accuracy.long_task_data import write_long_task
from benchmarks.faults.packets import list_headers
from benchmarks.faults.time_to_target import ROW_COUNT, write_faults, write_job
from gradmesh.client.process_table import map_array
from gradmesh.launcher.train import train_job
from gradmesh.worker.observer import Observer

FAULT_NAMES = ("none", "loss", "slow", "kill", "partition", "all")
ENTRY_TYPE = np.dtype([("time", "f8"), ("term", "i8"), ("is_no_op", "?")])


def open_entries(directory):
    return map_array(directory / "entries", np.dtype([("rows", ENTRY_TYPE, 10**5)]))[0]["rows"]


class EntryRecorder(Observer):
    def __init__(self, directory, _):
        self.entries = open_entries(directory)

    def observe_receive(self, peer, payload):
        for header in list_headers(payload):
            if not self.entries["time"][header.index]:
                self.entries[header.index] = (time.monotonic(), header.term, not header.round_sum)


def describe_rounds(entries):
    seconds, is_no_op = np.diff(entries["time"]), entries["is_no_op"][1:]
    is_first = (np.diff(entries["term"]) != 0) & ~is_no_op
    kinds = {
        "ordinary": ~(is_first | is_no_op),
        "first of a term": is_first,
        "no-op": is_no_op,
    }
    parts = (
        f"{mask.sum()} {kind} {seconds[mask].sum():.1f} s ({np.median(seconds[mask]):.3f} each)"
        for kind, mask in kinds.items()
        if mask.any()
    )
    return f"{seconds.sum():.1f} s; {', '.join(parts)}; slowest {np.sort(seconds)[-3:].round(2)}"


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--job", default="training.rounds=192")
    parser.add_argument("--faults", nargs="+", choices=FAULT_NAMES, default=FAULT_NAMES)
    parser.add_argument("--workers", type=int, default=24)
    arguments = parser.parse_args()
    if not (directory := arguments.directory).exists():
        write_long_task(directory, arguments.workers, ROW_COUNT, 1)
    job_path = write_job(directory, arguments.job, arguments.workers)
    for name in arguments.faults:
        with tempfile.TemporaryDirectory(dir=directory) as trial_name:
            trial = Path(trial_name)
            path = write_faults(trial / "faults.toml", arguments.workers)
            lines = path.read_text().splitlines()
            path.write_text(
                "\n".join(t for t in lines if name == "all" or name in t or "{" not in t)
            )
            create_observer = partial(EntryRecorder, trial)
            train_job(job_path, trial / "run", path, create_observer=create_observer)
            entries = open_entries(trial)
            print(f"{name}: {describe_rounds(entries[entries['time'] > 0])}", flush=True)


if __name__ == "__main__":
    main()
