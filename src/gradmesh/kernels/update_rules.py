"""The steps of the built-in optimizers, with the same bits for any processor and thread count.

All float arrays are contiguous, and in float32.
"""

from enum import IntEnum
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from gradmesh.arrays import FloatVector
from gradmesh.kernels import _native
from gradmesh.kernels.shares import Blocks


class Rule(IntEnum):
    """`TABLE_ADAM` divides each gradient before the momentum, and stays at the least floor."""

    MOMENTUM = 0
    ADAM = 1
    TABLE_ADAM = 2


class StepSettings(NamedTuple):
    """The scalars of one step. The decays include the bias correction.

    Attributes:
        min_floor: With `max_floor`, the limits of the floor of Adam's divisor. Without a floor, the
            divisor is largest just after a rare positive row, which underweights that row.
        gradient_fraction: The part of Adam's direction that is the gradient, and not its mean.
    """

    rate: float
    first_decay: float
    second_decay: float
    epsilon: float
    min_floor: float = 0.0
    max_floor: float = 0.0
    gradient_fraction: float = 0.0


class RowSettings(NamedTuple):
    """The scalars of one step of Adagrad with one sum of squares for each row.

    Attributes:
        forgetting_rate: The fraction of a sum that one step forgets.
        floor: Added to each sum. It must be positive.
        step_weight: The factor with which steps are added to `weighted_steps`.
    """

    step_count: int
    rate: float
    forgetting_rate: float
    floor: float
    l2: float
    step_weight: float


def apply_rule(values: FloatVector, state: FloatVector, settings: StepSettings, rule: Rule) -> None:
    """Replace the gradient in `values` with its step. `state` has the rule's one or two moments."""
    _native.apply_rule(values, state, np.array(settings, np.float32), rule)


def step_tiles(
    matrix: FloatVector, state: FloatVector, settings: StepSettings, tiles: NDArray[np.int64]
) -> None:
    """As `apply_rule`, with SOAP on `tiles`, whose rows are the `SoapTile` of native/soap.h."""
    _native.step_tiles(matrix, state, np.array(settings, np.float32), tiles, matrix.shape[1])


def step_rows(
    table: FloatVector,
    weighted_steps: FloatVector | None,
    state: FloatVector,
    indexes: NDArray[np.int64],
    gradients: FloatVector | Blocks | None,
    settings: RowSettings,
    divisor: float = 1.0,
) -> None:
    """Update the rows `indexes` of `table`, and apply the penalty of the steps that they missed.

    Args:
        state: For each row, its sum of squares, and the bits of the uint32 count of its last step.
        indexes: They ascend strictly.
        gradients: None stands for zeros. The values of a share are divided by `divisor`.
    """
    arrays = table, weighted_steps, state
    if isinstance(gradients, Blocks):
        numbers = *settings, gradients.width, gradients.compute_scale(divisor)
        _native.step_rows(*arrays, None, indexes, gradients.share, *numbers)
    else:
        _native.step_rows(*arrays, gradients, indexes, None, *settings, 0, 0)


def subtract_values(values: FloatVector, steps: FloatVector) -> None:
    """This also accepts float64."""
    if values.dtype == steps.dtype == np.float32:
        _native.subtract_values(values, steps)
    else:
        values -= steps
