"""A co-signer computes the leader's entry again from its inputs, and signs it if they are equal.

It verifies each input as that arrives, and computes at the same time as the leader.
"""

from dataclasses import dataclass
from functools import partial

from gradmesh.protocol.consensus.certificates import Verifier, sign_header
from gradmesh.protocol.consensus.log import ReplicatedLog
from gradmesh.protocol.consensus.quorums import count_votes
from gradmesh.protocol.overlay.copies import VectorExchange
from gradmesh.protocol.overlay.links import Link, LinkTable
from gradmesh.protocol.reduce.context import RoundContext
from gradmesh.protocol.reduce.proposals import ProposedEntry, create_entry
from gradmesh.protocol.reduce.summaries import has_logged_averages
from gradmesh.protocol.reduce.validity import list_current_votes, verify_push
from gradmesh.protocol.wire.actions import ActionSink, Compute, Log
from gradmesh.protocol.wire.entries import EntryId, SignedHeader
from gradmesh.protocol.wire.masks import decode_mask
from gradmesh.protocol.wire.messages import Endorsement, Proposal, ProposalInput
from gradmesh.protocol.wire.pushes import Push, Vote
from gradmesh.protocol.wire.vectors import merge_stripe_digests


@dataclass(slots=True)
class _Review:
    """The round after `head`. `result` becomes its entry's ID, or the reason for a refusal."""

    head: EntryId
    votes: dict[int, Vote]
    result: EntryId | str | None = None


class Cosigner:
    """The role of one term. It signs one first entry, and then only entries with rising indexes."""

    def __init__(
        self,
        index: int,
        context: RoundContext,
        log: ReplicatedLog,
        verifier: Verifier,
        links: LinkTable,
        vectors: VectorExchange,
        emit: ActionSink,
    ) -> None:
        self._index = index
        self._log = log
        self._verifier = verifier
        self._links = links
        self._vectors = vectors
        self._emit = emit
        self._link = self._reply_link = links.get_link(context.roster.get_leader(context.term))
        self._inherited_mask = context.present_mask
        self._proposal: Proposal | None = None
        self._inputs: dict[int, Push] = {}
        self._input_head = EntryId()
        self._closing_input: ProposalInput | None = None
        # Whether each input that it has verified is valid, by ordinal.
        self._verdicts: dict[int, bool] = {}
        self._is_verifying = False
        self._endorsement: Endorsement | None = None
        self._signed_index: int | None = None
        self._review: _Review | None = None

    def receive_message(
        self, link: Link, message: Proposal | ProposalInput, parent: Link | None
    ) -> None:
        """Only the leader's own connection shows that a proposal is the leader's."""
        if link is not (self._link if self._link in self._links.live_links else parent):
            return
        self._reply_link = link
        if isinstance(message, Proposal):
            self._proposal, digests = message, message.header.header.stripe_digests
            if digests and not (
                self._review and self._review.head == self._log.head and self._review.result
            ):
                self._vectors.expect_vector(merge_stripe_digests(digests))
            return
        if message.head.is_newer_than(self._input_head):
            self._input_head = message.head
            self._clear_inputs()
        if message.head == self._input_head:
            # A verdict belongs to the first push with that ordinal.
            self._inputs.setdefault(message.ordinal, message.push)
            if message.selected:
                self._closing_input = message

    def offer_endorsement(self, link: Link) -> None:
        if self._endorsement and link is self._reply_link:
            link.offer_message("endorsement", self._endorsement.digest, self._endorsement)

    def poll(self, context: RoundContext) -> None:
        if context.head.term != context.term:
            self._inherited_mask = context.present_mask
        if self._input_head.is_newer_than(context.head):
            return
        if self._input_head == context.head and not (
            self._review and self._review.head == context.head
        ):
            if not self._is_verifying:
                self._process_inputs(context)
        elif self._inputs:
            self._clear_inputs()
        proposal, review = self._proposal, self._review
        if not (proposal and review and review.result):
            return
        if proposal.header.header.parent == review.head == context.head:
            self._proposal = None
            if not (self._endorsement and self._endorsement.digest == proposal.header.id.digest):
                self._decide_proposal(proposal.header, review, context)

    def _clear_inputs(self) -> None:
        self._inputs, self._verdicts, self._closing_input = {}, {}, None

    def _process_inputs(self, context: RoundContext) -> None:
        """Verify one at a time, so that this worker's own sum waits for at most one."""
        closing, inputs, verdicts = self._closing_input, self._inputs, self._verdicts
        ordinals = closing.selected if closing else inputs
        if closing and all(map(inputs.__contains__, ordinals)):
            pushes = [inputs[ordinal] for ordinal in ordinals]
            unverified = [inputs[ordinal] for ordinal in ordinals if not verdicts.get(ordinal)]
            review = self._review = _Review(context.head, {})
            self._clear_inputs()
            run = partial(self._compute_entry, pushes, unverified, context, closing.next_term)
            self._emit(
                Compute("vectors", run, partial(self._finish_review, review, pushes, context))
            )
        elif pending := [i for i in ordinals if i in inputs and i not in verdicts]:

            def record_verdict(error: str | None, _: float) -> None:
                self._is_verifying, verdicts[pending[0]] = False, error is None

            self._is_verifying = True
            run_check = partial(self._find_error, [inputs[pending[0]]], context)
            self._emit(Compute("vectors", run_check, record_verdict))

    def _find_error(self, pushes: list[Push], context: RoundContext) -> str | None:
        try:
            for push in pushes:
                verify_push(push, self._link.peer, context, self._verifier.signer)
        except ValueError as error:
            return str(error)
        return None

    def _compute_entry(
        self,
        pushes: list[Push],
        unverified: list[Push],
        context: RoundContext,
        next_term: int | None,
    ) -> ProposedEntry | str:
        if (error := self._find_error(unverified, context)) is not None:
            return error
        if len(pushes) > 1 and not has_logged_averages(pushes, context):
            return "its inputs lack the averages after the previous entry"
        return create_entry(pushes, context, next_term)

    def _finish_review(
        self,
        review: _Review,
        pushes: list[Push],
        context: RoundContext,
        result: ProposedEntry | str,
        _: float,
    ) -> None:
        if isinstance(result, str):
            review.result = result
            return
        review.votes, review.result = list_current_votes(context, pushes), result.entry.id
        if context.has_large_vectors and result.total:
            offset = context.head.index + 1 - self._log.head.index
            for average in result.total.result.averages.values():
                self._vectors.add_vector(average.vector, offset)
            if self._log.head == context.head:
                self._vectors.set_total(result.entry.vector)

    def _find_inherited_mask(self, term: int) -> int:
        """The previous term's last entry may have arrived together with the first of `term`."""
        log = self._log
        for item in map(log.get_item, range(log.head.index, log.base.index, -1)):
            if item.id.term != term:
                return self._inherited_mask & decode_mask(item.header.voters)
        return self._inherited_mask

    def _decide_proposal(
        self, signed: SignedHeader, review: _Review, context: RoundContext
    ) -> None:
        header, rosters = signed.header, self._verifier.rosters
        is_successor = not header.is_first_of_term and header.index > (self._signed_index or 0)
        if self._signed_index is not None and not is_successor:
            self._refuse_entry(
                signed, f"it does not follow entry {self._signed_index} of this term"
            )
        elif isinstance(review.result, str):
            self._refuse_entry(signed, review.result)
        elif not count_votes(review.votes, context.term, self._log, rosters).is_sufficient:
            self._refuse_entry(
                signed, f"the votes of workers {sorted(review.votes)} do not suffice"
            )
        elif header.next_term and header.next_term not in context.roster.list_successor_terms(
            context.term, self._find_inherited_mask(context.term)
        ):
            self._refuse_entry(signed, "its handover skips available leaders")
        elif review.result != signed.id:
            self._refuse_entry(signed, "its inputs give another result")
        else:
            signature = sign_header(self._verifier.signer, signed)
            self._signed_index = signed.id.index
            self._endorsement = Endorsement(signed.id.digest, signature, self._index)
            self._links.mark_due([self._reply_link])

    def _refuse_entry(self, signed: SignedHeader, reason: str) -> None:
        message = f"entry {signed.id.index} of leader {self._link.peer}: {reason}"
        self._emit(Log("refused_version", message, is_warning=True))
