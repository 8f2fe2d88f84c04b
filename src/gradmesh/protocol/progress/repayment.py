"""Repays a debt with a larger weight in later steps. It costs no round, and suits any model."""

import math

import numpy as np
from numpy.typing import NDArray

from gradmesh.protocol.progress.accounts import (
    CHURN_DEFICIT_FACTOR,
    TARGET_TOLERANCE,
    WEIGHT_TOLERANCE,
    find_decay_position,
    sum_weights,
)
from gradmesh.protocol.progress.churn import count_unstable_rounds
from gradmesh.protocol.progress.ledger import Ledger
from gradmesh.protocol.progress.schedule import compute_factor, sum_remaining_factors
from gradmesh.protocol.progress.tables import Flags, Table
from gradmesh.protocol.wire.settings import ProtocolSettings

# A surplus then disturbs a model no more than an absence does, and decays in the same time.
_MAX_SURPLUS = 1.0
# A surplus is a multiple of this, so that a repayment ends and few workers repay at a time.
_SURPLUS_UNIT = 0.25
# This part of a share is not repaid. In a long job, every entry would list hundreds of factors.
_NEGLIGIBLE_DEBT = 5e-4
# A surplus would repay the debt this many times in the remaining steps. So it falls with the rate
# that remains, and the last steps have the objective's weights.
_REPAYMENT_MARGIN = 2


class RepaymentPlanner:
    """A worker's *surplus* is its weight factor minus 1.

    Surpluses end early enough for a model that forgets to return to the objective's optimum.
    Under churn, a debt that would name its worker gets the further steps that the result tolerates.

    Attributes:
        unit_share: The share that a schedule's factor of 1 gives.
    """

    def __init__(
        self, ledger: Ledger, workers: Table, is_present: Flags, settings: ProtocolSettings
    ) -> None:
        self._model, self._settings, self._workers = ledger.model, settings, workers
        self._is_present = workers["is_member"] & workers["is_expected"] & is_present
        self._weight = sum_weights(workers, self._is_present) or 1.0
        self.unit_share = ledger.model.peak_rate / self._weight
        ratio = _MAX_SURPLUS / WEIGHT_TOLERANCE
        # With momentum, a model oscillates after a surplus, and settles half as fast.
        recent_ratio = ratio * ratio
        self._end_position = self._last_position = find_decay_position(
            ratio, recent_ratio, settings
        )
        if not ledger.is_strict and count_unstable_rounds(ledger, workers, settings):
            self._last_position = find_decay_position(CHURN_DEFICIT_FACTOR * ratio, ratio, settings)

    def plan_factors(self) -> dict[int, float]:
        """Return `RoundPlan.weight_factors`."""
        model, settings = self._model, self._settings
        if model.position >= self._last_position:
            return {}
        if not (factor := compute_factor(settings, model.position)):
            return {}
        remaining = self._sum_factors(model.position, self._end_position)
        # With early stopping, any version may become the result.
        remaining = min(remaining, factor * settings.validation_rounds or remaining)
        shares = model.share - model.accounts["initial_share"]
        tolerance = _NEGLIGIBLE_DEBT if model.position < self._end_position else TARGET_TOLERANCE
        debts = (model.accounts["debt"] - tolerance * shares) / self.unit_share
        debts = debts.clip(0) * self._workers["is_member"] / _SURPLUS_UNIT
        counts = np.ceil(_REPAYMENT_MARGIN * debts / max(remaining, factor)).clip(1)
        surpluses = (_SURPLUS_UNIT * np.minimum(counts, debts // factor)).clip(max=_MAX_SURPLUS)
        indexes = np.flatnonzero(surpluses)
        return dict(zip(indexes.tolist(), (1 + surpluses[indexes]).tolist(), strict=True))

    def compute_repayable_shares(self, step_count: int) -> NDArray[np.float64]:
        """Return the most that each worker can repay in the last `step_count` steps."""
        pass_count, remainder = divmod(step_count, self._settings.rounds)
        factor_sum = pass_count * self._sum_factors(0, self._last_position)
        factor_sum += self._sum_factors(self._settings.rounds - remainder, self._last_position)
        share = _MAX_SURPLUS * factor_sum * self.unit_share
        # The surpluses also enlarge the weight by which the sum is divided.
        shifts = _MAX_SURPLUS * self._workers["objective_weight"] / self._weight
        is_debtor = self._is_present & (_REPAYMENT_MARGIN * self._model.accounts["debt"] > share)
        shares: NDArray[np.float64] = share / (1 + shifts.clip(math.fsum(shifts[is_debtor])))
        return shares

    def _sum_factors(self, start: int, end: int) -> float:
        """Return the sum of the schedule's factors between two positions."""
        start_sum, end_sum = (sum_remaining_factors(self._settings, item) for item in (start, end))
        return max(0.0, start_sum - end_sum)
