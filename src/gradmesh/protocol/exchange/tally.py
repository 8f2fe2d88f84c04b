"""Who has contributed to a model: each worker's applied weight and data position.

The tally is part of every version, so it always describes the model beside it, whichever leader
or checkpoint that came from.
"""

from collections.abc import Collection, Iterable
from enum import IntEnum

import numpy as np
from numpy.typing import NDArray

from gradmesh.protocol.membership.roster import create_mask

# A worker whose applied weight is further below the largest one is named as missing.
WEIGHT_TOLERANCE = 0.02
# Near convergence, an adaptive optimizer takes full-sized steps after one round without a worker,
# or without its state. It needs this long to converge again, and longer after a longer absence.
RECOVERY_ROUNDS = 16
_MAX_RECOVERY_ROUNDS = 64


class Presence(IntEnum):
    """A worker's part in one round."""

    ABSENT = 0
    CONNECTED = 1  # Has a path to the leader, but no total in the sum.
    EMPTY = 2  # Reported that its shard has no rows.
    CONTRIBUTING = 3


CONTRIBUTION_TYPE = np.dtype(
    [("presence", "u1"), ("step_count", "<u4"), ("round", "<i4"), ("loss", "<f4")]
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
        ("is_empty", "?"),
        ("recovery_rounds", "i1"),  # The rounds until the model has recovered from its absence.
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
        tally["withheld_weight"] += (1 - np.frombuffer(clip_factors, "<f4").astype(float)) * share
    tally["step_index"] += contributions["step_count"]
    tally["total_count"] += contributions["step_count"] > 0
    tally["presence"] = presence
    np.copyto(tally["round"], contributions["round"], where=has_reported)
    np.copyto(tally["loss"], contributions["loss"], where=has_reported)
    np.copyto(tally["is_empty"], ~is_contributing, where=has_reported)
    rounds = tally["recovery_rounds"]
    extended = np.minimum(np.maximum(rounds + 2, RECOVERY_ROUNDS), _MAX_RECOVERY_ROUNDS)
    is_complete = is_contributing | tally["is_empty"]
    tally["recovery_rounds"] = np.where(is_complete, np.maximum(rounds - 1, 0), extended)
    return tally


def restore_tally(tally: Tally, best_tally: Tally) -> Tally:
    """Return the best version's weights and absences, with the current data positions."""
    tally, best_tally = tally.copy(), resize_tally(best_tally, len(tally))
    # Selecting a version without a worker's loss favors the others, as a step without it does.
    was_omitted = np.isnan(best_tally["validation_loss"]) & ~np.isnan(tally["validation_loss"])
    recovery_rounds = np.maximum(best_tally["recovery_rounds"], RECOVERY_ROUNDS * was_omitted)
    tally["weight"], tally["recovery_rounds"] = best_tally["weight"], recovery_rounds
    tally["withheld_weight"] = best_tally["withheld_weight"]
    return tally


def get_presence_mask(tally: Tally, *kinds: Presence) -> int:
    return create_mask(i for i, kind in enumerate(tally["presence"].tolist()) if kind in kinds)


def compute_applied_weights(tally: Tally, member_indexes: Iterable[int]) -> dict[int, float]:
    """Return the weight of each member with rows, as a fraction of what the objective gives it.

    Weights are relative to the largest, so those within a tolerance of 1 are also within that
    tolerance of each other.
    """
    indexes = sorted(member_indexes)
    rows = resize_tally(tally, indexes[-1] + 1)[indexes]
    weights = rows["weight"] / (rows["weight"].max() or 1.0)
    columns = zip(indexes, weights.tolist(), rows["is_empty"].tolist(), strict=True)
    return {index: weight for index, weight, is_empty in columns if not is_empty}


def count_recovery_rounds(tally: Tally, indexes: list[int]) -> int:
    return int(resize_tally(tally, max(indexes) + 1)["recovery_rounds"][indexes].max())


def compute_former_weights(tally: Tally, member_indexes: Collection[int]) -> dict[int, float]:
    """Return the weight that each removed worker still has, as a fraction of the largest."""
    weights = tally["weight"] / (tally["weight"].max(initial=0) or 1.0)
    return {i: float(weights[i]) for i in sorted(set(range(len(tally))).difference(member_indexes))}


def find_missing_workers(tally: Tally, member_indexes: Collection[int]) -> tuple[int, ...]:
    """Return the workers whose weight may be outside the tolerance. A removed one's must be 0."""
    rows = resize_tally(tally, max(member_indexes) + 1)
    missing = {index for index in member_indexes if rows["recovery_rounds"][index]}
    errors = {i: 1 - weight for i, weight in compute_applied_weights(tally, member_indexes).items()}
    errors |= compute_former_weights(tally, member_indexes)
    missing.update(index for index, error in errors.items() if error > WEIGHT_TOLERANCE)
    return tuple(sorted(missing))
