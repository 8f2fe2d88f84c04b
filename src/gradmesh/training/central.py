"""Training in one process on all shards: the reference for a decentralized run."""

from collections.abc import Sequence

import numpy as np

from gradmesh.arrays import FloatVector
from gradmesh.data.batch import BatchSource
from gradmesh.training.config import TrainingConfig
from gradmesh.training.optimizer import Optimizer
from gradmesh.training.schedule import compute_learning_rate
from gradmesh.training.trainer import Trainer


def train_centrally(
    trainer: Trainer,
    batch_sources: Sequence[BatchSource],
    training_config: TrainingConfig,
    objective_weights: Sequence[float] | None = None,
) -> FloatVector:
    """Minimize the weighted mean over `batch_sources` of the mean loss, plus the regularizer."""
    weights = [1.0] * len(batch_sources) if objective_weights is None else objective_weights
    parameters = trainer.create_parameters(training_config.seed)
    optimizer = Optimizer(training_config, trainer.layout)
    for step_index in range(training_config.rounds):
        direction = np.zeros_like(parameters)
        for source, weight in zip(batch_sources, weights, strict=True):
            batch = source.read_batch(step_index)
            if len(batch.labels):
                direction += weight / len(weights) * trainer.compute_gradient(parameters, batch)[1]
        optimizer.apply_step(
            parameters, direction, compute_learning_rate(training_config, step_index)
        )
    return parameters
