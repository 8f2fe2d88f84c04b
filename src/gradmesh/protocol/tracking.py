"""The tracker arithmetic of a round: `tracker = gradient + balance`."""

import numpy as np

from gradmesh.arrays import FloatVector
from gradmesh.kernels.shares import MAX_SHARE_VALUE, convert_to_float, encode_share
from gradmesh.protocol.ledger import WEIGHT_INDEX
from gradmesh.protocol.settings import TrackingConfig
from gradmesh.protocol.state import WorkerState
from gradmesh.protocol.steps import StepResult


def compute_correction(state: WorkerState) -> FloatVector:
    """Return what the local steps add to each minibatch gradient.

    A gateway holds the tracker mass of many workers. Its tracker is divided by its push-sum weight,
    so that its steps are no larger than those of others. A small weight is never divided by,
    because that of an outbound-only worker falls to zero.
    """
    correction = convert_to_float(state.ledger.balance, state.model.dtype)
    weight = 1 + float(correction[WEIGHT_INDEX])
    if weight > 1:
        correction -= (1 - 1 / weight) * (state.smoothed_gradient + correction)
    return correction[: len(state.model)]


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
