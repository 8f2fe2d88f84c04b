"""Keeps a worker connected to its term's leader, and complains when it cannot.

It runs only in a tick and when a peer's state has changed, so a normal round does not involve it.
"""

import math

from gradmesh.protocol.exchange.exclusions import Exclusions
from gradmesh.protocol.exchange.relay import Relay
from gradmesh.protocol.exchange.root import Root
from gradmesh.protocol.exchange.tally import Presence, get_presence_mask
from gradmesh.protocol.membership.certificates import FinalCertificate, Verifier
from gradmesh.protocol.membership.completion import Completion
from gradmesh.protocol.membership.handover import Handover
from gradmesh.protocol.membership.links import Link, LinkTable
from gradmesh.protocol.membership.roster import create_mask, decode_mask, encode_mask
from gradmesh.protocol.membership.routes import Router
from gradmesh.protocol.membership.terms import Election
from gradmesh.protocol.messages import LinkState, Message
from gradmesh.protocol.records import DurableState
from gradmesh.protocol.settings import ProtocolSettings
from gradmesh.protocol.status import WaitReason

TICKS_PER_TIMEOUT = 8
# A worker complains when no version has arrived for this many liveness timeouts, and this many
# typical rounds. The leader's disk or optimizer may hang while it still answers.
_STALL_FACTOR = 10
# A large job collects changes for a while, or every complaint would cost a message on every link.
_MEMBERS_PER_BATCH_MILLISECOND = 50


class ControlPlane:
    """Owns a worker's links, routes and term.

    Attributes:
        is_leading: Whether this process leads the term, and has not resigned.
        version_at: When this process got its current version, in whichever term.
        wait_reason: Why no version has arrived for a liveness timeout, if none has.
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
        self.handover = Handover(index, self.election, self.links)
        self.completion = Completion(index, settings.network, decode_mask(state.finished))
        self.is_leading = False
        self.wait_reason: WaitReason | None = None
        self._exclusions = Exclusions()
        self._kept_links: list[Link] = []
        self._source: Link | None = None
        self._inherited_id = relay.version.id
        self._stall_at = now + _STALL_FACTOR * self._timeout_seconds
        self._tick_seconds = self._timeout_seconds / TICKS_PER_TIMEOUT
        # Workers that start together must not probe and dial together.
        self._tick_at = now + self._tick_seconds * index / verifier.rosters.membership.index_count
        self.version_at = self._quorum_at = self._batch_end = now
        self._has_changed = True

    @property
    def deadline(self) -> float:
        change_deadline = self._batch_end if self._has_changed else math.inf
        return min(change_deadline, self._tick_at, self.election.deadline, self.completion.exit_at)

    def start_term(self, now: float, *, may_lead: bool) -> None:
        election, version = self.election, self._relay.version
        self._update_presence()
        self.router.start_term(election.term, election.roster, self._present_mask)
        self.handover.start_term(now)
        self.is_leading = may_lead and election.leader == self._index
        self._inherited_id, self._has_changed = version.id, True
        self._quorum_at = self._batch_end = now

    def receive_message(self, peer: int, is_dialed: bool, message: Message, now: float) -> Link:
        link = self.links.get_link(peer, is_dialed=is_dialed)
        is_awaited = link is self.handover.successor and self.handover.next_term is None
        may_recover = is_dialed and (is_awaited or not self.router.has_parents)
        has_news = link.receive_message(message, now)
        if has_news:
            self.completion.add_finished_workers(link.state.finished)
        has_news |= bool(message.complaints) or message.optimizer_state is not None
        self._has_changed |= has_news or may_recover
        self.links.recent_links[link] = self.links.due_links[link] = None
        return link

    def handle_link_failure(self, peer: int, is_dialed: bool) -> None:
        self.links.close_link(self.links.get_link(peer, is_dialed=is_dialed))
        self._has_changed = True

    def handle_version(self, round_seconds: float, now: float) -> None:
        self._stall_at = now + _STALL_FACTOR * max(self._timeout_seconds, round_seconds)
        version_id, self.version_at = self._relay.version.id, now
        if version_id.term < self.election.term:
            self._inherited_id, self._has_changed = version_id, True
        elif not self._relay.version.header.next_term:
            self.handover.state = None
        if version_id.term == self.election.term:
            self.election.note_progress()
        self._has_changed |= bool(self.wait_reason or self._source)

    def resign(self) -> None:
        self.is_leading, self._has_changed = False, True

    def announce_exclusions(self, exclusions: Exclusions) -> None:
        if exclusions != self._exclusions:
            self._exclusions, self._has_changed = exclusions, True

    def accept_final(self, final: FinalCertificate) -> None:
        self.completion.final, self._has_changed = final, True

    def finish(self, now: float) -> None:
        self.completion.finish(now)
        self._has_changed = True

    def poll(self, root: Root | None, now: float) -> None:
        """Call this at `deadline`. The term can change, through the worker's own complaint."""
        member_count = len(self.election.roster.members)
        self._batch_end = now + member_count // _MEMBERS_PER_BATCH_MILLISECOND / 1000
        links, router, is_tick = self.links, self.router, now >= self._tick_at
        if is_tick:
            self._tick_at = now + self._tick_seconds
            links.expire_links(now)
            self._update_presence()
            completion = self.completion
            reached_mask = completion.finished_mask if completion.final else self._present_mask
            router.probe_peers(~reached_mask, now)
        router.update_routes(now, is_leading=self.is_leading)
        # The next term's handshakes must not delay the first round, which waits for everybody.
        is_term_open = self._relay.version.id.term == self.election.term
        if (is_tick and is_term_open) or not router.has_parents:
            next_term = self.election.find_next_term(self._present_mask)
            router.prepare_term(next_term, self._present_mask)
        self.handover.update_links(
            self._stalled_mask, router.subtree_mask, now, is_leading=self.is_leading
        )
        self._update_leadership(root, now)
        self._source = self._select_source(root)
        self._kept_links = [*router.list_kept_links(), *filter(None, [self.handover.successor])]
        links.update_open_links([*self._kept_links, *filter(None, [self._source])])
        for link in links.open_links if is_tick else ():
            if link.is_dialed:
                links.request_probe(link)
        self.completion.update_exit_time(self.election.roster.mask, now)
        self._has_changed = False
        has_path = bool(self.is_leading or router.push.parent or self.completion.final)
        # The leader ends these waits by itself.
        if self.completion.final or self.wait_reason in ("start", "stragglers", "restart"):
            self._stall_at = max(self._stall_at, now + _STALL_FACTOR * self._timeout_seconds)
        if now >= self._stall_at:
            # Each complaint doubles the wait, so that a slow round ends in some term.
            self._stall_at = now + 2 * (now - self.version_at)
            self.election.sign_complaint(self._present_mask)
        else:
            self.election.check_path(has_path, self._present_mask, now)

    def create_state(self, link: Link) -> LinkState:
        router, completion = self.router, self.completion
        paths = ((), ()) if self.is_leading else (router.push.path, router.pull.path)
        push_path, pull_path = (None, None) if link.is_dialed else paths
        return LinkState(
            term=self.election.term,
            inherited=self._inherited_id,
            complainers=encode_mask(self.election.complaint_mask),
            has_final=completion.final is not None,
            finished=encode_mask(completion.finished_mask),
            subtree=encode_mask(router.subtree_mask) if link is router.push.parent else b"",
            push_path=push_path,
            pull_path=pull_path,
            wait_reason=None if link.is_dialed else self.wait_reason,
            is_kept=link in self._kept_links,
            is_pulling=link is router.pull.parent or link is self._source,
            excluded=b""
            if link.is_dialed
            else encode_mask(self._exclusions.compute_mask(link.peer)),
            is_handing_over=self.handover.is_active(link),
        )

    def find_reachable_workers(self) -> int:
        """Return the workers that this one has heard from recently, directly or in this term."""
        neighbor_mask = create_mask(link.peer for link in self.links.recent_links)
        return neighbor_mask | self.router.subtree_mask | self.election.complaint_mask

    def _update_presence(self) -> None:
        tally = self._relay.version.state.tally
        self._stalled_mask = get_presence_mask(tally, Presence.CONNECTED)
        self._present_mask = get_presence_mask(tally, Presence.EMPTY, Presence.CONTRIBUTING)

    def _update_leadership(self, root: Root | None, now: float) -> None:
        """Resign without a quorum, and if an earlier process has signed versions of this term."""
        parent = self.router.push.parent
        if root and self.is_leading:
            if root.is_quorum(self.router.subtree_mask, self._relay.version):
                self._quorum_at = now
            has_quorum = now < self._quorum_at + self._timeout_seconds
            self.is_leading = has_quorum and not root.is_duplicate
        if self.completion.final or now < self.version_at + self._timeout_seconds:
            progress = self._relay.version.header.progress
            is_last = progress.position == self._round_count
            self.wait_reason = (
                ("restart" if is_last else "stragglers") if progress.idle_count else None
            )
        elif root and self.is_leading:
            self.wait_reason = root.wait_reason
        else:
            self.wait_reason = parent.state.wait_reason if parent else "quorum"

    def _select_source(self, root: Root | None) -> Link | None:
        """Return a neighbor with the final or an inherited version that the pull parent lacks."""
        links, term, own_id = self.links.recent_links, self.election.term, self._relay.received_id
        if final := self.completion.final:
            if self._relay.version.header.digest == final.header.digest:
                return None
            sources = [link for link in links if decode_mask(link.state.finished) >> link.peer & 1]
        elif root and root.has_stepped:
            return None
        else:
            ids = [
                k.version_id for k in links if k.version_id.term < term and k.version_id > own_id
            ]
            newest_id = max(ids, default=None)
            sources = [link for link in links if link.version_id == newest_id]
            parent = self.router.pull.parent
            if parent and newest_id and parent.version_id > newest_id:
                return None
        if self.router.pull.parent in sources:
            return None
        return self._source if self._source in sources else next(iter(sources), None)
