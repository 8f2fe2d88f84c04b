"""The shape of a job's schedule. A *factor* is a learning rate as a fraction of the peak."""

from bisect import bisect_right
from functools import lru_cache
from itertools import accumulate

from gradmesh.protocol.wire.settings import ProtocolSettings

_LAST_PART_FRACTION = 0.05
_MIN_LAST_PART_ROUNDS = 32


def count_last_part_rounds(settings: ProtocolSettings) -> int:
    return max(_MIN_LAST_PART_ROUNDS, int(_LAST_PART_FRACTION * settings.rounds))


def is_last_part(settings: ProtocolSettings, position: int) -> bool:
    return settings.rounds - position <= count_last_part_rounds(settings)


def sum_remaining_factors(settings: ProtocolSettings, position: int) -> float:
    """Return the sum over the steps from `position` on."""
    count, factors = settings.rounds - position, settings.rate_factors
    if settings.is_continuous:
        decay_count = min(count, settings.decay_rounds)
        return count - decay_count + decay_count * (decay_count + 1) / (2 * settings.decay_rounds)
    if not factors or not count:
        return count * (count + 1) / (2 * settings.rounds)
    index, remainder = divmod(position * len(factors), settings.rounds)
    later_sum = _sum_suffixes(factors)[index + 1] * settings.rounds
    return (later_sum + factors[index] * (settings.rounds - remainder)) / len(factors)


def sum_last_factors(settings: ProtocolSettings, step_count: int) -> float:
    """Return the sum over the last `step_count` steps, of a job that may repeat its schedule."""
    pass_count, remainder = divmod(step_count, settings.rounds)
    factor_sum = sum_remaining_factors(settings, settings.rounds - remainder)
    return factor_sum + pass_count * sum_remaining_factors(settings, 0)


def compute_factor(settings: ProtocolSettings, position: int) -> float:
    if settings.is_continuous:
        return min(1.0, (settings.rounds - position) / settings.decay_rounds)
    if factors := settings.rate_factors:
        return factors[position * len(factors) // settings.rounds]
    return 1 - position / settings.rounds


def find_position(settings: ProtocolSettings, factor_sum: float) -> int:
    """Return the last position from which `factor_sum` remains, or 0."""
    positions = range(1, settings.rounds + 1)
    return bisect_right(positions, -factor_sum, key=lambda p: -sum_remaining_factors(settings, p))


@lru_cache(maxsize=8)
def _sum_suffixes(factors: tuple[float, ...]) -> list[float]:
    return list(accumulate(reversed(factors), initial=0.0))[::-1]
