"""Repays a debt with a larger weight in later steps. It costs no round, and suits any model."""

import math

import numpy as np
from numpy.typing import NDArray

from gradmesh.protocol.progress.accounts import (
    OUTAGE_FRACTION,
    WEIGHT_TOLERANCE,
    ModelProgress,
    find_decay_position,
    sum_weights,
)
from gradmesh.protocol.progress.schedule import (
    compute_factor,
    find_position,
    is_last_part,
    sum_remaining_factors,
)
from gradmesh.protocol.progress.tables import Flags, Table
from gradmesh.protocol.wire.settings import MAX_WEIGHT_FACTOR, ProtocolSettings

# A surplus is a multiple of this, so that a repayment ends and few workers repay at a time.
_SURPLUS_UNIT = 0.25
# A surplus would repay the debt this many times in the remaining steps. So it falls with the rate
# that remains, and the last steps have the objective's weights.
_REPAYMENT_MARGIN = 2


class RepaymentPlanner:
    """A worker's *surplus* is its weight factor minus 1.

    One above 1 must shift a step less than an outage does, as must all together in the last part.
    They end early enough for a model that converges quickly to return to the objective's optimum.
    """

    def __init__(
        self, model: ModelProgress, workers: Table, settings: ProtocolSettings, *, is_strict: bool
    ) -> None:
        self._model, self._settings, self._is_member = model, settings, workers["is_member"]
        self._is_present = (
            self._is_member & workers["is_expected"] & (model.accounts["absent_count"] == 0)
        )
        weight = sum_weights(workers, self._is_present) or 1.0
        # The share that a schedule's factor of 1 gives.
        self._unit = model.peak_rate / weight
        self._debts: NDArray[np.float64] = model.accounts["debt"] / self._unit
        self._fractions = np.maximum(workers["objective_weight"] / weight, 1e-9)
        self._max_surpluses = (OUTAGE_FRACTION / self._fractions).clip(1, MAX_WEIGHT_FACTOR - 1)
        ratio = 1 / WEIGHT_TOLERANCE
        self._end_position = find_decay_position(is_strict * ratio, ratio, settings)

    def plan_factors(self) -> dict[int, float]:
        """Return `RoundPlan.weight_factors`."""
        position, settings = self._model.position, self._settings
        if position >= self._end_position or not (factor := compute_factor(settings, position)):
            return {}
        remaining = sum_remaining_factors(settings, position)
        remaining -= sum_remaining_factors(settings, self._end_position)
        # With early stopping, any version may become the result.
        remaining = min(remaining, factor * settings.validation_rounds or remaining)
        debts = self._debts * self._is_member / _SURPLUS_UNIT
        counts = np.ceil(_REPAYMENT_MARGIN * debts / max(remaining, factor))
        surpluses = _SURPLUS_UNIT * np.minimum(counts, debts // factor)
        surpluses = np.minimum(surpluses, self._max_surpluses)
        if is_last_part(settings, position):
            fraction = math.fsum((surpluses * self._fractions)[self._is_present].tolist())
            surpluses *= OUTAGE_FRACTION / max(OUTAGE_FRACTION, fraction)
        indexes = np.flatnonzero(surpluses)
        return dict(zip(indexes.tolist(), (1 + surpluses[indexes]).tolist(), strict=True))

    def find_position(self, is_claimant: Flags, tolerance: float) -> int:
        """Return the last position from which all of these debts end within `tolerance`."""
        model, settings = self._model, self._settings
        total = model.share / self._unit + sum_remaining_factors(settings, model.position)
        # A surplus also enlarges the weight by which the sum is divided.
        factor_sums = (self._debts - tolerance * total) * (
            1 / self._max_surpluses + self._fractions
        )
        if not (factor_sum := factor_sums.max(initial=0, where=is_claimant)):
            return settings.rounds
        factor_sum += sum_remaining_factors(settings, self._end_position)
        return find_position(settings, factor_sum)
