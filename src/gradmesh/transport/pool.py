"""A bounded set of connections, with at most one for each peer."""

import asyncio
import math

from gradmesh.transport.connection import Connection


class ConnectionPool:
    """Closing a connection through the pool also cancels the task that runs it."""

    def __init__(self, max_count: int) -> None:
        self._max_count = max_count
        self._entries: dict[Connection, tuple[asyncio.Task[None], int | None]] = {}
        self._connections_by_peer: dict[int, Connection] = {}

    def __len__(self) -> int:
        return len(self._entries)

    def get_connection(self, peer: int) -> Connection | None:
        return self._connections_by_peer.get(peer)

    def add(
        self, connection: Connection, task: asyncio.Task[None], peer: int | None = None
    ) -> None:
        """Close the previous connection of `peer`, or the least recently used one if full."""
        if peer is not None:
            self.close_peer(peer)
            self._connections_by_peer[peer] = connection
        if len(self._entries) >= self._max_count:
            self.close_least_recent()
        self._entries[connection] = (task, peer)

    def close_least_recent(self) -> None:
        self._close_connection(min(self._entries, key=lambda candidate: candidate.last_active_time))

    def find_min_active_time(self) -> float:
        return min((c.last_active_time for c in self._entries), default=math.inf)

    def transfer(self, connection: Connection, destination: "ConnectionPool", peer: int) -> None:
        task, _ = self._entries[connection]
        self.remove(connection)
        destination.add(connection, task, peer)

    def remove(self, connection: Connection) -> None:
        """Forget `connection`, if it is in the pool, without closing it."""
        _, peer = self._entries.pop(connection, (None, None))
        if peer is not None:
            del self._connections_by_peer[peer]

    def close_peer(self, peer: int) -> None:
        if (connection := self.get_connection(peer)) is not None:
            self._close_connection(connection)

    def close_all(self) -> None:
        for connection in list(self._entries):
            self._close_connection(connection)

    def _close_connection(self, connection: Connection) -> None:
        task, _ = self._entries[connection]
        self.remove(connection)
        task.cancel()
        connection.close()
