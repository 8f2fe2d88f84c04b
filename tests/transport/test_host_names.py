"""Lookups that hang or fail, and hosts with several addresses. No name server is queried."""

import asyncio
import gc
import socket
import threading

from gradmesh.transport.endpoint import Limits
from tests.transport.mesh import HOST, run_with_mesh


def create_address_infos(*ip_addresses):
    return [(socket.AF_INET, socket.SOCK_STREAM, 0, "", (address, 0)) for address in ip_addresses]


@run_with_mesh
async def test_hung_lookups_are_shared_and_delay_no_other_host(mesh, monkeypatch):
    is_released, hung_hosts = threading.Event(), []

    def get_address_infos(host, *_, **__):
        if host != "localhost":
            hung_hosts.append(host)
            is_released.wait()
            raise socket.gaierror(socket.EAI_AGAIN, "Temporary failure in name resolution")
        return create_address_infos(HOST)

    dialer = await mesh.start_worker(0, limits=Limits(connect_seconds=1.0))
    await mesh.start_worker(1)
    mesh.addresses[1] = ("localhost", mesh.addresses[1][1])
    monkeypatch.setattr(socket, "getaddrinfo", get_address_infos)
    hosts = {peer: f"worker-{peer}.localhost" for peer in range(2, 10)}
    mesh.addresses.update({peer: (host, mesh.addresses[1][1]) for peer, host in hosts.items()})
    for _ in range(2):
        for peer in hosts:
            dialer.endpoint.send_request(peer, b"undeliverable")
        for _ in hosts:
            assert "does not resolve within 1 s" in (await dialer.failures.get())[1]
    await dialer.check_echo(1)
    assert sorted(hung_hosts) == sorted(hosts.values())
    is_released.set()
    # `run_with_mesh` asserts that the late errors do not reach the loop's exception handler.
    await asyncio.sleep(0.1)
    gc.collect()


@run_with_mesh
async def test_each_address_of_a_host_is_tried(mesh, monkeypatch):
    dialer, _ = await mesh.start_worker(0), await mesh.start_worker(1)
    infos = create_address_infos("127.0.0.2", HOST)
    monkeypatch.setattr(socket, "getaddrinfo", lambda *_, **__: infos)
    mesh.addresses[1] = ("localhost", mesh.addresses[1][1])
    dialer.endpoint.send_request(1, b"echo")
    while dialer.replies.empty():
        assert dialer.failures.empty()
        await asyncio.sleep(0.005)
