"""The state machine of one worker: events in, actions out. Each part owns its state.

After one or more events (`handle_*`, a `Compute.finish`, `request_stop`, or reaching `deadline`),
the driver performs the actions that `poll` returns. `now` is monotonic time in seconds.
"""

import math
from collections.abc import Iterable

from msgspec.structs import replace

from gradmesh.arrays import FloatVector
from gradmesh.errors import InputError
from gradmesh.protocol.consensus.certificates import Verifier
from gradmesh.protocol.consensus.members import Membership
from gradmesh.protocol.consensus.roster import Rosters, format_term
from gradmesh.protocol.consensus.terms import Election
from gradmesh.protocol.outbox import Outbox
from gradmesh.protocol.overlay.checkpoints import CheckpointFiles
from gradmesh.protocol.overlay.copies import VectorExchange
from gradmesh.protocol.overlay.discovery import Discovery
from gradmesh.protocol.overlay.gossip import Gossip
from gradmesh.protocol.overlay.links import Link, LinkTable
from gradmesh.protocol.overlay.notices import NoticeBoard
from gradmesh.protocol.overlay.rejoining import RejoinRequest
from gradmesh.protocol.overlay.replication import Replicator
from gradmesh.protocol.overlay.stripes import StripeExchange
from gradmesh.protocol.overlay.timeouts import Timeouts
from gradmesh.protocol.progress.completion import Completion
from gradmesh.protocol.progress.follower import Follower, StartVerifier
from gradmesh.protocol.progress.job_log import JobLog
from gradmesh.protocol.progress.job_state import JobState
from gradmesh.protocol.progress.replica import Replica
from gradmesh.protocol.progress.steering import is_job_over
from gradmesh.protocol.progress.stored_state import StoredState
from gradmesh.protocol.progress.training import Training
from gradmesh.protocol.progress.voter import Voter
from gradmesh.protocol.reduce.checks import SumChecker
from gradmesh.protocol.reduce.context import RoundContext
from gradmesh.protocol.reduce.contributor import Contributor
from gradmesh.protocol.reduce.deadlines import Subtree, scale_time
from gradmesh.protocol.reduce.proposals import ProposedEntry
from gradmesh.protocol.roles import TermRoles
from gradmesh.protocol.waiting import WaitReport
from gradmesh.protocol.wire import messages
from gradmesh.protocol.wire.actions import Action, Log
from gradmesh.protocol.wire.entries import TERMS_PER_VERSION, Header
from gradmesh.protocol.wire.learning import Learner, LearnerState
from gradmesh.protocol.wire.masks import decode_mask
from gradmesh.protocol.wire.messages import Message, Packet, PeerState
from gradmesh.protocol.wire.records import LogCondition, Store
from gradmesh.protocol.wire.settings import ProtocolSettings
from gradmesh.protocol.wire.signatures import Signer
from gradmesh.protocol.wire.status import WaitReason

TICKS_PER_TIMEOUT = 8


class Node:
    """One process of one worker.

    Args:
        incarnation: 62 random bits, not 0, and fresh for every start.
        verify_start: Raises ValueError unless a neighbor's checkpoint of term 0 may replace a log
            that is still in term 0. None refuses all of them.
    """

    def __init__(
        self,
        settings: ProtocolSettings,
        membership: Membership,
        state: StoredState,
        store: Store,
        learner: Learner,
        signer: Signer,
        condition: LogCondition,
        incarnation: int,
        now: float,
        verify_start: StartVerifier | None = None,
    ) -> None:
        self.index = index = state.hard_state.owner.index
        self._initial_settings, self.membership = settings, membership
        self.settings = settings.apply_overrides(membership.overrides)
        network = self.settings.network
        self._actions: list[Action] = []
        emit = self._emit = self._actions.append
        rosters = Rosters(membership, settings.seed, is_defended=settings.influence.enabled)
        self._verifier = verifier = Verifier(rosters, signer)
        self.job_log = job_log = JobLog(settings, membership, state, store, emit)
        self._log, self._committer = job_log.log, job_log.committer
        self.links = links = LinkTable(incarnation, network.link_timeout_seconds)
        max_bytes = messages.compute_max_packet_bytes(job_log.owner.parameter_count)
        stripes = StripeExchange(links, max_bytes, incarnation)
        self._vectors = vectors = VectorExchange(links, self._log.head, stripes)
        self._files = files = CheckpointFiles(store, links, emit)
        self.read_stripe = files.read_stripe
        self._follower = Follower(
            job_log, verifier, store, files, verify_start, emit, self._handle_head
        )
        self.replica = Replica(job_log, learner, store, files, emit)
        self.contributor = Contributor(settings, index, learner, self.replica.find_reference)
        loss = state.contributions[-1].total.loss if state.contributions else 0.0
        self.voter = Voter(job_log, condition, incarnation, membership.version, loss)
        self.discovery = Discovery(index, membership, links)
        self.notices = NoticeBoard(index, signer)
        self.completion = Completion(job_log, store, files, self.notices, network, emit)
        self._timeouts, self._rejoin = Timeouts(network), RejoinRequest(network)
        self._checker = SumChecker(index, signer, incarnation, links, emit)
        self.election = Election(
            index, incarnation, verifier, state.hard_state.certificate, network.link_timeout_seconds
        )
        self._training = Training(job_log, self.replica, self.contributor, self._timeouts, emit)
        self.waits = WaitReport(self.discovery, network.liveness_timeout_seconds)
        self._gossip = Gossip(membership, self.election, self.notices, network.link_timeout_seconds)
        self._outbox = Outbox(
            links,
            self._log,
            self._gossip,
            Replicator(self._log, store, links, vectors, files.digests, job_log.get_base, emit),
            vectors,
            self._checker,
            self.waits,
            self._timeouts,
        )
        self._progressed_at = self._tick_at = now
        self._is_stopping = False
        self._fetch_key: object = None
        # An earlier process may have led this term, so this one does not.
        self._start_term(now, may_lead=False)
        self.election.awaits_starts = self.roles.inbox.context.has_large_vectors
        self.handle_amendments((), now)
        for finding in state.hard_state.findings[-1:]:
            self.notices.announce_finding(self._log.head.index, finding)

    @property
    def deadline(self) -> float:
        """The time at which the driver must call `poll`, unless another event comes first."""
        if self._is_stopping:
            return math.inf
        role_deadline = math.inf if self._is_final else self.roles.deadline
        return min(self._tick_at, self._outbox.deadline, self.election.deadline, role_deadline)

    @property
    def state(self) -> JobState:
        return self.job_log.state

    @property
    def committed_state(self) -> JobState:
        return self.job_log.committed_state

    @property
    def committed_version(self) -> int:
        """The number of amendments that a quorum has logged."""
        return self.committed_state.ledger.membership_version

    @property
    def durable_amendments(self) -> tuple[bytes, ...]:
        return self._committer.durable_state.amendments

    @property
    def loss(self) -> float:
        return self.voter.loss

    @property
    def final_model(self) -> FloatVector | None:
        """The result, once it is durable. The driver saves it before the next `poll`."""
        return self.completion.final_model

    @property
    def is_finished(self) -> bool:
        return self.final_model is not None

    @property
    def is_done(self) -> bool:
        """Whether the process should exit: it was stopped or removed, or the job is over."""
        return self._is_stopping and self._committer.is_idle

    @property
    def reported_round(self) -> int | None:
        """The round that clients may see. It is None while the disk may be an old copy."""
        return self.job_log.durable_round if self.voter.is_trusted or self.is_finished else None

    @property
    def wait_reason(self) -> WaitReason | None:
        """Set once no entry has arrived for a liveness timeout."""
        return self.waits.state.wait_reason if self.waits.is_waiting else None

    def read_unapplied_state(self) -> LearnerState | None:
        """Return the state of a finished job, unless the learner has it. This blocks."""
        if self._training.is_idle:
            return None
        return self.completion.read_final_state()

    def request_stop(self) -> None:
        """Sync the log, so that a restart of the whole job loses no round."""
        self._is_stopping = True

    def announce_failure(self, is_divergence: bool) -> None:
        self.notices.announce_state("diverged" if is_divergence else "failed")

    def handle_amendments(self, signed_amendments: Iterable[bytes], now: float) -> None:
        """Apply an operator's amendments. Raise ValueError as `apply_amendments` does."""
        membership, version = self.membership, self.membership.version
        try:
            membership.apply_amendments(signed_amendments)
        finally:
            if membership.version > len(self._committer.hard_state.amendments):
                self._committer.update_state(amendments=tuple(membership.signed_amendments))
                self._committer.request_sync()
            if membership.version > version:
                self._apply_overrides()
            if self.index in membership.revoked_indexes:
                self.request_stop()
            self.election.update_term()
            self._follow_term(now)

    def handle_packet(self, peer: int, is_dialed: bool, packet: Packet, now: float) -> None:
        """Raise ValueError at the first invalid message. The node remains usable."""
        if self._is_stopping:
            return
        links, link = self.links, self.links.get_link(peer, is_dialed=is_dialed)
        was_responsive = links.is_responsive(peer, now) and link in links.live_links
        previous_state, is_premature = link.state, False
        received, has_loss = link.receive_packet(packet, now)
        links.record_packet(link, packet, now)
        request_at = min(scale_time(self.roles.inbox, now), now + links.timeout_seconds / 2)
        if has_loss:
            self._timeouts.record_loss()
        try:
            for message in received:
                try:
                    if not self._vectors.hold_message(link, message, request_at):
                        self._handle_message(link, message, now)
                except messages.PrematureMessageError:
                    is_premature = True
                except ValueError:
                    self._distrust_link(link)
                    raise
                finally:
                    self._follow_term(now)
        finally:
            if packet.messages and not is_premature:
                link.acknowledge_packet(packet.sequence)
            self._needs_routes |= not was_responsive or link.state is not previous_state

    def handle_partial_packet(self, peer: int, is_dialed: bool, now: float) -> None:
        """Bytes of an incomplete packet have arrived. This event needs no `poll`."""
        self.links.receive_partial_packet(self.links.get_link(peer, is_dialed=is_dialed), now)

    def handle_link_failure(self, peer: int, is_dialed: bool, now: float) -> None:
        """Route around a connection that has failed, without waiting for a timeout."""
        self.links.close_link(self.links.get_link(peer, is_dialed=is_dialed))
        self._needs_routes = True

    def poll(self, now: float) -> list[Action]:
        if self._is_stopping:
            self._committer.request_sync()
        else:
            if now >= self._tick_at:
                self._handle_tick(now)
            self._handle_held_messages(now)
            self._update_routes(now)
            self._poll_learner(now)
            self._poll_roles(now)
            is_blocked = self._training.is_stalled and self._follower.needs_disk
            self._actions += self._outbox.send_packets(
                self.roles, self._subtree, now, is_blocked=is_blocked
            )
        if commit := self._committer.poll(now):
            self._actions.append(commit)
        actions = self._actions.copy()
        self._actions.clear()
        return actions

    def _apply_overrides(self) -> None:
        """Timeouts change with the amendment's term, because wrong ones could prevent its entry."""
        self.settings = self._initial_settings.apply_overrides(self.membership.overrides)
        network = self.settings.network
        self._timeouts.network = self._rejoin.network = self.completion.network = network
        self.links.timeout_seconds = self._gossip.timeout_seconds = network.link_timeout_seconds
        self.election.max_delay_seconds = network.link_timeout_seconds
        self.waits.timeout_seconds = network.liveness_timeout_seconds
        if not self._is_over:
            self.completion.discard_result()
            self.waits.state = replace(self.waits.state, finished=b"")

    @property
    def _is_over(self) -> bool:
        return is_job_over(self.committed_state.ledger, self.membership)

    @property
    def _is_final(self) -> bool:
        """A later term can replace the entry that proves the end, and then needs votes again."""
        header = self.state.header
        return self._is_over and (header is None or header.commits_parent)

    @property
    def _subtree(self) -> Subtree:
        router = self.roles.router
        return Subtree(
            router.subtree_mask,
            router.lagging_mask | self._training.is_lagging << self.index,
            router.silent_mask & ~self.roles.recent_mask,
            router.rejoining_mask | self._rejoin.is_active << self.index,
        )

    def _create_context(self) -> RoundContext:
        state, election = self.state, self.election
        round_sum = state.header and state.header.round_sum
        return RoundContext(
            self.settings,
            self.job_log.owner.parameter_count,
            election.roster,
            election.term,
            state.entry,
            state.plan,
            state.clip_state,
            state.voter_mask & ~state.clip_state.barred_mask,
            decode_mask(round_sum.contributors) | decode_mask(round_sum.empty) if round_sum else 0,
            decode_mask(round_sum.slow) if round_sum else 0,
        )

    def _handle_message(self, link: Link, message: Message, now: float) -> None:
        match message:
            case messages.CheckInput():
                self._checker.receive_input(link, message)
            case messages.Submission() | messages.Proposal() | messages.Endorsement():
                self.roles.receive_message(link, message)
            case messages.Entries():
                # A worker votes for only one of two conflicting entries within their term.
                last, head = message.entries[-1].id, self._log.head
                is_conflict = last[:2] == head[:2] and last > head and head.term == self.roles.term
                if self.roles.has_closed_round or is_conflict:
                    raise messages.PrematureMessageError
                self._follower.receive_entries(message, now)
                link.needs_packet |= link.head.is_newer_than(self._log.head)
            case messages.VectorCopy():
                self._vectors.receive_copy(link, message, self.roles.router.parent)
            case messages.StripeState() | messages.VectorStripe():
                self._vectors.stripes.receive_message(link, message, now)
            case PeerState():
                link.state = message
                # An amendment that the sender lacks may have extended the job.
                if message.term // TERMS_PER_VERSION >= self.membership.version:
                    others_mask = decode_mask(message.finished) & ~(1 << self.index)
                    self.completion.finished_mask |= others_mask
            case messages.Amendments():
                self.handle_amendments(message.signed_amendments, now)
            case messages.TermCertificate():
                self.election.receive_certificate(message)
            case messages.ViewChanges():
                self.election.receive_requests(message.envelopes)
            case messages.Notices():
                self.notices.receive_notices(message.envelopes)
            case messages.CheckpointOffer():
                self._follower.receive_offer(link.peer, message, now)
                self._fetch_key = None
            case messages.StripeRequest():
                self._files.receive_request(link, message, now)
            case messages.Stripe():
                self._files.receive_stripe(link, message, now)
                self._fetch_key = None

    def _distrust_link(self, link: Link) -> None:
        """A parent that has sent an invalid message may never send a valid one."""
        if link is self.roles.router.parent and self.election.roster.is_defended:
            self._needs_routes |= self.roles.router.suspect_parent()

    def _handle_held_messages(self, now: float) -> None:
        for link, message, release_message in self._vectors.iterate_ready_messages():
            try:
                self._handle_message(link, message, now)
            except messages.PrematureMessageError:
                continue
            except ValueError as error:
                self._distrust_link(link)
                self._emit(Log("invalid_message", f"worker {link.peer}: {error}", is_warning=True))
            release_message()
            self.links.mark_due([link])
            self._follow_term(now)

    def _follow_term(self, now: float) -> None:
        """A process whose disk may be an old copy leads only a term that began after its start."""
        election, hard_state = self.election, self._committer.hard_state
        if election.term == self.roles.term:
            return
        self.roles.resign_leadership()
        self.roles.watchdog.end_term(self._log.head, now)
        suspects = self.roles.router.suspects if self.roles.term > self._log.head.term else set()
        self._committer.update_state(certificate=election.certificate)
        is_first = hard_state.is_new and not self._log.head.index
        self._start_term(now, may_lead=hard_state.is_trusted or is_first or election.is_witnessed)
        # A parent may have caused the failure of that term, and be planned for this one too.
        self.roles.router.suspects |= suspects - {election.leader}
        is_view_change = (
            election.certificate.view_changes and election.certified_term == election.term
        )
        if is_view_change and not self._is_final:
            message = f"worker {election.leader} leads term {format_term(election.term)}"
            self._emit(Log("election", message))

    def _start_term(self, now: float, *, may_lead: bool) -> None:
        is_leader = may_lead and self.election.leader == self.index
        self.roles = TermRoles(
            self.index,
            self._create_context(),
            self.election,
            self._log,
            self._verifier,
            self.links,
            self._vectors,
            self._timeouts,
            self._checker,
            self._emit,
            self._append_own_entry if is_leader else None,
            now,
        )
        self._needs_routes, self._term_started_at = True, now

    def _append_own_entry(self, proposed: ProposedEntry) -> None:
        entry, total = proposed
        self.job_log.append_own_entry(
            entry, total.round_input if total else None, self._handle_head
        )

    def _handle_head(self, now: float) -> None:
        state = self.state
        self._progressed_at, self.waits.is_waiting = now, False
        self.discovery.clear_masks()
        self._vectors.start_round(state.entry)
        if finding := self.voter.handle_head(self.membership):
            self.notices.announce_finding(state.entry.index, finding)
            self._emit(Log("lost_commits", finding, is_warning=True))
        if state.header and state.entry != self._log.base:
            self._observe_entry(state.header, now)
            self.election.follow_header(self._log.get_item(state.entry.index).signed)
        else:
            for link in self.links.live_links:
                link.needs_packet = True
        context, parent = self._create_context(), self.roles.router.parent
        self._checker.start_round(context, state.header, parent.peer if parent else None, now)
        if self.election.term == self.roles.term:
            self.roles.start_round(context, now)
            self._needs_routes |= bool(parent and parent.peer in self.roles.router.suspects)
            self._needs_routes |= self.roles.router.restore_parent(state.entry.index, now)
        self._follow_term(now)

    def _observe_entry(self, header: Header, now: float) -> None:
        if header.disputed_index is not None:
            raise InputError(
                f"the workers' states after entry {header.disputed_index} all differ, so none can "
                "be trusted; make the optimizer's step and the loop's writes to the parameters "
                "deterministic and independent of the worker's rows, and start a new job"
            )
        roles, has_pushed = self.roles, self.voter.pushed_head == header.parent
        present_mask = decode_mask(header.voters) & ~self.state.clip_state.barred_mask
        if header.term == roles.term:
            if header.round_sum and has_pushed:
                self._timeouts.record_round(now - roles.inbox.started_at)
            roles.inbox.record_duplicates(decode_mask(header.duplicates))
            if not header.commits_parent:
                slow_mask = decode_mask(header.round_sum.slow) if header.round_sum else 0
                next_term = self.election.find_next_term(present_mask & ~slow_mask)
                roles.router.prepare_term(next_term, present_mask, slow_mask)
            roles.watchdog.check_entry(header, present_mask, has_pushed=has_pushed)

    def _handle_tick(self, now: float) -> None:
        network, roles, discovery = self.settings.network, self.roles, self.discovery
        tick_seconds = network.liveness_timeout_seconds / TICKS_PER_TIMEOUT
        self._tick_at, self._needs_routes, self._fetch_key = now + tick_seconds, True, None
        self.links.check_links(roles.router.list_kept_links(), now - tick_seconds, now)
        self.links.mark_due(self.links.live_links)
        roles.router.continue_search()
        self._committer.request_sync()
        if (own_digests := self.replica.list_own_digests()) is not None:
            needed = [checkpoint.digest for checkpoint in self._follower.list_needed_checkpoints()]
            self._files.delete_checkpoints(needed + own_digests, now)
        is_silent = now >= self._progressed_at + network.liveness_timeout_seconds
        self.waits.is_waiting = is_silent and not self._is_final
        self.waits.update_state(roles, self._subtree, self.completion.finished_mask, now)
        if is_silent:
            roles.router.restore_parent(self._log.head.index, now)
            discovery.update_masks(self._log.head, is_recovering=self.reported_round is None)
        # `reachable_mask` grows by a hop in each tick, so a long round must not start a search.
        is_slow = self.waits.state.wait_reason in (None, "gradients", "stragglers")
        is_searching = is_silent and (self._is_final or not is_slow)
        present_mask = discovery.reachable_mask if is_searching else self.state.voter_mask
        member_mask = 0
        for mask in self._verifier.rosters.list_member_masks(self.committed_version, roles.term):
            member_mask |= mask
        if present_mask:
            absent_mask = member_mask & ~(present_mask | self.completion.finished_mask)
            discovery.probe_workers(absent_mask, now)
        if not self._is_final:
            self._check_progress(now)

    def _check_progress(self, now: float) -> None:
        roles, inbox, roster = self.roles, self.roles.inbox, self.election.roster
        if leader := roles.leader:
            # A required worker that runs, but has no path to this leader, may have one to another.
            connected_mask = roles.router.subtree_mask
            stranded_mask = leader.required_mask & self.discovery.reachable_mask & ~connected_mask
            is_stranded = roles.watchdog.check_stranded_workers(stranded_mask)
            can_certify = leader.can_certify(connected_mask) and not is_stranded
            closed_at = min(leader.closed_at, self._committer.started_at)
            if roles.watchdog.must_resign(closed_at, now, can_certify=can_certify):
                roles.resign_leadership()
        elif arrival := inbox.find_arrival(1 << self.index, 1):
            # The other workers' gradients may have become as slow as this one's.
            pushed_at = scale_time(inbox, max(arrival.time, self.contributor.finished_at))
            pushed_at = math.inf if self.contributor.is_computing else pushed_at
            roles.watchdog.check_progress(pushed_at, inbox.context.present_mask, now)
        is_absent = not inbox.context.contributor_mask >> self.index & 1
        is_absent |= self._follower.is_fetching_base
        timeout = self.settings.network.liveness_timeout_seconds
        self._rejoin.update_state(
            now,
            is_absent=is_absent and roster.attacker_count > 0 and inbox.context.needs_totals,
            is_able=self._training.can_answer_within(timeout),
        )
        roles.watchdog.check_parent(self._log.head, inbox.context.present_mask, now)
        if self.waits.is_waiting:
            required_mask = decode_mask(self.waits.state.required)
            self.notices.check_remaining_members(
                roster, self.discovery.reachable_mask, required_mask
            )

    def _update_routes(self, now: float) -> None:
        election = self.election
        self._follow_term(now)
        while self._needs_routes or now >= election.deadline:
            self._needs_routes, router = False, self.roles.router
            parent, present_mask = router.parent, self.roles.inbox.context.present_mask
            router.update_routes(now)
            self.links.mark_due(filter(None, [parent, *router.list_kept_links()]))
            if router.parent and router.parent not in self.links.live_links:
                router.parent.needs_probe |= router.parent.asked_at == math.inf
            proposed_term = election.proposed_term
            election.check_path(router.path is not None or self._is_final, present_mask, now)
            if election.proposed_term and not proposed_term:
                router.prepare_term(election.proposed_term, present_mask & ~(1 << election.leader))
            self._follow_term(now)

    def _poll_learner(self, now: float) -> None:
        router, training = self.roles.router, self._training
        if self._fetch_key != (key := (self._log.head, len(self._files.digests))):
            self._fetch_key = key
            sources = sorted(self.links.live_links, key=lambda link: link is not router.parent)
            self._follower.poll(sources, training.will_save_checkpoint, now)
        is_fetching_base = self._follower.is_fetching_base
        training.poll(self.roles.inbox.context, router, now, is_fetching_base=is_fetching_base)
        if self._is_over and (self.replica.is_current or training.is_stalled):
            self.completion.read_result()

    def _poll_roles(self, now: float) -> None:
        roles, context, network = self.roles, self.roles.inbox.context, self.settings.network
        if self._is_over:
            self._is_stopping = self.completion.may_exit(context.roster, self.links, now)
            if self._is_final:
                return
        elif self.index in self.membership.former_members:
            committed_roster = self._verifier.rosters.get_roster(self.committed_state.entry.term)
            is_confirmed = self.index in committed_roster.membership.former_members
            is_abandoned = now >= self._term_started_at + network.start_timeout_seconds
            self._is_stopping = is_confirmed or (is_abandoned and not self.links.live_links)
        if context.term and (self._training.is_lagging or self.contributor.is_ready(context)):
            contribution, reports = (
                self.contributor.select_contribution(context),
                self.replica.list_reports(),
            )
            self.voter.cast_vote(context.term, context.head, contribution, reports)
        self.voter.release_votes(roles.inbox, now)
        roles.poll(self._subtree, self._progressed_at + network.start_timeout_seconds, now)
