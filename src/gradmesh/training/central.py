"""Training in one process on all shards: the reference for a decentralized run."""

from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence

import msgspec
import numpy as np

from gradmesh.arrays import FloatVector
from gradmesh.data.batch import Batch, BatchSource, concatenate_batches
from gradmesh.errors import DivergenceError
from gradmesh.training.config import TrainingConfig
from gradmesh.training.model_defaults import apply_model_defaults
from gradmesh.training.optimizer import Optimizer
from gradmesh.training.schedule import compute_learning_rate
from gradmesh.training.trainer import Trainer

# A short job must not be compared with an equally unconverged reference.
_MINIMUM_STEP_COUNT = 2000
# Larger batches save no call overhead, and their activations exceed the CPU cache.
_MAXIMUM_MERGED_ROW_COUNT = 2048


def train_centrally(
    trainer: Trainer,
    batch_sources: Sequence[BatchSource],
    training_config: TrainingConfig,
    objective_weights: Sequence[float] | None = None,
) -> FloatVector:
    """Minimize the weighted mean over `batch_sources` of the mean loss, plus the regularizer.

    This is synchronous data-parallel training: each step averages one minibatch gradient from every
    source, and it takes at least as many steps as a worker of the decentralized job.
    """
    weights = [1.0] * len(batch_sources) if objective_weights is None else objective_weights
    step_count = max(training_config.rounds * training_config.min_local_steps, _MINIMUM_STEP_COUNT)
    config = msgspec.structs.replace(
        apply_model_defaults(training_config, trainer), rounds=step_count
    )
    parameters = trainer.create_parameters(config.seed)
    optimizer = Optimizer(config, trainer.layout)
    for step_index in range(step_count):
        batches = (source.read_batch(step_index) for source in batch_sources)
        direction = np.zeros_like(parameters)
        for batch, weight in _merge_batches(zip(batches, weights, strict=True)):
            direction += weight / len(weights) * trainer.compute_gradient(parameters, batch)[1]
        optimizer.apply_step(parameters, direction, compute_learning_rate(config, step_index))
    if not np.isfinite(parameters).all():
        raise DivergenceError("central training diverged; lower training.learning_rate")
    return parameters


def _merge_batches(batches: Iterable[tuple[Batch, float]]) -> Iterator[tuple[Batch, float]]:
    """Concatenate batches of equal size and weight, which preserves the weighted sum of means."""
    groups: defaultdict[tuple[int, float], list[Batch]] = defaultdict(list)
    for batch, weight in batches:
        if len(batch.labels):
            groups[len(batch.labels), weight].append(batch)
    for (row_count, weight), group in groups.items():
        part_size = max(1, _MAXIMUM_MERGED_ROW_COUNT // row_count)
        for start in range(0, len(group), part_size):
            part = group[start : start + part_size]
            yield concatenate_batches(part), weight * len(part)
