"""Reduces log records to `Write` events.

A checkpoint replaces a commit, and does not list the entries that it absorbs. They are inferred
from the difference to the previous record and from the pushes and receipts that have arrived.
"""

import xxhash

from gradmesh.verification.gossip_history import formats
from gradmesh.verification.gossip_history.events import (
    Applied,
    Entry,
    Identified,
    Logged,
    Settled,
    Write,
)
from gradmesh.verification.gossip_history.fingerprints import MODULUS, WHOLE, fingerprint_share
from gradmesh.verification.gossip_history.formats import Checkpoint, Push, Receipt

# The peer, the sequence number and the checksum of a push, and whether the value is its receipt.
_ArrivalKey = tuple[int, int, int, bool]


class RecordSummarizer:
    """Follows the links of one process's ledger, as of the last record written."""

    def __init__(self) -> None:
        self.digest: int | None = None
        self._arrivals: dict[_ArrivalKey, Push | Receipt] = {}
        self._earlier_arrivals = self._arrivals
        self._generation = 0
        self._clear_links(incarnation=0)

    def note_arrival(self, peer: int, body: Push | Receipt) -> None:
        key = (peer, body.sequence, body.checksum, isinstance(body, Receipt))
        known = self._arrivals.get(key)
        if known is None or _is_query(known):
            self._arrivals[key] = body

    def fingerprint_push(self, peer: int, push: Push) -> int | None:
        pending, share = self._pending.get(peer, (None, 0))
        if push == pending:
            return share
        return fingerprint_share(push.share) if push.share else None

    def summarize(self, record: bytes, is_checkpoint: bool) -> Write:
        seed = 0 if is_checkpoint else self.digest or 0
        self.digest = xxhash.xxh3_64_intdigest(record, seed) % 2**32
        if is_checkpoint:
            checkpoint = formats.read_checkpoint(record)
            entries = self._infer_entries(checkpoint)
            round_number, balances = checkpoint.round, checkpoint.balances
            self._generation = checkpoint.generation
        else:
            commit = formats.read_commit(record)
            entries = [self._convert_change(change) for change in commit.changes]
            round_number, balances = commit.round, None
            if commit.generation is not None:
                self._generation = commit.generation
        # A record is encoded before it is written, so an arrival is in one of the next two.
        self._earlier_arrivals, self._arrivals = self._arrivals, {}
        return Write(
            self.digest, self._incarnation, self._generation, round_number, entries, balances
        )

    def _clear_links(self, incarnation: int) -> None:
        self._incarnation = incarnation
        self._peer_incarnations: dict[int, int] = {}
        self._pending: dict[int, tuple[Push, int]] = {}
        self._settled_sequences: dict[int, int] = {}
        self._receipts: dict[int, Receipt] = {}

    def _convert_change(self, change: formats.Change) -> Entry:
        if change.sent:
            return self._log_push(change.peer, change.sent)
        if change.received:
            return self._apply_push(change.peer, change.received, change.fraction)
        if change.settled:
            return self._settle_push(change.peer, change.settled.sequence, change.settled.fraction)
        return self._identify_peer(change.peer, change.incarnation or 0)

    def _infer_entries(self, checkpoint: Checkpoint) -> list[Entry]:
        if checkpoint.incarnation != self._incarnation:
            self._clear_links(checkpoint.incarnation)
        changed_peers = {
            peer
            for peer, _ in checkpoint.peer_incarnations.items() ^ self._peer_incarnations.items()
        }
        changed_peers |= (self._pending.keys() | self._settled_sequences) - set(checkpoint.outbound)
        changed_peers |= self._receipts.keys() - checkpoint.inbound.keys()
        entries: list[Entry] = [
            self._identify_peer(peer, checkpoint.peer_incarnations.get(peer, 0))
            for peer in sorted(changed_peers)
        ]
        for peer, (sequence, pending) in checkpoint.outbound.items():
            entries += self._infer_outbound_entries(peer, sequence, pending)
        for peer, (receipt, generation) in checkpoint.inbound.items():
            if receipt != self._receipts.get(peer):
                push = self._find_arrival((peer, receipt.sequence, receipt.checksum, False))
                if not isinstance(push, Push):
                    push = Push(receipt.sequence, receipt.checksum, generation, b"")
                elif receipt.fraction:
                    # A refusal leaves the link's generation unchanged, so only its arrival has it.
                    push = push._replace(generation=generation)
                entries.append(self._apply_push(peer, push, receipt.fraction))
        return entries

    def _infer_outbound_entries(self, peer: int, sequence: int, push: Push | None) -> list[Entry]:
        entries: list[Entry] = []
        previous, _ = self._pending.get(peer, (None, 0))
        if sequence != self._settled_sequences.get(peer, 0) or (previous and not push):
            receipt = previous and self._find_arrival((peer, sequence, previous.checksum, True))
            fraction = receipt.fraction if isinstance(receipt, Receipt) else None
            entries.append(self._settle_push(peer, sequence, fraction))
        if push and push != previous:
            entries.append(self._log_push(peer, push))
        return entries

    def _find_arrival(self, key: _ArrivalKey) -> Push | Receipt | None:
        earlier = self._earlier_arrivals.get(key)
        return (
            self._arrivals.get(key, earlier) if earlier is None or _is_query(earlier) else earlier
        )

    def _log_push(self, peer: int, push: Push) -> Logged:
        share = fingerprint_share(push.share)
        self._pending[peer] = push, share
        return Logged(peer, push.sequence, push.generation, share)

    def _apply_push(self, peer: int, push: Push, fraction: int) -> Applied:
        self._receipts[peer] = Receipt(push.sequence, push.checksum, fraction)
        if not (push.share and fraction):
            return Applied(peer, push.sequence, push.generation, None, fraction, 0)
        share = fingerprint_share(push.share)
        accepted = share if fraction == WHOLE else fingerprint_share(push.share, fraction)
        return Applied(peer, push.sequence, push.generation, share, fraction, accepted)

    def _settle_push(self, peer: int, sequence: int, fraction: int | None) -> Settled:
        self._settled_sequences[peer] = sequence
        push, share = self._pending.pop(peer, (None, 0))
        if push is None or fraction is None or fraction == WHOLE:
            return Settled(peer, sequence, fraction, 0)
        refund = (share - fingerprint_share(push.share, fraction)) % MODULUS
        return Settled(peer, sequence, fraction, refund)

    def _identify_peer(self, peer: int, incarnation: int) -> Identified:
        self._peer_incarnations[peer] = incarnation
        for table in (self._pending, self._settled_sequences, self._receipts):
            table.pop(peer, None)
        return Identified(peer, incarnation)


def _is_query(body: Push | Receipt) -> bool:
    return isinstance(body, Push) and not body.share
