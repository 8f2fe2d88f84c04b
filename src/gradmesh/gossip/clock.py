"""The cluster clock and liveness, read from the heartbeat table.

The clock is the median position of the live workers, so neither the fastest nor the slowest worker
sets it. Each side of a partition has its own clock, and only a majority may reset or finish. Every
value of a view is at most that of an honest worker, whatever `tolerated_count` rows say.
"""

import bisect
import math
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from gradmesh.gossip.gossip import Indexes
from gradmesh.gossip.heartbeats import WINDOW_SIZE, HeartbeatTable, Phase
from gradmesh.kernels.rows import summarize_live_rows
from gradmesh.protocol import ProtocolSettings

_MIN_CLOCK_SAMPLE_SIZE = 5
_MEMBERS_PER_LIAR = 20
_FIRST_SNAPSHOT_POSITION = 10
# One row is verified for this many rounds by which a view has moved.
_ROUNDS_PER_VERIFICATION = 4


@dataclass(frozen=True, slots=True)
class Limits:
    """The bounds that depend on how long gossip takes to cross the cluster.

    Attributes:
        lead_rounds: How far a worker may run ahead of the clock.
        stale_rounds: The difference in `model_round` beyond which two models are not mixed.
        tick_seconds: The interval between heartbeats.
        tolerated_count: The number of members that may lie, which is 5% of them, rounded down.
        early_snapshot_positions: Additional snapshots within a long first audit period, in which
            the gradients, and so the influence limits, change the most.
    """

    lead_rounds: int
    stale_rounds: int
    audit_rounds: int
    liveness_seconds: float
    tick_seconds: float
    tolerated_count: int
    early_snapshot_positions: tuple[int, ...] = ()


def count_tolerated_liars(member_count: int) -> int:
    return member_count // _MEMBERS_PER_LIAR


def compute_limits(settings: ProtocolSettings, member_count: int) -> Limits:
    window_count = math.ceil(member_count / WINDOW_SIZE)
    lead_rounds = 4 + 2 * member_count.bit_length()
    timeout = settings.network.liveness_timeout_seconds
    return Limits(
        lead_rounds=lead_rounds,
        stale_rounds=3 * lead_rounds,
        audit_rounds=settings.generations.audit_rounds * window_count,
        liveness_seconds=timeout * window_count,
        tick_seconds=timeout / 8 * math.sqrt(window_count),
        tolerated_count=count_tolerated_liars(member_count),
        early_snapshot_positions=tuple(
            _FIRST_SNAPSHOT_POSITION + settings.generations.audit_rounds * (2**exponent - 1)
            for exponent in range(1, window_count.bit_length())
        ),
    )


class ClusterView(NamedTuple):
    """What one worker knows about the cluster at one time.

    Attributes:
        clock: The position of the typical worker.
        recent_model_round: The `model_round` of the most recent live models.
        has_majority: Whether most members are live. An exact half needs the lowest index.
        has_active_worker: Whether an honest live worker has joined the job.
        has_quorum: Whether honest workers must be most of the live workers that have joined.
        live_indexes: The live members that are not excluded, and this worker.
    """

    clock: int
    recent_model_round: int
    has_majority: bool
    has_active_worker: bool
    has_quorum: bool
    live_indexes: Indexes


def compute_view(table: HeartbeatTable, index: int, limits: Limits, now: float) -> ClusterView:
    members, liar_count = table.member_indexes, limits.tolerated_count
    columns = table.rows, table.updated_at, table.is_excluded
    min_time = now - limits.liveness_seconds
    live_bytes, active_count, clock, leading_position, recent_model_round = summarize_live_rows(
        *columns, members, index, min_time, liar_count
    )
    live_indexes = np.frombuffer(live_bytes, np.intp)
    has_quorum = active_count > 2 * liar_count
    if not has_quorum:
        clock = min(clock, int(table.rows["position"][index]))
    elif len(table.clock_sample) < len(members):
        _, sample_size, sample_clock, *_ = summarize_live_rows(
            *columns, table.clock_sample, index, min_time, liar_count
        )
        if sample_size >= _MIN_CLOCK_SAMPLE_SIZE:
            # The sample is more recent than the other rows, but liars may be most of it.
            clock = max(clock, min(sample_clock, leading_position))
    surplus = 2 * len(live_indexes) - len(members)
    has_majority = surplus > 0 or (surplus == 0 and bool(live_indexes[0] == members[0]))
    if has_majority and clock > recent_model_round + limits.stale_rounds:
        # No majority has trained in these rounds, so they are repeated.
        clock = recent_model_round
    return ClusterView(
        # A majority has been at `recent_model_round`, so workers that missed it cannot set it back.
        max(0, clock, recent_model_round - limits.lead_rounds),
        recent_model_round,
        has_majority,
        active_count > liar_count,
        has_quorum,
        live_indexes,
    )


def compute_snapshot_index(position: int, rounds: int, limits: Limits) -> int:
    """Return the audit snapshot that is due at `position` of a job with `rounds` rounds."""
    # The first snapshot is early, because the influence limits come from its terms.
    offset = max(0, limits.audit_rounds - _FIRST_SNAPSHOT_POSITION)
    position = min(position, rounds)
    early_count = bisect.bisect(limits.early_snapshot_positions, position)
    return (position + offset) // limits.audit_rounds + early_count + (position == rounds)


class ViewVerifier:
    """Verifies the rows behind a view that moves faster or slower than this worker's commits.

    A worker that keeps up with the clock verifies nothing. A forger can move a view by at most
    `lead_rounds` unchecked, and a move of `4 * (tolerated_count + 1)` rounds is always detected.
    """

    def __init__(self, table: HeartbeatTable) -> None:
        self._table = table
        self._offsets = {"position": 0, "model_round": 0}

    def verify_view(self, view: ClusterView, commit_index: int, limits: Limits, now: float) -> None:
        """If a row is forged, the table drops it, and its revision makes `view` obsolete."""
        for column, value in (("model_round", view.recent_model_round), ("position", view.clock)):
            drift = value - commit_index - self._offsets[column]
            if abs(drift) <= limits.lead_rounds:
                continue
            values = self._table.rows[column][view.live_indexes]
            supporters = view.live_indexes[values >= value if drift > 0 else values <= value]
            count = min(limits.tolerated_count + 1, -(-abs(drift) // _ROUNDS_PER_VERIFICATION))
            if not self._table.verify_rows(supporters, now, count):
                return
            self._offsets[column] += drift


class Absence(NamedTuple):
    """For how long a member's position has stood still."""

    rounds: int
    seconds: float


class AbsenceDetector:
    """Measures how many rounds each member has missed while its position stood still."""

    def __init__(self) -> None:
        self._positions: NDArray[np.int64] = np.zeros(0, np.int64)
        self._changed_at: NDArray[np.float64] = np.zeros(0)

    def measure_absences(
        self, table: HeartbeatTable, clock: int, limits: Limits, now: float
    ) -> dict[int, Absence]:
        """Return the absences of the members that have not advanced for a liveness timeout."""
        rows, members = table.rows, table.member_indexes
        if added_count := len(rows) - len(self._positions):
            # A row without a position on the clock counts from its first observation.
            self._positions = np.append(self._positions, np.full(added_count, clock))
            self._changed_at = np.append(self._changed_at, np.full(added_count, now))
        has_moved = (rows["phase"] >= Phase.TRAINING.value) & (rows["position"] != self._positions)
        np.copyto(self._positions, rows["position"], where=has_moved)
        self._changed_at[has_moved] = now
        is_absent = (now - self._changed_at > limits.liveness_seconds) & (self._positions < clock)
        return {
            index: Absence(clock - self._positions.item(index), now - self._changed_at.item(index))
            for index in members[is_absent[members]].tolist()
        }
