"""All connections share the descriptors, so a neutral zone can use nearly all for its children."""

import asyncio

from gradmesh.transport import endpoint
from tests.transport.mesh import run_with_mesh, wait_until


@run_with_mesh
async def test_inbound_connections_may_use_all_descriptors_but_those_for_files(mesh, monkeypatch):
    monkeypatch.setattr(endpoint, "_get_descriptor_limit", lambda: 1024)
    assert endpoint.Limits().inbound_count > 900
    monkeypatch.setattr(endpoint, "_get_descriptor_limit", lambda: 128)
    listener = await mesh.start_worker(0)
    dialers = [await mesh.start_worker(index, is_listening=False) for index in range(1, 66)]
    for dialer in 2 * dialers[:64]:
        await dialer.check_echo(0)
        assert dialer.address_lookups == [0]
    assert listener.exceeded_limit is None
    await dialers[64].check_echo(0)
    assert (await dialers[0].failures.get())[0] == 0
    await wait_until(lambda: listener.exceeded_limit == 64)


@run_with_mesh
async def test_silent_clients_cannot_take_the_descriptors_of_data_connections(mesh):
    dialer = await mesh.start_worker(0)
    await mesh.start_worker(1, limits=endpoint.Limits(total_count=20))
    await dialer.check_echo(1)
    clients = [await asyncio.open_connection(*mesh.addresses[1]) for _ in range(30)]
    for reader, _ in clients[:11]:
        assert await reader.read() == b""
    await dialer.check_echo(1)
    assert dialer.address_lookups == [1]
    for _, writer in clients:
        writer.close()
