"""Adam's moments for one array of parameters."""

from typing import NamedTuple

import numpy as np

from gradmesh.arrays import FloatVector
from gradmesh.kernels.steps import apply_adam

_FLUSH_INTERVAL_STEPS = 16
_FLUSH_THRESHOLD = 1e-25


class StepSettings(NamedTuple):
    """The scalars of one step. `step_count` is 1 in the first step after a start without state.

    The two decays include the bias correction, so each moment is a weighted mean.
    """

    step_count: int
    first_decay: float
    second_decay: float
    epsilon: float


def compute_unbiased_decay(decay: float, step_count: int) -> float:
    """Return the decay that keeps a bias-corrected moving average bias-corrected."""
    return 1 - (1 - decay) / (1 - decay**step_count)


def flush_small_values(moment: FloatVector, step_count: int) -> None:
    """Zero what has decayed, before it becomes a slow subnormal number."""
    if step_count % _FLUSH_INTERVAL_STEPS == 0:
        moment *= np.abs(moment) >= _FLUSH_THRESHOLD


class AdamState:
    """The moments of a contiguous array with the shape and dtype of `template`."""

    def __init__(self, template: FloatVector) -> None:
        self.first = np.zeros(template.shape, template.dtype)
        self.second = np.zeros(template.shape, template.dtype)

    def compute_step(
        self, gradient: FloatVector, rate: float, settings: StepSettings
    ) -> FloatVector:
        step = np.zeros(gradient.shape, gradient.dtype)
        moments = self.first, self.second
        decays = settings.first_decay, settings.second_decay
        apply_adam(step, moments, gradient, None, decays, settings.epsilon, -rate)
        for moment in moments:
            flush_small_values(moment, settings.step_count)
        return step
