"""Who is connected to a worker that waits. Its latest version no longer says that."""

from collections.abc import Iterable

from gradmesh.protocol.exchange.versions import VersionId
from gradmesh.protocol.membership.links import Link
from gradmesh.protocol.membership.roster import decode_mask, encode_mask
from gradmesh.protocol.messages import MAX_HOP_COUNT


def compute_reachable_masks(
    own_mask: int, links: Iterable[Link], previous: tuple[bytes, ...]
) -> tuple[bytes, ...]:
    """Return the workers within 1, 2, ... hops, with one more hop than `previous`.

    Each mask depends only on the neighbors' masks for fewer hops, so a dead worker leaves them all
    within `MAX_HOP_COUNT` calls, although links form cycles.
    """
    masks = [own_mask] * min(len(previous) + 1, MAX_HOP_COUNT)
    for link in links:
        peer_masks = [1 << link.peer, *map(decode_mask, link.state.reachable)]
        for hop in range(len(masks)):
            masks[hop] |= peer_masks[min(hop, len(peer_masks) - 1)]
    return tuple(map(encode_mask, masks))


def compute_recovering_mask(own_mask: int, links: Iterable[Link], version_id: VersionId) -> int:
    """Return the workers that have not caught up, which none can do without a new version.

    The mask of a peer that lacks `version_id` may be outdated, so only its own bit counts.
    """
    for link in links:
        peer_mask = decode_mask(link.state.recovering)
        own_mask |= peer_mask if link.version_id >= version_id else peer_mask & 1 << link.peer
    return own_mask
