"""The workers in a sum repeat it at random, so that no parent can hide a colluder's forgery.

A worker asks in its vote, once the log has the digest of the sum. The aggregator answers with the
signed inputs, along the path of that vote.
"""

import dataclasses
import random
from dataclasses import dataclass, field
from functools import partial

from msgspec.structs import replace

from gradmesh.protocol.overlay.links import Link, LinkTable
from gradmesh.protocol.reduce.context import RoundContext
from gradmesh.protocol.reduce.summaries import SumHistory, has_logged_averages
from gradmesh.protocol.reduce.summing import compute_sum
from gradmesh.protocol.reduce.validity import select_pushes, verify_push
from gradmesh.protocol.wire.actions import ActionSink, Compute, Log
from gradmesh.protocol.wire.entries import EntryId, Header
from gradmesh.protocol.wire.masks import decode_mask
from gradmesh.protocol.wire.messages import CheckInput
from gradmesh.protocol.wire.pushes import FailedCheck, Push, SumSummary, Vote
from gradmesh.protocol.wire.signatures import Signer

_SUMS_PER_CHECK = 8
# An answer is overdue once its requester has voted in this many more entries than it has inputs.
_ANSWER_ROUNDS = 4


@dataclass(slots=True)
class _Check:
    """The check of a sum that entry `entry` has, and that was made in the round of `context`.

    Attributes:
        parent: Is responsible for the answer, also if it only relays it.
        round_count: The entries that have this worker's votes since it asked.
    """

    summary: SumSummary
    entry: EntryId
    context: RoundContext
    parent: int
    asked_at: float
    round_count: int = 0
    inputs: dict[int, Push] = field(default_factory=dict)


@dataclass(slots=True)
class _Answer:
    """The inputs for one asking worker, which pushes through `link`."""

    link: Link
    entry: EntryId
    messages: dict[int, CheckInput] = field(default_factory=dict)


class SumChecker:
    """Asks for, relays and answers checks. It outlasts a term, as an answer may."""

    def __init__(
        self, index: int, signer: Signer, incarnation: int, links: LinkTable, emit: ActionSink
    ) -> None:
        self._index = index
        self._signer = signer
        self._links = links
        self._emit = emit
        # No other worker can compute the seed.
        self._random = random.Random(signer.sign("Check", incarnation.to_bytes(8)))
        self._context: RoundContext | None = None
        self._check: _Check | None = None
        self._voted_head: EntryId | None = None
        self._unchecked_aggregator: int | None = None
        self._failed_check: FailedCheck | None = None
        self._answers: dict[int, _Answer] = {}

    def start_round(
        self, context: RoundContext, header: Header | None, parent: int | None, now: float
    ) -> None:
        """`header` is that of `context.head`, and `parent` got this worker's latest push."""
        previous, self._context = self._context, context
        if not (previous and header) or previous.head == context.head:
            return
        voter_mask = decode_mask(header.voters) & context.roster.mask
        is_listed = bool(voter_mask >> self._index & 1)
        has_voted = is_listed and header.parent == previous.head == self._voted_head
        path = _list_sums(context, parent) if has_voted else {}
        if check := self._check:
            self._update_check(
                check, path if header.term == check.entry.term else {}, has_voted, now
            )
        if path and header.term == context.term and not self._check:
            # A view change may have started that term after the previous entry.
            previous = dataclasses.replace(previous, term=context.term, roster=context.roster)
            self._start_check(previous, context.head, path, now)
        if self._failed_check and not context.clip_state.accepts_failed_check(
            self._index, self._failed_check
        ):
            self._failed_check = None
        self._answers = {
            requester: answer
            for requester, answer in self._answers.items()
            if now < answer.link.heard_at + self._links.timeout_seconds
            and not _is_delivered(requester, answer)
        }

    def complete_vote(self, vote: Vote) -> Vote:
        # Until the log has a vote of this process, an entry may list that of an earlier process.
        self._voted_head = None if vote.is_starting or vote.incarnation else vote.head
        check = self._check
        aggregator = check.summary.aggregator if check and check.entry == vote.head else None
        return replace(vote, checked_aggregator=aggregator, failed_check=self._failed_check)

    def receive_push(self, push: Push, history: SumHistory) -> None:
        """Answer the requests in the votes of a child's push, or prepare to relay the answers."""
        links = (self._links.get_link(push.sender, is_dialed=value) for value in (False, True))
        link = max(links, key=lambda link: link.pushed_at)
        for requester, vote in push.votes.items():
            known = self._answers.get(requester)
            if (
                vote.checked_aggregator is None
                or vote.head != history.head
                or (known and (known.link, known.entry) == (link, vote.head))
            ):
                continue
            self._answers[requester] = _Answer(link, vote.head)
            inputs = history.inputs if vote.checked_aggregator == self._index else ()
            for ordinal, item in enumerate(inputs):
                self._forward_input(CheckInput(item, vote.head, requester, ordinal, len(inputs)))

    def receive_input(self, link: Link, message: CheckInput) -> None:
        check = self._check
        if message.requester != self._index:
            if not link.state.subtree:
                self._forward_input(message)
        elif check and (check.parent, check.entry) == (link.peer, message.entry):
            check.inputs[message.ordinal] = message.push
            if len(check.inputs) >= min(message.input_count, check.summary.vote_count):
                self._check = None
                run = partial(_repeat_sum, check, self._signer)
                self._emit(Compute("vectors", run, lambda result, _: self._report_failure(result)))

    def offer_inputs(self, link: Link) -> None:
        for requester, answer in self._answers.items():
            for ordinal, message in answer.messages.items() if answer.link is link else ():
                link.offer_message(("check", requester, ordinal), answer.entry, message)

    def _report_failure(self, failure: FailedCheck | None) -> None:
        if failure:
            self._failed_check = failure
            problem = "do not give that sum" if failure.is_mismatch else "are missing"
            message = f"the inputs of worker {failure.aggregator} for entry {failure.entry_index}"
            self._emit(Log("failed_check", f"{message} {problem}", is_warning=True))

    def _start_check(
        self, context: RoundContext, entry: EntryId, path: dict[int, SumSummary], now: float
    ) -> None:
        unchecked, self._unchecked_aggregator = self._unchecked_aggregator, None
        for aggregator, summary in path.items():
            odds = _SUMS_PER_CHECK * (summary.vote_count - 1)
            if aggregator == unchecked or self._random.random() * odds < 1:
                self._check = _Check(summary, entry, context, next(iter(path)), now)

    def _update_check(
        self, check: _Check, path: dict[int, SumSummary], has_voted: bool, now: float
    ) -> None:
        if not (check.round_count or {check.parent, check.summary.aggregator} <= path.keys()):
            # The request may not have arrived. To drop every request is to omit this worker.
            self._check, self._unchecked_aggregator = None, check.summary.aggregator
            return
        # The entries for which it votes are queued behind the answer, so no link is too slow.
        check.round_count += has_voted
        has_timed_out = now > check.asked_at + self._links.timeout_seconds / 2
        if has_timed_out and check.round_count > _ANSWER_ROUNDS + len(check.inputs):
            # One missing answer names nobody, so the next check follows at once.
            self._check, self._unchecked_aggregator = None, check.summary.aggregator
            self._report_failure(FailedCheck(check.parent, check.entry.index))

    def _forward_input(self, message: CheckInput) -> None:
        answer = self._answers.get(message.requester)
        if answer and answer.entry == message.entry:
            answer.messages[message.ordinal] = message
            self.offer_inputs(answer.link)
            self._links.mark_due([answer.link])


def _list_sums(context: RoundContext, parent: int | None) -> dict[int, SumSummary]:
    """Return the sums in the head entry on the path from `parent`, without the leader's."""
    summaries, path = context.clip_state.summaries, dict[int, SumSummary]()
    while parent in summaries and parent not in path:
        summary = summaries[parent]
        if summary.entry_index != context.head.index or summary.parent == parent:
            break
        path[parent], parent = summary, summary.parent
    return path


def _is_delivered(requester: int, answer: _Answer) -> bool:
    is_complete = any(len(answer.messages) >= item.input_count for item in answer.messages.values())
    slots = (("check", requester, ordinal) for ordinal in answer.messages)
    return is_complete and all(answer.link.has_delivered(slot, answer.entry) for slot in slots)


def _repeat_sum(check: _Check, signer: Signer) -> FailedCheck | None:
    pushes = [push for _, push in sorted(check.inputs.items())]
    try:
        is_proved = check_inputs(check.summary, pushes, check.context, signer)
    except ValueError:
        # A parent that only relays the inputs may be honest.
        return FailedCheck(
            check.parent, check.entry.index, check.summary.aggregator == check.parent
        )
    return None if is_proved else FailedCheck(check.parent, check.entry.index)


def check_inputs(
    summary: SumSummary, pushes: list[Push], context: RoundContext, signer: Signer
) -> bool:
    """Raise ValueError unless `pushes` give the sum of `summary`.

    Return False if they lack the aggregator's averages, as they do after its restart.
    """
    own, *others = pushes
    verify_push(own, summary.parent, context, signer)
    for push in others:
        verify_push(push, summary.aggregator, context, signer)
    if not has_logged_averages(pushes, context):
        return False
    is_selection = len(own.envelopes) == 1 and select_pushes(pushes).pushes == pushes
    if not (is_selection and summary in compute_sum(pushes, context).push.summaries[-1:]):
        raise ValueError(f"the inputs of worker {summary.aggregator} give another sum")
    return True
