"""The rounds in which workers push the gradient that their rows would have if all labels were 0.

Their mean is the zero-label gradient. It tells the clip which direction and length an unusual label
rate explains. Gradients alone cannot: the others' sum opposes a hotspot and an attacker alike.
Such a round takes no step, and its zero-label totals advance no data position.
"""

import math
from collections.abc import Collection

import numpy as np
from numpy.typing import NDArray

from gradmesh.arrays import FloatVector
from gradmesh.protocol.exchange.blocks import encode_vector
from gradmesh.protocol.exchange.totals import Total
from gradmesh.protocol.exchange.versions import CALIBRATION_BITS, Version
from gradmesh.protocol.settings import ProtocolSettings

# A new model changes fastest. Each is even, so none ends a validation window.
_EARLY_POSITIONS = (4, 12)
_INTERVAL_ROUNDS = 32


def is_calibration_due(settings: ProtocolSettings, version: Version) -> bool:
    """Return whether the round of `version` calibrates, if the job has a defence."""
    position = version.header.progress.position
    is_scheduled = position in _EARLY_POSITIONS or position % _INTERVAL_ROUNDS == 0
    return settings.positive_rate > 0 and is_scheduled and position + 1 < settings.rounds


def encode_calibration(
    mean: FloatVector,
    totals: Collection[Total],
    model: FloatVector,
    exact_indexes: NDArray[np.intp],
) -> bytes | None:
    """Return the value of `Delta.calibration`, which needs half of the weight of `totals`."""
    weight = math.fsum(total.weight for total in totals)
    calibrating_weight = math.fsum(total.weight for total in totals if total.is_calibration)
    if 2 * calibrating_weight < weight:
        return None
    # Buffers do not count as growth, and may be infinite.
    parameters = model.copy()
    parameters[exact_indexes] = 0
    share = encode_vector(mean, CALIBRATION_BITS, 0.0, weight / calibrating_weight)
    return b"".join([share, encode_vector(parameters, CALIBRATION_BITS, 0.0)])
