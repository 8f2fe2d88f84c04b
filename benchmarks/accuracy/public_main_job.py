"""Train the main job on a public data set, under the standard fault mix, to its end.

Usage: python -m benchmarks.accuracy.public_main_job DATA_SET [--rounds N] [--seed N] [--jobs N]

Exits with 1 unless the audit passes, and the held-out loss is within 2% of tuned central training.
"""

import argparse
import multiprocessing
import sys
import tempfile
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import gradmesh
from benchmarks.accuracy.central_tuning import tune_centrally
from benchmarks.accuracy.data_sets import TEST_SETS, write_data_set
from benchmarks.accuracy.public_data import TOLERANCE
from benchmarks.faults.time_to_target import write_faults, write_job

WORKER_COUNT = 24


def run_benchmark() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("name", choices=TEST_SETS)
    parser.add_argument("--rounds", type=int, default=256)
    parser.add_argument("--seed", type=int, default=1, help="selects the holdout and the shards")
    parser.add_argument("--jobs", type=int, default=2, help="central runs in parallel")
    arguments = parser.parse_args()
    executor = ProcessPoolExecutor(arguments.jobs, multiprocessing.get_context("spawn"))
    with tempfile.TemporaryDirectory() as root, executor:
        directory = Path(root)
        write_data_set(arguments.name, directory, arguments.seed, WORKER_COUNT)
        keys = f'training.rounds={arguments.rounds};data.holdout="holdout.parquet"'
        job_path = write_job(directory, keys, WORKER_COUNT)
        faults_path = write_faults(directory / "faults.toml", WORKER_COUNT)
        central_loss = tune_centrally(job_path, executor)[0]["loss"]
        report = gradmesh.train_job(job_path, directory / "run", faults_path)
    gap = report.metrics.log_loss / central_loss - 1
    print(
        f"central training: {central_loss:.5f}; gradmesh: {report.metrics.log_loss:.5f}, "
        f"{gap:+.2%}, {report.extension_rounds} repeated rounds, audit {report.audit.verdict}"
    )
    return int(gap > TOLERANCE or report.audit.verdict != "passed")


if __name__ == "__main__":
    sys.exit(run_benchmark())
