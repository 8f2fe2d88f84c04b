"""The moving averages of momentum and of Adam, for one array of parameters."""

from typing import NamedTuple, Protocol

import numpy as np

from gradmesh.arrays import FloatVector
from gradmesh.kernels.steps import apply_adam, apply_momentum

_FLUSH_INTERVAL_STEPS = 16
_FLUSH_THRESHOLD = 1e-25
# A squared gradient raises the floor of its second moment to this part of itself.
_PEAK_FRACTION = 1 / 8
# That floor falls in proportion to later squares, so the small ones between two positives keep it.
_FLOOR_DECAY_FACTOR = 16


class StepSettings(NamedTuple):
    """The scalars of one step. The decays include the bias correction.

    Attributes:
        step_count: 1 in the first step.
        phase: Rises with `step_count`, and differs between arrays. Periodic work depends on it,
            so that all steps take about the same time.
        floor_range: The limits of the floor of Adam's divisor. Without a floor, the
            divisor is largest just after a rare positive row, which underweights that row.
    """

    step_count: int
    phase: int
    rate: float
    first_decay: float
    second_decay: float
    epsilon: float
    floor_range: tuple[float, float]


class UpdateRule(Protocol):
    """`arrays` is its whole state, in float32."""

    arrays: list[FloatVector]

    def __init__(self, shape: tuple[int, ...]) -> None: ...

    def compute_step(self, gradient: FloatVector, settings: StepSettings) -> FloatVector: ...


def compute_power(base: float, exponent: int) -> float:
    """Return `base**exponent` without the C library's `pow`, whose last bit varies."""
    result = 1.0
    for bit in f"{exponent:b}":
        result *= result * base if bit == "1" else result
    return result


def compute_unbiased_decay(decay: float, step_count: int) -> float:
    """Return the decay that keeps a bias-corrected moving average bias-corrected."""
    return 1 - (1 - decay) / (1 - compute_power(decay, step_count))


def flush_small_values(rule: UpdateRule, phase: int) -> None:
    """Zero what has decayed, before it becomes a slow subnormal number."""
    if phase % _FLUSH_INTERVAL_STEPS == 0:
        for array in rule.arrays:
            array *= np.abs(array) >= _FLUSH_THRESHOLD


class Momentum:
    def __init__(self, shape: tuple[int, ...]) -> None:
        self.arrays: list[FloatVector] = [np.zeros(shape, np.float32)]

    def compute_step(self, gradient: FloatVector, settings: StepSettings) -> FloatVector:
        step = np.zeros_like(gradient)
        apply_momentum(step, self.arrays[0], gradient, settings.first_decay, -settings.rate)
        return step


class Adam:
    def __init__(self, shape: tuple[int, ...]) -> None:
        self.arrays: list[FloatVector] = [np.zeros(shape, np.float32) for _ in range(2)]

    def compute_step(self, gradient: FloatVector, settings: StepSettings) -> FloatVector:
        step, (first, second) = np.zeros_like(gradient), self.arrays
        decays = settings.first_decay, settings.second_decay
        if any(settings.floor_range):
            self._update_second_moment(gradient, settings)
            decays = settings.first_decay, 1.0
        apply_adam(step, (first, second), gradient, decays, settings.epsilon, -settings.rate)
        return step

    def _update_second_moment(self, gradient: FloatVector, settings: StepSettings) -> None:
        """The floor follows each value's largest gradient, which may be far below one row's."""
        second, squares, weight = self.arrays[1], gradient * gradient, 1 - settings.second_decay
        floor = np.maximum(
            _PEAK_FRACTION * squares, second - _FLOOR_DECAY_FACTOR * weight * squares
        )
        low, high = settings.floor_range
        second *= settings.second_decay
        second += weight * squares
        np.maximum(second, floor.clip(low * low, high * high, out=floor), out=second)


class TableAdam(Adam):
    """Adam that divides each gradient before the momentum, at the least floor.

    The divisor has half of the gradient's own square. So a key's positive `k` is divided by the
    root of `k - 0.5` squares, as its negatives before and after it are on average.
    """

    def compute_step(self, gradient: FloatVector, settings: StepSettings) -> FloatVector:
        (first, second), weight = self.arrays, 1 - settings.second_decay
        change, (floor, _) = gradient * gradient - second, settings.floor_range
        divisor = np.sqrt(np.maximum(second + weight / (2 - weight) * change, floor * floor))
        np.maximum(second + weight * change, floor * floor, out=second)
        step, direction = np.zeros_like(gradient), gradient / (divisor + settings.epsilon)
        apply_momentum(step, first, direction, settings.first_decay, -settings.rate)
        return step
