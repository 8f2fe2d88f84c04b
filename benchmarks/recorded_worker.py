"""Runs one worker as `gradmesh worker` does, and records its history for the checker.

    python benchmarks/recorded_worker.py KIT SHARD STATE_DIRECTORY HISTORY_DIRECTORY [--faults FILE]

Message faults, partitions, slow workers and attacks on the worker's own shard come from the fault
file, and follow the worker's own round. Kills and disk faults must come from outside.

Keep HISTORY_DIRECTORY on a disk that the test does not damage. `check_deployment.py` checks the
collected directories.
"""

import argparse
from functools import partial
from pathlib import Path
from types import SimpleNamespace

from gradmesh.launcher.process_worker import FaultyDriver
from gradmesh.provisioning.kit import load_kit
from gradmesh.simulation.fault_file import load_fault_plan
from gradmesh.simulation.fault_schedule import FaultSchedule
from gradmesh.verification.history.recorder import FileRecorder
from gradmesh.worker.driver import WorkerDriver
from gradmesh.worker.job_worker import run_worker


class OwnSchedule:
    """Stands in for the launcher's shared clock."""

    clock = SimpleNamespace(round_seconds=0.0)

    def __init__(self, schedule, rounds):
        self.core = None
        self._schedule = schedule
        self._rounds = rounds

    def get_current(self):
        published = self.core and self.core.published
        if published and published.progress.has_joined:
            list(self._schedule.advance(published.progress.position / self._rounds))
        return self._schedule


def create_faulty_driver(faults_path, shard_path, components):
    manifest = components.kit.manifest
    plan = load_fault_plan(faults_path, manifest.job, manifest.members)
    schedule = OwnSchedule(FaultSchedule(plan, manifest.members), manifest.job.training.rounds)
    if components.index in schedule.get_current().attacker_indexes:
        shards = SimpleNamespace(find_shard={components.index: shard_path}.__getitem__)
        components = install_attacker(components, schedule, shards)
    schedule.core = components.core
    return FaultyDriver(components, schedule)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    for name in ("kit", "shard", "state_directory", "history_directory"):
        parser.add_argument(name, type=Path)
    parser.add_argument("--faults", type=Path)
    arguments = parser.parse_args()
    create_driver = partial(create_faulty_driver, arguments.faults, arguments.shard)
    run_worker(
        load_kit(arguments.kit),
        arguments.shard,
        arguments.state_directory,
        create_observer=partial(FileRecorder, arguments.history_directory),
        create_driver=create_driver if arguments.faults else WorkerDriver,
    )


if __name__ == "__main__":
    main()
