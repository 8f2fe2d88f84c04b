"""Finds absent workers, and tells who is connected while the job waits.

The probes bring terms and the result to workers that cannot dial the others.
"""

from collections.abc import Iterator
from itertools import cycle, islice

from gradmesh.protocol.consensus.members import Membership
from gradmesh.protocol.overlay.links import LinkTable
from gradmesh.protocol.wire.entries import EntryId
from gradmesh.protocol.wire.masks import decode_mask, encode_mask
from gradmesh.protocol.wire.messages import MAX_HOP_COUNT

# The workers that are in contact probe every peer about once in this many ticks.
_SEARCH_TICK_COUNT = 16


class Discovery:
    """Both attributes are empty unless the job waits, because the log has them otherwise.

    Attributes:
        reachable_masks: The workers within 1, 2, ... hops.
        recovering_mask: The workers that are not trusted yet.
    """

    def __init__(self, index: int, membership: Membership, links: LinkTable) -> None:
        self._index = index
        self._membership = membership
        self._links = links
        self._version, self._peer_count = -1, 0
        self._order: Iterator[int] = iter(())
        self.clear_masks()

    @property
    def reachable_mask(self) -> int:
        return decode_mask(self.reachable_masks[-1]) if self.reachable_masks else 0

    def clear_masks(self) -> None:
        self.reachable_masks: tuple[bytes, ...] = ()
        self.recovering_mask = 0

    def update_masks(self, head: EntryId, *, is_recovering: bool) -> None:
        """Each mask depends only on the neighbors' masks for fewer hops.

        So a dead worker leaves them all within `MAX_HOP_COUNT` calls, although links form cycles.
        """
        masks = [1 << self._index] * min(len(self.reachable_masks) + 1, MAX_HOP_COUNT)
        self.recovering_mask = is_recovering << self._index
        for link in self._links.live_links:
            peer_masks = [1 << link.peer, *map(decode_mask, link.state.reachable)]
            for hop in range(len(masks)):
                masks[hop] |= peer_masks[min(hop, len(peer_masks) - 1)]
            # Only an entry ends a recovery, so the mask of a peer with the same head is current.
            mask = decode_mask(link.state.recovering)
            self.recovering_mask |= mask if link.head == head else mask & 1 << link.peer
        self.reachable_masks = tuple(map(encode_mask, masks))

    def probe_workers(self, absent_mask: int, now: float) -> None:
        """Take this worker's share of the probes of one tick."""
        membership, index, links = self._membership, self._index, self._links
        if self._version != membership.version:
            workers = membership.members | membership.former_members
            peers = [peer for peer in workers if membership.can_dial(index, peer)]
            self._order = cycle(sorted(peers, key=lambda peer: hash((index, peer))))
            self._version, self._peer_count = membership.version, len(peers)
        count = 1
        if len(self.reachable_masks) == MAX_HOP_COUNT:
            count = -(-self._peer_count // (_SEARCH_TICK_COUNT * self.reachable_mask.bit_count()))
        for peer in islice(self._order, count):
            has_failed = peer in membership.members and not links.is_responsive(peer, now)
            if has_failed or absent_mask >> peer & 1:
                links.request_probe(links.get_link(peer))
