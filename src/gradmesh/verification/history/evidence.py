"""What the checks across workers need from each worker's events."""

from collections import defaultdict
from dataclasses import dataclass, field

from gradmesh.verification.history.events import EntrySummary, SumSummary, Votes
from gradmesh.verification.history.fingerprints import Fingerprint
from gradmesh.verification.history.formats import EntryId, Total


@dataclass(slots=True)
class Evidence:
    """Log contents appear here only once they were durable.

    Attributes:
        ambiguous_pushes: The votes for which an attacker has caused several sums.
        totals: The logged vectors, by worker index and description.
        pushes: The sent pushes, by their votes. Another head can change the clips and the rounding.
        entries: Those that were logged or sent.
        authors: The worker that logged an entry without having received it.
        round_inputs: What leaders logged as the inputs of their sums, by digest.
        voters: The workers that have sent a vote, by its term and its head.
        published_rounds: The highest round that a worker published, by its index and synced head.
        finals: The workers that have synced each entry that ends the job.
    """

    attackers: frozenset[int] = frozenset()
    unsafe_entries: frozenset[EntryId] = frozenset()
    ambiguous_pushes: set[Votes] = field(default_factory=set)
    totals: dict[tuple[int, Total], Fingerprint] = field(default_factory=dict)
    pushes: dict[Votes, list[SumSummary]] = field(default_factory=dict)
    entries: dict[EntryId, EntrySummary] = field(default_factory=dict)
    authors: dict[EntryId, int] = field(default_factory=dict)
    round_inputs: dict[bytes, SumSummary] = field(default_factory=dict)
    voters: dict[tuple[int, EntryId], set[int]] = field(default_factory=lambda: defaultdict(set))
    published_rounds: dict[tuple[int, EntryId], int] = field(default_factory=dict)
    finals: dict[EntryId, set[int]] = field(default_factory=lambda: defaultdict(set))

    def list_lineage(self, entry_id: EntryId) -> list[EntryId]:
        """Return the ancestors, oldest first, and `entry_id`. The first is in no history."""
        lineage = [entry_id]
        while entry := self.entries.get(lineage[-1]):
            lineage.append(entry.header.parent)
        return lineage[::-1]
