"""What a co-signer requires of its leader. Each check raises ValueError with the reason."""

import dataclasses

from msgspec.structs import replace

from gradmesh.protocol.exchange.acceptance import (
    create_sampler,
    sample_entries,
    verify_inputs,
)
from gradmesh.protocol.exchange.blocks import is_same_step
from gradmesh.protocol.exchange.rounds import ClosedRound
from gradmesh.protocol.exchange.stepping import Stepper, compute_state_digest
from gradmesh.protocol.exchange.tally import get_listed_mask
from gradmesh.protocol.exchange.totals import Push
from gradmesh.protocol.exchange.transcripts import Decision, LeaderResult
from gradmesh.protocol.exchange.versions import Version, decode_version
from gradmesh.protocol.exchange.votes import Votes
from gradmesh.protocol.exchange.waiting import check_times
from gradmesh.protocol.membership.roster import create_mask, decode_mask
from gradmesh.protocol.signatures import encode_content, sign_struct

# Fractions of a step. The first allows for bfloat16, and the second for initial models that differ
# in their last bits.
_TOLERANCE, _EXACT_TOLERANCE = 2.0**-6, 2.0**-14


class ResultMismatchError(ValueError):
    """The leader and this worker have computed different results from the same input."""


class Reviewer:
    """The computations of one co-signer in one term. They return versions with its signature."""

    def __init__(self, votes: Votes, stepper: Stepper) -> None:
        self.term = term = votes.term
        self.roster = votes.roster
        self.leader = self.roster.get_leader(term)
        self.signer = stepper.signer
        self.settings = stepper.settings
        self.is_reproducible = stepper.optimizer.is_reproducible()
        self._stepper = stepper
        self._votes = votes
        self._sampler = create_sampler(stepper.signer, term)
        self._successor_terms = range(0)

    def repeat_round(self, parent: Version, pushes: list[Push], decision: Decision) -> Version:
        header = parent.header
        if header.term == self.term and (
            header.is_proposal or header.next_term or not self._successor_terms
        ):
            raise ValueError(f"this worker signs no successor of version {header.number}")
        if not self._successor_terms:
            listed_mask = get_listed_mask(parent.state.tally)
            self._successor_terms = self.roster.list_successor_terms(self.term, listed_mask)
        if decision.next_term is not None and decision.next_term not in self._successor_terms:
            raise ValueError("its handover skips too many candidates")
        self._check_pushes(parent, pushes)
        entries = {entry.index: entry for push in pushes for entry in push.entries}
        voter_mask = create_mask(entry.index for entry in self._votes.list_votes(parent, entries))
        connected_mask = decode_mask(decision.connected) & self.roster.mask | 1 << self.leader
        if not self.roster.is_quorum(voter_mask):
            raise ValueError(f"no quorum has version {header.number}")
        if self._votes.is_amended(parent):
            reports = self._votes.list_reports(parent, entries)
            if self._votes.find_required_workers(parent, reports, lambda _: 0):
                raise ValueError(f"an earlier membership may have passed version {header.number}")
        closed = ClosedRound(
            self.term,
            parent,
            pushes,
            entries,
            connected_mask,
            self.roster,
            decision.times,
            decision.next_term,
            decision.optimizer_settings,
        )
        check_times(self.settings, closed)
        return self._stepper.compute_result(closed, decision.inherited_state).version

    def adopt_result(self, parent: Version, own: Version, result: LeaderResult) -> Version:
        """Accept the leader's rounding errors. A user's optimizer differs between processors."""
        version = decode_version(result.version, parent)
        state = version.optimizer_state or result.optimizer_state
        state_digest = compute_state_digest(state)
        model_state = dataclasses.replace(version.state, tally=own.state.tally)
        digest = dataclasses.replace(own, state=model_state).compute_digest()
        header = replace(own.header, digest=digest, state_digest=state_digest)
        models = parent.state.model, own.state.model, version.state.model
        tolerance = _EXACT_TOLERANCE if self._stepper.optimizer.is_reproducible() else _TOLERANCE
        has_step = own.delta is not None and own.delta.step is not None
        if encode_content(header) != encode_content(version.header) or not (
            digest == own.header.digest or (has_step and is_same_step(*models, tolerance))
        ):
            raise ResultMismatchError(
                f"version {header.number} is not the result of its input. One of the two "
                "workers is faulty, or the optimizer or the initial model is not deterministic"
            )
        if state_digest != own.header.state_digest and not (
            state is not None and self._stepper.matches_state(state)
        ):
            raise ResultMismatchError(
                "the optimizer state that it hands over differs from this worker's"
            )
        return dataclasses.replace(version, header=sign_struct(self.signer, header))

    def _check_pushes(self, parent: Version, pushes: list[Push]) -> None:
        """All but the first have their sender's signature."""
        verify_inputs(pushes, self.leader, self.term, self.roster, parent, self.signer)
        sample_entries(pushes, self.roster, self.signer, self._sampler)
