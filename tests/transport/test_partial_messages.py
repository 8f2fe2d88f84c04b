"""The handler learns of bytes that arrive before their message is complete."""

from tests.transport.mesh import run_with_mesh


@run_with_mesh
async def test_only_an_incomplete_message_is_reported_as_partial(mesh):
    dialer, listener = [await mesh.start_worker(i, max_frame_bytes=10**6) for i in range(2)]
    await dialer.check_echo(1)
    assert not dialer.partial_messages and not listener.partial_messages
    await dialer.check_echo(1, bytes(900_000))
    assert set(dialer.partial_messages) == {(1, True)}
    assert set(listener.partial_messages) == {(0, False)}
    # The read that completes the message, of up to 256 KiB, is not reported.
    assert 600_000 < listener.partial_messages.total() < 910_000
