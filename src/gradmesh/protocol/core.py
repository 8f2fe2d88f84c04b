"""The state machine of one worker. It connects the roles, each of which owns its state.

After one or more events (`handle_*`, a `Compute.finish`, `request_stop`, or reaching `deadline`),
the driver performs the actions that `poll` returns. `now` is monotonic time in seconds.
"""

import math
from collections import deque
from collections.abc import Iterable
from functools import partial

from gradmesh.protocol.actions import Action, Compute, Log
from gradmesh.protocol.exchange.aggregator import Inbox
from gradmesh.protocol.exchange.contributor import Contributor
from gradmesh.protocol.exchange.cosigner import Cosigner
from gradmesh.protocol.exchange.mismatches import MismatchHistory
from gradmesh.protocol.exchange.pacing import Pacer
from gradmesh.protocol.exchange.relay import Relay
from gradmesh.protocol.exchange.review import Reviewer
from gradmesh.protocol.exchange.root import Root
from gradmesh.protocol.exchange.spot_checks import CheckHistory
from gradmesh.protocol.exchange.stepping import RootResult, Stepper
from gradmesh.protocol.exchange.totals import EncodedTotal, Entry, Push
from gradmesh.protocol.exchange.versions import NO_VERSION_ID, EncodedVersion, Header, VersionId
from gradmesh.protocol.exchange.votes import Votes
from gradmesh.protocol.learning import (
    GradientSource,
    RootOptimizer,
    apply_optimizer_traits,
    get_block_shapes,
    get_exact_indexes,
)
from gradmesh.protocol.membership.admission import Admission, create_nonce
from gradmesh.protocol.membership.certificates import FinalCertificate, TermCertificate, Verifier
from gradmesh.protocol.membership.control import ControlPlane
from gradmesh.protocol.membership.departure import Departure
from gradmesh.protocol.membership.links import Link
from gradmesh.protocol.membership.members import Membership
from gradmesh.protocol.membership.reports import StateReport
from gradmesh.protocol.membership.roster import Rosters, format_term
from gradmesh.protocol.messages import Message
from gradmesh.protocol.outbox import Outbox
from gradmesh.protocol.push_node import PushNode
from gradmesh.protocol.records import Committer, DurableState
from gradmesh.protocol.settings import ProtocolSettings
from gradmesh.protocol.signatures import Signer, sign_struct
from gradmesh.protocol.tunnels import Tunnels

_DURATION_SAMPLE_COUNT = 16
_INITIAL_ROUND_SECONDS = 0.02
_RETRY_ROUNDS, _URGENT_RETRY_ROUNDS = 2, 0.1
_MIN_RETRY_SECONDS = 0.002


class WorkerCore:
    """One start of one worker.

    Args:
        state: From `create_state` for an empty disk, else from `recover_state`.
        nonce: 63 random bits, not 0, and fresh for every start.
    """

    def __init__(
        self,
        settings: ProtocolSettings,
        membership: Membership,
        state: DurableState,
        source: GradientSource,
        optimizer: RootOptimizer,
        signer: Signer,
        nonce: int,
        now: float,
    ) -> None:
        membership.apply_amendments(state.amendments)
        self.index = index = state.owner.index
        self.settings = settings = apply_optimizer_traits(settings, optimizer)
        self.membership = membership
        self._actions: list[Action] = []
        self._stepper = Stepper(settings, optimizer, signer)
        rosters = Rosters(membership, settings.seed, is_defended=settings.influence.enabled)
        self._verifier = Verifier(rosters, signer)
        self.committer = Committer(state)
        self.admission = Admission(
            create_nonce(nonce, state, membership.version), index, state.round
        )
        self.contributor = Contributor(
            settings, index, source, get_exact_indexes(optimizer), get_block_shapes(optimizer)
        )
        self.contributor.first_step_index = state.owner.first_step_index
        self.contributor.recovered_totals = state.totals
        self.contributor.first_loss = state.owner.first_loss
        self.relay = Relay(state.version, self._handle_version, self._add_action)
        self.control = control = ControlPlane(settings, state, self._verifier, self.relay, now)
        self._tunnels = Tunnels(index, control.links, signer)
        self._outbox = Outbox(
            control.links,
            control.election,
            self.relay,
            control.handover,
            control.completion,
            self._tunnels,
            nonce,
        )
        self._checks = CheckHistory()
        self.root: Root | None = None
        self.cosigner: Cosigner | None = None
        self._mismatches = MismatchHistory()
        self._term = control.election.term
        self._report_key: tuple[int, VersionId, int] | None = None
        self._reported_total: EncodedTotal | None = None
        self._round_durations: deque[float] = deque(maxlen=_DURATION_SAMPLE_COUNT)
        self._round_seconds = _INITIAL_ROUND_SECONDS
        self._is_stopping = self._is_releasing_state = False
        self._departure: Departure | None = None
        self._reported_term: int | None = None
        self._conflict_term: int | None = None
        self._start_roles(now)
        self.handle_amendments((), now)
        if not self._departure:
            # An earlier process may have led this term, so this one does not.
            control.start_term(now, may_lead=False)
        if state.findings:
            control.announce_finding(state.findings[-1])
        if state.final:
            self._handle_final(state.final, now)

    @property
    def deadline(self) -> float:
        """The time at which the driver must call `poll`, unless another event comes first."""
        if self._is_stopping:
            return math.inf
        if self._departure:
            return min(self._departure.deadline, self._outbox.deadline)
        role = self.root or self._node.aggregator
        role_deadline = role.deadline if self._is_exchanging else math.inf
        return min(self.control.deadline, self._outbox.deadline, role_deadline)

    @property
    def is_finished(self) -> bool:
        """Whether the final model is durable. The driver saves it before the next `poll`."""
        return self.control.completion.is_finished

    @property
    def is_done(self) -> bool:
        """Whether the process should exit: it was stopped or removed, or the job is over."""
        return self._is_stopping and self.committer.is_idle

    @property
    def reported_round(self) -> int | None:
        """The round that clients may see. It is None until the process has caught up."""
        durable, admission = self.committer.durable, self.admission
        if self.is_finished:
            return durable.round
        if admission.nonce or durable.round < admission.min_round:
            return None
        return durable.limit_round(admission.committed_round)

    def request_stop(self) -> None:
        """Sync the current version, so that a restart of the whole job loses no round."""
        if not self._is_stopping:
            self._is_stopping = True
            self.committer.write_version(self.relay.version)

    def handle_amendments(self, signed_amendments: Iterable[bytes], now: float) -> None:
        """Apply an operator's amendments. Raise ValueError as `apply_amendments` does."""
        membership, control = self.membership, self.control
        try:
            membership.apply_amendments(signed_amendments)
        finally:
            if membership.version > len(self.committer.pending.amendments):
                self.committer.write(amendments=tuple(membership.signed_amendments))
            if self.index not in membership.members and not self._departure:
                rosters, network = self._verifier.rosters, self.settings.network
                self._departure = Departure(self.index, rosters, control, network, now)
                self._end_root_role()
            if self.index in membership.revoked_indexes:
                self.request_stop()
            self._update_round_protection()
            control.election.update_term()
            self._follow_term(now)

    def handle_message(self, peer: int, is_dialed: bool, message: Message, now: float) -> None:
        """Raise ValueError at the first invalid attachment. The core remains usable."""
        if self._is_stopping:
            return
        control = self.control
        link = (self._departure or control).receive_message(peer, is_dialed, message, now)
        try:
            if message.amendments:
                self.handle_amendments(message.amendments, now)
            # The message with the amendments for the rest may have been lost.
            if self._is_stopping or not self._verifier.rosters.has_roster(message.state.term):
                return
            if message.certificate:
                control.election.receive_certificate(message.certificate)
            control.election.receive_complaints(message.complaints)
        finally:
            self._follow_term(now)
        if self._departure:
            return
        if message.state.reports:
            control.add_reports(message.state.reports)
        if message.final and not control.completion.final:
            self._receive_final(message.final, now)
        control.completion.receive_notices(message.notices)
        control.failures.receive_notices(message.state.failures)
        if message.version:
            self._receive_version(link, message.version)
        self._node.receive_message(link, message, now)
        if self.cosigner:
            self.cosigner.receive_message(link, message)
        state = message.optimizer_state
        if self.root and state is not None and control.handover.accept_state(link):
            self.root.optimizer_state = state
        if envelope := message.envelope:
            delivery = self._tunnels.receive_envelope(
                link, envelope, self._term, now, is_overtaking=message.is_overtaking
            )
            if delivery and self.cosigner:
                self.cosigner.receive_message(*delivery)

    def handle_partial_message(
        self, peer: int, is_dialed: bool, byte_count: float, now: float
    ) -> None:
        """Bytes of an incomplete message have arrived. This event needs no `poll`."""
        link = self.control.links.get_link(peer, is_dialed=is_dialed)
        self.control.links.receive_partial_message(link, now)
        self.control.throughput.add_bytes(link, byte_count, now)

    def handle_link_failure(self, peer: int, is_dialed: bool) -> None:
        """Route around a connection that has failed, without waiting for a timeout."""
        self.control.handle_link_failure(peer, is_dialed)

    def handle_commit(self, now: float) -> None:
        self.committer.handle_commit(now)

    def poll(self, now: float) -> list[Action]:
        if self._departure and not self._is_stopping:
            self._poll_departure(self._departure, now)
        elif not self._is_stopping:
            self._node.check_pushes()
            if now >= self.control.deadline:
                self._poll_control(now)
            self._add_action(self.relay.poll())
            if self._is_exchanging:
                self._poll_roles(now)
            if self.cosigner:
                self._actions += self.cosigner.poll(self._outbox.push, now)
            self._outbox.set_receipt(self.cosigner.receipt if self.cosigner else None)
            retry_seconds = self._compute_retry_seconds()
            self._actions += self._outbox.poll(self.control.create_state, retry_seconds, now)
            if now >= self.control.completion.exit_at:
                self.request_stop()
        self._add_action(self.committer.poll(self.relay.version))
        actions, self._actions = self._actions, []
        return actions

    @property
    def _is_exchanging(self) -> bool:
        """The roles wait while a newer version is being decoded."""
        return not self.control.completion.final and self.relay.received_id == self.relay.version.id

    def _add_action(self, action: Action | None) -> None:
        if action:
            self._actions.append(action)

    def _compute_retry_seconds(self) -> float:
        """No earlier total can replace a lost one in a term's first round and in the last part."""
        header = self.relay.version.header
        is_urgent = header.max_age == header.progress.idle_count or header.term < self._term
        rounds = _URGENT_RETRY_ROUNDS if is_urgent else _RETRY_ROUNDS
        return max(rounds * self._round_seconds, _MIN_RETRY_SECONDS)

    def _poll_control(self, now: float) -> None:
        self.control.is_recovering = self.reported_round is None
        self.control.poll(self.root, now)
        while self._follow_term(now):
            self.control.poll(self.root, now)
        self._node.inbox.keep_children(self.control.router.children)
        if self.root and not self.control.is_leading:
            self._end_root_role()
        if self.control.required_mask >> self.index & 1:
            self._log_report()

    def _poll_departure(self, departure: Departure, now: float) -> None:
        self._log_report()
        if now >= departure.deadline:
            departure.poll(now)
        retry_seconds = self._compute_retry_seconds()
        self._actions += self._outbox.poll(departure.create_state, retry_seconds, now)
        if now >= departure.exit_at:
            self.request_stop()

    def _log_report(self) -> None:
        """Sign the report of this term, once the term and the amendments are durable."""
        term, control = self._term, self.control

        def add_report(_: float) -> None:
            report = StateReport(self.index, term, self.relay.version.id, self.admission.nonce)
            control.add_reports([sign_struct(self._stepper.signer, report)])

        if self._reported_term != term:
            self._reported_term = term
            self.committer.write(add_report, term=term, certificate=control.election.certificate)

    def _poll_roles(self, now: float) -> None:
        version, contributor, control = self.relay.version, self.contributor, self.control
        round_start = self._node.inbox.started_at
        contributor.needs_fresh_totals = bool(self.root and self.root.needs_own_gradient)
        self._add_action(contributor.start_gradient(version, self._round_seconds, round_start, now))
        control.leader_timer.set_computing(contributor.is_computing, now)
        control.delays.has_slow_gradient = contributor.has_slow_gradient(now)
        is_overdue = control.wait_reason == "gradients" and contributor.is_computing_at(version)
        control.delays.has_overdue_gradient = is_overdue
        key, total = (self._term, version.id, self.admission.nonce), contributor.get_total(version)
        is_new = key != self._report_key or total is not self._reported_total
        if is_new and contributor.is_ready(version):
            self._report_key, self._reported_total = key, total
            self._log_push(version.id, total)
        subtree_mask, parent = control.router.subtree_mask, control.router.push.parent
        if self.root is None:
            peer = parent.peer if parent else None
            expected_mask = subtree_mask & ~control.stalled_mask
            self._add_action(self._node.aggregator.poll(peer, expected_mask, now))
        elif not control.handover.predecessor:
            next_term, limits = control.handover.next_term, control.get_wait_limits()
            self.root.is_source_paused = contributor.is_paused(now)
            self._actions += self.root.poll(version, subtree_mask, next_term, limits, now)
            control.announce_wait(self.root.is_round_extended, self.root.overdue_mask)
            control.stragglers.record_wait(self.root.missing_mask, now)
            if self.root.collector.has_failed or self.root.needs_successor:
                control.resign()

    def _log_push(self, version_id: VersionId, encoded: EncodedTotal | None) -> None:
        """The push enters the inbox, and so can be sent, only once it is durable."""
        committer, term = self.committer, self._term
        committer.write_version(self.relay.version)
        # Nobody has signed the round of another worker's import.
        header = self.relay.version.header
        round_number = max(committer.pending.round, header.progress.round if header.term else 0)
        total, share = (encoded.total, encoded.share) if encoded else (None, None)
        entry = Entry(self.index, term, version_id, round_number, self.admission.nonce, total)
        if encoded:
            self.control.deliveries.pushed_id = version_id
            committer.write_total(encoded, self.relay.version.get_step_index(self.index))
        shift, unused_blocks = (encoded.shift, encoded.unused_blocks) if encoded else (0, b"")
        push = Push((entry,), share, shift, unused_blocks=unused_blocks)
        committer.write(
            partial(self._node.inbox.add_push, push),
            term=term,
            certificate=self.control.election.certificate,
            round=round_number,
            is_incomplete=self.admission.is_incomplete,
        )

    def _follow_term(self, now: float) -> bool:
        """Start the roles of a new term, and return whether there was one."""
        election = self.control.election
        if election.term == self._term:
            return False
        # An optimizer that is still busy with an earlier term may hang.
        self._term, may_lead = election.term, not self._is_releasing_state
        self.control.reports = self.control.used_reports = ()
        if self._departure:
            self._departure.poll(now)
            return False
        self._end_root_role()
        self._start_roles(now)
        if election.certificate.handover:
            self._node.inbox.expect_all_workers()
        self.control.start_term(now, may_lead=may_lead)
        rosters, signer = self._verifier.rosters, self._stepper.signer
        votes = Votes(
            self._term, rosters, signer, lambda: self.control.reports or self.control.used_reports
        )
        if self.control.is_leading:
            self.root = Root(
                votes,
                self._node.inbox,
                self._stepper,
                self.control.links,
                partial(self._handle_root_result, self._term),
                self._handle_final,
            )
            self.root.untrusted_since = self.control.leader_timer.start_wait_at
            self.root.optimizer_state = self.control.handover.state
            self._outbox.collector = self.root.collector
        elif may_lead and self.index in election.roster.list_cosigners(self._term):
            reviewer = Reviewer(votes, self._stepper)
            self.cosigner = Cosigner(
                reviewer, self.relay.version, self._mismatches, self._add_action, now
            )
        # An aggregator needs an own entry, and must not wait for its own gradient.
        self._log_push(NO_VERSION_ID, None)
        if not self.root:
            # Nor for its disk. This entry is no vote and has no total, so it needs no sync.
            # A round from a corrupt log is not synced yet, and a nonce must come with the round.
            entry = Entry(self.index, self._term, NO_VERSION_ID, round=0, nonce=0, total=None)
            self._node.inbox.add_push(Push((entry,), None), now)
        if election.certificate.complaints and election.certificate.term == self._term:
            message = f"worker {election.leader} leads term {format_term(self._term)}"
            self._add_action(Log("election", message))
        return True

    def _start_roles(self, now: float) -> None:
        version = self.relay.version
        # A round includes grace periods, so without a limit they could grow from term to term.
        max_seconds = version.header.compute_seconds + self.settings.network.link_timeout_seconds
        is_bounded = self.contributor.is_defended = self.control.election.roster.is_defended
        pacer = Pacer(version, min(self._round_seconds, max_seconds), now, is_bounded=is_bounded)
        inbox, signer = Inbox(self.index, version, pacer), self._stepper.signer
        self._node = PushNode(
            self.settings, inbox, self.control, self._outbox, signer, self._checks, self._add_action
        )

    def _end_root_role(self) -> None:
        if self.root or self.cosigner:
            self.root = self.cosigner = self._outbox.collector = None
            release_state = partial(self._stepper.load_state, None)
            self._add_action(Compute("optimizer", release_state, self._finish_release))
            self._is_releasing_state = True

    def _finish_release(self, *_: object) -> None:
        self._is_releasing_state = False

    def _receive_version(self, link: Link, encoded: EncodedVersion) -> None:
        is_root = self.root and self.root.has_stepped and not self.control.completion.final
        if not is_root and self.relay.is_needed(encoded.header, link.peer):
            if not self._accepts_import(encoded.header):
                self._verifier.verify_header(encoded.header)
            if not self._conflicts_with_proposal(encoded.header):
                link.needs_answer |= not self.relay.receive_version(encoded, link.peer)

    def _conflicts_with_proposal(self, header: Header) -> bool:
        held, roster = self.relay.version.header, self.control.election.roster
        is_same_result = self.control.completion.final or header.digest == held.digest
        if (header.is_proposal and is_same_result) or not held.excludes_version(header.id, roster):
            return False
        if self._conflict_term != held.term:
            self._conflict_term = held.term
            message = (
                f"the leader of term {format_term(held.term)} has signed a version that conflicts "
                f"with its proposal; if the job waits, revoke worker {roster.get_leader(held.term)}"
            )
            self._add_action(Log("conflicting_version", message, is_warning=True))
        return True

    def _receive_final(self, final: FinalCertificate, now: float) -> None:
        """Workers that have lost their amendments can be a quorum of a superseded membership."""
        header, held = final.header, self.relay.version.header
        if not self._accepts_import(header, is_final=True):
            self._verifier.verify_final(final)
        is_superseded = held.term > 0 and header.membership_version < held.membership_version
        if header.digest != held.digest and (
            is_superseded or self.relay.discards_rounds(header.id)
        ):
            raise ValueError(
                f"the final model of term {format_term(header.term)} lacks rounds of version "
                f"{held.number} of term {format_term(held.term)}"
            )
        self._handle_final(final, now)

    def _update_round_protection(self) -> None:
        """The operator can waive a worker's rounds, and another worker's import proves none."""
        header, owner = self.relay.version.header, self.committer.pending.owner
        is_waived = self.index in self.membership.list_waived_workers(header.membership_version)
        self.relay.may_discard_rounds = is_waived or not (header.term or owner.first_step_index)

    def _accepts_import(self, header: Header, *, is_final: bool = False) -> bool:
        """Any signed version replaces an imported one, but nothing replaces a final one.

        So an attacker must not be able to end a worker that has merely lost its disk.
        """
        has_own_import = self.committer.pending.owner.first_step_index > 0
        is_exposed = not has_own_import and self.control.election.roster.is_defended
        is_open = self.settings.accepts_imports and self.relay.received_id.term == 0
        return header.is_imported and is_open and not (is_final and is_exposed)

    def _handle_root_result(self, term: int, result: RootResult, _: float) -> None:
        if self.root and term == self._term and not self.control.completion.final:
            version, handover = result.version, self.control.handover
            handover.state, handover.state_term = result.optimizer_state, version.header.next_term
            self.committer.write(
                partial(self.relay.install_version, version),
                version=version,
                root_input=result.root_input or self.committer.pending.root_input,
            )

    def _handle_version(self, now: float) -> None:
        version, election = self.relay.version, self.control.election
        if self._departure:
            return
        self._update_round_protection()
        if self._node.inbox.version.id == version.header.parent:
            durations = self._round_durations
            durations.append(now - self._node.inbox.started_at)
            self._round_seconds = sorted(durations)[len(durations) // 4]
        self._node.start_round(version, self._round_seconds, now)
        if log := self.admission.handle_version(version):
            self._add_action(log)
            self.committer.write(findings=self.committer.pending.join_findings(log.message))
            self.control.announce_finding(log.message)
        if self.committer.pending.round < self.admission.min_round:
            # The next push would log that round, but may wait for a gradient.
            self.committer.write_version(version)
            self.committer.write(round=self.admission.min_round)
        self.control.handle_version(self._round_seconds, now)
        self._outbox.note_version()
        if self.cosigner:
            self.cosigner.handle_version(version)
        if version.header.next_term and not self._is_stopping:
            election.accept_certificate(TermCertificate(version.header))
            self._follow_term(now)
        if final := self.control.completion.final:
            self._handle_final(final, now)

    def _handle_final(self, final: FinalCertificate, _: float) -> None:
        self.control.accept_final(final)
        self.relay.require_digest(final.header.digest)
        if (version := self.relay.version).header.digest == final.header.digest:
            round_number = max(self.committer.pending.round, final.header.progress.round)
            self.committer.write(
                self.control.finish, final=final, version=version, round=round_number
            )
