"""The links that workers really used, from the pulls in their traces."""

from collections import Counter
from collections.abc import Mapping
from dataclasses import dataclass

from gradmesh.gossip.trace import EVENT_FORMAT, Operation

# Enough pulls to cover every neighbor, and few enough to leave out most earlier routes.
_LATEST_PULL_COUNT = 8


@dataclass(frozen=True)
class LinkUsage:
    """Each pair has the dialing side first.

    Attributes:
        latest_links: The workers that each worker pulled from in its latest rounds.
        site_fractions: The part of a site's traced pulls that went to each site.
    """

    latest_links: list[tuple[int, int]]
    site_fractions: dict[tuple[str, str], float]


def measure_link_usage(traces: Mapping[int, bytes], sites: Mapping[int, str]) -> LinkUsage:
    """`sites` has the site of each member. Pulls of other workers are left out."""
    latest_links: set[tuple[int, int]] = set()
    pair_counts: Counter[tuple[str, str]] = Counter()
    site_counts: Counter[str] = Counter()
    for index in traces.keys() & sites.keys():
        peers = [
            peer
            for operation, peer, _, _ in EVENT_FORMAT.iter_unpack(traces[index])
            if operation == Operation.PULL and peer in sites and peer != index
        ]
        latest_links.update((index, peer) for peer in peers[-_LATEST_PULL_COUNT:])
        pair_counts.update((sites[index], sites[peer]) for peer in peers)
        site_counts[sites[index]] += len(peers)
    fractions = {pair: count / site_counts[pair[0]] for pair, count in pair_counts.items()}
    return LinkUsage(sorted(latest_links), fractions)
