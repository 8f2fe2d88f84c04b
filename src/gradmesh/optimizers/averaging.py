"""Moves the model to the mean of its recent versions, so that validation sees less step noise.

journal/early-stopping.md compares it with the alternatives.
"""

import numpy as np

from gradmesh.arrays import FloatVector


class ModelAverager:
    """`state` has each parameter's weighted sum of the window's steps, and then their count."""

    def __init__(self, state: FloatVector) -> None:
        self.weighted_steps, self._step_count = state[:-1], state[-1:]

    @property
    def step_weight(self) -> float:
        """Each step is absent from the models of the window that precede it."""
        return float(self._step_count[0])

    def record_write(self, before: FloatVector, after: FloatVector) -> None:
        """Account for a change of the model other than a step, such as a clamp."""
        indexes = np.flatnonzero(before != after)
        self.weighted_steps[indexes] += self.step_weight * (before[indexes] - after[indexes])

    def finish_step(self, parameters: FloatVector, position: int, window_rounds: int) -> None:
        self._step_count += 1
        if (position + 1) % window_rounds == 0:
            self.weighted_steps /= self._step_count
            parameters += self.weighted_steps
            self.weighted_steps[:] = self._step_count[:] = 0
