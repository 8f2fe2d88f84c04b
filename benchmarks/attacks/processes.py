"""Run several attacks at once on real processes, with the standard fault mix and lost disks.

Usage: python -m benchmarks.attacks.processes DIRECTORY [--runs N] [--workers N] [--seed N]

Each run trains the MLP on the long task twice: with its faults only, and with its attacks too. It
fails if the second job has no single model, fails the audit, names an honest worker, takes more
than twice as long, or has a loss more than 5% higher. DIRECTORY keeps the files of failed runs.
"""

import argparse
import json
import random
import shutil
import subprocess
import sys
import time
from pathlib import Path

import msgspec

from benchmarks.attacks.data import LONG_TASK, LONG_TASK_ROUNDS, format_job, load_task
from benchmarks.attacks.placement import parse_faults
from benchmarks.attacks.suite import GROUPS
from benchmarks.attacks.trials import read_commit
from benchmarks.local_runs import COMMAND

TIMEOUT_SECONDS = 600
MAX_TIME_RATIO = 2
MAX_LOSS_RATIO = 1.05
MESSAGE_KEYS = ("loss_rate = 0.02", "duplicate_rate = 0.01")
ATTACK_GROUPS = ("workers", "aggregators", "roots", "protocol", "protocol")


def draw_faults(worker_count, generator):
    """Return the ordinary faults, the attackers, and their attacks."""
    order, count = generator.sample(range(worker_count), worker_count), worker_count // 20
    starts = [generator.uniform(0.1, 0.8) for _ in range(3)]
    site = f"site-{generator.randrange(6)}"
    faults = [
        {"kind": "slow", "workers": order[count : 3 * count]},
        {"kind": "kill", "workers": order[3 * count : 4 * count], "end": starts[0] + 0.03},
        {"kind": "disk_loss", "workers": order[4 * count : 5 * count]},
        {"kind": "partition", "sites": [site], "end": starts[2] + 0.1},
    ]
    for fault, start in zip(faults[1:], starts, strict=True):
        fault["start"] = start
    attacks = " + ".join(generator.choice(GROUPS[name])["attack"] for name in ATTACK_GROUPS)
    return faults, order[:count], attacks


def run_job(job_path, directory, faults, message_keys=MESSAGE_KEYS, is_simulated=False):
    """Return the report, or None if there is none, and the seconds."""
    shutil.rmtree(directory, ignore_errors=True)
    directory.mkdir(parents=True)
    lines = ["[messages]", *message_keys]
    for fault in msgspec.to_builtins(faults):
        lines += [
            "[[faults]]",
            *(f"{k} = {json.dumps(v)}" for k, v in fault.items() if v is not None),
        ]
    (directory / "faults.toml").write_text("\n".join(lines))
    if is_simulated:
        command = [*COMMAND, "simulate"]
    else:
        command = ["timeout", str(TIMEOUT_SECONDS), *COMMAND, "train", "--output-directory", "run"]
    options = [job_path, "--faults", "faults.toml", "--json"]
    started_at = time.monotonic()
    process = subprocess.run([*command, *options], cwd=directory, capture_output=True, text=True)
    (directory / "output.txt").write_text(process.stdout + process.stderr)
    return json.loads(process.stdout or "null"), time.monotonic() - started_at


def list_named_workers(report):
    return {*report["audit"]["missing_workers"], *report["audit"]["underweighted_workers"]}


def check_run(job_path, directory, worker_count, seed):
    faults, attackers, attacks = draw_faults(worker_count, random.Random(seed))
    baseline, baseline_seconds = run_job(job_path, directory / "baseline", faults)
    faults += parse_faults(attacks, attackers)
    report, seconds = run_job(job_path, directory / "attacked", faults)
    print(f"seed {seed}, workers {attackers}: {attacks}")
    if not (baseline and report):
        print(f"  failed: a job has no result after {baseline_seconds:.0f} s and {seconds:.0f} s")
        return False
    loss_ratio = report["metrics"]["log_loss"] / baseline["metrics"]["log_loss"]
    named = sorted(list_named_workers(report) - {*attackers})
    problems = {
        "failed audit": report["audit"]["verdict"] == "failed",
        f"named {named}, and {sorted(list_named_workers(baseline))} without attacks": named,
        "time": seconds > MAX_TIME_RATIO * baseline_seconds,
        "loss": loss_ratio > MAX_LOSS_RATIO,
    }
    outcome = "; ".join(name for name, is_present in problems.items() if is_present)
    figures = f"loss {loss_ratio - 1:+.1%}, {seconds:.0f} s against {baseline_seconds:.0f} s"
    print(f"  {figures}: {f'failed: {outcome}' if outcome else 'passed'}", flush=True)
    if not outcome:
        shutil.rmtree(directory)
    return not outcome


def run_benchmark():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--runs", type=int, default=10)
    parser.add_argument("--workers", type=int, default=26)
    parser.add_argument("--seed", type=int, default=21)
    arguments = parser.parse_args()
    directory, count = arguments.directory, arguments.workers
    task = load_task(directory / "data", read_commit(), LONG_TASK, count, "mlp", 21)
    job_path = task.job_path.with_stem("processes")
    network = f"[network]\nreroute_rounds = {round(0.03 * LONG_TASK_ROUNDS)}\n"
    job_path.write_text(format_job(LONG_TASK, count, "mlp", 21, False) + network)
    seeds = range(arguments.seed, arguments.seed + arguments.runs)
    passed_count = sum(check_run(job_path, directory / f"run-{s}", count, s) for s in seeds)
    print(f"{passed_count} of {len(seeds)} runs passed")
    return int(passed_count < len(seeds))


if __name__ == "__main__":
    sys.exit(run_benchmark())
