"""Delivery, reconnection and resource bounds of real endpoints."""

import asyncio
import os
import random
import resource
import socket

import pytest

from gradmesh.chunks import Chunks
from gradmesh.errors import GradmeshError, InputError
from gradmesh.protocol import compute_max_packet_bytes
from gradmesh.transport.certificates import issue_certificate
from gradmesh.transport.connection import Connection
from gradmesh.transport.endpoint import Endpoint, Limits
from gradmesh.transport.errors import LinkError
from tests.transport.mesh import HOST, run_with_mesh, wait_until


def count_descriptors():
    return len(os.listdir("/proc/self/fd"))


def create_observable_endpoint_type(transports, connection_type=Connection):
    """Return an `Endpoint` subclass that appends each of its transports to `transports`."""

    class ObservableConnection(connection_type):
        def connection_made(self, transport):
            transports.append(transport)
            super().connection_made(transport)

    class ObservableEndpoint(Endpoint):
        def create_connection(self, context, max_frame_bytes):
            return ObservableConnection(context, max_frame_bytes)

    return ObservableEndpoint


@run_with_mesh
async def test_frames_of_all_sizes_arrive_in_order(mesh):
    dialer = await mesh.start_worker(0, is_listening=False, max_frame_bytes=20_000_000)
    listener = await mesh.start_worker(1, max_frame_bytes=20_000_000)
    sizes = (0, 1, 16380, 16384, 262143, 262144, 262145, 20_000_000, 0, 5)
    payloads = [random.Random(size).randbytes(size) for size in sizes]
    for payload in payloads:
        dialer.endpoint.send_request(1, payload)
    for payload in payloads:
        assert await listener.requests.get() == (0, payload)
        assert await dialer.replies.get() == (1, payload)


@run_with_mesh
async def test_ordinary_frames_overtake_bulk_frames(mesh):
    dialer = await mesh.start_worker(0, max_frame_bytes=40_000_000)
    listener = await mesh.start_worker(1, max_frame_bytes=40_000_000)
    await dialer.check_echo(1)
    await listener.requests.get()
    listener.is_echoing = False
    payloads = [random.Random(size).randbytes(size) for size in (40_000_000, 300_000)]
    for payload in payloads:
        dialer.endpoint.send_request(1, Chunks([payload]))
    assert dialer.endpoint.has_bulk_frame(1, is_request=True)
    dialer.endpoint.send_request(1, b"heartbeat")
    for expected in (b"heartbeat", *payloads):
        assert bytes((await listener.requests.get())[1]) == expected
    assert not dialer.endpoint.has_bulk_frame(1, is_request=True)


@run_with_mesh
async def test_reply_never_dials(mesh):
    first, second = await mesh.start_worker(0), await mesh.start_worker(1)
    first.endpoint.send_reply(1, b"no connection")
    await first.check_echo(1)
    first.endpoint.send_reply(1, b"only a dialed connection")
    await first.check_echo(1)
    assert (first.address_lookups, second.address_lookups) == ([1], [])
    assert second.replies.empty()
    assert second.requests.qsize() == 2


@run_with_mesh
async def test_reply_uses_the_newest_connection(mesh):
    listener = await mesh.start_worker(1)
    old = await mesh.start_worker(0, is_listening=False)
    new = await mesh.start_worker(0, is_listening=False)
    await old.check_echo(1)
    await new.check_echo(1)
    listener.endpoint.send_reply(0, b"latest")
    assert await new.replies.get() == (1, b"latest")
    assert (await old.failures.get())[0] == 1
    assert old.replies.empty()


@run_with_mesh
async def test_restarted_peer_is_reachable_on_the_same_port(mesh):
    dialer, listener = await mesh.start_worker(0), await mesh.start_worker(1)
    await dialer.check_echo(1)
    listener.endpoint.close()
    assert "connection ended" in (await dialer.failures.get())[1]
    reason = await dialer.get_failure_reason(1)
    assert f"{HOST}:{mesh.addresses[1][1]}" in reason
    assert "worker is running" in reason
    await mesh.start_worker(1)
    await dialer.check_echo(1)


@run_with_mesh
async def test_requests_during_back_off_do_not_dial(mesh):
    dialer = await mesh.start_worker(0, limits=Limits(redial_seconds=1000))
    assert "no address" in await dialer.get_failure_reason(7)
    for _ in range(20):
        dialer.endpoint.send_request(7, b"retry")
        await asyncio.sleep(0.001)
    assert dialer.address_lookups == [7]


@run_with_mesh
async def test_queue_while_connecting_is_bounded(mesh):
    dialer, listener = await mesh.start_worker(0), await mesh.start_worker(1)
    listener.is_echoing = False
    for number in range(100):
        dialer.endpoint.send_request(1, bytes([number]) * 100_000)
    dialer.endpoint.send_request(1, b"last")
    for number in range(12):
        assert await listener.requests.get() == (0, bytes([number]) * 100_000)
    assert await listener.requests.get() == (0, b"last")


@run_with_mesh
async def test_whole_frames_to_a_peer_that_does_not_read_are_dropped(mesh):
    transports = []
    dialer = await mesh.start_worker(0, max_frame_bytes=1_000_000)
    listener = await mesh.start_worker(
        1, max_frame_bytes=1_000_000, endpoint_type=create_observable_endpoint_type(transports)
    )
    await dialer.check_echo(1)
    await listener.requests.get()
    listener.is_echoing = False
    transports[0].pause_reading()
    for number in range(100):
        dialer.endpoint.send_request(1, bytes([number]) * 1_000_000)
        await asyncio.sleep(0)
    dialer.endpoint.send_request(1, b"last")
    transports[0].resume_reading()
    numbers = []
    while (payload := (await listener.requests.get())[1]) != b"last":
        assert payload == payload[:1] * 1_000_000
        numbers.append(payload[0])
    assert numbers == sorted(numbers)
    assert 3 <= len(numbers) < 100


class CuttingConnection(Connection):
    def write_frame_slice(self, data):
        if bytes(data).endswith(b"cut"):
            super().write_frame_slice(data[: len(data) // 2])
            self.close()
        else:
            super().write_frame_slice(data)


@pytest.mark.parametrize("size", [100, 600_000])
@run_with_mesh
async def test_frame_cut_midway_is_not_delivered(mesh, size):
    endpoint_type = create_observable_endpoint_type([], CuttingConnection)
    dialer = await mesh.start_worker(0, max_frame_bytes=1_000_000, endpoint_type=endpoint_type)
    listener = await mesh.start_worker(1, max_frame_bytes=1_000_000)
    dialer.endpoint.send_request(1, bytes(size) + b"cut")
    await dialer.failures.get()
    await dialer.check_echo(1, b"retry")
    assert await listener.requests.get() == (0, b"retry")


@run_with_mesh
async def test_message_of_a_40_million_parameter_model_arrives_once_after_a_cut(mesh):
    parameter_count, transports = 40_000_000, []

    class InterruptedConnection(Connection):
        received_bytes = 0

        def data_received(self, data):
            self.received_bytes += len(data)
            super().data_received(data)
            if len(transports) == 1 and self.received_bytes > parameter_count:
                transports[0].abort()

    options = {"max_frame_bytes": compute_max_packet_bytes(parameter_count)}
    endpoint_type = create_observable_endpoint_type(transports, InterruptedConnection)
    dialer = await mesh.start_worker(0, **options)
    listener = await mesh.start_worker(1, endpoint_type=endpoint_type, **options)
    listener.is_echoing = False
    # One byte for each parameter of the share, and one for each of the model.
    half = random.Random(0).randbytes(parameter_count)
    dialer.endpoint.send_request(1, Chunks([half, half]))
    await dialer.failures.get()
    assert listener.requests.empty()
    dialer.endpoint.send_request(1, Chunks([half, half]))
    _, payload = await listener.requests.get()
    assert bytes(payload) == half + half
    assert listener.requests.empty()


@run_with_mesh
async def test_oversized_frame_is_refused_by_sender_and_receiver(mesh):
    dialer = await mesh.start_worker(0, max_frame_bytes=2000)
    listener = await mesh.start_worker(1, max_frame_bytes=1000)
    with pytest.raises(ValueError, match="2001 bytes; max_frame_bytes is 2000"):
        dialer.endpoint.send_request(1, bytes(2001))
    dialer.endpoint.send_request(1, bytes(1001))
    peer, reason = await listener.failures.get()
    assert peer == 0
    assert "1001 bytes, and the limit is 1000" in reason
    assert listener.requests.empty()


@run_with_mesh
async def test_both_ends_enable_detection_of_dead_peers(mesh):
    transports = []
    endpoint_type = create_observable_endpoint_type(transports)
    dialer = await mesh.start_worker(0, endpoint_type=endpoint_type)
    await mesh.start_worker(1, endpoint_type=endpoint_type)
    await dialer.check_echo(1)
    assert len(transports) == 2
    for transport in transports:
        get_option = transport.get_extra_info("socket").getsockopt
        assert get_option(socket.SOL_SOCKET, socket.SO_KEEPALIVE)
        assert get_option(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT) > 0
        assert get_option(socket.IPPROTO_TCP, socket.TCP_NODELAY)


@run_with_mesh
async def test_descriptor_count_is_flat_under_rerouting(mesh):
    dialer = await mesh.start_worker(0, limits=Limits(outbound_count=3))
    for index in range(1, 9):
        await mesh.start_worker(index)
    initial_count = count_descriptors()
    for step in range(200):
        await dialer.check_echo(1 + step % 8)
    await wait_until(lambda: count_descriptors() <= initial_count + 2 * 3)
    assert len(dialer.address_lookups) == 200
    assert dialer.failures.empty()


@run_with_mesh
async def test_thousands_of_reconnections_fit_in_256_descriptors(mesh):
    limits = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (256, limits[1]))
    try:
        dialer, *listeners = [await mesh.start_worker(index) for index in range(5)]
        initial_count = count_descriptors()
        for step in range(2000):
            await dialer.check_echo(1 + step % len(listeners))
            dialer.endpoint.disconnect(1 + step % len(listeners))
        await wait_until(lambda: count_descriptors() <= initial_count)
    finally:
        resource.setrlimit(resource.RLIMIT_NOFILE, limits)
    assert len(dialer.address_lookups) == 2000
    assert dialer.failures.empty()


@run_with_mesh
async def test_least_recently_used_connection_is_closed_first(mesh):
    dialer = await mesh.start_worker(0, limits=Limits(outbound_count=2))
    for index in (1, 2, 3):
        await mesh.start_worker(index)
    for peer in (1, 2, 1, 3, 1, 2):
        await dialer.check_echo(peer)
    assert dialer.address_lookups == [1, 2, 3, 2]


@run_with_mesh
async def test_connections_closed_while_dialing_release_their_descriptors(mesh):
    dialer, listener = await mesh.start_worker(0), await mesh.start_worker(1)
    initial_count = count_descriptors()
    for step in range(100):
        dialer.endpoint.send_request(1, b"request")
        for _ in range(step % 20):
            await asyncio.sleep(0)
        dialer.endpoint.disconnect(1)
    await wait_until(lambda: count_descriptors() <= initial_count)
    assert dialer.failures.empty()
    assert listener.failures.empty()


@run_with_mesh
async def test_inbound_connections_are_bounded(mesh):
    await mesh.start_worker(0, limits=Limits(inbound_count=2))
    dialers = [await mesh.start_worker(index, is_listening=False) for index in (1, 2, 3)]
    for dialer in dialers:
        await dialer.check_echo(0)
    assert (await dialers[0].failures.get())[0] == 0
    await dialers[0].check_echo(0)


@run_with_mesh
async def test_silent_clients_do_not_displace_data_connections(mesh):
    dialer = await mesh.start_worker(0)
    await mesh.start_worker(1, limits=Limits(inbound_count=1, transient_count=2))
    await dialer.check_echo(1)
    clients = [await asyncio.open_connection(*mesh.addresses[1]) for _ in range(6)]
    for reader, _ in clients[:4]:
        assert await reader.read() == b""
    await dialer.check_echo(1)
    assert dialer.address_lookups == [1]
    for _, writer in clients:
        writer.close()


@run_with_mesh
async def test_idle_connection_closes_without_a_failure(mesh):
    dialer = await mesh.start_worker(0, limits=Limits(idle_seconds=0.05))
    listener = await mesh.start_worker(1)
    listener.is_echoing = False
    initial_count = count_descriptors()
    for _ in range(2):
        dialer.endpoint.send_request(1, b"request")
        await listener.requests.get()
        await wait_until(lambda: count_descriptors() <= initial_count)
    assert dialer.address_lookups == [1, 1]
    assert dialer.failures.empty()


@run_with_mesh
async def test_close_flushes_written_frames_and_stops_dialing(mesh):
    dialer, listener = await mesh.start_worker(0), await mesh.start_worker(1)
    await dialer.check_echo(1)
    listener.endpoint.send_reply(0, b"final")
    listener.endpoint.close()
    listener.endpoint.send_request(0, b"after close")
    assert await dialer.replies.get() == (1, b"final")
    await dialer.failures.get()
    assert listener.address_lookups == []


@run_with_mesh
async def test_handler_exception_reaches_the_event_loop(mesh):
    dialer, listener = await mesh.start_worker(0), await mesh.start_worker(1)
    error = OSError("disk failure")

    def raise_error(peer, payload):
        raise error

    listener.handle_request = raise_error
    await dialer.get_failure_reason(1)
    assert mesh.loop_errors.pop()["exception"] is error


@run_with_mesh
async def test_control_query_does_not_displace_the_data_connection(mesh):
    credentials = issue_certificate(mesh.authority, 0)
    dialer = await mesh.start_worker(0, credentials=credentials)
    listener = await mesh.start_worker(1)
    await dialer.check_echo(1)
    assert await mesh.query_worker(1, b"audit", credentials=credentials) == b"worker 0:audit"
    assert await mesh.query_worker(1, bytes(3_000_000)) == b"operator:" + bytes(3_000_000)
    listener.endpoint.send_reply(0, b"same connection")
    assert await dialer.replies.get() == (1, b"same connection")
    assert listener.requests.qsize() == 1


@run_with_mesh
async def test_unresponsive_listener_times_out(mesh):
    dialer = await mesh.start_worker(0, limits=Limits(handshake_seconds=0.05))
    with socket.create_server((HOST, 0)) as silent_listener:
        mesh.addresses[1] = silent_listener.getsockname()
        assert "did not finish within 0.05 s" in await dialer.get_failure_reason(1)
        with pytest.raises(LinkError, match=r"Worker 1 at .* within 0\.05 s"):
            await mesh.query_worker(1, b"status", timeout=0.05)


@run_with_mesh
async def test_occupied_port_and_wrong_kit_are_explained(mesh):
    await mesh.start_worker(0)
    with pytest.raises(GradmeshError, match=f"Cannot listen on {HOST}:{mesh.addresses[0][1]}"):
        await mesh.start_worker(0)
    with pytest.raises(InputError, match="Worker 1 was given the certificate of worker 2"):
        await mesh.start_worker(1, credentials=issue_certificate(mesh.authority, 2))


@pytest.mark.parametrize(("liveness_seconds", "expected_milliseconds"), [(2, 10_000), (90, 90_000)])
def test_the_tcp_timeout_is_at_least_the_liveness_timeout(liveness_seconds, expected_milliseconds):
    @run_with_mesh
    async def check_sockets(mesh):
        transports, limits = [], Limits().extend_timeouts(liveness_seconds)
        options = {"limits": limits, "endpoint_type": create_observable_endpoint_type(transports)}
        dialer = await mesh.start_worker(0, **options)
        await mesh.start_worker(1, **options)
        await dialer.check_echo(1)
        sockets = [transport.get_extra_info("socket") for transport in transports]
        timeouts = [s.getsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT) for s in sockets]
        assert timeouts == [expected_milliseconds] * 2

    check_sockets()
