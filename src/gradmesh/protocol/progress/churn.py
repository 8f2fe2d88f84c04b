"""Whether members keep leaving. A repair under such churn would draw new absences without end."""

import numpy as np
from numpy.typing import NDArray

from gradmesh.protocol.progress.accounts import OUTAGE_FRACTION, compute_memory, sum_weights
from gradmesh.protocol.progress.ledger import Ledger
from gradmesh.protocol.progress.participation import is_small_job
from gradmesh.protocol.progress.schedule import compute_factor, count_last_part_rounds
from gradmesh.protocol.progress.tables import Flags, Table
from gradmesh.protocol.wire.settings import ProtocolSettings

# After this many overlapping departures, a job expects further ones.
_MIN_DEPARTURE_COUNT = 3
# So does a large job whose repairs have added this part of its rounds.
_MAX_STRICT_REPAIR_RATIO = 0.5
# No decision awaits a member that has been absent for this part of the job.
_DEAD_FRACTION = 0.25
# Churn has ended after complete steps for this part of the number of incomplete ones.
_STABLE_FRACTION = 0.25
_MIN_PERIOD_ROUNDS = 32
# The workers of one outage leave within this many steps, and within half of its length so far.
_OUTAGE_STEP_COUNT = 8


def find_live_members(ledger: Ledger, workers: Table, settings: ProtocolSettings) -> Flags:
    """Select the members that are present, or whose return the job still expects."""
    limit = max(_MIN_PERIOD_ROUNDS, _DEAD_FRACTION * settings.horizon_rounds)
    is_live: Flags = workers["is_member"] & (ledger.model.accounts["absent_count"] < limit)
    return is_live


def count_unstable_rounds(ledger: Ledger, workers: Table, settings: ProtocolSettings) -> int:
    """Return the further steps with all live members that would complete a stable period."""
    missed_round = _find_missed_round(ledger, workers, settings)
    if not missed_round or is_small_job(workers):
        return 0
    period = max(_MIN_PERIOD_ROUNDS, int(_STABLE_FRACTION * ledger.incomplete_step_count))
    return max(0, missed_round + period - ledger.round)


def count_failed_probes(ledger: Ledger, workers: Table, settings: ProtocolSettings) -> int:
    """Count those since the last stable period."""
    has_failed = 0 < ledger.probe_round < _find_missed_round(ledger, workers, settings)
    return ledger.failed_probe_count + has_failed


def has_steady_churn(ledger: Ledger, settings: ProtocolSettings) -> bool:
    """Return whether a step with all live members, which a restore needs, is unlikely too."""
    incomplete_rounds = ledger.round - ledger.complete_round
    is_overlapping = ledger.overlap_count >= _MIN_DEPARTURE_COUNT
    return is_overlapping and incomplete_rounds >= count_last_part_rounds(settings)


def has_lasting_churn(ledger: Ledger, workers: Table, settings: ProtocolSettings) -> bool:
    """Return whether most steps have lacked a live member, so that the last ones probably will."""
    is_frequent = 2 * ledger.incomplete_step_count > ledger.round - ledger.skipped_rounds
    return (
        is_frequent
        and not ledger.is_strict
        and count_unstable_rounds(ledger, workers, settings) > 0
    )


def needs_restores(workers: Table, settings: ProtocolSettings) -> bool:
    """Early stopping may select any version, and a small job can spare no worker in it."""
    return bool(settings.validation_rounds) and is_small_job(workers)


def may_restore(ledger: Ledger, workers: Table, settings: ProtocolSettings) -> bool:
    return not has_steady_churn(ledger, settings) or needs_restores(workers, settings)


def record_churn(ledger: Ledger, workers: Table, settings: ProtocolSettings) -> None:
    """Update `ledger`, whose model and round already include a step."""
    absent_counts = ledger.model.accounts["absent_count"]
    is_live = find_live_members(ledger, workers, settings)
    discount = compute_factor(settings, ledger.model.position - 1) / compute_memory(settings)
    ledger.outage_deficit *= (ledger.outage_deficit > 1e-9) * (1 - discount)
    if not absent_counts.any(where=is_live):
        ledger.complete_round, ledger.overlap_count = ledger.round, 0
        if ledger.probe_round and not count_unstable_rounds(ledger, workers, settings):
            ledger.probe_round = ledger.failed_probe_count = 0
        return
    weight = sum_weights(workers, is_live & workers["is_expected"]) or 1.0
    departed_fraction = sum_weights(workers, is_live & (absent_counts == 1)) / weight
    group_fraction = _sum_largest_group(workers, absent_counts * is_live) / weight
    ledger.outage_deficit += discount * group_fraction * (group_fraction > OUTAGE_FRACTION)
    ledger.incomplete_step_count += 1
    ledger.overlap_count += 0 < departed_fraction < OUTAGE_FRACTION
    ledger.is_strict &= ledger.overlap_count < _MIN_DEPARTURE_COUNT
    if ledger.repair_rounds > _MAX_STRICT_REPAIR_RATIO * settings.rounds:
        ledger.is_strict &= is_small_job(workers)


def _sum_largest_group(workers: Table, absent_counts: NDArray[np.int64]) -> float:
    """Return the most weight of absent workers that have left together."""
    indexes = np.flatnonzero(absent_counts)
    indexes = indexes[absent_counts[indexes].argsort(kind="stable")]
    counts = absent_counts[indexes]
    sums = np.concatenate([[0.0], workers["objective_weight"][indexes].cumsum()])
    ends = counts.searchsorted(counts + np.minimum(_OUTAGE_STEP_COUNT, counts // 2), "right")
    return float((sums[ends] - sums[:-1]).max())


def _find_missed_round(ledger: Ledger, workers: Table, settings: ProtocolSettings) -> int:
    """Return the round after the latest step that lacked a live member, or 0."""
    is_live = find_live_members(ledger, workers, settings)
    return int(workers["missed_round"].max(initial=0, where=is_live))
