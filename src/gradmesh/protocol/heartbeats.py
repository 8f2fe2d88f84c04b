"""The heartbeat table: each worker's latest published progress, as far as gossip has carried it.

A message has at most `WINDOW_SIZE` rows, so its cost does not grow with the cluster. In a larger
cluster the rows of a fixed clock sample are in every message, and the other rows take turns.
"""

from enum import IntEnum

import numpy as np

from gradmesh.protocol.delivery import StaleStateError
from gradmesh.protocol.gossip import DecodedUpdate, GossipTable, Indexes, Rows
from gradmesh.protocol.membership import Membership
from gradmesh.protocol.messages import TableUpdate
from gradmesh.protocol.state import Progress

WINDOW_SIZE = 128
_CLOCK_SAMPLE_SIZE = 32
# A version is the commit index, followed by the number of heartbeats since that commit.
_BEAT_BITS = 24
_FORKED_VERSION = 2**64 - 1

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


class HeartbeatTable(GossipTable):
    """Heartbeats, with the detection of a worker that restarted from an old copy of its disk."""

    def __init__(self, index: int, start_nonce: int, start_commit_index: int) -> None:
        super().__init__(_ROW_TYPE, index)
        self._start_nonce = start_nonce % 2**32
        self._start_version = (start_commit_index + 1) << _BEAT_BITS
        self._window_cursor = index
        self.member_indexes: Indexes = np.zeros(0, np.intp)
        self.clock_sample = self.member_indexes

    def set_membership(self, membership: Membership) -> None:
        self.grow(max(membership.index_count, self._own_index + 1))
        self.member_indexes = self.clock_sample = np.array(sorted(membership.members), np.intp)
        if len(self.member_indexes) > WINDOW_SIZE:
            by_site = sorted(membership.members, key=lambda i: (membership.members[i].site, i))
            ranks = np.linspace(0, len(by_site) - 1, _CLOCK_SAMPLE_SIZE).astype(np.intp)
            self.clock_sample = np.array(by_site, np.intp)[ranks]

    def publish(
        self, incarnation: int, progress: Progress, generation: int, phase: Phase, now: float
    ) -> None:
        """Write this worker's row from committed state."""
        index = self._own_index
        known_round = int(self.rows["round"][index])
        self.rows[index] = (
            incarnation,
            max(progress.commit_index << _BEAT_BITS, int(self.rows["version"][index]) + 1),
            self._start_version,
            self._start_nonce,
            progress.position,
            known_round if phase == Phase.JOINING else progress.round,
            progress.model_round,
            generation,
            max(-6e4, min(progress.loss, 6e4)),
            phase,
        )
        self.updated_at[index] = now

    def select_window(self, peer: int) -> Indexes:
        """Return the rows for the next message, including those of this worker and `peer`."""
        if len(self.member_indexes) <= WINDOW_SIZE:
            return self.member_indexes
        row_count = WINDOW_SIZE - _CLOCK_SAMPLE_SIZE - 2
        self._window_cursor = (self._window_cursor + row_count) % len(self.member_indexes)
        ranks = np.arange(self._window_cursor, self._window_cursor + row_count)
        rotating = self.member_indexes.take(ranks, mode="wrap")
        return np.concatenate((self.clock_sample, (self._own_index, peer), rotating))

    def raise_incarnation(self, peer: int, incarnation: int) -> None:
        """Spread an incarnation that only this worker's ledger remembers."""
        if incarnation > int(self.rows["incarnation"][peer]):
            row = self.rows[peer]
            row["incarnation"], row["version"], row["phase"] = incarnation, 0, Phase.RECOVERING
            self.updated_at[peer] = -np.inf

    def receive(self, update: TableUpdate, now: float) -> Rows:
        """Merge `update`, and return the rows in it that describe this worker."""
        decoded = self.decode(update)
        indexes, rows, _ = decoded
        known = self.take(indexes)
        forked = self._find_forks(decoded, known)
        self.merge(decoded, now)
        # Rounds never fall, whichever incarnation published them.
        self.rows["round"][indexes] = np.maximum(rows["round"], known["round"])
        if forked is not None:
            self.rows["version"][forked] = _FORKED_VERSION
        own_rows: Rows = rows[indexes == self._own_index]
        return own_rows

    def check_own_row(self, row: np.void, incarnation: int) -> None:
        """Raise StaleStateError if `row`, a peer's copy of this worker's row, is not in its log."""
        if int(row["incarnation"]) != incarnation:
            return
        version = int(row["version"])
        is_earlier_start = int(row["start_nonce"]) != self._start_nonce
        if version == _FORKED_VERSION or (is_earlier_start and version >= self._start_version):
            raise StaleStateError("a peer has seen a commit that is not in the log")

    def _find_forks(self, update: DecodedUpdate, known: Rows) -> Indexes | None:
        # In one history, the earlier of two starts committed nothing after the later one began.
        indexes, rows, _ = update
        is_forked = rows["start_nonce"] != known["start_nonce"]
        if not is_forked.any():
            return None
        is_forked &= (rows["incarnation"] == known["incarnation"]) & (indexes != self._own_index)
        is_forked &= rows["version"] >= known["start_version"]
        is_forked &= known["version"] >= rows["start_version"]
        is_forked &= (rows["version"] > 0) & (known["version"] > 0)
        forked: Indexes = indexes[is_forked]
        return forked
