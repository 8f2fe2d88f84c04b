"""Finds the worker that made an audit snapshot fail.

Every worker publishes its net inflow on each link at that snapshot. The two ends of a link have
exactly opposite values, and a worker's values add up to the term that it declared. A worker that
forged or swallowed mass must therefore contradict either its own term or the other end of a link.
"""

import math
from dataclasses import dataclass

import msgspec
import numpy as np
from msgspec import Struct

from gradmesh.kernels.hashing import MASK_64
from gradmesh.kernels.sketches import Sketch
from gradmesh.protocol.accounts import Snapshot
from gradmesh.protocol.context import WorkerContext
from gradmesh.protocol.gossip import Rows
from gradmesh.protocol.influence.bulletins import BulletinBoard
from gradmesh.protocol.influence.quarantine import Quarantine
from gradmesh.protocol.messages import Bulletin, BulletinKind, Counter, Unsigned
from gradmesh.protocol.online_audit import FailedSnapshot

# A live worker has this many liveness timeouts and audit periods to publish its statement.
_DEADLINE_PERIODS = 2


class Statement(Struct, frozen=True, array_like=True):
    """`link_flows` and `sketch` are those of the author's `Snapshot`."""

    incarnation: Unsigned
    generation: Counter
    sketch: Sketch
    link_flows: dict[Unsigned, Unsigned]


_decode_statements = msgspec.msgpack.Decoder(dict[Counter, Statement]).decode


@dataclass(slots=True)
class _Demand:
    """The term that a statement must explain, and since when its author has been live."""

    term: Rows
    live_since: float
    live_since_position: int


class StatementChecker:
    def __init__(
        self, context: WorkerContext, board: BulletinBoard, quarantine: Quarantine
    ) -> None:
        self._context = context
        self._board = board
        self._quarantine = quarantine
        self._published: dict[int, Statement] = {}
        self._requested_indexes: set[int] = set()
        self._failed_index = 0
        self._demands: dict[int, _Demand] = {}
        self._statements: dict[int, Statement] = {}
        self._comparison_deadline = math.inf
        self._participants: dict[int, int] = {}
        self._is_closed = self._has_new_statement = False

    def demand_statements(self, failure: FailedSnapshot, now: float) -> None:
        """Expect a statement from each worker whose complete term is in the failed snapshot."""
        position = self._context.state.progress.position
        self._requested_indexes.add(failure.snapshot_index)
        self._failed_index = failure.snapshot_index
        self._statements, self._is_closed = {}, failure.is_closed
        incarnations = failure.terms["incarnation"].tolist()
        self._participants = dict(zip(incarnations, failure.workers.tolist(), strict=True))
        self._demands = {
            worker: _Demand(term, now, position)
            for worker, term in zip(failure.workers.tolist(), failure.terms, strict=True)
            if worker != self._context.index and term["is_complete"]
        }
        for worker in list(self._demands):
            if body := self._board.get_body(worker, BulletinKind.STATEMENTS):
                self._check_statements(worker, body)

    def receive_bulletin(self, bulletin: Bulletin) -> None:
        if bulletin.author == self._context.index:
            self._published = _decode_statements(bulletin.body)
        else:
            self._check_statements(bulletin.author, bulletin.body)

    def exchange_statements(self, now: float) -> None:
        """Publish the statements that others have begun, and accuse those who withhold theirs."""
        context, position = self._context, self._context.state.progress.position
        if self._requested_indexes:
            self._publish_statements()
        if self._has_new_statement:
            # The honest end of a disputed link needs time to see the statement and to object.
            self._has_new_statement = False
            self._comparison_deadline = now + context.limits.liveness_seconds / 2
        if now >= self._comparison_deadline:
            self._comparison_deadline = math.inf
            self._compare_statements(now)
        if not self._demands:
            return
        live = set(context.get_view(now).live_indexes.tolist()) | self._quarantine.throttled_workers
        incarnations = context.heartbeats.rows["incarnation"]
        for worker, demand in list(self._demands.items()):
            if incarnations[worker] != demand.term["incarnation"]:
                del self._demands[worker]
            elif worker not in live:
                demand.live_since, demand.live_since_position = now, position
            elif (
                now - demand.live_since > _DEADLINE_PERIODS * context.limits.liveness_seconds
                and position - demand.live_since_position
                > _DEADLINE_PERIODS * context.limits.audit_rounds
            ):
                del self._demands[worker]
                self._quarantine.accuse(worker, "withheld_statement")

    def _publish_statements(self) -> None:
        context, snapshots = self._context, self._get_snapshots()
        self._requested_indexes &= set(snapshots)
        if self._requested_indexes <= set(self._published):
            return
        self._published = {
            index: Statement(
                context.state.incarnation, snapshot.generation, snapshot.sketch, snapshot.link_flows
            )
            for index, snapshot in snapshots.items()
            if index in self._requested_indexes
        }
        body = msgspec.msgpack.encode(self._published)
        self._board.publish(context.signer, BulletinKind.STATEMENTS, body)

    def _check_statements(self, author: int, body: bytes) -> None:
        snapshots = self._get_snapshots()
        for index, statement in _decode_statements(body).items():
            demand = self._demands.pop(author, None) if index == self._failed_index else None
            if demand and not _explains_term(statement, demand.term):
                self._quarantine.accuse(author, "false_statement")
                continue
            if demand:
                self._statements[author] = statement
                self._has_new_statement = True
            if snapshot := snapshots.get(index):
                self._requested_indexes.add(index)
                if self._contradicts_snapshot(statement, snapshot):
                    self._quarantine.accuse(author, "false_statement")

    def _compare_statements(self, now: float) -> None:
        """Accuse the authors of link flows that no honest worker is in a position to dispute."""
        context, has_accused = self._context, self._quarantine.has_accused
        has_had_time = context.heartbeats.updated_at > now - context.limits.liveness_seconds / 4
        for author, statement in self._statements.items():
            for incarnation, flow in statement.link_flows.items():
                peer = self._participants.get(incarnation)
                if peer is None or peer == author:
                    # In a closed snapshot, all mass moved between the workers that have terms.
                    is_false = flow != 0 and self._is_closed
                elif (other := self._statements.get(peer)) and has_had_time[[author, peer]].all():
                    is_false = (
                        flow + other.link_flows.get(statement.incarnation, 0)
                    ) & MASK_64 != 0
                    is_false &= not (has_accused(author, peer) or has_accused(peer, author))
                else:
                    is_false = False
                if is_false:
                    self._quarantine.accuse(author, "false_statement")

    def _contradicts_snapshot(self, statement: Statement, snapshot: Snapshot) -> bool:
        claimed_flow = statement.link_flows.get(self._context.state.incarnation, 0)
        own_flow = snapshot.link_flows.get(statement.incarnation, 0)
        is_comparable = statement.generation == snapshot.generation
        return is_comparable and (claimed_flow + own_flow) & MASK_64 != 0

    def _get_snapshots(self) -> dict[int, Snapshot]:
        """Return the complete snapshots that the ledger still has, if they are all durable."""
        ledger, published = self._context.state.ledger, self._context.commits.published
        durable_index = (
            (published.audit_report.version - 1) // 2 if published and published.audit_report else 0
        )
        return {
            snapshot.index: snapshot
            for snapshot in (*ledger.accounts.past_snapshots, ledger.accounts.snapshot)
            if snapshot and not snapshot.awaited_peers and snapshot.index <= durable_index
        }


def _explains_term(statement: Statement, term: Rows) -> bool:
    return bool(
        statement.incarnation == int(term["incarnation"])
        and statement.generation == int(term["generation"])
        and sum(statement.link_flows.values()) & MASK_64 == statement.sketch.fold_values()
        and np.array_equal(statement.sketch.convert_values().astype("<f4"), term["sketch"])
    )
