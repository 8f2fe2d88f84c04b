"""Control queries: what the command line asks running workers."""

import asyncio
import math
from collections.abc import Callable, Coroutine, Iterable, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import dataclass, field
from itertools import islice
from typing import TypeVar

import msgspec

from gradmesh.client.relays import RelayClient
from gradmesh.client.worker_groups import WorkerGroup, group_workers
from gradmesh.protocol import StripeRequest, WorkerStatus
from gradmesh.provisioning.kit import Kit
from gradmesh.transport.control import query_worker
from gradmesh.transport.errors import LinkError, LinkTimeoutError
from gradmesh.transport.handshake import Address
from gradmesh.transport.resolver import has_pending_lookup
from gradmesh.worker.query_handler import MAX_RELAYED_COUNT, Answer, Query, decode_answer

# Each worker knows the whole cluster, so a few answers are enough.
_FIRST_BATCH_SIZE = 5
_LATER_BATCH_SIZE = 64
# In a larger cluster, more workers are asked than must answer, because some are always slow.
_MAX_UNHEDGED_WORKER_COUNT = 64
_HEDGED_BATCH_SIZE = 9
# Machines that are off occupy a connection each until the timeout.
_MAX_CONNECTION_COUNT = 256
# Up to this many handshakes take less time than the further round trips through a relay.
_MAX_DIRECT_WORKER_COUNT = 64
_TIMEOUT_SECONDS = 5.0
# After conclusive answers, a paused or cut-off worker may delay the result by this much.
_STRAGGLER_SECONDS = 0.5
# This exceeds the round trip of a geostationary link.
_MIN_IDLE_SECONDS = 0.75
_POLL_SECONDS = 0.01
# A worker reads a stripe only after the checkpoint that it is writing.
_STRIPE_TIMEOUT_SECONDS = 20.0

Result = TypeVar("Result")
Collector = Callable[[int, Callable[[], None]], Coroutine[None, None, None]]
Criterion = Callable[[Sequence[Answer]], bool]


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
    is_conclusive: Criterion = bool,
) -> QueryResult:
    """Ask a few workers, spread over all of `addresses`, and more until one answers.

    No query is cancelled until `is_conclusive` accepts the answers. If it does not, one more batch
    follows.
    """
    indexes = sorted(addresses)
    is_hedged = len(indexes) > _MAX_UNHEDGED_WORKER_COUNT
    batch_size = _HEDGED_BATCH_SIZE if is_hedged else _FIRST_BATCH_SIZE
    stride = max(1, len(indexes) // batch_size)
    remaining = (index for offset in range(stride) for index in indexes[offset::stride])
    collect_answer = _create_collector(kit, addresses, query, result := QueryResult())
    while not result.answers and (batch := list(islice(remaining, batch_size))):
        _run_coroutine(_query_batch(collect_answer, batch, result, is_conclusive))
        batch_size = _LATER_BATCH_SIZE
    if not is_conclusive(result.answers):
        batch = list(islice(remaining, batch_size))
        _run_coroutine(_query_batch(collect_answer, batch, result, lambda _: False))
    return result


def query_all_workers(
    kit: Kit, addresses: Mapping[int, Address], query: Query, view: WorkerStatus | None = None
) -> QueryResult:
    """Ask every worker in `addresses`, and wait for each answer or failure.

    With `view`, two kinds of workers get a short timeout, and the result omits those that miss it:
    the workers of a site that accepts none of these connections, and those that are unreachable.
    """
    collect_answer = _create_collector(kit, addresses, query, result := QueryResult())
    groups, timeout_seconds = group_workers(addresses, view), math.inf
    if view is not None:
        network = kit.manifest.job.apply_overrides(view.overrides).network
        timeout_seconds = max(_MIN_IDLE_SECONDS, network.liveness_timeout_seconds / 3)
    has_relays = len(addresses) > _MAX_DIRECT_WORKER_COUNT and query == Query(attachment="none")
    relay = RelayClient(kit, addresses, _TIMEOUT_SECONDS) if has_relays else None
    _run_coroutine(_query_groups(collect_answer, relay, groups, result, timeout_seconds))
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


def _create_collector(
    kit: Kit, addresses: Mapping[int, Address], query: Query, result: QueryResult
) -> Collector:
    """Return a function that adds the answer or the failure of one worker to `result`."""
    hello, payload = kit.manifest.create_hello(), msgspec.msgpack.encode(query)

    async def collect_answer(index: int, handle_connection: Callable[[], None]) -> None:
        arguments = addresses[index], index, kit.credentials, hello, payload, _TIMEOUT_SECONDS
        try:
            answer = decode_answer(await query_worker(*arguments, handle_connection))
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

    return collect_answer


async def _query_batch(
    collect_answer: Collector, indexes: Iterable[int], result: QueryResult, is_conclusive: Criterion
) -> None:
    pending = {asyncio.create_task(collect_answer(index, lambda: None)) for index in indexes}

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


async def _query_groups(
    collect_answer: Collector,
    relay: RelayClient | None,
    groups: Sequence[WorkerGroup],
    result: QueryResult,
    timeout_seconds: float,
) -> None:
    """Ask all workers, until those have answered or no group is awaited."""
    total_count = sum(len(group.indexes) for group in groups)

    async def query_group(group: WorkerGroup) -> None:
        """Each group has its own connections, so that a site that drops them delays no other."""
        share = len(group.indexes) / total_count if group.is_reachable else 1
        semaphore = asyncio.Semaphore(_FIRST_BATCH_SIZE + int(share * _MAX_CONNECTION_COUNT))

        async def query_directly(index: int) -> None:
            async with semaphore:
                group.record_progress()
                await collect_answer(index, group.record_connection)
            group.pending_indexes.remove(index)

        async def query_part(indexes: list[int]) -> None:
            if relay and len(indexes) > 1:
                async with semaphore:
                    group.record_progress()
                    answers = await relay.fetch_answers(indexes, group.record_connection)
                result.answers += answers.values()
                group.pending_indexes -= answers.keys()
            await asyncio.gather(*map(query_directly, group.pending_indexes.intersection(indexes)))

        await asyncio.gather(*map(query_part, group.split_indexes(1 + MAX_RELAYED_COUNT)))

    async def query_all_groups() -> None:
        await asyncio.gather(*map(query_group, groups))

    task, idle_count = asyncio.create_task(query_all_groups()), 0
    # A loop that was suspended sees its timers before its connections, so one check is too few.
    while idle_count < 2:
        await asyncio.wait([task], timeout=_POLL_SECONDS)
        if task.done():
            task.result()
            return
        for group in groups if has_pending_lookup() else ():
            group.record_progress()
        is_awaited = any(group.is_awaited(timeout_seconds) for group in groups)
        idle_count = 0 if is_awaited else idle_count + 1
