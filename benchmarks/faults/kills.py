"""Kills real workers at chosen points of the protocol while clients query them, job after job.

    python -m benchmarks.faults.kills OUTPUT_DIRECTORY --faults 1000

A fault hits the worker that has reached the point, its site, or all workers. Some faults pause the
worker instead, or erase or roll back its disk. The directory of a job that fails a check is kept.
"""

import argparse
import itertools
import json
import multiprocessing
import os
import random
import shutil
import signal
import socket
import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

from benchmarks.faults import crash_points, promises
from benchmarks.faults.private_features import LAYOUTS, create_job
from gradmesh.launcher.process_disks import copy_log, erase_directory
from gradmesh.provisioning.kit import read_manifest

ROUNDS = 200
NETWORK_KEYS = "reroute_rounds = 8"
MIN_DEFENDED_WORKERS = 20
ROUND_FAULT_COUNT = 16
END_FAULT_COUNT = 5
FAULT_FREQUENCIES = {"worker": 10, "site": 3, "all": 3, "pause": 2, "empty_disk": 1, "old_disk": 1}
PROGRESS_TIMEOUT_SECONDS = 120
POLL_SECONDS = 0.002
PROCESS_CONTEXT = multiprocessing.get_context("forkserver")


class ViolationError(Exception):
    pass


class Trial:
    """One job. Only one worker's disk is ever damaged, so that every quorum has an intact one."""

    def __init__(self, directory, generator):
        self.directory = directory
        self.generator = generator
        self.sites = [member.site for member in read_manifest(directory / "kits").members]
        self.processes = {}
        self.damaged_disks = set()
        self.counts = Counter()
        self.handled_count = 0
        self.round = 0
        self.is_over = False

    def run_job(self):
        with ThreadPoolExecutor(1) as executor:
            client = executor.submit(self.run_client)
            try:
                self.start_workers(range(len(self.sites)))
                self.inject_faults()
            finally:
                self.is_over = True
                self.kill_workers(list(self.processes))
            client.result()

    def run_client(self):
        while not self.is_over:
            paths = self.directory / "kits", self.directory / "client.jsonl"
            self.round = max(self.round, promises.record_client_answers(*paths))

    def inject_faults(self):
        generator = self.generator
        is_defended = len(self.sites) >= MIN_DEFENDED_WORKERS
        round_points = crash_points.ROUND_POINTS + crash_points.DEFENSE_ROUND_POINTS * is_defended
        tree_points = crash_points.TREE_POINTS + crash_points.DEFENSE_TREE_POINTS * is_defended
        round_points += tree_points * min(2, len(set(self.sites)) - 1)
        end_points = crash_points.END_POINTS + crash_points.DEFENSE_END_POINTS * is_defended
        for point in generator.sample(end_points, END_FAULT_COUNT):
            crash_points.arm_point(self.directory, point)
        for due_round in sorted(generator.sample(range(ROUNDS - 10), ROUND_FAULT_COUNT)):
            self.handle_points_until(lambda due_round=due_round: self.round >= due_round)
            crash_points.arm_point(self.directory, generator.choice(round_points))
        self.handle_points_until(lambda: False)

    def handle_points_until(self, is_done):
        """Also return once all workers have exited."""
        deadline = time.monotonic() + PROGRESS_TIMEOUT_SECONDS
        while True:
            for point, index in self.list_new_points():
                self.handled_count += 1
                self.inject_fault(point, index)
                deadline = time.monotonic() + PROGRESS_TIMEOUT_SECONDS
            exit_codes = {index: process.exitcode for index, process in self.processes.items()}
            if any(exit_codes.values()):
                raise ViolationError(f"the workers have the exit codes {exit_codes}")
            if is_done() or None not in exit_codes.values():
                return
            if time.monotonic() > deadline:
                raise ViolationError(f"the healed job stalls in round {self.round}: {exit_codes}")
            time.sleep(POLL_SECONDS)

    def list_new_points(self):
        return crash_points.list_reached_points(self.directory)[self.handled_count :]

    def inject_fault(self, point, index):
        (kind,) = self.generator.choices(*zip(*FAULT_FREQUENCIES.items(), strict=True))
        # Once the others have exited, a worker without its disk has nobody to get the model from.
        is_finishing = any(self.directory.glob("states/*/model.safetensors"))
        if kind.endswith("disk") and (self.damaged_disks - {index} or is_finishing):
            kind = "worker"
        with (self.directory / "faults.jsonl").open("a") as file:
            print(json.dumps([time.time(), self.round, point, index, kind]), file=file)
        self.counts[f"fault: {kind}"] += 1
        if kind == "pause":
            time.sleep(self.generator.uniform(0, 3))
            if self.processes[index].is_alive():
                os.kill(self.processes[index].pid, signal.SIGCONT)
            return
        site = [other for other in self.processes if self.sites[other] == self.sites[index]]
        victims = self.kill_workers({"site": site, "all": list(self.processes)}.get(kind, [index]))
        self.counts.update({"kill faults": bool(victims), "SIGKILLs": len(victims)})
        self.counts[f"point: {point.partition('.')[0]}"] += 1
        if kind == "all" and (audit := promises.audit_disks(self.directory)).verdict == "failed":
            raise ViolationError(f"the offline audit of the killed job gave {audit}")
        if kind == "worker" and self.generator.random() < 0.5:
            self.wait_for_other_workers(index)
        self.replace_disk(index, kind)
        self.generator.shuffle(victims)
        self.start_workers(victims)

    def wait_for_other_workers(self, index):
        """They must train on without worker `index`, unless another reaches a point first."""
        expected_round = min(self.round + 10, ROUNDS - 2)
        deadline = time.monotonic() + PROGRESS_TIMEOUT_SECONDS
        while self.round < expected_round and not self.list_new_points():
            if time.monotonic() > deadline:
                raise ViolationError(f"the job stalls in round {self.round} without worker {index}")
            time.sleep(POLL_SECONDS)

    def replace_disk(self, index, kind):
        """An old disk is a copy from the time of the job's first kill."""
        states, backups = self.directory / "states", self.directory / "backups"
        if not backups.exists():
            for other in self.processes:
                copy_log(states / str(other), backups / str(other))
        if kind.endswith("disk"):
            self.damaged_disks.add(index)
            erase_directory(states / str(index))
        if kind == "old_disk":
            copy_log(backups / str(index), states / str(index))

    def start_workers(self, indexes):
        directory = self.directory
        for index in indexes:
            paths = directory / "states" / str(index), directory / "histories", directory
            self.processes[index] = PROCESS_CONTEXT.Process(
                target=crash_points.run_recorded_worker, args=(directory, index, *paths)
            )
            self.processes[index].start()

    def kill_workers(self, indexes):
        """Return those of `indexes` that were running."""
        victims = [index for index in indexes if self.processes[index].is_alive()]
        for index in victims:
            self.processes[index].kill()
        for index in victims:
            self.processes[index].join()
        return victims


def reserve_addresses(stack):
    """Yield loopback addresses that a worker can bind, but that no other program is given."""
    while True:
        reserved = stack.enter_context(socket.socket())
        reserved.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        reserved.bind(("127.0.0.1", 0))
        yield f"127.0.0.1:{reserved.getsockname()[1]}"


def run_trial(directory, layout, seed, key_column_count):
    with ExitStack() as stack:
        create_job(
            directory, layout, reserve_addresses(stack), ROUNDS, NETWORK_KEYS, key_column_count
        )
        trial = Trial(directory, random.Random(seed))
        try:
            trial.run_job()
        except ViolationError as error:
            return [str(error)], trial.counts, 0.0
    violations, counts, weight_error = promises.check_finished_job(directory, trial.damaged_disks)
    return violations, counts + trial.counts, weight_error


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--faults", type=int, default=1000, help="The faults that send SIGKILL.")
    parser.add_argument("--seed", type=int, default=0, help="That of the first job.")
    parser.add_argument("--key-columns", type=int, default=0, help="They enlarge the model.")
    parser.add_argument("--layouts", nargs="+", choices=LAYOUTS, default=list(LAYOUTS))
    arguments = parser.parse_args()
    os.environ["OPENBLAS_NUM_THREADS"] = "1"
    PROCESS_CONTEXT.set_forkserver_preload([crash_points.__name__, promises.__name__])
    summary = promises.CampaignSummary()
    for seed in itertools.count(arguments.seed):
        name = arguments.layouts[seed % len(arguments.layouts)]
        directory = arguments.output_directory.absolute() / f"{seed}-{name}"
        result = run_trial(directory, LAYOUTS[name], seed, arguments.key_columns)
        if summary.add_job(directory.name, *result):
            shutil.rmtree(directory)
        if summary.counts["kill faults"] >= arguments.faults:
            sys.exit(summary.print_totals())


if __name__ == "__main__":
    main()
