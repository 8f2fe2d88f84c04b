"""Early stopping on the validation loss, which the leader merges from the workers' entries.

A job whose loss has stopped falling skips through the rest of its schedule, so every job ends at
its last position, with a decayed learning rate. There the best version replaces a worse last one.
journal/early-stopping.md compares the alternatives.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from gradmesh.protocol.exchange.budget import Budget
from gradmesh.protocol.exchange.rounds import ClosedRound
from gradmesh.protocol.exchange.schedule import RECOVERY_ROUNDS
from gradmesh.protocol.exchange.tally import Tally, restore_tally
from gradmesh.protocol.exchange.versions import Delta
from gradmesh.protocol.settings import ProtocolSettings

# After this many validations without a better loss, each further one halves the remaining rounds.
_PLATEAU_VALIDATION_COUNT = 5
# The part of the loss that equal weights are worth. Absences can cost the result no more.
_WEIGHT_ERROR_PENALTY = 0.01
_CLIP_FACTOR = 2.0


class Validation(NamedTuple):
    """`delta` has no step yet."""

    delta: Delta = Delta()
    skipped_rounds: int = 0


def is_validation_due(settings: ProtocolSettings, position: int) -> bool:
    interval = settings.validation_rounds
    return bool(interval and position) and (position % interval == 0 or position == settings.rounds)


def judge_version(settings: ProtocolSettings, closed: ClosedRound, budget: Budget) -> Validation:
    """Compare the round's version with the best one, on the workers that have validated both."""
    progress, interval = closed.parent.header.progress, settings.validation_rounds
    remaining_rounds = settings.rounds - progress.position
    is_result = closed.parent.is_restored and not remaining_rounds
    if is_result or not is_validation_due(settings, progress.position):
        return Validation()
    losses, is_better = _compare_losses(closed, budget)
    if not remaining_rounds:
        return Validation(Delta(losses, restores_best=not is_better))
    is_improving = progress.position - progress.best_position < _PLATEAU_VALIDATION_COUNT * interval
    if is_better or is_improving or progress.is_repeating or settings.runs_all_rounds:
        return Validation(Delta(losses, keeps_parent=is_better))
    skippable_rounds = max(0, remaining_rounds - RECOVERY_ROUNDS)
    return Validation(Delta(losses), skippable_rounds // (2 * interval) * interval)


@np.errstate(invalid="ignore")
def sum_loss_changes(changes: NDArray[np.float64], attacker_count: int) -> float:
    """Clip each change at a size that as many honest workers reach as there are attackers."""
    changes = np.where(np.isnan(changes), 0, changes)
    limit = _CLIP_FACTOR * np.sort(np.abs(changes))[-2 * attacker_count - 1]
    return float(changes.clip(-limit, limit).sum())


@np.errstate(over="ignore", invalid="ignore")
def _compare_losses(closed: ClosedRound, budget: Budget) -> tuple[bytes, bool]:
    """Return the losses, with NaN for a worker without one, and whether they are the best yet."""
    header, best, tally = closed.parent.header, closed.parent.best, budget.tally.copy()
    losses, weights = tally["validation_loss"], np.zeros(len(tally))
    losses[:] = np.nan
    for index, total in closed.totals.items():
        if total.validation_loss is not None and header.has_model_of(total.version_number):
            # This counts a loss of NaN as infinite.
            losses[index], weights[index] = np.fmin(total.validation_loss, np.inf), total.weight
    if best is None or not header.progress.best_position:
        return losses.tobytes(), True

    def compute_penalty(tally: Tally) -> float:
        ratios = closed.compute_error_ratios(tally)[:, budget.count_affordable_rounds() > 0]
        return _WEIGHT_ERROR_PENALTY if (ratios > 1).any() else 0.0

    penalty = compute_penalty(tally) - compute_penalty(restore_tally(tally, best.tally))
    best_losses = np.full(len(tally), np.nan)
    best_losses[: len(best.tally)] = best.tally["validation_loss"]
    changes = losses - best_losses + penalty * np.abs(np.nan_to_num(best_losses))
    attacker_count = closed.roster.attacker_count * closed.roster.is_defended
    return losses.tobytes(), sum_loss_changes(weights * changes, attacker_count) <= 0
