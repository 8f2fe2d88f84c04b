"""Early stopping on the validation loss, which the leader merges from the workers' entries.

A job whose loss has risen by more than noise skips through the rest of its schedule, so every job
ends at its last position, with a decayed learning rate. There the best version replaces a last one
that is worse by more than noise. journal/early-stopping.md compares the alternatives.
"""

from typing import NamedTuple

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from gradmesh.protocol.exchange.budget import Budget
from gradmesh.protocol.exchange.rounds import ClosedRound
from gradmesh.protocol.exchange.schedule import RECOVERY_ROUNDS
from gradmesh.protocol.exchange.tally import Tally, find_missing_workers, restore_tally
from gradmesh.protocol.exchange.versions import Delta, Progress, Savepoint, Version, apply_delta
from gradmesh.protocol.consensus.members import Membership
from gradmesh.protocol.consensus.roster import Roster, Rosters, create_mask, encode_mask
from gradmesh.protocol.wire.settings import ProtocolSettings

# After this many validations without a better loss, each further one halves the remaining rounds.
_PLATEAU_VALIDATION_COUNT = 5
# A skip only saves time, and its abrupt decay leaves rare features noisy. Step noise at a high rate
# can exceed the tolerance without any overfitting, so a skip takes this many tolerances.
_SKIP_TOLERANCE_FACTOR = 4
# The part of the loss that equal weights are worth. Absences can cost the result no more.
_WEIGHT_ERROR_PENALTY = 0.01
# One worker's change of loss is clipped at a size that this many workers for each attacker reach.
_CLIPPED_WORKERS_PER_ATTACKER = 2


class Validation(NamedTuple):
    """`delta` has no step yet."""

    delta: Delta = Delta()
    skipped_rounds: int = 0


def is_validation_due(settings: ProtocolSettings, position: int) -> bool:
    interval = settings.validation_rounds
    return bool(interval and position) and (position % interval == 0 or position == settings.rounds)


def is_plateau(settings: ProtocolSettings, progress: Progress) -> bool:
    round_count = progress.position - progress.best_position
    is_long = round_count >= _PLATEAU_VALIDATION_COUNT * settings.validation_rounds
    return is_long and not progress.is_repeating


def judge_version(settings: ProtocolSettings, closed: ClosedRound, budget: Budget) -> Validation:
    """Compare the round's version with the best one, on the workers that have validated that."""
    progress, interval = closed.parent.header.progress, settings.validation_rounds
    remaining_rounds = settings.rounds - progress.position
    is_result = closed.parent.is_restored and not remaining_rounds
    if is_result or not is_validation_due(settings, progress.position):
        return Validation()
    reported_losses, weights = _collect_losses(closed)
    losses, weights = _impute_absent_losses(closed, reported_losses, weights)
    change, outlier_change = _compare_losses(settings, closed, budget, losses, weights)
    tolerance = settings.validation_tolerance
    if not remaining_rounds:
        missing = _encode_missing_members(budget.tally, closed.roster)
        is_worse = change + outlier_change > tolerance
        losses = reported_losses if is_worse else losses
        return Validation(Delta(losses.tobytes(), restores_best=is_worse, missing=missing))
    # A barely trained version wins by chance if the validation rows have few positives.
    margin = tolerance if progress.best_position <= settings.validation_warmup_rounds else 0.0
    # Outliers can only keep the best version here. Otherwise liars could worsen it step by step.
    is_best = change + max(0.0, outlier_change) <= margin
    # The best version's tally must show which workers have not validated it.
    delta = Delta((reported_losses if is_best else losses).tobytes(), keeps_parent=is_best)
    is_worse = change + min(0.0, outlier_change) > _SKIP_TOLERANCE_FACTOR * tolerance
    if not is_worse or settings.runs_all_rounds or not is_plateau(settings, progress):
        return Validation(delta)
    skippable_rounds = max(0, remaining_rounds - RECOVERY_ROUNDS)
    return Validation(delta, skippable_rounds // (2 * interval) * interval)


def encode_savepoint_losses(savepoint: Savepoint, row_count: int) -> bytes:
    """Return the `validation_losses` of a rollback, which replace those of discarded versions."""
    return _pad_losses(savepoint.state.tally, row_count).astype("<f4").tobytes()


def restore_best_version(
    settings: ProtocolSettings, version: Version, membership: Membership
) -> Version:
    """Return an unsigned copy with the best model, if the latest validation was worse than that."""
    header, best, tally = version.header, version.best, version.state.tally
    if best is None or not header.progress.best_position:
        return version
    rosters = Rosters(membership, settings.seed, is_defended=settings.influence.enabled)
    roster = rosters.get_roster(header.term)
    weights = [membership.objective_weights.get(index, 1.0) for index in range(len(tally))]
    changes = sum_loss_changes(
        tally["validation_loss"].astype(float),
        _pad_losses(best.tally, len(tally)),
        roster.attacker_count * roster.is_defended,
        np.array(weights),
    )
    if sum(changes) <= settings.validation_tolerance:
        return version
    progress = replace(header.progress, position=header.progress.best_position)
    delta = Delta(restores_best=True, missing=_encode_missing_members(tally, roster))
    return apply_delta(version, replace(header, progress=progress), delta)


@np.errstate(invalid="ignore")
def sum_loss_changes(
    losses: NDArray[np.float64],
    best_losses: NDArray[np.float64],
    attacker_count: int,
    weights: NDArray[np.float64] | float = 1.0,
) -> tuple[float, float]:
    """Return the weighted sum of the clipped changes, and the bounded one of what was clipped.

    The weights apply after the clip, so that a heavy shard is no outlier.
    A version that neglects one of n workers is slightly better for all others. So that worker's
    change counts in full up to 2 / n of a typical loss, which is 2 / n**2 of the objective.
    """
    changes = (losses - best_losses)[is_compared := ~np.isnan(losses - best_losses)]
    if len(changes) <= 2 * attacker_count:
        return 0.0, 0.0
    rank = min(_CLIPPED_WORKERS_PER_ATTACKER * attacker_count, len(changes) // 2)
    limit = np.sort(np.abs(changes))[-1 - rank]
    outlier_limit = max(limit, 2 * np.median(np.abs(best_losses[is_compared])) / len(losses))
    weights = np.broadcast_to(weights, losses.shape)[is_compared]
    change, wide_change = (
        float((weights * changes.clip(-x, x)).sum()) for x in (limit, outlier_limit)
    )
    return change, wide_change - change if limit < outlier_limit else 0.0


def _encode_missing_members(tally: Tally, roster: Roster) -> bytes:
    """With these workers, a later version might have been better than the best one."""
    return encode_mask(create_mask(find_missing_workers(tally, roster.members)) & roster.mask)


def _pad_losses(tally: Tally, row_count: int) -> NDArray[np.float64]:
    losses = np.full(row_count, np.nan)
    losses[: len(tally)] = tally["validation_loss"]
    return losses


@np.errstate(over="ignore")
def _collect_losses(closed: ClosedRound) -> tuple[NDArray[np.float32], NDArray[np.float64]]:
    """Return each row's loss and weight. A loss of NaN becomes infinite, and a missing one NaN."""
    losses, weights = np.full(closed.row_count, np.nan, "<f4"), np.zeros(closed.row_count)
    for index, total in closed.totals.items():
        is_fresh = closed.parent.header.has_model_of(total.version_number)
        if is_fresh and total.validation_loss is not None:
            losses[index], weights[index] = np.fmin(total.validation_loss, np.inf), total.weight
    return losses, weights


def _impute_absent_losses(
    closed: ClosedRound, losses: NDArray[np.float32], weights: NDArray[np.float64]
) -> tuple[NDArray[np.float32], NDArray[np.float64]]:
    """Reuse the latest loss of each member without a fresh total, if it exceeds its best one.

    Otherwise the others would select a version that is known to overfit that member's shard.
    """
    parent, totals, losses, weights = closed.parent, closed.totals, losses.copy(), weights.copy()
    if parent.best is None or not parent.header.progress.best_position:
        return losses, weights
    latest_losses = _pad_losses(parent.state.tally, len(losses))
    is_worse = latest_losses > _pad_losses(parent.best.tally, len(losses))
    for index in np.flatnonzero(is_worse & np.isfinite(latest_losses)).tolist():
        is_fresh = index in totals and parent.header.has_model_of(totals[index].version_number)
        if index in closed.roster.members and not is_fresh:
            losses[index] = latest_losses[index]
            weights[index] = closed.roster.membership.objective_weights.get(index, 1.0)
    return losses, weights


@np.errstate(invalid="ignore")
def _compare_losses(
    settings: ProtocolSettings,
    closed: ClosedRound,
    budget: Budget,
    losses: NDArray[np.float32],
    weights: NDArray[np.float64],
) -> tuple[float, float]:
    best, tally, roster = closed.parent.best, budget.tally.copy(), closed.roster
    progress = closed.parent.header.progress
    if best is None or not progress.best_position:
        return 0.0, 0.0
    tally["validation_loss"], attacker_count = losses, roster.attacker_count * roster.is_defended
    is_off, is_best_off = (
        closed.compute_error_ratios(rows, is_final=progress.position == settings.rounds) > 1
        for rows in (tally, restore_tally(tally, best.tally))
    )
    best_losses = _pad_losses(best.tally, len(tally))
    is_neglected = is_best_off[0] & np.isnan(best_losses) & (budget.count_affordable_rounds() == 0)
    if is_neglected.sum() > attacker_count and not is_off[0].any():
        # The best version lacks an honest worker for good, and was judged by the others alone.
        return 0.0, 0.0
    penalty = _WEIGHT_ERROR_PENALTY * (int(is_off.any()) - int(is_best_off.any()))
    best_losses *= 1 - penalty * np.sign(best_losses)
    return sum_loss_changes(losses.astype(float), best_losses, attacker_count, weights)
