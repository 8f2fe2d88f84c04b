"""The weights that users see."""

import math
from collections.abc import Mapping
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from gradmesh.protocol.consensus.members import Membership
from gradmesh.protocol.progress.accounts import (
    MAX_MISSED_FRACTION,
    RECENT_DISCOUNT,
    ModelProgress,
    amend_accounts,
)
from gradmesh.protocol.progress.ledger import Ledger
from gradmesh.protocol.progress.participation import WORKER_TYPE, amend_workers, is_small_job
from gradmesh.protocol.progress.tables import Flags, Table, copy_table
from gradmesh.protocol.wire.status import LIMITED_WEIGHT, MemberStatus

# A worker that reads less than this part of the typical worker's rows is named.
_MIN_ROW_FRACTION = 1 / 8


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
    excused_fraction = 0 if ledger.is_strict and is_small_job(workers) else MAX_MISSED_FRACTION
    unclipped = _compute_unclipped_weights(model, is_added, excused_fraction)
    if not ledger.has_result:
        unclipped = np.minimum(unclipped, 1 - accounts["average_deficit"])
    retained = (1 - accounts["clipped_weight"]).clip(0, 1)
    # A model that has not converged still lacks what an ended clip has removed.
    retained = retained.clip(
        max=1 - (accounts["clipped_rate"] / (model.scheduled_rate or 1)).clip(max=1)
    )
    # A clip that applies to all workers alike changes no weight.
    retained /= retained[indexes].max(initial=0) or 1.0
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
    summary, debts = summarize_weights(ledger, membership), _compute_debts(model).tolist()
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


def _compute_unclipped_weights(
    model: ModelProgress, is_added: Flags, excused_fraction: float
) -> NDArray[np.float64]:
    """Return each worker's exact share, or less if a model that forgets quickly would have less."""
    accounts = model.accounts
    missed_rates = accounts["missed_rate"] - model.extension_rate
    # With momentum, a model oscillates after a change of members, and settles half as fast.
    decay = math.sqrt(1 - RECENT_DISCOUNT)
    limits = [
        1 - _compute_debts(model),
        1 - missed_rates / (model.scheduled_rate or 1.0) + excused_fraction,
        1 - accounts["deficit"] * (accounts["absent_count"] == 0),
        1 - accounts["unprotected_deficit"],
        1 - accounts["recent_deficit"],
        1 - accounts["initial_deficit"],
        1 - is_added * (decay ** accounts["step_count"] - decay**model.step_count),
        (1 - RECENT_DISCOUNT) ** accounts["absent_count"],
        _compute_row_limits(accounts),
    ]
    weights: NDArray[np.float64] = np.min(limits, axis=0).clip(0, 1)
    return weights


def _compute_row_limits(accounts: Table) -> NDArray[np.float64]:
    """A slow worker keeps its weight in each sum, but the model lacks the rows that it skips."""
    has_trained, limits = accounts["step_count"] > 0, np.ones(len(accounts))
    batch_counts = accounts["cursor"][has_trained] / accounts["step_count"][has_trained]
    if has_trained.any() and (typical_count := np.median(batch_counts)):
        limits[has_trained] = batch_counts / (_MIN_ROW_FRACTION * typical_count)
    return limits


def _compute_debts(model: ModelProgress) -> NDArray[np.float64]:
    """Return each debt as a fraction of the share of a worker without one."""
    debts: NDArray[np.float64] = model.accounts["debt"] / (model.share or 1.0)
    return debts.clip(0, 1)


def _apply_later_amendments(ledger: Ledger, membership: Membership) -> tuple[ModelProgress, Table]:
    model = ledger.model
    workers = copy_table(ledger.worker_bytes, WORKER_TYPE, membership.index_count)
    for amendment in membership.amendments[ledger.membership_version :]:
        amend_workers(workers, amendment, membership)
        model = amend_accounts(model, amendment, len(workers))
    return model, workers
