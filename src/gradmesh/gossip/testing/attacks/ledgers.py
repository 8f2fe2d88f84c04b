"""Mass that attackers create or destroy, and the statements with which they conceal it."""

from collections.abc import Collection

import numpy as np
from msgspec.structs import replace

from gradmesh.arrays import FloatVector
from gradmesh.gossip.accounts import PushReceived, PushSent, Snapshot
from gradmesh.gossip.context import WorkerContext
from gradmesh.gossip.influence.statements import Statement
from gradmesh.gossip.ledger import WEIGHT_INDEX
from gradmesh.gossip.messages import Message, Reply
from gradmesh.gossip.testing.attacks.guard import UnlimitedGuard
from gradmesh.kernels.hashing import MASK_64
from gradmesh.kernels.shares import FIXED_POINT_SCALE, decode_share
from gradmesh.kernels.sketches import Sketch, compute_sketch
from gradmesh.simulation import faults

_MISBOOKINGS: dict[tuple[type, type], int] = {
    (faults.SwallowedShare, PushReceived): -1,
    (faults.FalseRefund, PushReceived): 1,
    (faults.RepeatedShare, PushSent): 1,
}
_UNKNOWN_INCARNATION = 1
_UNKNOWN_PEER = -1
_STATEMENTLESS_CONCEALMENTS = ("silence", "incomplete", "no_statement")
_INCOMPLETE_CONCEALMENTS = (
    "silence",
    "incomplete",
    "unsettled_link",
    "unsettled_unknown_link",
    "understated_term",
)


class LedgerForger:
    def __init__(
        self, context: WorkerContext, guard: UnlimitedGuard, attacker_indexes: Collection[int]
    ) -> None:
        self._context = context
        self._guard = guard
        self._concealment = "none"
        self._blamed_links: dict[int, int] = {}
        self._forged_sketches: dict[int, Sketch] = {}
        publisher = guard.statement_publisher
        self._create_statement = publisher.create_statement
        self._publish_bulletin = publisher.publish_bulletin
        vars(publisher)["create_statement"] = self._forge_statement
        vars(publisher)["publish_bulletin"] = self._publish_unless_withheld
        self._colluders = sorted(set(attacker_indexes) - {context.index})
        self._inspected_entry: object = None

    def create_mass(self, mass: FloatVector) -> None:
        balance = self._context.state.ledger.balance
        balance[: len(mass)] += (mass * FIXED_POINT_SCALE).astype(np.int64)

    def create_weight(self, weight: float) -> None:
        self._context.state.ledger.balance[WEIGHT_INDEX] += round(weight * FIXED_POINT_SCALE)

    def misbook_pushes(self, attack: faults.LedgerAttack | None) -> None:
        """Undo, or add, the effect of each new push on the balance."""
        ledger = self._context.state.ledger
        for entry in reversed(ledger.uncommitted_entries):
            if entry is self._inspected_entry:
                break
            if isinstance(entry, PushSent | PushReceived) and entry.push.share:
                sign = _MISBOOKINGS.get((type(attack), type(entry)), 0)
                if sign and entry.push.generation == ledger.generation:
                    ledger.balance[:] += sign * decode_share(entry.push.share, len(ledger.balance))
        self._inspected_entry = next(reversed(ledger.uncommitted_entries), None)

    def remove_receipts(self, message: Message) -> None:
        message.header.notices = [
            n for n in message.header.notices if n.origin != self._context.index
        ]
        if isinstance(message, Reply):
            message.receipt = None

    def conceal_mass(self, attack: faults.LedgerAttack) -> None:
        """Alter the latest snapshot, so that its term and its statement do not show the lie."""
        snapshot = self._context.state.ledger.accounts.snapshot
        if snapshot is None or not snapshot.link_flows or attack.concealment == "none":
            return
        concealment = self._concealment = attack.concealment
        if concealment in _INCOMPLETE_CONCEALMENTS and _UNKNOWN_PEER not in snapshot.awaited_peers:
            snapshot.awaited_peers.append(_UNKNOWN_PEER)
        if concealment == "understated_term" and snapshot.index not in self._forged_sketches:
            # The running sketch has the shares, and none of the forged mass.
            ledger = self._context.state.ledger
            forged = compute_sketch(ledger.balance) + -ledger.balance_sketch
            self._forged_sketches[snapshot.index] = forged
        if concealment == "silence":
            snapshot.position = 2**30
        if concealment not in (*_STATEMENTLESS_CONCEALMENTS, "understated_term"):
            flows, links = snapshot.link_flows, self._select_blamed_links(attack, snapshot)
            excess = (snapshot.sketch.fold_values() - sum(flows.values())) & MASK_64
            for rank, link in enumerate(links):
                flows[link] = (flows.get(link, 0) + (excess + rank) // len(links)) & MASK_64

    def _select_blamed_links(self, attack: faults.LedgerAttack, snapshot: Snapshot) -> list[int]:
        context, concealment = self._context, attack.concealment
        incarnations = context.heartbeats.rows["incarnation"].tolist()
        if concealment.endswith("unknown_link"):
            return [_UNKNOWN_INCARNATION]
        if concealment == "disputed_colluder":
            for colluder in self._colluders:
                self._guard.accuse_falsely(colluder)
        if concealment.endswith("colluder"):
            return [incarnations[next(iter(self._colluders), context.index)]]
        if concealment in ("one_link", "all_links"):
            return sorted(snapshot.link_flows)[: 1 if concealment == "one_link" else None]
        honest = sorted(set(context.membership.members) - {context.index, *self._colluders})
        rank = context.index + snapshot.generation * (concealment == "disputed_links")
        victim = honest[rank % len(honest)]
        if concealment.startswith("disputed"):
            self._guard.accuse_falsely(victim)
        self._blamed_links[snapshot.index] = incarnations[victim]
        return [incarnations[victim]]

    def _forge_statement(self, snapshot: Snapshot) -> Statement:
        if _UNKNOWN_PEER not in snapshot.awaited_peers:
            return self._create_statement(snapshot)
        awaited_peers = [peer for peer in snapshot.awaited_peers if peer != _UNKNOWN_PEER]
        statement = self._create_statement(replace(snapshot, awaited_peers=awaited_peers))
        statement = replace(statement, is_provisional=True)
        if self._concealment == "understated_term":
            forged = self._forged_sketches.get(snapshot.index, Sketch())
            return replace(statement, sketch=statement.sketch + -forged)
        if self._concealment == "unsettled_link":
            unsettled = statement.unsettled | {self._blamed_links[snapshot.index]}
            return replace(statement, unsettled=unsettled)
        return statement

    def _publish_unless_withheld(self, statements: dict[int, Statement]) -> None:
        if self._concealment not in _STATEMENTLESS_CONCEALMENTS:
            self._publish_bulletin(statements)
