"""Asks other workers on behalf of a command, whose own handshakes with 900 would take seconds.

Each answer is signed with the command's nonce, so a relay can omit one but not alter or replay it.
"""

import asyncio
from contextlib import suppress

import msgspec

from gradmesh.protocol import Envelope
from gradmesh.transport.control import query_worker
from gradmesh.transport.errors import LinkError
from gradmesh.worker.endpoint_driver import EndpointDriver
from gradmesh.worker.signer import decode_envelopes

# The command asks the workers that miss this timeout itself.
_TIMEOUT_SECONDS = 2.0


class QueryRelay:
    """Relays one query at a time, so that no member can multiply another's handshakes."""

    def __init__(self, driver: EndpointDriver) -> None:
        self._driver = driver
        self._task: asyncio.Task[None] | None = None

    def collect_answers(
        self, own_answer: Envelope, indexes: tuple[int, ...], payload: bytes
    ) -> bytes | asyncio.Future[bytes]:
        """Return the encoded list of `own_answer` and the replies of `indexes` to `payload`."""
        envelopes = [own_answer]
        if not indexes or (self._task and not self._task.done()):
            return msgspec.msgpack.encode(envelopes)
        driver, components = self._driver, self._driver.components
        credentials = driver.certificate_watcher.credentials
        arguments = credentials, components.kit.manifest.create_hello(), payload, _TIMEOUT_SECONDS
        # Unlike the task, it is not cancelled when the worker exits.
        future: asyncio.Future[bytes] = asyncio.get_running_loop().create_future()

        async def collect_answer(index: int) -> None:
            if index in components.membership.members and (address := driver.get_address(index)):
                with suppress(LinkError, ValueError, TimeoutError):
                    async with asyncio.timeout(_TIMEOUT_SECONDS):
                        reply = await query_worker(address, index, *arguments)
                    envelopes.extend(decode_envelopes(reply)[:1])

        async def send_answers() -> None:
            await asyncio.gather(*map(collect_answer, indexes))
            future.set_result(msgspec.msgpack.encode(envelopes))

        self._task = asyncio.create_task(send_answers())
        return future
