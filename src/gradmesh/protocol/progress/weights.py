"""The weights that users see. The schedule repairs only those before clipping."""

from collections.abc import Collection, Iterable, Mapping
from dataclasses import replace
from typing import NamedTuple

from gradmesh.protocol.exchange.tally import (
    WEIGHT_TOLERANCE,
    Tally,
    clear_empty_flags,
    compute_applied_weights,
    find_missing_workers,
)
from gradmesh.protocol.exchange.versions import Version
from gradmesh.protocol.consensus.members import Membership
from gradmesh.protocol.consensus.roster import create_mask


class WeightSummary(NamedTuple):
    """Every worker whose applied weight is outside the tolerance is missing, clipped, or both.

    Attributes:
        applied_weights: Those of the members with rows, after clipping, relative to the largest.
        missing_workers: Those whose weight is wrong through absence or removal.
        clipped_workers: The fraction of its weight that each clipped member has retained.
    """

    applied_weights: dict[int, float]
    missing_workers: tuple[int, ...] = ()
    clipped_workers: Mapping[int, float] = {}


def summarize_weights(tally: Tally, member_indexes: Collection[int]) -> WeightSummary:
    net_tally = tally.copy()
    net_tally["weight"] -= tally["withheld_weight"]
    weights = compute_applied_weights(net_tally, member_indexes)
    missing = find_missing_workers(tally, member_indexes)
    unclipped = compute_applied_weights(tally, member_indexes)
    # A short absence and a slight clip can exceed the tolerance only together.
    retained = {
        i: w / unclipped[i] if i in missing else w for i, w in weights.items() if unclipped[i]
    }
    clipped = {i: fraction for i, fraction in retained.items() if fraction < 1 - WEIGHT_TOLERANCE}
    return WeightSummary(weights, missing, clipped)


def add_late_changes(
    missing_workers: Iterable[int],
    tally: Tally,
    term_indexes: Collection[int],
    member_indexes: Collection[int],
) -> tuple[int, ...]:
    """Also name the workers that were added or removed after the version with `tally`."""
    added = set(member_indexes).difference(term_indexes)
    removed = compute_applied_weights(tally, term_indexes).keys() - member_indexes
    return tuple(sorted(added.union(removed, missing_workers)))


def clear_stale_empty_flags(version: Version, membership: Membership) -> Version:
    """Release 0.4.0 stored `is_empty` also for workers that were provisioned with rows."""
    tally = clear_empty_flags(version.state.tally, create_mask(membership.list_workers_with_rows()))
    return replace(version, state=replace(version.state, tally=tally))


def summarize_version(version: Version, member_indexes: Collection[int]) -> WeightSummary:
    """The weights in an imported version were not measured, so it only names missing workers."""
    summary = summarize_weights(version.state.tally, member_indexes)
    return summary._replace(applied_weights={}) if version.header.is_imported else summary
