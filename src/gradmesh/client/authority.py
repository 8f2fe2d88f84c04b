"""Signs amendments with the operator's kit, stores them, and delivers them.

An amendment is stored in the operator's kit before any worker sees it, so a version number is
never signed twice. A kit from a backup first gets the later ones from the workers, which spread
each amendment to each other.
"""

import dataclasses
import fcntl
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path
from typing import Any

from gradmesh.client.amendments import fetch_amendments
from gradmesh.client.cluster import Cluster, open_cluster
from gradmesh.client.delivery import send_amendments
from gradmesh.client.member_shards import UNKNOWN_SHARD
from gradmesh.client.states import read_newest_state
from gradmesh.data.statistics import ShardStatistics
from gradmesh.errors import GradmeshError, InputError
from gradmesh.paths import add_error_filename, path_exists
from gradmesh.protocol import Amendment, AmendmentAction, Member, compute_digest, is_job_over
from gradmesh.provisioning.kit import (
    AUTHORITY_KEY_FILE_NAME,
    Kit,
    get_worker_kit_directory,
    read_private_key,
    update_amendments,
)
from gradmesh.provisioning.manifest import AmendmentRecord, sign_document
from gradmesh.provisioning.shard_identity import compute_row_digest
from gradmesh.transport.certificates import Authority

_LOCK_FILE_NAME = "members.lock"
# Concurrent syncs share journal commits.
_WRITER_THREAD_COUNT = 16


@contextmanager
def open_authority(path: Path) -> Iterator[tuple[Cluster, Authority]]:
    key_path = open_cluster(path).kit_directory / AUTHORITY_KEY_FILE_NAME
    if not key_path.exists():
        raise InputError(
            f"{key_path} is missing; name the --output-directory of `gradmesh provision` or "
            "`gradmesh train`, with the authority's key in it"
        )
    # NFS locks only files that are open for writing, and SMB forbids reads of a locked file.
    with key_path.with_name(_LOCK_FILE_NAME).open("ab") as file:
        with add_error_filename(Path(file.name)):
            fcntl.flock(file, fcntl.LOCK_EX)
        cluster = open_cluster(path)
        if (signed_amendments := fetch_amendments(cluster)) != cluster.kit.signed_amendments:
            store_amendments(cluster, signed_amendments)
            cluster = open_cluster(path)
        yield cluster, Authority(cluster.kit.credentials.authority_pem, read_private_key(key_path))


def sign_amendment(
    kit: Kit,
    authority: Authority,
    action: AmendmentAction,
    member: Member | None = None,
    shard: ShardStatistics = UNKNOWN_SHARD,
    row_count: int | None = None,
    **fields: Any,
) -> Kit:
    """Return `kit` with one more amendment. `member` is None if the change concerns no member.

    Args:
        row_count: It sets an added worker's weight. The default is that of `shard`.
    """
    earlier = kit.signed_amendments
    digest = compute_digest(earlier[-1]) if earlier else b""
    member = member or kit.manifest.members[0]
    record = AmendmentRecord(
        amendment=Amendment(len(earlier) + 1, action, member, previous_digest=digest, **fields),
        row_count=shard.row_count if row_count is None else row_count,
        shard_row_count=shard.row_count,
        shard_fingerprint=shard.fingerprint,
        shard_location=shard.location,
        row_digest=compute_row_digest(shard) if shard.row_count else "",
        content_digest=shard.content_digest,
    )
    return dataclasses.replace(kit, signed_amendments=(*earlier, sign_document(authority, record)))


def store_amendments(cluster: Cluster, signed_amendments: tuple[bytes, ...]) -> list[str]:
    """The workers' kits get them too, because a lost machine is replaced from those.

    Return the errors of those writes, which must not delay a revocation.
    """
    kit = dataclasses.replace(cluster.kit, signed_amendments=signed_amendments)
    # This comes first, because an amendment that cannot be decoded would damage the kit.
    membership = kit.create_membership()
    update_amendments(cluster.kit_directory, signed_amendments)

    def update_worker_kit(index: int) -> str | None:
        directory = get_worker_kit_directory(cluster.kit_directory, index)
        try:
            if path_exists(directory):
                update_amendments(directory, signed_amendments)
        except (OSError, GradmeshError) as error:
            return f"{directory}: {error}"
        return None

    indexes = sorted(set(range(membership.index_count)) - membership.revoked_indexes)
    with ThreadPoolExecutor(_WRITER_THREAD_COUNT) as executor:
        return list(filter(None, executor.map(update_worker_kit, indexes)))


def deliver_amendments(path: Path, *, is_retry: bool = True) -> list[int]:
    """Return the workers that have confirmed that a quorum has logged all amendments.

    The result is empty for a stopped run, whose workers read the amendments when they start.
    Raise GradmeshError if the change is pending, or has not reached the model or a worker's kit.

    Args:
        is_retry: If False, the failure of a change before the last is only a warning.
    """
    cluster, failures = open_cluster(path), []
    if path_exists(cluster.kit_directory / AUTHORITY_KEY_FILE_NAME):
        with open_authority(path) as (cluster, _):
            failures = store_amendments(cluster, cluster.kit.signed_amendments)
    indexes = send_amendments(cluster, path, is_retry=is_retry)
    if failures:
        summary = (
            f"the change is stored, and workers {indexes} have logged it, but these copies of "
            "workers' kits lack it. Before you use one, make it writable and run "
            f"`gradmesh members deliver {path}`"
        )
        raise GradmeshError("\n".join([summary, *failures]))
    return indexes


def check_job_is_unfinished(cluster: Cluster) -> None:
    if cluster.run is None:
        statuses = cluster.query_members().statuses
        is_finished = 2 * sum(status.state == "finished" for status in statuses) > len(statuses)
        subject, remedy = "the job", "provision a new job"
    else:
        state = read_newest_state(cluster.run, cluster.membership.members)
        is_finished = bool(state and is_job_over(state.committed.ledger, cluster.membership))
        subject = str(cluster.run.path)
        remedy = "change data.shards, and train in a new output directory"
    if is_finished:
        raise InputError(
            f"{subject} has finished, so its model no longer changes; {remedy}. Or first extend "
            "it with `gradmesh set KITS training.rounds=ROUNDS`"
        )
