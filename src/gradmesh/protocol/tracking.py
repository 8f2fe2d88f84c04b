"""The tracker arithmetic of a round: `tracker = gradient + balance`."""

from typing import Any, TypeVar

import numpy as np
from numpy.typing import NDArray

from gradmesh.arrays import FloatVector
from gradmesh.kernels.shares import (
    FIXED_POINT_SCALE,
    MAX_SHARE_VALUE,
    convert_to_float,
    encode_share,
)
from gradmesh.protocol.ledger import WEIGHT_INDEX
from gradmesh.protocol.settings import TrackingConfig
from gradmesh.protocol.state import WorkerState
from gradmesh.protocol.steps import StepResult

# The step scale follows the push-sum weight over about 20 rounds.
_WEIGHT_SMOOTHING = 0.95
# It follows at once if the weight exceeds its average by this factor.
_MAX_WEIGHT_EXCESS = 2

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
        self._average_weight = np.maximum(average, np.maximum(weight / _MAX_WEIGHT_EXCESS, 1))
        scale: _Values = 1 / np.maximum(self._average_weight, relayed_count)
        return scale


def get_push_sum_weight(state: WorkerState) -> float:
    return 1 + int(state.ledger.balance[WEIGHT_INDEX]) / FIXED_POINT_SCALE


def compute_correction(state: WorkerState) -> FloatVector:
    """Return what the local steps add to each minibatch gradient."""
    return convert_to_float(state.ledger.balance, state.model.dtype)[: len(state.model)]


def is_result_usable(result: StepResult) -> bool:
    """Return whether the result is finite and its gradient is within the ledger's range."""
    is_finite = np.isfinite(result.loss) and np.isfinite(result.model).all()
    return bool(is_finite and np.abs(result.gradient).max() < MAX_SHARE_VALUE)


def update_gradient(state: WorkerState, gradient: FloatVector, config: TrackingConfig) -> None:
    state.gradient[: len(gradient)] = gradient
    smoothed = state.smoothed_gradient[: len(gradient)]
    smoothed *= config.smoothing
    smoothed += (1 - config.smoothing) * gradient


def compute_share(state: WorkerState, config: TrackingConfig) -> bytes:
    """Encode the part of the smoothed tracker that this round pushes."""
    tracker = convert_to_float(state.ledger.balance, state.model.dtype)
    tracker += state.smoothed_gradient
    tracker *= config.push_fraction
    return encode_share(tracker, config.share_bits)
