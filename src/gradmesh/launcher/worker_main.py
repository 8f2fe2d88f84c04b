"""A worker of a local run in a new interpreter, for a model that cannot run in a forked process."""

import sys
from pathlib import Path

from gradmesh.client.run_directory import RunDirectory
from gradmesh.launcher.process_faults import create_fault_injector
from gradmesh.launcher.processes import run_local_worker
from gradmesh.threads import exit_if_blocked
from gradmesh.worker.lifecycle import create_null_observer


def create_worker_command(run: RunDirectory, job_path: Path, faults_path: Path | None) -> list[str]:
    """Return the command line of this module, without the worker's index at its end."""
    return [
        sys.executable,
        "-P",
        "-m",
        __name__,
        *map(str, (run.path, job_path, faults_path or "")),
    ]


def run_worker_command(run_path: str, job_path: str, faults_path: str, index: str) -> int:
    run = RunDirectory(Path(run_path))
    injector = create_fault_injector(
        Path(faults_path) if faults_path else None, Path(job_path), run
    )
    return run_local_worker(run, int(index), create_null_observer, injector.create_driver)


if __name__ == "__main__":
    exit_code = run_worker_command(*sys.argv[1:])
    exit_if_blocked(exit_code)
    sys.exit(exit_code)
