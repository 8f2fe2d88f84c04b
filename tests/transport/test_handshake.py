"""Each refusal names both values and a remedy, and no payload crosses a refused connection."""

import asyncio
import re
import ssl
from contextlib import closing, suppress
from dataclasses import replace
from datetime import timedelta

import msgspec
import pytest

from gradmesh.transport.certificates import (
    create_authority,
    get_identity,
    issue_certificate,
)
from gradmesh.transport.errors import LinkError, RefusedError
from gradmesh.transport.framing import encode_length
from gradmesh.transport.handshake import check_hello, negotiate_version
from tests.transport.mesh import HELLO, HOST, create_standard_context, run_with_mesh


async def send_raw_bytes(address, context, data):
    """Return once the listener has closed the connection."""
    with suppress(ssl.SSLError, ConnectionError):
        reader, writer = await asyncio.open_connection(*address, ssl=context)
        with closing(writer):
            writer.write(data)
            await reader.read()


def test_peers_use_their_highest_common_protocol_version():
    old, middle, new = (
        msgspec.structs.replace(HELLO, min_protocol_version=low, protocol_version=high)
        for low, high in ((None, 3), (3, 5), (4, 6))
    )
    assert negotiate_version(old, middle) == negotiate_version(middle, old) == 3
    assert negotiate_version(middle, new) == negotiate_version(new, middle) == 5
    with pytest.raises(LinkError, match=r"3 to 3 here and 4 to 6 at the peer\. Install"):
        check_hello(old, new)


@pytest.mark.parametrize(
    ("field", "value", "remedy"),
    [
        ("job", "job-b", "same `gradmesh provision` run"),
        ("model_layout", "layout-b", "same [model] table"),
        ("feature_schema", "schema-b", "same `gradmesh provision` run"),
    ],
)
@run_with_mesh
async def test_hello_mismatch_is_explained_on_both_sides(mesh, field, value, remedy):
    dialer = await mesh.start_worker(0, hello=msgspec.structs.replace(HELLO, **{field: value}))
    listener = await mesh.start_worker(1)
    dialer_reason = await dialer.get_failure_reason(1)
    peer, listener_reason = await listener.failures.get()
    assert peer == 0
    assert f"{value!r} here and {getattr(HELLO, field)!r} at the peer" in dialer_reason
    assert f"{getattr(HELLO, field)!r} here and {value!r} at the peer" in listener_reason
    for reason in (dialer_reason, listener_reason):
        assert field.replace("_", " ") in reason
        assert remedy in reason
    assert listener.requests.empty()


@pytest.mark.parametrize("trusts_the_job", [False, True])
@run_with_mesh
async def test_wrong_authority_is_refused_with_both_names(mesh, trusts_the_job):
    credentials = issue_certificate(create_authority(), 0)
    if trusts_the_job:
        credentials = replace(credentials, authority_pem=mesh.authority.certificate_pem)
    dialer = await mesh.start_worker(0, credentials=credentials)
    listener = await mesh.start_worker(1)
    for reason in (await dialer.get_failure_reason(1), await listener.get_failure_reason(0)):
        assert len(set(re.findall("gradmesh authority [0-9a-f]{16}", reason))) == 2
        assert "same `gradmesh provision` run" in reason
    assert listener.requests.empty()
    assert dialer.requests.empty()


@run_with_mesh
async def test_expired_certificate_is_refused_in_both_directions(mesh):
    credentials = issue_certificate(mesh.authority, 0, lifetime=timedelta(hours=-1))
    expired = await mesh.start_worker(0, credentials=credentials)
    valid = await mesh.start_worker(1)
    for reason in (await expired.get_failure_reason(1), await valid.get_failure_reason(0)):
        assert re.search("'worker 0' expired at .*local time is .*issue a new certificate", reason)
    assert valid.requests.empty()
    assert expired.requests.empty()


@run_with_mesh
async def test_wrong_worker_at_an_address_is_refused(mesh):
    dialer, listener = await mesh.start_worker(0), await mesh.start_worker(2)
    mesh.addresses[1] = mesh.addresses[2]
    assert "Expected worker 1, but worker 2 answered" in await dialer.get_failure_reason(1)
    with pytest.raises(RefusedError, match="Expected worker 1, but worker 2 answered"):
        await mesh.query_worker(1, b"stop")
    assert listener.requests.empty()


@run_with_mesh
async def test_revoked_certificate_is_refused_in_both_directions(mesh):
    credentials = issue_certificate(mesh.authority, 0)
    serial = get_identity(credentials.certificate_pem).serial
    revoked = await mesh.start_worker(0, credentials=credentials)
    member = await mesh.start_worker(1)
    await revoked.check_echo(1)
    member.revoked_indexes.add(0)
    member.endpoint.disconnect(0)
    await revoked.failures.get()
    expected = f"worker 0, serial {serial}, is revoked"
    assert expected in await revoked.get_failure_reason(1)
    assert expected in (await member.failures.get())[1]
    assert expected in await member.get_failure_reason(0)
    with pytest.raises(RefusedError, match=expected):
        await mesh.query_worker(1, b"stop", credentials=credentials)
    assert member.requests.qsize() == 1
    assert revoked.requests.empty()


@run_with_mesh
async def test_address_of_another_service_is_explained(mesh):
    async def answer_as_web_server(reader, writer):
        with closing(writer), suppress(ConnectionError):
            writer.write(b"HTTP/1.1 400 Bad Request\r\n\r\n")
            await reader.read()

    dialer = await mesh.start_worker(0)
    with closing(await asyncio.start_server(answer_as_web_server, HOST, 0)) as server:
        mesh.addresses[1] = server.sockets[0].getsockname()
        assert "Check that a gradmesh worker listens" in await dialer.get_failure_reason(1)


@run_with_mesh
async def test_only_a_worker_with_mutual_tls_delivers_requests(mesh):
    listener = await mesh.start_worker(1)
    frames = (msgspec.json.encode({"hello": HELLO}), b"request")
    stream = b"".join(encode_length(frame) + frame for frame in frames)
    anonymous = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    anonymous.check_hostname, anonymous.verify_mode = False, ssl.CERT_NONE
    operator, old_tls, worker = (
        create_standard_context(issue_certificate(mesh.authority, index)) for index in (None, 2, 3)
    )
    old_tls.minimum_version = old_tls.maximum_version = ssl.TLSVersion.TLSv1_2
    for context in (None, anonymous, operator, old_tls):
        await send_raw_bytes(mesh.addresses[1], context, stream)
    await send_raw_bytes(mesh.addresses[1], worker, stream + b"\xff" * 4)
    assert listener.requests.get_nowait() == (3, b"request")
    assert listener.requests.empty()


@pytest.mark.parametrize(
    ("data", "expected"),
    [
        (encode_length(bytes(5000)), "limit is 4096 bytes"),
        (encode_length(b"{}") + b"{}", "greeting is invalid"),
    ],
)
@run_with_mesh
async def test_invalid_greeting_is_refused(mesh, data, expected):
    listener = await mesh.start_worker(1)
    context = create_standard_context(issue_certificate(mesh.authority, 0))
    await send_raw_bytes(mesh.addresses[1], context, data)
    assert expected in (await listener.failures.get())[1]
