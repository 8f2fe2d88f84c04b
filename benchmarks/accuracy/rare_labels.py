"""Compare default jobs on rare labels and rare keys with tuned central training.

Usage: python -m benchmarks.accuracy.rare_labels [--seed N] [--jobs N] [--model KIND] [DATA_SET ...]

Exits with 1 if a held-out loss is more than 3% above that of central training.
"""

import argparse
import functools
import itertools
import multiprocessing
import sys
import tempfile
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import msgspec
import numpy as np

from benchmarks.accuracy import runs
from benchmarks.accuracy.rare_label_data import DATA_SETS, write_data_set
from benchmarks.local_runs import start_training
from gradmesh import export_model, train_job
from gradmesh.data.batch import concatenate_batches
from gradmesh.training.factory import create_trainer
from gradmesh.training.model_file import load_model

TOLERANCE = 0.03
EXPORT_ROUNDS = (500, 1000, 3000)
LEARNING_RATES = (0.005, 0.03)
# `l2` is one of these over the row count.
PRECISIONS = (0.5, 2, 8, 24)
BATCH_SIZE, STEP_COUNT, CHECK_STEPS = 2048, 2000, 100


def train_central_model(job_path, probabilities, settings):
    """Return Adam's lowest held-out loss. Its rate decays linearly."""
    learning_rate, precision = settings
    manifest, shards, holdout = runs.load_task(job_path)
    rows, generator = concatenate_batches(shards), np.random.default_rng(0)
    config = msgspec.structs.replace(manifest.job.model, l2=precision / len(rows.labels))
    trainer = create_trainer(config, manifest.encoding)
    optimizer, losses = runs.ReferenceAdam(parameters := trainer.create_parameters(0)), []
    for step in range(STEP_COUNT):
        batch = runs.select_rows(rows, generator.integers(len(rows.labels), size=BATCH_SIZE))
        gradient = trainer.compute_gradient(parameters, batch)[1]
        optimizer.apply_step(gradient, learning_rate * (1 - step / STEP_COUNT))
        if (step + 1) % CHECK_STEPS == 0:
            scores = trainer.predict(parameters, holdout)
            losses.append(runs.compute_log_loss(scores, probabilities))
    return min(losses)


def write_job(directory, name, model, training=""):
    weights = 'weight_column = "weight"' if "sampled" in directory.name else ""
    (path := directory / f"{name}.toml").write_text(
        f'[data]\nshards = "shards/*"\n{weights}\n[model]\n{model}\n[training]\n{training}\n'
    )
    return path


def export_continuous_job(directory, name, model):
    paths = [directory / f"{name}-{number}.safetensors" for number in EXPORT_ROUNDS]
    (job_directory := directory / name).mkdir()
    (job_directory / "shards").symlink_to(directory / "shards")
    job_path = write_job(directory, name, model, 'mode = "continuous"')
    with start_training(job_path.rename(job_directory / "job.toml")) as (run, wait_until):
        for number, path in zip(EXPORT_ROUNDS, paths, strict=True):
            wait_until(lambda n=number: run.process_table.rows["round"].max() >= n)
            export_model(run.path, path)
    return paths


def train_jobs(directory, kind):
    """Return the model files of a default job, of a continuous one, and of a warm-started one."""
    model = f'kind = "{kind}"'
    train_job(write_job(directory, "default", model), directory / "default")
    initial = directory / "default" / "model.safetensors"
    return [
        initial,
        *export_continuous_job(directory, "cold", model),
        *export_continuous_job(directory, "warm", f'initial = "{initial}"\n{model}'),
    ]


def compare_training(root, name, kind, seed, executor):
    """The reference has all rows, also if the job has sampled ones."""
    (directory := root / f"{name}-{kind}").mkdir()
    (reference := directory / "reference").mkdir()
    probabilities = write_data_set(DATA_SETS[name], directory, seed)
    write_data_set(DATA_SETS[name]._replace(negative_weight=1), reference, seed)
    job_path = runs.write_job(reference, f'kind = "{kind}"')
    train = functools.partial(train_central_model, job_path, probabilities)
    central_loss = min(executor.map(train, itertools.product(LEARNING_RATES, PRECISIONS)))
    gaps = []
    for model in map(load_model, train_jobs(directory, kind)):
        holdout = runs.read_all(reference / "holdout.parquet", model.encoding)
        scores = model.trainer.predict(model.parameters, holdout)
        gaps.append(runs.compute_log_loss(scores, probabilities) / central_loss - 1)
    constant_loss = runs.compute_log_loss(probabilities.mean(), probabilities)
    cells = " | ".join(f"{gap:+.1%}" for gap in (*gaps, constant_loss / central_loss - 1))
    print(f"| {name} | {kind} | {cells} |", flush=True)
    return max(gaps)


def run_benchmark():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", help=", ".join(DATA_SETS).replace("%", "%%"))
    parser.add_argument("--model", nargs="+", default=["logistic", "mlp"])
    parser.add_argument("--jobs", type=int, default=2, help="central runs in parallel")
    parser.add_argument("--seed", type=int, default=5)
    arguments = parser.parse_args()
    exports = [f"{start} {number}" for start in ("Cold", "Warm") for number in EXPORT_ROUNDS]
    print(f"| Data set | Model | Default | {' | '.join(exports)} | Constant |")
    print("|---" * (len(exports) + 4) + "|", flush=True)
    executor = ProcessPoolExecutor(arguments.jobs, multiprocessing.get_context("spawn"))
    with tempfile.TemporaryDirectory() as root, executor:
        cases = itertools.product(arguments.names or DATA_SETS, arguments.model)
        gaps = [compare_training(Path(root), *case, arguments.seed, executor) for case in cases]
    return int(max(gaps) > TOLERANCE)


if __name__ == "__main__":
    sys.exit(run_benchmark())
