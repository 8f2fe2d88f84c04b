"""The terms of the objective that the built-in models share."""

import math

import numpy as np

from gradmesh.arrays import FloatVector
from gradmesh.training.layout import ParameterLayout

_MINIMUM_RATE = 1e-6


def compute_probabilities(logits: FloatVector) -> FloatVector:
    """Return the logistic function of `logits`, in float64 so that confident scores stay ranked."""
    probabilities: FloatVector = np.exp(-np.logaddexp(0.0, -logits, dtype=np.float64))
    return probabilities


def compute_log_loss(logits: FloatVector, labels: FloatVector) -> tuple[float, FloatVector]:
    """Return the mean log loss and its gradient with respect to `logits`."""
    losses_if_negative = np.maximum(logits, 0) + np.log1p(np.exp(-np.abs(logits)))
    loss = float(losses_if_negative.sum() - logits @ labels) / len(labels)
    return loss, (np.exp(logits - losses_if_negative) - labels) / len(labels)


def compute_prior_logit(positive_rate: float) -> float:
    """Return the finite output bias with which a model predicts `positive_rate`."""
    rate = min(max(positive_rate, _MINIMUM_RATE), 1 - _MINIMUM_RATE)
    return math.log(rate / (1 - rate))


class L2Penalty:
    """The regularizer 0.5 * l2 * |penalized parameters|^2."""

    def __init__(self, layout: ParameterLayout, l2: float) -> None:
        self._coefficients = l2 * layout.create_penalty_mask()

    def compute_gradient(self, parameters: FloatVector) -> tuple[float, FloatVector]:
        """Return the penalty and its gradient, as a new array."""
        gradient = self._coefficients * parameters
        return 0.5 * float(gradient @ parameters), gradient
