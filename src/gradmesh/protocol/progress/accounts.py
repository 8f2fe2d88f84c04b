"""What each worker has contributed to one model. A restore returns it together with the model.

A worker's *share* of a step is the learning rate times its part of the step's gradient. Its *debt*
is the share that it lacks against a worker that has been in every step. A model that forgets
nothing lacks exactly that. One that forgets has one of the worker's *deviations*: the debt, with
each step discounted by that model's memory. A deviation is negative after too much weight.
"""

import math
from collections.abc import Mapping
from typing import TypeVar

import numpy as np
from msgspec import Struct
from msgspec.structs import replace
from numpy.typing import NDArray

from gradmesh.protocol.consensus.members import Amendment
from gradmesh.protocol.progress.participation import Participation
from gradmesh.protocol.progress.schedule import compute_factor, find_position
from gradmesh.protocol.progress.tables import Flags, Table, copy_table
from gradmesh.protocol.wire.entries import RoundSum
from gradmesh.protocol.wire.settings import ProtocolSettings
from gradmesh.protocol.wire.status import LIMITED_WEIGHT

WEIGHT_TOLERANCE = 1 - LIMITED_WEIGHT
# A repair aims at this, so that it is not soon needed again.
TARGET_TOLERANCE = WEIGHT_TOLERANCE / 2
# Near convergence, an adaptive optimizer follows the latest rounds however small its rate is.
RECENT_DISCOUNT = 0.1
# In an outage, more than this fraction of the objective's weight leaves together.
OUTAGE_FRACTION = 0.1
# This part of a deviation counts in a job that has had churn, while it lacks a member.
LOSS_DEVIATION_FACTOR = 0.25
# A memory is long if it exceeds this part of the job at the peak learning rate.
_MEMORY_FRACTION = 0.01
# A model that forgets faster follows the latest steps, as `recent_deficit` does.
_SHORTEST_MEMORY = 2
# With momentum, Adam oscillates for this many steps at that rate, if the job is long enough.
_MIN_MEMORY, _MAX_MEMORY_FRACTION = 5, 0.025
# A worker is at its limit if the clip leaves it less than this part of a repayment.
_MIN_RETAINED_SURPLUS = 0.25
# The time constants of `deviations`, in steps at the job's highest peak rate.
_MEMORIES = np.array([5**power / 2 ** (power + 2) for power in range(18)])

_Values = TypeVar("_Values", float, NDArray[np.float64])

ACCOUNT_TYPE = np.dtype(
    [
        ("cursor", "<i8"),
        ("step_count", "<i8"),  # The steps that have a total of its shard.
        ("first_round", "<i8"),  # The round after its first step, or 0.
        ("last_round", "<i8"),  # The round after its latest step, or 0.
        ("absent_count", "<i8"),  # The steps since then.
        ("debt", "<f8"),  # In the unit of `ModelProgress.share`.
        ("planned_count", "<i8"),  # The steps in which a total may still have a planned factor.
        ("delay_count", "<i8"),  # The steps since its last absence with another factor than that.
        ("debt_error", "<f8"),  # A bound on the error of a converted debt of a continuous job.
        ("missed_count", "<i8"),  # The steps that it has missed.
        ("missed_rate", "<f8"),  # The sum of their rates, and of extensions before it was expected.
        ("initial_share", "<f8"),  # `ModelProgress.share` before it was expected.
        ("initial_rate", "<f8"),  # `ModelProgress.scheduled_rate` before that.
        ("deviations", "<f8", len(_MEMORIES)),  # In the unit of `ModelProgress.memory_shares`.
        ("deficit", "<f8"),  # As `initial_deficit`, for absences under the rules of version 4.
        ("recent_deficit", "<f8"),  # Discounted by `RECENT_DISCOUNT` in each step.
        ("initial_deficit", "<f8"),  # The discounted part of the steps before it was expected.
        ("average_deficit", "<f8"),  # Its absence from the moving average of a continuous job.
        ("row_deficit", "<f8"),  # The mean part of the median's minibatches that its steps lack.
        ("present_seconds", "<f8"),  # In such a job, the time of its steps since its last absence.
        ("clipped_weight", "<f8"),  # A moving average of what the clip has removed.
        ("clipped_rate", "<f8"),  # The same as a sum of rates, and not discounted.
        ("validation_loss", "<f8"),  # Its latest, and that of the best version on the same rows.
        ("reference_loss", "<f8"),
        ("is_compared", "?"),  # Whether those two count.
    ]
)


class ModelProgress(Struct, frozen=True, array_like=True):
    """The steps that have led to one model.

    Attributes:
        max_position: The highest position so far. A step below it is an extension.
        scheduled_rate: The sum of the rates of all steps but extensions.
        scheduled_factor: The sum of the schedule's factors in those steps.
        extension_rate: The sum of the rates of extensions.
        share: That of a weight of 1 which has been in every step.
        mean_share: The part of a step that a weight of 1 has had, averaged as `clipped_weight` is.
        best_indexes: The checkpoints that may replace the last version. The last is the best one.
            It can follow an earlier one, which it has replaced without some worker's validation.
        selected_position: That of the earlier version that early stopping has returned to.
        validation_excess: The validation loss that most workers have lost with the latest best
            versions, which the shards with high label rates have preferred.
        former_rate: The highest peak rate that `set` has lowered, or 0.
        memory: The result of `compute_memory` in the latest step.
        memory_shares: `share`, discounted as each of `deviations` is. Empty in a converted ledger.
    """

    account_bytes: bytes
    position: int = 0
    max_position: int = 0
    step_count: int = 0
    scheduled_rate: float = 0.0
    scheduled_factor: float = 0.0
    extension_rate: float = 0.0
    share: float = 0.0
    mean_share: float = 0.0
    best_indexes: tuple[int, ...] = ()
    selected_position: int | None = None
    validation_excess: float = 0.0
    former_rate: float = 0.0
    memory: float = 0.0
    memory_shares: tuple[float, ...] = ()

    @property
    def accounts(self) -> Table:
        return np.frombuffer(self.account_bytes, ACCOUNT_TYPE)

    @property
    def peak_rate(self) -> float:
        """The rate that a factor of 1 stands for, as far as the steps so far show."""
        return self.scheduled_rate / self.scheduled_factor if self.scheduled_rate else 1.0

    @property
    def former_speed(self) -> float:
        """The peak rate as a part of the highest one. A model forgets that much more slowly."""
        return min(1.0, self.peak_rate / self.former_rate) if self.former_rate else 1.0

    def get_deviations(self) -> tuple[NDArray[np.float64], NDArray[np.float64]]:
        """Return `deviations` and `memory_shares`. A converted debt counts as evenly spread."""
        if self.memory_shares:
            return self.accounts["deviations"], np.array(self.memory_shares)
        shares = self.mean_share * self.scheduled_rate / (1 + self.scheduled_factor / _MEMORIES)
        return self.accounts["debt"][:, None] / (self.share or 1.0) * shares, shares

    def compute_relative_deviations(self) -> NDArray[np.float64]:
        deviations, shares = self.get_deviations()
        return deviations / np.where(shares > 0, shares, 1.0)

    def compute_memory_speeds(self) -> NDArray[np.float64]:
        """Return the discount of each of `deviations` for a schedule's factor of 1."""
        speeds: NDArray[np.float64] = self.former_speed / _MEMORIES
        return speeds.clip(max=1 / _SHORTEST_MEMORY)

    def compute_memory_weights(self) -> NDArray[np.float64]:
        """Return the part of each of `deviations` that names a worker. A long memory has little."""
        weights: NDArray[np.float64] = np.square(np.square(self.memory / _MEMORIES))
        return weights.clip(max=1)

    def count_rounds_since(self, earlier: "ModelProgress") -> int:
        """Return the rounds that a restore of `earlier` adds. A selected version is at the end."""
        if self.selected_position is not None:
            return self.position - earlier.position
        return self.step_count - earlier.step_count

    def find_debtors(self) -> Flags:
        shares = self.share - self.accounts["initial_share"]
        is_debtor: Flags = self.accounts["debt"] > WEIGHT_TOLERANCE * shares
        return is_debtor

    def copy_accounts(self, row_count: int = 0) -> Table:
        return copy_table(self.account_bytes, ACCOUNT_TYPE, row_count)


def compute_memory(settings: ProtocolSettings) -> float:
    """Return the longest memory that is not long, as a sum of the schedule's factors."""
    rounds = settings.horizon_rounds
    return max(
        _SHORTEST_MEMORY, min(_MIN_MEMORY, _MAX_MEMORY_FRACTION * rounds), _MEMORY_FRACTION * rounds
    )


def compute_decay(time_constant_count: _Values) -> _Values:
    """Return at least `exp(-time_constant_count)`, with portable bits and no subnormal number."""
    decay: _Values = 1024 / (1024 + np.minimum(time_constant_count, 32))
    for _ in range(10):
        decay *= decay
    return decay


def find_decay_position(ratio: float, recent_ratio: float, settings: ProtocolSettings) -> int:
    """Return the last position from which short memories and `recent_deficit` fall by these."""
    factor_sum = _bound_logarithm(ratio) * compute_memory(settings)
    position = find_position(settings, factor_sum) if factor_sum else settings.rounds
    step_count = math.ceil(_bound_logarithm(recent_ratio) / RECENT_DISCOUNT)
    return max(0, min(position, settings.rounds - step_count))


def amend_accounts(
    model: ModelProgress, amendment: Amendment, row_count: int, weight_ratios: Mapping[int, float]
) -> ModelProgress:
    """Shares are those of a weight of 1, so a worker's earlier ones change with `weight_ratios`."""
    accounts, index = model.copy_accounts(row_count), amendment.member.index
    if amendment.action == "add" and amendment.predecessor_index is not None:
        accounts[index] = accounts[amendment.predecessor_index]
        accounts["first_round"][index] = accounts["last_round"][index] = 0
    elif amendment.action == "add":
        accounts["initial_deficit"][index] = model.step_count > 0
        _exclude_steps(accounts, index, model)
    for index, ratio in weight_ratios.items():
        for name in ("debt", "debt_error", "deviations"):
            accounts[name][index] *= ratio
        accounts["initial_share"][index] += (1 - ratio) * (
            model.share - accounts["initial_share"][index]
        )
    return replace(model, account_bytes=accounts.tobytes())


def sum_weights(workers: Table, is_selected: Flags) -> float:
    return math.fsum(workers["objective_weight"][is_selected].tolist())


def record_step(
    model: ModelProgress,
    workers: Table,
    participation: Participation,
    round_sum: RoundSum,
    next_round: int,
    settings: ProtocolSettings,
    planned_factors: Mapping[int, float],
) -> ModelProgress:
    """`planned_factors` are the weight factors of the round's plan."""
    accounts, (is_contributing, is_absent, step_counts) = model.copy_accounts(), participation
    rate, factor = round_sum.rate, compute_factor(settings, model.position)
    is_scheduled = model.position == model.max_position
    accounts["cursor"] += step_counts
    accounts["step_count"] += is_contributing
    if np.count_nonzero(accounts["last_round"]) < len(accounts):
        accounts["first_round"][is_contributing & (accounts["last_round"] == 0)] = next_round
    accounts["last_round"][is_contributing] = next_round
    accounts["absent_count"] = (accounts["absent_count"] + 1) * is_absent
    share = rate / round_sum.weight
    _record_plan(accounts, participation, round_sum, planned_factors, settings)
    factors, clip_factors = _record_factors(accounts, round_sum, settings)
    deviations, memory_shares = model.get_deviations()
    decays = np.maximum(1 - factor * model.compute_memory_speeds(), 0)
    if factors or is_absent.any() or deviations.any():
        missed_shares = share * is_absent
        missed_shares[list(factors)] = [share * (1 - value) for value in factors.values()]
        accounts["debt"] += missed_shares
        # A subnormal number is slow, and some libraries make the processor flush it to zero.
        deviations = deviations * decays * (np.abs(deviations) > 1e-9 * memory_shares)
        accounts["deviations"] = deviations + missed_shares[:, None]
    _record_rows(accounts, participation, round_sum, settings)
    memory = compute_memory(settings)
    # The clip varies from step to step, so its average is as long as that of momentum, if it fits.
    discount = factor / max(memory, min(1 / RECENT_DISCOUNT, RECENT_DISCOUNT * settings.rounds))
    # A step with fewer workers gives each of them more.
    mean_share = model.mean_share * (1 - discount) + discount / round_sum.weight
    discount /= round_sum.weight * mean_share
    recent_discount = max(RECENT_DISCOUNT, discount)
    discount_values(accounts["clipped_weight"], discount)
    for name in ("deficit", "initial_deficit"):
        discount_values(accounts[name], model.former_speed * factor / memory)
    discount_values(accounts["recent_deficit"], recent_discount)
    for index, clip_factor in clip_factors.items():
        lost_weight = (1 - clip_factor) * round_sum.clip_multipliers.get(index, 1.0)
        accounts["clipped_weight"][index] += discount * lost_weight
        accounts["clipped_rate"][index] += rate * lost_weight
    following = ModelProgress(
        b"",
        position=model.position + 1,
        max_position=model.max_position + is_scheduled,
        step_count=model.step_count + 1,
        scheduled_rate=model.scheduled_rate + is_scheduled * rate,
        scheduled_factor=model.scheduled_factor + is_scheduled * factor,
        extension_rate=model.extension_rate + (not is_scheduled) * rate,
        share=model.share + share,
        mean_share=mean_share,
        best_indexes=model.best_indexes,
        validation_excess=model.validation_excess,
        former_rate=model.former_rate,
        memory=memory,
        memory_shares=tuple((memory_shares * decays * (memory_shares > 1e-100) + share).tolist()),
    )
    if np.count_nonzero(is_contributing) < len(accounts):
        accounts["initial_deficit"] += (
            model.former_speed * factor / memory * ~workers["is_expected"]
        )
        accounts["missed_count"] += is_absent
        accounts["missed_rate"] += rate * is_absent
        accounts["recent_deficit"] += recent_discount * is_absent
        _exclude_steps(accounts, ~workers["is_expected"], following)
    return replace(following, account_bytes=accounts.tobytes())


def _exclude_steps(accounts: Table, selection: Flags | int, model: ModelProgress) -> None:
    """Measure the absences of the selected workers only against the steps after `model`."""
    accounts["initial_share"][selection] = model.share
    accounts["initial_rate"][selection] = model.scheduled_rate
    accounts["missed_rate"][selection] = model.extension_rate


def _record_rows(
    accounts: Table, participation: Participation, round_sum: RoundSum, settings: ProtocolSettings
) -> None:
    """Compare each contributor with those of the same step, because the settings can change."""
    deficits, (is_contributing, _, step_counts) = accounts["row_deficit"], participation
    if not (round_sum.step_counts or np.count_nonzero(deficits)):
        return
    counts = np.sort(step_counts[is_contributing])
    if not (median_count := (counts[len(counts) // 2] + counts[(len(counts) - 1) // 2]) / 2):
        return
    span = settings.decay_rounds if settings.is_continuous else math.inf
    changes = (1 - step_counts / median_count - deficits) / accounts["step_count"].clip(1, span)
    deficits += changes * is_contributing
    deficits *= np.abs(deficits) > 1e-9


def _record_plan(
    accounts: Table,
    participation: Participation,
    round_sum: RoundSum,
    planned_factors: Mapping[int, float],
    settings: ProtocolSettings,
) -> None:
    """A total has the factor of the plan at the start of its gradient, which can be steps ago."""
    max_delay, factors = (
        settings.max_total_age + settings.tracking.overlap,
        round_sum.weight_factors,
    )
    accounts["planned_count"] -= accounts["planned_count"] > 0
    accounts["planned_count"][list(planned_factors)] = 1 + max_delay
    delayed = [i for i, factor in planned_factors.items() if factors.get(i, 1.0) != factor]
    accounts["delay_count"][delayed] = (accounts["delay_count"][delayed] + 1).clip(max=max_delay)
    accounts["delay_count"] *= participation.is_contributing


def _record_factors(
    accounts: Table, round_sum: RoundSum, settings: ProtocolSettings
) -> tuple[dict[int, float], dict[int, float]]:
    """Return the weight factors that count, and the clip's. A clip removes a surplus first.

    A worker at its limit can never repay, so its debt becomes clipped weight. Otherwise every
    forecast would fail, and the job would extend its schedule again and again. A continuous job has
    no extension, and forgets clipped weight, so it keeps the debt.
    """
    factors, clip_factors = {}, dict(round_sum.clip_factors)
    for index, factor in round_sum.weight_factors.items():
        if factor < 1:
            factors[index] = factor
        elif accounts["planned_count"][index] or accounts["debt"][index] > 0:
            clip_factors[index] = factor * clip_factors.get(index, 1.0)
            surplus = max(0.0, clip_factors[index] - 1)
            lost_surplus = max(0.0, factor - 1 - surplus / _MIN_RETAINED_SURPLUS)
            lost_surplus *= not settings.is_continuous
            accounts["clipped_rate"][index] += round_sum.rate * lost_surplus
            factors[index] = 1 + surplus + lost_surplus
    return factors, {index: value for index, value in clip_factors.items() if value < 1}


def discount_values(values: NDArray[np.float64], discount: NDArray[np.float64] | float) -> None:
    """A subnormal number is slow, and some libraries make the processor flush it to zero."""
    if np.count_nonzero(values):
        values *= (values > 1e-9) * (1 - discount)


def _bound_logarithm(ratio: float) -> float:
    """Return at least the time constants in which `ratio` decays to 1, with portable bits."""
    mantissa, exponent = math.frexp(ratio)
    return 0.7 * (exponent - 1) + 2 * mantissa - 1 if ratio > 1 else 0.0
