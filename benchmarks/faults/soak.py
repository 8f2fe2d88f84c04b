"""Check that a long job uses flat resources and keeps an exact audit.

Usage: python -m benchmarks.faults.soak simulator [--rounds N]
       python -m benchmarks.faults.soak processes [--seconds N]

One worker is killed early and never returns, and messages are lost, duplicated and cut. Every 5 s,
a process is killed or paused. Exits with 1 if the audit is not exact, or if a figure's peak in
the last third of the run exceeds its peak in the first third by more than 10%.
"""

import argparse
import os
import random
import signal
import sys
import tempfile
import time
from pathlib import Path

import msgspec

from benchmarks.local_runs import count_descriptors, query_run, start_training, sum_field
from gradmesh.client.stop import send_signal
from gradmesh.data.synthetic import generate_dataset
from gradmesh.protocol import LIMITED_WEIGHT, ProtocolSettings
from gradmesh.simulation.faults import FaultPlan
from gradmesh.simulation.simulator import Simulator
from gradmesh.simulation.weight_test import create_topology, create_weight_test
from gradmesh.storage.disk import DirectoryReader

SAMPLE_COUNT = 30
MAX_GROWTH = 1.1
KILL_ROUND = 200
SIMULATED_WORKER_COUNT = 4
# The smallest job with the defence, and a few more.
PROCESS_COUNT = 22
CHURN_SECONDS = 5
# More than the processes can reach, so that the duration ends the run.
PROCESS_ROUNDS = 100_000_000


def format_faults(rounds):
    return (
        "[messages]\nloss_rate = 0.02\nduplicate_rate = 0.01\ncut_rate = 0.0005\n"
        f'[[faults]]\nkind = "kill"\nworkers = [0]\nstart = {KILL_ROUND / rounds}\n'
    )


def record_sample(samples, round_number, sample):
    samples.append(sample)
    print(f"round {round_number}:", ", ".join(f"{k} {v}" for k, v in sample.items()), flush=True)


def soak_simulator(rounds, samples):
    """Return whether the audit was exact at every sample."""
    faults = msgspec.toml.decode(format_faults(rounds), type=FaultPlan)
    topology = create_topology([SIMULATED_WORKER_COUNT], outbound_only=[3])
    simulator = Simulator(
        create_weight_test(ProtocolSettings(rounds=rounds), topology, faults=faults)
    )
    workers, is_exact = simulator.workers.values(), True
    for index in range(1, SAMPLE_COUNT + 1):
        while simulator.progress < index / SAMPLE_COUNT:
            simulator.step()
        audit = simulator.audit()
        is_exact &= not audit.violations
        sample = {
            "memory KiB": sum_field([os.getpid()], "status", "VmRSS"),
            "disk bytes": sum(
                w.disk.get_size(name) for w in workers for name in w.disk.list_names()
            ),
        }
        record_sample(samples, round(simulator.progress * rounds), sample)
    simulator.run_until_finished()
    models = simulator.get_final_models()
    error = max(abs(model[1:] * len(models) - 1).max() for model in models.values())
    print(f"largest weight error of a live worker: {error:.2g}; {simulator.audit()}")
    return is_exact and not simulator.audit().violations and error <= 1 - LIMITED_WEIGHT


def disturb_worker(run, generator):
    """Kill or pause one of the first half of the workers, and return after `CHURN_SECONDS`."""
    pid = run.process_table.find_pid(generator.randrange(1, PROCESS_COUNT // 2))
    if pid:
        send_signal(pid, generator.choice([signal.SIGKILL, signal.SIGSTOP]))
    time.sleep(pause_seconds := generator.uniform(0, CHURN_SECONDS))
    if pid:
        send_signal(pid, signal.SIGCONT)
    time.sleep(CHURN_SECONDS - pause_seconds)


def soak_processes(seconds, samples):
    """Return whether no undisturbed process restarted and the audit of the stopped run is exact."""
    with tempfile.TemporaryDirectory() as directory:
        job_path = generate_dataset(Path(directory), worker_count=PROCESS_COUNT, row_count=40_000)
        job_path.write_text(
            f"{job_path.read_text()}[training]\nbatch_size = 32\nrounds = {PROCESS_ROUNDS}\n"
        )
        faults_path = job_path.with_name("faults.toml")
        faults_path.write_text(format_faults(PROCESS_ROUNDS))
        with start_training(job_path, "--faults", faults_path) as (run, wait_until):
            rows, generator = run.process_table.rows[:PROCESS_COUNT], random.Random(0)
            wait_until(lambda: rows["round"].max() > KILL_ROUND)
            # A restart would hide a leak.
            undisturbed = range(PROCESS_COUNT // 2, PROCESS_COUNT)
            pids, start = list(map(run.process_table.find_pid, undisturbed)), time.monotonic()
            for index in range(1, SAMPLE_COUNT + 1):
                first_round, started_at = rows["round"].max(), time.monotonic()
                while time.monotonic() < start + seconds * index / SAMPLE_COUNT:
                    disturb_worker(run, generator)
                round_count = max(1, rows["round"].max() - first_round)
                sample = {
                    "memory KiB": sum_field(pids, "status", "VmRSS"),
                    "disk bytes": sum(
                        map(DirectoryReader(Path("/")).get_size, run.path.rglob("*"))
                    ),
                    "descriptors": count_descriptors(pids),
                    "threads": sum_field(pids, "status", "Threads"),
                    "round ms": round(1000 * (time.monotonic() - started_at) / round_count),
                }
                record_sample(samples, rows["round"].max(), sample)
        audit, start_counts = query_run("audit", run), rows["start_count"]
        print(f"starts: {start_counts}; {audit}")
        is_exact = audit["passed"] and audit["relative_error"] == 0
        return is_exact and start_counts[undisturbed].max() == 1


def run_benchmark():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("mode", choices=("simulator", "processes"))
    parser.add_argument("--rounds", type=int, default=1_000_000)
    parser.add_argument("--seconds", type=float, default=3600)
    arguments, samples = parser.parse_args(), []
    if arguments.mode == "simulator":
        has_passed = soak_simulator(arguments.rounds, samples)
    else:
        has_passed = soak_processes(arguments.seconds, samples)
    third = SAMPLE_COUNT // 3
    for name in samples[0]:
        first, last = (max(s[name] for s in part) for part in (samples[:third], samples[-third:]))
        print(f"peak {name}: {first} in the first third, {last} in the last")
        has_passed &= last <= MAX_GROWTH * first
    print("passed" if has_passed else "FAILED")
    return int(not has_passed)


if __name__ == "__main__":
    sys.exit(run_benchmark())
