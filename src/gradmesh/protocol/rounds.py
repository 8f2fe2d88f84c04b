"""Takes a worker from each entry and term to the next."""

import math
from collections.abc import Iterable
from functools import partial

from gradmesh.errors import InputError
from gradmesh.protocol.components import Components
from gradmesh.protocol.consensus.roster import format_term
from gradmesh.protocol.overlay.catch_up_tree import CatchUpTree, FormerParent
from gradmesh.protocol.overlay.links import Link
from gradmesh.protocol.overlay.sources import SourceSelector
from gradmesh.protocol.progress.follower import Follower, StartVerifier
from gradmesh.protocol.progress.replica import MAX_REPLAYED_COUNT
from gradmesh.protocol.reduce.context import RoundContext
from gradmesh.protocol.reduce.deadlines import Subtree
from gradmesh.protocol.reduce.proposals import ProposedEntry
from gradmesh.protocol.roles import TermRoles
from gradmesh.protocol.wire.actions import Compute, Log
from gradmesh.protocol.wire.entries import CheckpointId, Header
from gradmesh.protocol.wire.masks import decode_mask
from gradmesh.protocol.wire.messages import TermCertificate
from gradmesh.protocol.wire.records import Store


class RoundKeeper:
    """Has the current roles, and gives the parts their turns in a round.

    Attributes:
        progressed_at: When the log last got a new head.
        needs_routes: Whether the next `update_routes` must consider the links again.
        fetch_key: Set it to None if the follower may have a checkpoint to fetch or to install.
    """

    def __init__(
        self, parts: Components, store: Store, verify_start: StartVerifier | None, now: float
    ) -> None:
        self._parts = parts
        self.follower = Follower(
            parts.job_log,
            parts.verifier,
            store,
            parts.files,
            parts.downloader,
            verify_start,
            parts.emit,
            self._handle_head,
        )
        self._source_selector = SourceSelector(parts.index, parts.membership, parts.links)
        self._catch_up_tree = CatchUpTree(parts.index, parts.election, parts.links)
        self._former_parent = FormerParent()
        self.progressed_at, self.needs_routes = now, True
        self.fetch_key: object = None
        self._handover: TermCertificate | None = None
        self._handover_at, self._had_path_at = math.inf, -math.inf
        # An earlier process may have led this term, so this one does not.
        self._start_term(now, may_lead=False)
        parts.election.awaits_starts = self.roles.inbox.context.has_large_vectors
        self.handle_amendments((), now)

    @property
    def subtree(self) -> Subtree:
        parts = self._parts
        router = self.roles.router
        inbox, lagging_mask = self.roles.inbox, router.lagging_mask
        for sender in inbox.rejected_senders.intersection(router.children):
            # The first wait lets the sender's workers find another parent.
            subtree_mask = decode_mask(router.children[sender].state.subtree)
            lagging_mask |= subtree_mask & ~inbox.context.present_mask
        return Subtree(
            router.subtree_mask,
            lagging_mask | parts.training.is_lagging << parts.index,
            router.silent_mask & ~self.roles.recent_mask,
            router.rejoining_mask | parts.rejoin.is_active << parts.index,
        )

    @property
    def is_behind(self) -> bool:
        """Whether the learner lacks more of the job's log than a short pause explains."""
        parts = self._parts
        backlog = max(parts.catch_up.job_index, parts.log.head.index) - parts.replica.index
        return self.follower.is_fetching_base or backlog > MAX_REPLAYED_COUNT

    def handle_amendments(self, signed_amendments: Iterable[bytes], now: float) -> None:
        """Apply an operator's amendments. Raise ValueError as `apply_amendments` does."""
        parts = self._parts
        membership, version = parts.membership, parts.membership.version
        try:
            membership.apply_amendments(signed_amendments)
        finally:
            if membership.version > len(parts.committer.hard_state.amendments):
                parts.committer.update_state(amendments=tuple(membership.signed_amendments))
                parts.committer.request_sync()
            if membership.version > version:
                parts.apply_overrides()
            if parts.index in membership.revoked_indexes:
                parts.is_stopping = True
            parts.election.update_term()
            self.follow_term(now)

    def handle_certificate(self, certificate: TermCertificate, now: float) -> None:
        """A large entry that ends the term is on its way down this term's tree, so wait for it.

        The next tree has no part of its vector yet, and would get pushes for the previous round.
        """
        parts, signed = self._parts, certificate.handover
        if signed and self.roles.inbox.context.has_large_vectors:
            header, head = signed.header, parts.log.head
            if header.next_term and (header.term, header.parent) == (self.roles.term, head):
                if not self._handover:
                    parts.verifier.verify_header(signed)
                    self._handover = certificate
                    self._handover_at = now + parts.settings.network.liveness_timeout_seconds
                return
            parts.newest.receive_header(signed)
        parts.election.receive_certificate(certificate)

    def accept_handover(self, now: float) -> None:
        """End the wait of `handle_certificate`, if there is one."""
        if self._handover:
            self._parts.election.receive_certificate(self._handover)
            self.follow_term(now)

    def follow_term(self, now: float) -> None:
        parts, election = self._parts, self._parts.election
        if election.term == self.roles.term:
            return
        self.roles.resign_leadership()
        suspects = self.roles.router.suspects if self.roles.term > parts.log.head.term else set()
        parts.committer.update_state(certificate=election.certificate)
        self._start_term(now, may_lead=election.may_lead)
        # A parent may have caused the failure of that term, and be planned for this one too.
        self.roles.router.suspects |= suspects - {election.leader}
        is_view_change = (
            election.certificate.view_changes and election.certified_term == election.term
        )
        if is_view_change and not parts.is_final:
            message = f"worker {election.leader} leads term {format_term(election.term)}"
            parts.emit(Log("election", message))

    def update_routes(self, now: float) -> None:
        parts = self._parts
        election = parts.election
        self.follow_term(now)
        while self.needs_routes or now >= election.deadline:
            self.needs_routes, router = False, self.roles.router
            parent, present_mask = router.parent, self.roles.inbox.context.present_mask
            router.update_routes(now)
            if self._handover and (now >= self._handover_at or not router.parent):
                self.accept_handover(now)
                continue
            parts.links.mark_due(filter(None, [parent, *router.list_kept_links()]))
            if router.parent and router.parent not in parts.links.live_links:
                router.parent.needs_probe |= router.parent.asked_at == math.inf
            proposed_term = election.proposed_term
            election.check_path(self._has_recent_path(now) or parts.is_final, present_mask, now)
            if election.proposed_term and not proposed_term:
                router.prepare_term(election.proposed_term, present_mask & ~(1 << election.leader))
            self.follow_term(now)

    def poll_learner(self, now: float) -> None:
        parts = self._parts
        router, training, replica = self.roles.router, parts.training, parts.replica
        self._update_catch_up_tree(now)
        if self.fetch_key != (key := (parts.log.head, len(parts.files.digests))):
            self.fetch_key = key
            is_idle = not (self.is_behind or replica.is_writing or replica.has_unwritten_checkpoint)
            required = replica.list_required_checkpoints() + self._list_scarce_checkpoints()
            sources = self._list_sources(now, is_urgent=bool(required or parts.files.awaited_at))
            self.follower.poll(
                sources, required, training.will_save_checkpoint, now, is_idle=is_idle
            )
        if replica.has_unwritten_checkpoint and not replica.is_writing:
            self.delete_checkpoints(now)
            replica.write_checkpoint()
        training.poll(
            self.roles.inbox.context,
            router,
            now,
            is_fetching_base=self.follower.is_fetching_base,
            is_catching_up=parts.catch_up.is_gaining,
            is_rejoining=parts.newest.is_rejoining(parts.index, replica.index, self.roles.term),
        )
        if parts.is_over and (replica.is_current or training.is_stalled):
            parts.completion.read_result()

    def delete_checkpoints(self, now: float) -> None:
        """The file that is being written may replace one that nothing lists yet."""
        parts = self._parts
        if not parts.replica.is_writing:
            needed = [item.digest for item in self.follower.list_needed_checkpoints()]
            parts.files.delete_checkpoints(needed + parts.replica.list_own_digests(), now)

    def poll_roles(self, now: float) -> None:
        parts = self._parts
        roles, context, network = self.roles, self.roles.inbox.context, parts.settings.network
        if parts.is_over:
            parts.is_stopping = parts.completion.may_exit(context.roster, parts.links, now)
            if parts.is_stopping and parts.reported_round is None:
                message = (
                    "too few members have confirmed the end of the job, and this state directory "
                    "may be an old copy; if the job has been extended, its model is superseded: "
                    "start this worker again while the others run"
                )
                parts.emit(Log("unconfirmed_result", message, is_warning=True))
            if parts.is_final:
                return
        elif parts.index in parts.membership.former_members:
            committed_roster = parts.verifier.rosters.get_roster(parts.committed_state.entry.term)
            is_confirmed = parts.index in committed_roster.membership.former_members
            is_abandoned = now >= self._term_started_at + network.start_timeout_seconds
            is_released = is_confirmed and not self._is_last_source(now)
            parts.is_stopping = is_released or (is_abandoned and not parts.links.live_links)
        is_ready = parts.training.is_lagging or parts.contributor.is_ready(context)
        is_closed = parts.newest.is_rejoining(parts.index, context.head.index, context.term)
        if context.term and is_ready and not is_closed:
            contribution, reports = (
                parts.contributor.select_contribution(context),
                parts.replica.list_reports(),
            )
            parts.voter.cast_vote(context.term, context.head, contribution, reports)
        parts.voter.release_votes(roles.inbox, now)
        roles.poll(self.subtree, self.progressed_at, now)

    def _has_recent_path(self, now: float) -> bool:
        """The entries that a worker has missed can fill its link, so that its dials time out.

        Its request for a view change would start another term, with further dials.
        """
        parts, has_path = self._parts, self.roles.router.path is not None
        self._had_path_at = now if has_path else self._had_path_at
        newest, seconds = parts.newest.signed, parts.settings.network.start_timeout_seconds / 2
        is_behind = newest is not None and newest.id.index > parts.log.head.index + 1
        return has_path or (is_behind and now < self._had_path_at + seconds)

    def _update_catch_up_tree(self, now: float) -> None:
        router, head, newest = self.roles.router, self._parts.log.head, self._parts.newest.signed
        parent_head = router.parent.head if router.parent else head
        # Only the workers of a large model pass on the newest header.
        backlog = max(head, parent_head, newest.id).index - head.index if newest else 0
        progressed_at = self.follower.get_base_progress_time(now) if parent_head > head else now
        link = self._catch_up_tree.select_link(router, backlog, progressed_at, now)
        seconds = self._parts.settings.network.start_timeout_seconds
        sender = self._former_parent.select_link(router, head, self.progressed_at, seconds, now)
        router.catch_up_link = link or (sender if backlog > 1 else None)

    def _list_scarce_checkpoints(self) -> list[CheckpointId]:
        indexes = () if self.is_behind else self.follower.missing_indexes
        certified = self._parts.state.plan.list_certified_checkpoints() if indexes else ()
        missing = [item for item in certified if item.entry.index in indexes]
        return self._source_selector.list_scarce_checkpoints(missing) if missing else []

    def _is_last_source(self, now: float) -> bool:
        parts, files = self._parts, self._parts.files
        certified = parts.state.plan.list_certified_checkpoints()
        return self._source_selector.is_last_source(
            [item for item in certified if item.digest in files.digests],
            max(files.served_at.values(), default=-math.inf),
            now,
            parts.settings.network.start_timeout_seconds,
        )

    def _list_sources(self, now: float, *, is_urgent: bool) -> list[Link]:
        parts, parent, selector = self._parts, self.roles.router.parent, self._source_selector
        if not self.follower.is_fetching_base:
            return selector.list_sources(parent, is_urgent=is_urgent)
        seconds = parts.settings.network.start_timeout_seconds
        return selector.list_base_sources(self.roles.router, parts.log.head, now, seconds)

    def _create_context(self) -> RoundContext:
        parts = self._parts
        state, election = parts.state, parts.election
        round_sum = state.header and state.header.round_sum
        return RoundContext(
            parts.settings,
            parts.job_log.owner.parameter_count,
            election.roster,
            election.term,
            state.entry,
            state.plan,
            state.clip_state,
            state.voter_mask & ~state.clip_state.barred_mask,
            decode_mask(round_sum.contributors) | decode_mask(round_sum.empty) if round_sum else 0,
            decode_mask(round_sum.slow) if round_sum else 0,
            state.header.term_length if state.header and state.entry.term == election.term else 0,
        )

    def _start_term(self, now: float, *, may_lead: bool) -> None:
        parts = self._parts
        is_leader = may_lead and parts.election.leader == parts.index
        self.roles = TermRoles(
            parts.index,
            self._create_context(),
            parts.election,
            parts.log,
            parts.verifier,
            parts.links,
            parts.vectors,
            parts.timeouts,
            parts.checker,
            parts.emit,
            self._append_own_entry if is_leader else None,
            now,
        )
        self.roles.update_narrow_sites(parts.waits.slow_mask)
        self.needs_routes, self._term_started_at = True, now
        self._handover = None

    def _append_own_entry(self, proposed: ProposedEntry) -> None:
        entry, total = proposed
        self._parts.job_log.append_own_entry(
            entry, total.round_input if total else None, self._handle_head
        )

    def _handle_head(self, now: float) -> None:
        parts = self._parts
        state = parts.state
        self.progressed_at, parts.waits.is_waiting = now, False
        parts.discovery.clear_masks()
        parts.vectors.start_round(state.entry)
        if finding := parts.voter.handle_head(parts.membership):
            parts.notices.announce_finding(state.entry.index, finding)
            parts.emit(Log("lost_commits", finding, is_warning=True))
        if state.header and state.entry != parts.log.base:
            self._observe_entry(state.header, now)
            parts.election.follow_header(parts.log.get_item(state.entry.index).signed)
        else:
            for link in parts.links.live_links:
                link.needs_packet = True
        context, parent = self._create_context(), self.roles.router.parent
        parts.checker.start_round(context, state.header, parent.peer if parent else None, now)
        if parts.election.term == self.roles.term:
            self.roles.start_round(context, now)
            self.needs_routes |= bool(parent and parent.peer in self.roles.router.suspects)
            self.needs_routes |= self.roles.router.restore_parent(state.entry.index, now)
        self.follow_term(now)

    def _observe_entry(self, header: Header, now: float) -> None:
        parts = self._parts
        if header.disputed_index is not None:
            # After a learner's error, the worker still forwards this entry, and announces its exit.
            fail = partial(_raise_dispute_error, header.disputed_index)
            parts.emit(Compute("learner", fail, lambda *_: None))
        roles, has_pushed = self.roles, parts.voter.pushed_head == header.parent
        present_mask = decode_mask(header.voters) & ~parts.state.clip_state.barred_mask
        if header.term == roles.term:
            if header.round_sum and has_pushed:
                parts.timeouts.record_round(now - roles.inbox.started_at)
            roles.inbox.record_duplicates(decode_mask(header.duplicates))
            if header.is_first_of_term:
                slow_mask = decode_mask(header.round_sum.slow) if header.round_sum else 0
                root_mask = present_mask & ~slow_mask & ~roles.narrow_mask
                next_term = parts.election.find_next_term(root_mask)
                roles.router.prepare_term(next_term, present_mask, slow_mask)
            required_mask = parts.state.plan.required_mask
            roles.watchdog.check_entry(header, present_mask, required_mask, has_pushed=has_pushed)


def _raise_dispute_error(index: int) -> None:
    raise InputError(
        f"the workers' states after entry {index} all differ, so none can be trusted; make the "
        "optimizer's step, its hooks and the loop's writes to the parameters deterministic and "
        "independent of the worker's rows, and start a new job"
    )
