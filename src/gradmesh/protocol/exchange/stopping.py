"""Early stopping on the validation loss, which the leader merges from the workers' entries.

A job whose loss has stopped falling skips through the rest of its schedule, so every job ends at
its last position, with a decayed learning rate. There the best version replaces a worse last one.
If it underweights a worker, the job repeats its last part, or starts again if that is shorter.
journal/early-stopping.md compares the alternatives.
"""

from collections.abc import Callable
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from gradmesh.protocol.exchange import schedule
from gradmesh.protocol.exchange.tally import RECOVERY_ROUNDS, Tally
from gradmesh.protocol.exchange.totals import Total
from gradmesh.protocol.exchange.versions import Delta, Progress, Version
from gradmesh.protocol.settings import ProtocolSettings

# After this many validations without a better loss, each further one halves the remaining rounds.
_PLATEAU_VALIDATION_COUNT = 5


class Validation(NamedTuple):
    """`delta` has no step yet."""

    delta: Delta = Delta()
    skipped_rounds: int = 0


def is_validation_due(settings: ProtocolSettings, position: int) -> bool:
    interval = settings.validation_rounds
    return bool(interval and position) and (position % interval == 0 or position == settings.rounds)


def judge_version(
    settings: ProtocolSettings,
    version: Version,
    progress: Progress,
    totals: dict[int, Total],
    compute_weight_error: Callable[[Tally], float],
    row_count: int,
) -> Validation:
    """Compare `version` with the best one, on the workers that have validated both."""
    best, interval = version.best, settings.validation_rounds
    if not is_validation_due(settings, progress.position):
        return Validation()

    def has_equal_weights(tally: Tally) -> bool:
        return compute_weight_error(tally) <= schedule.MAX_FINAL_ERROR

    losses, is_better = _compare_losses(version, totals, row_count)
    remaining_rounds = settings.rounds - progress.position
    if best is None or is_better:
        # An underweighted version is better than none, unless a repeat is already restoring it.
        needs_equal_weights = progress.repeated_rounds or (best and has_equal_weights(best.tally))
        is_eligible = not needs_equal_weights or has_equal_weights(version.state.tally)
        return Validation(Delta(losses, keeps_parent=is_eligible and remaining_rounds > 0))
    if remaining_rounds == 0:
        can_repeat = schedule.compute_remaining_budget(settings, progress) > 0
        return Validation(Delta(losses, restores_best=can_repeat or has_equal_weights(best.tally)))
    is_improving = progress.position - progress.best_position < _PLATEAU_VALIDATION_COUNT * interval
    is_repairing = progress.repeated_rounds and not has_equal_weights(version.state.tally)
    if is_improving or is_repairing or settings.runs_all_rounds:
        return Validation(Delta(losses))
    skippable_rounds = max(0, remaining_rounds - RECOVERY_ROUNDS)
    return Validation(Delta(losses), skippable_rounds // (2 * interval) * interval)


def needs_restart(parent: Version, progress: Progress) -> bool:
    """Return whether `progress` repeats more rounds than the restored best model has had."""
    repeat_length = parent.header.progress.position - progress.position
    return parent.best is None and 0 < progress.best_position < repeat_length


@np.errstate(over="ignore", invalid="ignore")
def _compare_losses(
    version: Version, totals: dict[int, Total], row_count: int
) -> tuple[bytes, bool]:
    """Return the losses, with NaN for a worker without one, and whether they are the best yet."""
    losses: NDArray[np.float32] = np.full(row_count, np.nan, "<f4")
    weights = np.zeros(row_count)
    for index, total in totals.items():
        if total.validation_loss is not None and total.version_number == version.id.number:
            # This counts a loss of NaN as infinite.
            losses[index], weights[index] = np.fmin(total.validation_loss, np.inf), total.weight
    best_losses = version.best.tally["validation_loss"] if version.best else losses
    count = len(best_losses)
    change = np.nansum(weights[:count] * (losses[:count] - best_losses))
    return losses.tobytes(), bool(change <= 0)
