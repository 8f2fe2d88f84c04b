"""The rounds in which workers push the gradient that their rows would have if all labels were 0.

Their mean is the zero-label gradient. It tells the clip which direction and length an unusual label
rate explains. Gradients alone cannot: the others' sum opposes a hotspot and an attacker alike.
Such a round takes no step, and its zero-label totals advance no data position.
"""

import math
from collections.abc import Collection

import numpy as np
from numpy.typing import NDArray

from gradmesh.arrays import Buffer, FloatVector
from gradmesh.kernels.matrices import sum_squares
from gradmesh.protocol.reduce.medians import WorkerMedians
from gradmesh.protocol.reduce.metric import compute_products
from gradmesh.protocol.reduce.blocks import encode_vector, subtract_share
from gradmesh.protocol.exchange.totals import Total
from gradmesh.protocol.exchange.versions import CALIBRATION_BITS, Version
from gradmesh.protocol.wire.settings import ProtocolSettings

# A new model changes fastest. Each is even, so none ends a validation window.
_EARLY_POSITIONS = (4, 12)
_INTERVAL_ROUNDS = 32
# The largest distance between the model and the copy that defines growth, relative to its norm.
_MAX_MODEL_DISTANCE = 0.25


def is_calibration_due(settings: ProtocolSettings, version: Version) -> bool:
    """Return whether the round of `version` calibrates, if the job has a defence."""
    position = version.header.progress.position
    is_scheduled = position in _EARLY_POSITIONS or position % _INTERVAL_ROUNDS == 0
    return settings.positive_rate > 0 and is_scheduled and position + 1 < settings.rounds


def compute_calibration(
    mean: FloatVector,
    totals: Collection[Total],
    medians: WorkerMedians | None,
    version: Version,
    settings: ProtocolSettings,
) -> FloatVector | None:
    """Return the zero-label gradient, which needs half of the weight of `totals`.

    Without the late workers, the mean has a sampling error, which would lengthen every radius. So
    it replaces the previous calibration only as far as their distance exceeds that error.
    """
    weight = math.fsum(total.weight for total in totals)
    calibrating_weight = math.fsum(total.weight for total in totals if total.is_calibration)
    if 2 * calibrating_weight < weight:
        return None
    gradient = mean * (weight / calibrating_weight)
    if version.calibration and medians and calibrating_weight < weight:
        variance = max(0.0, math.fsum(medians.energies) - _compute_energy(gradient, settings))
        squared_error = variance * (1 / calibrating_weight - 1 / weight)
        change = subtract_share(gradient, version.calibration.share)
        if squared_distance := _compute_energy(change, settings):
            gradient -= change * min(1.0, squared_error / squared_distance)
    return gradient


def encode_calibration(
    gradient: FloatVector, model: FloatVector, exact_indexes: NDArray[np.intp]
) -> bytes:
    """Return the value of `Delta.calibration`."""
    share = encode_vector(gradient, CALIBRATION_BITS, 0.0)
    return _join_shares(share, _copy_parameters(model, exact_indexes))


def refresh_calibration(version: Version, exact_indexes: NDArray[np.intp]) -> bytes | None:
    """Return a `Delta.calibration` with the model of `version`, if its own copy is outdated."""
    if version.calibration is None:
        return None
    parameters = _copy_parameters(version.state.model, exact_indexes)
    difference = subtract_share(parameters, version.calibration.model_share)
    if sum_squares(difference) <= _MAX_MODEL_DISTANCE**2 * sum_squares(parameters):
        return None
    return _join_shares(version.calibration.share, parameters)


def _compute_energy(values: FloatVector, settings: ProtocolSettings) -> float:
    """Return the squared length of `values`, in the unit of `WorkerMedians.energies`."""
    share, ones = encode_vector(values, CALIBRATION_BITS, 0.0), np.ones(1)
    products = compute_products([share], ones, ones, settings.tensors, len(values), None)
    return math.fsum(products.median_energies.tolist())


def _copy_parameters(model: FloatVector, exact_indexes: NDArray[np.intp]) -> FloatVector:
    """Buffers do not count as growth, and may be infinite."""
    parameters = model.copy()
    parameters[exact_indexes] = 0
    return parameters


def _join_shares(share: Buffer, parameters: FloatVector) -> bytes:
    return b"".join([share, encode_vector(parameters, CALIBRATION_BITS, 0.0)])
