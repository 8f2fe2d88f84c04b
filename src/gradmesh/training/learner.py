"""Adapts a `Trainer` to the protocol: gradients at every worker, and steps at the root."""

import dataclasses
from collections.abc import Callable
from functools import partial
from typing import Protocol, cast, runtime_checkable

import numpy as np

from gradmesh.arrays import FloatVector
from gradmesh.data.batch import Batch, BatchSource
from gradmesh.data.validation import Split
from gradmesh.optimizers import create_root_optimizer
from gradmesh.optimizers.wrapper import OptimizerWrapper
from gradmesh.protocol import (
    ExactStepOptimizer,
    Gradient,
    GradientSource,
    GradientTask,
    RootOptimizer,
    check_state_size,
)
from gradmesh.training.config import TrainingConfig
from gradmesh.training.trainer import Trainer
from gradmesh.training.trainer_checks import compute_checked_gradient

# For a trainer without `table_names`.
MIN_TABLE_ROW_COUNT = 10_000


@runtime_checkable
class LearnerProvider(Protocol):
    """A `Trainer` that supplies its own gradient source and root optimizer."""

    def create_gradient_source(
        self, batch_source: BatchSource, objective_weight: float, config: TrainingConfig
    ) -> GradientSource:
        """The caller removes the validation rows from `batch_source`, and computes their loss."""
        ...

    def create_optimizer(self, config: TrainingConfig) -> RootOptimizer: ...


@runtime_checkable
class LossProvider(Protocol):
    """A `Trainer` whose validation loss does not include its regularizer."""

    def compute_loss(self, parameters: FloatVector, batch: Batch) -> float: ...


def create_gradient_source(
    trainer: Trainer,
    batch_source: BatchSource,
    objective_weight: float,
    training_config: TrainingConfig,
) -> GradientSource:
    """Create the gradient source of a worker whose term of the objective has `objective_weight`.

    Args:
        batch_source: Must be a `Split` if the job has a `validation_fraction`.
    """
    source = _create_training_source(trainer, batch_source, objective_weight, training_config)
    if not training_config.validation_fraction:
        return source
    return _ValidatingSource(source, trainer, cast(Split, batch_source), training_config.batch_size)


def create_optimizer(
    trainer: Trainer,
    training_config: TrainingConfig,
    create_model: Callable[[], FloatVector] | None = None,
) -> RootOptimizer:
    """Create the root optimizer. `trainer.table_names` is optional."""
    optimizer = _create_step_optimizer(trainer, training_config)
    create_model = create_model or partial(trainer.create_parameters, training_config.seed)
    return RestartAdapter(optimizer, create_model)


def check_optimizer_state(trainer: Trainer, training_config: TrainingConfig) -> None:
    """Step a user's optimizer once, and raise InputError if no leader could hand it over."""
    optimizer = create_optimizer(trainer, training_config)
    if not optimizer.is_reproducible():
        model = trainer.create_parameters(training_config.seed)
        optimizer.compute_step(model, np.ones_like(model), 0)
        check_state_size(optimizer.export_state(), len(model))


class RestartAdapter(OptimizerWrapper):
    """Makes `optimizer` a `RestartableOptimizer`."""

    def __init__(self, optimizer: RootOptimizer, create_model: Callable[[], FloatVector]) -> None:
        self.create_initial_model = create_model
        self.compute_step = optimizer.compute_step
        super().__init__(optimizer)
        if isinstance(optimizer, ExactStepOptimizer):
            self.exact_indexes = optimizer.exact_indexes


def _create_step_optimizer(trainer: Trainer, training_config: TrainingConfig) -> RootOptimizer:
    if isinstance(trainer, LearnerProvider):
        return trainer.create_optimizer(training_config)
    long_names = [t.name for t in trainer.layout.tensors if t.shape >= (MIN_TABLE_ROW_COUNT,)]
    table_names = getattr(trainer, "table_names", long_names)
    return create_root_optimizer(trainer.layout, training_config, table_names)


def _create_training_source(
    trainer: Trainer, batch_source: BatchSource, weight: float, config: TrainingConfig
) -> GradientSource:
    if isinstance(trainer, LearnerProvider):
        create_source = trainer.create_gradient_source
        return _RelabelingSource(batch_source, lambda rows: create_source(rows, weight, config))
    return _RelabelingSource(
        batch_source, partial(_MinibatchGradientSource, trainer, weight=weight)
    )


class _RelabelingSource:
    """Implements `GradientTask.has_zero_labels` for the source that reads its minibatches."""

    def __init__(
        self, batch_source: BatchSource, create_source: Callable[[BatchSource], GradientSource]
    ) -> None:
        self._batch_source = batch_source
        self._has_zero_labels = False
        self._source = create_source(self)

    def compute_gradient(self, task: GradientTask) -> Gradient:
        self._has_zero_labels = task.has_zero_labels
        return self._source.compute_gradient(task)

    def read_batch(self, step_index: int) -> Batch:
        batch = self._batch_source.read_batch(step_index)
        if self._has_zero_labels:
            return dataclasses.replace(batch, labels=np.zeros_like(batch.labels))
        return batch


class _ValidatingSource:
    def __init__(
        self, source: GradientSource, trainer: Trainer, split: Split, batch_size: int
    ) -> None:
        self._source = source
        self._trainer = trainer
        self._split = split
        self._batch_size = batch_size
        self._rows, self._revision, self._step_index = split.validation_rows, split.revision, -1

    def compute_gradient(self, task: GradientTask) -> Gradient:
        gradient = self._source.compute_gradient(task)
        if task.needs_validation and task.step_index != self._step_index:
            # The best and the current version are validated at one step, and need the same rows.
            self._rows, self._revision = self._split.validation_rows, self._split.revision
            self._step_index = task.step_index
        rows, batch_size = self._rows, self._batch_size
        if not (task.needs_validation and len(rows.labels)):
            return gradient
        parts = [slice(i, i + batch_size) for i in range(0, len(rows.labels), batch_size)]
        batches = [Batch(rows.numeric[p], rows.categorical[p], rows.labels[p]) for p in parts]
        # A PyTorch module may write to its weights in any mode, as Embedding's max_norm does.
        model = task.model.copy()
        losses = [self._compute_loss(model, batch) for batch in batches]
        loss = np.average(losses, weights=[len(batch.labels) for batch in batches])
        return dataclasses.replace(
            gradient, validation_loss=float(loss), validation_revision=self._revision
        )

    @np.errstate(over="ignore", invalid="ignore")
    def _compute_loss(self, model: FloatVector, batch: Batch) -> float:
        # The log loss of `predict` would misjudge a trainer with a weighted loss.
        if isinstance(self._trainer, LossProvider):
            return self._trainer.compute_loss(model, batch)
        return self._trainer.compute_gradient(model, batch)[0]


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
            loss, gradient = compute_checked_gradient(self._trainer, task.model, batch)
            losses.append(loss)
            if total is None:
                total = gradient
            else:
                total += gradient
        if total is None:
            return Gradient(None, 0.0, next_step_index, self._weight)
        total /= len(losses)
        return Gradient(total, sum(losses) / len(losses), next_step_index, self._weight)
