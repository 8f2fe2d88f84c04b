"""Fetches the newest certified checkpoint of a running job, without any work for its learners."""

import time
from collections import Counter, defaultdict, deque
from collections.abc import Iterator, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import suppress
from itertools import takewhile

from gradmesh.client.cluster import Cluster, create_unreachable_error
from gradmesh.client.queries import fetch_stripe
from gradmesh.client.views import select_view
from gradmesh.errors import GradmeshError
from gradmesh.protocol import (
    STRIPE_BYTES,
    Checkpoint,
    CheckpointStatus,
    StripeRequest,
    WorkerStatus,
    compute_digest,
    decode_checkpoint,
)
from gradmesh.transport.errors import LinkError

_ATTEMPT_COUNT = 6
_POLL_SECONDS, _RETRY_SECONDS = 0.2, 1.0
_MAX_STALL_SECONDS = 20.0
# A tenth of a site's link. Sending at full speed slowed a job by 13%: journal/continuous-jobs.md.
_MAX_BYTES_PER_SECOND = 12.5e6
# A request has its own connection, whose round trips would halve that rate between two sites.
_OPEN_REQUEST_COUNT = 3


def download_checkpoint(cluster: Cluster) -> tuple[Checkpoint, WorkerStatus]:
    """Also return the job's present status. A job that trains is awaited until it has one."""
    failure_counts: Counter[int] = Counter()
    for attempt in range(_ATTEMPT_COUNT):
        checkpoint, indexes, view = _wait_for_checkpoint(cluster)
        index = min(indexes, key=failure_counts.__getitem__)
        # On a narrow link, requests that share it can exceed their timeout.
        data = _download_stripes(cluster, checkpoint, index, 1 if attempt else _OPEN_REQUEST_COUNT)
        if compute_digest(data) == checkpoint.digest:
            return decode_checkpoint(data), view
        failure_counts[index] += 1
        # The worker may still be writing it.
        time.sleep(_RETRY_SECONDS)
    raise GradmeshError(
        f"no worker has sent an intact copy of the checkpoint of round {checkpoint.round}; check "
        "the links with `gradmesh check KITS`, or export from a worker's state directory"
    )


def _wait_for_checkpoint(cluster: Cluster) -> tuple[CheckpointStatus, list[int], WorkerStatus]:
    last_round, progressed_at = None, time.monotonic()
    while True:
        result = cluster.query_members()
        statuses = result.statuses
        if (view := select_view(statuses, cluster)) is None:
            raise GradmeshError(
                f"{create_unreachable_error(result)}\nIf the job has ended or is stopped, export "
                "from a worker's state directory"
            )
        holders, problem = _list_holders(cluster, statuses), "have no trained checkpoint yet"
        if cluster.membership.has_later_restore(view.model_membership_version):
            holders, problem = {}, "have not logged the latest restore"
        for checkpoint in reversed(view.checkpoints):
            if checkpoint.position and not checkpoint.is_discarded and checkpoint.digest in holders:
                return checkpoint, holders[checkpoint.digest], view
        if view.round != last_round:
            last_round, progressed_at = view.round, time.monotonic()
        is_blocked = view.term.wait_reason in ("quorum", "recovery")
        if is_blocked or time.monotonic() > progressed_at + _MAX_STALL_SECONDS:
            raise GradmeshError(
                f"the workers that answer {problem}; `gradmesh status` shows what they wait for"
            )
        time.sleep(_POLL_SECONDS)


def _list_holders(cluster: Cluster, statuses: Sequence[WorkerStatus]) -> dict[bytes, list[int]]:
    """Return the workers that list each digest, unless attackers alone could have named it."""
    holders = defaultdict(list)
    for status in statuses:
        for digest in {checkpoint.digest for checkpoint in status.checkpoints}:
            holders[digest].append(status.index)
    false_count = cluster.count_false_answers(len(statuses))
    return {digest: indexes for digest, indexes in holders.items() if len(indexes) > false_count}


def _download_stripes(
    cluster: Cluster, checkpoint: CheckpointStatus, index: int, request_count: int
) -> memoryview:
    """Keep up to `request_count` requests open. Return fewer bytes if worker `index` fails."""
    data, address = bytearray(), cluster.get_addresses()[index]
    link_timeout_seconds = cluster.job.network.link_timeout_seconds
    pause_seconds = min(STRIPE_BYTES / _MAX_BYTES_PER_SECOND, link_timeout_seconds)

    def iterate_stripes(executor: ThreadPoolExecutor) -> Iterator[bytes]:
        futures, next_request_at = deque[Future[bytes]](), 0.0
        for offset in range(0, checkpoint.size, STRIPE_BYTES):
            while futures and (len(futures) == request_count or futures[0].done()):
                yield futures.popleft().result()
            time.sleep(max(0.0, next_request_at - time.monotonic()))
            next_request_at = time.monotonic() + pause_seconds
            request = StripeRequest(checkpoint.digest, offset)
            futures.append(executor.submit(fetch_stripe, cluster.kit, index, address, request))
        yield from (future.result() for future in futures)

    with suppress(LinkError), ThreadPoolExecutor(request_count) as executor:
        for stripe in takewhile(bool, iterate_stripes(executor)):
            data += stripe
    return memoryview(data)
