"""Runs one job in several sites under kills, pauses, partitions and membership changes.

    python -m benchmarks.faults.sites NEW_DIRECTORY KIND SEED

The job runs in its own network, mount and process namespaces. Exits with 1 unless every member
ends with the same file, which names no worker and is within 2% of an independent solution.
"""

import argparse
import os
import random
import signal
import subprocess
import sys
import time
from pathlib import Path

import numpy as np
from safetensors import safe_open

from benchmarks.faults.sites.deployment import Deployment, get_model_path, wait_until
from benchmarks.faults.sites.scenarios import KINDS, create_scenario

TOLERANCE = 0.02
TIMEOUT_SECONDS = 1500
MIN_MEMBER_COUNT = 4
EARLY_STOPPING_FAULT_ROUNDS = 250
NAMESPACE_OPTIONS = ("--map-root-user", "--net", "--pid", "--mount-proc", "--kill-child")


def inject_fault(job, kind, generator):
    members, seconds = sorted(job.members), generator.choice([0, 1, 3, 8])
    index = job.leader if kind == "leader" and job.leader in members else generator.choice(members)
    print(f"round {job.get_round()}: {kind} at worker {index} for {seconds} s", flush=True)
    if kind == "pause":
        job.processes[index].send_signal(signal.SIGSTOP)
        time.sleep(seconds)
        job.processes[index].send_signal(signal.SIGCONT)
    elif kind == "partition":
        job.network.partitioned_sites.add(job.sites[index])
        time.sleep(seconds + 1)
        job.network.partitioned_sites.clear()
    elif kind == "add":
        job.add_worker()
    elif kind == "remove":
        if len(members) > MIN_MEMBER_COUNT:
            job.remove_worker(index)
    else:
        site = [other for other in members if job.sites[other] == job.sites[index]]
        job.kill_workers(indexes := {"site": site, "all": members}.get(kind, [index]))
        time.sleep(seconds)
        job.start_workers(indexes)


def run_job(job, generator):
    job.start_job()
    last_round = job.scenario.rounds or EARLY_STOPPING_FAULT_ROUNDS
    for due_round in sorted(generator.sample(range(2, last_round), generator.randint(3, 7))):
        is_due = wait_until(lambda r=due_round: job.get_round() >= r, TIMEOUT_SECONDS)
        if not is_due or job.has_result():
            break
        inject_fault(job, generator.choice(job.scenario.faults), generator)
    processes = [job.processes[index] for index in job.members]
    wait_until(lambda: None not in [process.poll() for process in processes], TIMEOUT_SECONDS)


def check_result(job):
    exit_codes = {index: process.poll() for index, process in job.processes.items()}
    if any(exit_codes.values()) or any(exit_codes[index] is None for index in job.members):
        yield f"the workers have the exit codes {exit_codes}"
        return
    if indexes := [index for index in job.members if not get_model_path(index).exists()]:
        yield f"workers {indexes} have no model file"
        return
    if len({get_model_path(index).read_bytes() for index in job.members}) > 1:
        yield "the model files differ"
    with safe_open(get_model_path(min(job.members)), "numpy") as file:
        names = sorted(file.keys(), key=lambda name: name.endswith("bias"))
        model = np.concatenate([file.get_tensor(name).ravel() for name in names])
        for key in ("missing_workers", "clipped_workers"):
            if file.metadata()[key] not in ("[]", "{}"):
                yield f"{key} is {file.metadata()[key]}"
    problem, indexes = job.problem, sorted(job.members - set(job.scenario.empty_workers))
    optimum = problem.compute_optimum(indexes)
    if job.scenario.rounds:
        errors = [abs(problem.compute_weight(model, i, len(indexes)) - 1) for i in indexes]
    else:
        # Early stopping withholds rows, so the weights do not follow from the whole shards.
        compute_loss = problem.compute_holdout_loss
        errors = [compute_loss(model, i) / compute_loss(optimum, i) - 1 for i in indexes]
    errors += [abs(model[i]) / optimum[indexes].mean() for i in job.processes.keys() - job.members]
    print(f"largest error of a worker: {max(errors):.2%}")
    if not max(errors) <= TOLERANCE:
        yield f"the errors of workers {indexes} and the removed ones are {np.round(errors, 3)}"


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("kind", choices=KINDS)
    parser.add_argument("seed", type=int)
    arguments = parser.parse_args()
    if "HAS_NAMESPACES" not in os.environ:
        os.environ |= {"HAS_NAMESPACES": "1", "OMP_NUM_THREADS": "1", "PYTHONPATH": os.getcwd()}
        os.execvp("unshare", ["unshare", *NAMESPACE_OPTIONS, *sys.orig_argv])
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    arguments.output_directory.mkdir(parents=True)
    os.chdir(arguments.output_directory)
    generator = random.Random(f"{arguments.kind} {arguments.seed}")
    job = Deployment(create_scenario(arguments.kind, generator), arguments.seed)
    run_job(job, generator)
    violations = sorted({*check_result(job), *job.violations})
    print("FAIL" if violations else "PASS", arguments.kind, arguments.seed, *violations)
    return int(bool(violations))


if __name__ == "__main__":
    sys.exit(main())
