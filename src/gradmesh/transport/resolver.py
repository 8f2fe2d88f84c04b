"""Resolves host names, each on a thread of its own.

A lookup cannot be cancelled. In the event loop's small thread pool, those that wait for a name
server's timeout would delay the lookups of all other hosts.
"""

import asyncio
import socket
from concurrent.futures import Future
from functools import partial

from gradmesh.threads import DaemonExecutor

_lookups: dict[str, Future[list[str]]] = {}


async def resolve_host(host: str) -> list[str]:
    """Return the IP addresses of `host`. Callers share a lookup that is still in progress."""
    lookup = _lookups.get(host)
    if lookup is None or lookup.done():
        executor = DaemonExecutor("resolver")
        lookup = _lookups[host] = executor.submit(partial(_list_ip_addresses, host))
        executor.close(timeout_seconds=0)
    return await asyncio.wrap_future(lookup)


def _list_ip_addresses(host: str) -> list[str]:
    return [str(info[4][0]) for info in socket.getaddrinfo(host, None, type=socket.SOCK_STREAM)]
