"""Floods small signed notices between two workers whose direct link is broken."""

import math
from collections import defaultdict
from dataclasses import dataclass, field

from gradmesh.gossip.messages import Notice

_MAX_NOTICES_PER_MESSAGE = 32
# Each origin has its own quota for one lifetime, so it cannot displace the notices of others.
_MAX_NOTICES_PER_ORIGIN = 32
NoticeKey = tuple[int, int]


@dataclass(slots=True)
class _StoredNotice:
    notice: Notice
    received_at: float
    informed_peers: set[int] = field(default_factory=set)


class Relay:
    """Forwards each notice once to each peer for one lifetime. The origin retries after a loss.

    The keys of an origin's notices grow, and its latest keys are kept, so a replay is never new.
    """

    def __init__(self) -> None:
        self._forwarding: list[_StoredNotice] = []
        self._seen_at: dict[int, dict[NoticeKey, float]] = defaultdict(dict)
        self._expired_until = -math.inf

    def is_acceptable(self, notice: Notice) -> bool:
        """Return whether `notice` is new and within the quota of its origin."""
        seen_at, key = self._seen_at[notice.origin], _get_key(notice)
        if key in seen_at:
            return False
        if len(seen_at) < _MAX_NOTICES_PER_ORIGIN:
            return True
        oldest_key = min(seen_at)
        return key > oldest_key and seen_at[oldest_key] <= self._expired_until

    def add_notice(self, notice: Notice, now: float, *, is_forwarded: bool = True) -> None:
        """Store an acceptable notice that has a valid signature."""
        seen_at = self._seen_at[notice.origin]
        seen_at[_get_key(notice)] = now
        if len(seen_at) > _MAX_NOTICES_PER_ORIGIN:
            del seen_at[min(seen_at)]
        if is_forwarded:
            self._forwarding.append(_StoredNotice(notice, now))

    def take_notices(self, peer: int) -> list[Notice]:
        """Return the notices for the next message to `peer`."""
        if not self._forwarding:
            return []
        due = [stored for stored in self._forwarding if peer not in stored.informed_peers]
        for stored in due[:_MAX_NOTICES_PER_MESSAGE]:
            stored.informed_peers.add(peer)
        return [stored.notice for stored in due[:_MAX_NOTICES_PER_MESSAGE]]

    def expire_notices(self, now: float, lifetime_seconds: float) -> None:
        self._expired_until = now - lifetime_seconds
        self._forwarding = [s for s in self._forwarding if s.received_at > self._expired_until]


def _get_key(notice: Notice) -> NoticeKey:
    return notice.origin_incarnation, notice.notice_id
