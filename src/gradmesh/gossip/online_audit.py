"""The online audit: every worker checks that the terms of a consistent snapshot sum to zero.

Pushes and receipts carry snapshot indexes, and a worker takes a snapshot before it applies anything
from a later one, so the snapshots with one index form a consistent cut. Each worker publishes its
term once the receipts have told it what was in flight. The terms spread by gossip.

If a receipt is late, the worker first publishes an incomplete term. Incomplete terms cannot prove
conservation, but they still expose a remainder larger than honest workers could have in flight.
A smaller remainder that persists is no alarm, but it makes the workers compare their links.
"""

from collections.abc import Callable, Collection
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from gradmesh.gossip.gossip import Indexes, Rows
from gradmesh.gossip.heartbeats import HeartbeatTable
from gradmesh.gossip.ledger import Ledger
from gradmesh.gossip.summarized_table import SummarizedTable
from gradmesh.gossip.verification import RowVerifier
from gradmesh.kernels.shares import FIXED_POINT_SCALE
from gradmesh.kernels.sketches import SKETCH_SIZE
from gradmesh.kernels.vectors import PROJECTION_SIZE
from gradmesh.protocol import AuditVerdict, Verdict

_ROW_TYPE = np.dtype(
    [
        ("incarnation", "<u8"),
        ("version", "<u8"),
        ("checksum", "<u8"),
        ("link_digest", "<u8"),
        ("snapshot_index", "<u4"),
        ("generation", "<i4"),
        ("membership_version", "<u2"),
        ("has_incident", "?"),
        ("is_complete", "?"),
        ("effective_weight", "<f4"),
        ("model_projection", "<f4", PROJECTION_SIZE),
        ("sketch", "<f4", SKETCH_SIZE),
        ("gradient_projection", "<f4", PROJECTION_SIZE),
    ]
)
_INCOMPLETE_TERM_DELAY_ROUNDS = 16
# Projections travel as float32, so their sum is zero only to this part of their magnitudes.
_ROUNDING_TOLERANCE = 1e-6
# Receipts get this multiple of the rounds in which all but `tolerated_count` workers reported.
_RECEIPT_TIMEOUT_FACTOR = 2


class Term(NamedTuple):
    """This worker's table row. `values` has the fields of `_ROW_TYPE` after `version`."""

    incarnation: int
    version: int
    values: tuple[object, ...]


class Expectation(NamedTuple):
    """What the terms of a snapshot are checked against.

    Attributes:
        max_outflow_norm: Bounds the error of an honest worker's missing or incomplete term.
        is_inspection_due: Given the `stall_ratio`, whether the snapshot fails without an alarm.
        age_rounds: The rounds since this worker took its latest snapshot.
    """

    membership_version: int
    max_generation: int
    live_indexes: Indexes
    quarantined: Collection[int]
    max_outflow_norm: float
    is_inspection_due: Callable[[float], bool]
    tolerated_count: int
    age_rounds: int


class FailedSnapshot(NamedTuple):
    """The terms of a snapshot that do not sum to zero.

    Attributes:
        is_closed: Whether the link digests of `workers` cancel.
        is_alarm: False if honest shares in flight could explain the sum.
    """

    snapshot_index: int
    generation: int
    workers: Indexes
    terms: Rows
    is_closed: bool
    is_alarm: bool


def create_term(
    incarnation: int,
    ledger: Ledger,
    membership_version: int,
    position: int,
    previous: Term | None,
) -> Term | None:
    """Return this worker's table row for its latest snapshot, or `previous` if that is current."""
    snapshot = ledger.accounts.snapshot
    if snapshot is None:
        return None
    is_complete = not snapshot.awaited_peers
    version = 2 * snapshot.index + is_complete
    # The position can have fallen since the snapshot.
    is_early = not is_complete and abs(position - snapshot.position) < _INCOMPLETE_TERM_DELAY_ROUNDS
    if is_early or (previous and previous.version == version):
        return previous
    has_incident = any(
        incident.generation >= snapshot.generation and incident.cause in ("lost_disk", "removed")
        for incident in ledger.accounts.incidents
    )
    values = (
        snapshot.sketch.checksum,
        snapshot.link_digest,
        snapshot.index,
        snapshot.generation,
        membership_version,
        has_incident,
        is_complete,
        snapshot.declaration.effective_weight,
        snapshot.declaration.model_projection,
        snapshot.sketch.convert_values(),
        snapshot.declaration.gradient_projection,
    )
    return Term(incarnation, version, values)


class AuditTable(SummarizedTable):
    """The latest term of each worker.

    Attributes:
        passed_index: The latest snapshot whose terms summed to exactly zero.
        stall_ratio: The ratio of the terms' sum to `max_outflow_norm`, if the latest check had
            incomplete terms and no verdict. Otherwise 0.
    """

    def __init__(self, index: int, verifier: RowVerifier) -> None:
        super().__init__(_ROW_TYPE, index, verifier, "audit term")
        self._verdict = AuditVerdict()
        self._failed_generation = -1
        self._published_term: Term | None = None
        self._quorum_index = self._reported_index = self._settled_index = self.passed_index = 0
        self._receipt_timeout_rounds = 0
        self.stall_ratio = 0.0

    def publish_term(self, term: Term) -> None:
        if term is self._published_term:
            return
        self._published_term, row = term, self.rows[self._own_index]
        if (term.incarnation, term.version) > (row["incarnation"], row["version"]):
            self.write_own_row((term.incarnation, term.version, *term.values))

    def get_verdict(self, unreachable: Collection[int]) -> AuditVerdict:
        """Return the latest verdict, which is incomplete while members are unreachable."""
        if unreachable and self._verdict.verdict != "failed":
            missing = tuple(sorted(unreachable))
            return replace(self._verdict, verdict="incomplete", missing_workers=missing)
        return self._verdict

    def is_settled(self, snapshot_index: int, age_rounds: int) -> bool:
        """Return whether no better verdict can be expected for a snapshot of this age.

        A liar can withhold receipts for good, so the timeout for them depends on the others only.
        """
        is_expired = age_rounds >= self._receipt_timeout_rounds
        return snapshot_index <= (self._reported_index if is_expired else self._settled_index)

    def check_snapshot(
        self,
        heartbeats: HeartbeatTable,
        expectation: Expectation,
        now: float,
    ) -> FailedSnapshot | None:
        """Check the own latest snapshot, and return it if it is a generation's first failure."""
        snapshot_index = int(self.rows["snapshot_index"][self._own_index])
        previous = self._verdict
        is_final = previous.verdict == "failed" or not previous.missing_workers
        if snapshot_index == 0 or (previous.snapshot_index == snapshot_index and is_final):
            return None
        if (selection := self._select_terms(heartbeats, expectation, snapshot_index)) is None:
            return None
        generation, workers, missing = selection
        terms, member_count = self.get_rows(workers), len(heartbeats.member_indexes)
        is_zero = _is_sum_zero(terms, member_count)
        is_reset_due = generation <= self._failed_generation or terms["has_incident"].any()
        if is_zero is not None or len(missing) or is_reset_due:
            self._settled_index = snapshot_index
        total = terms["sketch"].sum(axis=0, dtype=np.float64)
        remainder = float(np.linalg.norm(total[:-1]))
        self.stall_ratio = 0.0
        is_closed = is_zero is not None and int(terms["link_digest"].sum()) == 0
        failure = FailedSnapshot(
            snapshot_index, generation, workers, terms, is_closed, is_alarm=True
        )
        if is_zero is None:
            max_outflow_norm = expectation.max_outflow_norm
            unreachable = np.setdiff1d(missing, expectation.live_indexes)
            heartbeat_rows = heartbeats.get_rows(unreachable)
            if _may_hold_mass(heartbeat_rows, generation):
                return None
            exact_count = np.count_nonzero(terms["is_complete"] & ~terms["has_incident"])
            is_explained = remainder <= (member_count - exact_count) * max_outflow_norm
            # A worker may have joined the generation after its last heartbeat.
            if is_explained or _may_hold_mass(heartbeat_rows, generation - 1):
                if len(missing) == len(unreachable) and not is_reset_due:
                    self.stall_ratio = remainder / max_outflow_norm
                is_due = expectation.is_inspection_due(self.stall_ratio)
                is_verified = is_due and self.verify_rows(workers, now)
                return failure._replace(is_alarm=False) if is_verified else None
        if generation <= self._failed_generation:
            return None
        self._settled_index, missing_workers = snapshot_index, tuple(missing.tolist())
        if is_zero:
            self.passed_index = snapshot_index
            verdict: Verdict = "incomplete" if missing_workers else "passed"
            self._verdict = AuditVerdict(verdict, snapshot_index, generation, 0.0, missing_workers)
            return None
        if not self.verify_rows(workers, now):
            return None
        self._record_failure(failure, remainder, missing_workers)
        return failure

    def _select_terms(
        self, heartbeats: HeartbeatTable, expectation: Expectation, snapshot_index: int
    ) -> tuple[int, Indexes, Indexes] | None:
        """Return the snapshot's generation, the workers with a term in it, and those without any.

        The result is None until every live worker has reported.
        """
        live_indexes = expectation.live_indexes
        is_expected = np.zeros(len(self.rows), bool)
        is_expected[heartbeats.member_indexes] = True
        is_expected[list(expectation.quarantined)] = False
        has_reported = is_expected & (self.rows["snapshot_index"] == snapshot_index)
        late_count = np.count_nonzero(has_reported[live_indexes] != is_expected[live_indexes])
        if late_count <= expectation.tolerated_count and self._quorum_index != snapshot_index:
            self._quorum_index = snapshot_index
            self._receipt_timeout_rounds = _RECEIPT_TIMEOUT_FACTOR * expectation.age_rounds
        if late_count:
            return None
        self._reported_index = snapshot_index
        has_reported &= self.rows["membership_version"] == expectation.membership_version
        has_reported &= self.rows["incarnation"] == heartbeats.rows["incarnation"]
        has_reported &= self.rows["generation"] <= expectation.max_generation
        generation = int(self.rows["generation"].max(where=has_reported, initial=-1))
        # A worker that was still in an earlier generation has a zero term in the latest one.
        workers = np.flatnonzero(has_reported & (self.rows["generation"] == generation))
        missing = np.flatnonzero(is_expected & ~has_reported)
        return generation, workers, missing

    def _record_failure(
        self, failure: FailedSnapshot, remainder: float, missing_workers: tuple[int, ...]
    ) -> None:
        gradient_sum = failure.terms["gradient_projection"].sum(axis=0, dtype=np.float64)
        error = remainder / max(float(np.linalg.norm(gradient_sum)), 1 / FIXED_POINT_SCALE)
        self._failed_generation = failure.generation
        self._verdict = AuditVerdict(
            "failed", failure.snapshot_index, failure.generation, error, missing_workers
        )


def _may_hold_mass(heartbeat_rows: Rows, generation: int) -> bool:
    """An unreachable worker's balance dates from a time when the limits may have differed."""
    is_recent = heartbeat_rows["generation"] >= generation
    return bool(np.any(is_recent | (heartbeat_rows["incarnation"] == 0)))


def _is_sum_zero(terms: Rows, member_count: int) -> bool | None:
    """Return whether the terms sum to zero, or None if they may leave out mass that exists."""
    is_closed = int(terms["link_digest"].sum()) == 0
    if not terms["is_complete"].all() or terms["has_incident"].any():
        return None
    if not is_closed:
        return False if len(terms) == member_count else None
    sketches = terms["sketch"].astype(np.float64)
    tolerance = _ROUNDING_TOLERANCE * np.abs(sketches).sum(axis=0)
    is_sketch_zero = bool(np.all(np.abs(sketches.sum(axis=0)) <= tolerance))
    return is_sketch_zero and int(terms["checksum"].sum()) == 0
