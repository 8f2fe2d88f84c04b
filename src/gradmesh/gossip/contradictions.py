"""Pairs of signed heartbeats that show that a worker has lost part of its disk.

The newer row of a pair has replaced the older one in the tables, but the worker must still learn
what the older one says. So the pair travels with the heartbeats until the worker's row resolves it.
"""

import numpy as np

from gradmesh.gossip.gossip import DecodedUpdate, Rows
from gradmesh.gossip.heartbeats import HeartbeatTable, get_start_version
from gradmesh.gossip.messages import Contradiction, ProtocolViolationError

_MAX_PAIRS_PER_MESSAGE = 4
# The incarnation in which the rows fork, and the round that the worker fell from. 0 means none.
Severity = tuple[int, int]


class ContradictionTracker:
    """Keeps the most severe unresolved pair of each other worker. Every pair is verified."""

    def __init__(self, table: HeartbeatTable, own_index: int) -> None:
        self._table = table
        self._own_index = own_index
        self._pairs: dict[int, Rows] = {}

    def inspect_update(self, update: DecodedUpdate, now: float) -> None:
        """Compare `update` with the table, before it is merged."""
        table, indexes, rows = self._table, update.indexes, update.rows
        known = table.get_rows(indexes)
        is_other_start = rows["start_nonce"] != known["start_nonce"]
        if not is_other_start.any():
            return
        is_other_start &= (rows["incarnation"] > 0) & (known["incarnation"] > 0)
        for offset in np.flatnonzero(is_other_start & (indexes != self._own_index)).tolist():
            index = int(indexes[offset])
            pair = np.array(sorted((rows[offset], known[offset]), key=_get_order), rows.dtype)
            if not self._is_more_severe(index, pair):
                continue
            is_known_valid = table.verify_rows(indexes[offset : offset + 1], now)
            if not (is_known_valid and table.check_received_row(update, offset, now)):
                return
            self._pairs[index] = pair

    def take_contradictions(self) -> list[Contradiction]:
        """Return the unresolved pairs for the next message, in rotation."""
        contradictions = []
        for index in list(self._pairs)[:_MAX_PAIRS_PER_MESSAGE]:
            pair = self._pairs.pop(index)
            if any(self._measure_severity(index, pair)):
                self._pairs[index] = pair
                contradictions.append(Contradiction(index, pair.tobytes()))
        return contradictions

    def receive_contradictions(self, contradictions: list[Contradiction]) -> list[Rows]:
        """Store the pairs of other workers, and return those of this worker."""
        own_pairs = []
        for contradiction in contradictions[:_MAX_PAIRS_PER_MESSAGE]:
            index = contradiction.index
            pair = np.frombuffer(contradiction.rows, self._table.rows.dtype)
            if len(pair) != 2:
                raise ValueError(f"a contradiction has {len(pair)} rows, expected 2")
            if index >= len(self._table.rows) or not self._is_more_severe(index, pair):
                continue
            if not all(self._table.is_authentic(index, row) for row in pair):
                raise ProtocolViolationError("it relayed a contradiction with an invalid signature")
            if index == self._own_index:
                own_pairs.append(pair)
            else:
                self._pairs[index] = pair
        return own_pairs

    def _is_more_severe(self, index: int, pair: Rows) -> bool:
        stored = self._pairs.get(index)
        stored_severity = (0, 0) if stored is None else self._measure_severity(index, stored)
        return self._measure_severity(index, pair) > stored_severity

    def _measure_severity(self, index: int, pair: Rows) -> Severity:
        latest = max(pair[1], self._table.rows[index], key=_get_order)
        incarnation, older_round = int(latest["incarnation"]), int(pair[0]["round"])
        is_open_fork = find_forked_incarnation(pair) == incarnation
        return incarnation * is_open_fork, older_round * (older_round > int(latest["round"]))


def find_forked_incarnation(pair: Rows) -> int | None:
    # In one history, the earlier of two starts committed nothing after the later one began.
    first, second = pair
    is_forked = (
        first["incarnation"] == second["incarnation"]
        and first["start_nonce"] != second["start_nonce"]
        and first["version"] >= get_start_version(second)
        and second["version"] >= get_start_version(first)
    )
    return int(first["incarnation"]) if is_forked else None


def _get_order(row: np.void) -> tuple[int, int]:
    return int(row["incarnation"]), int(row["version"])
