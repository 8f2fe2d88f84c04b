"""Times each stage of `gradmesh train` until all workers train, and then restarts of one worker.

Usage: python -m benchmarks.scaling.start_time [--workers N] [--starts N]

The job is that of `thousand_workers`. Each stage has the seconds since the command's start, and the
workers' CPU seconds so far.
"""

import argparse
import os
import shutil
import signal
import tempfile
import time
from collections import Counter
from pathlib import Path

from benchmarks.local_runs import find_pids, start_training, sum_cpu_seconds
from benchmarks.scaling.thousand_workers import write_job
from gradmesh.worker.event_log import read_event_messages

RESTART_COUNT = 3


def time_restart(rows, index, pid, wait_until):
    start_count, start_time = rows["start_count"][index], time.monotonic()
    os.kill(pid, signal.SIGKILL)
    wait_until(lambda: rows["start_count"][index] > start_count)
    step_index = rows["step_index"][index]
    wait_until(lambda: rows["is_active"][index] and rows["step_index"][index] > step_index)
    return time.monotonic() - start_time


def time_start(job_path, worker_count):
    start_time = time.monotonic()
    with start_training(job_path) as (run, wait_until):
        rows = run.process_table.rows[:worker_count]
        stages = {
            "kits": lambda: True,
            "forked": rows["start_count"].all,
            "loaded": rows["is_loaded"].all,
            "listen": rows["port"].all,
            "train": rows["is_active"].all,
        }
        for name, condition in stages.items():
            wait_until(condition)
            seconds, pids = time.monotonic() - start_time, find_pids(run, worker_count)
            print(f"{name} {seconds:.1f} ({sum_cpu_seconds(pids):.0f})", end=", ", flush=True)
        indexes = range(1, worker_count, worker_count // RESTART_COUNT)[:RESTART_COUNT]
        restart_seconds = [time_restart(rows, i, pids[i], wait_until) for i in indexes]
        print("restarts", *(f"{seconds:.1f}" for seconds in restart_seconds))
    messages = Counter(
        message[:40]
        for index in range(worker_count)
        for event in ("election", "waiting", "start_timeout")
        for message in read_event_messages(run.get_state_directory(index), event)
    )
    print(f"  {dict(messages.most_common(5))}", flush=True)
    shutil.rmtree(run.path)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--workers", type=int, default=1000)
    parser.add_argument("--starts", type=int, default=3)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        job_path = write_job(Path(directory), options.workers)
        for _ in range(options.starts):
            time_start(job_path, options.workers)


if __name__ == "__main__":
    main()
