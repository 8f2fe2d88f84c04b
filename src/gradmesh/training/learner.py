"""Adapts a `Trainer` to the protocol: gradients at every worker, and steps at the root."""

from typing import Protocol, runtime_checkable

import numpy as np

from gradmesh.data.batch import BatchSource
from gradmesh.optimizers import create_root_optimizer
from gradmesh.protocol.learning import Gradient, GradientSource, GradientTask, RootOptimizer
from gradmesh.training.config import TrainingConfig
from gradmesh.training.trainer import Trainer


@runtime_checkable
class LearnerProvider(Protocol):
    """A `Trainer` that supplies its own gradient source and root optimizer."""

    def create_gradient_source(
        self, batch_source: BatchSource, objective_weight: float, config: TrainingConfig
    ) -> GradientSource:
        """The caller removes the validation rows from `batch_source`, and computes their loss."""
        ...

    def create_optimizer(self, config: TrainingConfig) -> RootOptimizer: ...


def create_gradient_source(
    trainer: Trainer,
    batch_source: BatchSource,
    objective_weight: float,
    training_config: TrainingConfig,
) -> GradientSource:
    """Create the gradient source of a worker whose term of the objective has `objective_weight`."""
    if isinstance(trainer, LearnerProvider):
        return trainer.create_gradient_source(batch_source, objective_weight, training_config)
    return _MinibatchGradientSource(trainer, batch_source, objective_weight)


def create_optimizer(trainer: Trainer, training_config: TrainingConfig) -> RootOptimizer:
    """Create the root optimizer. `trainer.table_names` is optional."""
    if isinstance(trainer, LearnerProvider):
        return trainer.create_optimizer(training_config)
    table_names = getattr(trainer, "table_names", ())
    return create_root_optimizer(trainer.layout, training_config, table_names)


class _MinibatchGradientSource:
    def __init__(self, trainer: Trainer, batch_source: BatchSource, weight: float) -> None:
        self._trainer = trainer
        self._batch_source = batch_source
        self._weight = weight

    # Overflow is reported through the result, which the protocol checks.
    @np.errstate(over="ignore", invalid="ignore")
    def compute_gradient(self, task: GradientTask) -> Gradient:
        next_step_index = task.step_index + task.step_count
        total, losses = None, []
        for step_index in range(task.step_index, next_step_index):
            batch = self._batch_source.read_batch(step_index)
            if len(batch.labels) == 0:
                continue
            loss, gradient = self._trainer.compute_gradient(task.model, batch)
            losses.append(float(loss))
            if total is None:
                # A user's trainer may return another dtype, or a strided array.
                total = np.ascontiguousarray(gradient, task.model.dtype)
            else:
                total += gradient
        if total is None:
            return Gradient(None, 0.0, next_step_index, self._weight)
        total /= len(losses)
        return Gradient(total, sum(losses) / len(losses), next_step_index, self._weight)
