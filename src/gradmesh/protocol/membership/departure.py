"""The links of a removed worker, which offers its report and its version before it exits."""

from itertools import cycle, islice

from gradmesh.protocol.membership.control import TICKS_PER_TIMEOUT, ControlPlane
from gradmesh.protocol.membership.links import Link
from gradmesh.protocol.membership.roster import Rosters, encode_mask
from gradmesh.protocol.messages import LinkState, Message
from gradmesh.protocol.settings import NetworkConfig

_DIALS_PER_TICK = 4


class Departure:
    """Replaces the routing of the `ControlPlane`, whose plans have only members.

    Attributes:
        exit_at: When the members no longer need this worker, or are silent for a start timeout.
    """

    def __init__(
        self,
        index: int,
        rosters: Rosters,
        control: ControlPlane,
        network: NetworkConfig,
        now: float,
    ) -> None:
        self._index = index
        self._rosters = rosters
        self._control = control
        self._tick_seconds = network.liveness_timeout_seconds / TICKS_PER_TIMEOUT
        membership = rosters.membership
        self._peers = cycle([i for i in membership.members if membership.can_dial(index, i)])
        self.deadline = now
        self._stay_seconds = network.start_timeout_seconds
        self._is_needed = True
        self.exit_at = now + self._stay_seconds

    def receive_message(self, peer: int, is_dialed: bool, message: Message, now: float) -> Link:
        links, rosters, term = self._control.links, self._rosters, message.version_id.term
        link = links.get_link(peer, is_dialed=is_dialed)
        link.receive_message(message, now)
        links.recent_links[link] = links.due_links[link] = None
        has_continued = rosters.has_roster(term) and rosters.is_removed(self._index, term)
        if has_continued or message.state.has_final:
            self._is_needed, self.exit_at = False, min(self.exit_at, now + self._tick_seconds)
        elif self._is_needed and peer in rosters.membership.members:
            self.exit_at = now + self._stay_seconds
        return link

    def poll(self, now: float) -> None:
        links, members = self._control.links, self._rosters.membership.members
        self.deadline = now + self._tick_seconds
        links.expire_links(now)
        used_links = [link for link in links.recent_links if link.peer in members]
        if not used_links:
            used_links += map(links.get_link, islice(self._peers, _DIALS_PER_TICK))
        links.update_open_links(used_links)
        for link in used_links:
            links.request_probe(link)

    def create_state(self, link: Link) -> LinkState:
        control = self._control
        return LinkState(
            term=control.election.term,
            complainers=encode_mask(control.election.complaint_mask),
            has_final=control.completion.final is not None,
            finished=encode_mask(control.completion.finished_mask),
            is_kept=link.is_dialed,
            reports=control.reports,
        )
