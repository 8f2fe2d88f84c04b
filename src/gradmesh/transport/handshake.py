"""Authentication and compatibility checks at the start of a connection.

After TLS the dialer sends a greeting and the listener answers with its own, also when it refuses,
so that both sides can report both values. No payload is sent or delivered before that.
"""

import asyncio
import socket
from collections.abc import Callable
from contextlib import suppress

import msgspec

from gradmesh.decoding import create_checked_decoder
from gradmesh.errors import InputError
from gradmesh.proxies import find_proxy
from gradmesh.transport.certificates import (
    SAME_JOB_REMEDY,
    Credentials,
    Identity,
    find_certificate_problem,
    get_identity,
)
from gradmesh.transport.connection import Connection
from gradmesh.transport.errors import (
    LinkError,
    LinkTimeoutError,
    ProxyError,
    RefusedError,
    TlsError,
    UnexpectedPeerError,
)
from gradmesh.transport.proxy import TunnelRequest
from gradmesh.transport.resolver import resolve_host

Address = tuple[str, int]


class DirectAddress(tuple[str, int]):
    """The address of a worker of a local run, to which no proxy applies."""


class Hello(msgspec.Struct, frozen=True):
    """A range of protocol versions, and three fingerprints that must equal the peer's.

    A later release may add fields but must keep these, so that a refusal can show both versions.
    """

    protocol_version: int
    job: str
    model_layout: str
    feature_schema: str
    min_protocol_version: int | None = None

    @property
    def protocol_versions(self) -> range:
        return range(self.min_protocol_version or self.protocol_version, self.protocol_version + 1)


_VERSION_REMEDY = "Install compatible gradmesh releases on both machines."
_REMEDIES = {
    "job": SAME_JOB_REMEDY,
    "model_layout": "Use the same [model] table, model code, seed and scheduler on both machines.",
    "feature_schema": SAME_JOB_REMEDY,
}


class _Greeting(msgspec.Struct, frozen=True):
    hello: Hello
    is_control: bool = False
    is_peer_authorized: bool = True


_decode_greeting = create_checked_decoder(msgspec.json.Decoder(_Greeting))


def negotiate_version(local: Hello, remote: Hello) -> int:
    """Return the highest protocol version that both sides support, or raise RefusedError."""
    version = min(local.protocol_version, remote.protocol_version)
    if version not in local.protocol_versions or version not in remote.protocol_versions:
        local_range, remote_range = (
            f"{hello.protocol_versions.start} to {hello.protocol_version}"
            for hello in (local, remote)
        )
        raise RefusedError(
            f"The protocol version differs: {local_range} here and {remote_range} at the peer. "
            f"{_VERSION_REMEDY}"
        )
    return version


def check_hello(local: Hello, remote: Hello, *, is_control: bool = False) -> None:
    """A control connection carries no model, and the operator may not know an external one."""
    negotiate_version(local, remote)
    for field, remedy in _REMEDIES.items():
        local_value, remote_value = getattr(local, field), getattr(remote, field)
        if local_value != remote_value and not (is_control and field == "model_layout"):
            raise RefusedError(
                f"The {field.replace('_', ' ')} differs: {local_value!r} here and "
                f"{remote_value!r} at the peer. {remedy}"
            )


async def connect_socket(connection: Connection, address: Address, timeout: float) -> None:
    """Connect directly, or through the proxy that the environment names for this host."""
    try:
        proxy = None if isinstance(address, DirectAddress) else find_proxy(address[0])
        request = proxy and TunnelRequest(proxy, address)
    except (InputError, UnicodeError) as error:
        raise ProxyError(f"Cannot use the proxy: {error}.") from None
    if not (proxy and request):
        return await _connect_host(connection, address, timeout)
    error_type: type[LinkError] | None = ProxyError
    try:
        await _connect_host(request, proxy.address, timeout)
        error_type = None
        await request.transfer_socket(connection, timeout)
    except LinkError as error:
        raise (error_type or type(error))(
            f"The proxy {proxy.address[0]}:{proxy.address[1]} failed. {error} To dial "
            f"{address[0]} directly, add it to no_proxy."
        ) from None


async def _connect_host(protocol: asyncio.Protocol, address: Address, timeout: float) -> None:
    """The lookup has `timeout` seconds, and the host's IP addresses share another `timeout`."""
    host, port = address

    async def connect_ip_address(ip_address: str) -> None:
        async with asyncio.timeout(timeout / len(ip_addresses)):
            await asyncio.get_running_loop().create_connection(lambda: protocol, ip_address, port)

    try:
        ip_addresses = await resolve_host(host, timeout)
        for ip_address in ip_addresses[:-1]:
            with suppress(OSError):
                return await connect_ip_address(ip_address)
        return await connect_ip_address(ip_addresses[-1])
    except (socket.gaierror, UnicodeError):
        raise LinkError(
            f"The host name {host!r} does not resolve. Correct it in the job file, or add "
            "it to this machine's DNS or /etc/hosts."
        ) from None
    except TimeoutError:
        raise LinkTimeoutError(
            f"No answer within {timeout:g} s: the port is blocked, or the machine is off. Open TCP "
            f"port {address[1]} to this machine in the firewalls of both sites."
        ) from None
    except ConnectionRefusedError:
        raise LinkError(
            "The machine refused the connection, so nothing listens on that port. Check the "
            "address, and that the worker is running."
        ) from None
    except OSError as error:
        raise LinkError(
            f"Cannot connect: {error}. Check the address, the route to it, and that no firewall "
            "rejects the port."
        ) from None


class Handshake:
    """The local side of every handshake. `is_authorized` receives the peer's worker index."""

    def __init__(
        self, credentials: Credentials, hello: Hello, is_authorized: Callable[[int], bool]
    ) -> None:
        self._credentials = credentials
        self._hello = hello
        self._is_authorized = is_authorized

    async def greet_listener(
        self, connection: Connection, expected_index: int, *, is_control: bool
    ) -> None:
        """Run the dialer's side on a connected socket."""
        try:
            identity = get_identity(await connection.wait_for_certificate())
            if identity.index != expected_index:
                raise UnexpectedPeerError(
                    f"Expected worker {expected_index}, but {identity} answered. Correct the "
                    "addresses in the job file, or start each kit at its own address.",
                    identity.index,
                )
            if not self.is_member(identity):
                raise _create_revocation_error(identity, "this worker")
            connection.send_handshake_frame(msgspec.json.encode(_Greeting(self._hello, is_control)))
            greeting = await _receive_greeting(connection)
        except LinkError as error:
            if isinstance(error.__cause__, TlsError):
                raise self._explain_tls_error(error.__cause__) from None
            raise
        check_hello(self._hello, greeting.hello, is_control=is_control)
        if not greeting.is_peer_authorized:
            local_identity = get_identity(self._credentials.certificate_pem)
            raise _create_revocation_error(local_identity, str(identity))

    async def answer_dialer(self, connection: Connection, identity: Identity) -> bool:
        """Run the listener's side after TLS. Return whether it is a control connection."""
        greeting = await _receive_greeting(connection)
        is_permitted = self.is_member(identity) and (
            greeting.is_control or identity.index is not None
        )
        answer = _Greeting(self._hello, is_peer_authorized=is_permitted)
        connection.send_handshake_frame(msgspec.json.encode(answer))
        check_hello(self._hello, greeting.hello, is_control=greeting.is_control)
        if not is_permitted:
            raise _create_revocation_error(identity, "this worker")
        return greeting.is_control

    def is_member(self, identity: Identity) -> bool:
        return identity.index is None or self._is_authorized(identity.index)

    def _explain_tls_error(self, error: TlsError) -> LinkError:
        certificate_pem = error.certificate_pem or self._credentials.certificate_pem
        try:
            problem = find_certificate_problem(certificate_pem, self._credentials.authority_pem)
        except ValueError:
            problem = None
        return RefusedError(
            problem
            or f"The TLS handshake failed: {error}. Check that a gradmesh worker listens at this "
            "address, and that the clocks of both machines are correct."
        )


async def _receive_greeting(connection: Connection) -> _Greeting:
    try:
        return _decode_greeting(await connection.receive_handshake_frame())
    except msgspec.DecodeError as error:
        raise RefusedError(f"The peer's greeting is invalid: {error}. {_VERSION_REMEDY}") from None


def _create_revocation_error(identity: Identity, refusing_worker: str) -> RefusedError:
    return RefusedError(
        f"The certificate of {identity}, serial {identity.serial}, is revoked or not a member "
        f"according to {refusing_worker}. Ask the job's operator for a new kit."
    )
