"""The leader's side of co-signing: it keeps the transcript, and collects the signatures."""

import dataclasses
import math
from collections import deque
from collections.abc import Iterator
from dataclasses import dataclass

from msgspec.structs import replace

from gradmesh.arrays import Buffer
from gradmesh.protocol.exchange.rounds import ClosedRound
from gradmesh.protocol.exchange.stepping import RootResult
from gradmesh.protocol.exchange.transcripts import (
    MAX_BACKLOG_BYTES,
    MIN_BACKLOG_ROUNDS,
    Decision,
    Item,
    LeaderResult,
    Receipt,
    TranscriptPart,
)
from gradmesh.protocol.exchange.versions import encode_version
from gradmesh.protocol.membership.links import Link, LinkTable
from gradmesh.protocol.membership.roster import Roster, encode_mask
from gradmesh.protocol.signatures import Signer, has_valid_signature

# A message has one item of any size, and further ones up to this.
_PART_BYTES = 2**22


@dataclass(slots=True)
class _Round:
    """`start` is the index of its first item in the transcript."""

    number: int
    start: int
    items: list[Item]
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
        self._links = [links.get_link(i, is_dialed=False) for i in roster.list_cosigners(term)]
        self._signer = signer
        self._rounds: deque[_Round] = deque()
        self._item_count = 0
        self._result: RootResult | None = None
        self._signatures: dict[int, bytes] = {}
        self._expected_mask = 0
        self.has_failed = False
        self.deadline = math.inf

    def add_round(self, closed: ClosedRound, inherited_state: Buffer | None, now: float) -> None:
        """Send the input at once, so that the co-signers compute while the leader does."""
        if not self._links:
            return
        if not self._item_count:
            self._expected_mask = closed.connected_mask
            self.deadline = now + self._link_table.timeout_seconds
        header, connected = closed.parent.header, encode_mask(closed.connected_mask)
        decision = Decision(
            header,
            connected,
            closed.times,
            closed.next_term,
            inherited_state,
            closed.optimizer_settings,
        )
        items = [*map(Item, closed.pushes), Item(None, decision)]
        byte_count = sum(item.byte_count for item in items)
        self._rounds.append(_Round(header.number + 1, self._item_count, items, byte_count))
        self._item_count += len(items)
        self._discard_old_rounds()
        self._link_table.due_links.update(dict.fromkeys(self._list_active_links()))

    def add_result(self, result: RootResult, _: float) -> None:
        self._result, self._signatures = result, {}
        if self._rounds:
            encoded = encode_version(result.version, result.version.header.parent)
            self._rounds[-1].result = LeaderResult(encoded, result.optimizer_state)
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

    def create_part(self, link: Link, start: int) -> TranscriptPart | None:
        """Return the items from index `start` that fit in a message to the peer of `link`."""
        items: list[Item] = []
        free_bytes = _PART_BYTES
        for item in self._iterate_items(start) if self._get_receipt(link) else ():
            free_bytes -= item.byte_count if items else 0
            if free_bytes < 0:
                break
            items.append(item)
        return TranscriptPart(self._term, start, tuple(items)) if items else None

    def find_differing_result(self, link: Link) -> LeaderResult | None:
        """Return the result that the peer of `link` has computed with other rounding errors."""
        receipt = self._get_receipt(link)
        result = receipt and self._find_result(receipt.number)
        return result if receipt and result and not receipt.matches(result.version.header) else None

    def _get_receipt(self, link: Link) -> Receipt | None:
        """Return None unless the peer is a co-signer that can still follow the transcript."""
        receipt, start = link.receipt, self._rounds[0].start if self._rounds else 0
        is_current = receipt and receipt.term == self._term and receipt.item_count >= start
        return receipt if is_current and link in self._links else None

    def _list_active_links(self) -> list[Link]:
        return list(filter(self._get_receipt, self._links))

    def _find_result(self, number: int) -> LeaderResult | None:
        return next((r.result for r in reversed(self._rounds) if r.number == number), None)

    def _iterate_items(self, start: int) -> Iterator[Item]:
        for round_ in self._rounds if start < self._item_count else ():
            yield from round_.items[max(0, start - round_.start) :]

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
                    self._links.remove(link)

    def _discard_old_rounds(self) -> None:
        rounds = self._rounds
        byte_count = sum(round_.byte_count for round_ in rounds)
        while byte_count > MAX_BACKLOG_BYTES and (result := rounds[0].result):
            receipts = filter(None, map(self._get_receipt, self._links))
            is_signed_by_all = all(receipt.matches(result.version.header) for receipt in receipts)
            if len(rounds) <= MIN_BACKLOG_ROUNDS and not is_signed_by_all:
                return
            byte_count -= rounds.popleft().byte_count
