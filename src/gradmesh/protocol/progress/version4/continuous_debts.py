"""Estimates the debts that version 4 has left in a continuous job, and their possible error.

That version counted them in steps, and forgave one in each later step, although nothing was repaid.
It recorded neither the rate of a missed step nor who else was absent in it.
"""

import math

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from gradmesh.protocol.consensus.members import Membership
from gradmesh.protocol.progress.accounts import (
    WEIGHT_TOLERANCE,
    ModelProgress,
    compute_decay,
    sum_weights,
)
from gradmesh.protocol.progress.ledger import RATE_KEY, Ledger
from gradmesh.protocol.progress.tables import Table
from gradmesh.protocol.wire.settings import ProtocolSettings

# A worker's missed steps count as having at most this multiple of the mean number of absentees.
_MAX_ABSENTEE_RATIO = 2


def convert_continuous_debts(
    ledger: Ledger, workers: Table, settings: ProtocolSettings, membership: Membership
) -> ModelProgress:
    """A worker owes its missed steps, unless the window has passed or no memory still has them.

    Args:
        settings: Those of the job file.
    """
    model = ledger.model
    if not model.scheduled_rate:
        return model
    table, weights = model.copy_accounts(), workers["objective_weight"]
    membership = membership.copy_version(ledger.membership_version)
    missed_counts = table["missed_count"]
    is_expected = workers["is_member"] & workers["is_expected"]
    weight = sum_weights(workers, is_expected) or 1.0
    mean_rate = model.scheduled_rate / model.step_count
    missed_rates = missed_counts * mean_rate
    other_weights = np.where(weights < weight, weight - weights, weight)
    other_count = max(1, int(np.count_nonzero(is_expected)) - 1)
    lowest, debts, highest = (
        missed_rates / (other_weights * np.maximum(1 - counts / other_count, 1 / other_count))
        for counts in _count_other_absentees(ledger, missed_counts * is_expected, membership)
    )
    min_ratio, max_ratio = _bound_share_ratios(model, settings, membership)
    # A lower bound on the steps since the absence, without discarded ones, at the mean rate.
    ages = (model.step_count - workers["missed_round"]).clip(0) * min_ratio
    is_owed = highest * max_ratio > WEIGHT_TOLERANCE * ages * mean_rate / weight
    is_owed &= table["present_seconds"] < settings.apply_overrides(ledger.overrides).window_seconds
    errors = np.maximum(highest * max_ratio - debts, debts - lowest * min_ratio)
    debts *= is_owed
    table["debt"], table["debt_error"] = debts, errors * is_owed
    # An amendment before this step has set it in the unit of version 4.
    table["initial_share"] = 0
    share = (model.scheduled_rate + math.fsum((debts * weights).tolist())) / weight
    mean_share = share / model.scheduled_rate
    model = replace(model, account_bytes=table.tobytes(), share=share, mean_share=mean_share)
    deviations, shares = model.get_deviations()
    # The missed steps count as evenly spread, but none follows `missed_round`.
    decays = compute_decay(ages[:, None] * model.compute_memory_speeds())
    table["deviations"] = np.minimum(deviations, debts[:, None] * decays)
    return replace(model, account_bytes=table.tobytes(), memory_shares=tuple(shares.tolist()))


def has_inexact_debts(model: ModelProgress) -> bool:
    return bool((model.accounts["debt_error"] > WEIGHT_TOLERANCE * model.accounts["debt"]).any())


def _count_other_absentees(
    ledger: Ledger, missed_counts: NDArray[np.int64], membership: Membership
) -> tuple[NDArray[np.float64], ...]:
    """Return the lowest, likeliest and highest mean of the others in a worker's missed steps."""
    step_count = max(1, ledger.incomplete_step_count, int(missed_counts.max()))
    total_count, own_counts = int(missed_counts.sum()), missed_counts[:, None]
    is_other, divisors = ~np.eye(len(missed_counts), dtype=bool), missed_counts.clip(1)
    lowest = ((own_counts + missed_counts - step_count).clip(0) * is_other).sum(axis=1) / divisors
    highest = (np.minimum(own_counts, missed_counts) * is_other).sum(axis=1) / divisors
    highest = highest.clip(max=_MAX_ABSENTEE_RATIO * max(1, total_count / step_count))
    # After these actions, `step_count` has steps that `missed_counts` lack.
    if not any(item.action in ("restore", "remove", "revoke") for item in membership.amendments):
        highest = np.minimum(highest, (total_count - step_count) / divisors)
    highest = np.maximum(lowest, highest)
    return lowest, np.clip(total_count / step_count - 1, lowest, highest), highest


def _bound_share_ratios(
    model: ModelProgress, settings: ProtocolSettings, membership: Membership
) -> tuple[float, float]:
    """Bound a step's share, relative to that of the mean rate and the present members."""
    rates = [settings.learning_rate]
    rates += [
        float(a.overrides[RATE_KEY]) for a in membership.amendments if RATE_KEY in a.overrides
    ]
    mean_rate = rates[-1] * model.scheduled_rate / model.step_count / model.peak_rate
    versions = map(membership.copy_version, range(membership.version + 1))
    weights = [math.fsum(v.objective_weights.get(i, 1.0) for i in v.members) for v in versions]
    return (
        min(1.0, min(rates) / mean_rate) * weights[-1] / max(weights),
        max(1.0, max(rates) / mean_rate) * weights[-1] / min(filter(None, weights)),
    )
