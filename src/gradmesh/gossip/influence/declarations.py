"""Judges the net outflow that each worker declares in its audit term."""

import math
from collections import deque

import numpy as np

from gradmesh.gossip.accounts import Incident, IncidentRecorded, Snapshot
from gradmesh.gossip.context import WorkerContext
from gradmesh.gossip.gossip import QUANTILE_SAMPLE_SIZE, Indexes, Rows
from gradmesh.gossip.heartbeats import Phase
from gradmesh.gossip.influence.allowances import AllowanceTable
from gradmesh.gossip.influence.flow_limits import ACCUSATION_LIMIT, MIN_WEIGHT, FlowLimiter
from gradmesh.gossip.influence.headroom import MIN_LIMITED_EXCESS, HeadroomLimiter
from gradmesh.gossip.influence.quarantine import Quarantine
from gradmesh.gossip.influence.scale import InfluenceScale, Projection
from gradmesh.protocol import THROTTLE_REASON

# A slow worker follows a falling scale late, so a term must exceed this many recent scales.
_SCALE_HISTORY_LENGTH = 6
# An honest worker that is over the limit at least halves its excess in each of its rounds.
_REQUIRED_SHRINKAGE = 0.9
_ADMITTED_GROWTH = 1.05
# Workers take their scales from different terms. Only a norm above this multiple of the limit is
# an offence the first time, and only a score above it lets one worker's view cause a reset.
_IMMEDIATE_LIMIT = 1.5
NEW_GENERATION_ROUNDS = 60
# A worker that keeps up with the clock is accused if its term is overdue for this long.
_SILENCE_PERIODS = 2


class DeclarationMonitor:
    """Derives the scale from the audit table, and checks each new term against it.

    Attributes:
        overdue_workers: Those without a term for the latest snapshot that is a period old.
    """

    def __init__(
        self,
        context: WorkerContext,
        limiter: FlowLimiter,
        allowances: AllowanceTable,
        quarantine: Quarantine,
    ) -> None:
        self._context = context
        self._limiter = limiter
        self._allowances = allowances
        self._quarantine = quarantine
        self._scales: deque[InfluenceScale] = deque(maxlen=_SCALE_HISTORY_LENGTH)
        self._scale_snapshot_index = 0
        self._outflow_limits: deque[float] = deque(maxlen=_SCALE_HISTORY_LENGTH)
        self._checked_versions = np.zeros(0, np.uint64)
        self._offences: dict[int, tuple[int, float]] = {}
        # By worker, the snapshot index and start nonce of its latest gradient over the limit.
        self._unclipped_terms: dict[int, tuple[int, int]] = {}
        self._admitted_norms: dict[int, tuple[int, float]] = {}
        self._overdue_since: dict[tuple[int, int], tuple[int, float]] = {}
        self.overdue_workers: set[int] = set()
        self.headrooms = HeadroomLimiter(context)

    @property
    def age_rounds(self) -> int:
        """The rounds since this worker joined its generation."""
        state = self._context.state
        return abs(state.progress.position - state.ledger.accounts.history[-1][1])

    @property
    def is_generation_new(self) -> bool:
        """Whether honest workers may still be pushing their whole gradients."""
        return self.age_rounds < NEW_GENERATION_ROUNDS

    @property
    def max_outflow_norm(self) -> float:
        """The largest net outflow that an honest worker can have, or infinity if it is unknown."""
        if self._find_unsettled_workers():
            return math.inf
        return max(self._outflow_limits, default=math.inf)

    def update_overdue_workers(self) -> None:
        if due := self._find_due_snapshot():
            rows = self._context.audit_table.rows
            indexes = rows["snapshot_index"]
            is_overdue = (indexes < due.index) | (rows["generation"] < due.generation) & (
                indexes > due.index
            )
            # A term that is always ahead would never be compared with the others.
            is_overdue |= indexes > self._context.state.ledger.snapshot_index
            self.overdue_workers = set(np.flatnonzero(is_overdue).tolist())
        else:
            self.overdue_workers = set()

    def find_audited_workers(self, now: float) -> Indexes:
        """Return the live workers that owe terms. A throttled one does, although it is excluded."""
        context, live = self._context, self._context.get_view(now).live_indexes
        min_time = now - context.limits.liveness_seconds
        throttled = self._quarantine.throttled_members
        throttled = {w for w in throttled if context.heartbeats.updated_at[w] >= min_time}
        return np.union1d(live, list(throttled)) if throttled else live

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
        """Accuse the workers that train on without terms, or throttled without complete ones."""
        context, position = self._context, self._context.state.progress.position
        due, live = self._find_due_snapshot(), self.find_audited_workers(now)
        table = context.heartbeats
        heartbeats = table.get_rows(live)
        is_overdue = context.audit_table.rows["snapshot_index"][live] < (due.index if due else 0)
        if unsettled := self._find_unsettled_workers():
            is_overdue |= np.isin(live, unsettled)
        is_overdue &= heartbeats["phase"] == Phase.TRAINING
        is_overdue &= heartbeats["position"] > position - context.limits.stale_rounds
        # Each start of a worker gets the whole time, so that a series of crashes does not add up.
        nonces, positions = heartbeats["start_nonce"][is_overdue].tolist(), table.rows["position"]
        self._overdue_since = {
            (worker, nonce): self._overdue_since.get((worker, nonce), (positions[worker], now))
            for worker, nonce in zip(live[is_overdue].tolist(), nonces, strict=True)
        }
        # The rounds are those of the silent worker, because one that has stopped owes no term.
        for (worker, _), (start_position, start_time) in self._overdue_since.items():
            if (
                positions[worker] - start_position > _SILENCE_PERIODS * context.limits.audit_rounds
                and now - start_time > context.limits.liveness_seconds
                and context.audit_table.verify_rows(np.array([worker]), now)
                and table.verify_rows(np.array([worker]), now)
            ):
                self._quarantine.accuse_worker(worker, "withheld_statement")

    def check_declarations(self, now: float) -> None:
        context, rows = self._context, self._context.audit_table.rows
        members = context.heartbeats.member_indexes
        snapshot_indexes = rows["snapshot_index"].astype(np.int64)
        self._update_scale(members, snapshot_indexes[members], now)
        if not self._scales:
            return
        self._checked_versions.resize(len(rows), refcheck=False)
        changed = members[rows["version"][members] != self._checked_versions[members]]
        if unsettled := self._find_unsettled_workers():
            changed = np.setdiff1d(changed, unsettled)
        if not len(changed):
            return
        self._checked_versions[changed] = rows["version"][changed]
        terms = context.audit_table.get_rows(changed)
        sketches = np.nan_to_num(terms["sketch"], nan=1e30).astype(np.float64)
        outflows, weights = -sketches[:, :-1], 1 + sketches[:, -1]
        is_current = terms["generation"] >= context.state.ledger.generation.number
        has_false_weight = is_current & terms["is_complete"] & (weights < 4 * MIN_WEIGHT)
        excesses = is_current * [
            self._compute_excess(worker, outflow, self._scales[-1])
            for worker, outflow in zip(changed.tolist(), outflows, strict=True)
        ]
        is_decisive = has_false_weight | (excesses > MIN_LIMITED_EXCESS)
        if not context.audit_table.verify_rows(changed[is_decisive], now):
            self._checked_versions[changed] = 0
            return
        for row, worker in enumerate(changed.tolist()):
            index = int(snapshot_indexes[worker])
            margin = self._allowances.get_peer_margin(worker, self._scales[-1])
            self.headrooms.set_outflow(worker, index, outflows[row], float(excesses[row]), margin)
            if has_false_weight[row]:
                self._quarantine.accuse_worker(worker, "protocol_violation")
            elif excesses[row] > 1:
                self._handle_excess(worker, outflows[row], index)
            else:
                norm = float(np.linalg.norm(outflows[row]))
                self._admitted_norms[worker] = (int(terms["generation"][row]), norm)
            if excesses[row] > MIN_LIMITED_EXCESS:
                self._check_gradient(worker, terms[row])

    def _find_unsettled_workers(self) -> list[int]:
        """Return the throttled workers whose terms count large pending shares as outflow."""
        is_complete = self._context.audit_table.rows["is_complete"]
        workers = self._quarantine.throttled_members
        return [worker for worker in workers if not is_complete[worker]]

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
        if not context.audit_table.verify_rows(reported, now, QUANTILE_SAMPLE_SIZE):
            return
        self._scale_snapshot_index = typical_index
        reported = np.setdiff1d(reported, list(self._quarantine.reasons))
        terms = context.audit_table.get_rows(reported)
        gradients = np.nan_to_num(terms["gradient_projection"]).astype(np.float64)
        # A worker that joined the snapshot before its first round has declared a zero gradient.
        has_gradient = gradients.any(axis=1)
        # Workers have read different terms, so one near this bound may get no scale and no limits.
        if np.count_nonzero(has_gradient) <= 2 * context.limits.tolerated_count:
            return
        self._scales.append(InfluenceScale(reported[has_gradient], gradients[has_gradient]))
        scale = self._limiter.scale = self._scales[-1]
        limit = max(self._allowances.get_limit(worker, scale) for worker in members.tolist())
        self._outflow_limits.append(ACCUSATION_LIMIT * limit * scale.norm)

    def measure_excess(self, worker: int, outflow: Projection) -> float:
        """Return the smallest `_compute_excess` over the recent scales."""
        return min((self._compute_excess(worker, outflow, s) for s in self._scales), default=0.0)

    def _compute_excess(self, worker: int, outflow: Projection, scale: InfluenceScale) -> float:
        """Return the ratio of `outflow` to the limit for an accusation."""
        limit = ACCUSATION_LIMIT * self._allowances.get_limit(worker, scale, outflow)
        return scale.compute_lenient_score(outflow, worker) / limit

    def _check_gradient(self, worker: int, term: Rows) -> None:
        """Accuse a worker that does not clip its gradient, although receivers hold its outflow."""
        gradient = np.nan_to_num(term["effective_weight"] * term["gradient_projection"])
        index = int(term["snapshot_index"])
        if len(self._scales) == 1 or self.measure_excess(worker, gradient.astype(np.float64)) <= 1:
            return
        # A worker that has just restarted has no scale, so one such term is no offence.
        nonce = int(self._context.heartbeats.rows["start_nonce"][worker])
        previous_index, previous_nonce = self._unclipped_terms.get(worker, (index, nonce))
        if 0 < index - previous_index <= _SCALE_HISTORY_LENGTH and nonce == previous_nonce:
            self._quarantine.accuse_worker(worker, THROTTLE_REASON)
        self._unclipped_terms[worker] = index, nonce

    def _handle_excess(self, worker: int, outflow: Projection, snapshot_index: int) -> None:
        excess = self.measure_excess(worker, outflow)
        # The first scale comes from half of the terms, and the first terms predate all limits.
        if excess <= 1 or len(self._scales) == 1:
            return
        ledger, norm = self._context.state.ledger, float(np.linalg.norm(outflow))
        generation = ledger.generation.number
        admitted_generation, admitted_norm = self._admitted_norms.get(worker, (generation, norm))
        has_grown = admitted_generation < generation or norm > _ADMITTED_GROWTH * admitted_norm
        previous_index, previous_norm = self._offences.get(worker, (0, 0.0))
        self._offences[worker] = (snapshot_index, norm)
        is_repeated = (
            previous_index and 0 < snapshot_index - previous_index <= _SCALE_HISTORY_LENGTH
        )
        is_persistent = is_repeated and norm >= _REQUIRED_SHRINKAGE * previous_norm
        # While the scale grows, the worker may have followed a later one than this worker has.
        is_large = snapshot_index <= self._scale_snapshot_index and all(
            norm > _IMMEDIATE_LIMIT * self._allowances.get_limit(worker, s, outflow) * s.norm
            for s in self._scales
        )
        is_throttled = worker in self._quarantine.throttled_workers
        if has_grown and (is_persistent or is_large):
            self._quarantine.accuse_worker(worker, THROTTLE_REASON)
        elif is_persistent and excess * ACCUSATION_LIMIT > _IMMEDIATE_LIMIT and not is_throttled:
            # The limit fell below a balance that it once admitted. The worker may be honest.
            self._admitted_norms[worker] = (generation, min(admitted_norm, norm))
            ledger.record_entry(IncidentRecorded(Incident("excess", generation, worker)))
