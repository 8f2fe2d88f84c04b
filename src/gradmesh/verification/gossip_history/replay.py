"""Replays durable records with the checker's own arithmetic."""

from collections import Counter, defaultdict

from gradmesh.verification.gossip_history.events import (
    Applied,
    Identified,
    LinkKey,
    Logged,
    Settled,
    Write,
)
from gradmesh.verification.gossip_history.fingerprints import MODULUS, WHOLE
from gradmesh.verification.gossip_history.formats import REMOVED_INCARNATION
from gradmesh.verification.gossip_history.links import LinkHistory, describe_push
from gradmesh.verification.gossip_history.report import HistoryReport


class Evidence:
    """What the replays of all workers share.

    Attributes:
        generations: The generations in which each worker and incarnation was the end of a push.
        lost_ledgers: The workers and incarnations that lost records or were replaced.
        unreplayed_generations: Those with a flow that a checkpoint hid when it closed a link.
    """

    def __init__(self, damaged_disks: frozenset[int]) -> None:
        self.damaged_disks = damaged_disks
        self.report = HistoryReport()
        self.links: dict[LinkKey, LinkHistory] = defaultdict(LinkHistory)
        self.generations: dict[tuple[int, int], set[int]] = defaultdict(set)
        self.lost_ledgers: set[tuple[int, int]] = set()
        self.removed_workers: set[int] = set()
        self.unreplayed_generations: set[int] = set()


class LedgerReplay:
    """The ledger of one incarnation.

    Attributes:
        balances: The fingerprint of the net inflow in each generation.
        pending: The push without a receipt, by peer.
        applied: The last push received, by peer.
    """

    def __init__(self, index: int, incarnation: int, evidence: Evidence) -> None:
        self.index, self.incarnation, self.evidence = index, incarnation, evidence
        self.generation = 0
        self.balances: Counter[int] = Counter()
        self.peer_incarnations: dict[int, int] = {}
        self.settled_sequences: dict[int, int] = {}
        self.pending: dict[int, Logged] = {}
        self.applied: dict[int, Applied] = {}

    def get_outbound_key(self, peer: int) -> LinkKey:
        return self.index, self.incarnation, peer, self.peer_incarnations.get(peer, 0)

    def apply_write(self, write: Write) -> None:
        self.generation = write.generation
        for entry in write.entries:
            if isinstance(entry, Logged):
                self._log_push(entry)
            elif isinstance(entry, Applied):
                self._apply_push(entry)
            elif isinstance(entry, Settled):
                self._settle_push(entry)
            else:
                self._close_links(entry)
        if write.balances is not None:
            self.evidence.report.counts["checkpoints"] += 1
            for generation in sorted(write.balances.keys() | self.balances.keys()):
                self._check_balance(write, generation, write.balances.get(generation, 0))

    def _log_push(self, entry: Logged) -> None:
        evidence, key = self.evidence, self.get_outbound_key(entry.peer)
        expected_sequence = self.settled_sequences.get(entry.peer, 0) + 1
        if entry.peer in self.pending or entry.sequence != expected_sequence:
            evidence.report.add_finding(
                "push_immutability",
                f"{describe_push(key, entry.sequence)} was logged after {expected_sequence - 1} "
                f"settled and {int(entry.peer in self.pending)} pending pushes",
            )
        self.pending[entry.peer] = entry
        self.balances[entry.generation] -= entry.share
        evidence.links[key].logged.add((entry.sequence, entry.generation, entry.share))
        evidence.generations[key[:2]].add(entry.generation)
        evidence.generations[key[2:]].add(entry.generation)
        evidence.report.counts["pushes_logged"] += 1

    def _apply_push(self, entry: Applied) -> None:
        report, peer = self.evidence.report, entry.peer
        key = (peer, self.peer_incarnations.get(peer, 0), self.index, self.incarnation)
        previous_sequence = self.applied[peer].sequence if peer in self.applied else 0
        if entry.sequence != previous_sequence + 1:
            report.add_finding(
                "exactly_once",
                f"{describe_push(key, entry.sequence)} was applied after push {previous_sequence}",
            )
        self.applied[peer] = entry
        self.balances[entry.generation] += entry.accepted
        link = self.evidence.links[key]
        link.applied.add((entry.sequence, entry.generation, entry.share, entry.fraction))
        link.receipts.add((entry.sequence, entry.fraction))
        report.counts["pushes_applied" if entry.fraction else "pushes_refused"] += 1

    def _settle_push(self, entry: Settled) -> None:
        report, key = self.evidence.report, self.get_outbound_key(entry.peer)
        push = self.pending.pop(entry.peer, None)
        self.settled_sequences[entry.peer] = entry.sequence
        if push is None or push.sequence != entry.sequence or entry.fraction is None:
            message = "was settled, but it was not pending or no receipt had arrived"
            report.add_finding("settlement", f"{describe_push(key, entry.sequence)} {message}")
            return
        self.balances[push.generation] += entry.refund
        share = push.share if entry.fraction else None
        self.evidence.links[key].settled.add(
            (push.sequence, push.generation, share, entry.fraction)
        )
        report.counts["pushes_settled"] += 1
        report.counts["refunds"] += entry.fraction != WHOLE

    def _close_links(self, entry: Identified) -> None:
        peer, previous = entry.peer, self.peer_incarnations.get(entry.peer, 0)
        if entry.incarnation == REMOVED_INCARNATION:
            self.evidence.removed_workers.add(peer)
        if entry.incarnation <= previous or (previous and not self._is_peer_lost(entry)):
            self.evidence.report.add_finding(
                "recovery",
                f"worker {self.index} closed its links to worker {peer} without cause: "
                f"incarnation {previous:#x} was followed by {entry.incarnation:#x}",
            )
        self.peer_incarnations[peer] = entry.incarnation
        for table in (self.settled_sequences, self.pending, self.applied):
            table.pop(peer, None)

    def _is_peer_lost(self, entry: Identified) -> bool:
        return entry.incarnation == REMOVED_INCARNATION or entry.peer in self.evidence.damaged_disks

    def _check_balance(self, write: Write, generation: int, balance: int) -> None:
        if (balance - self.balances[generation]) % MODULUS == 0:
            return
        # A checkpoint keeps no trace of the last pushes on a link that it closes.
        is_hidden = any(isinstance(e, Identified) and self._is_peer_lost(e) for e in write.entries)
        if is_hidden:
            self.evidence.unreplayed_generations.add(generation)
        self.evidence.report.add_finding(
            "balance",
            f"worker {self.index} checkpointed a balance in round {write.round} that differs "
            f"from the sum of its flows in generation {generation}",
            is_exempt=is_hidden,
        )
        self.balances[generation] = balance
