"""Gets amendments from a worker that answers at the address of another.

A worker that accepts no connection cannot otherwise learn that its relay has been replaced.
"""

import asyncio
from collections.abc import Callable
from contextlib import suppress

import msgspec

from gradmesh.transport.certificates import Credentials
from gradmesh.transport.control import query_worker
from gradmesh.transport.errors import LinkError
from gradmesh.transport.handshake import Address, Hello
from gradmesh.worker.query_handler import Query, decode_answer

_TIMEOUT_SECONDS = 30.0


class SuccessorClient:
    """`apply_amendments` verifies their signatures, or raises ValueError."""

    def __init__(self, hello: Hello, apply_amendments: Callable[[tuple[bytes, ...]], None]) -> None:
        self._hello = hello
        self._apply_amendments = apply_amendments
        self._tasks: dict[Address, asyncio.Task[None]] = {}

    def request_amendments(self, index: int, address: Address, credentials: Credentials) -> None:
        if address not in self._tasks or self._tasks[address].done():
            coroutine = self._fetch_amendments(index, address, credentials)
            self._tasks[address] = asyncio.create_task(coroutine)

    async def _fetch_amendments(
        self, index: int, address: Address, credentials: Credentials
    ) -> None:
        query = msgspec.msgpack.encode(Query(attachment="amendments"))
        # The failed dial has been logged, and the next one repeats this query.
        with suppress(LinkError, ValueError):
            reply = await query_worker(
                address, index, credentials, self._hello, query, _TIMEOUT_SECONDS
            )
            self._apply_amendments(decode_answer(reply).signed_amendments)
