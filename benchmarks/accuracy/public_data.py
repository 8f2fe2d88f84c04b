"""Compare `gradmesh train` with default settings against tuned central training, on public data.

Usage: python -m benchmarks.accuracy.public_data [--jobs N] [--seed N] [DATA_SET ...]

Exits with 1 if a held-out loss is more than 2% above that of central training.
"""

import argparse
import multiprocessing
import shutil
import sys
import tempfile
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from benchmarks.accuracy import runs
from benchmarks.accuracy.central_tuning import tune_centrally
from benchmarks.accuracy.data_sets import TEST_SETS, TUNING_SETS, write_data_set

TOLERANCE = 0.02
MODELS = {
    "logistic": 'kind = "logistic"',
    "mlp": 'kind = "mlp"',
    "PyTorch": 'factory = "plain_network:PlainNetwork"',
}


def compare_training(directory: Path, model_name: str, executor) -> float:
    job_path = runs.write_job(directory, MODELS[model_name])
    task = runs.load_task(job_path)
    scores, seconds = runs.run_training(job_path, task.holdout)
    loss = runs.compute_log_loss(scores, task.holdout.labels)
    central, *_ = tune_centrally(job_path, executor)
    gap = loss / central["loss"] - 1
    print(
        f"| {directory.name} | {model_name} | {central['loss']:.5f} | {central['learning_rate']}, "
        f"{central['l2']}, {central['epoch']} | {loss:.5f} | {gap:+.2%} | {seconds:.1f} |",
        flush=True,
    )
    return gap


def run_benchmark() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", help=", ".join(TEST_SETS | TUNING_SETS))
    parser.add_argument("--jobs", type=int, default=2, help="central runs in parallel")
    parser.add_argument("--seed", type=int, default=1, help="selects the holdout and the shards")
    arguments, gaps = parser.parse_args(), []
    print("| Data set | Model | Central loss | Its rate, l2, epoch | Loss | Gap | Seconds |")
    print("|---" * 7 + "|", flush=True)
    executor = ProcessPoolExecutor(arguments.jobs, multiprocessing.get_context("spawn"))
    with tempfile.TemporaryDirectory() as root, executor:
        for name in arguments.names or TEST_SETS:
            write_data_set(name, directory := Path(root, name), arguments.seed)
            shutil.copy(Path(__file__).with_name("plain_network.py"), directory)
            gaps += [compare_training(directory, model_name, executor) for model_name in MODELS]
    return int(max(gaps) > TOLERANCE)


if __name__ == "__main__":
    sys.exit(run_benchmark())
