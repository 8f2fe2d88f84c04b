"""A root other than the leader. It repeats each step from the signed pushes, and signs the result.

It signs one chain of versions in a term. Any two sets of co-signers that suffice for a version
overlap, so a leader can neither take a wrong step nor give different workers different models.
"""

import dataclasses
from collections.abc import Callable
from functools import partial

from gradmesh.errors import GradmeshError
from gradmesh.protocol.actions import Action, Compute, Log
from gradmesh.protocol.exchange.copies import Copies
from gradmesh.protocol.exchange.mismatches import MismatchHistory
from gradmesh.protocol.exchange.retention import detach_pushes
from gradmesh.protocol.exchange.review import ResultMismatchError, Reviewer
from gradmesh.protocol.exchange.totals import Push
from gradmesh.protocol.exchange.transcripts import Decision, LeaderResult, Receipt
from gradmesh.protocol.exchange.versions import Version
from gradmesh.protocol.membership.links import Link
from gradmesh.protocol.membership.roster import create_mask, encode_mask
from gradmesh.protocol.messages import Message
from gradmesh.protocol.signatures import encode_content

# One honest root's clock may run at twice the true rate, and another's at half of it.
_MAX_CLOCK_RATIO = 4


class Cosigner:
    """One worker's part in one term. Once it has missed or refused a round, it signs no more."""

    def __init__(
        self,
        reviewer: Reviewer,
        inherited: Version,
        mismatches: MismatchHistory,
        log: Callable[[Log], None],
        now: float,
    ) -> None:
        self._reviewer = reviewer
        self._term = reviewer.term
        self._log = log
        self._mismatches = mismatches
        self._has_run_round = False
        self._parent = self._version = inherited
        self._pulled_id = inherited.id
        self._copies = Copies(reviewer.signer)
        self._decided_number = 0
        self._leader_nonce: int | None = None
        self._own_push: Push | None = None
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
        missing = encode_mask(create_mask(self._copies.list_missing_senders()))
        return Receipt(self._term, self._decided_number, header.number, digests, signature, missing)

    def handle_version(self, version: Version) -> None:
        """The parent of the first round comes from the pull tree."""
        self._pulled_id = version.id
        if version.id.term < self._term and self._version.id.term < self._term:
            self._version = version

    def receive_message(self, link: Link, message: Message) -> None:
        is_leader = link.peer == self._reviewer.leader
        if is_leader and message.state.term == self._term:
            self._check_leader_nonce(message.nonce)
        copies = [p for p in message.copies if is_leader or p.entries[0].index == link.peer]
        # Only a peer's last copy for each sender is retained, so only those may keep the message.
        copies = list({push.entries[0].index: push for push in copies}.values())
        for push in detach_pushes(copies, self._reviewer.settings, len(self._version.state.model)):
            self._receive_copy(link.peer, push)
        if is_leader and message.decision:
            link.needs_answer |= not self._receive_decision(message.decision)
        if is_leader and message.leader_result:
            self._receive_result(message.leader_result)

    def _check_leader_nonce(self, nonce: int) -> None:
        """A leader that restarts without its log can resume the term with another first round."""
        if self._decided_number and nonce != self._leader_nonce:
            self._withdraw()
        self._leader_nonce = nonce

    def _receive_copy(self, peer: int, push: Push) -> None:
        own = push.entries[0]
        if self._is_active and (own.term, own.parent) == (self._term, self._reviewer.leader):
            self._copies.add_push(peer, push)

    def poll(self, own_push: Push | None, now: float) -> list[Action]:
        if own_push and own_push is not self._own_push:
            self._own_push = own_push
            self._receive_copy(own_push.entries[0].index, own_push)
        return [action for action in (self._copies.poll(), self._start_review(now)) if action]

    def _receive_decision(self, decision: Decision) -> bool:
        """Return False unless it is the next one."""
        parent = decision.parent
        previous_number = parent.number if parent.term == self._term else 0
        if (decision.term, previous_number) != (self._term, self._decided_number):
            return False
        self._decided_number = parent.number + 1
        self._copies.add_decision(decision)
        if self._copies.is_too_far_behind:
            self._withdraw()
        return True

    def _receive_result(self, result: LeaderResult) -> None:
        own, other = self._version.header, result.version.header
        is_latest = (own.term, own.number) == (other.term, other.number) and own.term == self._term
        if is_latest and not self._is_computing and encode_content(own) != encode_content(other):
            self._leader_result = result

    def _start_review(self, now: float) -> Compute[Version | Log] | None:
        if self._is_computing or not self._is_active:
            return None
        if result := self._leader_result:
            self._leader_result = None
            compare = partial(self._reviewer.adopt_result, self._parent, self._version, result)
            return self._start_computation(compare)
        if not self._copies.rounds:
            return None
        decision, copies = self._copies.rounds[0].decision, self._copies.rounds[0].pushes
        if encode_content(decision.parent) != encode_content(self._version.header):
            if self._version.id.term < self._term and self._pulled_id > decision.parent.id:
                self._withdraw()
            return None
        if len(copies) < len(decision.push_signatures):
            return None
        # The leader's times set the budget for late workers, so they must have passed here too.
        if self._pulled_id <= decision.parent.id:
            claimed_until = self._claimed_until + decision.times.seconds / _MAX_CLOCK_RATIO
            if now < claimed_until:
                return None
            self._claimed_until = claimed_until
        self._copies.rounds.popleft()
        pushes = [decision.own_push, *(copies[index] for index in decision.push_signatures)]
        self._parent = dataclasses.replace(self._version, header=decision.parent)
        # A training loop that has not run this round may still lack its settings.
        total = self._own_push and self._own_push.entries[0].total
        self._has_run_round = bool(total and decision.parent.has_model_of(total.version_number))
        return self._start_computation(
            partial(self._reviewer.repeat_round, self._parent, pushes, decision)
        )

    def _start_computation(self, run: Callable[[], Version]) -> Compute[Version | Log]:
        self._is_computing = True
        return Compute("optimizer", partial(self._try_review, run), self._finish_computation)

    def _try_review(self, run: Callable[[], Version]) -> Version | Log:
        try:
            return run()
        except (ValueError, ArithmeticError, GradmeshError) as error:
            if isinstance(error, ResultMismatchError):
                self._record_mismatch()
            message = f"not signing the version of leader {self._reviewer.leader}: {error}"
            return Log("refused_version", message, is_warning=True)

    def _record_mismatch(self) -> None:
        if self._own_push and self._has_run_round and not self._reviewer.is_reproducible:
            index, number = self._own_push.entries[0].index, self._parent.header.number
            self._mismatches.add_mismatch(self._reviewer.roster, index, self._term, number)

    def _finish_computation(self, result: Version | Log, _: float) -> None:
        self._is_computing = False
        if isinstance(result, Version):
            self._version = result
        else:
            self._log(result)
            self._withdraw()

    def _withdraw(self) -> None:
        self._is_active, self._copies = False, Copies(self._reviewer.signer)
