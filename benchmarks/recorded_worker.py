"""Runs one worker as `gradmesh worker` does, and records its history for the checker.

    python benchmarks/recorded_worker.py KIT SHARD STATE_DIRECTORY HISTORY_DIRECTORY

Keep HISTORY_DIRECTORY on a disk that the test does not damage. `check_deployment.py` checks the
collected directories.
"""

import argparse
from functools import partial
from pathlib import Path

from gradmesh.runtime.kit import load_kit
from gradmesh.runtime.worker import run_worker
from gradmesh.testing.history import FileRecorder


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    for name in ("kit", "shard", "state_directory", "history_directory"):
        parser.add_argument(name, type=Path)
    arguments = parser.parse_args()
    run_worker(
        load_kit(arguments.kit),
        arguments.shard,
        arguments.state_directory,
        create_observer=partial(FileRecorder, arguments.history_directory),
    )


if __name__ == "__main__":
    main()
