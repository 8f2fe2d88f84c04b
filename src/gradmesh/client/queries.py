"""Control queries: what the command line asks running workers."""

import asyncio
from collections.abc import Callable, Coroutine, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import dataclass, field
from itertools import islice
from typing import TypeVar

import msgspec

from gradmesh.protocol import StripeRequest, WorkerStatus
from gradmesh.provisioning.kit import Kit
from gradmesh.transport.control import query_worker
from gradmesh.transport.errors import LinkError, LinkTimeoutError
from gradmesh.transport.handshake import Address
from gradmesh.worker.query_handler import Answer, Query, decode_answer

# Each worker knows the whole cluster, so a few answers are enough.
_FIRST_BATCH_SIZE = 5
_LATER_BATCH_SIZE = 64
# In a larger cluster, more workers are asked than must answer, because some are always slow.
_MAX_UNHEDGED_WORKER_COUNT = 64
_HEDGED_BATCH_SIZE = 9
# Machines that are off occupy a connection each until the timeout.
_MAX_CONNECTION_COUNT = 256
_TIMEOUT_SECONDS = 5.0
# After conclusive answers, a paused or cut-off worker may delay the result by this much.
_STRAGGLER_SECONDS = 0.5
# A worker reads a stripe only after the checkpoint that it is writing.
_STRIPE_TIMEOUT_SECONDS = 20.0

Result = TypeVar("Result")


@dataclass
class QueryResult:
    """`failures` has a message for each worker that could not be reached.

    Those in `timed_out_indexes` may still be running. The others are in `refused_indexes`.
    """

    answers: list[Answer] = field(default_factory=list)
    failures: list[str] = field(default_factory=list)
    timed_out_indexes: list[int] = field(default_factory=list)
    refused_indexes: list[int] = field(default_factory=list)

    @property
    def statuses(self) -> list[WorkerStatus]:
        return [answer.status for answer in self.answers]


def query_workers(
    kit: Kit,
    addresses: Mapping[int, Address],
    query: Query,
    is_conclusive: Callable[[Sequence[Answer]], bool] = bool,
) -> QueryResult:
    """Ask a few workers, spread over all of `addresses`, and more until one answers.

    No query is cancelled until `is_conclusive` accepts the answers. If it does not, one more batch
    follows.
    """
    indexes = sorted(addresses)
    is_hedged = len(indexes) > _MAX_UNHEDGED_WORKER_COUNT
    batch_size = _HEDGED_BATCH_SIZE if is_hedged else _FIRST_BATCH_SIZE
    stride = max(1, len(indexes) // batch_size)
    remaining = ((i, addresses[i]) for offset in range(stride) for i in indexes[offset::stride])
    result = QueryResult()
    while not result.answers and (batch := dict(islice(remaining, batch_size))):
        _run_coroutine(_query_batch(kit, batch, query, result, is_conclusive))
        batch_size = _LATER_BATCH_SIZE
    if not is_conclusive(result.answers):
        batch = dict(islice(remaining, batch_size))
        _run_coroutine(_query_batch(kit, batch, query, result, lambda _: False))
    return result


def query_all_workers(kit: Kit, addresses: Mapping[int, Address], query: Query) -> QueryResult:
    """Ask every worker in `addresses`, and wait for each answer or failure."""
    result = QueryResult()
    _run_coroutine(_query_batch(kit, addresses, query, result, lambda _: False))
    return result


def fetch_stripe(kit: Kit, index: int, address: Address, request: StripeRequest) -> bytes:
    """Return nothing if the worker lacks the checkpoint. Raise LinkError if it does not answer."""
    hello, payload = kit.manifest.create_hello(), msgspec.msgpack.encode(Query(stripe=request))
    return _run_coroutine(
        query_worker(address, index, kit.credentials, hello, payload, _STRIPE_TIMEOUT_SECONDS)
    )


def _run_coroutine(coroutine: Coroutine[None, None, Result]) -> Result:
    """The caller's thread may already have a running event loop, as in a notebook."""
    with ThreadPoolExecutor(1) as executor:
        return executor.submit(asyncio.run, coroutine).result()


async def _query_batch(
    kit: Kit,
    addresses: Mapping[int, Address],
    query: Query,
    result: QueryResult,
    is_conclusive: Callable[[Sequence[Answer]], bool],
) -> None:
    hello, payload = kit.manifest.create_hello(), msgspec.msgpack.encode(query)
    semaphore = asyncio.Semaphore(_MAX_CONNECTION_COUNT)

    async def collect_answer(index: int, address: Address) -> None:
        try:
            async with semaphore:
                reply = await query_worker(
                    address, index, kit.credentials, hello, payload, _TIMEOUT_SECONDS
                )
            answer = decode_answer(reply)
            if answer.status.index != index:
                raise msgspec.ValidationError(f"it has the index {answer.status.index}")
            result.answers.append(answer)
        except LinkError as error:
            result.failures.append(str(error))
            if isinstance(error, LinkTimeoutError):
                result.timed_out_indexes.append(index)
            else:
                result.refused_indexes.append(index)
        except msgspec.DecodeError as error:
            result.failures.append(f"Worker {index} sent an invalid answer: {error}.")

    pending = {asyncio.create_task(collect_answer(*item)) for item in addresses.items()}

    async def wait_for_task() -> None:
        """Raise any error that is no failure of a link, such as that of an invalid certificate."""
        done, _ = await asyncio.wait(pending, return_when=asyncio.FIRST_COMPLETED)
        pending.difference_update(done)
        await asyncio.gather(*done)

    while pending and not is_conclusive(result.answers):
        await wait_for_task()
    with suppress(TimeoutError):
        async with asyncio.timeout(_STRAGGLER_SECONDS):
            while pending and len(result.answers) < _FIRST_BATCH_SIZE:
                await wait_for_task()
