"""The terms of the objective that the built-in models share."""

import math
from functools import cached_property

import numpy as np

from gradmesh.arrays import FloatVector
from gradmesh.kernels import steps
from gradmesh.training.layout import ParameterLayout

_MINIMUM_RATE = 1e-6


def compute_log_loss(
    logits: FloatVector, labels: FloatVector, weights: FloatVector | None = None
) -> tuple[float, FloatVector]:
    """Return the mean of each row's log loss times its weight, and the gradient by `logits`."""
    loss, residuals = steps.compute_log_loss(logits, labels)
    if weights is None:
        return loss, residuals
    residuals *= weights
    losses = np.logaddexp(0, (1 - 2 * labels) * logits)
    return float(np.mean(weights * losses, dtype=np.float64)), residuals


def compute_probabilities(logits: FloatVector) -> FloatVector:
    """Return the logistic function of `logits`, in float64 so that confident scores stay ranked."""
    probabilities: FloatVector = np.exp(-np.logaddexp(0.0, -logits, dtype=np.float64))
    return probabilities


def compute_prior_logit(positive_rate: float) -> float:
    """Return the finite output bias with which a model predicts `positive_rate`."""
    rate = min(max(positive_rate, _MINIMUM_RATE), 1 - _MINIMUM_RATE)
    return math.log(rate / (1 - rate))


class L2Penalty:
    """The regularizer 0.5 * l2 * |penalized parameters|^2."""

    def __init__(self, layout: ParameterLayout, l2: float) -> None:
        self.l2 = l2
        self._layout = layout

    @cached_property
    def _coefficients(self) -> FloatVector:
        return self.l2 * self._layout.create_penalty_mask()

    def compute_gradient(self, parameters: FloatVector) -> tuple[float, FloatVector]:
        """Return the penalty and its gradient, as a new array."""
        gradient = self._coefficients * parameters
        return 0.5 * float(gradient @ parameters), gradient
