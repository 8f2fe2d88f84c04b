"""Early stopping on the validation loss, which the leader merges from the workers' entries."""

from typing import NamedTuple

import numpy as np

from gradmesh.protocol.exchange.tally import find_missing_workers, resize_tally
from gradmesh.protocol.exchange.totals import Total
from gradmesh.protocol.exchange.versions import Version
from gradmesh.protocol.settings import ProtocolSettings

# The job stops after this many validations without a better loss, and half of its rounds so far.
_MIN_VALIDATIONS_AFTER_BEST = 10


class Validation(NamedTuple):
    """The first fields of a `Delta`."""

    losses: bytes = b""
    keeps_parent: bool = False
    restores_best: bool = False


def is_validation_due(settings: ProtocolSettings, position: int) -> bool:
    interval = settings.validation_rounds
    return bool(interval and position) and (position % interval == 0 or position == settings.rounds)


def judge_version(
    settings: ProtocolSettings, version: Version, totals: dict[int, Total], row_count: int
) -> Validation:
    """Compare `version` with the best one, on the workers that have validated both."""
    progress, best = version.header.progress, version.best
    if not is_validation_due(settings, progress.position):
        return Validation()
    losses, weights = np.full(row_count, np.nan, "<f4"), np.zeros(row_count)
    for index, total in totals.items():
        losses[index], weights[index] = total.validation_loss, total.weight
    is_eligible = not find_missing_workers(version.state.tally, totals)
    # A best version that lacks the data of a worker who has returned must not become the result.
    if best is None or find_missing_workers(best.tally, totals):
        return Validation(losses.tobytes(), keeps_parent=is_eligible)
    changes = losses - resize_tally(best.tally, row_count)["validation_loss"]
    if np.nansum(weights * changes) <= 0:
        return Validation(losses.tobytes(), keeps_parent=is_eligible)
    delay = max(_MIN_VALIDATIONS_AFTER_BEST * settings.validation_rounds, progress.best_position)
    stop_position = min(settings.rounds, progress.best_position + delay)
    return Validation(losses.tobytes(), restores_best=progress.position >= stop_position)
