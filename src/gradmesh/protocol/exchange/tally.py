"""Who has contributed to a model: each worker's applied weight and data position.

The tally is part of every version, so it always describes the model beside it, whichever leader
or checkpoint that came from.

A model may forget a step at once, or never. So a worker has its weight only if it has missed at
most `WEIGHT_TOLERANCE` of the learning rate in every suffix of the model's steps. The columns
that end in `_rate` are sums of the integer rates of `RateTable`, and decide that condition.
"""

from collections.abc import Collection, Iterable
from enum import IntEnum
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from gradmesh.protocol.membership.roster import create_mask, list_indexes
from gradmesh.protocol.settings import Count

# A worker whose applied weight is further below the largest one is named as missing.
WEIGHT_TOLERANCE = 0.02
# Near convergence, an adaptive optimizer follows the latest rounds however small its rate is.
RECENT_DISCOUNT = 0.1


class Presence(IntEnum):
    """A worker's part in one round."""

    ABSENT = 0
    CONNECTED = 1  # Has a path to the leader, but no total in the sum.
    EMPTY = 2  # Reported that its shard has no rows.
    CONTRIBUTING = 3


CONTRIBUTION_TYPE = np.dtype(
    [
        ("presence", "u1"),
        ("step_count", "<u4"),
        ("round", "<i4"),
        ("loss", "<f4"),
        ("parent", "<u2"),
    ]
)
TALLY_TYPE = np.dtype(
    [
        ("weight", "<f8"),  # The discounted sum of its shares of the rounds.
        ("withheld_weight", "<f8"),  # The part of `weight` that clipping has removed.
        ("step_index", "<i8"),
        ("total_count", "<i8"),  # The different totals that have been applied.
        ("round", "<i4"),  # A committed round that it had synced at its latest contribution.
        ("loss", "<f4"),
        ("validation_loss", "<f4"),
        ("presence", "u1"),
        ("parent", "<u2"),  # The worker that summed its total in the latest round.
        ("is_empty", "?"),
        ("recent_absence", "<f8"),  # The fraction of rounds that it missed, at RECENT_DISCOUNT.
        ("absent_rounds", "<i4"),  # The steps since it last reported.
        ("overtime_seconds", "<f8"),  # What it has spent of its budget.
        ("silent_seconds", "<f4"),  # The time since it last reported, connected or disconnected.
        ("reported_rate", "<i8"),  # Of all steps up to the latest for which it reported.
        ("settled_rate", "<i8"),  # Of all steps up to the latest that left it without a deficit.
        ("present_rate", "<i8"),  # Of its steps since then, less the excess of the others.
        ("expected_rate", "<i8"),  # Of the future steps on which the job relies. Equal in all rows.
    ]
)
# Stored versions can have only the columns before this offset, and their digests cover those.
_RATES_OFFSET = TALLY_TYPE.itemsize - 4 * 8

Tally = NDArray[np.void]


class StepRates(NamedTuple):
    """What one step adds to the rate columns.

    Attributes:
        prior_rate: If set, the columns start anew, after steps whose rates have that sum.
        skips_empty_rows: Whether a worker without rows misses the step, which matters once it has
            some. Stored deltas can be without it, and their digests depend on that.
        excess_rate: What the step adds to the deficit of an absent worker, beyond `rate`.
    """

    rate: Count
    expected_rate: Count
    prior_rate: Count | None = None
    skips_empty_rows: bool = False
    excess_rate: Count = 0


def resize_tally(tally: Tally, row_count: int) -> Tally:
    """Return a copy with zero rows for added workers."""
    return np.frombuffer(bytearray(tally.data).ljust(row_count * tally.itemsize, b"\0"), TALLY_TYPE)


def encode_tally(tally: Tally) -> tuple[bytes, bytes]:
    """Return the other columns and the rate columns. The latter are empty if they are all 0."""
    rows = np.frombuffer(tally.data, np.uint8).reshape(-1, TALLY_TYPE.itemsize)
    rates = rows[:, _RATES_OFFSET:]
    return rows[:, :_RATES_OFFSET].tobytes(), rates.tobytes() if rates.any() else b""


def decode_tally(columns: bytes, rates: bytes) -> Tally:
    """Invert `encode_tally`, or raise ValueError."""
    rows = np.frombuffer(columns, np.uint8).reshape(-1, _RATES_OFFSET)
    rows = np.pad(rows, ((0, 0), (0, TALLY_TYPE.itemsize - _RATES_OFFSET)))
    if rates:
        view = rows[:, _RATES_OFFSET:]
        view[:] = np.frombuffer(rates, np.uint8).reshape(view.shape)
    return np.frombuffer(rows.tobytes(), TALLY_TYPE)


def add_rate(tally: Tally, has_reported: NDArray[np.bool_], rates: StepRates) -> Tally:
    tally = resize_tally(tally, len(has_reported))
    if rates.prior_rate is not None:
        # Only stored deltas have a `prior_rate` above 0, and their digests depend on this rule.
        weights = tally["weight"] / (tally["weight"].max() or 1.0)
        tally["reported_rate"] = rates.prior_rate * (weights > WEIGHT_TOLERANCE)
        tally["settled_rate"] = rates.prior_rate * (weights >= 1 - WEIGHT_TOLERANCE)
        tally["present_rate"] = 0
    total_rate = tally["reported_rate"].max() + rates.rate
    tally["reported_rate"][has_reported] = total_rate
    tally["present_rate"] += np.where(has_reported, rates.rate, -rates.excess_rate)
    tally["expected_rate"] = rates.expected_rate
    suffix_rates = total_rate - tally["settled_rate"]
    is_settled = suffix_rates - tally["present_rate"] <= WEIGHT_TOLERANCE * suffix_rates
    is_settled |= tally["is_empty"]
    tally["settled_rate"][is_settled], tally["present_rate"][is_settled] = total_rate, 0
    for name in ("reported_rate", "settled_rate") if rates.skips_empty_rows else ():
        tally[name][tally["is_empty"]] = 0
    return tally


def add_contributions(
    tally: Tally, contributions: NDArray[np.void], discount: float, clip_factors: bytes = b""
) -> Tally:
    tally, presence = resize_tally(tally, len(contributions)), contributions["presence"]
    is_contributing = presence == Presence.CONTRIBUTING.value
    has_reported = presence >= Presence.EMPTY.value
    share = discount / max(1, int(np.count_nonzero(is_contributing)))
    tally["weight"] = tally["weight"] * (1 - discount) + is_contributing * share
    tally["withheld_weight"] *= 1 - discount
    if clip_factors:
        factors = np.frombuffer(clip_factors, "<f4").astype(float)
        tally["withheld_weight"] += is_contributing * (1 - factors) * share
    tally["step_index"] += contributions["step_count"]
    tally["total_count"] += contributions["step_count"] > 0
    tally["silent_seconds"] *= ~has_reported & (presence == tally["presence"])
    tally["presence"], tally["parent"] = presence, contributions["parent"]
    np.copyto(tally["round"], contributions["round"], where=has_reported)
    np.copyto(tally["loss"], contributions["loss"], where=has_reported)
    np.copyto(tally["is_empty"], ~is_contributing, where=has_reported)
    tally["absent_rounds"] = (tally["absent_rounds"] + 1) * ~(has_reported | tally["is_empty"])
    recent_discount = max(RECENT_DISCOUNT, discount)
    absence = tally["recent_absence"] * (1 - recent_discount) + ~has_reported * recent_discount
    # A subnormal number is slow, and some libraries make the processor flush it to zero.
    tally["recent_absence"] = np.where(tally["is_empty"] | (absence < 1e-9), 0, absence)
    return tally


def find_past_contributors(tally: Tally) -> NDArray[np.bool_]:
    """Select the workers that have had rows, also before a rollback."""
    has_totals: NDArray[np.bool_] = tally["total_count"] > 0
    return has_totals & ~tally["is_empty"].astype(np.bool_)


def mark_empty_workers(tally: Tally, empty_mask: int) -> Tally:
    """Excuse the absence of those in `empty_mask`, unless their shards have since gained rows."""
    tally = resize_tally(tally, empty_mask.bit_length())
    has_contributed = find_past_contributors(tally)
    indexes = [index for index in list_indexes(empty_mask) if not has_contributed[index]]
    tally["is_empty"][indexes] = True
    tally["absent_rounds"][indexes] = tally["recent_absence"][indexes] = 0
    return tally


def clear_empty_flags(tally: Tally, nonempty_mask: int) -> Tally:
    tally = tally.copy()
    tally["is_empty"][[i for i in list_indexes(nonempty_mask) if i < len(tally)]] = False
    return tally


def add_times(tally: Tally, seconds: float, overtime_seconds: float, late_mask: int) -> Tally:
    tally = resize_tally(tally, late_mask.bit_length())
    tally["silent_seconds"] += seconds
    tally["overtime_seconds"][list_indexes(late_mask)] += overtime_seconds
    return tally


def restore_weights(tally: Tally, earlier_tally: Tally) -> Tally:
    """Return an earlier version's weights and absences, with the current data positions."""
    tally, earlier_tally = tally.copy(), resize_tally(earlier_tally, len(tally))
    names = ["weight", "withheld_weight", "recent_absence"]
    names += ["reported_rate", "settled_rate", "present_rate", "expected_rate"]
    tally[names] = earlier_tally[names]
    return tally


def restore_tally(tally: Tally, best_tally: Tally) -> Tally:
    """Return the tally of a job that selects its best version."""
    tally, best_tally = restore_weights(tally, best_tally), resize_tally(best_tally, len(tally))
    # Selecting a version without a worker's loss favors the others, as a step without it does.
    was_omitted = np.isnan(best_tally["validation_loss"]) & ~np.isnan(tally["validation_loss"])
    tally["recent_absence"] = np.maximum(tally["recent_absence"], RECENT_DISCOUNT * was_omitted)
    return tally


def retain_absences(tally: Tally, discarded_tally: Tally, mask: int) -> Tally:
    """Give each member in `mask` the greater of its errors in the two tallies."""
    tally, indexes = tally.copy(), list_indexes(mask)
    errors = np.maximum(*(compute_rate_errors(t, indexes) for t in (tally, discarded_tally)))
    tally["settled_rate"][indexes] = 0
    tally["present_rate"][indexes] = (1 - errors[indexes]) * tally["reported_rate"].max()
    absences = np.maximum(tally["recent_absence"], discarded_tally["recent_absence"])
    tally["recent_absence"][indexes] = absences[indexes]
    return tally


def reset_absent_rounds(tally: Tally, reported_mask: int) -> Tally:
    tally = resize_tally(tally, reported_mask.bit_length())
    indexes = list_indexes(reported_mask)
    tally["absent_rounds"][indexes] = tally["silent_seconds"][indexes] = 0
    return tally


def restore_step_indexes(tally: Tally, earlier_tally: Tally) -> Tally:
    tally = tally.copy()
    tally["step_index"] = resize_tally(earlier_tally, len(tally))["step_index"]
    return tally


def get_presence_mask(tally: Tally, *kinds: Presence) -> int:
    return create_mask(i for i, kind in enumerate(tally["presence"].tolist()) if kind in kinds)


def get_listed_mask(tally: Tally) -> int:
    """Return the workers that reported for the latest step."""
    return get_presence_mask(tally, Presence.EMPTY, Presence.CONTRIBUTING)


def compute_applied_weights(tally: Tally, member_indexes: Iterable[int]) -> dict[int, float]:
    """Return the weight of each member with rows, as a fraction of what the objective gives it.

    Weights are relative to the largest, so those within a tolerance of 1 are also within that
    tolerance of each other.
    """
    indexes = sorted(member_indexes)
    tally = resize_tally(tally, indexes[-1] + 1)
    rows = tally[indexes]
    weights = np.minimum(rows["weight"] / (rows["weight"].max() or 1.0), 1 - rows["recent_absence"])
    # Those averages forget a worker's absence after its return, but the model may not.
    errors = compute_rate_errors(tally, indexes)[indexes] * (rows["absent_rounds"] == 0)
    weights = np.minimum(weights, 1 - errors)
    columns = zip(indexes, weights.tolist(), rows["is_empty"].tolist(), strict=True)
    return {index: weight for index, weight, is_empty in columns if not is_empty}


def sum_wrong_rates(
    tally: Tally, member_indexes: Collection[int]
) -> tuple[NDArray[np.int64], NDArray[np.int64]]:
    """Return the rate of each row's wrong steps, and that of the suffix that contains them.

    A step is wrong for a member that it lacks, and for a removed worker that it or an earlier step
    includes: an adaptive optimizer learns a private key in a few steps, and may never forget it.
    """
    is_member = np.zeros(len(tally), bool)
    is_member[list(member_indexes)] = True
    suffix_rates = tally["reported_rate"].max() - tally["settled_rate"] * is_member
    wrong_rates = np.where(
        is_member, suffix_rates - tally["present_rate"], suffix_rates * (tally["reported_rate"] > 0)
    )
    return wrong_rates * ~tally["is_empty"], suffix_rates


def compute_rate_errors(tally: Tally, member_indexes: Collection[int]) -> NDArray[np.float64]:
    """Return the fraction of wrong steps that each row will have after the expected steps."""
    wrong_rates, suffix_rates = sum_wrong_rates(tally, member_indexes)
    suffix_rates[list(member_indexes)] += tally["expected_rate"].max()
    errors: NDArray[np.float64] = (wrong_rates / suffix_rates.clip(1)).clip(max=1.0)
    return errors


def compute_weight_errors(tally: Tally, member_indexes: Collection[int]) -> NDArray[np.float64]:
    """Return each row's error in the long term, and recently. A removed worker must weigh 0."""
    tally = resize_tally(tally, max(member_indexes) + 1)
    is_member = np.isin(np.arange(len(tally)), list(member_indexes))
    weights = tally["weight"] / (tally["weight"][is_member].max() or 1.0)
    errors = np.abs(np.stack([weights, 1 - tally["recent_absence"]]) - is_member)
    # A rollback to the initial model also resets the `recent_absence` of a removed worker.
    return np.where(tally["is_empty"] | ~(is_member | (weights > 0)), 0, errors)


def find_missing_workers(tally: Tally, member_indexes: Collection[int]) -> tuple[int, ...]:
    """Return the workers whose weight may be outside the tolerance."""
    tally = resize_tally(tally, max(member_indexes) + 1)
    errors = compute_weight_errors(tally, member_indexes).max(axis=0)
    errors = np.maximum(errors, compute_rate_errors(tally, member_indexes))
    return tuple(np.flatnonzero(errors > WEIGHT_TOLERANCE).tolist())
