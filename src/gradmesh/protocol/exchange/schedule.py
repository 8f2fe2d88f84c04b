"""The last part of a job's schedule, and how fast the model forgets a round."""

from collections.abc import Callable, Iterable
from itertools import accumulate, repeat, takewhile

import numpy as np
from numpy.typing import NDArray

from gradmesh.protocol.exchange.tally import RECENT_DISCOUNT
from gradmesh.protocol.exchange.versions import Progress
from gradmesh.protocol.settings import ProtocolSettings

# An adaptive optimizer without its state takes full-sized steps, and needs this many to converge.
RECOVERY_ROUNDS = 16
_LAST_PART_FRACTION = 0.05
_MIN_LAST_PART_ROUNDS = 32
_MAX_AGE_ROUNDS = 64
# At the peak learning rate, a round's influence on the model falls by 1/e within the rounds that
# momentum averages over, kept between these parts of the job: journal/applied-weights.md.
_MEMORY_FRACTIONS = 0.01, 0.1
_SEARCH_STEP_COUNT = 1000


def is_last_part(settings: ProtocolSettings, position: int) -> bool:
    return settings.rounds - position <= count_last_part_rounds(settings)


def requires_all_totals(settings: ProtocolSettings, progress: Progress) -> bool:
    """A repeat that left a worker out would have to be repeated."""
    return progress.repeated_rounds > 0 or is_last_part(settings, progress.position)


def compute_regular_max_age(settings: ProtocolSettings) -> int:
    return min(_MAX_AGE_ROUNDS, count_last_part_rounds(settings) // 2)


def compute_discount(settings: ProtocolSettings, rate_factor: float) -> float:
    """Return the fraction of the model's memory that one step at `rate_factor` replaces."""
    min_rounds, max_rounds = (fraction * settings.rounds for fraction in _MEMORY_FRACTIONS)
    return min(1.0, rate_factor) / max(2, min_rounds, min(1 / RECENT_DISCOUNT, max_rounds))


def count_decay_rounds(
    settings: ProtocolSettings, get_rate_factor: Callable[[int], float], ratios: NDArray[np.float64]
) -> NDArray[np.int64]:
    """Return how many final rounds reduce each value of `compute_error_ratios` to 1.

    The count exceeds the job's rounds if those are too few.
    """
    stride = -(-settings.rounds // _SEARCH_STEP_COUNT)
    factors = map(get_rate_factor, range(settings.rounds - stride, -1, -stride))
    discounts = (stride * compute_discount(settings, factor) for factor in factors)
    recent_counts = _count_steps(repeat(RECENT_DISCOUNT), ratios[1])
    return np.stack([stride * _count_steps(discounts, ratios[0]), recent_counts])


def _count_steps(discounts: Iterable[float], ratios: NDArray[np.float64]) -> NDArray[np.int64]:
    divisors = accumulate(discounts, lambda divisor, x: divisor / (1 - x), initial=1.0)
    max_ratio = float(ratios.max())
    return np.searchsorted([*takewhile(lambda divisor: divisor < max_ratio, divisors)], ratios)


def count_last_part_rounds(settings: ProtocolSettings) -> int:
    return max(_MIN_LAST_PART_ROUNDS, int(_LAST_PART_FRACTION * settings.rounds))
