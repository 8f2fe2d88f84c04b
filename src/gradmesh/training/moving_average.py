"""The moving average of a continuous job's model, which `gradmesh export` writes.

It stands in for the decay of the learning rate, and has no effect on training. Its values end
`LearnerState.optimizer_parts`, so every checkpoint has them. journal/continuous-jobs.md compares
the spans and the intervals.
"""

from collections.abc import Callable, Collection
from dataclasses import replace

import numpy as np

from gradmesh.arrays import FloatVector, view_bytes
from gradmesh.buffers import copy_array
from gradmesh.layout import ParameterLayout
from gradmesh.optimizers.config import TrainingConfig
from gradmesh.protocol import (
    Gradient,
    GradientTask,
    Learner,
    LearnerState,
    Step,
    compute_average_span,
    override_table,
)
from gradmesh.training.trainer import Trainer
from gradmesh.training.wrapper import LearnerWrapper

# Consecutive models are nearly equal, and an update is a pass over all rows of every table.
_INTERVAL_ROUNDS = 8
_CHUNK_SIZE = 2**16
# After this many times `decay_rounds`, earlier models are under 1e-6 of the average.
MEMORY_DECAY_COUNT = 7


def get_average(state: LearnerState) -> FloatVector:
    """`state` is that of a checkpoint of an `AveragingLearner`."""
    (data,) = state.optimizer_parts
    return np.frombuffer(data, state.parameters.dtype, offset=len(data) - state.parameters.nbytes)


def select_average(
    average: FloatVector, model: FloatVector, layout: ParameterLayout, buffer_names: Collection[str]
) -> FloatVector | None:
    """Return `average` with the buffers of `model`, or None while it spans a change of one.

    The mean of a mask is no mask, and mean weights have other singular vectors and statistics.
    """
    tensors, averages = layout.split_vector(model), layout.split_vector(average)
    names = [name for name in tensors if name in buffer_names]
    if not all(np.allclose(averages[n], tensors[n], 1e-3, 1e-6, equal_nan=True) for n in names):
        return None
    averages = layout.split_vector(result := average.copy() if names else average)
    for name in names:
        averages[name][...] = tensors[name]
    return result


class AveragingLearner(LearnerWrapper):
    """A `Learner` that keeps the `average` of another one's models, or of `read_model`."""

    def __init__(
        self,
        learner: Learner,
        config: TrainingConfig,
        read_model: Callable[[], FloatVector] | None = None,
    ) -> None:
        super().__init__(learner)
        self._read_model = read_model or learner.get_parameters
        self._config = config
        self.average = learner.get_parameters().copy()

    def select_average(self, trainer: Trainer) -> FloatVector | None:
        """Return the model to export, or None if that is the latest one."""
        names = getattr(trainer, "buffer_names", ())
        return select_average(self.average, self.get_parameters(), trainer.layout, names)

    def compute_gradient(self, task: GradientTask) -> Gradient:
        return self._learner.compute_gradient(task)

    def apply_step(self, step: Step) -> None:
        self._learner.apply_step(step)
        if (step_count := step.position + 1) % _INTERVAL_ROUNDS == 0:
            config = override_table(self._config, "training", step.overrides)
            span = compute_average_span(config.decay_rounds, step_count)
            self._update_average(min(1.0, _INTERVAL_ROUNDS / span))

    def save_state(self) -> LearnerState:
        state = self._learner.save_state()
        parts = *state.optimizer_parts, view_bytes(copy_array(self.average))
        return replace(state, optimizer_parts=parts)

    def load_state(self, state: LearnerState) -> None:
        parts = state.optimizer_parts
        data = memoryview(parts[0] if len(parts) == 1 else b"".join(parts))
        self.average[:] = get_average(replace(state, optimizer_parts=[data]))
        self._learner.load_state(replace(state, optimizer_parts=[data[: -self.average.nbytes]]))

    @np.errstate(invalid="ignore")
    def _update_average(self, weight: float) -> None:
        parameters = self._read_model()
        for start in range(0, len(parameters), _CHUNK_SIZE):
            average = self.average[start : start + _CHUNK_SIZE]
            change = parameters[start : start + _CHUNK_SIZE] - average
            # An attention mask is infinite in both.
            change[np.isnan(change)] = 0
            change *= weight
            average += change
