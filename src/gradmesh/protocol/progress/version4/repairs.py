"""Version 4 of `progress.repairs`."""

from collections.abc import Iterator, Sequence
from itertools import zip_longest

import numpy as np
from msgspec.structs import replace

from gradmesh.protocol.progress.schedule import (
    count_last_part_rounds,
    sum_remaining_factors,
)
from gradmesh.protocol.progress.tables import Flags, Table
from gradmesh.protocol.progress.version4.accounts import (
    TARGET_TOLERANCE,
    WEIGHT_TOLERANCE,
    ModelProgress,
    find_decay_position,
)
from gradmesh.protocol.progress.version4.ledger import Ledger
from gradmesh.protocol.progress.version4.needs import ScheduleNeeds
from gradmesh.protocol.progress.version4.participation import find_reliable_workers, is_small_job
from gradmesh.protocol.progress.version4.retention import Snapshot
from gradmesh.protocol.wire.settings import ProtocolSettings

_MAX_REPAIR_RATIO = 2.0
_MINOR_REPAIR_RATIO = 0.05
_MAX_SHORT_JOB_ROUNDS = 84
_MAX_SETTLING_STEPS = 20
_MAX_EXTENDED_FRACTION = 0.25
_MAX_VALIDATED_DEBT = 0.2
_ISOLATED_FRACTION = 0.9
_UNKNOWN_SCHEDULE_FRACTION = 0.1
_FIRST_STEP_FACTOR = 3.0


def is_strict_job(ledger: Ledger, settings: ProtocolSettings) -> bool:
    return not settings.has_row_owners and not ledger.has_churn


class RepairPlanner:
    def __init__(
        self, ledger: Ledger, workers: Table, is_present: Flags, settings: ProtocolSettings
    ) -> None:
        self._ledger, self._model, self._workers = ledger, ledger.model, workers
        self._is_present, self._settings = is_present & workers["is_member"], settings
        self._is_small_job = is_small_job(workers)
        self._needs_restores = self._is_small_job and ledger.is_strict
        self._is_last_round = self._model.position == settings.rounds
        self._needs = ScheduleNeeds(ledger, workers, is_present, settings)
        ratio, minor_ratio = _MAX_REPAIR_RATIO, _MINOR_REPAIR_RATIO
        if settings.max_repair_ratio is not None:
            ratio = minor_ratio = settings.max_repair_ratio
        limit = int(ratio * settings.rounds)
        is_counted = workers["is_member"] if self._is_last_round else self._is_present
        min_count = ledger.incomplete_step_count * (settings.rounds <= _MAX_SHORT_JOB_ROUNDS)
        missed_counts = workers["missed_count"]
        if not self._needs_restores:
            limit = min(limit, int(missed_counts.max(initial=min_count, where=is_counted)))
        self._absence_limit = int(missed_counts.max(initial=min_count)) - ledger.repair_rounds
        self._max_rounds = limit - ledger.repair_rounds
        self._max_minor_rounds = max(0, int(minor_ratio * settings.rounds) - ledger.repair_rounds)
        if ledger.has_churn:
            is_present = is_present & ~self._needs.find_outliers(
                self._is_present, self._max_minor_rounds
            )
        self._is_candidate = is_present & workers["is_member"] & workers["is_expected"]
        self.is_claimant: Flags = self._is_candidate
        if ledger.is_strict or not self._is_small_job:
            self.is_claimant = is_present & find_reliable_workers(workers, ledger.round, settings)

    def plan_repair(self, restore_points: Sequence[Snapshot]) -> tuple[Snapshot | None, int]:
        snapshot, round_count = self._select_repair(restore_points, self.is_claimant)
        if self._ledger.has_steady_churn and not self._needs.has_major_need(self.is_claimant):
            return (snapshot, round_count) if round_count <= self._max_minor_rounds else (None, 0)
        if round_count or not self._is_last_round:
            return snapshot, round_count
        snapshot, round_count = self._select_repair(restore_points, self._is_candidate)
        is_short = round_count <= count_last_part_rounds(self._settings)
        return (snapshot, round_count) if is_short or self._is_small_job else (None, 0)

    def exceeds_absence_limit(self, restore_points: Sequence[Snapshot]) -> bool:
        limit = self._absence_limit
        if self._needs_restores or self._count_full_rounds(self._model) <= limit:
            return False
        snapshot = next(self.select_restore_points(restore_points, self.is_claimant), None)
        return not snapshot or self._count_full_rounds(snapshot.model) > limit

    def count_extension_rounds(self, is_claimant: Flags) -> int:
        position, max_step_count = self._model.position, self._is_last_round * _MAX_SETTLING_STEPS
        limit, target = (
            self._needs.find_position(is_claimant, tolerance, max_step_count)
            for tolerance in (WEIGHT_TOLERANCE, TARGET_TOLERANCE)
        )
        if limit >= position or (not limit and position < self._model.max_position):
            return 0
        return max(0, min(self._max_rounds, position - target))

    def select_restore_points(
        self, snapshots: Sequence[Snapshot], is_claimant: Flags
    ) -> Iterator[Snapshot]:
        for snapshot, following in zip_longest(snapshots, snapshots[1:]):
            saved, later = snapshot.model, following.model if following else self._model
            has_missed = later.accounts["missed_count"] > saved.accounts["missed_count"]
            has_missed &= is_claimant
            if has_missed.any() and self._is_restore_needed(saved, has_missed):
                yield snapshot

    def _count_full_rounds(self, start: ModelProgress) -> int:
        ledger = replace(self._ledger, model=start)
        needs = ScheduleNeeds(ledger, self._workers, self._is_present, self._settings)
        position = needs.find_position(
            self.is_claimant, TARGET_TOLERANCE, self._settings.rounds, is_minimal=True
        )
        return self._model.step_count - start.step_count + max(0, start.position - position)

    def _select_repair(
        self, restore_points: Sequence[Snapshot], is_claimant: Flags
    ) -> tuple[Snapshot | None, int]:
        model = self._model
        for snapshot in self.select_restore_points(restore_points, is_claimant):
            round_count = model.step_count - snapshot.model.step_count
            has_trained = model.accounts["last_round"] != snapshot.model.accounts["last_round"]
            if round_count > self._max_rounds:
                continue
            limit = max(self._max_rounds, self._count_full_rounds(model))
            if not self._needs_restores and self._count_full_rounds(snapshot.model) > limit:
                continue
            if not (has_trained & ~self._is_present).any():
                return snapshot, round_count
            if not self._is_last_round:
                return None, 0
        return None, self.count_extension_rounds(is_claimant)

    def _is_restore_needed(self, saved: ModelProgress, is_claimant: Flags) -> bool:
        ledger, settings, model = self._ledger, self._settings, self._model
        step_count = model.step_count - saved.step_count
        if settings.validation_rounds:
            debt = model.accounts["debt"][is_claimant].max()
            if self._is_small_job or debt > _MAX_VALIDATED_DEBT * model.share:
                return True
        if self._ledger.is_strict:
            missed_rates = model.accounts["missed_rate"] - saved.accounts["missed_rate"]
            missed_factor = missed_rates[is_claimant].max() / model.peak_rate
            first_step_factor = _FIRST_STEP_FACTOR * step_count / (saved.step_count + 1)
            fraction = _MAX_EXTENDED_FRACTION
            if self._is_small_job:
                fraction = TARGET_TOLERANCE * (
                    1 if settings.rate_factors else _UNKNOWN_SCHEDULE_FRACTION
                )
            tolerated_factor = fraction * sum_remaining_factors(settings, saved.position)
            if max(missed_factor, first_step_factor) > tolerated_factor:
                return True
        ratio = model.accounts["unprotected_deficit"][is_claimant].max() / WEIGHT_TOLERANCE
        missed_counts = model.accounts["missed_count"] - saved.accounts["missed_count"]
        min_count = _ISOLATED_FRACTION * step_count
        is_isolated = np.array_equal(missed_counts > 0, is_claimant & (missed_counts > min_count))
        if is_isolated and find_decay_position(ratio, 0, settings) < model.position:
            return True
        position = self._needs.find_position(is_claimant, WEIGHT_TOLERANCE, settings.rounds)
        extension_count = model.position - position
        is_extension_preferred = not self._is_small_job and (ledger.has_churn or ledger.is_strict)
        ratio = 2 if is_extension_preferred else 0.5
        return extension_count >= step_count * ratio or self._count_full_rounds(
            saved
        ) <= self._absence_limit < self._count_full_rounds(model)
