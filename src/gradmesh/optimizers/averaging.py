"""Moves the model to the mean of its recent versions, so that validation sees less step noise.

journal/early-stopping.md compares it with the alternatives.
"""

import numpy as np

from gradmesh.arrays import FloatVector


class ModelAverager:
    """Changes the last step of a window, so that it leads to the mean of the window's models."""

    def __init__(self, parameter_count: int) -> None:
        self.arrays: list[FloatVector] = [np.zeros(n, np.float32) for n in (parameter_count, 1)]

    def adjust_step(self, step: FloatVector, position: int, window_rounds: int) -> None:
        weighted_steps, step_count = self.arrays
        # Each step is absent from the models of the window that precede it.
        weighted_steps += step_count * step
        step_count += 1
        if (position + 1) % window_rounds == 0:
            step -= weighted_steps / step_count
            weighted_steps[:] = step_count[:] = 0
