"""Plot the excess loss of logistic regression on fresh rows, by the number of workers.

Usage: python -m benchmarks.scaling.speedup [--plot PATH] [--workers N ...] [--jobs N] [--processes]

The trees run on the real core in the simulator, or with `--processes` in `gradmesh train`. The
rotating hubs are a synchronous NumPy model of push-pull with one link for each worker and round.
"""

import itertools
import math
import os
import subprocess
import sys
import tempfile
import zlib
from functools import partial
from pathlib import Path

import numpy as np
from matplotlib.figure import Figure
from safetensors.numpy import load_file

from benchmarks.local_runs import COMMAND
from benchmarks.scaling.simulations import (
    LOCAL_STEPS,
    SITE_COUNT,
    SITES,
    SourceLearner,
    create_parser,
    run_cases,
    train_model,
)
from benchmarks.scaling.thousand_workers import write_job
from gradmesh.optimizers.schedule import compute_learning_rate
from gradmesh.training.config import TrainingConfig
from gradmesh.training.layout import ParameterLayout, TensorSpec
from gradmesh.training.objective import compute_probabilities
from gradmesh.worker.model_output import MODEL_FILE_NAME

FEATURE_COUNT = 127
BATCH_SIZE = 4
LEARNING_RATES = (0.1, 0.2, 0.4, 0.8, 1.6)
RATE_COLUMN = np.array(LEARNING_RATES, np.float32)[:, None]
MODEL_SHAPE = (len(LEARNING_RATES), FEATURE_COUNT)
HUB_COUNT = 6
# 3% of a run of the default length, as in the standard fault mix.
HUB_ROUNDS = 6


class FreshRows:
    """New rows in every step. Sites have different feature means and the same true model."""

    true_weights = np.random.default_rng(1).normal(0, FEATURE_COUNT**-0.5, FEATURE_COUNT)
    site_means = np.random.default_rng(2).normal(0, 0.1, (SITE_COUNT, FEATURE_COUNT))

    def __init__(self, site, seed):
        self._mean, self._rng = self.site_means[site], np.random.default_rng([3, seed])

    def sample_features(self, row_count):
        features = self._rng.standard_normal((row_count, FEATURE_COUNT), np.float32)
        features += self._mean
        return features

    def compute_values(self, model, step_count):
        """The vector has one model for each learning rate, whose gradient includes that rate."""
        features = self.sample_features(BATCH_SIZE * step_count)
        labels = self._rng.random(len(features)) < compute_probabilities(
            features @ self.true_weights
        )
        residuals = compute_probabilities(model.reshape(MODEL_SHAPE) @ features.T) - labels
        values = RATE_COLUMN * (residuals @ features) / len(features)
        return values.astype(np.float32).ravel()


def train_on_trees(sources, config):
    layout = ParameterLayout([TensorSpec("models", MODEL_SHAPE)])

    def create_learner(index):
        return SourceLearner(layout, config, sources[index])

    return train_model("open", len(sources), config.rounds, layout.parameter_count, create_learner)[
        0
    ]


class FreshRowTrainer:
    """A worker's first minibatch only seeds its `FreshRows`."""

    layout = ParameterLayout([TensorSpec("models", MODEL_SHAPE)])
    _source = None

    def __init__(self, config, encoding):
        pass

    def create_parameters(self, seed):
        return np.zeros(self.layout.parameter_count, np.float32)

    def compute_gradient(self, parameters, batch):
        if self._source is None:
            seed = zlib.crc32(batch.numeric.tobytes())
            self._source = FreshRows(seed % SITE_COUNT, seed)
        return 1.0, self._source.compute_values(parameters, 1)

    def predict(self, parameters, batch):
        return np.full(len(batch.labels), 0.5, np.float32)


def train_in_processes(sources, config):
    tables = (
        '[model]\nfactory = "benchmarks.scaling.speedup:FreshRowTrainer"\n'
        f"[training]\nrounds = {config.rounds}\nlocal_steps = {LOCAL_STEPS}\n"
        f'optimizer = "sgd"\nlearning_rate = 1.0\nschedule = "{config.schedule}"\n'
    )
    with tempfile.TemporaryDirectory() as directory:
        job_path, run_path = write_job(Path(directory), len(sources), tables), f"{directory}/run"
        environment = os.environ | {"PYTHONPATH": os.pathsep.join(sys.path)}
        command = [*COMMAND, "train", job_path, "--output-directory", run_path]
        subprocess.run(command, env=environment, stdout=sys.stderr, check=True)
        return load_file(f"{run_path}/{MODEL_FILE_NAME}")["models"]


def train_on_hubs(sources, config):
    """Half of the links go to a hub. Push-sum weights keep the steps of the hubs stable."""
    count, generator = len(sources), np.random.default_rng(0)
    models, trackers, gradients = np.zeros((3, count, math.prod(MODEL_SHAPE)))
    weights = np.ones((count, 1))
    for position in range(config.rounds):
        if position % HUB_ROUNDS == 0:
            hubs = generator.choice(count, HUB_COUNT, replace=False)
        peers = np.where(
            generator.random(count) < 0.5,
            generator.choice(hubs, count),
            generator.permutation(count),
        )
        trackers -= gradients
        for index, source in enumerate(sources):
            gradients[index] = source.compute_values(models[index], LOCAL_STEPS)
        trackers += gradients
        models -= compute_learning_rate(config, position) * trackers / np.maximum(weights, 1)
        models = (models + models[peers]) / 2
        for values in (trackers, weights):
            values /= 2
            np.add.at(values, peers, values.copy())
    return models.mean(axis=0)


SCHEDULES = {"gradmesh routing": train_on_trees, "rotating hubs": train_on_hubs}
PROCESS_SCHEDULES = SCHEDULES | {"gradmesh routing": train_in_processes}


def measure_excess_losses(schedules, schedule, worker_count, rounds):
    """Return the final model's expected log loss above the true model's, by learning rate."""
    sources = [
        FreshRows(index * SITE_COUNT // worker_count, index) for index in range(worker_count)
    ]
    config = TrainingConfig(rounds=rounds, optimizer="sgd", learning_rate=1.0, schedule="quadratic")
    models = schedules[schedule](sources, config).reshape(MODEL_SHAPE)
    holdout = np.vstack([FreshRows(s, worker_count + s).sample_features(5000) for s in SITES])
    true_logits = holdout @ FreshRows.true_weights

    def compute_loss(logits):
        return np.mean(np.logaddexp(0, logits) - compute_probabilities(true_logits) * logits)

    logits = models.astype(np.float64) @ holdout.T
    return [compute_loss(row) - compute_loss(true_logits) for row in logits]


def plot_losses(losses, worker_counts, rounds, path):
    figure = Figure(figsize=(10, 4), layout="constrained")
    by_workers, by_rate = figure.subplots(1, 2, sharey=True)
    for schedule, color in zip(SCHEDULES, ("C0", "C3"), strict=True):
        best = [min(losses[schedule, count]) for count in worker_counts]
        by_workers.loglog(worker_counts, best, "o-", color=color, label=schedule)
        for count, style in zip(worker_counts, itertools.cycle(("o--", "s-", "^:"))):
            label = f"{schedule}, {count} workers"
            by_rate.loglog(LEARNING_RATES, losses[schedule, count], style, color=color, label=label)
    first = min(losses["gradmesh routing", worker_counts[0]]) * worker_counts[0]
    by_workers.plot(worker_counts, first / np.array(worker_counts), "k:", label="linear speedup")
    by_workers.set(xlabel="workers, each count at its best learning rate", ylabel="excess log loss")
    by_rate.set(xlabel="peak learning rate")
    for axes, ticks in ((by_workers, worker_counts), (by_rate, LEARNING_RATES)):
        axes.set_xticks(ticks, map(str, ticks))
        axes.set_xticks([], minor=True)
        axes.legend(fontsize="x-small")
    figure.suptitle(f"Logistic regression on fresh data after {rounds} rounds")
    figure.savefig(path, dpi=110)


def run_benchmark():
    parser = create_parser(__doc__)
    parser.add_argument("--plot", type=Path, default=Path("speedup.png"))
    parser.add_argument("--processes", action="store_true")
    arguments = parser.parse_args()
    schedules = PROCESS_SCHEDULES if arguments.processes else SCHEDULES
    losses = dict(run_cases(partial(measure_excess_losses, schedules), schedules, arguments))
    print("| Schedule | Workers |", *(f"{rate} |" for rate in LEARNING_RATES))
    for (schedule, count), values in losses.items():
        print(f"| {schedule} | {count} |", *(f"{value:.2e} |" for value in values))
    plot_losses(losses, sorted(arguments.workers), arguments.rounds, arguments.plot)


if __name__ == "__main__":
    run_benchmark()
