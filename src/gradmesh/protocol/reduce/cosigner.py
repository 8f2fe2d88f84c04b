"""A co-signer computes the leader's entry again from its inputs, and signs it if they are equal."""

from functools import partial

from gradmesh.protocol.consensus.certificates import Verifier, sign_header
from gradmesh.protocol.consensus.log import ReplicatedLog
from gradmesh.protocol.consensus.quorums import count_votes
from gradmesh.protocol.overlay.links import Link, LinkTable
from gradmesh.protocol.reduce.context import RoundContext
from gradmesh.protocol.reduce.proposals import create_entry
from gradmesh.protocol.reduce.summaries import has_logged_averages
from gradmesh.protocol.reduce.validity import list_current_votes, verify_push
from gradmesh.protocol.wire.actions import ActionSink, Compute, Log
from gradmesh.protocol.wire.entries import EntryId, SignedHeader
from gradmesh.protocol.wire.messages import Endorsement, Proposal, ProposalInput
from gradmesh.protocol.wire.pushes import Push


class Cosigner:
    """The role of one term. It signs one first entry, and then only entries with rising indexes."""

    def __init__(
        self,
        index: int,
        context: RoundContext,
        log: ReplicatedLog,
        verifier: Verifier,
        links: LinkTable,
        emit: ActionSink,
    ) -> None:
        self._index = index
        self._log = log
        self._verifier = verifier
        self._links = links
        self._emit = emit
        self._link = self._reply_link = links.get_link(context.roster.get_leader(context.term))
        self._inherited_mask = context.present_mask
        self._proposal: Proposal | None = None
        self._inputs: dict[int, Push] = {}
        self._input_head = EntryId()
        self._endorsement: Endorsement | None = None
        self._signed_index: int | None = None
        self._is_reviewing = False

    def receive_message(
        self, link: Link, message: Proposal | ProposalInput, parent: Link | None
    ) -> None:
        """Only the leader's own connection shows that a proposal is the leader's."""
        if link is not (self._link if self._link in self._links.live_links else parent):
            return
        self._reply_link = link
        if isinstance(message, Proposal):
            self._proposal = message
            return
        if message.head.is_newer_than(self._input_head):
            self._input_head, self._inputs = message.head, {}
        if message.head == self._input_head:
            self._inputs[message.ordinal] = message.push

    def offer_endorsement(self, link: Link) -> None:
        if self._endorsement and link is self._reply_link:
            link.offer_message("endorsement", self._endorsement.digest, self._endorsement)

    def poll(self, context: RoundContext) -> None:
        if context.head.term != context.term:
            self._inherited_mask = context.present_mask
        proposal = self._proposal
        if proposal is None or self._is_reviewing:
            return
        if self._endorsement and self._endorsement.digest == proposal.header.id.digest:
            return
        is_current = proposal.header.header.parent == self._input_head == context.head
        ordinals = range(proposal.input_count)
        if not (is_current and ordinals and all(map(self._inputs.__contains__, ordinals))):
            return
        self._proposal, pushes = None, [self._inputs.pop(ordinal) for ordinal in ordinals]
        try:
            self._check_decisions(proposal.header, pushes, context)
        except ValueError as error:
            self._refuse_entry(proposal.header, str(error))
        else:
            self._is_reviewing = True
            run = partial(self._find_difference, proposal.header, pushes, context)
            self._emit(Compute("vectors", run, partial(self._finish_review, proposal.header)))

    def _check_decisions(
        self, signed: SignedHeader, pushes: list[Push], context: RoundContext
    ) -> None:
        header, rosters = signed.header, self._verifier.rosters
        is_successor = header.commits_parent and header.index > (self._signed_index or 0)
        if self._signed_index is not None and not is_successor:
            raise ValueError(f"it does not follow entry {self._signed_index} of this term")
        votes = list_current_votes(context, pushes)
        if not count_votes(votes, context.term, self._log, rosters).is_sufficient:
            raise ValueError(f"the votes of workers {sorted(votes)} do not suffice")
        if header.next_term and header.next_term not in context.roster.list_successor_terms(
            context.term, self._inherited_mask
        ):
            raise ValueError("its handover skips available leaders")

    def _find_difference(
        self, signed: SignedHeader, pushes: list[Push], context: RoundContext
    ) -> str | None:
        try:
            for push in pushes:
                verify_push(push, self._link.peer, context, self._verifier.signer)
        except ValueError as error:
            return str(error)
        if len(pushes) > 1 and not has_logged_averages(pushes, context):
            return "its inputs lack the averages after the previous entry"
        entry, _ = create_entry(pushes, context, signed.header.next_term)
        return None if entry.id == signed.id else "its inputs give another result"

    def _finish_review(self, signed: SignedHeader, difference: str | None, _: float) -> None:
        self._is_reviewing = False
        if difference:
            self._refuse_entry(signed, difference)
            return
        signature = sign_header(self._verifier.signer, signed)
        self._signed_index = signed.id.index
        self._endorsement = Endorsement(signed.id.digest, signature, self._index)
        self._links.mark_due([self._reply_link])

    def _refuse_entry(self, signed: SignedHeader, reason: str) -> None:
        message = f"entry {signed.id.index} of leader {self._link.peer}: {reason}"
        self._emit(Log("refused_version", message, is_warning=True))
