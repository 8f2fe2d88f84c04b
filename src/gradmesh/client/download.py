"""Fetches the newest certified checkpoint of a running job, without any work for its learners."""

import time
from collections import defaultdict, deque
from collections.abc import Sequence
from contextlib import suppress

from gradmesh.client.cluster import Cluster, create_unreachable_error
from gradmesh.client.queries import fetch_stripe
from gradmesh.client.status import select_view
from gradmesh.errors import GradmeshError
from gradmesh.protocol import (
    Checkpoint,
    CheckpointStatus,
    StripeRequest,
    WorkerStatus,
    compute_digest,
    count_attackers,
    decode_checkpoint,
)
from gradmesh.transport.errors import LinkError

_ATTEMPT_COUNT = 5
_POLL_SECONDS = 0.2


def download_checkpoint(cluster: Cluster) -> tuple[Checkpoint, WorkerStatus]:
    """Also return the job's present status. A job that trains is awaited until it has one."""
    for attempt in range(_ATTEMPT_COUNT):
        checkpoint, indexes, view = _wait_for_checkpoint(cluster)
        # The first attempt spreads the load. A later one also works if one worker sends wrong data.
        indexes = [indexes[attempt % len(indexes)]] if attempt else indexes
        data = _download_stripes(cluster, checkpoint, indexes)
        if compute_digest(data) == checkpoint.digest:
            return decode_checkpoint(data), view
    raise GradmeshError(
        f"no worker has sent an intact copy of the checkpoint of round {checkpoint.round}; check "
        "the links with `gradmesh check KITS`, or export from a worker's state directory"
    )


def _wait_for_checkpoint(cluster: Cluster) -> tuple[CheckpointStatus, list[int], WorkerStatus]:
    while True:
        result = cluster.query_members()
        statuses = [answer.status for answer in result.answers]
        if (view := select_view(statuses, cluster)) is None:
            raise GradmeshError(
                f"{create_unreachable_error(result)}\nIf the job has ended or is stopped, export "
                "from a worker's state directory"
            )
        holders = _list_holders(cluster, statuses)
        for checkpoint in reversed(view.checkpoints):
            if checkpoint.position and not checkpoint.is_discarded and checkpoint.digest in holders:
                return checkpoint, holders[checkpoint.digest], view
        if view.term.wait_reason not in (None, "gradients", "stragglers"):
            raise GradmeshError(
                "the job has no checkpoint of a trained model yet; `gradmesh status` shows what it "
                "waits for"
            )
        time.sleep(_POLL_SECONDS)


def _list_holders(cluster: Cluster, statuses: Sequence[WorkerStatus]) -> dict[bytes, list[int]]:
    """Return the workers that list each digest, unless attackers alone could have named it."""
    holders = defaultdict(list)
    for status in statuses:
        for digest in {checkpoint.digest for checkpoint in status.checkpoints}:
            holders[digest].append(status.index)
    liar_count = min(count_attackers(len(cluster.membership.members)), (len(statuses) - 1) // 2)
    return {digest: indexes for digest, indexes in holders.items() if len(indexes) > liar_count}


def _download_stripes(
    cluster: Cluster, checkpoint: CheckpointStatus, indexes: Sequence[int]
) -> memoryview:
    """The workers take turns until they fail. One stripe at a time leaves their links free."""
    data, addresses = bytearray(), cluster.get_addresses()
    sources = deque(index for index in indexes if index in addresses)
    while sources and len(data) < checkpoint.size:
        index, request = sources.popleft(), StripeRequest(checkpoint.digest, len(data))
        with suppress(LinkError):
            if stripe := fetch_stripe(cluster.kit, index, addresses[index], request):
                data += stripe
                sources.append(index)
    return memoryview(data)
