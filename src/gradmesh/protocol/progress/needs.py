"""How much of its weight each worker lacks, now or after further steps.

The result names a worker, and the job repairs its absence, by the same `Shortfalls`.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from gradmesh.protocol.progress.accounts import (
    LOSS_DEVIATION_FACTOR,
    RECENT_DISCOUNT,
    ModelProgress,
    compute_decay,
    compute_memory,
)
from gradmesh.protocol.progress.repayment import RepaymentPlanner
from gradmesh.protocol.progress.schedule import sum_last_factors, sum_remaining_factors
from gradmesh.protocol.progress.tables import Flags, Table
from gradmesh.protocol.wire.settings import ProtocolSettings

# Under churn, a worker may miss this part of the rate, if it repays that. An adaptive optimizer
# normalizes a repayment again on the parameters that only one shard trains.
_EXCUSED_FRACTION = 0.5


class Forecast(NamedTuple):
    """The effect of further steps that have all workers. The default is that of none.

    Attributes:
        decay: The part of `deficit` that they leave, as `recent_decay` is of `recent_deficit`.
        repaid_shares: What each worker repays in them.
        deviations: Those after them, as fractions of a share.
    """

    share: float = 0.0
    scheduled_rate: float = 0.0
    extension_rate: float = 0.0
    decay: float = 1.0
    recent_decay: float = 1.0
    repaid_shares: NDArray[np.float64] | float = 0.0
    deviations: NDArray[np.float64] | None = None


class Shortfalls(NamedTuple):
    """The part of each worker's weight that a model lacks, if it forgets never, slowly or fast."""

    lasting: NDArray[np.float64]
    slow: NDArray[np.float64]
    recent: NDArray[np.float64]

    @property
    def largest(self) -> NDArray[np.float64]:
        shortfalls: NDArray[np.float64] = np.maximum.reduce(self)
        return shortfalls


def compute_shortfalls(
    model: ModelProgress,
    forecast: Forecast,
    *,
    is_strict: bool,
    is_complete: bool,
    is_final: bool = True,
) -> Shortfalls:
    """`is_complete` is the result of `has_all_members`.

    Too much weight counts in a final model, unless churn keeps that from being complete.
    """
    accounts = model.accounts
    missed_rates = accounts["missed_rate"] - model.extension_rate - forecast.extension_rate
    rates = model.scheduled_rate - accounts["initial_rate"] + forecast.scheduled_rate
    missed_fractions = missed_rates / np.where(rates > 0, rates, 1.0)
    if (deviations := forecast.deviations) is None:
        deviations = model.compute_relative_deviations()
    deficits, debts = accounts["deficit"] * forecast.decay, compute_debt_fractions(model, forecast)
    if not (is_strict or is_complete):
        deviations, deficits = LOSS_DEVIATION_FACTOR * deviations, LOSS_DEVIATION_FACTOR * deficits
    elif is_final:
        deviations, debts = np.abs(deviations), np.abs(debts)
    return Shortfalls(
        np.maximum(debts.clip(0), missed_fractions - (not is_strict) * _EXCUSED_FRACTION),
        np.maximum((deviations * model.compute_memory_weights()).max(axis=1), deficits),
        accounts["recent_deficit"] * forecast.recent_decay,
    )


def compute_debt_fractions(model: ModelProgress, forecast: Forecast) -> NDArray[np.float64]:
    """Return each debt as a fraction of the worker's share since its first step."""
    shares = model.share - model.accounts["initial_share"] + forecast.share
    debts = model.accounts["debt"] - forecast.repaid_shares
    fractions: NDArray[np.float64] = debts / np.where(shares > 0, shares, 1.0)
    return fractions.clip(-1, 1)


def has_all_members(workers: Table, is_absent: Flags) -> bool:
    """Otherwise the result names a worker anyway, and so reports no success."""
    return not (workers["is_member"] & is_absent).any()


def create_forecast(
    model: ModelProgress, added_rounds: int, repayment: RepaymentPlanner, settings: ProtocolSettings
) -> Forecast:
    """Cover the rest of the schedule after an extension, which may repeat all of it."""
    step_count = settings.rounds - model.position + added_rounds
    factor_sum = sum_last_factors(settings, step_count)
    scheduled_sum = sum_remaining_factors(settings, model.max_position)
    repaid_shares, deviations = repayment.forecast_repayment(step_count)
    return Forecast(
        share=factor_sum * repayment.unit_share,
        scheduled_rate=scheduled_sum * model.peak_rate,
        extension_rate=(factor_sum - scheduled_sum) * model.peak_rate,
        decay=compute_decay(model.former_speed * factor_sum / compute_memory(settings)),
        recent_decay=compute_decay(step_count * RECENT_DISCOUNT),
        repaid_shares=repaid_shares,
        deviations=deviations,
    )
