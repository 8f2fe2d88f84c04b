"""A worker's connections: requests use the links that it dials, and replies those it accepts.

Delivery is best effort, and FIFO on each connection, except that `bytes` overtake queued `Chunks`.
Every method must be called on the event loop's thread. No handler method is called from inside
`send_request` or `send_reply`.
"""

import asyncio
import os
import resource
import time
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from dataclasses import dataclass, field, replace
from functools import partial
from typing import Protocol

from gradmesh.arrays import Buffer
from gradmesh.chunks import Chunks
from gradmesh.errors import GradmeshError, InputError
from gradmesh.transport.certificates import Credentials, Identity, create_ssl_context, get_identity
from gradmesh.transport.connection import DEFAULT_USER_TIMEOUT_SECONDS, Connection
from gradmesh.transport.control import MAX_CONTROL_FRAME_BYTES
from gradmesh.transport.errors import (
    LinkError,
    ProxyError,
    RefusedError,
    UnexpectedPeerError,
    describe_failure,
)
from gradmesh.transport.framing import FrameTooLargeError
from gradmesh.transport.handshake import Address, Handshake, Hello, connect_socket
from gradmesh.transport.pool import ConnectionPool
from gradmesh.transport.tls import TlsContext

_MAX_DESCRIPTOR_LIMIT = 65_536
# At the descriptor limit, only this many unauthenticated connections displace authenticated ones.
_RESERVED_TRANSIENT_COUNT = 16
# A connection that the protocol uses carries a probe several times in a liveness timeout.
_IN_USE_SECONDS = 2.0


class Handler(Protocol):
    def get_address(self, peer: int) -> Address | None:
        """Return where `peer` listens, or None if it must not be dialed."""

    def handle_request(self, peer: int, payload: Buffer) -> None: ...

    def handle_reply(self, peer: int, payload: Buffer) -> None: ...

    def handle_partial_message(self, peer: int, is_dialed: bool, byte_count: int) -> None:
        """More bytes of a request have arrived, or of a reply if `is_dialed`."""

    def handle_link_failure(self, peer: int, reason: str) -> None:
        """A dial failed, a dialed connection broke, or a connection from `peer` was refused."""

    def handle_unexpected_worker(self, index: int, address: Address) -> None:
        """Worker `index` has answered at the address of another. A link failure follows."""

    def handle_disconnection(self, peer: int) -> None:
        """A connection from `peer` broke, and no newer one has replaced it."""

    def handle_connection_limit(self, total_count: int) -> None:
        """A connection in use was closed, to stay within `Limits.total_count`."""

    def is_authorized(self, peer: int) -> bool:
        """Asked at each handshake. After a revocation, call `Endpoint.disconnect`."""

    def handle_control(
        self, identity: Identity, payload: bytes
    ) -> bytes | asyncio.Future[bytes]: ...


def raise_descriptor_limit() -> None:
    """Raise the soft limit: a worker of a neutral zone has a connection from every member."""
    soft_limit, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    soft_limit = max(soft_limit, min(hard_limit, _MAX_DESCRIPTOR_LIMIT))
    resource.setrlimit(resource.RLIMIT_NOFILE, (soft_limit, hard_limit))


def _count_connection_descriptors() -> int:
    """The other descriptors are for files."""
    limit = _get_descriptor_limit()
    return max(limit // 2, limit - max(64, limit // 16))


def _get_descriptor_limit() -> int:
    return resource.getrlimit(resource.RLIMIT_NOFILE)[0]


@dataclass(frozen=True)
class Limits:
    """`total_count` limits the sum of the three kinds of connection."""

    total_count: int = field(default_factory=_count_connection_descriptors)
    outbound_count: int = field(default_factory=lambda: min(_get_descriptor_limit() // 4, 256))
    inbound_count: int = field(default_factory=_count_connection_descriptors)
    # Accepted connections that are in their handshake or carry control queries.
    transient_count: int = field(default_factory=lambda: min(_get_descriptor_limit() // 4, 1024))
    # The kernel completes a TCP connection, but a handshake needs CPU time at both processes.
    connect_seconds: float = 10.0
    handshake_seconds: float = 60.0
    # A schedule returns to a peer after 180 rounds, and a handshake costs as much as three rounds.
    # A listener of release 0.1.0 closes an idle connection after 120 s, so this must stay below.
    idle_seconds: float = 100.0
    redial_seconds: float = 0.1
    redial_after_refusal_seconds: float = 2.0
    user_timeout_seconds: float = DEFAULT_USER_TIMEOUT_SECONDS

    def extend_timeouts(self, liveness_timeout_seconds: float) -> "Limits":
        """Return limits that fail no link to a peer which the protocol still counts as live."""
        return replace(
            self,
            connect_seconds=max(self.connect_seconds, liveness_timeout_seconds),
            handshake_seconds=max(self.handshake_seconds, liveness_timeout_seconds),
            user_timeout_seconds=max(self.user_timeout_seconds, liveness_timeout_seconds),
        )


class Endpoint:
    def __init__(
        self,
        index: int,
        credentials: Credentials,
        hello: Hello,
        max_frame_bytes: int,
        handler: Handler,
        limits: Limits | None = None,
    ) -> None:
        self._client_context = create_ssl_context(credentials, is_server=False)
        identity = get_identity(credentials.certificate_pem)
        if identity.index != index:
            raise InputError(
                f"Worker {index} was given the certificate of {identity}. Copy the whole kit again."
            )
        self._credentials = credentials
        self._max_frame_bytes = max_frame_bytes
        self._handler = handler
        self._limits = limits = limits or Limits()
        self._create_handshake = partial(
            Handshake, hello=hello, is_authorized=handler.is_authorized
        )
        self._handshake = self._create_handshake(credentials)
        self._outbound = ConnectionPool(limits.outbound_count)
        self._inbound = ConnectionPool(limits.inbound_count)
        self._transient = ConnectionPool(limits.transient_count)
        self._redial_times: dict[int, float] = {}
        self._server: asyncio.Server | None = None
        self._is_closed = False

    async def listen(self, host: str, port: int) -> int:
        """Accept connections, and return the port, which the kernel chooses if `port` is 0."""
        try:
            self._server = await asyncio.get_running_loop().create_server(
                self._accept_connection, host, port, reuse_address=True, backlog=1024
            )
        except OSError as error:
            raise GradmeshError(
                f"Cannot listen on {host}:{port}: {error.strerror}. Check that the address "
                "belongs to this machine and that no other process uses the port."
            ) from error
        return int(self._server.sockets[0].getsockname()[1])

    def duplicate_listeners(self) -> list[int]:
        """Return descriptors that keep the port open, without answers, after `close`."""
        return [os.dup(item.fileno()) for item in self._server.sockets] if self._server else []

    def replace_credentials(self, credentials: Credentials) -> None:
        """Use a renewed certificate for new connections. Open connections stay open."""
        self._client_context = create_ssl_context(credentials, is_server=False)
        self._credentials, self._handshake = credentials, self._create_handshake(credentials)

    def send_request(self, peer: int, payload: bytes | Chunks) -> None:
        """Send over the dialed connection to `peer`, and dial if there is none."""
        self._check_size(payload)
        if self._is_closed:
            return
        connection = self._outbound.get_connection(peer)
        if connection is None:
            connection = self._prepare_connection(self._client_context)
            task = asyncio.create_task(self._run_outbound(peer, connection))
            self._reserve_descriptor()
            self._outbound.add(connection, task, peer)
        connection.send_frame(payload)

    def send_reply(self, peer: int, payload: bytes | Chunks) -> None:
        """Send over the newest connection from `peer`, and drop `payload` if there is none."""
        self._check_size(payload)
        if (connection := self._inbound.get_connection(peer)) is not None:
            connection.send_frame(payload)

    def has_bulk_frame(self, peer: int, *, is_request: bool) -> bool:
        """Return whether an ordinary request or reply to `peer` would overtake an earlier one."""
        connection = (self._outbound if is_request else self._inbound).get_connection(peer)
        return connection is not None and connection.has_bulk_frame

    def disconnect(self, peer: int) -> None:
        """Close the data connections to and from `peer`, without reporting a link failure."""
        self._outbound.close_peer(peer)
        self._inbound.close_peer(peer)

    def close(self) -> None:
        """Stop listening and close every connection. The handler is not called afterwards."""
        self._is_closed = True
        if self._server is not None:
            self._server.close()
        for pool in (self._outbound, self._inbound, self._transient):
            pool.close_all()

    def create_connection(self, context: TlsContext, max_frame_bytes: int) -> Connection:
        """Override this to use a subclass of `Connection`."""
        return Connection(context, max_frame_bytes)

    def _prepare_connection(self, context: TlsContext) -> Connection:
        connection = self.create_connection(context, self._max_frame_bytes)
        connection.user_timeout_seconds = self._limits.user_timeout_seconds
        return connection

    def _reserve_descriptor(self) -> None:
        """Close a connection if a further one would exceed `Limits.total_count`."""
        pools, total_count = (self._inbound, self._outbound), self._limits.total_count
        if sum(map(len, pools)) + len(self._transient) < total_count:
            return
        if len(self._transient) >= min(_RESERVED_TRANSIENT_COUNT, total_count):
            self._transient.close_least_recent()
            return
        pool = min(pools, key=ConnectionPool.find_min_active_time)
        is_in_use = time.monotonic() < pool.find_min_active_time() + _IN_USE_SECONDS
        pool.close_least_recent()
        if is_in_use:
            asyncio.get_running_loop().call_soon(self._handler.handle_connection_limit, total_count)

    def _check_size(self, payload: bytes | Chunks) -> None:
        if len(payload) > self._max_frame_bytes:
            raise ValueError(
                f"The payload has {len(payload)} bytes; max_frame_bytes is {self._max_frame_bytes}."
            )

    async def _run_outbound(self, peer: int, connection: Connection) -> None:
        limits, address, is_established = self._limits, None, False
        try:
            await asyncio.sleep(self._redial_times.pop(peer, 0) - time.monotonic())
            if (address := self._handler.get_address(peer)) is None:
                raise LinkError(f"Worker {peer} has no address that this worker may dial.")
            await connect_socket(connection, address, limits.connect_seconds)
            async with self._limit_handshake_time():
                await self._handshake.greet_listener(connection, peer, is_control=False)
            is_established = True
            handle_reply = partial(self._handler.handle_reply, peer)
            handle_partial_reply = partial(self._handler.handle_partial_message, peer, True)
            await connection.serve(handle_reply, limits.idle_seconds, handle_partial_reply)
            return
        except LinkError as error:
            if isinstance(error, UnexpectedPeerError) and error.index is not None and address:
                self._handler.handle_unexpected_worker(error.index, address)
            is_refusal = isinstance(error, RefusedError | ProxyError)
            delay = limits.redial_after_refusal_seconds if is_refusal else limits.redial_seconds
            self._redial_times[peer] = time.monotonic() + (0 if is_established else delay)
            reason = str(error) if address is None else describe_failure(peer, address, error)
        finally:
            self._outbound.remove(connection)
            connection.close()
        self._handler.handle_link_failure(peer, reason)

    def _accept_connection(self) -> Connection:
        context = create_ssl_context(self._credentials, is_server=True)
        connection = self._prepare_connection(context)
        self._reserve_descriptor()
        self._transient.add(connection, asyncio.create_task(self._run_inbound(connection)))
        return connection

    async def _run_inbound(self, connection: Connection) -> None:
        peer = None
        try:
            async with self._limit_handshake_time():
                identity = get_identity(await connection.wait_for_certificate())
                peer = identity.index
                is_control = await self._handshake.answer_dialer(connection, identity)
            if is_control or peer is None:
                await self._serve_control(connection, identity)
            else:
                await self._serve_requests(connection, peer)
        except (RefusedError, FrameTooLargeError) as error:
            if peer is not None:
                reason = f"Refused a connection from worker {peer}: {error}"
                self._handler.handle_link_failure(peer, reason)
        except LinkError:
            # The dialer reports these. A client that fails TLS has no identity to report.
            pass
        finally:
            self._transient.remove(connection)
            self._inbound.remove(connection)
            connection.close()

    async def _serve_requests(self, connection: Connection, peer: int) -> None:
        self._transient.transfer(connection, self._inbound, peer)
        handle_request = partial(self._handler.handle_request, peer)
        handle_partial_request = partial(self._handler.handle_partial_message, peer, False)
        try:
            # The dialer must reach its idle timeout first, or it would report a link failure.
            await connection.serve(
                handle_request, 2 * self._limits.idle_seconds, handle_partial_request
            )
        except LinkError:
            self._handler.handle_disconnection(peer)
            raise

    async def _serve_control(self, connection: Connection, identity: Identity) -> None:
        def answer_query(payload: Buffer) -> None:
            # `disconnect` does not reach control connections, so revocation is checked each time.
            if not self._handshake.is_member(identity):
                connection.close()
            elif isinstance(reply := self._handler.handle_control(identity, bytes(payload)), bytes):
                connection.send_frame(reply)
            else:
                reply.add_done_callback(lambda future: connection.send_frame(future.result()))

        connection.max_frame_bytes = MAX_CONTROL_FRAME_BYTES
        await connection.serve(answer_query, self._limits.idle_seconds)

    @asynccontextmanager
    async def _limit_handshake_time(self) -> AsyncIterator[None]:
        try:
            async with asyncio.timeout(self._limits.handshake_seconds):
                yield
        except TimeoutError:
            raise LinkError(
                f"The handshake did not finish within {self._limits.handshake_seconds:g} s. "
                "Check that a gradmesh worker listens at this address and is not suspended."
            ) from None
