"""Finds the worker that made an audit snapshot fail, from the statements of all workers.

A worker that created or discarded mass must contradict its own term or the other end of a link, or
withhold its statement. It is accused only of what no honest worker can be made to do. Where a liar
could have caused the evidence, peers refuse its pushes instead. See journal/audit-evidence.md.
"""

from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass

import numpy as np

from gradmesh.gossip.accounts import Incident, IncidentRecorded
from gradmesh.gossip.context import WorkerContext
from gradmesh.gossip.gossip import Rows
from gradmesh.gossip.influence.bulletins import BulletinBoard
from gradmesh.gossip.influence.inspection import Inspection, Moment, Outcome
from gradmesh.gossip.influence.quarantine import Quarantine
from gradmesh.gossip.influence.scale import Projection
from gradmesh.gossip.influence.statements import (
    Statement,
    StatementPublisher,
    decode_statements,
)
from gradmesh.gossip.messages import Bulletin, BulletinKind
from gradmesh.gossip.online_audit import FailedSnapshot
from gradmesh.kernels.hashing import MASK_64

# A live worker has this many liveness timeouts and audit periods to publish its statement.
_DEADLINE_PERIODS = 2
# Its pushes are refused after one audit period and this many ticks.
_REFUSAL_TICKS = 2
# Honest shares in flight are below this part of the outflow limit, unless a generation is new.
_MAX_IN_FLIGHT_EXCESS = 0.5
# Incomplete terms leave the audit stalled if their sum is above this part of the outflow limit.
_STALL_FRACTION = 1 / 16
# A stalled audit is inspected after this many audit periods and ticks, then less and less often.
_STALL_PERIODS = (2, 4, 8, 16, 32)


@dataclass(slots=True)
class _Demand:
    """A worker's oldest statement that is still unexplained."""

    created_at: Moment
    withheld_since: Moment
    is_alarm: bool = False


class StatementChecker:
    """`measure_excess` gives the ratio of a worker's net outflow to its limit."""

    def __init__(
        self,
        context: WorkerContext,
        board: BulletinBoard,
        quarantine: Quarantine,
        measure_excess: Callable[[int, Projection], float],
    ) -> None:
        self._measure_excess = measure_excess
        self._context = context
        self._board = board
        self._quarantine = quarantine
        self.publisher = StatementPublisher(context, board, quarantine)
        # The latest failure, preceded by an earlier one that still has contradictions to judge.
        self._inspections: list[Inspection] = []
        self._received: dict[int, dict[int, Statement]] = {}
        self._demands: dict[int, _Demand] = {}
        self._refusal_counts: Counter[int] = Counter()
        self._known_quarantined: set[int] = set()
        self._stalled_since: Moment | None = None
        self._stall_count = 0
        self._refused_workers: set[int] = set()
        # By accuser and accused: the accuser's start nonce, and `last_generation`.
        self._disputes: dict[tuple[int, int], tuple[int, int]] = {}

    def is_refused(self, peer: int) -> bool:
        """Return whether to exchange no mass with `peer`, although it may not be accused."""
        return peer in self._refused_workers or peer in self.publisher.disputed_peers

    def is_inspection_due(self, stall_ratio: float, now: float) -> bool:
        """Return whether incomplete terms have kept the audit from a verdict for too long."""
        if stall_ratio <= _STALL_FRACTION:
            return False
        if stall_ratio > 1 and not self._stall_count:
            return True
        self._stalled_since = self._stalled_since or self._get_moment(now)
        count = _STALL_PERIODS[min(self._stall_count, len(_STALL_PERIODS) - 1)]
        seconds = count * self._context.limits.tick_seconds
        return self._has_elapsed(self._stalled_since, self._get_moment(now), seconds, count)

    def demand_statements(self, failure: FailedSnapshot, now: float) -> None:
        """Expect a statement from each worker whose term is in the failed snapshot."""
        self.publisher.request_statement(failure.snapshot_index)
        unjudged = [inspection for inspection in self._inspections if inspection.contradictions]
        self._inspections = [*unjudged[:1], Inspection(failure)]
        # A series of failures must not restart a worker's deadline.
        start = self._stalled_since = self._get_moment(now)
        self._stall_count = 0 if failure.is_alarm else self._stall_count + 1
        self._demands = {
            worker: self._demands.get(worker) or _Demand(start, start)
            for worker in failure.workers.tolist()
            if worker != self._context.index
        }
        for worker, demand in self._demands.items():
            demand.is_alarm |= failure.is_alarm
            if body := self._board.get_body(worker, BulletinKind.STATEMENTS):
                try:
                    self._received[worker] = decode_statements(body)
                except ValueError:
                    self._quarantine.accuse_worker(worker, "protocol_violation")

    def receive_bulletin(self, bulletin: Bulletin) -> None:
        statements = decode_statements(bulletin.body)
        self.publisher.receive_statements(bulletin.author, statements)
        if self._inspections and bulletin.author != self._context.index:
            self._received[bulletin.author] = statements

    def exchange_statements(self, now: float) -> None:
        """Publish this worker's statements, and judge those of the others."""
        self.publisher.publish_statements()
        if self._context.audit_table.stall_ratio <= _STALL_FRACTION:
            self._stalled_since, self._stall_count = None, 0
        if not self._inspections:
            return
        moment, received = self._get_moment(now), self._received
        self._received, self._refused_workers = {}, set()
        for inspection in self._inspections:
            for author in received.keys() & inspection.terms.keys():
                statement = received[author].get(inspection.failure.snapshot_index)
                self._take_statement(inspection, author, statement, moment)
            self._judge_contradictions(inspection, moment)
        if self._demands:
            self._judge_demands(self._inspections[-1], moment)
        context = self._context
        is_ending = 0 < context.end_position - moment.position <= context.limits.stale_rounds
        if self._demands and is_ending and context.audit_table.stall_ratio > 1:
            # The deadlines would outlast the job. A reset removes the remainder and extends it.
            self._request_reset(Incident("excess", self._inspections[-1].failure.generation))

    def _take_statement(
        self, inspection: Inspection, author: int, statement: Statement | None, now: Moment
    ) -> None:
        failure, context = inspection.failure, self._context
        accounts, previous = context.state.ledger.accounts, inspection.statements.get(author)
        # `age` counts the later snapshots. A ledger and an honest bulletin keep 3 past ones.
        age = sum(snapshot.index >= failure.snapshot_index for snapshot in accounts.past_snapshots)
        term = inspection.terms[author]
        if statement and (
            statement.incarnation != int(term["incarnation"])
            or (statement.is_provisional and term["is_complete"])
        ):
            # It may be older than the term.
            statement = None
        if statement == previous or (previous and not previous.is_provisional and age > 2):
            return
        if statement is None:
            if age <= 2:
                # The other ends may never see it, so it must not count against them.
                inspection.remove_statement(author)
                self._renew_demand(author, now)
            return
        if not self._is_plausible(inspection, author, statement):
            inspection.remove_statement(author)
            self._quarantine.accuse_worker(author, "false_statement")
            return
        if age > 1:
            inspection.late_authors.add(author)
        if not term["is_complete"] and self._is_understated(author, term, statement):
            inspection.unverifiable_workers.add(author)
        inspection.add_statement(author, statement, now)
        self._renew_demand(author, now)

    def _is_understated(self, author: int, term: Rows, statement: Statement) -> bool:
        """Return whether `statement` differs from `term` by more than shares in flight would."""
        declared = np.nan_to_num(term["sketch"][:-1]).astype(float)
        in_flight = statement.sketch.convert_values()[:-1] - declared
        return self._measure_excess(author, in_flight) > _MAX_IN_FLIGHT_EXCESS

    def _renew_demand(self, worker: int, now: Moment) -> None:
        latest = self._inspections[-1]
        if worker in latest.terms:
            self._demands.setdefault(worker, _Demand(now, now, latest.failure.is_alarm))

    def _is_plausible(self, inspection: Inspection, author: int, statement: Statement) -> bool:
        """Return whether `statement` explains its author's term with links that can exist."""
        term, start_nonce = inspection.terms[author], self._get_start_nonce(author)
        sketch = statement.sketch.convert_values().astype("<f4")
        if (
            statement.generation != int(term["generation"])
            or sum(statement.link_flows.values()) & MASK_64 != statement.sketch.fold_values()
            or (term["is_complete"] and not np.array_equal(sketch, term["sketch"]))
        ):
            return False
        for incarnation in statement.find_used_links():
            peer = inspection.participants.get(incarnation, author)
            # In a closed snapshot, all mass moved between the workers that have terms.
            if peer == author and inspection.failure.is_closed:
                return False
            nonce, last_generation = self._disputes.get((author, peer), (None, 0))
            if nonce == start_nonce and statement.generation > last_generation:
                return False
        return True

    def _judge_contradictions(self, inspection: Inspection, now: Moment) -> None:
        """An honest end accuses the other one, and exchanges no mass with it from then on."""
        table, timeout = self._context.heartbeats, self._context.limits.liveness_seconds
        quarantined = self._quarantine.fully_quarantined_workers
        if inspection.contradictions:
            self._request_reset(Incident("audit", inspection.failure.generation))
        for pair, contradiction in list(inspection.contradictions.items()):
            worker, peer = pair
            if peer in inspection.late_authors or quarantined & set(pair):
                del inspection.contradictions[pair]
            elif self._quarantine.has_accused(worker, peer):
                self._record_dispute(inspection, pair, now)
            elif table.updated_at[worker] < now.time - timeout:
                del inspection.contradictions[pair]
            elif self._has_missed_deadline(contradiction.found_at, now):
                del inspection.contradictions[pair]
                self._quarantine.accuse_worker(worker, "false_statement")
            elif self._is_overdue(contradiction.found_at, now):
                self._refused_workers.add(worker)

    def _record_dispute(self, inspection: Inspection, pair: tuple[int, int], now: Moment) -> None:
        """Note the last generation in which the accuser `pair[0]` may have used the link."""
        contradiction, accuser = inspection.contradictions[pair], pair[0]
        if contradiction.last_generation is None:
            own_generation = self._context.state.ledger.generation.number
            is_ahead = self._context.heartbeats.rows["generation"][accuser] > own_generation
            contradiction.last_generation = own_generation + int(is_ahead)
        if self._is_overdue(contradiction.found_at, now):
            del inspection.contradictions[pair]
            nonce = self._get_start_nonce(accuser)
            if self._disputes.get(pair, (None, 0))[0] != nonce:
                self._disputes[pair] = nonce, contradiction.last_generation

    def _judge_demands(self, inspection: Inspection, now: Moment) -> None:
        context = self._context
        live = set(context.get_view(now.time).live_indexes.tolist())
        live |= self._quarantine.throttled_workers
        has_passed = context.audit_table.passed_index >= inspection.failure.snapshot_index
        quarantined = self._quarantine.fully_quarantined_workers
        has_new_quarantine = bool(quarantined - self._known_quarantined)
        self._known_quarantined = quarantined
        incarnations = set(context.heartbeats.rows["incarnation"].tolist())
        for worker, demand in list(self._demands.items()):
            term = inspection.terms[worker]
            outcome = inspection.find_outcome(worker, incarnations)
            if outcome != Outcome.WITHHELD or worker not in live:
                demand.withheld_since = now
            if outcome == Outcome.WAITING:
                demand.created_at = now
            if (
                outcome == Outcome.EXPLAINED
                or context.heartbeats.rows["incarnation"][worker] != term["incarnation"]
                or (has_passed and not demand.is_alarm)
                or (has_new_quarantine and outcome != Outcome.WITHHELD)
            ):
                del self._demands[worker]
            elif self._has_missed_deadline(demand.withheld_since, now):
                del self._demands[worker]
                self._quarantine.accuse_worker(worker, "withheld_statement")
            elif outcome == Outcome.UNVERIFIABLE and self._has_missed_deadline(
                demand.created_at, now, 1 << self._refusal_counts[worker]
            ):
                self._refusal_counts[worker] += 1
                del self._demands[worker]
            elif self._is_overdue(demand.created_at, now):
                self._refuse_worker(worker, demand, inspection.failure.generation, now)

    def _refuse_worker(self, worker: int, demand: _Demand, generation: int, now: Moment) -> None:
        """Stop `worker` from forging, and remove what it may have forged unless it has crashed."""
        self._refused_workers.add(worker)
        seconds = _REFUSAL_TICKS * self._context.limits.tick_seconds
        is_running = self._context.heartbeats.updated_at[worker] > now.time - seconds / 2
        if is_running and self._has_elapsed(demand.created_at, now, 2 * seconds, 2):
            self._request_reset(Incident("excess", generation, worker))

    def _request_reset(self, incident: Incident) -> None:
        ledger, generation = self._context.state.ledger, incident.generation
        if ledger.generation.number == generation and not ledger.find_incident(generation):
            ledger.record_entry(IncidentRecorded(incident))

    def _is_overdue(self, start: Moment, now: Moment) -> bool:
        return self._has_elapsed(start, now, _REFUSAL_TICKS * self._context.limits.tick_seconds, 1)

    def _has_missed_deadline(self, start: Moment, now: Moment, factor: int = 1) -> bool:
        count = factor * _DEADLINE_PERIODS
        return self._has_elapsed(start, now, count * self._context.limits.liveness_seconds, count)

    def _has_elapsed(self, start: Moment, now: Moment, seconds: float, period_count: int) -> bool:
        rounds = period_count * self._context.limits.audit_rounds
        return now.position - start.position > rounds and now.time - start.time > seconds

    def _get_moment(self, now: float) -> Moment:
        return Moment(now, self._context.state.progress.position)

    def _get_start_nonce(self, worker: int) -> int:
        return int(self._context.heartbeats.rows["start_nonce"][worker])
