"""A root other than the leader. It repeats each step from the signed pushes, and signs the result.

It signs one chain of versions in a term. Any two sets of co-signers that suffice for a version
overlap, so a leader can neither take a wrong step nor give different workers different models.
"""

import dataclasses
from collections import deque
from collections.abc import Callable
from functools import partial

from gradmesh.errors import GradmeshError
from gradmesh.protocol.actions import Compute, Log
from gradmesh.protocol.exchange.review import OmissionError, Reviewer
from gradmesh.protocol.exchange.transcripts import (
    MAX_BACKLOG_BYTES,
    MIN_BACKLOG_ROUNDS,
    Item,
    LeaderResult,
    Receipt,
    TranscriptPart,
)
from gradmesh.protocol.exchange.versions import Version
from gradmesh.protocol.signatures import encode_content

# One honest root's clock may run at twice the true rate, and another's at half of it.
_MAX_CLOCK_RATIO = 4


class Cosigner:
    """One worker's part in one term. Once it has missed or refused a round, it signs no more."""

    def __init__(
        self, reviewer: Reviewer, inherited: Version, log: Callable[[Log], None], now: float
    ) -> None:
        self._reviewer = reviewer
        self._term = reviewer.term
        self._log = log
        self._parent = self._version = inherited
        self._pulled_id = inherited.id
        # The last round has no decision yet.
        self._rounds: deque[list[Item]] = deque([[]])
        self._item_count = 0
        self._leader_result: LeaderResult | None = None
        self._is_active = True
        self._is_computing = False
        self._claimed_until = now

    @property
    def receipt(self) -> Receipt | None:
        if not self._is_active:
            return None
        header = self._version.header
        signature = header.signature if header.term == self._term else b""
        digests = header.digest, header.state_digest
        return Receipt(self._term, self._item_count, header.number, digests, signature)

    def handle_version(self, version: Version) -> None:
        """The parent of the first round comes from the pull tree."""
        self._pulled_id = version.id
        if version.id.term < self._term and self._version.id.term < self._term:
            self._version = version

    def receive_part(self, part: TranscriptPart) -> bool:
        """Return False if an earlier part is missing."""
        if part.term != self._term or not self._is_active:
            return True
        if part.start > self._item_count:
            return False
        rounds = self._rounds
        for item in part.items[self._item_count - part.start :]:
            self._item_count += 1
            rounds[-1].append(item)
            if item.decision:
                rounds.append([])
        byte_count = sum(item.byte_count for items in rounds for item in items)
        is_behind = len(rounds) > MIN_BACKLOG_ROUNDS + 1 and byte_count > MAX_BACKLOG_BYTES
        if is_behind or len(rounds[-1]) > len(self._reviewer.roster.members):
            self._withdraw()
        return True

    def receive_result(self, result: LeaderResult) -> None:
        own, other = self._version.header, result.version.header
        is_latest = (own.term, own.number) == (other.term, other.number) and own.term == self._term
        if is_latest and not self._is_computing and encode_content(own) != encode_content(other):
            self._leader_result = result

    def poll(self, complaint_mask: int, now: float) -> Compute[Version | Log] | None:
        if self._is_computing or not self._is_active:
            return None
        if result := self._leader_result:
            self._leader_result = None
            compare = partial(self._reviewer.adopt_result, self._parent, self._version, result)
            return self._start_computation(compare)
        if len(self._rounds) == 1:
            return None
        decision = self._rounds[0][-1].decision
        assert decision is not None
        if encode_content(decision.parent) != encode_content(self._version.header):
            if self._version.id.term < self._term and self._pulled_id > decision.parent.id:
                self._withdraw()
            return None
        # The leader's times set the budget for late workers, so they must have passed here too.
        if self._pulled_id <= decision.parent.id:
            claimed_until = self._claimed_until + decision.times.seconds / _MAX_CLOCK_RATIO
            if now < claimed_until:
                return None
            self._claimed_until = claimed_until
        pushes = [item.push for item in self._rounds.popleft() if item.push]
        self._parent = dataclasses.replace(self._version, header=decision.parent)
        return self._start_computation(
            partial(self._reviewer.repeat_round, self._parent, pushes, decision, complaint_mask)
        )

    def _start_computation(self, run: Callable[[], Version]) -> Compute[Version | Log]:
        self._is_computing = True
        return Compute("optimizer", partial(self._try_review, run), self._finish_computation)

    def _try_review(self, run: Callable[[], Version]) -> Version | Log:
        try:
            return run()
        except (ValueError, ArithmeticError, GradmeshError) as error:
            message = f"not signing the version of leader {self._reviewer.leader}: {error}"
            event = "omitted_workers" if isinstance(error, OmissionError) else "refused_version"
            return Log(event, message, is_warning=True)

    def _finish_computation(self, result: Version | Log, _: float) -> None:
        self._is_computing = False
        if isinstance(result, Version):
            self._version = result
        else:
            self._log(result)
            self._withdraw()

    def _withdraw(self) -> None:
        self._is_active, self._rounds = False, deque([[]])
