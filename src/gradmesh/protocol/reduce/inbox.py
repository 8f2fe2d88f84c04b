"""The latest push of each child in one term, and the worker's own."""

from collections.abc import Container
from functools import partial
from typing import NamedTuple

from msgspec.structs import replace

from gradmesh.protocol.reduce.checks import SumChecker
from gradmesh.protocol.reduce.context import RoundContext
from gradmesh.protocol.reduce.summaries import SumHistory, attach_averages
from gradmesh.protocol.reduce.validity import (
    is_usable_push,
    is_usable_total,
    list_current_votes,
    verify_push,
)
from gradmesh.protocol.wire.actions import ActionSink, Compute, Log
from gradmesh.protocol.wire.entries import EntryId
from gradmesh.protocol.wire.masks import create_mask
from gradmesh.protocol.wire.messages import Path
from gradmesh.protocol.wire.pushes import Push, Vote
from gradmesh.protocol.wire.signatures import Signer, sign_statement
from gradmesh.protocol.wire.vectors import Vector, release_packet

_NO_VOTE = Vote(term=0, head=EntryId(), parent=0)


class _Arrival(NamedTuple):
    time: float
    answered_mask: int


class Inbox:
    """A worker has *answered* once its vote for the round has a total, or the round needs none.

    Attributes:
        started_at: When this worker got the round's entry, or entered the term.
        has_late_vote: Whether an own vote for an earlier round became durable in this one.
        pinned_mask: The workers that count only as children of the leader, for this term.
        rejected_senders: Those whose latest push was invalid, in a defended job.
        received: The latest push of each child for this round, perhaps not yet verified.
        requested_mask: The workers whose sums the leader has requested in this round, or 0.
        revision: Rises whenever the result of `list_pushes` changes.
    """

    def __init__(
        self,
        index: int,
        signer: Signer,
        context: RoundContext,
        checker: SumChecker,
        emit: ActionSink,
        now: float,
    ) -> None:
        self._index = index
        self.signer = signer
        self._emit = emit
        self._checker = checker
        self.history = SumHistory(index)
        self._unverified: dict[int, Push] = {}
        self._verified: dict[int, Push] = {}
        self.rejected_senders: set[int] = set()
        self._own: tuple[Vote, Vector | None] = _NO_VOTE, None
        self._is_verifying = False
        self._path: Path = None
        self._ancestor_mask = self._duplicate_mask = self.pinned_mask = self.revision = 0
        self.start_round(context, now)

    @property
    def answered_at(self) -> float:
        """When the latest answer arrived."""
        return self._arrivals[-1].time

    @property
    def own_vector(self) -> Vector | None:
        """That of a vote which became durable in this round."""
        return self._own[1] if self.has_late_vote or self.voted_mask >> self._index & 1 else None

    def start_round(self, context: RoundContext, now: float) -> None:
        self.context, self.started_at = context, now
        self.history.start_round(context)
        self._verified = {i: p for i, p in self._verified.items() if self._accepts_push(p)}
        if not self._has_usable_total(self._own[0]):
            self._own = _NO_VOTE, None
        self.has_late_vote = False
        self.received: dict[int, Push] = {}
        self._arrivals = [_Arrival(now, 0)]
        self.voted_mask = self.answered_mask = self.requested_mask = 0
        self.revision += 1

    def record_duplicates(self, mask: int) -> None:
        """Each duplicate costs a round, so an attacker gets only two in a term."""
        if self.context.roster.is_defended:
            self.pinned_mask |= mask & self._duplicate_mask
            self._duplicate_mask |= mask

    def add_own_vote(self, vote: Vote, vector: Vector | None, now: float) -> None:
        if (vote.term, vote.head) == (self.context.term, self.context.head):
            self._own = vote, vector
            self._count_votes({self._index: vote}, now)
        elif self._has_usable_total(vote):
            self._own, self.has_late_vote = (vote, vector), True
            self.revision += 1

    def receive_push(self, push: Push) -> None:
        if push.vector and (vector := release_packet(push.vector)) is not push.vector:
            push = replace(push, vector=vector)
        self._unverified[push.sender] = push
        if push.head == self.context.head:
            self.received[push.sender] = push

    def find_arrival(self, mask: int, count: int) -> _Arrival | None:
        """Return the first state in which `count` of the workers in `mask` had answered."""
        return next(
            (a for a in self._arrivals if (a.answered_mask & mask).bit_count() >= count), None
        )

    def find_answered_workers(self, time: float) -> int:
        return next(a.answered_mask for a in reversed(self._arrivals) if a.time <= time)

    def find_workers_with_totals(self) -> int:
        """Return those whose verified push has a total that the round can use, stale or not."""
        pushes = self._verified.values()
        mask = create_mask(i for push in pushes for i, vote in push.votes.items() if vote.total)
        return mask | bool(self._own[0].total) << self._index

    def set_ancestors(self, path: Path) -> None:
        """A push that has an ancestor's vote is left out, because that one would drop the sum."""
        if path != self._path:
            self._path, previous, mask = path, self._ancestor_mask, create_mask(path or ())
            self._ancestor_mask = mask
            masks = (push.mask for push in self._verified.values())
            self.revision += any(bool(item & mask) != bool(item & previous) for item in masks)

    def list_pushes(self, parent: int, children: Container[int]) -> list[Push]:
        """The first is the own one. A worker that has left may be pushing to another parent."""
        (vote, vector), head = self._own, self.context.head
        vote = self._checker.complete_vote(replace(vote, parent=parent))
        envelope = sign_statement(self.signer, self._index, vote)
        pushes = (p for i, p in self._verified.items() if p.head == head or i in children)
        inputs = [Push(head, (envelope,), vector)]
        inputs += (push for push in pushes if not push.mask & self._ancestor_mask)
        is_clipping = self.context.roster.is_defended and len(inputs) > 1
        return attach_averages(inputs, self.history.averages) if is_clipping else inputs

    def list_votes(self) -> dict[int, Vote]:
        votes = list_current_votes(self.context, list(self._verified.values()))
        return votes | ({self._index: self._own[0]} if self.voted_mask >> self._index & 1 else {})

    def poll(self) -> None:
        """A push for an entry that this worker lacks waits for it."""
        if self._is_verifying or not self._unverified:
            return
        head = self.context.head
        senders = [i for i, push in self._unverified.items() if not push.head.is_newer_than(head)]
        pushes = [p for p in map(self._unverified.pop, senders) if self._accepts_push(p)]
        if pushes:
            self._is_verifying = True
            run = partial(self._find_errors, pushes, self.context)
            self._emit(Compute("vectors", run, partial(self._finish_verification, pushes)))

    def _accepts_push(self, push: Push) -> bool:
        is_leader = self._index == self.context.roster.get_leader(self.context.term)
        refused_mask = self.pinned_mask & ~(is_leader << push.sender)
        return not push.mask & refused_mask and is_usable_push(self.context, push)

    def _has_usable_total(self, vote: Vote) -> bool:
        """An own vote for an earlier round stands in for the next one, as a child's does."""
        is_same_term, total = vote.term == self.context.term, vote.total
        return (
            is_same_term and total is not None and is_usable_total(self.context, self._index, total)
        )

    def _find_errors(self, pushes: list[Push], context: RoundContext) -> dict[int, str]:
        errors = {}
        for push in pushes:
            try:
                verify_push(push, self._index, context, self.signer)
            except ValueError as error:
                errors[push.sender] = str(error)
        return errors

    def _finish_verification(self, pushes: list[Push], errors: dict[int, str], now: float) -> None:
        self._is_verifying = False
        for push in pushes:
            if error := errors.get(push.sender):
                self._emit(
                    Log("invalid_message", f"worker {push.sender}: {error}", is_warning=True)
                )
                if self.context.roster.is_defended:
                    self.rejected_senders.add(push.sender)
            elif self._accepts_push(push):
                self.rejected_senders.discard(push.sender)
                self._verified[push.sender] = push
                self._checker.receive_push(push, self.history)
                self._count_votes(list_current_votes(self.context, [push]), now)

    def _count_votes(self, votes: dict[int, Vote], now: float) -> None:
        needs_totals = self.context.needs_totals
        mask = create_mask(index for index, vote in votes.items() if vote.total or not needs_totals)
        if mask & ~self.answered_mask:
            self.answered_mask |= mask
            self._arrivals.append(_Arrival(now, self.answered_mask))
        self.voted_mask |= create_mask(votes)
        self.revision += 1
