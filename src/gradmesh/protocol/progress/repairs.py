"""When a job restores a checkpoint or extends its schedule for a worker that has returned.

A restore discards the steps of an absence, and is exact. An extension keeps them, and repays the
debts of all workers at once. journal/absence-rules.md compares the alternatives.
"""

import math
from collections.abc import Iterable
from typing import NamedTuple

from gradmesh.protocol.progress.accounts import (
    MAX_OWNER_FACTOR,
    RECENT_DISCOUNT,
    ModelProgress,
    compute_memory,
)
from gradmesh.protocol.progress.retention import Snapshot
from gradmesh.protocol.progress.schedule import find_position, sum_remaining_factors
from gradmesh.protocol.progress.tables import Flags
from gradmesh.protocol.wire.settings import ProtocolSettings
from gradmesh.protocol.wire.status import LIMITED_WEIGHT

WEIGHT_TOLERANCE = 1 - LIMITED_WEIGHT


class Claim(NamedTuple):
    """The workers in `is_claimant` may have repairs of up to `max_rounds` rounds.

    Attributes:
        is_small_job: Whether the job has so few members that further absences are unlikely.
    """

    settings: ProtocolSettings
    model: ModelProgress
    is_claimant: Flags
    max_rounds: int
    is_small_job: bool

    def count_extension_rounds(self) -> int:
        """An extension aims at half of the tolerance, so that it is not soon needed again."""
        if self.max_rounds <= 0 or self._find_position(WEIGHT_TOLERANCE) >= self.model.position:
            return 0
        return min(self.max_rounds, self.model.position - self._find_position(WEIGHT_TOLERANCE / 2))

    def find_restore(self, snapshots: Iterable[Snapshot], is_present: Flags) -> Snapshot | None:
        """Return the first that is worth its rounds, and whose later steps can all be repeated."""
        accounts = self.model.accounts
        for snapshot in snapshots:
            saved, cost = snapshot.model.accounts, self.model.step_count - snapshot.model.step_count
            has_trained = accounts["last_round"] != saved["last_round"]
            if not 0 < cost <= self.max_rounds or (has_trained & ~is_present).any():
                continue
            missed_factor, bias = (
                (accounts[name] - saved[name]).max(initial=0, where=self.is_claimant)
                for name in ("missed_factor", "bias")
            )
            max_bias = WEIGHT_TOLERANCE * sum_remaining_factors(self.settings, 0)
            if missed_factor > self._compute_tolerated_factor() or bias > max_bias:
                return snapshot
            is_claimant = self.is_claimant & (accounts["debt"] > saved["debt"])
            if self._replace(is_claimant=is_claimant)._needs_long_extension():
                return snapshot
        return None

    def _needs_long_extension(self) -> bool:
        count = self.count_extension_rounds()
        return count > (0 if self.is_small_job else self.settings.rounds - self.model.position)

    def _compute_tolerated_factor(self) -> float:
        """A restore repays no later debts, so a large job saves its rounds for extensions."""
        settings = self.settings
        remaining = sum_remaining_factors(settings, self.model.position)
        if not self.is_small_job:
            return remaining * (WEIGHT_TOLERANCE / 2 if settings.has_row_owners else 1)
        # With early stopping or an unknown schedule, no later step is certain to count.
        is_certain = bool(settings.rate_factors) and not settings.validation_rounds
        return is_certain * remaining * WEIGHT_TOLERANCE / 2

    def _find_position(self, tolerance: float) -> int:
        """Return the last position from which the schedule brings all within `tolerance`."""
        settings, model, accounts = self.settings, self.model, self.model.accounts
        unscheduled = sum_remaining_factors(settings, model.max_position)
        debt = accounts["debt"].max(initial=0, where=self.is_claimant) / model.peak_rate
        excess = debt - tolerance * (model.scheduled_factor + unscheduled)
        factor_sum = (excess + unscheduled) / (MAX_OWNER_FACTOR if settings.has_row_owners else 1)
        # Under steady churn, some worker has always just returned. So only outages count here.
        had_outage = self.is_claimant & accounts["had_outage"]
        deficit, recent_deficit = (
            _bound_logarithm(accounts[name].max(initial=0, where=had_outage) / tolerance)
            for name in ("deficit", "recent_deficit")
        )
        factor_sum = max(factor_sum * (excess > 0), deficit * compute_memory(settings))
        position = find_position(settings, factor_sum) if factor_sum else settings.rounds
        return max(0, min(position, settings.rounds - math.ceil(recent_deficit / RECENT_DISCOUNT)))


def _bound_logarithm(ratio: float) -> float:
    """Return at least the time constants in which `ratio` decays to 1, with portable bits."""
    mantissa, exponent = math.frexp(ratio)
    return 0.7 * (exponent - 1) + 2 * mantissa - 1 if ratio > 1 else 0.0
