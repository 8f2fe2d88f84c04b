"""How a job ends with equal weights.

Its last part waits for a fresh total from every connected worker. If the remaining rounds cannot
restore the weight of one, the schedule goes back as far as that worker needs. Waiting and repeating
share one budget of time.
"""

import math
from collections.abc import Callable
from functools import partial

from gradmesh.protocol.exchange.tally import (
    WEIGHT_TOLERANCE,
    Tally,
    compute_applied_weights,
    compute_former_weights,
    find_missing_workers,
)
from gradmesh.protocol.exchange.versions import Progress
from gradmesh.protocol.membership.roster import create_mask, list_indexes
from gradmesh.protocol.settings import ProtocolSettings

# The applied weights only estimate the model's, so the job aims well inside their tolerance.
MAX_FINAL_ERROR = WEIGHT_TOLERANCE / 2
_LAST_PART_FRACTION = 0.05
_MIN_LAST_PART_ROUNDS = 32
_MAX_AGE_ROUNDS = 64
# At the peak learning rate, a round's influence on the model falls by 1/e within this part of the
# job, or within the rounds that momentum averages over. journal/applied-weights.md has the fit.
_MEMORY_FRACTION = 0.01
_MIN_MEMORY_ROUNDS = 10
_MIN_BUDGET_START_TIMEOUTS = 6
_SEARCH_STEP_COUNT = 1000


def compute_remaining_budget(settings: ProtocolSettings, progress: Progress) -> float:
    """Return the seconds that late workers may still cost. They can double a long job's time."""
    regular_seconds = progress.elapsed_seconds - progress.overtime_seconds
    min_seconds = _MIN_BUDGET_START_TIMEOUTS * settings.network.start_timeout_seconds
    return max(regular_seconds, min_seconds) - progress.overtime_seconds


def compute_last_part_start(settings: ProtocolSettings) -> int:
    return max(0, settings.rounds - _count_last_part_rounds(settings))


def compute_max_age(settings: ProtocolSettings, progress: Progress) -> int:
    has_budget = compute_remaining_budget(settings, progress) > 0
    if has_budget and progress.position >= compute_last_part_start(settings):
        return 0
    return min(_MAX_AGE_ROUNDS, _count_last_part_rounds(settings) // 2)


def compute_weight_error(tally: Tally, connected_mask: int, member_mask: int) -> float:
    """Return the most that a connected worker lacks of its weight, or a removed one retains."""
    weights = compute_applied_weights(tally, list_indexes(connected_mask))
    former_weights = compute_former_weights(tally, list_indexes(member_mask))
    return max([1 - min(weights.values(), default=1), *former_weights.values()])


def lacks_worker(tally: Tally, connected_mask: int, member_mask: int) -> bool:
    """Return whether the result would name a member that is not connected."""
    missing_mask = create_mask(find_missing_workers(tally, list_indexes(member_mask)))
    return bool(missing_mask & member_mask & ~connected_mask)


def compute_discount(settings: ProtocolSettings, rate_factor: float) -> float:
    """Return the fraction of the model's memory that one step at `rate_factor` replaces."""
    return min(1.0, rate_factor) / max(_MIN_MEMORY_ROUNDS, _MEMORY_FRACTION * settings.rounds)


def find_repeat_position(
    settings: ProtocolSettings, get_rate_factor: Callable[[int], float], error: float, position: int
) -> int:
    """Return the position from which to continue, so that a weight's `error` decays in time."""
    if error <= MAX_FINAL_ERROR:
        return position
    find_start = partial(_find_decay_start, settings, get_rate_factor)
    if position < settings.rounds and position <= find_start(error / MAX_FINAL_ERROR):
        return position
    # A repeat aims at half the limit. A job that is too short for that is repeated whole.
    return find_start(2 * error / MAX_FINAL_ERROR) or position % settings.rounds


def _find_decay_start(
    settings: ProtocolSettings, get_rate_factor: Callable[[int], float], ratio: float
) -> int:
    """Return the latest position from which the schedule divides an error by `ratio`, or 0."""
    needed_decay, stride = math.log(ratio), -(-settings.rounds // _SEARCH_STEP_COUNT)
    for position in range(settings.rounds - stride, 0, -stride):
        needed_decay -= stride * compute_discount(settings, get_rate_factor(position))
        if needed_decay <= 0:
            return position
    return 0


def _count_last_part_rounds(settings: ProtocolSettings) -> int:
    return max(_MIN_LAST_PART_ROUNDS, int(_LAST_PART_FRACTION * settings.rounds))
