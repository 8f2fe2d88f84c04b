"""Derives the ledger of a stored model, with the same bits on every machine."""

import numpy as np
from numpy.typing import NDArray

from gradmesh.migration import tallies
from gradmesh.migration.context import JobContext
from gradmesh.migration.tallies import Tally
from gradmesh.migration.versions import GossipVersion, SignedVersion, Snapshot
from gradmesh.protocol import ProtocolSettings, Version4Ledger, resume_ledger, sum_remaining_factors

# Gossip recorded no weights. The model forgets wrong ones within this much of the schedule.
_MIN_REMAINING_FRACTION = 1 / 3
_MIN_REMAINING_ROUNDS = 300
# After more time constants than this, rounding can hide an absence in the tally's `weight`.
_MAX_WEIGHT_DECAY = 25


def convert_gossip_progress(
    version: GossipVersion, index: int, context: JobContext
) -> Version4Ledger:
    """Every worker continues at the cursor of `version`, which has no other."""
    rounds = context.settings.rounds
    membership = context.membership.copy_version(version.membership_version)
    remaining_rounds = max(_MIN_REMAINING_ROUNDS, int(_MIN_REMAINING_FRACTION * rounds))
    position = min(version.position, max(0, rounds - remaining_rounds))
    position = rounds if version.is_final else position
    indexes = {*membership.members, *membership.former_members}
    indexes -= set(membership.list_workers_without_rows())
    missing_indexes = set(version.missing_workers)
    if version.is_final:
        indexes -= membership.former_members.keys() - missing_indexes
    else:
        # No amendment has a round, so the model may lack every added worker.
        missing_indexes = indexes - membership.copy_version(0).members.keys()
    return resume_ledger(
        context.settings,
        membership,
        index,
        round_number=max(position, version.round, 1),
        position=position,
        cursors=dict.fromkeys(indexes, version.step_index),
        applied_weights=dict.fromkeys(indexes & missing_indexes, 0.0),
        extension_rounds=max(0, max(version.round, 1) - position),
        selected_position=None if version.is_final else min(rounds, version.position),
        is_finished=version.is_final,
        has_unverified_weights=True,
    )


def convert_tally(
    version: SignedVersion,
    snapshot: Snapshot,
    index: int,
    position: int,
    round_number: int,
    context: JobContext,
) -> Version4Ledger:
    """Return the ledger of `snapshot`, one of the models of `version`."""
    membership, header = context.membership.copy_version(version.membership_version), version.header
    tally = tallies.decode_tally(snapshot.tally, snapshot.tally_rates)
    if len(tally) > membership.index_count:
        raise ValueError(f"a tally has {len(tally)} rows for {membership.index_count} workers")
    tally = tallies.copy_tally(tally, membership.index_count)
    is_gossip_job, has_rates = bool(context.manifest.gossip_job), tally["reported_rate"].any()
    # Release 0.4.0 excused a worker that had lost its rows. An import gave every worker a weight.
    tally["is_empty"] &= (tally["weight"] == 0) | is_gossip_job | has_rates
    tally["is_empty"][[i for i in membership.list_workers_with_rows() if i < len(tally)]] = False
    max_weight = tally["weight"].max()
    weights = np.minimum(tally["weight"] / (max_weight or 1.0), 1 - tally["recent_absence"])
    if has_rates:
        debts = tallies.sum_missed_rates(tally) / tally["reported_rate"].max()
    else:
        debts = estimate_debts(tally, position, context.settings) * (not header.is_proposal)
    if header.is_proposal:
        weights = np.minimum(weights, 1 - tallies.compute_rate_errors(tally))
    withheld = tally["withheld_weight"] / (max_weight or 1.0)
    indexes = [i for i in membership.members if max_weight and not tally["is_empty"][i]]

    def select_members(values: NDArray[np.float64]) -> dict[int, float]:
        return dict(zip(indexes, values[indexes].clip(0, 1).tolist(), strict=True))

    cursors = tally["step_index"] * (~tally["is_empty"] & (tally["weight"] > 0))
    is_restored = version.best and version.best.model == snapshot.model
    is_selected = is_restored and position == context.settings.rounds
    is_finished = snapshot is version.current and header.is_proposal
    return resume_ledger(
        context.settings,
        membership,
        index,
        round_number=round_number,
        position=position,
        cursors=dict(enumerate(cursors.tolist())),
        applied_weights=select_members(weights - withheld),
        clipped_workers=select_members(1 - withheld),
        debts=select_members(debts),
        absent_counts={i: min(position, int(tally["absent_rounds"][i])) for i in indexes},
        extension_rounds=header.progress.repeated_rounds
        if is_finished
        else round_number - position,
        selected_position=(header.progress.best_position or None) if is_selected else None,
        is_finished=is_finished,
        has_unverified_weights=is_gossip_job or bool(position and not has_rates),
    )


def estimate_debts(tally: Tally, position: int, settings: ProtocolSettings) -> NDArray[np.float64]:
    """Bound the part of the learning rate that each worker has missed under release 0.4.0.

    The tally has a worker's last absence, but only the number of its earlier steps without a new
    total. They count as the first ones, unless an equal `weight` shows that the worker was slow.
    """

    def sum_factors(positions: NDArray[np.int64]) -> NDArray[np.float64]:
        sums = [sum_remaining_factors(settings, p) for p in positions.clip(0, position).tolist()]
        return np.array([sum_remaining_factors(settings, 0) - value for value in sums])

    factor_sum = sum_factors(np.array([position])).item()
    counts = tally["total_count"] + tally["absent_rounds"]
    # Early stopping and imports skip positions, so a step can stand for several.
    missed_counts = (counts.max() - counts) * max(position, counts.max()) // max(1, counts.max())
    time_constant = max(2, settings.rounds / 100, min(10, settings.rounds / 10))
    if factor_sum < _MAX_WEIGHT_DECAY * time_constant:
        missed_counts *= tally["weight"] != tally["weight"][tally["total_count"].argmax()]
    missed = (
        sum_factors(missed_counts) + factor_sum - sum_factors(position - tally["absent_rounds"])
    )
    # A worker that had lost its rows still sent totals.
    has_lost_rows = (tally["presence"] == tallies.EMPTY) | (tally["weight"] == 0)
    debts: NDArray[np.float64] = np.where(has_lost_rows, 1.0, missed / (factor_sum or 1.0))
    return debts
