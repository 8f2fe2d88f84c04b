"""The integer ledger.

`balance` is this worker's net inflow in the current generation. Over all workers of a generation,
balances plus shares in flight sum to exactly zero. The ledger changes only through `apply_entry`,
both while the worker runs and while it replays its log.

The vector has one more block than the model. Its first value there is the push-sum weight minus
one, so the weight is conserved, refunded and retired like any other coordinate.
"""

import struct
import weakref

import numpy as np
import xxhash
from numpy.typing import NDArray

from gradmesh.arrays import Buffer, FixedVector
from gradmesh.gossip.accounts import (
    Accounts,
    Entry,
    GenerationStarted,
    InboundLink,
    Incident,
    IncidentRecorded,
    OutboundLink,
    PeerIdentified,
    PushReceived,
    PushSent,
    PushSettled,
    Snapshot,
    SnapshotTaken,
)
from gradmesh.gossip.messages import Generation, Push, Receipt
from gradmesh.gossip.term_vectors import TermVectors
from gradmesh.kernels.hashing import MASK_64
from gradmesh.kernels.shares import (
    BLOCK_SIZE,
    NEGATED_SHARE,
    WHOLE_FRACTION,
    WHOLE_SHARE,
    Part,
    add_share,
    get_accepted_part,
    get_refunded_part,
)
from gradmesh.kernels.sketches import Sketch, compute_sketch, sketch_share
from gradmesh.kernels.support import DENSE

WEIGHT_INDEX = -BLOCK_SIZE
_PAST_SNAPSHOT_COUNT = 3
# While a checkpoint is written from the balance, this many shares wait. One more forces a copy.
_MAX_DEFERRED_COUNT = 4


def compute_ledger_size(parameter_count: int) -> int:
    return (-(-parameter_count // BLOCK_SIZE) + 1) * BLOCK_SIZE


class Ledger:
    """One incarnation's balance and accounts, and the entries that are not yet in a commit.

    Attributes:
        balance_bits: The bit length of the largest balance value, or 0 until a share is applied.
        balance_sketch: The running sum of the sketches of what was added to the balance.
        pending_sketches: The shares of this generation, since the checkpoint, that may be refunded.
        support: That of the balance and of the worker's other vectors.
    """

    def __init__(self, index: int, balance: FixedVector, accounts: Accounts) -> None:
        self.index = index
        self._balance = balance
        self.support = DENSE
        self._loan: weakref.ref[NDArray[np.uint8]] | None = None
        self._deferred_parts: list[tuple[Buffer, Part]] = []
        self.balance_bits = 0
        self.balance_sketch = compute_sketch(balance)
        self.pending_sketches: dict[int, Sketch] = {}
        self._last_sketch: tuple[object, Sketch] = (None, Sketch())
        self.accounts = accounts
        self.term_vectors = TermVectors()
        self.uncommitted_entries: list[Entry] = []

    @classmethod
    def create_empty(cls, index: int, size: int, generation: Generation) -> "Ledger":
        return cls(index, np.zeros(size, np.int64), Accounts([(generation, 0)]))

    @property
    def balance(self) -> FixedVector:
        if self._deferred_parts:
            self._apply_deferred_parts()
        return self._balance

    @property
    def generation(self) -> Generation:
        return self.accounts.history[-1][0]

    @property
    def snapshot_index(self) -> int:
        return self.accounts.snapshot.index if self.accounts.snapshot else 0

    def lend_balance(self) -> memoryview:
        """Return the balance's bytes without a copy. They stay unchanged while they are in use."""
        self._apply_deferred_parts()
        view = self._balance.view(np.uint8)
        self._loan = weakref.ref(view)
        return view.data

    def find_incident(self, generation: int) -> Incident | None:
        """Return an incident that may have left a remainder in `generation`."""
        return next((i for i in self.accounts.incidents if i.generation >= generation), None)

    def sketch_share(self, share: bytes | memoryview, part: Part = WHOLE_SHARE) -> Sketch:
        """Sketch `part` of a share. Raise ValueError if the share is malformed."""
        if part == NEGATED_SHARE:
            return -self.sketch_share(share)
        if part != WHOLE_SHARE:
            return sketch_share(share, len(self._balance), part)
        # A share is sketched once to decide on it, and again when its entry is applied.
        if self._last_sketch[0] is not share:
            self._last_sketch = (share, sketch_share(share, len(self._balance)))
        return self._last_sketch[1]

    def record_entry(self, entry: Entry) -> None:
        """Apply `entry` now and include it in the next commit."""
        self.apply_entry(entry)
        self.uncommitted_entries.append(entry)

    def apply_entry(self, entry: Entry) -> None:
        match entry:
            case PushSent(peer, push):
                link = self.accounts.outbound.setdefault(peer, OutboundLink())
                link.pending, link.generation = push, push.generation.number
                self.pending_sketches[peer] = -self._credit_share(peer, push, NEGATED_SHARE)
            case PushReceived():
                self._receive_push(entry)
            case PushSettled(peer, receipt):
                self._settle_push(peer, receipt)
            case PeerIdentified():
                self._close_links(entry)
            case GenerationStarted(generation, position):
                self.accounts.retired[self.generation.number] = compute_sketch(self.balance)
                self.accounts.history.append((generation, position))
                self.accounts.link_digest, self.accounts.link_flows = 0, {}
                self.pending_sketches.clear()
                self._balance, self._loan = np.zeros(len(self._balance), np.int64), None
                self.balance_bits, self.balance_sketch = 0, Sketch()
            case SnapshotTaken():
                self._take_snapshot(entry)
            case IncidentRecorded(incident):
                self._add_incident(incident)

    def _receive_push(self, entry: PushReceived) -> None:
        push, generation = entry.push, entry.push.generation.number
        link = self.accounts.inbound.setdefault(entry.peer, InboundLink())
        if entry.fraction:
            accepted = self._credit_share(entry.peer, push, get_accepted_part(entry.fraction))
            link.accepted_checksum = (link.accepted_checksum + accepted.checksum) & MASK_64
            link.generation = generation
        link.receipt = Receipt(
            push.sequence,
            push.checksum,
            entry.fraction,
            self.snapshot_index,
            entry.receipt_tag,
            push.tag,
            entry.receipt_stamp,
        )
        link.peer_stamp = push.stamp
        if generation == self.generation.number:
            digest = _compute_push_digest(entry.peer, self.index, link.receipt)
            self.accounts.link_digest = (self.accounts.link_digest + digest) & MASK_64

    def _settle_push(self, peer: int, receipt: Receipt) -> None:
        link = self.accounts.outbound[peer]
        push = link.pending
        assert push is not None and push.sequence == receipt.sequence
        self.pending_sketches.pop(peer, None)
        refund_sketch = Sketch()
        if receipt.fraction != WHOLE_FRACTION:
            refund_sketch = self._credit_share(peer, push, get_refunded_part(receipt.fraction))
        digest = _compute_push_digest(self.index, peer, receipt)
        if push.generation.number == self.generation.number:
            self.accounts.link_digest = (self.accounts.link_digest - digest) & MASK_64
        for snapshot in self.accounts.list_snapshots():
            if peer not in snapshot.awaited_peers or push.snapshot_index >= snapshot.index:
                continue
            snapshot.awaited_peers.remove(peer)
            if receipt.snapshot_index < snapshot.index:
                # The receiver's term has the accepted part, so only the refund was in flight.
                in_flight, factor = refund_sketch, 1 - receipt.fraction / WHOLE_FRACTION
                snapshot.link_digest = (snapshot.link_digest - digest) & MASK_64
            else:
                in_flight, factor = self.sketch_share(push.share), 1.0
            snapshot.sketch += in_flight
            checksum = snapshot.sketch.checksum
            self.term_vectors.add_share(snapshot.index, checksum, push.share, factor)
            self._add_link_flow(snapshot.link_flows, peer, in_flight)
        accepted_checksum = push.checksum - link.checksum - refund_sketch.checksum
        link.accepted_checksum = (link.accepted_checksum + accepted_checksum) & MASK_64
        link.sequence, link.checksum, link.pending = push.sequence, push.checksum, None
        link.receipt_tag, link.peer_stamp = receipt.tag, receipt.stamp

    def _close_links(self, entry: PeerIdentified) -> None:
        # A pending push is not refunded, because the previous incarnation may have applied it.
        accounts = self.accounts
        accounts.incarnations[entry.peer] = entry.incarnation
        self.pending_sketches.pop(entry.peer, None)
        net_inflow = accounts.closed_link_checksum
        generations = []
        if inbound := accounts.inbound.pop(entry.peer, None):
            net_inflow += inbound.accepted_checksum
            generations.append(inbound.generation)
        if outbound := accounts.outbound.pop(entry.peer, None):
            net_inflow -= compute_outflow_checksum(outbound)
            generations.append(outbound.generation)
        accounts.closed_link_checksum = net_inflow & MASK_64
        for snapshot in accounts.list_snapshots():
            if entry.peer in snapshot.awaited_peers:
                snapshot.awaited_peers.remove(entry.peer)
        if generations:
            self._add_incident(Incident(entry.cause, max(generations), entry.peer))

    def _take_snapshot(self, entry: SnapshotTaken) -> None:
        accounts, generation = self.accounts, self.generation.number
        if accounts.snapshot:
            accounts.past_snapshots.append(accounts.snapshot)
            del accounts.past_snapshots[:-_PAST_SNAPSHOT_COUNT]
        # Computed from the vector, so that the audit also covers the arithmetic on it.
        sketch = compute_sketch(self.balance)
        self.term_vectors.add_term(entry.index, sketch.checksum, self.balance, self.support)
        accounts.snapshot = Snapshot(
            entry.index,
            generation,
            entry.position,
            entry.declaration,
            sketch,
            accounts.link_digest,
            dict(accounts.link_flows),
            [
                peer
                for peer, link in self.accounts.outbound.items()
                if link.pending and link.generation == generation
            ],
        )

    def _add_incident(self, incident: Incident) -> None:
        if incident not in self.accounts.incidents:
            self.accounts.incidents.append(incident)

    @property
    def _is_lent(self) -> bool:
        return self._loan is not None and self._loan() is not None

    def _apply_deferred_parts(self) -> None:
        if self._is_lent:
            self._balance = self._balance.copy()
        for share, part in self._deferred_parts:
            self.balance_bits = add_share(self._balance, share, part, self.support)
        self._loan, self._deferred_parts = None, []

    def _credit_share(self, peer: int, push: Push, part: Part) -> Sketch:
        """Add `part` of a share to the balance of its generation, and return the part's sketch."""
        generation, retired = push.generation.number, self.accounts.retired
        sketch = self.sketch_share(push.share, part)
        if generation == self.generation.number:
            self._deferred_parts.append((push.share, part))
            if not self._is_lent or len(self._deferred_parts) > _MAX_DEFERRED_COUNT:
                self._apply_deferred_parts()
            self.balance_sketch += sketch
            self._add_link_flow(self.accounts.link_flows, peer, sketch)
        else:
            retired[generation] = retired.get(generation, Sketch()) + sketch
        return sketch

    def _add_link_flow(self, link_flows: dict[int, int], peer: int, inflow: Sketch) -> None:
        incarnation = self.accounts.incarnations[peer]
        link_flows[incarnation] = (link_flows.get(incarnation, 0) + inflow.fold_values()) & MASK_64


def compute_outflow_checksum(link: OutboundLink) -> int:
    """Return the checksum of the mass that has left over `link` and has not been refunded."""
    pending_checksum = link.pending.checksum - link.checksum if link.pending else 0
    return (link.accepted_checksum + pending_checksum) & MASK_64


def _compute_push_digest(sender: int, receiver: int, receipt: Receipt) -> int:
    """Identify a push that moved mass. A refused push counts as none."""
    packed = struct.pack("<QQQ", sender, receiver, receipt.sequence)
    return xxhash.xxh3_64_intdigest(packed) if receipt.fraction else 0
