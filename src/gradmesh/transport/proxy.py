"""Tunnels through an HTTP CONNECT proxy, which sees only the TLS records."""

import asyncio
import os
import re
from base64 import b64encode
from contextlib import suppress
from ipaddress import ip_address, ip_network
from typing import NamedTuple, cast
from urllib.parse import unquote, urlsplit

from gradmesh.errors import InputError
from gradmesh.transport.errors import LinkError, ProxyError

# The option `--proxy` sets it, so that child processes inherit the value.
PROXY_VARIABLE = "GRADMESH_PROXY"
_MAX_RESPONSE_BYTES = 16384
_STATUS_LINE = re.compile(rb"HTTP/1\.\d (\d{3})\b")
# With these, a proxy reports that the destination has refused the connection.
_UNREACHABLE_STATUSES = (500, 502, 503)


class Proxy(NamedTuple):
    address: tuple[str, int]
    authorization_header: str


def parse_proxy(url: str, source_name: str) -> Proxy:
    """The error does not include `url`, which can have a password."""
    with suppress(ValueError):
        parts = urlsplit(url if "://" in url else f"http://{url}")
        if parts.scheme == "http" and parts.hostname and parts.path in ("", "/"):
            header = ""
            if parts.username is not None:
                token = b64encode(unquote(f"{parts.username}:{parts.password or ''}").encode())
                header = f"Proxy-Authorization: Basic {token.decode()}\r\n"
            return Proxy((parts.hostname, parts.port or 80), header)
    raise InputError(f"{source_name} must have the form http://[USER:PASSWORD@]HOST[:PORT]")


def find_proxy(host: str) -> Proxy | None:
    """Raise InputError if the proxy that applies to `host` has an invalid URL."""
    name = PROXY_VARIABLE if os.environ.get(PROXY_VARIABLE) else "https_proxy"
    url, patterns = _read_variable(name), re.findall(r"[^,\s]+", _read_variable("no_proxy"))
    if not url or any(_is_match(host, pattern) for pattern in patterns):
        return None
    return parse_proxy(url, name)


def _read_variable(name: str) -> str:
    return os.environ.get(name, os.environ.get(name.upper(), ""))


def _is_match(host: str, pattern: str) -> bool:
    """As in curl, a pattern is "*", a domain with its subdomains, or an IP network."""
    with suppress(ValueError):
        return ip_address(host) in ip_network(pattern.strip("[]"), strict=False)
    return pattern == "*" or f".{host}".lower().endswith(f".{pattern.lstrip('*.')}".lower())


class TunnelRequest(asyncio.Protocol):
    """Asks the proxy at its socket for a tunnel to `address`."""

    def __init__(self, proxy: Proxy, address: tuple[str, int]) -> None:
        host, port = address
        target = f"[{host}]:{port}" if ":" in host else f"{host.encode('idna').decode()}:{port}"
        headers = f"Host: {target}\r\n{proxy.authorization_header}"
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
                response = await asyncio.wait_for(self._reader.readuntil(b"\r\n\r\n"), timeout)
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
