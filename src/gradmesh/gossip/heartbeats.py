"""The heartbeat table: each worker's latest published progress, as far as gossip has carried it.

A message has at most `WINDOW_SIZE` rows, so its cost does not grow with the cluster. In a larger
cluster the rows of a fixed clock sample are in every message, and the other rows take turns.
"""

from enum import IntEnum

import numpy as np
from numpy.typing import NDArray

from gradmesh.gossip.delivery import StaleStateError
from gradmesh.gossip.gossip import DecodedUpdate, GossipTable, Indexes, Rows
from gradmesh.gossip.messages import CommitStamp
from gradmesh.gossip.state import Progress
from gradmesh.gossip.verification import RowVerifier
from gradmesh.protocol import Membership

WINDOW_SIZE = 128
_CLOCK_SAMPLE_SIZE = 32
# A version is the commit index, followed by the number of heartbeats since that commit.
# In `start_version` these bits hold `Progress.warmup_pushes`, which keeps the released row layout.
_BEAT_BITS = 24
# A signature takes a twentieth of a fast round, so a row that only advances waits for either limit.
_SIGNING_INTERVAL_SECONDS = 0.004
_SIGNING_INTERVAL_ROUNDS = 4

# kernels/native/rows.h has the same layout up to `phase`.
_ROW_TYPE = np.dtype(
    [
        ("incarnation", "<u8"),
        ("version", "<u8"),
        ("start_version", "<u8"),
        ("start_nonce", "<u4"),
        ("position", "<i4"),
        ("round", "<i4"),
        ("model_round", "<i4"),
        ("generation", "<i4"),
        ("loss", "<f2"),
        ("phase", "<u2"),
        ("snapshot_index", "<i4"),
    ]
)


class Phase(IntEnum):
    """The life cycle of a worker process."""

    RECOVERING = 0  # Has heard from no peer, and publishes nothing.
    JOINING = 1  # Waits for the other members and for a recent model. Publishes no round.
    TRAINING = 2
    AVERAGING = 3  # The clock has reached the end of the job. Pulls and mixes only.
    CONVERGED = 4  # As AVERAGING, and recent pulls were within the tolerance.
    FINISHED = 5


def get_warmup_pushes(rows: Rows) -> NDArray[np.int64]:
    """Return `Progress.warmup_pushes` of each row. It is 0 in the rows of release 0.2.0."""
    return np.asarray(rows["start_version"] % (1 << _BEAT_BITS), np.int64)


def get_start_version(row: np.void) -> int:
    """Return the version of the first commit of the process that wrote `row`."""
    return int(row["start_version"]) >> _BEAT_BITS << _BEAT_BITS


class HeartbeatTable(GossipTable):
    """Heartbeats, with the detection of a worker that restarted from an old copy of its disk.

    Attributes:
        is_excluded: Whether each worker is excluded or suspended.
        own_round: The round in this worker's row, or None if the row's phase shows no round.
        known_round: The highest round in any authentic row of this worker that peers have shown it.
    """

    def __init__(
        self, index: int, verifier: RowVerifier, start_nonce: int, start_commit_index: int
    ) -> None:
        super().__init__(_ROW_TYPE, index, verifier, "heartbeat")
        self._start_nonce = start_nonce
        self._start_version = (start_commit_index + 1) << _BEAT_BITS
        self._window_cursor = index
        self._signed_state: tuple[int, ...] = ()
        self._signed_position = 0
        self.member_indexes: Indexes = np.zeros(0, np.intp)
        self.clock_sample = self._repeated_indexes = self.member_indexes
        self.is_excluded: NDArray[np.bool_] = np.zeros(0, np.bool_)
        self.own_round: int | None = None
        self.known_round = 0
        self._own_version = 0

    def set_membership(self, membership: Membership) -> None:
        self.grow_rows(max(membership.index_count, self._own_index + 1))
        self.is_excluded = np.pad(self.is_excluded, (0, len(self.rows) - len(self.is_excluded)))
        self.member_indexes = self.clock_sample = np.array(sorted(membership.members), np.intp)
        if len(self.member_indexes) > WINDOW_SIZE:
            self._repeated_indexes = np.tile(self.member_indexes, 2)
            by_site = sorted(membership.members, key=lambda i: (membership.members[i].site, i))
            ranks = np.linspace(0, len(by_site) - 1, _CLOCK_SAMPLE_SIZE).astype(np.intp)
            self.clock_sample = np.array(by_site, np.intp)[ranks]
            self.priorities[self.clock_sample] = len(by_site) / _CLOCK_SAMPLE_SIZE

    def publish_heartbeat(
        self,
        incarnation: int,
        progress: Progress,
        generation: int,
        phase: Phase,
        snapshot_index: int,
        tick_seconds: float,
        now: float,
    ) -> None:
        """Write this worker's row from committed state, unless a recent one says as much."""
        if progress.round < self.known_round:
            # A lost disk had reached `known_round`, so no round may be shown until the log has it.
            phase = Phase.JOINING
        index = self._own_index
        state = incarnation, generation, phase, snapshot_index, self.known_round
        age, advance = now - self.updated_at.item(index), progress.position - self._signed_position
        is_early = age < _SIGNING_INTERVAL_SECONDS and 0 <= advance < _SIGNING_INTERVAL_ROUNDS
        is_repeated = progress.commit_index == self._own_version >> _BEAT_BITS
        if state == self._signed_state and (is_early or (is_repeated and age < tick_seconds / 2)):
            return
        self._signed_state, self._signed_position = state, progress.position
        self._own_version = max(progress.commit_index << _BEAT_BITS, self._own_version + 1)
        round_number = max(progress.round, self.known_round)
        row = (
            incarnation,
            self._own_version,
            self._start_version + progress.warmup_pushes,
            self._start_nonce,
            progress.position,
            round_number,
            progress.model_round,
            generation,
            max(-6e4, min(progress.loss, 6e4)),
            phase,
            snapshot_index,
        )
        self.write_own_row(row)
        self.updated_at[index] = now
        self.own_round = round_number if phase >= Phase.TRAINING else None

    def withdraw_round(self) -> None:
        """Show no round until the next `publish_heartbeat`, which may have to wait for a commit."""
        if self.own_round is not None:
            self._own_version += 1
            self.own_round, self._signed_state = None, ()
            row = self.rows[self._own_index].copy()
            row["version"], row["phase"] = self._own_version, Phase.JOINING
            self.write_own_row(row.item()[:-1])

    def get_commit_indexes(self) -> list[int]:
        return [version >> _BEAT_BITS for version in self.rows["version"].tolist()]

    def select_window(self, peer: int) -> Indexes:
        """Return the rows for the next message, including those of this worker and `peer`."""
        if len(self.member_indexes) <= WINDOW_SIZE:
            return self.member_indexes
        row_count = WINDOW_SIZE - _CLOCK_SAMPLE_SIZE - 2
        start = self._window_cursor = (self._window_cursor + row_count) % len(self.member_indexes)
        rotating = self._repeated_indexes[start : start + row_count]
        return np.concatenate((self.clock_sample, (self._own_index, peer), rotating))

    def find_earlier_own_row(self, update: DecodedUpdate) -> int | None:
        """Return the offset of this worker's row in `update`, if it claims an earlier start."""
        offsets, rows = (update.indexes == self._own_index).nonzero()[0], update.rows
        if len(offsets) and rows["start_nonce"][offsets[0]] != self._start_nonce:
            return int(offsets[0]) if rows["incarnation"][offsets[0]] else None
        return None

    def is_stamp_contradicted(self, index: int, incarnation: int, stamp: CommitStamp) -> bool:
        """Return whether the row of `index` is from another start that lacked `stamp`'s commit."""
        rows = self.rows
        return bool(
            rows["start_nonce"].item(index) != stamp.start_nonce
            and rows["incarnation"].item(index) == incarnation
            and rows["start_version"].item(index) >> _BEAT_BITS <= stamp.commit_index
        )

    def check_own_row(self, row: np.void, incarnation: int) -> None:
        """Raise StaleStateError if `row`, from an earlier start, is not in the log."""
        if int(row["incarnation"]) == incarnation and int(row["version"]) >= self._start_version:
            raise StaleStateError("a peer has seen a commit that is not in the log")
