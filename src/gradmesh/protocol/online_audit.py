"""The online audit: every worker checks that the terms of a consistent snapshot sum to zero.

Pushes and receipts carry snapshot indexes, and a worker takes a snapshot before it applies anything
from a later one, so the snapshots with one index form a consistent cut. Each worker publishes its
term once the receipts have told it what was in flight. The terms spread by gossip.
"""

import numpy as np
from msgspec.structs import replace

from gradmesh.kernels.shares import FIXED_POINT_SCALE
from gradmesh.kernels.vectors import PROJECTION_SIZE
from gradmesh.protocol.gossip import GossipTable, Indexes
from gradmesh.protocol.heartbeats import HeartbeatTable
from gradmesh.protocol.ledger import Ledger
from gradmesh.protocol.status import AuditVerdict
from gradmesh.protocol.verification import RowVerifier

_ROW_TYPE = np.dtype(
    [
        ("incarnation", "<u8"),
        ("version", "<u8"),
        ("checksum", "<u8"),
        ("link_digest", "<u8"),
        ("generation", "<i4"),
        ("membership_version", "<u2"),
        ("has_incident", "<u2"),
        ("projection", "<f4", PROJECTION_SIZE),
        ("gradient_projection", "<f4", PROJECTION_SIZE),
    ]
)
Report = tuple[object, ...]


def create_report(incarnation: int, ledger: Ledger, membership_version: int) -> Report | None:
    """Return this worker's table row for its latest snapshot, if that snapshot is complete."""
    snapshot = ledger.accounts.snapshot
    if snapshot is None or snapshot.awaited_peers:
        return None
    has_incident = any(
        incident.generation >= snapshot.generation and incident.cause != "audit"
        for incident in ledger.accounts.incidents
    )
    return (
        incarnation,
        snapshot.index,
        snapshot.sketch.checksum,
        snapshot.link_digest,
        snapshot.generation,
        membership_version,
        has_incident,
        snapshot.sketch.convert_projection(),
        snapshot.gradient_projection,
    )


class AuditTable(GossipTable):
    """The latest term of each worker. A row's version is its snapshot index."""

    def __init__(self, index: int, verifier: RowVerifier) -> None:
        super().__init__(_ROW_TYPE, index, verifier, "audit term")
        self._verdict = AuditVerdict()

    def publish(self, report: Report) -> None:
        self.write_own_row(report)

    def get_verdict(self, member_indexes: Indexes, live_indexes: Indexes) -> AuditVerdict:
        """Return the latest verdict, which is incomplete while members are unreachable."""
        missing = np.setdiff1d(member_indexes, live_indexes).tolist()
        if missing and self._verdict.verdict != "failed":
            return replace(self._verdict, verdict="incomplete", missing_workers=tuple(missing))
        return self._verdict

    def check_snapshot(
        self, heartbeats: HeartbeatTable, membership_version: int, max_generation: int, now: float
    ) -> int | None:
        """Check this worker's latest snapshot. Return its generation if that has a new failure."""
        snapshot_index = int(self.rows["version"][self._own_index])
        previous = self._verdict
        is_decided = previous.snapshot_index == snapshot_index and not previous.missing_workers
        if snapshot_index == 0 or is_decided:
            return None
        member_indexes = heartbeats.member_indexes
        rows = self.take(member_indexes)
        has_reported = rows["version"] == snapshot_index
        has_reported &= rows["membership_version"] == membership_version
        has_reported &= rows["incarnation"] == heartbeats.take(member_indexes)["incarnation"]
        has_reported &= rows["generation"] <= max_generation
        if not has_reported.any():
            return None
        # A worker that was still in an earlier generation has a zero term in the latest one.
        generation = int(rows["generation"][has_reported].max())
        has_failed = previous.verdict == "failed"
        if has_failed and generation <= previous.generation:
            return None
        terms = rows[has_reported & (rows["generation"] == generation)]
        missing = tuple(member_indexes[~has_reported].tolist())
        is_closed = int(terms["link_digest"].sum()) == 0
        if terms["has_incident"].any() or (len(terms) < len(rows) and not is_closed):
            return None
        if is_closed and int(terms["checksum"].sum()) == 0:
            if not has_failed:
                self._verdict = AuditVerdict(
                    "incomplete" if missing else "passed", snapshot_index, generation, 0.0, missing
                )
            return None
        if not self.verify_rows(member_indexes, now):
            return None
        remainder, gradient = (
            float(np.linalg.norm(terms[name].sum(axis=0, dtype=np.float64)))
            for name in ("projection", "gradient_projection")
        )
        relative_error = remainder / max(gradient, 1 / FIXED_POINT_SCALE)
        self._verdict = AuditVerdict("failed", snapshot_index, generation, relative_error, missing)
        return generation
