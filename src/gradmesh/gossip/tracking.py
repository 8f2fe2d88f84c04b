"""The tracker arithmetic of a round: `tracker = gradient + balance`."""

import math
from typing import Any, TypeVar

import numpy as np
from numpy.typing import NDArray

from gradmesh.arrays import Buffer, FloatVector
from gradmesh.gossip.ledger import WEIGHT_INDEX
from gradmesh.gossip.state import WorkerState
from gradmesh.gossip.steps import StepResult
from gradmesh.kernels.shares import (
    FIXED_POINT_SCALE,
    MAX_SHARE_VALUE,
    convert_balance,
    encode_share,
)
from gradmesh.kernels.vectors import add_difference, summarize_vector
from gradmesh.protocol import ProtocolSettings, TrackingConfig

# The step scale follows the push-sum weight over about 20 rounds.
_WEIGHT_SMOOTHING = 0.95
# It follows at once if the weight exceeds its average by this factor.
_MAX_WEIGHT_EXCESS = 2
# Sums and differences of models below this bound are finite in float32.
_MAX_MODEL_VALUE = 2.0**100
# Only the checkpoint of a small model gets older than this.
_MAX_GRADIENT_AGE_COMMITS = 64
# In a short job, the limit is this part of its rounds.
_MAX_GRADIENT_AGE_FRACTION = 1 / 30
# `tracking.smoothing` is the decay in a round of this many minibatches.
_SMOOTHING_STEP_COUNT = 2
_MIN_LONG_ROUND_SMOOTHING = 0.5

_Values = TypeVar("_Values", float, NDArray[np.float64])


class DirectionScaler:
    """Divides a gateway's step direction by its push-sum weight.

    A gateway holds the tracker mass of many workers, and its steps must be no larger than theirs.
    The weight is averaged, because its changes between rounds would weight gradients unequally. A
    small weight is never divided by, because that of an outbound-only worker falls to zero. So
    does the weight of a worker that relays pushes toward the core, which uses their number instead.
    """

    def __init__(self) -> None:
        self._average_weight: Any = 1.0

    def update_scale(self, weight: _Values, relayed_count: _Values) -> _Values:
        """Return the next round's `direction_scale`, for one worker or for an array of them."""
        average = _WEIGHT_SMOOTHING * self._average_weight + (1 - _WEIGHT_SMOOTHING) * weight
        maximum: Any = np.maximum if isinstance(weight, np.ndarray) else max
        self._average_weight = maximum(average, maximum(weight / _MAX_WEIGHT_EXCESS, 1))
        scale: _Values = 1 / maximum(self._average_weight, relayed_count)
        return scale


class CorrectionSource:
    """Lets a round use the correction from before the push of the round before.

    The receiver uses a share only from its next round on. If the sender's steps lack it at once, up
    to half of the descent direction is in no worker's steps.
    """

    def __init__(self, state: WorkerState) -> None:
        self._state = state
        self._correction: FloatVector | None = None
        self._ledger_key = self._get_ledger_key()

    def save_correction(self) -> None:
        self._correction, self._ledger_key = compute_correction(self._state), self._get_ledger_key()

    def take_correction(self) -> FloatVector | None:
        """Return the saved correction once, unless the balance has been reset since."""
        correction, self._correction = self._correction, None
        return correction if self._ledger_key == self._get_ledger_key() else None

    def _get_ledger_key(self) -> tuple[int, int]:
        return self._state.incarnation, self._state.ledger.generation.number


def get_push_sum_weight(state: WorkerState) -> float:
    return 1 + int(state.ledger.balance[WEIGHT_INDEX]) / FIXED_POINT_SCALE


def replace_stale_gradient(state: WorkerState, settings: ProtocolSettings) -> None:
    """Estimate the smoothed gradient after a restart from an old checkpoint.

    A mixed tracker is nearly zero, so the net outflow is closer to it than the stored value. A
    single long round can change the gradient entirely.
    """
    max_age = min(_MAX_GRADIENT_AGE_COMMITS, _MAX_GRADIENT_AGE_FRACTION * settings.rounds)
    if state.replayed_commit_count > (0 if settings.refinement_rounds else max_age):
        smoothed = state.smoothed_gradient[: len(state.model)]
        np.negative(convert_balance(state.ledger.balance, smoothed), out=smoothed)


def compute_correction(state: WorkerState) -> FloatVector:
    """Return what the local steps add to each minibatch gradient."""
    smoothed = state.smoothed_gradient[: len(state.model)]
    correction = convert_balance(state.ledger.balance, smoothed, support=state.ledger.support)
    if state.effective_weight < 0.999:
        # The local steps use the whole gradient, and the tracker has only the limited one.
        correction -= (1 / state.effective_weight - 1) * smoothed
    if state.progress.correction_factor < 1:
        correction *= state.progress.correction_factor
    return correction


def scan_result(state: WorkerState, result: StepResult) -> bool:
    """Extend the support, and return whether the values of `result` are finite and in range."""
    gradient_magnitude = state.ledger.support.include_vector(result.gradient)
    model_magnitude = state.ledger.support.include_vector(result.model)
    is_in_range = gradient_magnitude < MAX_SHARE_VALUE and model_magnitude < _MAX_MODEL_VALUE
    return is_in_range and math.isfinite(result.loss)


def compute_smoothing(config: TrackingConfig, step_count: int) -> float:
    """Return the decay of the smoothed gradient in a round of `step_count` minibatches.

    The average only has to remove minibatch noise, and each round that it spans delays the tracker.
    """
    decay: float = config.smoothing ** max(1, step_count / _SMOOTHING_STEP_COUNT)
    return max(decay, min(config.smoothing, _MIN_LONG_ROUND_SMOOTHING))


def update_gradient(state: WorkerState, result: StepResult, config: TrackingConfig) -> bool:
    """Take the gradient of `result`, or return False if a value is out of range or not finite."""
    if not scan_result(state, result):
        return False
    support = state.ledger.support
    summary = summarize_vector(result.gradient, support=support)
    state.gradient_projection = tuple(summary.projection.tolist())
    smoothed = state.smoothed_gradient[: len(result.gradient)]
    weight = 1 - compute_smoothing(config, result.step_count)
    add_difference(smoothed, result.gradient, smoothed, weight, smoothed, support)
    return True


def compute_share(state: WorkerState, config: TrackingConfig, factor: float) -> Buffer:
    """Encode the part of the smoothed tracker that this round pushes."""
    fraction = factor * config.push_fraction
    balance, support = state.ledger.balance, state.ledger.support
    return encode_share(state.smoothed_gradient, config.share_bits, balance, fraction, support)
