"""Checks the order of events within one worker, across all its starts."""

from collections.abc import Callable, Iterable
from typing import Any

from gradmesh.verification.gossip_history.events import (
    Event,
    LinkUsed,
    PeerHeard,
    PushSent,
    ReceiptSent,
    RoundPublished,
    Start,
    Sync,
    Write,
)
from gradmesh.verification.gossip_history.links import describe_push
from gradmesh.verification.gossip_history.replay import Evidence, LedgerReplay


class WorkerChecker:
    """Follows what is durable at each event.

    Attributes:
        ledger: The durable ledger after the events so far.
        used_links: The dialer and the target of each link that carried a message.
        has_published_alone: Whether a start published a round or a push before any peer spoke.
    """

    def __init__(self, index: int, evidence: Evidence) -> None:
        self._index, self._evidence, self._report = index, evidence, evidence.report
        self.ledger = LedgerReplay(index, 0, evidence)
        self.used_links: set[tuple[int, int]] = set()
        self.has_published_alone = self._has_heard_peer = False
        # Each durable write, with the index of the write that it followed, or -1.
        self._writes: list[tuple[Write, int]] = []
        self._head_index = -1
        self._unsynced: Write | None = None
        # By digest, the unsynced writes that the next start did not recover. A backup may have one.
        self._dropped_writes: dict[int | None, tuple[Write, int]] = {}
        self._highest_durable_round = 0
        self._published_round = 0
        # The highest round that was published before records were lost, until it is reached again.
        self._forgotten_round = 0

    def check_events(self, events: Iterable[Event]) -> None:
        handlers: dict[type, Callable[[Any], None]] = {
            Start: self._check_start,
            Write: self._note_write,
            Sync: self._make_durable,
            PushSent: self._check_push,
            ReceiptSent: self._check_receipt,
            RoundPublished: self._check_round,
            PeerHeard: self._note_peer,
            LinkUsed: lambda event: self.used_links.add((event.dialer, event.target)),
        }
        for event in events:
            handlers[type(event)](event)

    @property
    def _head(self) -> Write | None:
        return self._writes[self._head_index][0] if self._head_index >= 0 else None

    def _check_start(self, event: Start) -> None:
        self._report.counts["starts"] += 1
        self._has_heard_peer = False
        if self._unsynced and self._unsynced.digest == event.digest:
            self._report.counts["unsynced_records_recovered"] += 1
            self._make_durable(event)
        elif self._unsynced:
            self._dropped_writes[self._unsynced.digest] = (self._unsynced, self._head_index)
        self._unsynced, head = None, self._head
        if event.digest == (head.digest if head else None):
            return
        matches = (i for i, (write, _) in enumerate(self._writes) if write.digest == event.digest)
        head_index = max(matches, default=-1)
        if head_index < 0 and event.digest in self._dropped_writes:
            self._unsynced, head_index = self._dropped_writes.pop(event.digest)
        if head_index < 0 and event.digest is not None and not self._unsynced:
            message = f"worker {self._index} recovered records that its history does not have"
            self._report.add_finding("recovery", message)
        else:
            self._report.add_finding(
                "recovery",
                f"worker {self._index} restarted without its synced record of round "
                f"{head.round if head else 0}",
                is_exempt=self._index in self._evidence.damaged_disks,
            )
        self._roll_back(head_index)
        if self._unsynced:
            self._make_durable(event)

    def _roll_back(self, head_index: int) -> None:
        self._evidence.lost_ledgers.add((self._index, self.ledger.incarnation))
        self._forgotten_round = max(self._forgotten_round, self._published_round)
        self._published_round, self._head_index = 0, head_index
        head, writes = self._head, []
        incarnation = head.incarnation if head else 0
        while head_index >= 0 and self._writes[head_index][0].incarnation == incarnation:
            write, head_index = self._writes[head_index]
            writes.append(write)
        # These writes have been checked and counted already.
        self.ledger = LedgerReplay(self._index, incarnation, Evidence(frozenset()))
        for write in reversed(writes):
            self.ledger.apply_write(write)
        self.ledger.evidence = self._evidence

    def _note_write(self, event: Write) -> None:
        self._unsynced = event

    def _make_durable(self, _: Event) -> None:
        write, head, self._unsynced = self._unsynced, self._head, None
        assert write is not None
        if write.incarnation != self.ledger.incarnation:
            self._replace_ledger(write.incarnation)
        elif head and (write.round < head.round or write.generation < head.generation):
            self._report.add_finding(
                "recovery",
                f"worker {self._index} logged round {write.round} of generation "
                f"{write.generation} after round {head.round} of generation {head.generation}",
            )
        self.ledger.apply_write(write)
        self._writes.append((write, self._head_index))
        self._head_index = len(self._writes) - 1
        self._highest_durable_round = max(self._highest_durable_round, write.round)
        self._report.counts["records"] += 1

    def _replace_ledger(self, incarnation: int) -> None:
        if self.ledger.incarnation:
            self._evidence.lost_ledgers.add((self._index, self.ledger.incarnation))
            if self._index not in self._evidence.damaged_disks:
                message = f"worker {self._index} abandoned its ledger, although its disk was intact"
                self._report.add_finding("recovery", message)
        self.ledger = LedgerReplay(self._index, incarnation, self._evidence)

    def _check_push(self, event: PushSent) -> None:
        link = self._evidence.links[event.link]
        identity = (event.sequence, event.generation, event.share)
        link.sent.add(identity)
        self.has_published_alone |= not self._has_heard_peer
        self._report.counts["queries_sent" if event.share is None else "pushes_sent"] += 1
        if identity in link.logged:
            return
        generations = {push[1] for push in link.logged if push[0] == event.sequence}
        name = describe_push(event.link, event.sequence)
        if not generations:
            self._report.add_finding("push_durability", f"{name} was sent before it was durable")
        elif event.share is not None or event.generation not in generations:
            self._report.add_finding("push_immutability", f"{name} differs from the logged push")

    def _check_receipt(self, event: ReceiptSent) -> None:
        link = self._evidence.links[event.link]
        link.acknowledged.add((event.sequence, event.fraction))
        self._report.counts["receipts_sent"] += 1
        if (event.sequence, event.fraction) not in link.receipts:
            self._report.add_finding(
                "receipt_durability",
                f"{describe_push(event.link, event.sequence)} was acknowledged with fraction "
                f"{event.fraction} before that receipt was durable",
            )

    def _note_peer(self, event: PeerHeard) -> None:
        self._has_heard_peer = True
        self._published_round = max(self._published_round, event.round)

    def _check_round(self, event: RoundPublished) -> None:
        self._report.counts["rounds_published"] += 1
        self.has_published_alone |= not self._has_heard_peer
        prefix = f"worker {self._index} published round {event.round}"
        if event.round > self._highest_durable_round:
            message = f"{prefix} while its durable round was {self._highest_durable_round}"
            self._report.add_finding("round_durability", message)
        if event.round < self._published_round:
            message = f"{prefix} after round {self._published_round}"
            self._report.add_finding("round_monotonicity", message)
        elif event.round < self._forgotten_round:
            self._report.add_finding(
                "round_monotonicity",
                f"{prefix} after round {self._forgotten_round}, of which no peer had told it",
                is_exempt=self._index in self._evidence.damaged_disks,
            )
        self._published_round, self._forgotten_round = event.round, 0
