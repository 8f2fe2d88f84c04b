"""When a job restores a checkpoint or extends its schedule, because repayment does not suffice.

A restore discards the steps of an absence, and is exact. An extension keeps them, and serves all
workers at once. journal/absence-rules.md compares the alternatives.
"""

from collections.abc import Iterator, Sequence
from itertools import zip_longest

from gradmesh.protocol.progress.accounts import (
    MAX_MISSED_FRACTION,
    RECENT_DISCOUNT,
    WEIGHT_TOLERANCE,
    ModelProgress,
    find_decay_position,
)
from gradmesh.protocol.progress.ledger import Ledger
from gradmesh.protocol.progress.participation import find_reliable_workers, is_small_job
from gradmesh.protocol.progress.repayment import RepaymentPlanner
from gradmesh.protocol.progress.retention import Snapshot
from gradmesh.protocol.progress.schedule import (
    count_last_part_rounds,
    find_position,
    sum_remaining_factors,
)
from gradmesh.protocol.progress.tables import Flags, Table
from gradmesh.protocol.wire.settings import ProtocolSettings

# An extension aims at this, so that it is not soon needed again.
_TARGET_TOLERANCE = WEIGHT_TOLERANCE / 2
# All repairs together add at most this multiple of the job's rounds.
_MAX_REPAIR_RATIO = 2
# From this `Ledger.churn_count` on, a large job expects new absences to spoil every repair.
_MIN_CHURN_COUNT = 3
# A model that forgets slowly overweights a worker that repays more of the remaining rate than this.
_MAX_EXTENDED_FRACTION = 0.25
# A user's schedule may decay far sooner than a linear one, so a small job expects this part of it.
_UNKNOWN_SCHEDULE_FRACTION = 0.1
# The first gradients dominate an optimizer's moments, and so outweigh their own steps.
_FIRST_STEP_FACTOR = 3.0


def is_strict_job(ledger: Ledger, settings: ProtocolSettings) -> bool:
    """An unknown model may forget an absent worker, or normalize its repayment again."""
    return not settings.has_row_owners and ledger.churn_count < _MIN_CHURN_COUNT


class RepairPlanner:
    """Plans the repairs for a round in which the workers in `is_present` contribute.

    All repairs together add at most the longest total absence of one worker. A small strict job is
    exempt, because only a restore gives its model the right weights. So it also postpones an
    extension for as long as a restore may become possible.

    Attributes:
        is_claimant: The workers for which it plans them.
    """

    def __init__(
        self, ledger: Ledger, workers: Table, is_present: Flags, settings: ProtocolSettings
    ) -> None:
        self._ledger, self._model, self._workers = ledger, ledger.model, workers
        self._is_present, self._settings = is_present & workers["is_member"], settings
        self._is_small_job = is_small_job(workers)
        self._needs_restores = self._is_small_job and ledger.is_strict
        self._is_last_round = self._model.position == settings.rounds
        self.is_claimant = is_present & find_reliable_workers(workers, ledger.round, settings)
        limit = _MAX_REPAIR_RATIO * settings.rounds
        if not self._needs_restores:
            # Until the end, the absence of a worker that may still return is reserved for it.
            is_counted = workers["is_member"] if self._is_last_round else self._is_present
            limit = min(limit, int(workers["missed_count"].max(initial=0, where=is_counted)))
        self._max_rounds = limit - ledger.repair_rounds
        # Under churn, some worker has always just returned, so those repairs would not end.
        settling_rounds = settings.rounds - find_decay_position(0, 1 / WEIGHT_TOLERANCE, settings)
        self._repairs_late_returns = (
            ledger.churn_count < _MIN_CHURN_COUNT
            or ledger.repair_rounds + settling_rounds <= count_last_part_rounds(settings)
            or not (workers["is_member"] & workers["is_expected"] & ~is_present).any()
        )
        self._repayment = RepaymentPlanner(
            ledger.model, workers, settings, is_strict=ledger.is_strict
        )

    def plan_repair(self, restore_points: Sequence[Snapshot]) -> tuple[Snapshot | None, int]:
        """Return the checkpoint to restore, or None for an extension, and the added rounds."""
        snapshot, round_count = self._select_repair(restore_points, self.is_claimant)
        if round_count or not self._is_last_round:
            return snapshot, round_count
        # A worker that keeps failing would miss a long repair too.
        is_claimant = self._is_present & self._workers["is_expected"]
        snapshot, round_count = self._select_repair(restore_points, is_claimant)
        is_short = round_count <= count_last_part_rounds(self._settings)
        return (snapshot, round_count) if is_short else (None, 0)

    def find_required_workers(self) -> Flags:
        """Select those that one missed step would name, with no round left for its repair."""
        ledger, settings = self._ledger, self._settings
        ratio = RECENT_DISCOUNT / WEIGHT_TOLERANCE
        is_final = self._model.position >= find_decay_position(0, ratio, settings)
        is_required: Flags = self._workers["missed_count"] < ledger.repair_rounds
        return is_required & self.is_claimant & (is_final and self._max_rounds <= 0)

    def count_extension_rounds(self, is_claimant: Flags) -> int:
        position = self._model.position
        if self._max_rounds <= 0 or self._find_position(is_claimant, WEIGHT_TOLERANCE) >= position:
            return 0
        return min(self._max_rounds, position - self._find_position(is_claimant, _TARGET_TOLERANCE))

    def select_restore_points(
        self, snapshots: Sequence[Snapshot], is_claimant: Flags
    ) -> Iterator[Snapshot]:
        """Yield those that are worth their rounds, and repair more than the next one does."""
        for snapshot, following in zip_longest(snapshots, snapshots[1:]):
            saved, later = snapshot.model, following.model if following else self._model
            has_missed = later.accounts["missed_count"] > saved.accounts["missed_count"]
            has_missed &= is_claimant
            if has_missed.any() and self._is_restore_needed(saved, has_missed):
                yield snapshot

    def _select_repair(
        self, restore_points: Sequence[Snapshot], is_claimant: Flags
    ) -> tuple[Snapshot | None, int]:
        model = self._model
        for snapshot in self.select_restore_points(restore_points, is_claimant):
            round_count = model.step_count - snapshot.model.step_count
            has_trained = model.accounts["last_round"] != snapshot.model.accounts["last_round"]
            if round_count > self._max_rounds:
                continue
            if not (has_trained & ~self._is_present).any():
                return snapshot, round_count
            if self._needs_restores and not self._is_last_round:
                return None, 0
        return None, self.count_extension_rounds(is_claimant)

    def _is_restore_needed(self, saved: ModelProgress, is_claimant: Flags) -> bool:
        settings, model = self._settings, self._model
        step_count = model.step_count - saved.step_count
        # With early stopping, no later step is certain to count.
        if self._is_small_job and settings.validation_rounds:
            return True
        if self._ledger.is_strict:
            missed_rates = model.accounts["missed_rate"] - saved.accounts["missed_rate"]
            missed_factor = missed_rates[is_claimant].max() / model.peak_rate
            first_step_factor = _FIRST_STEP_FACTOR * step_count / (saved.step_count + 1)
            fraction = _MAX_EXTENDED_FRACTION
            if self._is_small_job:
                fraction = _TARGET_TOLERANCE * (
                    1 if settings.rate_factors else _UNKNOWN_SCHEDULE_FRACTION
                )
            tolerated_factor = fraction * sum_remaining_factors(settings, saved.position)
            if max(missed_factor, first_step_factor) > tolerated_factor:
                return True
        extension_count = model.position - self._find_position(is_claimant, WEIGHT_TOLERANCE)
        # Only an extension also gives later absences the steps that a strict job needs.
        is_extension_preferred = self._ledger.is_strict and not self._is_small_job
        return extension_count >= step_count * (2 if is_extension_preferred else 0.5)

    def _find_position(self, is_claimant: Flags, tolerance: float) -> int:
        """Return the last position from which the schedule brings all within `tolerance`."""
        settings, model, accounts = self._settings, self._model, self._model.accounts
        # A deficit only decays, so only a strict job pays for a margin.
        max_deficit = tolerance if self._ledger.is_strict else WEIGHT_TOLERANCE
        deficit, recent_deficit = (
            accounts[name].max(initial=0, where=is_claimant) / max_deficit
            for name in ("deficit", "recent_deficit")
        )
        recent_deficit *= self._repairs_late_returns
        position = min(
            self._repayment.find_position(is_claimant, tolerance),
            find_decay_position(deficit, recent_deficit, settings),
        )
        unscheduled = sum_remaining_factors(settings, model.max_position)
        total = model.scheduled_factor + unscheduled
        missed_rate = accounts["missed_rate"].max(initial=0, where=is_claimant)
        excess = (missed_rate - model.extension_rate) / model.peak_rate
        excess -= (tolerance + (not self._ledger.is_strict) * MAX_MISSED_FRACTION) * total
        return (
            min(position, find_position(settings, excess + unscheduled)) if excess > 0 else position
        )
