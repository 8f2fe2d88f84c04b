"""The weights that users see."""

import math
from collections.abc import Mapping
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from gradmesh.protocol.consensus.members import Membership
from gradmesh.protocol.progress.accounts import (
    RECENT_DISCOUNT,
    WEIGHT_TOLERANCE,
    ModelProgress,
    amend_accounts,
)
from gradmesh.protocol.progress.ledger import Ledger
from gradmesh.protocol.progress.needs import (
    Forecast,
    compute_debt_fractions,
    compute_shortfalls,
    has_all_members,
)
from gradmesh.protocol.progress.participation import (
    WORKER_TYPE,
    amend_workers,
    compute_weight_ratios,
)
from gradmesh.protocol.progress.tables import Flags, Table, copy_table
from gradmesh.protocol.wire.status import LIMITED_WEIGHT, MemberStatus

# A worker that reads less than this part of the typical worker's rows is named.
_MIN_ROW_FRACTION = 1 / 8
# A model without a fraud hotspot moves up to this many times as far as a linear estimate says.
_AVERAGE_DEFICIT_FACTOR = 4


class WeightSummary(NamedTuple):
    """Every member whose applied weight is below `LIMITED_WEIGHT` is missing, clipped, or both.

    Attributes:
        applied_weights: Those of the members with rows, as a fraction of the objective's.
        missing_workers: Those whose weight is too low through absence or slowness.
        clipped_workers: The fraction of its weight that each clipped member has retained.
        removed_workers: The last round of each former member whose training is in the model.
        has_unverified_weights: As in `Ledger`.
        added_workers: The first round of each member that was added, or gained its first rows,
            after the model's first step. Its applied weight counts from there.
    """

    applied_weights: dict[int, float]
    missing_workers: tuple[int, ...] = ()
    clipped_workers: Mapping[int, float] = {}
    removed_workers: Mapping[int, int] = {}
    has_unverified_weights: bool = False
    added_workers: Mapping[int, int] = {}


def summarize_weights(ledger: Ledger, membership: Membership) -> WeightSummary:
    """Cover the amendments of `membership` that the log lacks too."""
    model, workers = _apply_later_amendments(ledger, membership)
    accounts = model.accounts
    indexes = np.flatnonzero(workers["is_member"] & ~workers["is_empty"]).tolist()
    is_added = accounts["step_count"] + accounts["missed_count"] < model.step_count
    was_absent = (accounts["absent_count"] > 0) | (accounts["recent_deficit"] > WEIGHT_TOLERANCE)
    is_complete = has_all_members(workers, was_absent)
    # A repayment ends in time, unless the job ends early.
    shortfalls = compute_shortfalls(
        model,
        Forecast(),
        is_strict=ledger.is_strict,
        is_complete=is_complete,
        is_final=ledger.has_result,
    )
    # An absent worker is named anyway, and the faster average estimates its weight better.
    shortfalls = shortfalls._replace(slow=shortfalls.slow * (accounts["absent_count"] == 0))
    unclipped = np.minimum(1 - shortfalls.largest, _compute_other_limits(model, is_added))
    if not ledger.has_result:
        averaged = (1 - accounts["average_deficit"]) ** _AVERAGE_DEFICIT_FACTOR
        unclipped = np.minimum(unclipped, averaged)
    unclipped = unclipped.clip(0, 1)
    retained = (1 - accounts["clipped_weight"]).clip(0, 1)
    # A model that has not converged still lacks what an ended clip has removed.
    retained = retained.clip(
        max=1 - (accounts["clipped_rate"] / (model.scheduled_rate or 1)).clip(max=1)
    )
    weights = {index: float(unclipped[index] * retained[index]) for index in indexes}
    missing = tuple(index for index in indexes if unclipped[index] < LIMITED_WEIGHT)
    # A short absence and a slight clip can exceed the tolerance only together.
    fractions = weights | {index: float(retained[index]) for index in missing}
    clipped = {index: value for index, value in fractions.items() if value < LIMITED_WEIGHT}
    last_rounds = (accounts["last_round"] * ~workers["is_member"]).tolist()
    removed = {index: last_round for index, last_round in enumerate(last_rounds) if last_round}
    first_rounds = (accounts["first_round"] * (is_added & workers["is_member"])).tolist()
    added = {index: first_round for index, first_round in enumerate(first_rounds) if first_round}
    return WeightSummary(weights, missing, clipped, removed, ledger.has_unverified_weights, added)


def list_member_statuses(ledger: Ledger, membership: Membership) -> list[MemberStatus]:
    """The caller replaces `state`, which the log does not have."""
    model, workers = _apply_later_amendments(ledger, membership)
    summary = summarize_weights(ledger, membership)
    debts = compute_debt_fractions(model, Forecast()).clip(0).tolist()
    rows = workers[["voted_round", "loss", "total_count", "rejected_file_count"]].tolist()
    first_rounds, statuses = model.accounts["first_round"].tolist(), []
    for index, member in sorted(membership.members.items()):
        round_number, loss, total_count, rejected_file_count = rows[index]
        statuses.append(
            MemberStatus(
                index=index,
                site=member.site,
                round=round_number,
                state="training",
                loss=loss if math.isfinite(loss) else 0.0,
                effective_weight=summary.clipped_workers.get(index, 1.0),
                commit_index=total_count,
                applied_weight=summary.applied_weights.get(index),
                debt=debts[index],
                rejected_file_count=rejected_file_count,
                first_round=first_rounds[index],
            )
        )
    return statuses


def _compute_other_limits(model: ModelProgress, is_added: Flags) -> NDArray[np.float64]:
    """Return the limits on each weight that no repair serves: its start, absence and slowness."""
    accounts = model.accounts
    # With momentum, a model oscillates after a change of members, and settles half as fast.
    decay = math.sqrt(1 - RECENT_DISCOUNT)
    limits = [
        1 - accounts["initial_deficit"],
        1 - is_added * (decay ** accounts["step_count"] - decay**model.step_count),
        (1 - RECENT_DISCOUNT) ** accounts["absent_count"],
        # A slow worker keeps its weight in each sum, but the model lacks the rows that it skips.
        (1 - accounts["row_deficit"]) / _MIN_ROW_FRACTION,
    ]
    weights: NDArray[np.float64] = np.min(limits, axis=0)
    return weights


def _apply_later_amendments(ledger: Ledger, membership: Membership) -> tuple[ModelProgress, Table]:
    model = ledger.model
    workers = copy_table(ledger.worker_bytes, WORKER_TYPE, membership.index_count)
    for amendment in membership.amendments[ledger.membership_version :]:
        ratios = compute_weight_ratios(workers, amendment, membership)
        amend_workers(workers, amendment, membership)
        model = amend_accounts(model, amendment, len(workers), ratios)
    return model, workers
