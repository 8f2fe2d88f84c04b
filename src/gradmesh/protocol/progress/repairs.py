"""When a job restores a checkpoint or extends its schedule, because repayment does not suffice.

A restore discards the steps of an absence, and is exact. An extension keeps them, and serves all
workers at once. journal/one-rule-for-forgetting.md compares the alternatives.
"""

from bisect import bisect_left
from collections.abc import Iterable, Iterator, Mapping, Sequence
from itertools import zip_longest
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from gradmesh.protocol.progress import churn
from gradmesh.protocol.progress.accounts import (
    LOSS_DEVIATION_FACTOR,
    OUTAGE_FRACTION,
    TARGET_TOLERANCE,
    WEIGHT_TOLERANCE,
    ModelProgress,
    sum_weights,
)
from gradmesh.protocol.progress.ledger import Ledger
from gradmesh.protocol.progress.needs import (
    Forecast,
    Shortfalls,
    compute_shortfalls,
    create_forecast,
    has_all_members,
)
from gradmesh.protocol.progress.participation import find_reliable_workers, is_small_job
from gradmesh.protocol.progress.repayment import RepaymentPlanner
from gradmesh.protocol.progress.retention import Snapshot
from gradmesh.protocol.progress.schedule import count_last_part_rounds, sum_remaining_factors
from gradmesh.protocol.progress.tables import Flags, Table
from gradmesh.protocol.wire.settings import ProtocolSettings

# All repairs together add at most this multiple of the job's rounds.
_MAX_REPAIR_RATIO = 2.0
# Under churn, repairs that gain little add at most this part of them.
_MINOR_REPAIR_RATIO = 0.05
# One extension adds at most this many steps for `recent_deficit`.
_MAX_SETTLING_STEPS = 20
# A job ends under churn once departures have ended this many probes.
_MAX_PROBE_COUNT = 3
# A model that forgets slowly overweights a worker that repays more of the remaining rate than this.
_MAX_EXTENDED_FRACTION = 0.25
# A restore may take this many times the rounds of an extension, which could overfit the model.
_MAX_RESTORE_RATIO = 2
# A user's schedule may decay far sooner than a linear one, so a small job expects this part of it.
_UNKNOWN_SCHEDULE_FRACTION = 0.1
# The first gradients dominate an optimizer's moments, and so outweigh their own steps.
_FIRST_STEP_FACTOR = 3.0


class Repair(NamedTuple):
    """Without `snapshot`, it is an extension. A probe shows whether churn has ended."""

    round_count: int = 0
    snapshot: Snapshot | None = None
    is_probe: bool = False


class RepairPlanner:
    """Plans the repairs for a round in which the workers in `is_present` contribute.

    A job that has had churn postpones most repairs to its end, and makes them only if the churn has
    stopped. An extension is postponed for as long as a restore may become possible.
    """

    def __init__(
        self, ledger: Ledger, workers: Table, is_present: Flags, settings: ProtocolSettings
    ) -> None:
        self._ledger, self._model, self._workers = ledger, ledger.model, workers
        self._is_present, self._settings = is_present & workers["is_member"], settings
        self._is_small_job = is_small_job(workers)
        self._is_last_round = self._model.position == settings.rounds
        self._repayment = RepaymentPlanner(ledger, workers, is_present, settings)
        self._is_live = churn.find_live_members(ledger, workers, settings)
        self._is_absent = workers["is_expected"] & ~is_present
        self._is_complete = self._is_last_round and has_all_members(
            workers, ~is_present & (self._model.accounts["absent_count"] > 0)
        )
        ratio, minor_ratio = _MAX_REPAIR_RATIO, _MINOR_REPAIR_RATIO
        if settings.max_repair_ratio is not None:
            ratio = minor_ratio = settings.max_repair_ratio
        self._max_rounds = max(0, int(ratio * settings.rounds) - ledger.repair_rounds)
        self._max_minor_rounds = max(0, int(minor_ratio * settings.rounds) - ledger.repair_rounds)
        self._is_candidate = self._is_present & workers["is_expected"]
        self.is_claimant: Flags = self._is_candidate
        # A worker that keeps failing would miss the repair too, but a small job cannot spare it.
        if not (self._is_small_job and self._is_last_round):
            self.is_claimant = is_present & find_reliable_workers(workers, ledger.round, settings)

    def plan_repair(self, snapshots: Mapping[int, Snapshot]) -> Repair:
        """`snapshots` has all retained ones by index."""
        ledger = self._ledger
        is_ending = self._is_last_round and not (self._is_absent & self._is_live).any()
        unstable_rounds = churn.count_unstable_rounds(ledger, self._workers, self._settings)
        is_full = ledger.is_strict or (is_ending and not unstable_rounds)
        may_restore = is_full or churn.needs_restores(self._workers, self._settings)
        max_rounds = self._max_rounds if may_restore else self._max_minor_rounds
        restore_points = [snapshots[index] for index in ledger.restore_indexes]
        if restore := self._select_restore(restore_points, self.is_claimant, max_rounds):
            return restore
        if is_full:
            round_count = self._count_extension_rounds()
        else:
            round_count = self._count_churn_extension_rounds()
        if round_count and self._model.selected_position is not None:
            # Early stopping would discard most steps of a second extension again.
            extension = Repair(0 if self._model.extension_rate else round_count)
            return self._select_partial_restore(snapshots.values(), max_rounds) or extension
        if round_count and self._is_last_round:
            max_rounds = min(self._max_rounds, _MAX_RESTORE_RATIO * round_count)
            return self._select_partial_restore(snapshots.values(), max_rounds) or Repair(
                round_count
            )
        if round_count or not is_ending:
            return Repair(round_count)
        # A short restore can succeed between two absences of a worker that keeps failing.
        max_rounds = min(max_rounds, count_last_part_rounds(self._settings))
        restore = self._select_restore(restore_points, self._is_candidate, max_rounds)
        return restore or self._plan_probe(unstable_rounds)

    def _plan_probe(self, unstable_rounds: int) -> Repair:
        """Add steps until a stable period permits a full repair, or a member leaves again."""
        # A worker in a crash loop would end each further probe too.
        max_count = 1 if (self._is_candidate & ~self.is_claimant).any() else _MAX_PROBE_COUNT
        if churn.count_failed_probes(self._ledger, self._workers, self._settings) >= max_count:
            return Repair()
        if not (self._forecast_shortfalls(0).largest[self._is_candidate] > WEIGHT_TOLERANCE).any():
            return Repair()
        limits = unstable_rounds, _MAX_SETTLING_STEPS, self._max_rounds, self._model.position
        return Repair(min(limits), is_probe=True)

    def is_schedule_sufficient(self) -> bool:
        """Return whether the present workers need no repair, if the job ends with these."""
        is_complete = not (self._is_absent & self._is_live).any()
        shortfalls = self._forecast_shortfalls(0, is_complete).largest
        return bool((shortfalls[self._is_candidate] <= WEIGHT_TOLERANCE).all())

    def _count_extension_rounds(self) -> int:
        """For `recent_deficit`, extend only at the end and in parts, so that the rate stays low.

        A higher rate would amplify a momentum that still lacks the worker.
        """
        settling_count = self._is_last_round * _MAX_SETTLING_STEPS
        round_count = self._count_needed_rounds(self.is_claimant, self._max_rounds, settling_count)
        return self._limit_extension(round_count)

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

    def find_lost_restore_points(self, snapshots: Iterable[Snapshot]) -> set[int]:
        """Return a restore point for each worker whose repayment no longer suffices."""
        _, deviations = self._repayment.forecast_repayment(
            self._settings.rounds - self._model.position
        )
        is_needy = self.is_claimant & (np.abs(deviations).max(axis=1) > WEIGHT_TOLERANCE)
        indexes = set()
        for snapshot in sorted(snapshots, key=lambda item: -item.index):
            if snapshot.is_discarded or snapshot.index < self._ledger.min_restore_index:
                continue
            accounts = snapshot.model.accounts
            is_served = accounts["missed_count"] < self._model.accounts["missed_count"]
            is_served &= is_needy & (accounts["absent_count"] == 0)
            if snapshot.certified and is_served.any():
                indexes.add(snapshot.index)
                is_needy &= ~is_served
        return indexes

    def _select_restore(
        self, snapshots: Sequence[Snapshot], is_claimant: Flags, max_rounds: int
    ) -> Repair | None:
        """Return an empty repair if the restore must wait for a worker that has trained since."""
        model, is_awaited = self._model, self._is_live
        if self._is_small_job:
            is_awaited = self._workers["is_member"]
        for snapshot in self.select_restore_points(snapshots, is_claimant):
            round_count = model.count_rounds_since(snapshot.model)
            is_blocking = self._find_blocking_workers(snapshot)
            if round_count > max_rounds:
                continue
            if not is_blocking.any():
                return Repair(round_count, snapshot)
            if is_awaited[is_blocking].all() and not self._is_last_round:
                return Repair()
        return None

    def _select_partial_restore(
        self, snapshots: Iterable[Snapshot], max_rounds: int
    ) -> Repair | None:
        """Return to the latest checkpoint from which the schedule repairs its own absences."""
        missed_counts = self._model.accounts["missed_count"]
        for snapshot in sorted(snapshots, key=lambda item: -item.index):
            round_count = self._model.count_rounds_since(snapshot.model)
            # Without an absence since then, the same steps would follow.
            has_missed = snapshot.model.accounts["missed_count"] < missed_counts
            if snapshot.is_discarded or not (snapshot.certified and has_missed.any()):
                continue
            if snapshot.index < self._ledger.min_restore_index or round_count > max_rounds:
                break
            if self._find_blocking_workers(snapshot).any():
                break
            shortfalls = self._forecast_restore(snapshot.model).largest
            if (shortfalls[self.is_claimant] <= TARGET_TOLERANCE).all():
                return Repair(round_count, snapshot)
        return None

    def _forecast_restore(self, saved: ModelProgress) -> Shortfalls:
        """Early stopping may select the next version again, so no later step counts for that."""
        ledger = replace(self._ledger, model=saved)
        if self._model.selected_position is not None:
            return compute_shortfalls(
                saved, Forecast(), is_strict=ledger.is_strict, is_complete=True
            )
        planner = RepairPlanner(ledger, self._workers, self._is_present, self._settings)
        return planner._forecast_shortfalls(0, self._is_complete)

    def _find_blocking_workers(self, snapshot: Snapshot) -> Flags:
        """Select those whose training since `snapshot` the job could not repeat now."""
        has_trained = self._model.accounts["last_round"] != snapshot.model.accounts["last_round"]
        is_blocking: Flags = has_trained & ~self._is_present
        return is_blocking

    def _is_restore_needed(self, saved: ModelProgress, is_claimant: Flags) -> bool:
        settings, model = self._settings, self._model
        # With early stopping, no later step is certain to count.
        if settings.validation_rounds:
            return True
        if self._ledger.is_strict:
            # An aligned checkpoint precedes the absence, so the tests below would reject it.
            is_aligned = settings.tracking.overlap and self._is_small_job
            if is_aligned and settings.max_repair_ratio is None:
                return True
            missed_rate, missed_count = (
                (model.accounts[name] - saved.accounts[name])[is_claimant].max()
                for name in ("missed_rate", "missed_count")
            )
            first_step_factor = _FIRST_STEP_FACTOR * missed_count / (saved.step_count + 1)
            fraction = _MAX_EXTENDED_FRACTION
            if self._is_small_job:
                fraction = TARGET_TOLERANCE * (
                    1 if settings.rate_factors else _UNKNOWN_SCHEDULE_FRACTION
                )
            tolerated_factor = fraction * sum_remaining_factors(settings, saved.position)
            if max(missed_rate / model.peak_rate, first_step_factor) > tolerated_factor:
                return True
            # A restore costs little, so long memories count in full for it.
            _, deviations = self._repayment.forecast_repayment(settings.rounds - model.position)
            if np.abs(deviations[is_claimant]).max() > WEIGHT_TOLERANCE:
                return True
        # Only an extension also serves later absences. A small job prefers the exact repair.
        ratio = 1 / _MAX_RESTORE_RATIO if self._is_small_job else 2
        added_rounds = int(ratio * (model.step_count - saved.step_count))
        shortfalls = self._forecast_shortfalls(min(added_rounds, self._max_rounds), True).largest
        return bool((shortfalls[is_claimant] > WEIGHT_TOLERANCE).any())

    def _count_churn_extension_rounds(self) -> int:
        """Its steps would lack other workers, so it serves only debts and outages."""
        workers, shortfalls = self._workers, self._forecast_shortfalls(0)
        member_weight = sum_weights(workers, workers["is_member"])
        is_debtor = self.is_claimant & (shortfalls.lasting > WEIGHT_TOLERANCE)
        # The absences in the extension can take this much from other workers.
        is_large = self.is_claimant & (shortfalls.lasting > LOSS_DEVIATION_FACTOR)
        is_major = is_large & (sum_weights(workers, is_large) > WEIGHT_TOLERANCE * member_weight)
        round_count = self._count_needed_rounds(is_major, self._max_rounds, 0)
        if self._has_outage_to_repair(sum_weights(workers, is_debtor), member_weight):
            # The workers that need more than those of the outage do not lengthen its repair.
            outlier_weight = OUTAGE_FRACTION / 2 * member_weight
            count = self._count_needed_rounds(self.is_claimant, self._max_rounds, 0, outlier_weight)
            round_count = max(round_count, count)
        # Under lasting churn it would remove few names, and can overfit the model for all workers.
        is_useful = self._settings.max_repair_ratio is not None or not churn.has_lasting_churn(
            self._ledger, workers, self._settings
        )
        if is_useful and not round_count and self._max_minor_rounds and is_debtor.any():
            is_debtor &= self._forecast_largest(self._max_minor_rounds, 0) <= WEIGHT_TOLERANCE
            round_count = self._count_needed_rounds(is_debtor, self._max_minor_rounds, 0)
        return self._limit_extension(round_count)

    def _has_outage_to_repair(self, debtor_weight: float, member_weight: float) -> bool:
        """Return whether one has ended, whose deficits or debts would name many workers."""
        max_weight, deficit = OUTAGE_FRACTION * member_weight, self._ledger.outage_deficit
        if sum_weights(self._workers, self._is_absent & self._is_live) > max_weight:
            return False
        if debtor_weight <= max_weight:
            deficit *= create_forecast(self._model, 0, self._repayment, self._settings).decay
        return deficit > TARGET_TOLERANCE

    def _count_needed_rounds(
        self, is_claimant: Flags, max_rounds: int, settling_count: int, outlier_weight: float = 0.0
    ) -> int:
        """Skip the workers whose shortfall `max_rounds` would neither remove nor halve.

        Workers with up to `outlier_weight` may keep theirs.
        """
        if not is_claimant.any():
            return 0
        shortfalls = self._forecast_largest(0, settling_count)
        if not (is_needy := is_claimant & (shortfalls > WEIGHT_TOLERANCE)).any():
            return 0
        limits = np.maximum(WEIGHT_TOLERANCE, shortfalls / 2)
        is_needy &= self._forecast_largest(max_rounds, settling_count) <= limits

        def is_sufficient(round_count: int) -> bool:
            shortfalls = self._forecast_largest(round_count, settling_count)
            is_short = is_needy & (shortfalls > TARGET_TOLERANCE)
            return sum_weights(self._workers, is_short) <= outlier_weight

        return bisect_left(range(max_rounds), True, key=is_sufficient)

    def _limit_extension(self, round_count: int) -> int:
        """One that exceeds the schedule would return to position 0 after every step."""
        model = self._model
        if round_count > model.position and model.position < model.max_position:
            return 0
        return min(round_count, model.position)

    def _forecast_largest(self, added_rounds: int, settling_count: int) -> NDArray[np.float64]:
        """Ignore `recent_deficit` from `settling_count` added rounds on."""
        shortfalls = self._forecast_shortfalls(added_rounds)
        if added_rounds < settling_count:
            return shortfalls.largest
        largest: NDArray[np.float64] = np.maximum(shortfalls.lasting, shortfalls.slow)
        return largest

    def _forecast_shortfalls(self, added_rounds: int, is_complete: bool = False) -> Shortfalls:
        """Return those at the end of the job. `is_complete` assumes that it has all members."""
        forecast = create_forecast(self._model, added_rounds, self._repayment, self._settings)
        is_complete |= self._is_complete
        return compute_shortfalls(
            self._model, forecast, is_strict=self._ledger.is_strict, is_complete=is_complete
        )
