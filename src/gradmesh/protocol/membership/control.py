"""Keeps a worker connected to its term's leader, and complains when it cannot.

It runs only in a tick and when a peer's state has changed, so a normal round does not involve it.
"""

import math
from collections.abc import Iterable

from gradmesh.protocol.exchange.exclusions import Exclusions
from gradmesh.protocol.exchange.relay import Relay
from gradmesh.protocol.exchange.root import Root
from gradmesh.protocol.exchange.tally import Presence, get_listed_mask, get_presence_mask
from gradmesh.protocol.exchange.waiting import WaitLimits
from gradmesh.protocol.membership import sources
from gradmesh.protocol.membership.backoff import BackoffTable
from gradmesh.protocol.membership.certificates import FinalCertificate, Verifier
from gradmesh.protocol.membership.completion import Completion
from gradmesh.protocol.membership.delays import DelayMonitor
from gradmesh.protocol.membership.deliveries import DeliveryMonitor
from gradmesh.protocol.membership.discovery import MemberSearch
from gradmesh.protocol.membership.failures import FailureTracker
from gradmesh.protocol.membership.handover import Handover
from gradmesh.protocol.membership.leader_timer import LeaderTimer
from gradmesh.protocol.membership.links import Link, LinkTable
from gradmesh.protocol.membership.omissions import OmissionCounter
from gradmesh.protocol.membership.parent_history import ParentHistory
from gradmesh.protocol.membership.reachability import (
    compute_reachable_masks,
    compute_recovering_mask,
)
from gradmesh.protocol.membership.reports import StateReport, merge_reports
from gradmesh.protocol.membership.roster import (
    TERMS_PER_VERSION,
    create_mask,
    decode_mask,
    encode_mask,
    list_indexes,
)
from gradmesh.protocol.membership.routes import Router
from gradmesh.protocol.membership.stragglers import StragglerMonitor
from gradmesh.protocol.membership.terms import Election
from gradmesh.protocol.membership.throughput import ThroughputMeter
from gradmesh.protocol.messages import MAX_HOP_COUNT, LinkState, Message
from gradmesh.protocol.records import DurableState
from gradmesh.protocol.settings import ProtocolSettings
from gradmesh.protocol.signatures import sign_struct
from gradmesh.protocol.status import SignedFinding, WaitReason

TICKS_PER_TIMEOUT = 8
# A large job collects changes for a while, or every complaint would cost a message on every link.
_MEMBERS_PER_BATCH_MILLISECOND = 50
_MEMBERS_PER_PROBE_TICK = 50


class ControlPlane:
    """Owns a worker's links, routes and term.

    Attributes:
        is_leading: Whether this process leads the term, and has not resigned.
        version_at: When this process got its current version, in whichever term.
        wait_reason: Why no version has arrived for a liveness timeout, if none has.
        recovering_mask: The workers that have not caught up, after such a timeout.
        required_mask: The workers that the wait for a "recovery" is for.
        reports: Those of the current term, until it has a version.
        used_reports: The `reports` at that version, for a co-signer that reviews it only later.
    """

    def __init__(
        self,
        settings: ProtocolSettings,
        state: DurableState,
        verifier: Verifier,
        relay: Relay,
        now: float,
    ) -> None:
        self._index = index = state.owner.index
        self._relay = relay
        self._round_count = settings.rounds
        self._timeout_seconds = settings.network.liveness_timeout_seconds
        self.links = LinkTable(settings.network.link_timeout_seconds)
        self.election = Election(
            index, verifier, state.certificate, settings.network.link_timeout_seconds
        )
        self.router = Router(index, self.links)
        self._parent_history = ParentHistory()
        self._backoffs = BackoffTable(self._timeout_seconds)
        self.throughput = ThroughputMeter(settings, len(relay.version.state.model))
        self.delays = DelayMonitor(index, self.links, self.router, self._backoffs, self.throughput)
        self.stragglers = StragglerMonitor(self._timeout_seconds, now)
        self.handover = Handover(index, self.election, self.links)
        self.completion = Completion(index, settings.network, verifier.signer)
        self.leader_timer = LeaderTimer(settings.network, relay.version, now)
        self.failures = FailureTracker(index, verifier.signer)
        self._network = settings.network
        self._search: MemberSearch | None = None
        self.is_leading = False
        self.wait_reason: WaitReason | None = None
        self.required_mask = self.recovering_mask = 0
        self.is_recovering = True
        self._has_new_version = False
        self.reports: tuple[StateReport, ...] = ()
        self.used_reports: tuple[StateReport, ...] = ()
        self._signer, self._membership = verifier.signer, verifier.rosters.membership
        self._former_turn = index
        self._reachable: tuple[bytes, ...] = ()
        self._finding: SignedFinding | None = None
        self._exclusions = Exclusions()
        self._leader, self._leader_site_mask = self.election.leader, 0
        self._kept_links: list[Link] = []
        self._reroute_rounds = settings.network.reroute_rounds
        self._inherited_id = relay.version.id
        self._tick_seconds = self._timeout_seconds / TICKS_PER_TIMEOUT
        self.deliveries = DeliveryMonitor(index, self.router, self.leader_timer.reference_seconds)
        # Workers that start together must not probe and dial together.
        self._tick_at = now + self._tick_seconds * index / verifier.rosters.membership.index_count
        self.version_at = self._probe_at = self._quorum_at = self._batch_end = now
        self._has_changed = True

    @property
    def deadline(self) -> float:
        change_deadline = self._batch_end if self._has_changed else math.inf
        return min(
            change_deadline,
            self._tick_at,
            self.election.deadline,
            self.deliveries.deadline,
            self.completion.exit_at,
        )

    def start_term(self, now: float, *, may_lead: bool) -> None:
        election, version = self.election, self._relay.version
        self._update_presence()
        self.delays.start_term(self._find_failed_workers())
        if election.certificate.complaints and self.delays.has_transfer:
            seconds = self.leader_timer.stalled_seconds
            self._backoffs.add_failed_wait(1 << self._leader, seconds, now, has_transfer=True)
        if election.roster.is_defended and self._leader_site_mask:
            self._record_parents()
        self._leader = election.leader
        leader_site = election.roster.members[election.leader].site
        self._leader_site_mask = create_mask(election.roster.site_orders[leader_site])
        self.router.start_term(election.term, election.roster, self._present_mask)
        for route in (self.router.push, self.router.pull):
            route.avoid_peers(self._parent_history.avoided_peers)
        self.handover.start_term(now)
        self.leader_timer.start_term(now, is_defended=election.roster.is_defended)
        self.deliveries.start_term(now, is_defended=election.roster.is_defended)
        self._relay.refused_senders.clear()
        self._source = sources.SourceSelector()
        attacker_count = election.roster.attacker_count
        self._omissions = OmissionCounter(self._present_mask, attacker_count, self._reroute_rounds)
        self.is_leading = may_lead and election.leader == self._index
        self._inherited_id, self._has_changed = version.id, True
        self._quorum_at = self._batch_end = now

    def receive_message(self, peer: int, is_dialed: bool, message: Message, now: float) -> Link:
        link = self.links.get_link(peer, is_dialed=is_dialed)
        is_awaited = link is self.handover.successor and self.handover.next_term is None
        may_recover = is_dialed and (is_awaited or not self.router.has_parents)
        has_news = link.receive_message(message, now)
        if self.election.roster.is_defended:
            has_news |= self._compare_versions(link, message, now)
        elif has_news:
            self.completion.add_finished_workers(link.state.finished)
        has_news |= not is_dialed and self.delays.observe_request(message, self._relay.version, now)
        has_news |= bool(message.complaints or message.notices)
        has_news |= message.optimizer_state is not None
        self._has_changed |= has_news or may_recover
        self.links.recent_links[link] = self.links.due_links[link] = None
        return link

    def handle_link_failure(self, peer: int, is_dialed: bool) -> None:
        self.links.close_link(self.links.get_link(peer, is_dialed=is_dialed))
        self._has_changed = True

    def handle_version(self, round_seconds: float, now: float) -> None:
        version, election, self.version_at = self._relay.version, self.election, now
        self.recovering_mask, self._has_new_version = 0, True
        self._has_changed |= bool(self.wait_reason or self._source.link)
        self._has_changed |= self.deliveries.awaited_mask != 0 or self.delays.lagging_mask != 0
        if version.id.term < election.term:
            self._inherited_id, self._has_changed = version.id, True
            self._update_presence()
            self._omissions.inherited_mask = self._present_mask
            return
        self.delays.handle_version(version, now)
        self._has_changed |= bool(self.reports)
        if self.reports and version.id.term == election.term:
            self.used_reports = self.reports
        self.reports = ()
        if not version.header.next_term:
            self.handover.state = None
        if version.id.term == election.term:
            election.note_progress()
        self.leader_timer.handle_version(version.header, round_seconds, now)
        round_seconds = min(round_seconds, self.leader_timer.max_round_seconds)
        is_omitted = self.deliveries.handle_version(version, round_seconds, now)
        self._has_changed |= is_omitted
        if election.roster.is_defended:
            self._omissions.count_version(version, election.complaint_mask, is_omitted=is_omitted)

    def add_reports(self, reports: Iterable[StateReport]) -> None:
        """The next message of each link has them, so co-signers get them with the decision."""
        held, term = self.reports, self.election.term
        if self._relay.version.id.term < term:
            self.reports = merge_reports(held, reports, term, self._signer)
        if len(self.reports) > len(held):
            self.links.update_open_links(self.links.open_links)

    def announce_finding(self, message: str) -> None:
        self._finding = sign_struct(self._signer, SignedFinding(self._index, message))
        self._has_changed = True

    def resign(self) -> None:
        self.is_leading, self._has_changed = False, True

    def announce_exclusions(self, exclusions: Exclusions) -> None:
        if exclusions != self._exclusions:
            self._exclusions, self._has_changed = exclusions, True

    def announce_failure(self, *, is_divergence: bool) -> None:
        self.failures.sign_notice(self._relay.version, is_divergence=is_divergence)
        self._has_changed = True

    def announce_wait(self, is_waiting: bool, overdue_mask: int) -> None:
        """Tell all workers whether this leader keeps the round open for a late worker."""
        delays = self.delays
        self._has_changed |= delays.is_leader_waiting != is_waiting
        self._has_changed |= delays.overdue_mask != overdue_mask
        delays.is_leader_waiting, delays.overdue_mask = is_waiting, overdue_mask

    def get_wait_limits(self) -> WaitLimits:
        delays, seconds = self.delays, self.leader_timer.remaining_wait_seconds
        return WaitLimits(
            delays.lagging_mask,
            delays.reconnecting_mask,
            delays.computing_mask,
            delays.transferring_mask,
            self._backoffs.mask,
            delays.busy_at,
            delays.awaited_busy_at,
            seconds,
        )

    def accept_final(self, final: FinalCertificate) -> None:
        self.completion.final, self._has_changed = final, True

    def finish(self, now: float) -> None:
        self.completion.finish(now, is_defended=self.election.roster.is_defended)
        self._has_changed = True

    def poll(self, root: Root | None, now: float) -> None:
        """Call this at `deadline`. The term can change, through the worker's own complaint."""
        member_count = len(self.election.roster.members)
        self._batch_end = now + member_count // _MEMBERS_PER_BATCH_MILLISECOND / 1000
        links, router, is_tick = self.links, self.router, now >= self._tick_at
        if is_tick:
            self._tick_at = now + self._tick_seconds
            links.expire_links(now)
            links.answer_partial_messages(now)
            self._update_presence()
            self._probe_peers(now)
            self._search_members(now)
            self._check_failures()
        awaited_mask = root.awaited_mask if root else None
        is_check = self.deliveries.poll(self._relay.version, awaited_mask, now)
        router.update_routes(now, is_leading=self.is_leading)
        if root and root.is_round_extended:
            self.delays.observe_late_transfers(root.missing_mask, now)
        self._update_delays(now)
        if is_tick or not self.is_leading:
            parent_mask = decode_mask(router.push.parent.state.slow) if router.push.parent else 0
            self.stragglers.update_masks(None if self.is_leading else parent_mask, now)
        # The next term's handshakes must not delay the first round, which waits for everybody.
        is_term_open = self._relay.version.id.term == self.election.term
        if (is_tick and is_term_open) or not router.has_parents:
            next_term = self.election.find_next_term(self._present_mask)
            router.prepare_term(next_term, self._present_mask)
        self.handover.update_links(
            self.stalled_mask | self._backoffs.leader_mask,
            router.subtree_mask,
            self._omissions.inherited_mask,
            now,
            is_leading=self.is_leading,
        )
        self._update_leadership(root, now)
        is_stalled = now >= self.version_at + self._timeout_seconds
        if is_tick and is_stalled:
            self.recovering_mask = compute_recovering_mask(
                self.is_recovering << self._index, links.recent_links, self._relay.version.id
            )
        if not (self.wait_reason or (is_stalled and self.completion.final)):
            self._reachable = ()
        elif is_tick:
            own_mask, previous = router.subtree_mask, self._reachable
            self._reachable = compute_reachable_masks(own_mask, links.recent_links, previous)
        self._update_source(root, now, is_retry=is_check)
        self._update_open_links(needs_probes=is_tick or is_check)
        self.completion.update_exit_time(self.election.roster.mask, now)
        self._has_changed = False
        self._update_complaint(now)

    def create_state(self, link: Link) -> LinkState:
        if link.route:
            return LinkState(self.election.term, is_kept=link in self._kept_links)
        router, completion = self.router, self.completion
        paths = ((), ()) if self.is_leading else (router.push.path, router.pull.path)
        push_path, pull_path = (None, None) if link.is_dialed else paths
        delays, is_parent = self.delays, link is router.push.parent
        return LinkState(
            term=self.election.term,
            inherited=self._inherited_id,
            complainers=encode_mask(self.election.complaint_mask),
            has_final=completion.final is not None,
            finished=encode_mask(completion.finished_mask),
            subtree=encode_mask(router.subtree_mask) if is_parent else b"",
            push_path=push_path,
            pull_path=pull_path,
            wait_reason=self.wait_reason,
            is_kept=link in self._kept_links,
            excluded=b""
            if link.is_dialed
            else encode_mask(self._exclusions.compute_mask(link.peer)),
            is_pulling=link is router.pull.parent or link is self._source.link,
            reachable=self._reachable,
            recovering=encode_mask(self.recovering_mask),
            finding=self._finding,
            is_handing_over=self.handover.is_active(link),
            required=b"" if link.is_dialed else encode_mask(self.required_mask),
            reports=self.reports,
            failures=tuple(self.failures.notices.values()),
            awaited=b"" if link.is_dialed else encode_mask(self.deliveries.awaited_mask),
            lagging=encode_mask(delays.lagging_mask) if is_parent else b"",
            computing=encode_mask(delays.computing_mask) if is_parent else b"",
            busy=encode_mask(delays.busy_mask) if is_parent else b"",
            transferring=encode_mask(delays.transferring_mask) if is_parent else b"",
            is_busy=is_parent and delays.is_subtree_busy if link.is_dialed else delays.is_tree_busy,
            is_waiting=not link.is_dialed and delays.is_leader_waiting,
            overdue=b"" if link.is_dialed else encode_mask(delays.overdue_mask),
            slow=b"" if link.is_dialed else encode_mask(self.stragglers.announced_mask),
        )

    def find_connected_workers(self) -> int:
        """Return the workers that `status` shows as running. Complete masks take some ticks."""
        if len(self._reachable) == MAX_HOP_COUNT:
            return decode_mask(self._reachable[-1])
        # The final version that a restarted worker reads from its disk may have any age.
        is_restarted = self.completion.is_finished and not self._has_new_version
        if is_restarted or self.wait_reason in ("quorum", "start", "recovery"):
            return self.find_reachable_workers()
        tally = self._relay.version.state.tally
        return get_listed_mask(tally) | get_presence_mask(tally, Presence.CONNECTED)

    def find_reachable_workers(self) -> int:
        """Return the workers that this one has heard from recently, directly or in this term."""
        neighbor_mask = create_mask(link.peer for link in self.links.recent_links)
        return neighbor_mask | self.router.subtree_mask | self.election.complaint_mask

    def _find_failed_workers(self) -> int:
        """Return the workers whose failure may have caused the complaints of the previous term."""
        if not (self.election.certificate.complaints and self._leader_site_mask):
            return 0
        if not self.router.has_parents:
            return self._leader_site_mask
        # The leader was reachable from here. Unless it was slow, an unknown parent has failed.
        return 0 if self.leader_timer.is_late else ~0

    def _record_parents(self) -> None:
        """Record the outcome of the previous term. One with an absent leader shows nothing."""
        push, pull = self.router.push, self.router.pull
        if self.election.certificate.complaints and self.leader_timer.is_late:
            ancestors = {*(push.path or ()), *(pull.path or ())}
            self._parent_history.record_stall(ancestors - {self._leader}, self.election.term)
        elif self._relay.version.id != self._inherited_id:
            self._parent_history.record_progress(push.suspects | pull.suspects)

    def _update_delays(self, now: float) -> None:
        delays = self.delays
        delays.update_delays(self._present_mask, now, is_leading=self.is_leading)
        # The announcement of the leader's wait for this worker is queued behind its snapshot.
        is_catching_up = self.is_recovering and bool(delays.transferring_mask >> self._index & 1)
        self.leader_timer.set_delay_causes(
            now, is_waiting=delays.is_leader_waiting or is_catching_up, is_busy=delays.is_tree_busy
        )

    def _update_presence(self) -> None:
        tally = self._relay.version.state.tally
        self.stalled_mask = get_presence_mask(tally, Presence.CONNECTED)
        self._present_mask = get_listed_mask(tally)

    def _probe_peers(self, now: float) -> None:
        """A probe costs a handshake, so a large job sends fewer the longer it has no version."""
        if now < self._probe_at:
            return
        tick_count = len(self.election.roster.members) // _MEMBERS_PER_PROBE_TICK
        self._probe_at = now + min((now - self.version_at) / 4, tick_count * self._tick_seconds)
        completion = self.completion
        # Probes also carry complaints past leaders that do not forward them.
        present_mask = 0 if self.leader_timer.has_expired else self._present_mask
        reached_mask = completion.finished_mask if completion.final else present_mask
        self.router.probe_peers(~reached_mask, now)
        # A removed worker that lacks the amendments may know none of the members.
        former = list_indexes(self.required_mask & ~self.election.roster.mask)
        if former := [peer for peer in former if self._membership.can_dial(self._index, peer)]:
            self._former_turn += 1
            self.links.request_probe(self.links.get_link(former[self._former_turn % len(former)]))

    def _search_members(self, now: float) -> None:
        if self.wait_reason != "quorum" and not self.completion.is_finished:
            self._search = None
            return
        peers, reachable_mask = self.router.dialable_peers, self.find_reachable_workers()
        self._search = self._search or MemberSearch(peers, self.links, self._network, now)
        known_mask = (
            self.completion.finished_mask if self.completion.is_finished else reachable_mask
        )
        self._search.probe_members(~known_mask, reachable_mask.bit_count(), now)

    def _check_failures(self) -> None:
        if self.failures.notices:
            self.failures.expire_notices(self._relay.version)
            if self.wait_reason == "quorum":
                neighbor_mask = create_mask(link.peer for link in self.links.recent_links)
                running_mask = neighbor_mask | 1 << self._index
                self.failures.check_remaining_members(self.election.roster, running_mask)

    def _update_leadership(self, root: Root | None, now: float) -> None:
        """Resign without a quorum, and if an earlier process has signed versions of this term."""
        parent = self.router.push.parent
        if root and self.is_leading:
            roster, subtree_mask = self.election.roster, self.router.subtree_mask
            # A required member that runs but has no path to this leader may have one to another.
            outside_mask = self.required_mask & roster.mask & ~subtree_mask
            is_blocked = outside_mask and outside_mask & self.find_connected_workers()
            if roster.is_quorum(subtree_mask) and not is_blocked:
                self._quorum_at = now
            has_quorum = now < self._quorum_at + self._timeout_seconds
            self.is_leading = has_quorum and not root.is_duplicate
        required_mask = 0
        if self.completion.final or now < self.version_at + self._timeout_seconds:
            progress = self._relay.version.header.progress
            is_last = progress.position == self._round_count
            self.wait_reason = (
                ("restart" if is_last else "stragglers") if progress.idle_count else None
            )
        elif root and self.is_leading:
            self.wait_reason, required_mask = root.wait_reason, root.required_mask
        else:
            self.wait_reason = parent.state.wait_reason if parent else "quorum"
            required_mask = decode_mask(parent.state.required) if parent else 0
        self.required_mask = required_mask if self.wait_reason == "recovery" else 0

    def _update_complaint(self, now: float) -> None:
        election, timer, final = self.election, self.leader_timer, self.completion.final
        # A worker without a path to this leader may be the next, and must not wait once more.
        is_start_nearby = self.wait_reason == "quorum" and any(
            link.state.wait_reason == "start" for link in self.links.recent_links
        )
        timer.poll("start" if is_start_nearby else self.wait_reason, now)
        if not final and (timer.has_expired or self._omissions.needs_complaint):
            term = election.term
            election.sign_complaint(self._present_mask)
            if election.term > term:
                return
        has_path = bool(self.is_leading or self.router.push.parent or final)
        election.check_path(has_path, self._present_mask, now)

    def _update_open_links(self, *, needs_probes: bool) -> None:
        """A removed worker may dial nobody, so a link stays until its peer has the amendments."""
        links, first_term = self.links, self.election.term // TERMS_PER_VERSION * TERMS_PER_VERSION
        outdated = [k for k in links.recent_links if k.is_dialed and k.state.term < first_term]
        successor = filter(None, [self.handover.successor])
        self._kept_links = [*self.router.list_kept_links(), *successor, *outdated]
        self._kept_links += filter(None, [self.router.tunnel])
        term = self.election.term
        tunnels = (k for k in links.tunnels.values() if not k.is_dialed and k.state.term == term)
        links.update_open_links([*self._kept_links, *tunnels, *filter(None, [self._source.link])])
        for link in links.open_links if needs_probes else ():
            if link.is_dialed:
                links.request_probe(link)

    def _compare_versions(self, link: Link, message: Message, now: float) -> bool:
        """Return whether the peer is ahead. A source that delivers first becomes the parent."""
        own_id = self._relay.received_id
        if link is self.router.pull.parent:
            return False
        if link is self._source.link and message.version and message.version.header.id > own_id:
            self.router.pull.adopt_parent(link, now)
        return bool(self._list_current_sources([link]))

    def _list_current_sources(self, links: Iterable[Link]) -> list[Link]:
        is_busy = self.delays.is_tree_busy or bool(self.links.receiving_links)
        own_id, is_overdue = self._relay.received_id, self.deliveries.is_overdue
        return sources.list_current_sources(links, own_id, is_overdue=is_overdue, is_busy=is_busy)

    def _update_source(self, root: Root | None, now: float, *, is_retry: bool) -> None:
        links, parent, relay = self.links.recent_links, self.router.pull.parent, self._relay
        own_id, offers = relay.received_id, []
        if final := self.completion.final:
            if relay.version.header.digest != final.header.digest:
                offers = sources.list_final_sources(links, final.header)
                self.completion.expire_final(now, has_source=bool(offers))
            if not self.completion.final:
                relay.require_digest(None)
        elif not (root and root.has_stepped):
            offers = sources.list_inherited_sources(links, own_id, self.election.term)
            offers += [parent] if parent and parent.version_id > own_id else []
            if self.election.roster.is_defended and not root:
                offers += self._list_current_sources(links)
            offers = [link for link in offers if not relay.discards_rounds(link.version_id)]
        if self._source.link in self.links.receiving_links:
            # Each further source would send its own snapshot across the same narrow link.
            is_retry &= now >= self._source.selected_at + self.throughput.window_seconds
        self._source.select_link(offers, parent, now, is_retry=is_retry)
