"""Who has contributed to a model: each worker's applied weight and data position.

The tally is part of every version, so it always describes the model beside it, whichever leader
or checkpoint that came from.
"""

from collections.abc import Collection, Iterable
from enum import IntEnum

import numpy as np
from numpy.typing import NDArray

from gradmesh.protocol.membership.roster import create_mask, list_indexes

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
    ]
)

Tally = NDArray[np.void]


def resize_tally(tally: Tally, row_count: int) -> Tally:
    """Return a copy with zero rows for added workers."""
    return np.frombuffer(bytearray(tally.data).ljust(row_count * tally.itemsize, b"\0"), TALLY_TYPE)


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


def add_times(tally: Tally, seconds: float, overtime_seconds: float, late_mask: int) -> Tally:
    tally = resize_tally(tally, late_mask.bit_length())
    tally["silent_seconds"] += seconds
    tally["overtime_seconds"][list_indexes(late_mask)] += overtime_seconds
    return tally


def restore_tally(tally: Tally, best_tally: Tally) -> Tally:
    """Return the best version's weights and absences, with the current data positions."""
    tally, best_tally = tally.copy(), resize_tally(best_tally, len(tally))
    # Selecting a version without a worker's loss favors the others, as a step without it does.
    was_omitted = np.isnan(best_tally["validation_loss"]) & ~np.isnan(tally["validation_loss"])
    tally["recent_absence"] = np.maximum(
        best_tally["recent_absence"], RECENT_DISCOUNT * was_omitted
    )
    tally["weight"] = best_tally["weight"]
    tally["withheld_weight"] = best_tally["withheld_weight"]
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
    rows = resize_tally(tally, indexes[-1] + 1)[indexes]
    weights = np.minimum(rows["weight"] / (rows["weight"].max() or 1.0), 1 - rows["recent_absence"])
    columns = zip(indexes, weights.tolist(), rows["is_empty"].tolist(), strict=True)
    return {index: weight for index, weight, is_empty in columns if not is_empty}


def compute_weight_errors(tally: Tally, member_indexes: Collection[int]) -> NDArray[np.float64]:
    """Return each row's error in the long term, and recently. A removed worker must weigh 0."""
    tally = resize_tally(tally, max(member_indexes) + 1)
    is_member = np.isin(np.arange(len(tally)), list(member_indexes))
    weights = tally["weight"] / (tally["weight"][is_member].max() or 1.0)
    errors = np.abs(np.stack([weights, 1 - tally["recent_absence"]]) - is_member)
    return np.where(tally["is_empty"], 0, errors)


def find_missing_workers(tally: Tally, member_indexes: Collection[int]) -> tuple[int, ...]:
    """Return the workers whose weight may be outside the tolerance."""
    errors = compute_weight_errors(tally, member_indexes).max(axis=0)
    return tuple(np.flatnonzero(errors > WEIGHT_TOLERANCE).tolist())
