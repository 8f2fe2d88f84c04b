"""When a job restores a checkpoint or extends its schedule for a worker that has returned.

A restore discards the steps of an absence, and is exact. An extension keeps them, and repays the
debts of all workers at once. journal/absence-rules.md compares the alternatives.
"""

import math
from collections.abc import Iterator, Sequence
from itertools import zip_longest

import numpy as np

from gradmesh.protocol.consensus.roster import count_attackers
from gradmesh.protocol.progress.accounts import (
    MAX_OWNER_FACTOR,
    RECENT_DISCOUNT,
    ModelProgress,
    compute_memory,
)
from gradmesh.protocol.progress.ledger import Ledger
from gradmesh.protocol.progress.participation import find_reliable_workers
from gradmesh.protocol.progress.retention import Snapshot
from gradmesh.protocol.progress.schedule import find_position, sum_remaining_factors
from gradmesh.protocol.progress.tables import Flags, Table
from gradmesh.protocol.wire.settings import ProtocolSettings
from gradmesh.protocol.wire.status import LIMITED_WEIGHT

WEIGHT_TOLERANCE = 1 - LIMITED_WEIGHT
# All repairs together add at most this multiple of the job's rounds.
_MAX_REPAIR_RATIO = 2
# A user's schedule may decay far sooner than a linear one, so a small job expects this part of it.
_UNKNOWN_SCHEDULE_FRACTION = 0.1


def is_small_job(workers: Table) -> bool:
    """Return whether the job has too few members to spare one, or to have steady churn."""
    return not count_attackers(int(np.count_nonzero(workers["is_member"])))


class RepairPlanner:
    """Plans the repairs for a round in which the workers in `is_present` contribute.

    All repairs together add at most the longest total absence of one worker. A small job without
    row owners is exempt, because only a restore gives its model the right weights. So it also
    postpones an extension for as long as a restore may become possible.

    Attributes:
        is_claimant: The workers for which it plans them.
    """

    def __init__(
        self, ledger: Ledger, workers: Table, is_present: Flags, settings: ProtocolSettings
    ) -> None:
        self._model, self._is_present, self._settings = ledger.model, is_present, settings
        self._is_small_job = is_small_job(workers)
        self._needs_restores = self._is_small_job and not settings.has_row_owners
        self.is_claimant = is_present & find_reliable_workers(workers, ledger.round, settings)
        self._has_absences = bool(
            (workers["is_member"] & workers["is_expected"] & ~is_present).any()
        )
        limit = _MAX_REPAIR_RATIO * settings.rounds
        if not self._needs_restores:
            limit = min(limit, int(workers["missed_count"][workers["is_member"]].max()))
        self._max_rounds = limit - ledger.repair_rounds

    def plan_repair(self, restore_points: Sequence[Snapshot]) -> tuple[Snapshot | None, int]:
        """Return the checkpoint to restore, or None for an extension, and the added rounds."""
        model = self._model
        is_postponed = self._needs_restores and model.position < self._settings.rounds
        for snapshot in self.select_restore_points(restore_points, self.is_claimant):
            round_count = model.step_count - snapshot.model.step_count
            has_trained = model.accounts["last_round"] != snapshot.model.accounts["last_round"]
            if round_count > self._max_rounds:
                continue
            if not (has_trained & ~self._is_present).any():
                return snapshot, round_count
            if is_postponed:
                return None, 0
        return None, self.count_extension_rounds(self.is_claimant)

    def count_extension_rounds(self, is_claimant: Flags) -> int:
        """An extension aims at half of the tolerance, so that it is not soon needed again."""
        position = self._model.position
        if self._max_rounds <= 0 or self._find_position(is_claimant, WEIGHT_TOLERANCE) >= position:
            return 0
        return min(
            self._max_rounds, position - self._find_position(is_claimant, WEIGHT_TOLERANCE / 2)
        )

    def select_restore_points(
        self, snapshots: Sequence[Snapshot], is_claimant: Flags
    ) -> Iterator[Snapshot]:
        """Yield those that are worth their rounds, and repair more than the next one does."""
        for snapshot, following in zip_longest(snapshots, snapshots[1:]):
            saved, later = snapshot.model, following.model if following else self._model
            step_counts = later.accounts["step_count"] - saved.accounts["step_count"]
            has_missed = is_claimant & (step_counts < later.step_count - saved.step_count)
            if has_missed.any() and self._is_restore_needed(saved, has_missed):
                yield snapshot

    def _is_restore_needed(self, saved: ModelProgress, is_claimant: Flags) -> bool:
        settings, model = self._settings, self._model
        missed_factor, bias = (
            (model.accounts[name] - saved.accounts[name])[is_claimant].max()
            for name in ("missed_factor", "bias")
        )
        tolerated_factor = sum_remaining_factors(settings, saved.position) / 2
        if self._is_small_job:
            # With early stopping, no later step is certain to count.
            certainty = 1 if settings.rate_factors else _UNKNOWN_SCHEDULE_FRACTION
            tolerated_factor *= certainty * (not settings.validation_rounds)
            if missed_factor > WEIGHT_TOLERANCE * tolerated_factor:
                return True
            return self.count_extension_rounds(is_claimant) > 0
        # A restore repays no later debts, so a large job prefers an extension that is shorter.
        max_count = min(model.step_count - saved.step_count, settings.rounds - model.position)
        return bool(
            missed_factor > tolerated_factor * (WEIGHT_TOLERANCE if settings.has_row_owners else 1)
            or bias > WEIGHT_TOLERANCE * sum_remaining_factors(settings, 0)
            or model.position - self._find_position(is_claimant, WEIGHT_TOLERANCE) > max_count
        )

    def _find_position(self, is_claimant: Flags, tolerance: float) -> int:
        """Return the last position from which the schedule brings all within `tolerance`."""
        settings, model, accounts = self._settings, self._model, self._model.accounts
        unscheduled = sum_remaining_factors(settings, model.max_position)
        debt = accounts["debt"].max(initial=0, where=is_claimant) / model.peak_rate
        excess = debt - tolerance * (model.scheduled_factor + unscheduled)
        factor_sum = (excess + unscheduled) / (MAX_OWNER_FACTOR if settings.has_row_owners else 1)
        # Under steady churn, some worker has always just returned. Only outages count then.
        is_recovering = is_claimant & (accounts["had_outage"] | (not self._has_absences))
        deficit, recent_deficit = (
            _bound_logarithm(accounts[name].max(initial=0, where=is_recovering) / tolerance)
            for name in ("deficit", "recent_deficit")
        )
        factor_sum = max(factor_sum * (excess > 0), deficit * compute_memory(settings))
        position = find_position(settings, factor_sum) if factor_sum else settings.rounds
        return max(0, min(position, settings.rounds - math.ceil(recent_deficit / RECENT_DISCOUNT)))


def _bound_logarithm(ratio: float) -> float:
    """Return at least the time constants in which `ratio` decays to 1, with portable bits."""
    mantissa, exponent = math.frexp(ratio)
    return 0.7 * (exponent - 1) + 2 * mantissa - 1 if ratio > 1 else 0.0
