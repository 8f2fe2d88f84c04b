"""Repays a debt with a larger weight in later steps. It costs no round, and suits any model."""

import math

import numpy as np
from numpy.typing import NDArray

from gradmesh.protocol.progress.accounts import (
    LOSS_DEVIATION_FACTOR,
    TARGET_TOLERANCE,
    WEIGHT_TOLERANCE,
    compute_decay,
    find_decay_position,
    sum_weights,
)
from gradmesh.protocol.progress.churn import has_lasting_churn
from gradmesh.protocol.progress.ledger import Ledger
from gradmesh.protocol.progress.schedule import (
    compute_factor,
    sum_last_factors,
    sum_remaining_factors,
)
from gradmesh.protocol.progress.tables import Flags, Table
from gradmesh.protocol.wire.settings import MIN_WEIGHT_FACTOR, ProtocolSettings

# A surplus then disturbs a model no more than an absence does, and decays in the same time.
_MAX_SURPLUS = 1.0
# A surplus is a multiple of this, so that a repayment ends.
_SURPLUS_UNIT = 0.25
# This part of a share is not repaid. In a long job, every entry would list hundreds of factors.
_NEGLIGIBLE_DEBT = 5e-4
# A continuous job may leave this deviation unpaid. journal/continuous-surplus.md
_MAX_UNPAID_DEVIATION = 0.015
# A forecast compares repayments of these parts of a debt.
_REPAID_FRACTIONS = np.array([[32], [31], [30], [28], [24], [20], [16], [8], [0]]) / 32


class RepaymentPlanner:
    """A worker's *surplus* is its weight factor minus 1.

    A repayment follows its absence at once, so that both cancel at every memory but the shortest.
    It stops where a further surplus would leave a larger deviation at the end of the job.
    Without lasting churn, it also ends early enough for short memories to forget it.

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
        self._memory_weights = ledger.model.compute_memory_weights()
        if has_lasting_churn(ledger, workers, settings):
            self._last_position = find_decay_position(1, ratio, settings)
            self._memory_weights *= LOSS_DEVIATION_FACTOR
        else:
            # With momentum, a model oscillates after a surplus, and settles half as fast.
            self._last_position = find_decay_position(ratio, ratio * ratio, settings)

    def plan_reductions(self) -> dict[int, float]:
        """Return factors below 1 for the negative debts that `balance_factors` has left."""
        if not (step_share := self._compute_step_share()):
            return {}
        unit_counts = -self._compute_negative_debts() // (_SURPLUS_UNIT * step_share)
        indexes = np.flatnonzero(unit_counts)
        factors = (1 - unit_counts[indexes] * self._compute_units(indexes)).clip(MIN_WEIGHT_FACTOR)
        return dict(zip(indexes.tolist(), factors.tolist(), strict=True))

    def plan_factors(self) -> dict[int, float]:
        """Return the factors above 1 for positive debts."""
        model, settings = self._model, self._settings
        if not (step_share := self._compute_step_share()):
            return {}
        debts = self._compute_due_debts()
        indexes = np.flatnonzero(debts >= _SURPLUS_UNIT * step_share)
        if settings.is_continuous:
            # The rest of a debt would only lengthen the time for which its surplus names a worker.
            lack_counts = self._count_settling_steps(indexes, _MAX_UNPAID_DEVIATION)
            indexes = indexes[lack_counts > self._count_settling_steps(indexes, -WEIGHT_TOLERANCE)]
        if not len(indexes):
            return {}
        surpluses = self._compute_units(indexes) * (debts[indexes] // (_SURPLUS_UNIT * step_share))
        surpluses = surpluses.clip(max=_MAX_SURPLUS)
        options = np.array([[step_share], [0.0]]) * surpluses
        factor_sum = sum_remaining_factors(settings, model.position)
        is_repaid = self._select_repayments(indexes, options, self.unit_share, factor_sum)[0] > 0
        factors = (1 + surpluses[is_repaid]).tolist()
        return dict(zip(indexes[is_repaid].tolist(), factors, strict=True))

    def forecast_repayment(
        self, step_count: int
    ) -> tuple[NDArray[np.float64], NDArray[np.float64]]:
        """Return what each worker repays in the last `step_count` steps, and its deviations."""
        pass_count, remainder = divmod(step_count, self._settings.rounds)
        repayment_sum = pass_count * self._sum_factors(0, self._last_position)
        repayment_sum += self._sum_factors(self._settings.rounds - remainder, self._last_position)
        factor_sum = sum_last_factors(self._settings, step_count)
        deviations, shares = self._forecast_deviations(factor_sum)
        debts, max_share = self._model.accounts["debt"], repayment_sum * self.unit_share
        repaid_shares = self._compute_negative_debts().clip((MIN_WEIGHT_FACTOR - 1) * max_share)
        if not (repayment_sum and len(indexes := np.flatnonzero(self._compute_due_debts() > 0))):
            return repaid_shares, deviations / shares
        # The surpluses also enlarge the weight by which the sum is divided.
        shifts = _MAX_SURPLUS * self._workers["objective_weight"] / self._weight
        is_large = self._is_present & (2 * debts > _MAX_SURPLUS * max_share)
        speeds = self.unit_share / (1 + shifts[indexes].clip(math.fsum(shifts[is_large])))
        options = _REPAID_FRACTIONS * debts[indexes].clip(max=_MAX_SURPLUS * repayment_sum * speeds)
        deviations /= shares
        # Most debtors need no comparison, because their whole repayment is within the tolerance.
        for count in (1, len(options)):
            repaid_shares[indexes], deviations[indexes], errors = self._select_repayments(
                indexes, options[:count], speeds[:, None], factor_sum
            )
            if not (is_open := errors > TARGET_TOLERANCE).any():
                break
            indexes, options, speeds = indexes[is_open], options[:, is_open], speeds[is_open]
        return repaid_shares, deviations

    def _compute_units(self, indexes: NDArray[np.intp]) -> NDArray[np.float64]:
        """A late worker's earlier factors are still to be applied, so the full ones oscillate."""
        units: NDArray[np.float64] = _SURPLUS_UNIT / (
            1 + self._model.accounts["delay_count"][indexes]
        )
        return units

    def _count_settling_steps(self, indexes: NDArray[np.intp], limit: float) -> NDArray[np.float64]:
        """Return the complete steps until no relative deviation is beyond `limit`, from 0."""
        deviations, shares = self._model.get_deviations()
        speeds = self._model.compute_memory_speeds()
        # A worker that was added, or whose weight has risen, has had less than the common shares.
        own_shares = self._model.share - self._model.accounts["initial_share"][indexes, None]
        excesses = (deviations[indexes] / limit - np.minimum(shares, own_shares)).clip(0)
        roots = 1 + excesses * speeds / self.unit_share
        # This gives a logarithm with portable bits.
        for _ in range(10):
            roots = np.sqrt(roots)
        step_counts: NDArray[np.float64] = (1024 * (roots - 1) / speeds).max(axis=1)
        return step_counts

    def _compute_step_share(self) -> float:
        """Return that of the next step, or 0 if it is too late for a repayment."""
        if self._model.position >= self._last_position:
            return 0.0
        return compute_factor(self._settings, self._model.position) * self.unit_share

    def _compute_due_debts(self) -> NDArray[np.float64]:
        accounts = self._model.accounts
        # A continuous job's share has no bound, and a shorter memory would lack such a part of it.
        fraction = _NEGLIGIBLE_DEBT * (not self._settings.is_continuous)
        excused = fraction * (self._model.share - accounts["initial_share"])
        debts: NDArray[np.float64] = (accounts["debt"] - excused) * self._workers["is_member"]
        return debts

    def _compute_negative_debts(self) -> NDArray[np.float64]:
        debts: NDArray[np.float64] = self._model.accounts["debt"] * self._workers["is_member"]
        return debts.clip(max=0)

    def _forecast_deviations(
        self, factor_sum: float, indexes: NDArray[np.intp] | slice = slice(None)
    ) -> tuple[NDArray[np.float64], NDArray[np.float64]]:
        """Return `ModelProgress.get_deviations` after complete steps without a surplus."""
        deviations, shares = self._model.get_deviations()
        speeds = self._model.compute_memory_speeds()
        decays = compute_decay(factor_sum * speeds)
        shares = shares * decays + self.unit_share * (1 - decays) / speeds
        return deviations[indexes] * decays, np.where(shares > 0, shares, 1.0)

    def _select_repayments(
        self,
        indexes: NDArray[np.intp],
        options: NDArray[np.float64],
        unit_shares: NDArray[np.float64] | float,
        factor_sum: float,
    ) -> tuple[NDArray[np.float64], NDArray[np.float64], NDArray[np.float64]]:
        """Return each worker's best repayment, and its deviations and error after `factor_sum`.

        Args:
            options: The shares to compare. Their rows descend, and each worker has a column.
            unit_shares: `unit_share` during the repayment.
        """
        model, speeds = self._model, self._model.compute_memory_speeds()
        deviations, shares = self._forecast_deviations(factor_sum, indexes)
        surplus_shares = _MAX_SURPLUS * unit_shares
        later_sums = (factor_sum - options[..., None] / surplus_shares).clip(0)
        decays = compute_decay(later_sums * speeds) - compute_decay(factor_sum * speeds)
        fractions = (deviations - surplus_shares * decays / speeds) / shares
        total_shares = model.share - model.accounts["initial_share"][indexes]
        total_shares += factor_sum * self.unit_share
        debts = (model.accounts["debt"][indexes] - options) / total_shares
        errors = np.maximum(debts, (np.abs(fractions) * self._memory_weights).max(axis=2))
        best = errors.clip(TARGET_TOLERANCE).argmin(axis=0), np.arange(len(indexes))
        return options[best], fractions[best], errors[best]

    def _sum_factors(self, start: int, end: int) -> float:
        """Return the sum of the schedule's factors between two positions."""
        start_sum, end_sum = (sum_remaining_factors(self._settings, item) for item in (start, end))
        return max(0.0, start_sum - end_sum)
