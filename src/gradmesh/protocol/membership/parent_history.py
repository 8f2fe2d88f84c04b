"""The parents that a worker of a defended job avoids from the start of a term.

The layout can make one worker a site's aggregator in every term, so suspicion outlasts a term.
"""

from collections import Counter
from collections.abc import Set as AbstractSet

from gradmesh.protocol.exchange.blocks import compute_dither
from gradmesh.protocol.membership.roster import MEMBERS_PER_ATTACKER

# A faulty parent then gets as few terms as attackers get in a site whose workers take turns.
_PENALTY_TERMS = MEMBERS_PER_ATTACKER
# One stalled term is more likely the leader's fault.
_MAX_STALL_COUNT = 2


class ParentHistory:
    """It uses only the outcomes of terms, because a parent can alter any hint that it relays.

    Attributes:
        avoided_peers: Those of the current term.
    """

    def __init__(self) -> None:
        self.avoided_peers: set[int] = set()
        self._penalty_terms: Counter[int] = Counter()
        self._stall_counts: Counter[int] = Counter()

    def record_stall(self, ancestors: AbstractSet[int], next_term: int) -> None:
        """A term has timed out. The bypass can be the cause too, so half of the terms retry it.

        A quorum may need all workers to bypass in the same term, so the term decides. Its parity
        would not do, because an absent candidate can have every second term.
        """
        self._stall_counts.update(ancestors)
        peers = {peer for peer, count in self._stall_counts.items() if count >= _MAX_STALL_COUNT}
        is_first = any(self._stall_counts[peer] == _MAX_STALL_COUNT for peer in ancestors)
        self.avoided_peers = peers if is_first or compute_dither(0, next_term) < 0 else set()

    def record_progress(self, suspects: AbstractSet[int]) -> None:
        """A term with versions has ended. A peer is avoided while it has more than one penalty."""
        penalties = self._penalty_terms
        for peer in suspects:
            penalties[peer] += _PENALTY_TERMS * (penalties[peer] <= _PENALTY_TERMS)
        penalties -= Counter(penalties.keys())
        self._stall_counts.clear()
        self.avoided_peers = {peer for peer, count in penalties.items() if count > _PENALTY_TERMS}
