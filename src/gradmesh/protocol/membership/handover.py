"""The scheduled end of a term: the choice of the next leader, and the optimizer's state.

A leader hands over only to a candidate that it can dial. Every worker that has a path to it then
has one to its successor, so the rotation never excludes a worker, and waits for no timeout.
"""

from gradmesh.arrays import Buffer
from gradmesh.protocol.membership.links import Link, LinkTable
from gradmesh.protocol.membership.terms import Election


class Handover:
    """One worker's side of the handovers into and out of its terms.

    Attributes:
        successor: The link to the candidate that this worker will hand over to, or has.
        next_term: That candidate's term, once it has answered. The current term lasts until then.
        state: The optimizer's state that this worker holds for the leader of `state_term`.
        predecessor: The link from the previous leader, while a state may still arrive on it.
    """

    def __init__(self, index: int, election: Election, links: LinkTable) -> None:
        self._index = index
        self._election = election
        self._links = links
        self._term_started_at = 0.0
        self.successor: Link | None = None
        self.next_term: int | None = None
        self.state: Buffer | None = None
        self.state_term: int | None = None
        self.predecessor: Link | None = None

    def start_term(self, now: float) -> None:
        election, self._term_started_at = self._election, now
        self.next_term = self.predecessor = None
        if self.state_term != election.term:
            self.state = None
        header = election.certificate.handover
        if election.leader == self._index and header and header.next_term == election.term:
            previous_leader = election.roster.get_leader(header.term)
            self.predecessor = self._links.get_link(previous_leader, is_dialed=False)

    def update_links(
        self,
        stalled_mask: int,
        connected_mask: int,
        inherited_mask: int,
        now: float,
        *,
        is_leading: bool,
    ) -> None:
        """`stalled_mask` has the workers that are connected, but push nothing."""
        election, links = self._election, self._links
        self.successor = self.next_term = None
        if not is_leading:
            is_offering = self.state is not None and self.state_term == election.term
            if is_offering and election.leader != self._index:
                self.successor = links.get_link(election.leader)
            return
        if (link := self.predecessor) and not (
            link in links.recent_links
            and (link.state.is_handing_over or link.state.term < election.term)
        ):
            self.predecessor = None
        for term in election.roster.list_successor_terms(election.term, inherited_mask):
            leader = election.roster.get_leader(term)
            if not election.roster.can_sign(term, connected_mask & ~stalled_mask | 1 << leader):
                continue
            if leader == self._index:
                self.next_term = term
                return
            can_dial = election.roster.membership.can_dial(self._index, leader)
            if can_dial and links.is_responsive(leader, now) and not stalled_mask >> leader & 1:
                self.successor = link = links.get_link(leader)
                if link.answered_at >= self._term_started_at:
                    self.next_term = term
                elif link.asked_at > now:
                    links.request_probe(link)
                return

    def accept_state(self, link: Link) -> bool:
        """Return whether a state that has arrived on `link` is the awaited one."""
        is_awaited = link is self.predecessor
        if is_awaited:
            self.predecessor = None
        return is_awaited

    def is_active(self, link: Link) -> bool:
        """Return `LinkState.is_handing_over` for `link`."""
        is_offering = self.state is not None and self._election.leader == link.peer
        return link is self.predecessor or (is_offering and link is self.successor)
