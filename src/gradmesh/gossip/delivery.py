"""Exactly-once delivery of pushes.

A push is logged before it is sent, and its receipt is logged before it is acknowledged. This module
holds both back until their commit is durable, and applies each at most once.
"""

from collections.abc import Callable, Iterable
from dataclasses import dataclass, field

from gradmesh.arrays import Buffer
from gradmesh.gossip.accounts import (
    Declaration,
    GenerationStarted,
    OutboundLink,
    PeerIdentified,
    PushReceived,
    PushSent,
    PushSettled,
    SnapshotTaken,
)
from gradmesh.gossip.messages import (
    CommitStamp,
    Generation,
    ProtocolViolationError,
    Push,
    Receipt,
    ResetCause,
)
from gradmesh.gossip.state import WorkerState
from gradmesh.gossip.tags import Tagger, TagKind
from gradmesh.gossip.trace import Operation
from gradmesh.kernels.hashing import MASK_64
from gradmesh.kernels.shares import WHOLE_FRACTION
from gradmesh.kernels.vectors import summarize_vector

# A receiver refuses shares while its balance exceeds this, so the int64 values cannot overflow.
_MAX_BALANCE_BITS = 61


class StaleStateError(Exception):
    """A peer has seen state that this worker's log does not have."""


@dataclass(slots=True)
class Outbox:
    """Pushes and receipts, by peer."""

    pushes: dict[int, Push] = field(default_factory=dict)
    receipts: dict[int, Receipt] = field(default_factory=dict)


class Delivery:
    """Both ends of all links of one incarnation.

    Attributes:
        durable: What may be sent: the pending push and the latest receipt of each link.
    """

    def __init__(self, state: WorkerState, tagger: Tagger) -> None:
        self._state = state
        self._tagger = tagger
        self._ledger = state.ledger
        self._accounts = state.ledger.accounts
        self._recovered_commit_index = state.progress.commit_index
        self._syncing = Outbox()
        self.durable = Outbox(
            {peer: link.pending for peer, link in self._accounts.outbound.items() if link.pending},
            {peer: link.receipt for peer, link in self._accounts.inbound.items()},
        )

    def get_incarnation(self, peer: int) -> int:
        return self._accounts.incarnations.get(peer, 0)

    def get_receipt(self, peer: int) -> Receipt:
        """Return the latest receipt for `peer`, which may not be durable."""
        link = self._accounts.inbound.get(peer)
        return link.receipt if link else Receipt()

    def is_receipt_durable(self, peer: int) -> bool:
        link = self._accounts.inbound.get(peer)
        return link is None or link.receipt == self.durable.receipts.get(peer)

    def has_pending_push(self, peer: int) -> bool:
        link = self._accounts.outbound.get(peer)
        return link is not None and link.pending is not None

    def identify_peer(self, peer: int, incarnation: int, cause: ResetCause = "lost_disk") -> None:
        """Close the links to any earlier incarnation of `peer`."""
        if incarnation > self.get_incarnation(peer):
            self._ledger.record_entry(PeerIdentified(peer, incarnation, cause))
            for outbox in (self._syncing, self.durable):
                outbox.pushes.pop(peer, None)
                outbox.receipts.pop(peer, None)

    def join_generation(self, generation: Generation, clock: int = 0) -> None:
        """`clock` dates the generation if this worker is behind it."""
        if generation.number > self._ledger.generation.number:
            position = max(self._state.progress.position, clock)
            self._ledger.record_entry(GenerationStarted(generation, position))
            self._state.trace.add_event(Operation.RESET)

    def join_snapshot(self, snapshot_index: int) -> None:
        if snapshot_index > self._ledger.snapshot_index:
            state = self._state
            gradient = summarize_vector(state.smoothed_gradient[: len(state.model)])
            declaration = Declaration(
                tuple((gradient.projection + state.clipped_projection).tolist()),
                state.effective_weight,
                tuple(summarize_vector(state.model).projection.tolist()),
            )
            self._ledger.record_entry(
                SnapshotTaken(snapshot_index, state.progress.position, declaration)
            )

    def log_push(self, peer: int, share: Buffer, factor: float = 1.0) -> None:
        """Move `share` from the balance to the link to `peer`, which has no pending push.

        `factor` is the share's size relative to a full push, for the trace.
        """
        link = self._accounts.outbound.get(peer) or OutboundLink()
        sketch = self._ledger.sketch_share(share)
        checksum = (link.checksum + sketch.checksum) & MASK_64
        ledger = self._ledger
        sequence = link.sequence + 1
        tags = self._create_tag(TagKind.PUSH, peer, sequence, checksum), link.receipt_tag
        generation, stamp = ledger.generation, self._create_stamp()
        push = Push(sequence, checksum, generation, ledger.snapshot_index, share, *tags, stamp)
        ledger.record_entry(PushSent(peer, push))
        self._state.trace.add_event(Operation.SEND, peer, push.sequence, factor)

    def receive_push(
        self,
        peer: int,
        push: Push,
        select_fraction: Callable[[int, Buffer], int] = lambda *_: WHOLE_FRACTION,
    ) -> None:
        """Apply `push` if it is the next on its link. A push without a share is refused.

        `select_fraction` decides how much of a share of the current generation is accepted.

        Raises:
            ValueError: The share is malformed.
            StaleStateError: The sender holds a receipt that this worker has no record of.
            ProtocolViolationError: The sender claims that without the receipt's tag.
        """
        previous = self.get_receipt(peer)
        if push.sequence > previous.sequence + 1:
            if push.receipt_tag != self._create_tag(TagKind.RECEIPT, peer, push.sequence - 1):
                raise ProtocolViolationError(f"it sent push {push.sequence} out of sequence")
            raise StaleStateError(
                f"worker {peer} sent push {push.sequence}, but the log ends at {previous.sequence}"
            )
        if push.sequence <= previous.sequence:
            return
        sketch = self._ledger.sketch_share(push.share) if push.share else None
        if sketch and (previous.checksum + sketch.checksum) & MASK_64 != push.checksum:
            # The histories differ. The sender learns that from the receipt in the reply.
            return
        self.join_generation(push.generation)
        self.join_snapshot(push.snapshot_index)
        if sketch is None or self._ledger.balance_bits > _MAX_BALANCE_BITS:
            fraction = 0
        elif push.generation.number == self._ledger.generation.number:
            fraction = select_fraction(peer, push.share)
        else:
            fraction = WHOLE_FRACTION
        tag = self._create_tag(TagKind.RECEIPT, peer, push.sequence)
        self._ledger.record_entry(PushReceived(peer, push, fraction, tag, self._create_stamp()))
        accepted = fraction / WHOLE_FRACTION
        self._state.trace.add_event(Operation.RECEIVE, peer, push.sequence, accepted)

    def receive_receipt(self, peer: int, receipt: Receipt) -> None:
        """Settle the pending push if `receipt` is for it.

        Raises:
            StaleStateError: The receiver has applied a push that this worker has no record of.
            ProtocolViolationError: The receiver claims that without the push's tag.
        """
        link = self._accounts.outbound.get(peer) or OutboundLink()
        pending = link.pending
        if pending and (receipt.sequence, receipt.checksum) == (pending.sequence, pending.checksum):
            self.join_snapshot(receipt.snapshot_index)
            self._ledger.record_entry(PushSettled(peer, receipt))
            self.durable.pushes.pop(peer, None)
            self._syncing.pushes.pop(peer, None)
        elif receipt.sequence > link.sequence or (
            receipt.sequence == link.sequence and receipt.checksum != link.checksum
        ):
            tag = self._create_tag(TagKind.PUSH, peer, receipt.sequence, receipt.checksum)
            if receipt.push_tag != tag:
                raise ProtocolViolationError(f"it acknowledged push {receipt.sequence}, never sent")
            raise StaleStateError(
                f"worker {peer} has applied push {receipt.sequence}, which is not in the log"
            )

    def check_stamp(self, peer: int, stamp: CommitStamp) -> None:
        """Compare a stamp of this worker, which `peer` has logged, with the recovered log.

        Raises:
            StaleStateError: An earlier start wrote a commit that this start did not recover.
            ProtocolViolationError: The stamp has an invalid tag.
        """
        if stamp.tag != self._create_commit_tag(stamp.start_nonce, stamp.commit_index):
            raise ProtocolViolationError(f"it cited commit {stamp.commit_index}, never written")
        is_earlier_start = stamp.start_nonce != self._state.start_nonce
        if is_earlier_start and stamp.commit_index > self._recovered_commit_index:
            raise StaleStateError(
                f"worker {peer} has seen commit {stamp.commit_index}, but the recovered log ended "
                f"at commit {self._recovered_commit_index}"
            )

    def begin_commit(self) -> None:
        """Note the pushes and receipts that the commit being written makes durable."""
        self._syncing = self._collect_outbox(self._ledger.uncommitted_entries)
        self._ledger.uncommitted_entries = []

    def finish_commit(self) -> Outbox:
        """Release and return what the commit made durable."""
        released, self._syncing = self._syncing, Outbox()
        self.durable.pushes.update(released.pushes)
        self.durable.receipts.update(released.receipts)
        return released

    def _create_tag(self, kind: TagKind, peer: int, *values: int) -> int:
        link_key = self._state.incarnation, peer, self.get_incarnation(peer)
        return self._tagger.create_tag(kind, *link_key, *values)

    def _create_stamp(self) -> CommitStamp:
        """Return the stamp of the next commit."""
        values = self._state.start_nonce, self._state.progress.commit_index + 1
        return CommitStamp(*values, self._create_commit_tag(*values))

    def _create_commit_tag(self, start_nonce: int, commit_index: int) -> int:
        incarnation = self._state.incarnation
        return self._tagger.create_tag(TagKind.COMMIT, incarnation, start_nonce, commit_index)

    def _collect_outbox(self, entries: Iterable[object]) -> Outbox:
        outbox = Outbox()
        for entry in entries:
            if isinstance(entry, PushSent):
                outbound = self._accounts.outbound.get(entry.peer)
                if outbound and outbound.pending:
                    outbox.pushes[entry.peer] = outbound.pending
            elif isinstance(entry, PushReceived) and entry.peer in self._accounts.inbound:
                outbox.receipts[entry.peer] = self._accounts.inbound[entry.peer].receipt
        return outbox
