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
from benchmarks.faults.time_to_target import ROW_COUNT, write_faults, write_job
from gradmesh.client.process_table import map_array
from gradmesh.launcher.train import train_job
from gradmesh.protocol import decode_message
from gradmesh.worker.observer import Observer

FAULT_NAMES = ("none", "loss", "slow", "kill", "partition", "all")
VERSION_TYPE = np.dtype([("time", "f8"), ("term", "i8"), ("is_idle", "?"), ("is_last_part", "?")])


def open_versions(directory):
    return map_array(directory / "versions", np.dtype([("rows", VERSION_TYPE, 10**5)]))[0]["rows"]


class VersionRecorder(Observer):
    def __init__(self, directory, _):
        self.versions = open_versions(directory)

    def observe_receive(self, peer, payload):
        version = decode_message(payload).version
        if version and not self.versions["time"][(header := version.header).number]:
            flags = header.progress.idle_count > 0, header.max_age <= header.progress.idle_count
            self.versions[header.number] = (time.monotonic(), header.term, *flags)


def describe_rounds(versions):
    seconds, is_idle = np.diff(versions["time"]), versions["is_idle"][1:]
    is_first = (np.diff(versions["term"]) != 0) & ~is_idle
    is_last_part = versions["is_last_part"][:-1] & ~is_first & ~is_idle
    kinds = {
        "ordinary": ~(is_first | is_last_part | is_idle),
        "first of a term": is_first,
        "in the last part": is_last_part,
        "idle": is_idle,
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
            create_observer = partial(VersionRecorder, trial)
            train_job(job_path, trial / "run", path, create_observer=create_observer)
            versions = open_versions(trial)
            print(f"{name}: {describe_rounds(versions[versions['time'] > 0])}", flush=True)


if __name__ == "__main__":
    main()
