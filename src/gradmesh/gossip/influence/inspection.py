"""The statements of all workers for one failed snapshot, and what they leave unexplained."""

from collections import defaultdict
from dataclasses import dataclass
from enum import Enum, auto
from typing import NamedTuple

from gradmesh.gossip.influence.statements import Statement
from gradmesh.gossip.online_audit import FailedSnapshot


class Moment(NamedTuple):
    """A deadline needs both, because rounds may be far shorter or longer than timeouts."""

    time: float
    position: int


class Outcome(Enum):
    """How far a worker has accounted for its term."""

    EXPLAINED = auto()
    WAITING = auto()  # For the statement of a peer that has not acknowledged a push.
    WITHHELD = auto()  # It has what it needs to publish or settle its statement.
    UNVERIFIABLE = auto()  # It lies, or a liar has withheld what would settle its link.


@dataclass(slots=True)
class Contradiction:
    """`last_generation` is the latest one that a worker can have been in at its accusation."""

    found_at: Moment
    last_generation: int | None = None


class Inspection:
    """Compares the two ends of each link as their statements arrive.

    Attributes:
        participants: The workers with a term, by incarnation.
        late_authors: Their statements came when others may have dropped the snapshot.
        contradictions: Both orders of each pair of workers that disagree on their link.
    """

    def __init__(self, failure: FailedSnapshot) -> None:
        workers = failure.workers.tolist()
        self.failure = failure
        self.terms = dict(zip(workers, failure.terms, strict=True))
        self.participants = dict(zip(failure.terms["incarnation"].tolist(), workers, strict=True))
        self.statements: dict[int, Statement] = {}
        self.late_authors: set[int] = set()
        self.unverifiable_workers: set[int] = set()
        self.contradictions: dict[tuple[int, int], Contradiction] = {}
        self._linked_peers: dict[int, set[int]] = defaultdict(set)

    def add_statement(self, author: int, statement: Statement, now: Moment) -> None:
        self.remove_statement(author)
        self.statements[author] = statement
        for incarnation in statement.link_flows.keys() & self.participants.keys():
            self._linked_peers[author].add(self.participants[incarnation])
            self._linked_peers[self.participants[incarnation]].add(author)
        for peer in (self._linked_peers[author] & self.statements.keys()) - {author}:
            if statement.contradicts(self.statements[peer]):
                self.contradictions[author, peer] = Contradiction(now)
                self.contradictions[peer, author] = Contradiction(now)
                if {author, peer} <= self.late_authors:
                    # Neither end can be required to accuse the other.
                    self.unverifiable_workers |= {author, peer}

    def remove_statement(self, author: int) -> None:
        if self.statements.pop(author, None):
            self.contradictions = {k: v for k, v in self.contradictions.items() if author not in k}

    def find_outcome(self, worker: int, known_incarnations: set[int]) -> Outcome:
        term, statement = self.terms[worker], self.statements.get(worker)
        if statement is None:
            return Outcome.WITHHELD
        outcomes = {self._judge_unsettled_link(worker, link) for link in statement.unsettled}
        if Outcome.WITHHELD in outcomes:
            return Outcome.WITHHELD
        links = statement.find_used_links()
        has_unknown_link = statement.incarnation in links or not links <= known_incarnations
        if (
            Outcome.UNVERIFIABLE in outcomes
            or worker in self.unverifiable_workers
            or (has_unknown_link and not term["has_incident"])
        ):
            return Outcome.UNVERIFIABLE
        return Outcome.WAITING if outcomes else Outcome.EXPLAINED

    def _judge_unsettled_link(self, worker: int, incarnation: int) -> Outcome:
        peer = self.participants.get(incarnation, worker)
        if peer == worker or peer in self.late_authors:
            return Outcome.UNVERIFIABLE
        if (statement := self.statements.get(peer)) is None:
            return Outcome.WAITING
        return Outcome.UNVERIFIABLE if statement.receipts is None else Outcome.WITHHELD
