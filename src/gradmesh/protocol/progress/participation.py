"""What the log says about each worker, whichever model it has trained. No restore changes it."""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from gradmesh.protocol.consensus.members import Amendment, Member, Membership
from gradmesh.protocol.consensus.roster import count_attackers
from gradmesh.protocol.progress.schedule import count_last_part_rounds
from gradmesh.protocol.progress.tables import Flags, Table
from gradmesh.protocol.wire.entries import RoundSum
from gradmesh.protocol.wire.masks import unpack_mask
from gradmesh.protocol.wire.settings import ProtocolSettings

# A worker is failing after more absences than this without a stable period between any two.
_MAX_FAILURE_COUNT = 2
# A worker that keeps missing rounds is still awaited once in `2**_MAX_BACKOFF` rounds.
_MAX_BACKOFF = 6

WORKER_TYPE = np.dtype(
    [
        ("objective_weight", "<f8"),
        ("positive_rate", "<f8"),  # That of its shard's statistics, if `has_rate`.
        ("voted_round", "<i8"),
        ("total_count", "<i8"),
        ("missed_count", "<i8"),  # The steps that its shard has missed, also discarded ones.
        ("missed_round", "<i8"),  # The round after the latest of them.
        ("failure_count", "<i8"),
        ("backoff", "<i8"),
        ("rejected_file_count", "<i8"),
        ("loss", "<f4"),
        ("shard_index", "<i4"),  # The first worker that had its shard.
        ("is_member", "?"),
        ("has_rate", "?"),
        ("has_rows", "?"),  # Signed, or shown by a total. Its own report cannot clear it.
        ("is_empty", "?"),
        ("is_expected", "?"),  # Whether a step without it adds to its debt.
    ]
)


class Participation(NamedTuple):
    """The workers' parts in one round. `is_absent` includes removed ones, for their successors."""

    is_contributing: Flags
    is_absent: Flags
    step_counts: NDArray[np.int64]


def is_small_job(workers: Table) -> bool:
    """Return whether the job has too few members to spare one."""
    return not count_attackers(int(np.count_nonzero(workers["is_member"])))


def add_member(workers: Table, member: Member, membership: Membership) -> None:
    _record_rate(workers, member)
    index = member.index
    row, has_rows = workers[index], membership.has_rows.get(index)
    row["objective_weight"] = membership.get_initial_weight(index)
    row["shard_index"], row["is_member"] = index, True
    row["has_rows"], row["is_empty"] = has_rows is True, has_rows is False


def _record_rate(workers: Table, member: Member) -> None:
    workers["has_rate"][member.index] = member.positive_rate is not None
    workers["positive_rate"][member.index] = member.positive_rate or 0.0


def compute_weight_ratios(
    workers: Table, amendment: Amendment, membership: Membership
) -> dict[int, float]:
    """Divide each shard's weight in `workers` by the one that `amendment` gives it."""
    former_weights, weights = workers["objective_weight"].tolist(), amendment.objective_weights
    if amendment.action == "add" and (predecessor := amendment.predecessor_index) is not None:
        weight = membership.get_initial_weight(index := amendment.member.index)
        return {index: former_weights[predecessor] / weight} if weight else {}
    return {index: former_weights[index] / weight for index, weight in weights.items()}


def amend_workers(workers: Table, amendment: Amendment, membership: Membership) -> None:
    """An added worker is expected from its first total on, unless it takes over a shard."""
    index = amendment.member.index
    if amendment.action in ("remove", "revoke"):
        workers["is_member"][index] = False
    elif amendment.action == "update":
        _record_rate(workers, amendment.member)
        for member_index, weight in amendment.objective_weights.items():
            workers["objective_weight"][member_index] = weight
    elif amendment.action == "add":
        add_member(workers, amendment.member, membership)
        if (predecessor := amendment.predecessor_index) is not None:
            for name in ("missed_count", "missed_round", "shard_index", "is_expected"):
                workers[name][index] = workers[name][predecessor]
            workers["is_expected"][predecessor] = False


def record_reports(
    workers: Table, round_sum: RoundSum, round_number: int, settings: ProtocolSettings
) -> Participation:
    is_contributing = has_reported = unpack_mask(round_sum.contributors, len(workers))
    step_counts = is_contributing * np.int64(settings.local_steps)
    for index, step_count in round_sum.step_counts.items():
        step_counts[index] = step_count
    workers["has_rows"] |= is_contributing
    workers["is_expected"] |= is_contributing
    workers["is_empty"] &= ~is_contributing
    workers["total_count"] += (is_on_time := step_counts > 0)
    if round_sum.empty:
        is_empty = unpack_mask(round_sum.empty, len(workers))
        has_reported, is_on_time = is_contributing | is_empty, is_on_time | is_empty
        workers["is_empty"] |= is_empty & ~workers["has_rows"]
        workers["is_expected"] &= ~workers["is_empty"]
    if np.count_nonzero(workers["backoff"]) or np.count_nonzero(has_reported) < len(workers):
        is_late = find_awaited_workers(workers, round_number) & ~has_reported
        backoffs = workers["backoff"] + is_late - is_on_time
        workers["backoff"] = np.minimum(np.maximum(backoffs, 0), _MAX_BACKOFF)
    if round_sum.losses:
        workers["loss"][is_contributing] = np.frombuffer(round_sum.losses, "<f4")
    workers["rejected_file_count"][has_reported] = 0
    for index, count in round_sum.rejected_file_counts.items():
        workers["rejected_file_count"][index] = count
    return Participation(is_contributing, workers["is_expected"] & ~is_contributing, step_counts)


def record_absences(
    workers: Table, is_absent: Flags, round_number: int, settings: ProtocolSettings
) -> None:
    """Count the step that starts at `round_number`."""
    is_departure = (workers["missed_round"] < round_number) | (workers["missed_count"] == 0)
    workers["failure_count"] *= ~_find_stable_workers(workers, round_number, settings)
    workers["failure_count"] += is_absent & is_departure
    workers["missed_count"] += is_absent
    workers["missed_round"][is_absent] = round_number + 1


def find_awaited_workers(workers: Table, round_number: int) -> Flags:
    """The intervals are aligned, so that all late workers share one wait."""
    if not np.count_nonzero(workers["backoff"]):
        return workers["is_member"]
    is_awaited: Flags = workers["is_member"] & (round_number % (1 << workers["backoff"]) == 0)
    return is_awaited


def find_reliable_workers(workers: Table, round_number: int, settings: ProtocolSettings) -> Flags:
    """Select the members that get repairs. One in a crash loop would miss the repair too."""
    is_stable = _find_stable_workers(workers, round_number, settings)
    is_reliable: Flags = is_stable | (workers["failure_count"] <= _MAX_FAILURE_COUNT)
    is_reliable &= workers["is_member"] & workers["is_expected"]
    return is_reliable


def _find_stable_workers(workers: Table, round_number: int, settings: ProtocolSettings) -> Flags:
    is_stable: Flags = workers["missed_round"] <= round_number - count_last_part_rounds(settings)
    return is_stable
