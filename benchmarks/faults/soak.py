"""Check that a long job uses flat resources and keeps an exact audit.

Usage: python -m benchmarks.faults.soak simulator [--rounds N]
       python -m benchmarks.faults.soak processes [--seconds N]

One worker is killed early and never returns, and messages are lost, duplicated and cut. Exits with
1 if the audit is not exact, or if a resource's peak in the last third of the run exceeds its peak
in the first third by more than 10%.
"""

import argparse
import os
import sys
import tempfile
import time
from pathlib import Path

import msgspec

from benchmarks.local_runs import count_descriptors, find_pids, query_run, start_training, sum_field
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
PROCESS_COUNT = 6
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


def soak_processes(seconds, samples):
    """Return whether no process restarted and the audit of the stopped run is exact."""
    with tempfile.TemporaryDirectory() as directory:
        job_path = generate_dataset(Path(directory), worker_count=PROCESS_COUNT, row_count=40_000)
        job_path.write_text(
            f"{job_path.read_text()}[training]\nbatch_size = 32\nrounds = {PROCESS_ROUNDS}\n"
        )
        faults_path = job_path.with_name("faults.toml")
        faults_path.write_text(format_faults(PROCESS_ROUNDS))
        with start_training(job_path, "--faults", faults_path) as (run, wait_until):
            rows = run.process_table.rows[:PROCESS_COUNT]
            # A sample cannot read a process that is being killed.
            wait_until(
                lambda: rows["round"].max() > KILL_ROUND and not run.process_table.find_pid(0)
            )
            start = time.monotonic()
            for index in range(1, SAMPLE_COUNT + 1):
                time.sleep(max(0, start + seconds * index / SAMPLE_COUNT - time.monotonic()))
                pids = find_pids(run, PROCESS_COUNT)
                sample = {
                    "memory KiB": sum_field(pids, "status", "VmRSS"),
                    "disk bytes": sum(
                        map(DirectoryReader(Path("/")).get_size, run.path.rglob("*"))
                    ),
                    "descriptors": count_descriptors(pids),
                    "threads": sum_field(pids, "status", "Threads"),
                }
                record_sample(samples, rows["round"].max(), sample)
        audit, network = query_run("audit", run), ProtocolSettings(rounds=1).network
        term_count = rows["round"].max() // network.reroute_rounds
        print(f"terms: {term_count}; starts: {rows['start_count']}; {audit}")
        return audit["passed"] and audit["relative_error"] == 0 and rows["start_count"].max() == 1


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
