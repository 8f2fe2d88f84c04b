"""A gossip table whose rows are large and change rarely.

A message carries one byte for each row's version, and only the rows that the peer lacks.
"""

import numpy as np

from gradmesh.gossip.gossip import GossipTable
from gradmesh.gossip.messages import TableUpdate
from gradmesh.gossip.verification import RowVerifier
from gradmesh.kernels.rows import find_missing_rows

_MAX_ROWS_PER_MESSAGE = 128
# Summaries wrap around, so a peer that seems further ahead than this is behind.
_MAX_VERSION_LEAD = 16


class SummarizedTable(GossipTable):
    def __init__(
        self, row_type: np.dtype[np.void], own_index: int, verifier: RowVerifier, domain: str
    ) -> None:
        super().__init__(row_type, own_index, verifier, domain)
        self._summary, self._summary_revision = b"", -1
        self._peer_summaries: dict[int, bytes] = {}

    def get_summary(self) -> bytes:
        """Return each row's version modulo 255, plus 1, or 0 for a row that is empty."""
        if self._summary_revision != self.revision:
            self._summary_revision = self.revision
            versions = self.rows["version"]
            self._summary = ((versions % 255 + 1) * (versions > 0)).astype(np.uint8).tobytes()
        return self._summary

    def encode_missing_rows(self, peer: int, now: float) -> TableUpdate | None:
        """Return the rows that `peer` lacked in its last summary, once."""
        own, theirs = self.get_summary(), self._peer_summaries.pop(peer, b"")
        if own == theirs or len(own) != len(theirs):
            return None
        indexes = np.frombuffer(find_missing_rows(own, theirs, _MAX_VERSION_LEAD), np.intp)
        return self.encode_rows(indexes[:_MAX_ROWS_PER_MESSAGE], now) if len(indexes) else None

    def receive_gossip(
        self, peer: int, summary: bytes, update: TableUpdate | None, now: float
    ) -> None:
        if update and not self.merge_if_routine(peer, update, now):
            self.merge_update(self.decode_update(peer, update, now), now)
        if summary:
            self._peer_summaries[peer] = summary
