"""Compare 256 rounds of `gradmesh train` with 2,048 steps of tuned synchronous Adam on equal rows.

Usage: python -m benchmarks.accuracy.long_task DIRECTORY [--workers N] [--seed N]

It writes the data unless DIRECTORY exists: a generated task, whose held-out loss has no label
noise, or the public one that --data-set names. Exits with 1 if the job's loss is more than
0.5% above that of the best Adam setting.
"""

import argparse
import itertools
import sys
from functools import partial
from pathlib import Path

import msgspec
import numpy as np

from benchmarks.accuracy import runs
from benchmarks.accuracy.long_task_data import write_long_task
from gradmesh.data.batch import concatenate_batches
from gradmesh.training.factory import create_trainer

TOLERANCE = 0.005
ROUNDS = 256
STEP_COUNT = 2048
BATCH_SIZE = 128
WARMUP_STEP_COUNT = 40
LEARNING_RATES = (0.014, 0.028, 0.056, 0.112)
# Multiples of the job's default.
L2_FACTORS = (0.1, 0.3, 1, 3, 10)
MODEL = 'kind = "mlp"\nhidden_sizes = [64, 32]'


def train_synchronously(task: runs.Task, probabilities, settings: tuple[float, float]) -> float:
    learning_rate, l2 = settings
    config = msgspec.structs.replace(task.manifest.job.model, l2=l2)
    trainer = create_trainer(config, task.manifest.encoding)
    parameters = trainer.create_parameters(0)
    optimizer = runs.ReferenceAdam(parameters, betas=(0.9, 0.99), eps=1e-7)
    for step in range(STEP_COUNT):
        rows = np.arange(step * BATCH_SIZE, (step + 1) * BATCH_SIZE)
        batch = concatenate_batches(
            [runs.select_rows(shard, rows % len(shard.labels)) for shard in task.shards]
        )
        factor = min(1, (step + 1) / WARMUP_STEP_COUNT) * (1 - step / STEP_COUNT)
        optimizer.apply_step(trainer.compute_gradient(parameters, batch)[1], factor * learning_rate)
    return runs.compute_log_loss(trainer.predict(parameters, task.holdout), probabilities)


def run_benchmark() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--workers", type=int, default=24)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--data-set")
    arguments = parser.parse_args()
    if not (directory := arguments.directory).exists():
        if arguments.data_set:
            # Only the public data sets need further packages.
            from benchmarks.accuracy.data_sets import write_data_set

            write_data_set(arguments.data_set, directory, arguments.seed, arguments.workers)
        else:
            write_long_task(directory, arguments.workers, STEP_COUNT * BATCH_SIZE, arguments.seed)
    write_job = partial(runs.write_job, directory, training=f"rounds = {ROUNDS}")
    task = runs.load_task(write_job(MODEL))
    probabilities = (
        task.holdout.labels if arguments.data_set else np.load(directory / "probabilities.npy")
    )
    default_l2 = task.manifest.job.model.l2
    l2_values = [factor * default_l2 for factor in L2_FACTORS]
    results = sorted(
        (train_synchronously(task, probabilities, settings), settings)
        for settings in itertools.product(LEARNING_RATES, l2_values)
    )
    reference_loss, (learning_rate, l2) = results[0]
    default_loss = min(loss for loss, (_, value) in results if value == default_l2)
    print(f"Adam with the job's l2 of {default_l2:.1e}: {default_loss:.5f}")
    print(f"Adam (rate {learning_rate}, l2 {l2:.1e}): {reference_loss:.5f}", flush=True)
    scores, seconds = runs.run_training(write_job(MODEL), task.holdout)
    loss = runs.compute_log_loss(scores, probabilities)
    print(f"gradmesh: {loss:.5f}, {loss / reference_loss - 1:+.2%}, {seconds:.1f} s")
    return int(loss / reference_loss - 1 > TOLERANCE)


if __name__ == "__main__":
    sys.exit(run_benchmark())
