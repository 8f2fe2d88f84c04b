"""Version 4 of `progress.accounts`."""

import math

import numpy as np
from msgspec import Struct
from msgspec.structs import replace
from numpy.typing import NDArray

from gradmesh.protocol.consensus.members import Amendment
from gradmesh.protocol.progress.schedule import compute_factor, find_position
from gradmesh.protocol.progress.tables import Flags, Table, copy_table
from gradmesh.protocol.progress.version4.participation import Participation
from gradmesh.protocol.wire.entries import RoundSum
from gradmesh.protocol.wire.settings import ProtocolSettings
from gradmesh.protocol.wire.status import LIMITED_WEIGHT

WEIGHT_TOLERANCE = 1 - LIMITED_WEIGHT
TARGET_TOLERANCE = WEIGHT_TOLERANCE / 2
RECENT_DISCOUNT = 0.1
OUTAGE_FRACTION = 0.1
MAX_MISSED_FRACTION = 0.5
_UNPROTECTED_ERROR = 1 / 4
_MEMORY_FRACTION = 0.01

ACCOUNT_TYPE = np.dtype(
    [
        ("cursor", "<i8"),
        ("step_count", "<i8"),
        ("first_round", "<i8"),
        ("last_round", "<i8"),
        ("absent_count", "<i8"),
        ("debt", "<f8"),
        ("missed_count", "<i8"),
        ("missed_rate", "<f8"),
        ("deficit", "<f8"),
        ("unprotected_deficit", "<f8"),
        ("recent_deficit", "<f8"),
        ("initial_deficit", "<f8"),
        ("average_deficit", "<f8"),
        ("present_seconds", "<f8"),
        ("clipped_weight", "<f8"),
        ("clipped_rate", "<f8"),
        ("validation_loss", "<f8"),
        ("reference_loss", "<f8"),
        ("is_compared", "?"),
    ]
)


class ModelProgress(Struct, frozen=True, array_like=True):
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

    @property
    def accounts(self) -> Table:
        return np.frombuffer(self.account_bytes, ACCOUNT_TYPE)

    @property
    def peak_rate(self) -> float:
        return self.scheduled_rate / self.scheduled_factor if self.scheduled_rate else 1.0

    def find_debtors(self) -> Flags:
        is_debtor: Flags = self.accounts["debt"] > WEIGHT_TOLERANCE * self.share
        return is_debtor

    def copy_accounts(self, row_count: int = 0) -> Table:
        return copy_table(self.account_bytes, ACCOUNT_TYPE, row_count)


def _compute_memory(settings: ProtocolSettings) -> float:
    return max(2, _MEMORY_FRACTION * settings.horizon_rounds)


def find_decay_position(ratio: float, recent_ratio: float, settings: ProtocolSettings) -> int:
    factor_sum = _bound_logarithm(ratio) * _compute_memory(settings)
    position = find_position(settings, factor_sum) if factor_sum else settings.rounds
    step_count = math.ceil(_bound_logarithm(recent_ratio) / RECENT_DISCOUNT)
    return max(0, min(position, settings.rounds - step_count))


def amend_accounts(model: ModelProgress, amendment: Amendment, row_count: int) -> ModelProgress:
    accounts, index = model.copy_accounts(row_count), amendment.member.index
    if amendment.action == "add" and amendment.predecessor_index is not None:
        accounts[index] = accounts[amendment.predecessor_index]
        accounts["first_round"][index] = accounts["last_round"][index] = 0
    elif amendment.action == "add":
        accounts["initial_deficit"][index] = model.step_count > 0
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
    *,
    is_strict: bool,
    ignores_late_returns: bool,
) -> ModelProgress:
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
    clip_factors = _repay_debts(accounts, round_sum, share)
    memory = _compute_memory(settings)
    discount = factor / max(memory, min(1 / RECENT_DISCOUNT, RECENT_DISCOUNT * settings.rounds))
    mean_share = model.mean_share * (1 - discount) + discount / round_sum.weight
    discount /= round_sum.weight * mean_share
    recent_discount = max(RECENT_DISCOUNT, discount)
    _discount_values(accounts["clipped_weight"], discount)
    for name in ("deficit", "unprotected_deficit", "initial_deficit"):
        _discount_values(accounts[name], factor / memory)
    _discount_values(accounts["recent_deficit"], recent_discount)
    for index, clip_factor in clip_factors.items():
        accounts["clipped_weight"][index] += discount * (1 - clip_factor)
        accounts["clipped_rate"][index] += rate * (1 - clip_factor)
    if np.count_nonzero(is_contributing) < len(accounts):
        absent_weight = sum_weights(workers, is_absent & workers["is_member"])
        fraction = absent_weight / (absent_weight + sum_weights(workers, is_contributing) or 1.0)
        min_error = (not settings.has_row_owners) * _UNPROTECTED_ERROR
        error = min(1.0, max(min_error, 2 * fraction * fraction)) * (fraction > OUTAGE_FRACTION)
        accounts["initial_deficit"] += factor / memory * ~workers["is_expected"]
        accounts["debt"] += share * is_absent
        accounts["missed_count"] += is_absent
        accounts["missed_rate"] += rate * is_absent
        accounts["deficit"] += factor / memory * (1.0 if is_strict else error) * is_absent
        accounts["unprotected_deficit"] += factor / memory * min_error * is_absent
        recent_error = error if ignores_late_returns else 1.0
        accounts["recent_deficit"] += recent_discount * recent_error * is_absent
    return ModelProgress(
        accounts.tobytes(),
        position=model.position + 1,
        max_position=model.max_position + is_scheduled,
        step_count=model.step_count + 1,
        scheduled_rate=model.scheduled_rate + is_scheduled * rate,
        scheduled_factor=model.scheduled_factor + is_scheduled * factor,
        extension_rate=model.extension_rate + (not is_scheduled) * rate,
        share=model.share + share,
        mean_share=mean_share,
        best_indexes=model.best_indexes,
    )


def _repay_debts(accounts: Table, round_sum: RoundSum, share: float) -> dict[int, float]:
    clip_factors, debts = dict(round_sum.clip_factors), accounts["debt"]
    for index, weight_factor in round_sum.weight_factors.items():
        if debts[index]:
            factor = weight_factor * clip_factors.pop(index, 1.0)
            debts[index] = max(0, debts[index] - share * max(0, factor - 1))
            if factor < 1:
                clip_factors[index] = factor
    return clip_factors


def _discount_values(values: NDArray[np.float64], discount: float) -> None:
    if np.count_nonzero(values):
        values *= (values > 1e-9) * (1 - discount)


def _bound_logarithm(ratio: float) -> float:
    mantissa, exponent = math.frexp(ratio)
    return 0.7 * (exponent - 1) + 2 * mantissa - 1 if ratio > 1 else 0.0
