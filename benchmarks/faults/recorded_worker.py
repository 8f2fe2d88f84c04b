"""Runs one worker as `gradmesh worker` does, and records its history for the checker.

    python -m benchmarks.faults.recorded_worker KIT SHARD STATE HISTORY [--faults FILE]

Message faults, partitions, slow workers and attacks on the worker's own shard come from the fault
file, and follow the worker's own round. Kills and disk faults must come from outside.

Keep HISTORY on a disk that the test does not damage. `check_deployment.py` checks the
collected directories.
"""

import argparse
from functools import partial
from pathlib import Path
from types import SimpleNamespace

from gradmesh.launcher.process_attacks import install_attacker_core
from gradmesh.launcher.process_worker import FaultyDriver
from gradmesh.provisioning.kit import load_kit
from gradmesh.simulation.fault_file import load_fault_plan
from gradmesh.simulation.fault_schedule import FaultSchedule
from gradmesh.verification.history.recorder import FileRecorder
from gradmesh.worker.driver import WorkerDriver
from gradmesh.worker.job_worker import run_worker


class OwnSchedule:
    """Stands in for the launcher's shared clock."""

    def __init__(self, schedule, rounds):
        self.node = None
        self._schedule = schedule
        self._rounds = rounds

    def get_current(self):
        if self.node and self.node.reported_round is not None:
            position = self.node.state.plan.position
            list(self._schedule.advance(position / self._rounds))
        return self._schedule


def create_faulty_driver(arguments, components):
    manifest = components.kit.manifest
    plan = load_fault_plan(arguments.faults, manifest.job, manifest.members)
    schedule = OwnSchedule(FaultSchedule(plan, manifest.members), manifest.job.training.rounds)
    if components.index in schedule.get_current().attacker_indexes:
        run = SimpleNamespace(
            find_shard={components.index: arguments.shard}.__getitem__,
            get_state_directory=lambda _: arguments.state_directory,
            read_record=lambda: SimpleNamespace(job_directory="."),
        )
        components = install_attacker_core(components, schedule, run)
    schedule.node = components.node
    return FaultyDriver(components, schedule)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    for name in ("kit", "shard", "state_directory", "history_directory"):
        parser.add_argument(name, type=Path)
    parser.add_argument("--faults", type=Path)
    arguments = parser.parse_args()
    create_driver = partial(create_faulty_driver, arguments)
    run_worker(
        load_kit(arguments.kit),
        arguments.shard,
        arguments.state_directory,
        create_observer=partial(FileRecorder, arguments.history_directory),
        create_driver=create_driver if arguments.faults else WorkerDriver,
    )


if __name__ == "__main__":
    main()
