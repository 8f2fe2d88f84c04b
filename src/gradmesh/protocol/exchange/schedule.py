"""The last part of a job's schedule, and the sums of its learning rates."""

from bisect import bisect_left
from collections.abc import Callable
from itertools import accumulate, repeat, takewhile

import numpy as np
from numpy.typing import NDArray

from gradmesh.protocol.exchange.tally import RECENT_DISCOUNT
from gradmesh.protocol.exchange.versions import Header, Progress
from gradmesh.protocol.settings import ProtocolSettings

# An adaptive optimizer without its state takes full-sized steps, and needs this many to converge.
RECOVERY_ROUNDS = 16
# A failover loses fewer gradients than this from second moments that average hundreds of rounds.
_REPLICATION_INTERVAL_VERSIONS = 16
_LAST_PART_FRACTION = 0.05
_MIN_LAST_PART_ROUNDS = 32
# At the peak learning rate, the tally's weights average over as many rounds as momentum does,
# kept between these parts of the job.
_MEMORY_FRACTIONS = 0.01, 0.1
PEAK_RATE = 2**24
_MIN_INTERVAL_COUNT = 128


class RateTable:
    """The learning rates as integers, constant in intervals that shorten toward the job's end."""

    def __init__(self, round_count: int, get_rate_factor: Callable[[int], float]) -> None:
        self._round_count = round_count
        # For each interval, from the last: the rounds from its start on, its rate, and their sum.
        self._counts, self._rates, self._sums = [0], [1], [0]
        self._averaged_rates = [0]
        while (count := self._counts[-1]) < round_count:
            width = max(1, min(count // 8, round_count // _MIN_INTERVAL_COUNT, round_count - count))
            position = round_count - count - 1 - width // 2
            factor = get_rate_factor(position)
            self._counts.append(count + width)
            self._rates.append(max(1, int(PEAK_RATE * min(1.0, factor))))
            self._sums.append(self._sums[-1] + width * self._rates[-1])
            averaged_rate = width * self._rates[-1] // (position + 1)
            self._averaged_rates.append(self._averaged_rates[-1] + averaged_rate)

    def get_averaged_rate(self, position: int) -> int:
        """Return the total rate of that step's gradient, if all later steps use a running mean.

        The first gradients dominate an optimizer's moments, and so outweigh their own steps.
        """
        return self._averaged_rates[bisect_left(self._counts, self._round_count - position)]

    def sum_remaining_rates(self, position: int) -> int:
        count = self._round_count - position
        index = bisect_left(self._counts, count)
        return self._sums[index] - (self._counts[index] - count) * self._rates[index]

    def count_final_rounds(self, rate_sums: NDArray[np.float64]) -> NDArray[np.int64]:
        """Return how many final rounds have each sum, or one more than the job's if none has."""
        counts = np.array([*self._counts, self._round_count + 1])
        return counts[np.searchsorted(self._sums, rate_sums)]


def is_last_part(settings: ProtocolSettings, position: int) -> bool:
    return settings.rounds - position <= count_last_part_rounds(settings)


def requires_fresh_totals(settings: ProtocolSettings, position: int) -> bool:
    is_late = settings.rounds - position <= settings.synchronous_rounds
    return is_late or is_last_part(settings, position)


def requires_replicated_state(settings: ProtocolSettings, parent: Header, header: Header) -> bool:
    """Return whether that version has the optimizer's state, which its descendants then retain."""
    progress = header.progress
    is_periodic = header.number % _REPLICATION_INTERVAL_VERSIONS == 0
    is_late = replicates_every_step(settings, progress)
    # After a rollback, the ancestor's state has gradients of discarded steps.
    is_due = is_periodic or is_late or has_rolled_back(parent.progress, progress)
    return is_due and not (header.is_proposal or progress.idle_count)


def replicates_every_step(settings: ProtocolSettings, progress: Progress) -> bool:
    return settings.rounds - progress.position < settings.replicated_rounds


def requires_all_totals(settings: ProtocolSettings, progress: Progress) -> bool:
    """A repeat that left a worker out would have to be repeated."""
    is_repeated = progress.repeated_rounds > 0 and progress.position < progress.round
    return is_repeated or requires_fresh_totals(settings, progress.position)


def has_rolled_back(previous: Progress, current: Progress) -> bool:
    return current.repeated_rounds != previous.repeated_rounds and not current.is_repeating


def compute_discount(settings: ProtocolSettings, rate_factor: float) -> float:
    """Return the fraction of the tally's weights that one step at `rate_factor` replaces."""
    min_rounds, max_rounds = (fraction * settings.rounds for fraction in _MEMORY_FRACTIONS)
    return min(1.0, rate_factor) / max(2, min_rounds, min(1 / RECENT_DISCOUNT, max_rounds))


def count_decay_rounds(ratios: NDArray[np.float64]) -> NDArray[np.int64]:
    """Return how many rounds reduce each recent error of `compute_error_ratios` to 1."""
    divisors = accumulate(repeat(1 - RECENT_DISCOUNT), lambda x, decay: x / decay, initial=1.0)
    max_ratio = float(ratios.max())
    return np.searchsorted([*takewhile(lambda divisor: divisor < max_ratio, divisors)], ratios)


def count_last_part_rounds(settings: ProtocolSettings) -> int:
    return max(_MIN_LAST_PART_ROUNDS, int(_LAST_PART_FRACTION * settings.rounds))
