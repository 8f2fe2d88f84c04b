"""How a job ends with equal weights.

Its last part waits for a fresh total from every connected worker. If one of them is still
underweighted at the end, the schedule goes back as far as that worker needs. Waiting and repeating
share one budget of time.
"""

import math
from collections.abc import Callable

from gradmesh.protocol.exchange.tally import WEIGHT_TOLERANCE, Tally, compute_applied_weights
from gradmesh.protocol.exchange.versions import Progress
from gradmesh.protocol.membership.roster import list_indexes
from gradmesh.protocol.settings import ProtocolSettings

# The applied weights only estimate the model's, so the job aims well inside their tolerance.
MAX_FINAL_DEFICIT = WEIGHT_TOLERANCE / 2
# An optimizer that has lost its state displaces the model, and needs this long to converge again.
RECOVERY_ROUNDS = 16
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


def compute_max_age(settings: ProtocolSettings, progress: Progress) -> int:
    last_part_rounds = max(_MIN_LAST_PART_ROUNDS, int(_LAST_PART_FRACTION * settings.rounds))
    is_late = progress.repeated_rounds or progress.position >= settings.rounds - last_part_rounds
    if is_late and compute_remaining_budget(settings, progress) > 0:
        return 0
    return min(_MAX_AGE_ROUNDS, last_part_rounds // 2)


def compute_deficit(tally: Tally, connected_mask: int) -> float:
    """Return the largest fraction of its weight that a connected worker lacks."""
    weights = compute_applied_weights(tally, list_indexes(connected_mask))
    return 1 - min(weights.values(), default=1)


def compute_discount(settings: ProtocolSettings, rate_factor: float) -> float:
    """Return the fraction of the model's memory that one step at `rate_factor` replaces."""
    return min(1.0, rate_factor) / max(_MIN_MEMORY_ROUNDS, _MEMORY_FRACTION * settings.rounds)


def find_repeat_position(
    settings: ProtocolSettings, get_rate_factor: Callable[[int], float], deficit: float
) -> int:
    """Return the latest position from which the schedule removes a weight's `deficit`, or 0."""
    needed_decay = math.log(2 * deficit / MAX_FINAL_DEFICIT)
    stride = -(-settings.rounds // _SEARCH_STEP_COUNT)
    for position in range(settings.rounds - stride, 0, -stride):
        needed_decay -= stride * compute_discount(settings, get_rate_factor(position))
        if needed_decay <= 0:
            return position
    return 0
