"""A second neighbor to pull from, when the pull parent does not deliver what a worker needs.

What a neighbor says that it has is only a hint. One that does not deliver makes way for the next.
"""

import math
from collections import Counter
from collections.abc import Iterable

from gradmesh.protocol.exchange.aggregator import HOLD_ROUNDS
from gradmesh.protocol.exchange.versions import Header, VersionId
from gradmesh.protocol.membership.links import Link
from gradmesh.protocol.membership.roster import decode_mask

# A neighbor can be one version ahead only because its own parent is nearer.
_MIN_LAG_ROUNDS = 2


def list_final_sources(links: Iterable[Link], header: Header) -> list[Link]:
    """Each worker that finished under a release up to 0.3.0 has imported a version of its own."""
    finished = (link for link in links if decode_mask(link.state.finished) >> link.peer & 1)
    return [link for link in finished if link.version_id == header.id or not header.is_imported]


def list_inherited_sources(links: Iterable[Link], own_id: VersionId, term: int) -> list[Link]:
    return [link for link in links if link.version_id > own_id and link.version_id.term < term]


def list_current_sources(
    links: Iterable[Link], own_id: VersionId, *, is_overdue: bool, is_busy: bool
) -> list[Link]:
    """A version of the current term travels only toward the worker that has dialed."""
    newer = (link for link in links if link.is_dialed and link.version_id > own_id)
    min_number = 0 if is_overdue else own_id.number + _MIN_LAG_ROUNDS
    if is_busy:
        # A second transfer would share the parent's narrow link, and the leader waits before this.
        min_number = own_id.number + HOLD_ROUNDS + _MIN_LAG_ROUNDS
    return [link for link in newer if link.version_id.number >= min_number]


class SourceSelector:
    """The source of one worker in one term.

    Attributes:
        link: The neighbor to pull from, which may be the pull parent.
        selected_at: The time of that choice.
    """

    def __init__(self) -> None:
        self.link: Link | None = None
        self.selected_at = -math.inf
        self._attempt_counts: Counter[int] = Counter()

    def select_link(
        self, sources: list[Link], parent: Link | None, now: float, *, is_retry: bool
    ) -> None:
        """Prefer the neighbor that was tried least, then the newest version, then the parent."""
        if self.link in sources and not is_retry:
            return
        counts, self.selected_at = self._attempt_counts, now
        ranks = {link: (-counts[link.peer], link.version_id, link is parent) for link in sources}
        self.link = max(ranks, key=ranks.__getitem__, default=None)
        if self.link:
            counts[self.link.peer] += 1
