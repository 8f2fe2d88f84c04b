"""Compares a continuous job's exports and result with fixed jobs, on real processes.

python -m benchmarks.accuracy.moving_average [--rows N] [--positive-rate R] [--model KIND]
    [--merchants N]
"""

import argparse
import os
import subprocess
import sys
import tempfile
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

import gradmesh
from benchmarks.local_runs import COMMAND, start_training

EXAMPLES = Path(__file__).parents[2] / "examples"
MODELS = {
    "logistic": 'kind = "logistic"',
    "mlp": 'kind = "mlp"',
    "factory": 'factory = "factorization_machine:FactorizationMachine"',
}


def write_rare_key_data(directory, arguments):
    """Each merchant has its own effect on the label, and most have few rows."""
    generator, row_count = np.random.default_rng(arguments.seed), arguments.rows * 4 // 3
    merchants = (generator.random(row_count) ** 3.5 * arguments.merchants).astype(int)
    numeric = generator.normal(size=(5, row_count))
    logits = generator.normal(-3, 1.2, arguments.merchants)[merchants]
    logits += 0.7 * numeric[0] - 0.6 * abs(numeric[1]) + 0.5 * numeric[2] * numeric[3]
    columns = {f"feature_{index}": values for index, values in enumerate(numeric)}
    columns["merchant"] = np.char.add("m", merchants.astype(str))
    columns["label"] = (generator.logistic(size=row_count) < logits).astype(np.int8)
    (directory / "shards").mkdir()
    for index, name in enumerate(["shards/0", "shards/1", "shards/2", "holdout"]):
        table = pa.table({key: values[index::4] for key, values in columns.items()})
        pq.write_table(table, directory / f"{name}.parquet")


def write_job(directory, name, model, training):
    path = directory / name / "job.toml"
    path.parent.mkdir()
    path.write_text(f'data.shards = "../shards/*"\n[model]\n{model}\n[training]\n{training}\n')
    return path


def compute_loss(directory, model_path, model):
    factory = model.split('"')[1] if model.startswith("factory") else None
    holdout_path = directory / "holdout.parquet"
    return gradmesh.evaluate_files(model_path, holdout_path, trusted_factory=factory).log_loss


def train_continuous_job(directory, model, export_rounds):
    """Return the path of each export and of the result, with its round."""
    job_path, paths = write_job(directory, "continuous", model, 'mode = "continuous"'), {}
    with start_training(job_path) as (run, wait_until):
        for round_number in export_rounds:
            wait_until(lambda n=round_number: run.process_table.rows["round"].max() >= n)
            path = job_path.with_name(f"{round_number}.safetensors")
            paths[path] = gradmesh.export_model(run.path, path).round
        gradmesh.finish_job(run.path)
        wait_until(run.model_path.exists)
    return paths | {run.model_path: gradmesh.get_job_status(run.path).total_rounds}


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rows", type=int, default=600_000)
    parser.add_argument("--positive-rate", type=float, default=0.03)
    parser.add_argument("--model", choices=MODELS, default="mlp")
    parser.add_argument("--rounds", type=int, nargs="+", default=[300, 1000, 3000])
    parser.add_argument("--merchants", type=int, help="use data with this many keys, mostly rare")
    parser.add_argument("--seed", type=int, default=7)
    arguments = parser.parse_args()
    os.environ["PYTHONPATH"], model = str(EXAMPLES), MODELS[arguments.model]
    sys.path.append(str(EXAMPLES))
    with tempfile.TemporaryDirectory() as name:
        directory, sizes = Path(name), {"worker_count": 3, "row_count": arguments.rows}
        if arguments.merchants:
            write_rare_key_data(directory, arguments)
        else:
            gradmesh.generate_dataset(
                directory, **sizes, positive_rate=arguments.positive_rate, seed=arguments.seed
            )
        for path, rounds in train_continuous_job(directory, model, arguments.rounds).items():
            job_path = write_job(directory, f"fixed-{rounds}", model, f"rounds = {rounds}")
            command = [*COMMAND, "train", job_path, "--output-directory", job_path.with_name("run")]
            subprocess.run(command, check=True, capture_output=True)
            loss, expected = (
                compute_loss(directory, item, model)
                for item in (path, job_path.with_name("run") / "model.safetensors")
            )
            print(f"{path.name}, round {rounds}: {loss:.5f}, {loss / expected - 1:+.2%}")


if __name__ == "__main__":
    main()
