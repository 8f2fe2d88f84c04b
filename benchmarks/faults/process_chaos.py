"""Kill real workers under load: python -m benchmarks.faults.process_chaos NEW_DIRECTORY.

One job runs twice: without faults, and with SIGKILLs at random times, pauses, partitions, message
faults and cut connections, while a client polls `gradmesh status`. The second run must pass the
history checker and the exact audit, and come within 1% of the first run's held-out loss. Its
result may name a worker only for a cause that docs/guarantees.md gives.
"""

import argparse
import json
import multiprocessing
import os
import random
import signal
import statistics
import subprocess
import sys
import time
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path

from gradmesh.client.run_directory import RunDirectory
from gradmesh.client.status import get_job_status
from gradmesh.client.stop import send_signal
from gradmesh.data.synthetic import generate_dataset
from gradmesh.launcher.train import train_job
from gradmesh.verification.history.checker import check_history
from gradmesh.verification.history.recorder import FileRecorder

MAX_LOSS_RATIO = 1.01
# This part of the kills aims at a recent victim, which is then usually still recovering.
REPEATED_VICTIM_RATE = 0.1
KILL_INTERVAL_SECONDS = 0.02


@dataclass(frozen=True)
class Workload:
    worker_count: int = 100
    kill_count: int = 1000
    pause_count: int = 20
    rounds: int = 2000
    seed: int = 0

    @property
    def outbound_only(self):
        return list(range(self.worker_count - self.worker_count // 5, self.worker_count))


@dataclass
class Outcome:
    figures: dict = field(default_factory=dict)
    failures: list = field(default_factory=list)


def write_job(directory, workload):
    job_path = generate_dataset(
        directory,
        worker_count=workload.worker_count,
        row_count=10_000 * workload.worker_count,
        seed=workload.seed,
    )
    with job_path.open("a") as file:
        file.write(f"[training]\nrounds = {workload.rounds}\n")
        file.write(f"[network]\noutbound_only = {workload.outbound_only}\n")
    return job_path


def write_faults(path, workload):
    rng = random.Random(workload.seed)

    def format_fault(kind, worker_count, start, length, options=""):
        workers = sorted(rng.sample(range(workload.worker_count), max(1, worker_count)))
        window = f"start = {start}\nend = {start + length}"
        return f'[[faults]]\nkind = "{kind}"\nworkers = {workers}\n{window}\n{options}\n'

    tenth = workload.worker_count // 10
    tables = [
        "[messages]\nloss_rate = 0.02\nduplicate_rate = 0.01\nreorder_rate = 0.01\n"
        "cut_rate = 0.002\n",
        *(
            format_fault("pause", tenth // 5, rng.uniform(0, 0.95), 0.02)
            for _ in range(workload.pause_count)
        ),
        *(
            format_fault("partition", tenth, start, 0.05, f'direction = "{direction}"')
            for start, direction in ((0.15, "both"), (0.4, "inbound"), (0.65, "outbound"))
        ),
        # All workers die at once, in addition to `kill_count`.
        format_fault("kill", workload.worker_count, 0.55, 0),
    ]
    path.write_text("".join(tables))


def kill_workers(run, workload, training):
    """Send SIGKILLs at uniformly random points of the run, and return how many were delivered."""
    rng, table = random.Random(workload.seed), run.process_table
    due_positions = sorted(rng.uniform(1, workload.rounds) for _ in range(workload.kill_count))
    victims, killed_processes = [], set()
    while len(victims) < workload.kill_count and not training.done():
        time.sleep(rng.uniform(0, KILL_INTERVAL_SECONDS))
        position = statistics.median(table.rows["position"][: workload.worker_count].tolist())
        if position < due_positions[len(victims)]:
            continue
        is_repeated = victims and rng.random() < REPEATED_VICTIM_RATE
        index = rng.choice(victims[-5:] if is_repeated else range(workload.worker_count))
        # A killed process stays in the table for a moment, and must not count twice.
        pid = table.find_pid(index)
        if pid and (index, pid) not in killed_processes and send_signal(pid, signal.SIGKILL):
            victims.append(index)
            killed_processes.add((index, pid))
    return len(victims)


def poll_status(run, training, outcome):
    """Run `gradmesh status` until the job ends. No call may fail, and no round may fall."""
    command = [sys.executable, "-m", "gradmesh", "status", str(run.path), "--json"]
    rounds, durations = {}, []
    while not durations or not training.done():
        start = time.monotonic()
        process = subprocess.run(command, capture_output=True, text=True)
        durations.append(time.monotonic() - start)
        if process.returncode:
            outcome.failures.append(f"status exited with {process.returncode}: {process.stderr}")
            continue
        for worker in json.loads(process.stdout)["workers"]:
            index, previous_round = worker["index"], rounds.get(worker["index"], 0)
            if worker["round"] < previous_round:
                outcome.failures.append(f"status: {worker} follows round {previous_round}")
            rounds[index] = worker["round"]
    outcome.figures["status calls"] = len(durations)
    outcome.figures["slowest status, s"] = round(max(durations), 2)


def train_with_faults(pool, job_path, directory, workload, outcome):
    run, faults_path = RunDirectory(directory / "faulty-run"), directory / "faults.toml"
    write_faults(faults_path, workload)
    create_observer = partial(FileRecorder, directory / "history")
    training = pool.submit(
        train_job, job_path, run.path, faults_path, create_observer=create_observer
    )
    while not run.is_set_up and not training.done():
        time.sleep(0.05)
    if not training.done():
        with ThreadPoolExecutor(1) as threads:
            kills = threads.submit(kill_workers, run, workload, training)
            poll_status(run, training, outcome)
        outcome.figures["random kills"] = kills.result()
    return training.result()


def check_run(directory, workload, report, reference, outcome):
    history_directory = directory / "history"
    history = check_history([history_directory], expect_final=True)
    loss_ratio = report.metrics.log_loss / reference.metrics.log_loss
    run, audit = RunDirectory(directory / "faulty-run"), report.audit
    outcome.figures |= {
        **history.counts,
        "named workers": len(report.missing_workers),
        "history bytes": sum(path.stat().st_size for path in history_directory.iterdir()),
        "repeated rounds": report.extension_rounds,
        "fault-free loss": round(reference.metrics.log_loss, 6),
        "loss ratio": round(loss_ratio, 5),
    }
    requirements = {
        f"fewer than {workload.kill_count} kills were delivered": (
            outcome.figures["random kills"] == workload.kill_count
        ),
        f"the audit did not pass exactly: {audit}": audit.passed and audit.relative_error == 0,
        "a worker did not finish": all(
            worker.state == "finished" for worker in get_job_status(run.path).workers
        ),
        f"workers {report.missing_workers} are named": not report.missing_workers,
        f"the repairs took {report.extension_rounds} rounds, above twice the job's": (
            report.extension_rounds <= 2 * workload.rounds
        ),
        "the final models differ": report.has_consensus,
        f"the loss is {loss_ratio:.4f} times the fault-free loss": loss_ratio <= MAX_LOSS_RATIO,
    }
    outcome.failures += [message for message, is_met in requirements.items() if not is_met]
    outcome.failures += map(str, history.violations + history.exemptions)


def run_chaos(directory, workload):
    job_path, outcome = write_job(directory / "data", workload), Outcome()
    # `train_job` forks, so it needs a process without threads.
    context = multiprocessing.get_context("spawn")
    with ProcessPoolExecutor(1, context, max_tasks_per_child=1) as pool:
        start = time.monotonic()
        reference = pool.submit(train_job, job_path, directory / "fault-free-run").result()
        middle = time.monotonic()
        report = train_with_faults(pool, job_path, directory, workload, outcome)
    outcome.figures["fault-free run, s"] = round(middle - start, 1)
    outcome.figures["faulty run, s"] = round(time.monotonic() - middle, 1)
    check_run(directory, workload, report, reference, outcome)
    return outcome


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="keeps the data, both runs and the history")
    parser.add_argument("--workers", type=int, default=Workload.worker_count)
    parser.add_argument("--kills", type=int, default=Workload.kill_count)
    parser.add_argument("--rounds", type=int, default=Workload.rounds)
    parser.add_argument("--seed", type=int, default=Workload.seed)
    parser.add_argument("--cores", type=int, default=16)
    arguments = parser.parse_args()
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[-arguments.cores :])
    workload = Workload(arguments.workers, arguments.kills, arguments.rounds, arguments.seed)
    outcome = run_chaos(arguments.directory.absolute(), workload)
    for name, value in outcome.figures.items():
        print(f"{name}: {value}")
    print(*outcome.failures[:20], f"failures: {len(outcome.failures)}", sep="\n")
    sys.exit(bool(outcome.failures))


if __name__ == "__main__":
    main()
