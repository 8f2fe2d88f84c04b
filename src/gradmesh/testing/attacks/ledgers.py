"""Mass that attackers create or destroy, and the statements with which they conceal it."""

from collections.abc import Collection

import numpy as np

from gradmesh.arrays import FloatVector
from gradmesh.kernels.hashing import MASK_64
from gradmesh.kernels.shares import FIXED_POINT_SCALE, decode_share
from gradmesh.protocol.accounts import PushReceived, PushSent, Snapshot
from gradmesh.protocol.context import WorkerContext
from gradmesh.protocol.ledger import WEIGHT_INDEX
from gradmesh.testing import faults

_MISBOOKINGS: dict[tuple[type, type], int] = {
    (faults.SwallowedShare, PushReceived): -1,
    (faults.FalseRefund, PushReceived): 1,
    (faults.RepeatedShare, PushSent): 1,
}
_UNKNOWN_INCARNATION = 1


class LedgerForger:
    def __init__(self, context: WorkerContext, attacker_indexes: Collection[int]) -> None:
        self._context = context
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

    def conceal_mass(self, attack: faults.LedgerAttack) -> None:
        """Alter the latest snapshot, so that its term and its statement do not show the lie."""
        snapshot = self._context.state.ledger.accounts.snapshot
        if snapshot is None or not snapshot.link_flows or attack.concealment == "none":
            return
        if attack.concealment == "silence":
            snapshot.position, snapshot.awaited_peers = 2**30, [-1]
        elif attack.concealment == "incomplete":
            snapshot.awaited_peers = [-1]
        else:
            flows, links = snapshot.link_flows, self._select_blamed_links(attack, snapshot)
            excess = (snapshot.sketch.fold_values() - sum(flows.values())) & MASK_64
            for rank, link in enumerate(links):
                flows[link] = (flows.get(link, 0) + (excess + rank) // len(links)) & MASK_64

    def _select_blamed_links(self, attack: faults.LedgerAttack, snapshot: Snapshot) -> list[int]:
        if attack.concealment == "unknown_link":
            return [_UNKNOWN_INCARNATION]
        if attack.concealment == "colluder":
            context = self._context
            colluder = next(iter(self._colluders), context.index)
            return [int(context.heartbeats.rows["incarnation"][colluder])]
        return sorted(snapshot.link_flows)[: 1 if attack.concealment == "one_link" else None]
