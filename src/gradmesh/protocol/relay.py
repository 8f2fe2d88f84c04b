"""Floods small notices between two workers whose direct link is broken."""

from dataclasses import dataclass, field

from msgspec.structs import replace

from gradmesh.protocol.messages import Notice

MAX_HOPS = 32
_MAX_NOTICES_PER_MESSAGE = 32
_MAX_STORED_NOTICES = 4096


@dataclass(slots=True)
class _StoredNotice:
    notice: Notice
    received_at: float
    informed_peers: set[int] = field(default_factory=set)


class Relay:
    """Forwards each notice once to each peer for one lifetime. The origin retries after a loss."""

    def __init__(self) -> None:
        self._forwarding: dict[int, _StoredNotice] = {}
        self._seen_at: dict[int, float] = {}

    def add(self, notice: Notice, now: float) -> bool:
        """Store `notice`, and return whether it is new."""
        if notice.notice_id in self._seen_at or len(self._seen_at) >= _MAX_STORED_NOTICES:
            return False
        self._seen_at[notice.notice_id] = now
        if notice.remaining_hops:
            forwarded = replace(notice, remaining_hops=notice.remaining_hops - 1)
            self._forwarding[notice.notice_id] = _StoredNotice(forwarded, now)
        return True

    def take_notices(self, peer: int) -> list[Notice]:
        """Return the notices for the next message to `peer`."""
        if not self._forwarding:
            return []
        due = [stored for stored in self._forwarding.values() if peer not in stored.informed_peers]
        for stored in due[:_MAX_NOTICES_PER_MESSAGE]:
            stored.informed_peers.add(peer)
        return [stored.notice for stored in due[:_MAX_NOTICES_PER_MESSAGE]]

    def expire(self, now: float, lifetime_seconds: float) -> None:
        self._forwarding = {
            notice_id: stored
            for notice_id, stored in self._forwarding.items()
            if now - stored.received_at < lifetime_seconds
        }
        self._seen_at = {
            notice_id: seen_at
            for notice_id, seen_at in self._seen_at.items()
            if now - seen_at < 4 * lifetime_seconds
        }
