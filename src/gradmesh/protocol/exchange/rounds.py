"""The input of the roots' computation, and the quorum that it needs."""

from dataclasses import dataclass

from gradmesh.protocol.exchange import schedule
from gradmesh.protocol.exchange.tally import Tally
from gradmesh.protocol.exchange.totals import Entry, Push, Total
from gradmesh.protocol.exchange.versions import Progress, Version
from gradmesh.protocol.membership.roster import Roster, Rosters, is_quorum_of
from gradmesh.protocol.signatures import Signer, has_valid_signature


@dataclass(frozen=True, slots=True)
class ClosedRound:
    """What the leader has decided before it computes.

    Attributes:
        entries: Those of `pushes`, by worker index.
        connected_mask: The workers that have a path to the leader.
        progress: That of `parent`, with the times of this round.
    """

    term: int
    parent: Version
    pushes: list[Push]
    entries: dict[int, Entry]
    connected_mask: int
    roster: Roster
    progress: Progress
    next_term: int | None

    @property
    def member_mask(self) -> int:
        return self.roster.mask

    @property
    def totals(self) -> dict[int, Total]:
        return {index: entry.total for index, entry in self.entries.items() if entry.total}

    @property
    def row_count(self) -> int:
        row_counts = len(self.parent.state.tally), self.connected_mask.bit_length()
        return max(*row_counts, max(self.entries) + 1)

    @property
    def lacks_worker(self) -> bool:
        return schedule.lacks_worker(self.parent.state.tally, self.connected_mask, self.member_mask)

    def compute_weight_error(self, tally: Tally) -> float:
        return schedule.compute_weight_error(tally, self.connected_mask, self.member_mask)


class Votes:
    """Counts the entries that name a version, in one term."""

    def __init__(self, term: int, rosters: Rosters, signer: Signer) -> None:
        self._term = term
        self._rosters = rosters
        self._roster = rosters.get_roster(term)
        self._signer = signer
        self._verified_entries: dict[int, Entry] = {}

    def list_votes(self, version: Version, entries: dict[int, Entry]) -> list[Entry]:
        """Verify them all if a term may lie between: forged ones could hide its final version."""
        votes = [entry for entry in entries.values() if entry.version == version.id]
        header = version.header
        is_direct = self._term == header.term or self._term == header.term + 1 == header.next_term
        if is_direct or not self._roster.is_defended:
            return votes
        return list(filter(self._is_authentic, votes))

    def is_quorum(self, mask: int, version: Version) -> bool:
        """After an amendment, the members that remain of the version's must be a quorum too.

        Otherwise added members could outvote a majority that has not heard of them.
        """
        remaining_mask = self._rosters.get_roster(version.id.term).mask & self._roster.mask
        return self._roster.is_quorum(mask) and is_quorum_of(mask, remaining_mask)

    def _is_authentic(self, entry: Entry) -> bool:
        if self._verified_entries.get(entry.index) is not entry:
            is_leader = entry.index == self._roster.get_leader(self._term)
            if not (is_leader or has_valid_signature(self._signer, entry.index, entry)):
                return False
            self._verified_entries[entry.index] = entry
        return True
