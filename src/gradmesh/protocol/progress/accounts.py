"""What each worker has contributed to one model. A restore returns it together with the model.

A model may never forget a step, and then lacks a worker's *debt*: the learning rate of the steps
that the worker has missed, less what later steps have repaid. It may also forget quickly, and then
lacks the worker's *deficits*: its part in moving averages of the latest steps. An extension repays
a debt, but gives all workers more steps, so a *bias* against that worker remains.
"""

import math
from collections.abc import Mapping

import numpy as np
from msgspec import Struct
from msgspec.structs import replace
from numpy.typing import NDArray

from gradmesh.protocol.consensus.members import Amendment
from gradmesh.protocol.progress.participation import Participation
from gradmesh.protocol.progress.schedule import compute_factor, sum_remaining_factors
from gradmesh.protocol.progress.tables import Flags, Table, copy_table
from gradmesh.protocol.wire.entries import RoundSum
from gradmesh.protocol.wire.settings import ProtocolSettings

# Near convergence, an adaptive optimizer follows the latest rounds however small its rate is.
RECENT_DISCOUNT = 0.1
MAX_OWNER_FACTOR = 3.0
# A step is part of an outage if it lacks more than this fraction of the objective's weight.
_OUTAGE_FRACTION = 0.1
# The first gradients dominate an optimizer's moments, and so outweigh their own steps.
_FIRST_STEP_FACTOR = 3.0
# The time constant of `deficit` is this part of the job at the peak learning rate.
_MEMORY_FRACTION = 0.01

ACCOUNT_TYPE = np.dtype(
    [
        ("cursor", "<i8"),
        ("step_count", "<i8"),  # The steps that have a total of its shard.
        ("first_round", "<i8"),  # The round after its first step, or 0.
        ("last_round", "<i8"),  # The round after its latest step, or 0.
        ("absent_count", "<i8"),  # The steps since then.
        ("debt", "<f8"),  # In the unit of `RoundSum.rate`. An extension can make it negative.
        # The next four omit the part of an absence that `Step.owner_factors` compensate.
        ("missed_factor", "<f8"),  # The sum of the schedule's factors in its absences.
        ("bias", "<f8"),  # That sum, weighted by the absent part of the objective.
        ("deficit", "<f8"),  # Discounted in proportion to the learning rate.
        ("recent_deficit", "<f8"),  # Discounted by `RECENT_DISCOUNT` in each step.
        ("clipped_weight", "<f8"),  # A moving average of what the clip has removed.
        ("clipped_rate", "<f8"),  # The same in the unit of `debt`, and not discounted.
        ("validation_loss", "<f8"),  # Its latest, and that of the best version on the same rows.
        ("reference_loss", "<f8"),
        ("is_compared", "?"),  # Whether those two count.
        ("had_outage", "?"),  # Whether its latest absence included an outage.
    ]
)


class ModelProgress(Struct, frozen=True, array_like=True):
    """The steps that have led to one model.

    Attributes:
        max_position: The highest position so far. A step below it is an extension.
        scheduled_rate: The sum of the rates of all steps but extensions.
        scheduled_factor: The sum of the schedule's factors in those steps.
        mean_share: The part of a step that a weight of 1 has had, averaged as `clipped_weight` is.
        best_indexes: The checkpoints that may replace the last version. The last is the best one.
            It can follow an earlier one, which it has replaced without some worker's validation.
        selected_position: That of the earlier version that early stopping has returned to.
    """

    account_bytes: bytes
    position: int = 0
    max_position: int = 0
    step_count: int = 0
    scheduled_rate: float = 0.0
    scheduled_factor: float = 0.0
    mean_share: float = 0.0
    best_indexes: tuple[int, ...] = ()
    selected_position: int | None = None

    @property
    def accounts(self) -> Table:
        return np.frombuffer(self.account_bytes, ACCOUNT_TYPE)

    @property
    def peak_rate(self) -> float:
        """The rate that a factor of 1 stands for, as far as the steps so far show."""
        return self.scheduled_rate / self.scheduled_factor if self.scheduled_rate else 1.0

    def copy_accounts(self, row_count: int = 0) -> Table:
        return copy_table(self.account_bytes, ACCOUNT_TYPE, row_count)


def compute_memory(settings: ProtocolSettings) -> float:
    """Return the time constant of `deficit`, as a sum of the schedule's factors."""
    return max(2, _MEMORY_FRACTION * settings.rounds)


def amend_accounts(model: ModelProgress, amendment: Amendment, row_count: int) -> ModelProgress:
    accounts, index = model.copy_accounts(row_count), amendment.member.index
    if amendment.action == "add" and amendment.predecessor_index is not None:
        accounts[index] = accounts[amendment.predecessor_index]
        accounts["first_round"][index] = accounts["last_round"][index] = 0
    elif amendment.action == "add":
        accounts["recent_deficit"][index] = model.step_count > 0
    return replace(model, account_bytes=accounts.tobytes())


def record_step(
    model: ModelProgress,
    workers: Table,
    participation: Participation,
    round_sum: RoundSum,
    next_round: int,
    settings: ProtocolSettings,
) -> tuple[ModelProgress, Mapping[int, float]]:
    """Return the progress after one more step, and that step's `Step.owner_factors`."""
    accounts, (is_contributing, is_absent, step_counts) = model.copy_accounts(), participation
    rate, factor = round_sum.rate, compute_factor(settings, model.position)
    is_scheduled = model.position == model.max_position
    accounts["cursor"] += step_counts
    accounts["step_count"] += is_contributing
    if np.count_nonzero(accounts["last_round"]) < len(accounts):
        accounts["first_round"][is_contributing & (accounts["last_round"] == 0)] = next_round
    accounts["last_round"][is_contributing] = next_round
    owner_factors = {}
    if np.count_nonzero(is_absent) or np.count_nonzero(accounts["debt"]) or not is_scheduled:
        owner_factors = _update_debts(accounts, model, workers, is_contributing, rate, settings)
    influence = max(factor, _FIRST_STEP_FACTOR / (model.step_count + 1))
    errors = _record_absences(accounts, workers, participation, influence, settings)
    memory = compute_memory(settings)
    # The clip varies from step to step, so its average is as long as that of momentum, if it fits.
    discount = factor / max(memory, min(1 / RECENT_DISCOUNT, RECENT_DISCOUNT * settings.rounds))
    # A step with fewer workers gives each of them more.
    mean_share = model.mean_share * (1 - discount) + discount / round_sum.weight
    discount /= round_sum.weight * mean_share
    recent_discount = max(RECENT_DISCOUNT, discount)
    _discount_values(accounts["clipped_weight"], discount)
    _discount_values(accounts["deficit"], factor / memory)
    _discount_values(accounts["recent_deficit"], recent_discount)
    for index, clip_factor in round_sum.clip_factors.items():
        accounts["clipped_weight"][index] += discount * (1 - clip_factor)
        accounts["clipped_rate"][index] += round_sum.rate * (1 - clip_factor)
    if errors is not None:
        accounts["deficit"] += factor / memory * errors * is_absent
        accounts["recent_deficit"] += recent_discount * errors
    next_model = ModelProgress(
        accounts.tobytes(),
        position=model.position + 1,
        max_position=model.max_position + is_scheduled,
        step_count=model.step_count + 1,
        scheduled_rate=model.scheduled_rate + is_scheduled * rate,
        scheduled_factor=model.scheduled_factor + is_scheduled * factor,
        mean_share=mean_share,
        best_indexes=model.best_indexes,
    )
    return next_model, owner_factors


def _update_debts(
    accounts: Table,
    model: ModelProgress,
    workers: Table,
    is_contributing: Flags,
    rate: float,
    settings: ProtocolSettings,
) -> dict[int, float]:
    """Return the `Step.owner_factors` that repay what the rest of a running extension leaves."""
    factors, owner_factors = is_contributing.astype(np.float64), {}
    if settings.has_row_owners and rate:
        extension = sum_remaining_factors(settings, model.position)
        extension -= sum_remaining_factors(settings, model.max_position)
        debts = np.maximum(accounts["debt"] - model.peak_rate * extension, 0)
        # With whole numbers, a remainder of less than half a step ends the repayment.
        factors *= np.minimum(1 + np.rint(debts / rate), MAX_OWNER_FACTOR)
        indexes = np.flatnonzero(workers["is_member"] & workers["is_expected"] & (factors != 1))
        shard_indexes = workers["shard_index"][indexes].tolist()
        owner_factors = dict(zip(shard_indexes, factors[indexes].tolist(), strict=True))
    is_charged = workers["is_expected"] & (model.position == model.max_position)
    accounts["debt"] += rate * (is_charged - factors)
    return owner_factors


def _record_absences(
    accounts: Table,
    workers: Table,
    participation: Participation,
    factor: float,
    settings: ProtocolSettings,
) -> NDArray[np.float64] | None:
    """Return each worker's error in this step, from 0 to 1, or None if all have contributed."""
    is_contributing, is_absent, _ = participation
    if np.count_nonzero(is_contributing) == len(accounts):
        accounts["absent_count"] = 0
        return None
    fractions = _compute_absent_fractions(workers, participation)
    errors, is_outage = 1 - is_contributing.astype(np.float64), fractions > _OUTAGE_FRACTION
    had_outage = accounts["had_outage"] & (is_contributing | (accounts["absent_count"] > 0))
    accounts["had_outage"] = had_outage | is_outage
    accounts["absent_count"] = (accounts["absent_count"] + 1) * is_absent
    if settings.has_row_owners:
        # Only the shared parameters shift, and the loss grows with the square of that.
        errors = np.where(is_absent, np.minimum(1, 2 * fractions * fractions * is_outage), errors)
    # An absent worker's relative error is 1, but that of the present ones can be larger.
    ratios = np.maximum(1, fractions / np.maximum(1 - fractions, 1e-9))
    accounts["missed_factor"] += factor * is_absent * errors * ratios
    accounts["bias"] += factor * errors * fractions
    return errors


def _compute_absent_fractions(workers: Table, participation: Participation) -> NDArray[np.float64]:
    """Return the part of the objective's weight that the step lacks, for each absent worker."""
    weights, is_member = workers["objective_weight"], workers["is_member"]
    present_weight = math.fsum(weights[participation.is_contributing].tolist()) or 1.0
    absent_weight = math.fsum(weights[participation.is_absent & is_member].tolist())
    # A removed worker's shard counts only for its own successor.
    absent_weights = participation.is_absent * (absent_weight + weights * ~is_member)
    fractions: NDArray[np.float64] = absent_weights / (absent_weights + present_weight)
    return fractions


def _discount_values(values: NDArray[np.float64], discount: float) -> None:
    """A subnormal number is slow, and some libraries make the processor flush it to zero."""
    if np.count_nonzero(values):
        values *= (values > 1e-9) * (1 - discount)
