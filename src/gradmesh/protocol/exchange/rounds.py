"""The input of the leader's computation."""

from dataclasses import dataclass

from gradmesh.protocol.exchange import schedule
from gradmesh.protocol.exchange.tally import Tally
from gradmesh.protocol.exchange.totals import Entry, Push, Total
from gradmesh.protocol.exchange.versions import Progress, Version
from gradmesh.protocol.membership.roster import Roster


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
