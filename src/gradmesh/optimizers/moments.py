"""The moving averages of momentum and of Adam."""

from gradmesh.arrays import FloatVector
from gradmesh.kernels.update_rules import Rule, StepSettings, apply_rule


class Moments:
    def __init__(self, size: int, rule: Rule) -> None:
        self._rule = rule
        self.state_size = size if rule == Rule.MOMENTUM else 2 * size

    def compute_step(self, values: FloatVector, state: FloatVector, settings: StepSettings) -> None:
        """Replace the gradient in `values` with the step."""
        apply_rule(values, state, settings, self._rule)


def compute_power(base: float, exponent: int) -> float:
    """Return `base**exponent` without the C library's `pow`, whose last bit varies."""
    result = 1.0
    for bit in f"{exponent:b}":
        result *= result * base if bit == "1" else result
    return result


def compute_unbiased_decay(decay: float, step_count: int) -> float:
    """Return the decay that keeps a bias-corrected moving average bias-corrected."""
    return 1 - (1 - decay) / (1 - compute_power(decay, step_count))
