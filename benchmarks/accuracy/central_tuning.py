"""Tuned central training: Adam on all rows, at the settings and epoch of the best held-out loss.

It selects on the held-out rows themselves, which favors it over a job that never sees them.
"""

import functools
import itertools
from pathlib import Path

import msgspec
import numpy as np

from benchmarks.accuracy.runs import ReferenceAdam, compute_log_loss, load_task, select_rows
from gradmesh.data.batch import concatenate_batches
from gradmesh.training.factory import create_trainer

LEARNING_RATES = (0.001, 0.003, 0.01, 0.03)
L2_VALUES = (0.0, 1e-5, 1e-4, 3e-4, 1e-3)
BATCH_SIZE = 256
MAX_EPOCH_COUNT = 100
# After this many epochs without a better loss, the rate falls by 4, up to `DECAY_COUNT` times.
PLATEAU_EPOCH_COUNT = 3
DECAY_COUNT = 2


def train_epochs(job_path: Path, settings: tuple[float, float]) -> dict:
    learning_rate, l2 = settings
    manifest, shards, holdout = load_task(job_path)
    trainer = create_trainer(msgspec.structs.replace(manifest.job.model, l2=l2), manifest.encoding)
    rows, parameters = concatenate_batches(shards), trainer.create_parameters(0)
    optimizer, generator = ReferenceAdam(parameters), np.random.default_rng(0)
    losses, decay_count, plateau_count = [], 0, 0
    while len(losses) < MAX_EPOCH_COUNT and decay_count <= DECAY_COUNT:
        order = generator.permutation(len(rows.labels))
        for indexes in np.array_split(order, len(order) // BATCH_SIZE):
            _, gradient = trainer.compute_gradient(parameters, select_rows(rows, indexes))
            optimizer.apply_step(gradient, learning_rate / 4**decay_count)
        loss = compute_log_loss(trainer.predict(parameters, holdout), holdout.labels)
        plateau_count = 0 if loss < 0.9999 * min(losses, default=np.inf) else plateau_count + 1
        losses.append(loss)
        if plateau_count == PLATEAU_EPOCH_COUNT:
            decay_count, plateau_count = decay_count + 1, 0
    epoch = 1 + int(np.argmin(losses))
    return {"loss": min(losses), "learning_rate": learning_rate, "l2": l2, "epoch": epoch}


def tune_centrally(job_path: Path, executor) -> list[dict]:
    """Return the result of each setting, best first."""
    grid = itertools.product(LEARNING_RATES, L2_VALUES)
    results = executor.map(functools.partial(train_epochs, job_path), grid)
    return sorted(results, key=lambda result: result["loss"])
