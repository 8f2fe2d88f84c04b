"""Distinguishes a narrow link from a nearly dead one by its rate, whatever its messages' sizes."""

import math

from gradmesh.protocol.exchange.waiting import compute_max_late_seconds
from gradmesh.protocol.membership.links import Link
from gradmesh.protocol.settings import ProtocolSettings


class ThroughputMeter:
    """The minimum rate is the size of one push in the longest wait for a late worker.

    The dialed links count as one, because the downloads from an old and a new parent overlap.
    """

    def __init__(self, settings: ProtocolSettings, parameter_count: int) -> None:
        self._push_bytes = parameter_count * settings.tracking.share_bits / 8
        self.window_seconds = compute_max_late_seconds(settings, quorum_seconds=0.0)
        # The end of each link's current window, and the bytes that have arrived in it.
        self._windows: dict[Link | None, tuple[float, float]] = {}
        self._expiry_times: dict[Link | None, float] = {}

    def add_bytes(self, link: Link, byte_count: float, now: float) -> None:
        key = _get_key(link)
        end, total_count = self._windows.get(key, (-math.inf, 0.0))
        if now > end:
            end, total_count = now + self.window_seconds, 0.0
        self._windows[key] = end, total_count + byte_count
        if total_count + byte_count >= self._push_bytes:
            self._expiry_times[key] = now + self.window_seconds
            del self._windows[key]

    def has_min_rate(self, link: Link, now: float) -> bool:
        return now < self._expiry_times.get(_get_key(link), -math.inf)


def _get_key(link: Link) -> Link | None:
    return None if link.is_dialed else link
