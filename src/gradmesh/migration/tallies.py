"""The tally of releases 0.4.0 and 0.5.0: what each worker has contributed to a model.

A version's digest covers its tally, so every operation must give the bits of those releases.
The columns that end in `_rate` are sums of learning rates. Release 0.4.0 left them 0.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

TALLY_TYPE = np.dtype(
    [
        ("weight", "<f8"),  # The discounted sum of its shares of the rounds.
        ("withheld_weight", "<f8"),  # The part of `weight` that clipping has removed.
        ("step_index", "<i8"),
        ("total_count", "<i8"),  # The different totals that have been applied.
        ("round", "<i4"),
        ("loss", "<f4"),
        ("validation_loss", "<f4"),
        ("presence", "u1"),
        ("parent", "<u2"),
        ("is_empty", "?"),
        ("recent_absence", "<f8"),
        ("absent_rounds", "<i4"),  # The steps since it last reported.
        ("overtime_seconds", "<f8"),
        ("silent_seconds", "<f4"),
        ("reported_rate", "<i8"),  # Of all steps up to the latest for which it reported.
        ("settled_rate", "<i8"),  # Of all steps up to the latest that left it without a deficit.
        ("present_rate", "<i8"),  # Of its steps since then.
        ("expected_rate", "<i8"),
    ]
)
_CONTRIBUTION_TYPE = np.dtype(
    [
        ("presence", "u1"),
        ("step_count", "<u4"),
        ("round", "<i4"),
        ("loss", "<f4"),
        ("parent", "<u2"),
    ]
)
_RATE_COLUMNS = ["reported_rate", "settled_rate", "present_rate", "expected_rate"]
_RATES_OFFSET = TALLY_TYPE.itemsize - 8 * len(_RATE_COLUMNS)
EMPTY, _CONTRIBUTING = 2, 3
_WEIGHT_TOLERANCE = 0.02
_RECENT_DISCOUNT = 0.1

Tally = NDArray[np.void]


class StepRates(NamedTuple):
    rate: int
    expected_rate: int
    prior_rate: int | None = None
    skips_empty_rows: bool = False
    excess_rate: int = 0


def decode_tally(columns: bytes, rates: bytes) -> Tally:
    rows = np.frombuffer(columns, np.uint8).reshape(-1, _RATES_OFFSET)
    rows = np.pad(rows, ((0, 0), (0, TALLY_TYPE.itemsize - _RATES_OFFSET)))
    if rates:
        view = rows[:, _RATES_OFFSET:]
        view[:] = np.frombuffer(rates, np.uint8).reshape(view.shape)
    return np.frombuffer(bytearray(rows.tobytes()), TALLY_TYPE)


def encode_tally(tally: Tally) -> tuple[bytes, bytes]:
    rows = np.frombuffer(tally.data, np.uint8).reshape(-1, TALLY_TYPE.itemsize)
    rates = rows[:, _RATES_OFFSET:]
    return rows[:, :_RATES_OFFSET].tobytes(), rates.tobytes() if rates.any() else b""


def copy_tally(tally: Tally, min_row_count: int) -> Tally:
    data = bytearray(tally.data).ljust(min_row_count * tally.itemsize, b"\0")
    return np.frombuffer(data, TALLY_TYPE)


def restore_weights(tally: Tally, earlier_tally: Tally) -> None:
    names = ["weight", "withheld_weight", "recent_absence", *_RATE_COLUMNS]
    tally[names] = copy_tally(earlier_tally, len(tally))[names]


def restore_best_tally(tally: Tally, best_tally: Tally, missing_indexes: list[int]) -> None:
    discarded, best_tally = tally.copy(), copy_tally(best_tally, len(tally))
    restore_weights(tally, best_tally)
    was_omitted = np.isnan(best_tally["validation_loss"]) & ~np.isnan(tally["validation_loss"])
    tally["recent_absence"] = np.maximum(tally["recent_absence"], _RECENT_DISCOUNT * was_omitted)
    errors = np.maximum(compute_rate_errors(tally), compute_rate_errors(discarded))[missing_indexes]
    tally["settled_rate"][missing_indexes] = 0
    tally["present_rate"][missing_indexes] = (1 - errors) * tally["reported_rate"].max()
    absences = np.maximum(tally["recent_absence"], discarded["recent_absence"])
    tally["recent_absence"][missing_indexes] = absences[missing_indexes]


def sum_missed_rates(tally: Tally) -> NDArray[np.int64]:
    rates = tally["reported_rate"].max() - tally["settled_rate"] - tally["present_rate"]
    return np.where(tally["is_empty"], 0, rates)


def compute_rate_errors(tally: Tally) -> NDArray[np.float64]:
    """Return the part of its unsettled and of the expected steps that each member has missed."""
    rates = tally["reported_rate"].max() - tally["settled_rate"] + tally["expected_rate"].max()
    errors: NDArray[np.float64] = (sum_missed_rates(tally) / rates.clip(1)).clip(max=1.0)
    return errors


def add_contributions(tally: Tally, encoded: bytes, discount: float, clip_factors: bytes) -> Tally:
    rows = np.frombuffer(encoded, _CONTRIBUTION_TYPE)
    tally, presence = copy_tally(tally, len(rows)), rows["presence"]
    is_contributing, has_reported = presence == _CONTRIBUTING, presence >= EMPTY
    share = discount / max(1, int(np.count_nonzero(is_contributing)))
    tally["weight"] = tally["weight"] * (1 - discount) + is_contributing * share
    tally["withheld_weight"] *= 1 - discount
    if clip_factors:
        factors = np.frombuffer(clip_factors, "<f4").astype(float)
        tally["withheld_weight"] += is_contributing * (1 - factors) * share
    tally["step_index"] += rows["step_count"]
    tally["total_count"] += rows["step_count"] > 0
    tally["silent_seconds"] *= ~has_reported & (presence == tally["presence"])
    tally["presence"], tally["parent"] = presence, rows["parent"]
    np.copyto(tally["round"], rows["round"], where=has_reported)
    np.copyto(tally["loss"], rows["loss"], where=has_reported)
    np.copyto(tally["is_empty"], ~is_contributing, where=has_reported)
    tally["absent_rounds"] = (tally["absent_rounds"] + 1) * ~(has_reported | tally["is_empty"])
    recent_discount = max(_RECENT_DISCOUNT, discount)
    absence = tally["recent_absence"] * (1 - recent_discount) + ~has_reported * recent_discount
    tally["recent_absence"] = np.where(tally["is_empty"] | (absence < 1e-9), 0, absence)
    return tally


def mark_empty_workers(tally: Tally, indexes: list[int]) -> None:
    indexes = [i for i in indexes if tally["is_empty"][i] or not tally["total_count"][i]]
    tally["is_empty"][indexes] = True
    tally["absent_rounds"][indexes] = tally["recent_absence"][indexes] = 0


def add_rates(tally: Tally, rates: StepRates) -> None:
    if rates.prior_rate is not None:
        weights = tally["weight"] / (tally["weight"].max() or 1.0)
        tally["reported_rate"] = rates.prior_rate * (weights > _WEIGHT_TOLERANCE)
        tally["settled_rate"] = rates.prior_rate * (weights >= 1 - _WEIGHT_TOLERANCE)
        tally["present_rate"] = 0
    has_reported, total_rate = tally["presence"] >= EMPTY, tally["reported_rate"].max() + rates.rate
    tally["reported_rate"][has_reported] = total_rate
    tally["present_rate"] += np.where(has_reported, rates.rate, -rates.excess_rate)
    tally["expected_rate"] = rates.expected_rate
    suffix_rates = total_rate - tally["settled_rate"]
    is_settled = suffix_rates - tally["present_rate"] <= _WEIGHT_TOLERANCE * suffix_rates
    is_settled |= tally["is_empty"]
    tally["settled_rate"][is_settled], tally["present_rate"][is_settled] = total_rate, 0
    for name in ("reported_rate", "settled_rate") if rates.skips_empty_rows else ():
        tally[name][tally["is_empty"]] = 0
