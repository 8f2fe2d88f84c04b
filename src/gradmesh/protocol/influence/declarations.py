"""Judges the net outflow that each worker declares in its audit term."""

import math
from collections import deque

import numpy as np

from gradmesh.protocol.accounts import Incident, IncidentRecorded, Snapshot
from gradmesh.protocol.context import WorkerContext
from gradmesh.protocol.gossip import Indexes
from gradmesh.protocol.heartbeats import Phase
from gradmesh.protocol.influence.flow_limits import ACCUSATION_LIMIT, MIN_WEIGHT, FlowLimiter
from gradmesh.protocol.influence.quarantine import Quarantine
from gradmesh.protocol.influence.scale import InfluenceScale, Projection

# A slow worker follows a falling scale late, so a term must exceed this many recent scales.
_SCALE_HISTORY_LENGTH = 6
# An honest worker that is over the limit at least halves its excess in each of its rounds.
_REQUIRED_SHRINKAGE = 0.9
_ADMITTED_GROWTH = 1.2
_NEW_GENERATION_ROUNDS = 60
# A worker that keeps up with the clock is accused if its term is overdue for this long.
_SILENCE_PERIODS = 2
# Forged rows can move a percentile only if there are many, so a small sample finds them.
_VERIFIED_ROW_COUNT = 3


class DeclarationMonitor:
    """Derives the scale from the audit table, and checks each new term against it.

    Attributes:
        excessive_outflows: The latest declared net outflow of each worker that is over the limit.
    """

    def __init__(
        self, context: WorkerContext, limiter: FlowLimiter, quarantine: Quarantine
    ) -> None:
        self._context = context
        self._limiter = limiter
        self._quarantine = quarantine
        self._scales: deque[InfluenceScale] = deque(maxlen=_SCALE_HISTORY_LENGTH)
        self._scale_snapshot_index = 0
        self._largest_limit = math.inf
        self._checked_snapshots = np.zeros(0, np.int64)
        self._offences: dict[int, tuple[int, float]] = {}
        self._admitted_norms: dict[int, float] = {}
        self._overdue_since: dict[tuple[int, int], tuple[int, float]] = {}
        self.excessive_outflows: dict[int, Projection] = {}

    @property
    def is_generation_new(self) -> bool:
        """Whether honest workers may still be pushing their whole gradients."""
        state = self._context.state
        age_rounds = state.progress.position - state.ledger.accounts.history[-1][1]
        return abs(age_rounds) < _NEW_GENERATION_ROUNDS

    @property
    def max_outflow_norm(self) -> float:
        """The largest net outflow that an honest worker can have, or infinity if it is unknown."""
        return self._largest_limit * max((scale.norm for scale in self._scales), default=math.inf)

    def has_declared(self, worker: int) -> bool:
        """Return whether `worker` has published a term for every snapshot that is a period old."""
        due = self._find_due_snapshot()
        if due is None:
            return True
        rows = self._context.audit_table.rows
        index = rows["snapshot_index"][worker]
        return bool(
            index == due.index
            or (index > due.index and rows["generation"][worker] >= due.generation)
        )

    def join_missed_snapshot(self, now: float) -> None:
        """Join the latest snapshot that an honest worker has taken.

        Pushes and receipts carry the index too, but peers exchange none with an overdue worker.
        """
        context = self._context
        if context.is_confirmed("snapshot_index", context.state.ledger.snapshot_index + 1, now):
            claim = int(context.heartbeats.rows["snapshot_index"].max())
            context.delivery.join_snapshot(
                context.find_confirmed_value("snapshot_index", claim, now)
            )

    def accuse_silent_workers(self, now: float) -> None:
        """Accuse the workers that train on without publishing terms."""
        context, position = self._context, self._context.state.progress.position
        due, live = self._find_due_snapshot(), context.get_view(now).live_indexes
        heartbeats = context.heartbeats.take(live)
        is_overdue = context.audit_table.rows["snapshot_index"][live] < (due.index if due else 0)
        is_overdue &= heartbeats["phase"] == Phase.TRAINING
        is_overdue &= heartbeats["position"] > position - context.limits.stale_rounds
        # Each start of a worker gets the whole time, so that a series of crashes does not add up.
        nonces = heartbeats["start_nonce"][is_overdue].tolist()
        self._overdue_since = {
            start: self._overdue_since.get(start, (position, now))
            for start in zip(live[is_overdue].tolist(), nonces, strict=True)
        }
        for (worker, _), (start_position, start_time) in self._overdue_since.items():
            if (
                position - start_position > _SILENCE_PERIODS * context.limits.audit_rounds
                and now - start_time > context.limits.liveness_seconds
                and context.audit_table.verify_rows(np.array([worker]), now)
                and context.heartbeats.verify_rows(np.array([worker]), now)
            ):
                self._quarantine.accuse(worker, "withheld_statement")

    def check_declarations(self, now: float) -> None:
        context, rows = self._context, self._context.audit_table.rows
        members = context.heartbeats.member_indexes
        snapshot_indexes = rows["snapshot_index"].astype(np.int64)
        self._update_scale(members, snapshot_indexes[members], now)
        if not self._scales:
            return
        self._checked_snapshots.resize(len(rows), refcheck=False)
        changed = members[snapshot_indexes[members] != self._checked_snapshots[members]]
        if not len(changed):
            return
        self._checked_snapshots[changed] = snapshot_indexes[changed]
        terms = context.audit_table.take(changed)
        sketches = np.nan_to_num(terms["sketch"], nan=1e30).astype(np.float64)
        outflows, weights = -sketches[:, :-1], 1 + sketches[:, -1]
        scores = np.array(list(map(self._scales[-1].compute_score, outflows, changed.tolist())))
        is_current = terms["generation"] >= context.state.ledger.generation.number
        has_false_weight = is_current & terms["is_complete"] & (weights < 4 * MIN_WEIGHT)
        limits = [ACCUSATION_LIMIT * self._limiter.get_limit(i) for i in changed.tolist()]
        is_excessive = is_current & (scores > limits)
        if not context.audit_table.verify_rows(changed[has_false_weight | is_excessive], now):
            self._checked_snapshots[changed] = 0
            return
        for row, worker in enumerate(changed.tolist()):
            self.excessive_outflows.pop(worker, None)
            if has_false_weight[row]:
                self._quarantine.accuse(worker, "excessive_outflow")
            elif is_excessive[row]:
                self._handle_excess(worker, outflows[row], int(snapshot_indexes[worker]))
            else:
                self._admitted_norms[worker] = float(np.linalg.norm(outflows[row]))

    def _find_due_snapshot(self) -> Snapshot | None:
        context, accounts = self._context, self._context.state.ledger.accounts
        latest_position = context.state.progress.position - context.limits.audit_rounds
        snapshots = (accounts.snapshot, *reversed(accounts.past_snapshots))
        return next((s for s in snapshots if s and s.position <= latest_position), None)

    def _update_scale(self, members: Indexes, snapshot_indexes: Indexes, now: float) -> None:
        """Take a new scale once most members have declared a term for a new snapshot."""
        context = self._context
        if 2 * np.count_nonzero(snapshot_indexes > self._scale_snapshot_index) <= len(members):
            return
        typical_index = int(np.sort(snapshot_indexes)[(len(members) - 1) // 2])
        reported = members[snapshot_indexes > 0]
        if not context.audit_table.verify_rows(reported, now, _VERIFIED_ROW_COUNT):
            return
        self._scale_snapshot_index = typical_index
        reported = np.setdiff1d(reported, list(self._quarantine.reasons))
        terms = context.audit_table.take(reported)
        gradients = np.nan_to_num(terms["gradient_projection"]).astype(np.float64)
        # A worker that joined the snapshot before its first round has declared a zero gradient.
        has_gradient = gradients.any(axis=1)
        if 2 * np.count_nonzero(has_gradient) <= len(reported):
            return
        self._scales.append(InfluenceScale(reported[has_gradient], gradients[has_gradient]))
        self._limiter.set_scale(self._scales[-1], is_generation_new=self.is_generation_new)
        self._largest_limit = ACCUSATION_LIMIT * max(map(self._limiter.get_limit, members.tolist()))

    def _handle_excess(self, worker: int, outflow: Projection, snapshot_index: int) -> None:
        limit = ACCUSATION_LIMIT * self._limiter.get_limit(worker)
        self.excessive_outflows[worker] = outflow
        if any(scale.compute_score(outflow, worker) <= limit for scale in self._scales):
            return
        norm = float(np.linalg.norm(outflow))
        previous_index, previous_norm = self._offences.get(worker, (0, 0.0))
        self._offences[worker] = (snapshot_index, norm)
        is_repeated = previous_index and snapshot_index - previous_index <= _SCALE_HISTORY_LENGTH
        if not is_repeated or norm < _REQUIRED_SHRINKAGE * previous_norm:
            return
        if norm > _ADMITTED_GROWTH * self._admitted_norms.get(worker, norm):
            self._quarantine.accuse(worker, "excessive_outflow")
            return
        # The limit fell below a balance that it once admitted. The worker may be honest.
        ledger = self._context.state.ledger
        ledger.record(IncidentRecorded(Incident("excess", ledger.generation.number, worker)))
