"""The leader's side of co-signing: it keeps its recent rounds, and collects the signatures."""

import dataclasses
import math
from dataclasses import dataclass

from msgspec.structs import replace

from gradmesh.arrays import Buffer
from gradmesh.protocol.exchange.rounds import ClosedRound
from gradmesh.protocol.exchange.stepping import RootResult
from gradmesh.protocol.exchange.totals import Push
from gradmesh.protocol.exchange.transcripts import (
    MAX_BACKLOG_BYTES,
    MAX_BACKLOG_ROUNDS,
    MIN_BACKLOG_ROUNDS,
    Decision,
    LeaderResult,
    Receipt,
    count_vector_bytes,
)
from gradmesh.protocol.exchange.versions import encode_version
from gradmesh.protocol.membership.links import Link, LinkTable
from gradmesh.protocol.membership.roster import Roster, decode_mask, encode_mask
from gradmesh.protocol.signatures import Signer, has_valid_signature


@dataclass(slots=True)
class _Round:
    decision: Decision
    pushes: list[Push]
    byte_count: int
    result: LeaderResult | None = None


class SignatureCollector:
    """Without co-signers, a result is complete at once.

    Attributes:
        has_failed: Whether too few co-signers remain, so that the term can have no more versions.
        deadline: The time at which `poll` must be called again.
    """

    def __init__(self, term: int, roster: Roster, links: LinkTable, signer: Signer) -> None:
        self._term = term
        self._required_count = roster.signature_count - 1
        self._link_table = links
        self._cosigners = roster.list_cosigners(term)
        self._signer = signer
        self._can_dial = roster.membership.can_dial
        self._rounds: dict[int, _Round] = {}
        self._discarded_number = 0
        self._result: RootResult | None = None
        self._signatures: dict[int, bytes] = {}
        self._expected_mask = 0
        self.has_failed = False
        self.deadline = math.inf

    @property
    def _links(self) -> list[Link]:
        return list(map(self._link_table.select_accepted_link, self._cosigners))

    def add_round(self, closed: ClosedRound, inherited_state: Buffer | None, now: float) -> None:
        """Send the input at once, so that the co-signers compute while the leader does."""
        if not self._cosigners:
            return
        if not self._rounds:
            self._expected_mask = closed.connected_mask
            self.deadline = now + self._link_table.timeout_seconds
        header, connected = closed.parent.header, encode_mask(closed.connected_mask)
        own_push, *pushes = closed.pushes
        decision = Decision(
            self._term,
            header,
            own_push,
            {push.entries[0].index: push.signature for push in pushes},
            connected,
            closed.times,
            closed.next_term,
            inherited_state,
            closed.optimizer_settings,
        )
        byte_count = count_vector_bytes(closed.pushes) + len(inherited_state or b"")
        self._rounds[header.number + 1] = _Round(decision, pushes, byte_count)
        self._discard_old_rounds()
        self._link_table.due_links.update(dict.fromkeys(self._list_active_links()))

    def add_result(self, result: RootResult, _: float) -> None:
        self._result, self._signatures = result, {}
        if latest := self._rounds.get(result.version.id.number):
            encoded = encode_version(result.version, result.version.header.parent)
            latest.result = LeaderResult(encoded, result.optimizer_state)
            self._link_table.due_links.update(dict.fromkeys(self._list_active_links()))

    def poll(self, now: float) -> RootResult | None:
        """Return the result of the latest round once, when it has enough signatures."""
        if result := self._result:
            self._collect_signatures(result)
            if len(self._signatures) == self._required_count:
                self._result, self._expected_mask, self.deadline = None, 0, math.inf
                header = replace(result.version.header, cosignatures=(*self._signatures.items(),))
                version = dataclasses.replace(result.version, header=header)
                return dataclasses.replace(result, version=version)
        if now >= self.deadline:
            self._expected_mask, self.deadline = 0, math.inf
        # A co-signer that has pushed in this term may still be dialing the leader.
        awaited = [
            link
            for link in self._links
            if self._expected_mask >> link.peer & 1 and link.state.term < self._term
        ]
        self.has_failed = len(self._list_active_links() + awaited) < self._required_count
        return None

    def find_next_decision(self, link: Link, sent_number: int) -> Decision | None:
        """`sent_number` is the latest version whose decision is on its way to the peer, or 0."""
        if not (receipt := self._get_receipt(link)):
            return None
        number = max(sent_number, receipt.decided_number)
        next_round = self._rounds.get(number + 1 if number else min(self._rounds, default=0))
        return next_round.decision if next_round else None

    def list_missing_pushes(self, link: Link, decision: Decision | None) -> list[Push]:
        """Return those that the peer asks for, and those of `decision` that it cannot have."""
        receipt, pushes = self._get_receipt(link), []
        if receipt and receipt.missing and (requested := self._rounds.get(receipt.number + 1)):
            mask = decode_mask(receipt.missing)
            pushes = [push for push in requested.pushes if mask >> push.entries[0].index & 1]
        for push in self._rounds[decision.parent.number + 1].pushes if decision else ():
            sender = push.entries[0].index
            if sender != link.peer and not self._can_dial(sender, link.peer):
                pushes.append(push)
        return pushes

    def find_differing_result(self, link: Link) -> LeaderResult | None:
        """Return the result that the peer of `link` has computed with other rounding errors."""
        receipt = self._get_receipt(link)
        result = (
            self._rounds[receipt.number].result
            if receipt and receipt.number in self._rounds
            else None
        )
        return result if receipt and result and not receipt.matches(result.version.header) else None

    def _get_receipt(self, link: Link) -> Receipt | None:
        """Return None unless the peer is a co-signer whose next round has not been discarded."""
        receipt = link.receipt if link is self._link_table.select_accepted_link(link.peer) else None
        if not (receipt and receipt.term == self._term and link.peer in self._cosigners):
            return None
        complete_number = receipt.number if receipt.missing else receipt.decided_number
        return receipt if complete_number >= self._discarded_number else None

    def _list_active_links(self) -> list[Link]:
        return list(filter(self._get_receipt, self._links))

    def _collect_signatures(self, result: RootResult) -> None:
        header = result.version.header
        for link in self._list_active_links():
            is_needed = len(self._signatures) < self._required_count
            receipt = None if link.peer in self._signatures else link.receipt
            if is_needed and receipt and receipt.matches(header):
                cosigned = replace(header, signature=receipt.signature)
                if has_valid_signature(self._signer, link.peer, cosigned):
                    self._signatures[link.peer] = receipt.signature
                else:
                    self._cosigners.remove(link.peer)

    def _discard_old_rounds(self) -> None:
        rounds = self._rounds
        byte_count = sum(retained.byte_count for retained in rounds.values())
        while byte_count > MAX_BACKLOG_BYTES or len(rounds) > MAX_BACKLOG_ROUNDS:
            result, receipts = (
                rounds[min(rounds)].result,
                filter(None, map(self._get_receipt, self._links)),
            )
            is_signed_by_all = result and all(r.matches(result.version.header) for r in receipts)
            if len(rounds) <= MIN_BACKLOG_ROUNDS and not is_signed_by_all:
                return
            self._discarded_number = min(rounds)
            byte_count -= rounds.pop(self._discarded_number).byte_count
