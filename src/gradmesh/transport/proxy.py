"""Tunnels through an HTTP CONNECT proxy, which sees only the TLS records."""

import asyncio
import re
from base64 import b64encode
from contextlib import suppress
from typing import cast

from gradmesh.proxies import Proxy
from gradmesh.transport.errors import LinkError, ProxyError

_MAX_RESPONSE_BYTES = 16384
_STATUS_LINE = re.compile(rb"HTTP/1\.\d (\d{3})\b")
# With these, a proxy reports that the destination has refused the connection.
_UNREACHABLE_STATUSES = (500, 502, 503)


class TunnelRequest(asyncio.Protocol):
    """Asks the proxy at its socket for a tunnel to `address`."""

    def __init__(self, proxy: Proxy, address: tuple[str, int]) -> None:
        host, port = address
        target = f"[{host}]:{port}" if ":" in host else f"{host.encode('idna').decode()}:{port}"
        headers = f"Host: {target}\r\n"
        if proxy.credentials:
            token = b64encode(b":".join(proxy.credentials)).decode()
            headers += f"Proxy-Authorization: Basic {token}\r\n"
        self._request = f"CONNECT {target} HTTP/1.1\r\n{headers}\r\n".encode()
        self._reader = asyncio.StreamReader(_MAX_RESPONSE_BYTES)
        self._transport: asyncio.Transport | None = None

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        self._transport.write(self._request)

    def data_received(self, data: bytes) -> None:
        self._reader.feed_data(data)

    def connection_lost(self, exc: Exception | None) -> None:
        self._reader.feed_eof()

    async def transfer_socket(self, protocol: asyncio.Protocol, timeout: float) -> None:
        """Give the socket to `protocol`, which must send first, or close it and raise LinkError."""
        transport = cast(asyncio.Transport, self._transport)
        try:
            await self._check_response(timeout)
            if transport.is_closing():
                raise LinkError("It closed the tunnel.")
        except BaseException:
            transport.abort()
            raise
        transport.set_protocol(protocol)
        protocol.connection_made(transport)

    async def _check_response(self, timeout: float) -> None:
        response = b""
        try:
            with suppress(asyncio.IncompleteReadError, asyncio.LimitOverrunError):
                response = await asyncio.wait_for(self._read_final_response(), timeout)
        except TimeoutError:
            raise ProxyError(f"It has not opened the tunnel within {timeout:g} s.") from None
        if not (match := _STATUS_LINE.match(response)):
            raise ProxyError("It sent no HTTP response.")
        if (status := int(match[1])) in _UNREACHABLE_STATUSES:
            raise LinkError(f"It cannot reach the worker (HTTP {status}). Check that it runs.")
        if status == 407:
            raise ProxyError("It needs a valid USER:PASSWORD in its URL (HTTP 407).")
        if status // 100 != 2:
            raise ProxyError(f"It refused the tunnel (HTTP {status}). Allow CONNECT to this port.")

    async def _read_final_response(self) -> bytes:
        """RFC 9110 allows any number of 1xx responses before it."""
        while True:
            response = await self._reader.readuntil(b"\r\n\r\n")
            if not (match := _STATUS_LINE.match(response)) or not match[1].startswith(b"1"):
                return response
