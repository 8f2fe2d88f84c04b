"""Resolves host names, each on a thread of its own.

A lookup cannot be cancelled. In the event loop's small thread pool, those that wait for a name
server's timeout would delay the lookups of all other hosts.
"""

import asyncio
import socket
from concurrent.futures import Future
from contextlib import suppress
from functools import partial
from ipaddress import ip_address

from gradmesh.threads import DaemonExecutor
from gradmesh.transport.errors import LinkError

_lookups: dict[str, Future[list[str]]] = {}


async def resolve_host(host: str, timeout: float) -> list[str]:
    """Return the IP addresses of `host`. Callers share a lookup that is still in progress."""
    with suppress(ValueError):
        return [str(ip_address(host))]
    lookup = _lookups.get(host)
    if lookup is None or lookup.done():
        executor = DaemonExecutor("resolver")
        lookup = _lookups[host] = executor.submit(partial(_list_ip_addresses, host))
        executor.close(timeout_seconds=0)
    try:
        return await asyncio.wait_for(asyncio.wrap_future(lookup), timeout)
    except TimeoutError:
        raise LinkError(
            f"The host name {host!r} does not resolve within {timeout:g} s. Check this machine's "
            "name servers."
        ) from None


def has_pending_lookup() -> bool:
    return not all(lookup.done() for lookup in list(_lookups.values()))


def _list_ip_addresses(host: str) -> list[str]:
    return [str(info[4][0]) for info in socket.getaddrinfo(host, None, type=socket.SOCK_STREAM)]
