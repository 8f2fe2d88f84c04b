"""Version 4 of `progress.repayment`."""

import math

import numpy as np
from numpy.typing import NDArray

from gradmesh.protocol.progress.schedule import compute_factor, sum_remaining_factors
from gradmesh.protocol.progress.tables import Flags, Table
from gradmesh.protocol.progress.version4.accounts import (
    OUTAGE_FRACTION,
    TARGET_TOLERANCE,
    WEIGHT_TOLERANCE,
    find_decay_position,
    sum_weights,
)
from gradmesh.protocol.progress.version4.ledger import Ledger
from gradmesh.protocol.progress.version4.participation import is_small_job
from gradmesh.protocol.wire.settings import MAX_WEIGHT_FACTOR, ProtocolSettings

_SURPLUS_UNIT = 0.25
_NEGLIGIBLE_DEBT = 5e-4
_REPAYMENT_MARGIN = 2


class RepaymentPlanner:
    def __init__(
        self, ledger: Ledger, workers: Table, is_present: Flags, settings: ProtocolSettings
    ) -> None:
        model = ledger.model
        self._model, self._settings, self._is_member = model, settings, workers["is_member"]
        self._is_present = self._is_member & workers["is_expected"] & is_present
        weight = sum_weights(workers, self._is_present) or 1.0
        self._unit = model.peak_rate / weight
        self._debts: NDArray[np.float64] = model.accounts["debt"] / self._unit
        self._fractions = np.maximum(workers["objective_weight"] / weight, 1e-9)
        self._max_surpluses = (OUTAGE_FRACTION / self._fractions).clip(1, MAX_WEIGHT_FACTOR - 1)
        self._has_late_repayments = ledger.ignores_late_returns(settings)
        ratio = 0 if self._has_late_repayments else 1 / WEIGHT_TOLERANCE
        recent_ratio = ratio * ratio if ledger.is_strict and is_small_job(workers) else ratio
        self._end_position = find_decay_position(ledger.is_strict * ratio, recent_ratio, settings)
        self.unused_factor_sum = sum_remaining_factors(settings, self._end_position)

    def plan_factors(self) -> dict[int, float]:
        position, settings = self._model.position, self._settings
        if position >= self._end_position or not (factor := compute_factor(settings, position)):
            return {}
        remaining = sum_remaining_factors(settings, position) - self.unused_factor_sum
        remaining = min(remaining, factor * settings.validation_rounds or remaining)
        debts = self._debts - _NEGLIGIBLE_DEBT * self._model.share / self._unit
        debts = debts.clip(0) * self._is_member / _SURPLUS_UNIT
        total = self._model.share / self._unit + remaining
        excused = self._has_late_repayments * TARGET_TOLERANCE * total / _SURPLUS_UNIT
        counts = np.ceil(_REPAYMENT_MARGIN * (debts - excused) / max(remaining, factor)).clip(1)
        surpluses = _SURPLUS_UNIT * np.minimum(counts, debts // factor)
        surpluses = np.minimum(surpluses, self._max_surpluses)
        indexes = np.flatnonzero(surpluses)
        return dict(zip(indexes.tolist(), (1 + surpluses[indexes]).tolist(), strict=True))

    def compute_factor_sums(self, tolerance: float) -> NDArray[np.float64]:
        model = self._model
        total = model.share / self._unit + sum_remaining_factors(self._settings, model.position)
        excesses = self._debts - tolerance * total
        shifts = self._max_surpluses * self._fractions
        shift = math.fsum(shifts[self._is_present & (excesses > 0)].tolist())
        factors: NDArray[np.float64] = (1 + shifts.clip(shift)) / self._max_surpluses
        return excesses * factors
