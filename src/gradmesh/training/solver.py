"""The local steps of one worker."""

import numpy as np

from gradmesh.arrays import FloatVector
from gradmesh.data.batch import BatchSource
from gradmesh.gossip.steps import LocalSolver, StepResult, StepTask
from gradmesh.kernels.steps import correct_gradient
from gradmesh.training.config import TrainingConfig
from gradmesh.training.label_shift import LabelShifter
from gradmesh.training.model_defaults import apply_model_defaults
from gradmesh.training.optimizer import Optimizer
from gradmesh.training.scaling import GradientScaler, ScaledSolver
from gradmesh.training.schedule import compute_learning_rate
from gradmesh.training.sensitivity import SensitivityEstimator
from gradmesh.training.trainer import SolverProvider, Trainer


def create_solver(
    trainer: Trainer,
    batch_source: BatchSource,
    training_config: TrainingConfig,
    objective_weight: float = 1.0,
    scaler: GradientScaler | None = None,
) -> LocalSolver:
    """Create the solver of a worker whose term of the objective has `objective_weight`."""
    if isinstance(trainer, SolverProvider):
        solver = trainer.create_solver(batch_source, training_config, objective_weight)
    else:
        config = apply_model_defaults(training_config, trainer)
        sensitivity = SensitivityEstimator(trainer, scaler)
        solver = _MinibatchSolver(trainer, batch_source, config, objective_weight, sensitivity)
    return ScaledSolver(solver, scaler) if scaler else solver


class _MinibatchSolver:
    def __init__(
        self,
        trainer: Trainer,
        batch_source: BatchSource,
        config: TrainingConfig,
        objective_weight: float,
        sensitivity: SensitivityEstimator,
    ) -> None:
        self._trainer = trainer
        self._batch_source = batch_source
        self._config = config
        self._objective_weight = objective_weight
        self._optimizer = Optimizer(config, trainer.layout)
        self._sensitivity = sensitivity
        self._shifter = LabelShifter(trainer)

    # Overflow is reported through the result, which the protocol checks.
    @np.errstate(over="ignore", invalid="ignore")
    def run_steps(self, task: StepTask) -> StepResult:
        step_count = task.count_steps(self._config.min_local_steps)
        learning_rate = compute_learning_rate(self._config, task.schedule_round)
        model = task.model
        correction = task.correction.astype(model.dtype, copy=False)
        sensitivity = None
        if task.include_sensitivity:
            batch = self._batch_source.read_batch(task.step_index)
            sensitivity = self._sensitivity.add_batch(model, batch)
        gradient_sum = np.zeros_like(model)
        loss_sum = 0.0
        for step_index in range(task.step_index, task.step_index + step_count):
            loss, gradient = self._compute_gradient(model, step_index, task.label_shift)
            loss_sum += loss
            # A user's trainer may return another dtype, or a strided array.
            gradient = np.ascontiguousarray(gradient, model.dtype)
            # The scale is part of the correction, so Adam does not normalize it away.
            direction = correct_gradient(gradient, correction, task.direction_scale, gradient_sum)
            if direction is not None:
                self._optimizer.apply_step(model, direction, learning_rate, gradient)
        gradient_sum /= step_count
        return StepResult(
            model=model,
            gradient=gradient_sum,
            loss=loss_sum / step_count,
            step_count=step_count,
            solver_state=self._optimizer.serialize_state() if task.include_solver_state else None,
            label_sensitivity=sensitivity,
        )

    def restore_state(self, solver_state: bytes) -> None:
        self._optimizer.restore_state(solver_state)

    def _compute_gradient(
        self, model: FloatVector, step_index: int, label_shift: float
    ) -> tuple[float, FloatVector]:
        """Return the minibatch loss and the weighted gradient; both are zero for an empty shard."""
        batch = self._batch_source.read_batch(step_index)
        if len(batch.labels) == 0:
            return 0.0, np.zeros_like(model)
        loss, gradient = self._trainer.compute_gradient(model, batch)
        if label_shift and self._objective_weight:
            shift = label_shift / self._objective_weight
            gradient += self._shifter.compute_change(model, batch, gradient, shift)
        if self._objective_weight != 1.0:
            gradient *= self._objective_weight
        return loss, gradient
