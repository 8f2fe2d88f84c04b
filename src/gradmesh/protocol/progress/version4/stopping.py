"""Version 4 of `progress.stopping`."""

from collections.abc import Mapping
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from gradmesh.protocol.consensus.roster import count_attackers
from gradmesh.protocol.progress.tables import Table
from gradmesh.protocol.progress.version4.accounts import ModelProgress
from gradmesh.protocol.wire.entries import Validation
from gradmesh.protocol.wire.settings import ProtocolSettings

_PLATEAU_VALIDATION_COUNT = 5
_SKIP_TOLERANCE_FACTOR = 4
_CLIPPED_WORKERS_PER_ATTACKER = 2


class Comparison(NamedTuple):
    is_best: bool
    is_worse: bool = False
    skipped_rounds: int = 0


def is_validation_due(settings: ProtocolSettings, position: int) -> bool:
    interval = settings.validation_rounds
    return bool(interval and position) and (position % interval == 0 or position == settings.rounds)


def record_validations(
    model: ModelProgress, validations: Mapping[int, Validation]
) -> ModelProgress:
    accounts = model.copy_accounts()
    losses, reference_losses = accounts["validation_loss"], accounts["reference_loss"]
    accounts["is_compared"] &= np.isfinite(losses) & (losses > reference_losses)
    for index, validation in validations.items():
        if validation.reference_loss is not None:
            pair = np.fmin([validation.loss, validation.reference_loss], np.inf)
            (losses[index], reference_losses[index]), accounts["is_compared"][index] = pair, True
    return replace(model, account_bytes=accounts.tobytes())


def replace_best_versions(model: ModelProgress, best_indexes: tuple[int, ...]) -> ModelProgress:
    accounts = model.copy_accounts()
    accounts["is_compared"] = False
    return replace(model, account_bytes=accounts.tobytes(), best_indexes=best_indexes)


def compare_versions(
    model: ModelProgress, best_position: int, workers: Table, settings: ProtocolSettings
) -> Comparison:
    accounts, is_member = model.accounts, workers["is_member"]
    losses = np.where(accounts["is_compared"], accounts["validation_loss"], np.nan)
    change, outlier_change = sum_loss_changes(
        losses[is_member],
        accounts["reference_loss"][is_member],
        count_attackers(int(is_member.sum())) * settings.influence.enabled,
        workers["objective_weight"][is_member],
    )
    tolerance, interval = settings.validation_tolerance, settings.validation_rounds
    margin = tolerance if best_position <= settings.validation_warmup_rounds else 0.0
    is_best = change + max(0.0, outlier_change) <= margin
    is_overfitted = change + min(0.0, outlier_change) > _SKIP_TOLERANCE_FACTOR * tolerance
    is_plateau = model.position - best_position >= _PLATEAU_VALIDATION_COUNT * interval
    skips = is_overfitted and is_plateau and not settings.runs_all_rounds
    skipped_rounds = max(0, settings.rounds - model.position - 1) // (2 * interval) * interval
    return Comparison(is_best, change + outlier_change > tolerance, skips * skipped_rounds)


def select_version(model: ModelProgress, best: ModelProgress) -> ModelProgress:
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
) -> tuple[float, float]:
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
