"""Version 4 of `progress.needs`."""

import numpy as np
from numpy.typing import NDArray

from gradmesh.protocol.progress.schedule import find_position, sum_remaining_factors
from gradmesh.protocol.progress.tables import Flags, Table
from gradmesh.protocol.progress.version4.accounts import (
    MAX_MISSED_FRACTION,
    OUTAGE_FRACTION,
    WEIGHT_TOLERANCE,
    find_decay_position,
    sum_weights,
)
from gradmesh.protocol.progress.version4.ledger import Ledger
from gradmesh.protocol.progress.version4.repayment import RepaymentPlanner
from gradmesh.protocol.wire.settings import ProtocolSettings


class ScheduleNeeds:
    def __init__(
        self, ledger: Ledger, workers: Table, is_present: Flags, settings: ProtocolSettings
    ) -> None:
        self._model, self._is_strict = ledger.model, ledger.is_strict
        self._workers, self._settings = workers, settings
        self._repayment = RepaymentPlanner(ledger, workers, is_present, settings)

    def find_position(
        self, is_claimant: Flags, tolerance: float, max_step_count: int, *, is_minimal: bool = False
    ) -> int:
        settings, accounts = self._settings, self._model.accounts
        is_strict = self._is_strict and not is_minimal
        max_deficit = tolerance if is_strict else WEIGHT_TOLERANCE
        deficits = np.array([accounts["deficit"], accounts["recent_deficit"]])
        deficits = deficits.max(axis=1, initial=0, where=is_claimant)
        ratio, recent_ratio = (deficits / max_deficit * (deficits > WEIGHT_TOLERANCE)).tolist()
        need = self._compute_needs(tolerance, is_strict).max(initial=0, where=is_claimant)
        return min(
            find_position(settings, need) if need > 0 else settings.rounds,
            find_decay_position(ratio, 0, settings),
            max(find_decay_position(0, recent_ratio, settings), settings.rounds - max_step_count),
        )

    def find_outliers(self, is_present: Flags, round_count: int) -> Flags:
        needs = self._compute_needs(WEIGHT_TOLERANCE, False) * is_present
        limit = sum_remaining_factors(self._settings, max(0, self._model.position - round_count))
        if needs.max() > limit:
            order = np.argsort(-needs, kind="stable")
            weights = (self._workers["objective_weight"] * self._workers["is_member"])[
                order
            ].cumsum()
            limit = max(limit, needs[order[weights.searchsorted(WEIGHT_TOLERANCE * weights[-1])]])
        return needs > limit

    def has_major_need(self, is_claimant: Flags) -> bool:
        model, workers = self._model, self._workers
        available = sum_remaining_factors(self._settings, model.position)
        available = max(available, self._repayment.unused_factor_sum)
        if (self._compute_needs(OUTAGE_FRACTION, False)[is_claimant] > available).any():
            return True
        weight = sum_weights(workers, is_claimant & (model.accounts["deficit"] > WEIGHT_TOLERANCE))
        return weight > OUTAGE_FRACTION * sum_weights(workers, workers["is_member"])

    def _compute_needs(self, tolerance: float, is_strict: bool) -> NDArray[np.float64]:
        model, excused = self._model, (not is_strict) * MAX_MISSED_FRACTION
        unscheduled = sum_remaining_factors(self._settings, model.max_position)
        excess = (model.accounts["missed_rate"] - model.extension_rate) / model.peak_rate
        excess -= (tolerance + excused) * (model.scheduled_factor + unscheduled)
        needs = self._repayment.compute_factor_sums(tolerance)
        needs += self._repayment.unused_factor_sum * (needs > 0)
        return needs.clip((excess + unscheduled) * (excess > 0))
