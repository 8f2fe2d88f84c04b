"""The client side of a control connection: one query to one worker, and its reply."""

import asyncio
from collections.abc import Callable

from gradmesh.arrays import Buffer
from gradmesh.transport.certificates import Credentials, create_ssl_context
from gradmesh.transport.connection import Connection
from gradmesh.transport.errors import LinkError, LinkTimeoutError, describe_failure
from gradmesh.transport.handshake import Address, Handshake, Hello, connect_socket

MAX_CONTROL_FRAME_BYTES = 64 * 1024 * 1024


async def query_worker(
    address: Address,
    expected_index: int,
    credentials: Credentials,
    hello: Hello,
    payload: bytes,
    timeout: float,
    handle_connection: Callable[[], None] = lambda: None,
) -> bytes:
    """Return what the worker's `handle_control` returns for `payload`, or raise `LinkError`.

    `handle_connection` is called once the TCP connection or the proxy's tunnel is open.
    """
    context = create_ssl_context(credentials, is_server=False)
    connection = Connection(context, MAX_CONTROL_FRAME_BYTES)
    handshake = Handshake(credentials, hello, is_authorized=lambda _: True)
    replies: list[bytes] = []

    def store_reply(reply: Buffer) -> None:
        replies.append(bytes(reply))
        connection.close()

    try:
        await connect_socket(connection, address, timeout)
        handle_connection()
        async with asyncio.timeout(timeout):
            await handshake.greet_listener(connection, expected_index, is_control=True)
            connection.send_frame(payload)
            await connection.serve(store_reply, timeout)
    except LinkError as error:
        if not replies:
            raise type(error)(describe_failure(expected_index, address, error)) from None
    except TimeoutError:
        pass
    finally:
        connection.close()
    if not replies:
        reason = (
            f"No reply within {timeout:g} s. Check that a gradmesh worker listens at this address "
            "and is not suspended."
        )
        raise LinkTimeoutError(describe_failure(expected_index, address, reason))
    return replies[0]
