"""Early stopping. Each worker validates the model and the best checkpoint on the same rows.

A job whose loss has risen by more than noise skips through the rest of its schedule, so every job
ends at its last position, with a decayed learning rate. There the best version replaces a last one
that is worse by more than noise. journal/early-stopping.md compares the alternatives.
"""

import math
from collections.abc import Mapping
from functools import partial
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from gradmesh.protocol.consensus.members import Membership
from gradmesh.protocol.consensus.roster import count_attackers
from gradmesh.protocol.consensus.shard_profiles import compute_job_profile
from gradmesh.protocol.progress.accounts import ModelProgress
from gradmesh.protocol.progress.tables import Table
from gradmesh.protocol.wire.entries import Validation
from gradmesh.protocol.wire.settings import ProtocolSettings

# After this many validations without a better loss, each further one halves the remaining rounds.
_PLATEAU_VALIDATION_COUNT = 5
# A skip only saves time, and its abrupt decay leaves rare features noisy. Step noise at a high rate
# can exceed the tolerance without any overfitting, so a skip takes this many tolerances.
_SKIP_TOLERANCE_FACTOR = 4
# One worker's change of loss is clipped at a size that this many workers for each attacker reach.
_CLIPPED_WORKERS_PER_ATTACKER = 2
# A shard's change may also be this much for each positive label that it has above the job's rate.
# All shards together then have at most half the job's rate, about a tenth of a constant's loss.
_LOSS_PER_SURPLUS_LABEL = 0.5


class Comparison(NamedTuple):
    """A version, compared with the best one. `is_worse` means by more than noise.

    Attributes:
        validation_excess: That of `ModelProgress`, if the version becomes the best one.
    """

    is_best: bool
    is_worse: bool = False
    skipped_rounds: int = 0
    validation_excess: float = 0.0


def is_validation_due(settings: ProtocolSettings, position: int) -> bool:
    interval = settings.validation_rounds
    return bool(interval and position) and (position % interval == 0 or position == settings.rounds)


def record_validations(
    model: ModelProgress, validations: Mapping[int, Validation]
) -> ModelProgress:
    """Keep the latest losses of a worker without a validation, if they favor the best version.

    Otherwise the others would select a version that is known to overfit that worker's shard.
    """
    accounts = model.copy_accounts()
    losses, reference_losses = accounts["validation_loss"], accounts["reference_loss"]
    accounts["is_compared"] &= np.isfinite(losses) & (losses > reference_losses)
    for index, validation in validations.items():
        if validation.reference_loss is not None:
            # NaN becomes infinite.
            pair = np.fmin([validation.loss, validation.reference_loss], np.inf)
            (losses[index], reference_losses[index]), accounts["is_compared"][index] = pair, True
    return replace(model, account_bytes=accounts.tobytes())


def replace_best_versions(model: ModelProgress, best_indexes: tuple[int, ...]) -> ModelProgress:
    accounts = model.copy_accounts()
    accounts["is_compared"] = False
    return replace(model, account_bytes=accounts.tobytes(), best_indexes=best_indexes)


def compare_versions(
    model: ModelProgress,
    best_position: int,
    workers: Table,
    settings: ProtocolSettings,
    membership: Membership,
) -> Comparison:
    """`membership` has the members of `workers`."""
    accounts, is_member = model.accounts, workers["is_member"]
    losses = np.where(accounts["is_compared"], accounts["validation_loss"], np.nan)
    attacker_count = count_attackers(int(is_member.sum())) * settings.influence.enabled
    shards = compute_job_profile(membership, settings.positive_rate).shards
    surpluses = [max(shards[i].label_deviation, 0) for i in np.flatnonzero(is_member).tolist()]
    allowances = _LOSS_PER_SURPLUS_LABEL * settings.loss_scale * np.array(surpluses)
    sum_changes = partial(
        sum_loss_changes,
        losses[is_member],
        accounts["reference_loss"][is_member],
        attacker_count,
        workers["objective_weight"][is_member],
    )
    (common_change, _), (change, outlier_change) = sum_changes(), sum_changes(allowances)
    tolerance, interval = settings.validation_tolerance, settings.validation_rounds
    # A barely trained version wins by chance if the validation rows have few positives.
    margin = tolerance if best_position <= settings.validation_warmup_rounds else 0.0
    # Liars could worsen the best version step by step. So outliers can only keep it, and the
    # allowances cover all steps together.
    excess = max(0.0, model.validation_excess + common_change - margin)
    max_excess = math.fsum(sorted(allowances.tolist(), reverse=True)[:attacker_count])
    is_best = change + max(0.0, outlier_change) <= margin and (
        common_change <= margin or excess <= max_excess
    )
    min_change = min(common_change, change + outlier_change)
    is_overfitted = min_change > _SKIP_TOLERANCE_FACTOR * tolerance
    is_plateau = model.position - best_position >= _PLATEAU_VALIDATION_COUNT * interval
    skips = is_overfitted and is_plateau and not settings.runs_all_rounds
    skipped_rounds = max(0, settings.rounds - model.position - 1) // (2 * interval) * interval
    return Comparison(is_best, change + outlier_change > tolerance, skips * skipped_rounds, excess)


def select_version(model: ModelProgress, best: ModelProgress) -> ModelProgress:
    """Return the progress of a job that returns to `best` at its last position.

    A worker that is absent now stays so, because a later version with it might have been better.
    """
    accounts = best.copy_accounts()
    accounts["absent_count"] = np.maximum(accounts["absent_count"], model.accounts["absent_count"])
    return replace(
        best,
        account_bytes=accounts.tobytes(),
        position=model.position,
        max_position=model.position,
        selected_position=best.selected_position or best.position,
    )


@np.errstate(invalid="ignore")
def sum_loss_changes(
    losses: NDArray[np.float64],
    best_losses: NDArray[np.float64],
    attacker_count: int,
    weights: NDArray[np.float64] | float = 1.0,
    allowances: NDArray[np.float64] | float = 0.0,
) -> tuple[float, float]:
    """Return the weighted sum of the clipped changes, and the bounded one of what was clipped.

    The weights apply after the clip, so that a heavy shard is no outlier.
    A version that neglects one of n workers is slightly better for all others. So that worker's
    change counts in full up to 2 / n of a typical loss, which is 2 / n**2 of the objective.
    A weighted change within the worker's value of `allowances` is not clipped.
    """
    changes = (losses - best_losses)[is_compared := ~np.isnan(losses - best_losses)]
    if len(changes) <= 2 * attacker_count:
        return 0.0, 0.0
    rank = min(_CLIPPED_WORKERS_PER_ATTACKER * attacker_count, len(changes) // 2)
    limit = np.sort(np.abs(changes))[-1 - rank]
    outlier_limit = max(limit, 2 * np.median(np.abs(best_losses[is_compared])) / len(losses))
    weights = np.broadcast_to(weights, losses.shape)[is_compared]
    min_limits = np.broadcast_to(allowances, losses.shape)[is_compared] / np.fmax(weights, 1e-300)
    change, wide_change = (
        _sum_values(weights * changes.clip(-limits, limits))
        for limits in (np.fmax(min_limits, x) for x in (limit, outlier_limit))
    )
    return change, wide_change - change if limit < outlier_limit else 0.0


def _sum_values(values: NDArray[np.float64]) -> float:
    """`cumsum` adds in one order everywhere, and accepts infinite values, unlike `math.fsum`."""
    return float(values.cumsum()[-1])
