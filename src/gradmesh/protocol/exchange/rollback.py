"""Which earlier model a job retains, and when it rolls back to it.

A worker has a deficit if the expected steps cannot bring its fraction of wrong steps within the
tolerance. Its whole absence is then provisional: those steps count only if it never returns.
Discarding them assumes nothing about the model: journal/undertrained-returned-worker.md.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from gradmesh.protocol.exchange.budget import Budget
from gradmesh.protocol.exchange.rounds import ClosedRound
from gradmesh.protocol.exchange.tally import (
    WEIGHT_TOLERANCE,
    StepRates,
    Tally,
    add_rate,
    compute_rate_errors,
    resize_tally,
)
from gradmesh.protocol.exchange.versions import Savepoint, SavepointAction


class Rollback(NamedTuple):
    """A rollback that repairs the deficits of the rows in `is_late`.

    Attributes:
        savepoint: None for the initial model.
        round_count: The rounds that it discards.
        is_complete: Whether no absent worker can need the same rollback again.
    """

    savepoint: Savepoint | None
    round_count: int
    is_late: NDArray[np.bool_]
    is_complete: bool


def find_repairable_rows(closed: ClosedRound) -> NDArray[np.bool_]:
    """Select the members that have a gradient in this round, and the removed workers."""
    is_repairable = np.ones(closed.row_count, bool)
    is_repairable[list(closed.roster.members)] = False
    is_repairable[[index for index, total in closed.totals.items() if total.weight]] = True
    return is_repairable


def find_new_members(closed: ClosedRound, tally: Tally) -> NDArray[np.bool_]:
    """Select the added or formerly empty members with a first gradient for a model that has steps.

    No tolerance applies to those steps. Their divisor lacked all later additions, so the earlier
    members may have had any multiple of their weight.
    """
    is_new = closed.select_added_or_empty_rows(tally)
    is_new &= (tally["reported_rate"] == 0) & tally["reported_rate"].any()
    return is_new & find_repairable_rows(closed) & np.isin(np.arange(len(tally)), [*closed.totals])


def find_rollback(closed: ClosedRound, budget: Budget, *, can_restart: bool) -> Rollback | None:
    """Return the shortest one that repairs every worker that can afford its own."""
    is_new = find_new_members(closed, budget.tally) & can_restart
    has_deficit = _find_deficits(closed, budget.tally) | is_new
    if not (is_late := has_deficit & find_repairable_rows(closed)).any():
        return None
    savepoint, position = closed.parent.savepoint, closed.parent.header.progress.position
    is_covered = _find_covered_rows(closed) & ~is_new
    affordable_counts = budget.count_rollback_rounds()
    # Early stopping skips positions, so the steps can be fewer.
    step_count = int(budget.tally["total_count"].max())
    count = max(1, min(position, step_count))
    if can_restart and (is_selected := is_late & ~is_covered & (affordable_counts >= count)).any():
        return Rollback(None, count, is_selected, is_complete=False)
    if not savepoint:
        return None
    saved_tally = resize_tally(savepoint.state.tally, closed.row_count)
    # No savepoint has the initial model, so it is later than an absence from the first step.
    if can_restart and (is_late & is_covered & (saved_tally["reported_rate"] == 0)).any():
        savepoint = None
    else:
        step_count -= int(saved_tally["total_count"].max())
        count = max(1, min(position - savepoint.position, step_count))
    if (is_selected := is_late & is_covered & (affordable_counts >= count)).any():
        is_absent = ~find_repairable_rows(closed) & ~budget.tally["is_empty"]
        return Rollback(savepoint, count, is_selected, not (is_absent & is_covered).any())
    return None


def plan_savepoint(closed: ClosedRound, rates: StepRates, *, keeps_parent: bool) -> SavepointAction:
    """Retain the version before an absence, until that ends or no deficit needs the version."""
    parent, progress = closed.parent, closed.parent.header.progress
    tally, savepoint = parent.state.tally, parent.savepoint
    next_tally = add_rate(tally, closed.find_present_rows(), rates)
    has_deficit = _find_deficits(closed, next_tally)
    is_tolerated = ~(find_repairable_rows(closed) | next_tally["is_empty"] | has_deficit)
    is_saved = _find_saved_absences(closed, next_tally)
    # Without rates in its tally, the parent cannot show that it has no deficit.
    can_save = rates.prior_rate is None
    is_new = can_save and (has_deficit & ~_find_deficits(closed, tally) & ~is_saved).any()
    best = parent.state if keeps_parent else parent.best if progress.best_position else None
    if best:
        has_deficit |= _find_deficits(closed, best.tally)
    if not (savepoint and (has_deficit & _find_covered_rows(closed)).any()):
        if not is_new and (is_tolerated & is_saved).any():
            return SavepointAction.KEEP
        needs_savepoint = is_new or (can_save and is_tolerated.any())
        return SavepointAction.SAVE_PARENT if needs_savepoint else SavepointAction.RELEASE
    if 0 < progress.best_position < savepoint.position:
        # The best version inherits the saved optimizer state, and a later one would lack a worker.
        return SavepointAction.SAVE_BEST if keeps_parent else SavepointAction.KEEP
    # The initial model can replace the old savepoint, which then costs less than the new one saves.
    if is_new and savepoint.position < progress.position - savepoint.position:
        return SavepointAction.SAVE_PARENT
    return SavepointAction.KEEP


def _find_deficits(closed: ClosedRound, tally: Tally) -> NDArray[np.bool_]:
    errors = compute_rate_errors(resize_tally(tally, closed.row_count), closed.roster.members)
    return errors > WEIGHT_TOLERANCE


def _find_covered_rows(closed: ClosedRound) -> NDArray[np.bool_]:
    """Select the rows that have no deficit at the savepoint."""
    if savepoint := closed.parent.savepoint:
        return ~_find_deficits(closed, savepoint.state.tally)
    return np.zeros(closed.row_count, bool)


def _find_saved_absences(closed: ClosedRound, tally: Tally) -> NDArray[np.bool_]:
    """Select the rows of `tally` that have not reported since the savepoint."""
    is_saved = np.zeros(closed.row_count, bool)
    if savepoint := closed.parent.savepoint:
        saved_tally = resize_tally(savepoint.state.tally, closed.row_count)
        is_saved |= saved_tally["reported_rate"] == tally["reported_rate"]
    return is_saved
