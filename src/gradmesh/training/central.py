"""Training in one process on all shards: the reference for a decentralized run."""

from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence

import numpy as np

from gradmesh.arrays import FloatVector
from gradmesh.data.batch import Batch, BatchSource, concatenate_batches
from gradmesh.errors import DivergenceError
from gradmesh.optimizers.schedule import compute_learning_rate
from gradmesh.training.config import TrainingConfig
from gradmesh.training.logistic import LogisticTrainer
from gradmesh.training.trainer import Trainer

# A short job must not be compared with an equally unconverged reference.
_MINIMUM_STEP_COUNT = 2000
# Larger batches save no call overhead, and their activations exceed the CPU cache.
_MAXIMUM_MERGED_ROW_COUNT = 2048
# journal/optimizer-defaults.md has the measurements behind Adam's settings.
_LEARNING_RATE, _LOGISTIC_LEARNING_RATE = 0.05, 0.1
_DECAYS = (0.9, 0.999)
_EPSILON = 1e-4
# Smaller weights are set to zero, before their products become slow subnormal numbers.
_MIN_MAGNITUDE = 1e-12


def train_centrally(
    trainer: Trainer, batch_sources: Sequence[BatchSource], training_config: TrainingConfig
) -> FloatVector:
    """Minimize the mean over `batch_sources` of the mean loss, plus the regularizer.

    This is synchronous data-parallel Adam, whatever the job's optimizer. Each step averages one
    minibatch from every source, and it reads at least as many as a worker of the job.
    """
    step_count = max(
        training_config.horizon_rounds * training_config.min_local_steps, _MINIMUM_STEP_COUNT
    )
    is_logistic = isinstance(trainer, LogisticTrainer)
    config = TrainingConfig(
        rounds=step_count,
        learning_rate=_LOGISTIC_LEARNING_RATE if is_logistic else _LEARNING_RATE,
        schedule="quadratic",
    )
    parameters = trainer.create_parameters(training_config.seed)
    moments = np.zeros_like(parameters), np.zeros_like(parameters)
    for step_index in range(step_count):
        batches = (source.read_batch(step_index) for source in batch_sources)
        direction = np.zeros_like(parameters)
        for batch, count in _merge_batches(batches):
            direction += count / len(batch_sources) * trainer.compute_gradient(parameters, batch)[1]
        rate = compute_learning_rate(config, step_index)
        _apply_adam(parameters, moments, direction, rate, step_index + 1)
    if not np.isfinite(parameters).all():
        raise DivergenceError("central training diverged; lower training.learning_rate")
    return parameters


def _apply_adam(
    parameters: FloatVector,
    moments: Sequence[FloatVector],
    gradient: FloatVector,
    learning_rate: float,
    step_count: int,
) -> None:
    averages = []
    for moment, decay, values in zip(moments, _DECAYS, (gradient, gradient**2), strict=True):
        moment += (1 - decay) * (values - moment)
        moment[np.abs(moment) < _MIN_MAGNITUDE**2] = 0
        averages.append(moment / (1 - decay**step_count))
    parameters -= learning_rate * averages[0] / (np.sqrt(averages[1]) + _EPSILON)
    parameters[np.abs(parameters) < _MIN_MAGNITUDE] = 0


def _merge_batches(batches: Iterable[Batch]) -> Iterator[tuple[Batch, int]]:
    """Concatenate batches of equal size, and yield each result with its number of parts."""
    groups: defaultdict[int, list[Batch]] = defaultdict(list)
    for batch in batches:
        if len(batch.labels):
            groups[len(batch.labels)].append(batch)
    for row_count, group in groups.items():
        part_size = max(1, _MAXIMUM_MERGED_ROW_COUNT // row_count)
        for start in range(0, len(group), part_size):
            part = group[start : start + part_size]
            yield concatenate_batches(part), len(part)
