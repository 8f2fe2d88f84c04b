"""The search for absent members, by workers that lack a quorum or have finished."""

from itertools import cycle, islice

from gradmesh.protocol.membership.links import LinkTable
from gradmesh.protocol.settings import NetworkConfig

# Independent searches overlap, so a finished worker's linger time has this many of them.
_SEARCHES_PER_LINGER = 6


class MemberSearch:
    """The workers that are in contact share the probes, so one that is alone sends them all."""

    def __init__(
        self, peers: list[int], links: LinkTable, network: NetworkConfig, now: float
    ) -> None:
        self._peers = cycle(peers)
        self._links = links
        timeout_seconds = network.liveness_timeout_seconds
        self._search_seconds = max(network.linger_seconds / _SEARCHES_PER_LINGER, timeout_seconds)
        self._peer_count = len(peers)
        # A start, a failover or the end of a job needs no search.
        self._probed_at = now + timeout_seconds

    def probe_members(self, absent_mask: int, searcher_count: int, now: float) -> None:
        fraction = min(1.0, (now - self._probed_at) / (self._search_seconds * searcher_count))
        if (count := round(fraction * self._peer_count)) > 0:
            self._probed_at = now
            for peer in islice(self._peers, count):
                if absent_mask >> peer & 1:
                    self._links.request_probe(self._links.get_link(peer))
