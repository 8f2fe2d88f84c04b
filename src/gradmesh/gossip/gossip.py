"""A table with one signed row for each worker, spread by gossip.

Only a worker writes its own row. The row with the higher `(incarnation, version)` wins, so merging
is idempotent and commutative. Ages are relative, so clock skew does not affect them.

A stored row may be forged. Call `verify_rows` on the rows that a lasting decision rests on.
"""

import math
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from gradmesh.gossip.messages import TableUpdate
from gradmesh.gossip.verification import RowVerifier
from gradmesh.kernels.rows import gather_rows, merge_routine_rows
from gradmesh.protocol import SIGNATURE_SIZE

Indexes = NDArray[np.intp]
Rows = NDArray[Any]

# Forged rows can move a quantile only if there are many, so verifying a few of them finds one.
QUANTILE_SAMPLE_SIZE = 3
# In strict mode, a table verifies this many rows a second, which takes a third of a core.
_STRICT_ROWS_PER_SECOND = 2000


class DecodedUpdate(NamedTuple):
    """`is_vouched` says that `peer` claims to have verified every row."""

    peer: int
    is_vouched: bool
    indexes: Indexes
    rows: Rows
    ages: NDArray[np.float32]


class GossipTable:
    """`row_type` is a structured type with `incarnation` and `version` fields.

    The table appends a `signature` field to it. `domain` separates the signatures of tables.

    Attributes:
        updated_at: The local time at which each row's worker wrote it, less the transit time.
        priorities: How often strict mode refreshes each row, relative to the others.
        revision: Grows with every change to `rows`.
    """

    def __init__(
        self, row_type: np.dtype[np.void], own_index: int, verifier: RowVerifier, domain: str
    ) -> None:
        self._own_index, self._verifier, self._domain = own_index, verifier, domain
        self._body_type = row_type
        self._has_start_nonce = "start_nonce" in (row_type.names or ())
        self.rows: Rows = np.zeros(0, [*row_type.descr, ("signature", f"V{SIGNATURE_SIZE}")])
        # NumPy copies opaque rows several times faster than structured rows.
        self._opaque_type = np.dtype((np.void, self.rows.itemsize))
        self.updated_at: NDArray[np.float64] = np.zeros(0)
        self.priorities: NDArray[np.float64] = np.zeros(0)
        self.revision = 0
        self._is_unverified: NDArray[np.bool_] = np.zeros(0, np.bool_)
        self._authentic_row = (own_index, b"")
        self._budget, self._budgeted_at = 0.0, -math.inf
        verifier.strict_mode_listeners.append(self._drop_forged_rows)

    def grow_rows(self, row_count: int) -> None:
        added_count = row_count - len(self.rows)
        self.rows = np.concatenate((self.rows, np.zeros(added_count, self.rows.dtype)))
        self.updated_at = np.concatenate((self.updated_at, np.full(added_count, -np.inf)))
        self._is_unverified = np.concatenate((self._is_unverified, np.zeros(added_count, np.bool_)))
        self.priorities = np.ones(row_count)
        self.revision += 1

    def write_own_row(self, values: tuple[object, ...]) -> None:
        """Sign and store this worker's row, unless it is unchanged."""
        body = np.array(values, self._body_type).tobytes()
        opaque_rows = self.rows.view(self._opaque_type)
        if not opaque_rows[self._own_index].tobytes().startswith(body):
            opaque_rows[self._own_index] = body + self._verifier.signer.sign(self._domain, body)
            self.revision += 1

    def encode_rows(self, indexes: Indexes, now: float) -> TableUpdate:
        fields = gather_rows(self.rows, self.updated_at, indexes, now)
        return TableUpdate(*fields, self._verifier.get_strict_seconds(now))

    def decode_update(self, peer: int, update: TableUpdate, now: float) -> DecodedUpdate:
        """Drop rows of unknown workers, and those that a distrusted peer relays.

        Raises:
            ValueError: `update` is malformed.
        """
        indexes = np.frombuffer(update.indexes, "<u2").astype(np.intp)
        rows = np.frombuffer(update.rows, self.rows.dtype)
        ages = np.frombuffer(update.ages, "<f4")
        if not 0 < len(indexes) == len(rows) == len(ages):
            raise ValueError(
                f"a table update has {len(indexes)} indexes, {len(rows)} rows and {len(ages)} ages"
            )
        if is_vouched := update.strict_seconds > 0:
            self._verifier.follow_strict_mode(update.strict_seconds, now)
        is_distrusted = self._verifier.is_distrusted(peer, now)
        if is_distrusted or indexes.max() >= len(self.rows):
            is_kept = indexes == peer if is_distrusted else indexes < len(self.rows)
            indexes, rows, ages = indexes[is_kept], rows[is_kept], ages[is_kept]
        return DecodedUpdate(peer, is_vouched, indexes, rows, ages)

    def get_rows(self, indexes: Indexes) -> Rows:
        return self.rows.view(self._opaque_type)[indexes].view(self.rows.dtype)

    def merge_if_routine(self, peer: int, update: TableUpdate, now: float) -> bool:
        """Do what `merge_update` would if no row needs a check, and return whether it did."""
        verifier = self._verifier
        if update.strict_seconds > 0 or verifier.is_suspicious(peer, now):
            return False
        changed_count = merge_routine_rows(
            self.rows,
            self.updated_at,
            self._is_unverified,
            update.indexes,
            update.rows,
            update.ages,
            self._own_index,
            now,
            verifier.timeout_seconds / 2,
            self._has_start_nonce,
        )
        self.revision += changed_count > 0
        return changed_count >= 0

    def merge_update(self, update: DecodedUpdate, now: float) -> bool:
        """Keep the newer of each pair of rows, and return whether any row changed."""
        indexes, rows = update.indexes, update.rows
        known = self.get_rows(indexes)
        incarnations, known_incarnations = rows["incarnation"], known["incarnation"]
        is_newer = (incarnations == known_incarnations) & (rows["version"] > known["version"])
        is_newer |= incarnations > known_incarnations
        offsets = is_newer.nonzero()[0]
        if not len(offsets):
            return False
        is_own = indexes[offsets] == self._own_index
        if is_own.any():
            # Only a forger or an earlier start of this worker can have written this row.
            if not self.check_received_row(update, offsets[is_own][0], now):
                return False
            offsets = offsets[~is_own]
        is_strict = self._verifier.get_strict_seconds(now) > 0
        if is_strict:
            offsets = self._select_authentic_rows(update, offsets, now)
        changed = indexes[offsets]
        # Ages are not signed. The cap keeps a relay from making a live worker look dead.
        max_ages = np.where(known_incarnations[offsets], self._verifier.timeout_seconds / 2, np.inf)
        self.rows.view(self._opaque_type)[changed] = rows.view(self._opaque_type)[offsets]
        self.updated_at[changed] = now - np.fmin(np.fmax(update.ages[offsets], 0), max_ages)
        self._is_unverified[changed] = not is_strict
        self.revision += 1
        return len(changed) > 0

    def verify_rows(self, indexes: Indexes, now: float, max_count: int | None = None) -> bool:
        """Return whether the rows, or `max_count` random ones of them, are authentic.

        If one is not, all forged rows have been dropped when this returns.
        """
        selected: list[int] = indexes.tolist()
        if max_count is not None and max_count < len(selected):
            selected = self._verifier.rng.sample(selected, max_count)
        for index in selected:
            if self._is_unverified[index] and not self.is_authentic(index, self.rows[index]):
                self._verifier.note_forgery(now)
                return False
            self._is_unverified[index] = False
        return True

    def check_random_row(self, now: float) -> None:
        self.verify_rows(self._is_unverified.nonzero()[0], now, max_count=1)

    def check_received_row(self, update: DecodedUpdate, offset: int, now: float) -> bool:
        """Return whether one row of `update` is authentic, and reject the sender if it is not."""
        index = int(update.indexes[offset])
        if self.is_authentic(index, update.rows[offset]):
            return True
        is_proof = update.is_vouched or index == update.peer
        self._verifier.reject_sender(update.peer, now, is_proof=is_proof)
        return False

    def is_authentic(self, index: int, row: np.void) -> bool:
        data = row.tobytes()
        if (index, data) != self._authentic_row:
            body, signature = data[:-SIGNATURE_SIZE], data[-SIGNATURE_SIZE:]
            if not self._verifier.signer.verify(index, self._domain, body, signature):
                return False
            self._authentic_row = index, data
        return True

    def _select_authentic_rows(
        self, update: DecodedUpdate, offsets: Indexes, now: float
    ) -> Indexes:
        """Verify the most outdated rows that the budget allows, up to the first forged one."""
        earned = (now - self._budgeted_at) * _STRICT_ROWS_PER_SECOND
        self._budget, self._budgeted_at = min(self._budget + earned, len(self.rows)), now
        indexes = update.indexes[offsets]
        order = np.argsort((self.updated_at[indexes] - now) * self.priorities[indexes])
        offsets = offsets[order[: int(self._budget)]]
        for count, offset in enumerate(offsets.tolist()):
            self._budget -= 1
            if not self.check_received_row(update, offset, now):
                return offsets[:count]
        return offsets

    def _drop_forged_rows(self) -> None:
        unverified = np.flatnonzero(self._is_unverified).tolist()
        forged = [index for index in unverified if not self.is_authentic(index, self.rows[index])]
        self.rows[forged] = np.zeros(1, self.rows.dtype)
        self.updated_at[forged] = -np.inf
        self._is_unverified.fill(False)
        self.revision += 1
