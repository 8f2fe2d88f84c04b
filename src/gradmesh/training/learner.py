"""Adapts a `Trainer` and a shard to the protocol's `Learner`."""

import dataclasses
from collections.abc import Sequence
from typing import Protocol, cast, runtime_checkable

import numpy as np

from gradmesh.arrays import FloatVector
from gradmesh.buffers import copy_array
from gradmesh.data.batch import Batch, BatchSource, split_batch
from gradmesh.data.validation import Split
from gradmesh.optimizers import Optimizer
from gradmesh.optimizers.ownership import RowOwnership
from gradmesh.optimizers.schedule import compute_penalty_factor
from gradmesh.protocol import (
    Gradient,
    GradientTask,
    Learner,
    LearnerState,
    ReferenceModel,
    Step,
    Validation,
)
from gradmesh.training.built_in import BuiltInTrainer
from gradmesh.training.config import TrainingConfig
from gradmesh.training.label_rates import LabelCounter
from gradmesh.training.layout import ParameterLayout
from gradmesh.training.lookahead import LookaheadLearner
from gradmesh.training.moving_average import AveragingLearner
from gradmesh.training.task_source import TaskSource
from gradmesh.training.time_limit import TimeLimit
from gradmesh.training.trainer import LossProvider, Trainer
from gradmesh.training.trainer_checks import compute_checked_gradient
from gradmesh.training.wrapper import LearnerWrapper

# For a trainer without `table_names`.
MIN_TABLE_ROW_COUNT = 10_000


@runtime_checkable
class LearnerProvider(Protocol):
    """A `Trainer` that supplies its own `Learner`."""

    def create_learner(
        self,
        batch_source: BatchSource,
        objective_weight: float,
        config: TrainingConfig,
        has_sparse_tables: bool = True,
    ) -> Learner:
        """The caller removes the validation rows from `batch_source`, and computes their loss.

        The learner sets `Gradient.predicted_rate` itself.
        """
        ...


def create_learner(
    trainer: Trainer,
    batch_source: BatchSource,
    objective_weight: float,
    training_config: TrainingConfig,
    *,
    owned_buckets: Sequence[bytes] = (),
    initial_parameters: FloatVector | None = None,
    has_sparse_tables: bool = True,
) -> Learner:
    """Create the learner of a worker whose term of the objective has `objective_weight`.

    Args:
        batch_source: Must be a `Split` if the job has a `validation_fraction`.
        owned_buckets: As in `Manifest`.
        initial_parameters: Replace those that the trainer creates.
        has_sparse_tables: False for a manifest without any, as that of an earlier release.
    """
    split = cast(Split, batch_source) if training_config.validation_fraction else None
    counter = LabelCounter(batch_source, None if isinstance(trainer, LearnerProvider) else trainer)
    source = TaskSource(counter, training_config.batch_size)
    if isinstance(trainer, LearnerProvider):
        learner = trainer.create_learner(
            source, objective_weight, training_config, has_sparse_tables
        )
    else:
        learner = _MinibatchLearner(
            trainer, source, objective_weight, training_config, owned_buckets, has_sparse_tables
        )
    if initial_parameters is not None:
        learner.load_state(LearnerState(initial_parameters))
    validator = _Validator(trainer, split, training_config.batch_size) if split else None
    learner = _TaskLearner(learner, source, counter, validator)
    if training_config.lookahead_steps:
        learner = LookaheadLearner(learner, training_config)
    return AveragingLearner(learner, training_config) if training_config.is_continuous else learner


class _Validator:
    def __init__(self, trainer: Trainer, split: Split, batch_size: int) -> None:
        self._trainer = trainer
        self._split = split
        self._batch_size = batch_size
        self._reference_losses: dict[tuple[bytes, int], float] = {}

    def validate_model(
        self, parameters: FloatVector, reference: ReferenceModel | None
    ) -> Validation | None:
        revision = self._split.revision
        batches = split_batch(self._split.validation_rows, self._batch_size)
        if not batches:
            return None
        loss = self._compute_mean_loss(parameters, batches)
        if reference is None:
            return Validation(loss)
        if (key := (reference.digest, revision)) not in self._reference_losses:
            if (reference_parameters := reference.read_parameters()) is None:
                return Validation(loss)
            self._reference_losses = {key: self._compute_mean_loss(reference_parameters, batches)}
        return Validation(loss, self._reference_losses[key])

    @np.errstate(over="ignore", invalid="ignore")
    def _compute_mean_loss(self, parameters: FloatVector, batches: list[Batch]) -> float:
        # A PyTorch module may write to its weights in any mode, as Embedding's max_norm does.
        model, trainer = copy_array(parameters), self._trainer
        # The log loss of `predict` would misjudge a trainer with a weighted loss.
        if isinstance(trainer, LossProvider):
            losses = [trainer.compute_loss(model, batch) for batch in batches]
        else:
            losses = [trainer.compute_gradient(model, batch)[0] for batch in batches]
        return float(np.average(losses, weights=[len(batch.labels) for batch in batches]))


class _TaskLearner(LearnerWrapper):
    """Implements `has_zero_labels`, `needs_validation` and a changed batch size for a learner."""

    def __init__(
        self,
        learner: Learner,
        source: TaskSource,
        counter: LabelCounter,
        validator: _Validator | None,
    ) -> None:
        super().__init__(learner)
        self._source = source
        self._counter = counter
        self._validator = validator

    def apply_step(self, step: Step) -> None:
        self._source.start_reading(step)
        super().apply_step(step)

    def compute_gradient(self, task: GradientTask) -> Gradient:
        gradient = self._source.compute_gradient(self._learner, task)
        if task.has_zero_labels:
            gradient = self._counter.add_rates(gradient, self.get_parameters())
        if not (task.needs_validation and self._validator):
            return gradient
        validation = self._validator.validate_model(self.get_parameters(), task.reference)
        return dataclasses.replace(gradient, validation=validation)


class _MinibatchLearner(Optimizer):
    def __init__(
        self,
        trainer: Trainer,
        batch_source: BatchSource,
        weight: float,
        config: TrainingConfig,
        owned_buckets: Sequence[bytes],
        has_sparse_tables: bool,
    ) -> None:
        long_names = [t.name for t in trainer.layout.tensors if t.shape >= (MIN_TABLE_ROW_COUNT,)]
        table_names = getattr(trainer, "table_names", long_names)
        parameters = np.array(trainer.create_parameters(config.seed))
        ownership, l2 = None, 0.0
        if isinstance(trainer, BuiltInTrainer):
            l2 = trainer.penalty.l2
            ownership = RowOwnership(trainer.table_names[0], l2, owned_buckets)
        layout = trainer.layout if has_sparse_tables else ParameterLayout(trainer.layout.tensors)
        super().__init__(layout, config, parameters, table_names, ownership, l2)
        self._is_sparse = bool(layout.sparse_names)
        self._trainer = trainer
        self._time_limit = TimeLimit(batch_source)
        self._weight = weight

    # Overflow is reported through the result, which the protocol checks.
    @np.errstate(over="ignore", invalid="ignore")
    def compute_gradient(self, task: GradientTask) -> Gradient:
        model, limit, trainer = self.get_parameters(), self._time_limit, self._trainer
        batches, rate = limit.read_batches(task), self.get_rate(task.position, task.overrides)
        if not batches:
            return Gradient(None, 0.0, limit.finish_task(), self._weight, rate)
        timely = limit.iterate_batches(batches)
        if isinstance(trainer, BuiltInTrainer):
            trainer = trainer.scale_penalty(compute_penalty_factor(self._config, task.position))
        if self._is_sparse and isinstance(trainer, BuiltInTrainer):
            loss, total, rows = trainer.compute_sparse_gradient(model, timely)
            return Gradient(total, loss, limit.finish_task(), self._weight, rate, tables=[rows])
        (loss, total), count = compute_checked_gradient(trainer, model, next(timely)), 1
        for batch in timely:
            batch_loss, gradient = compute_checked_gradient(trainer, model, batch)
            loss, count = loss + batch_loss, count + 1
            total += gradient
        total /= count
        return Gradient(total, loss / count, limit.finish_task(), self._weight, rate)
