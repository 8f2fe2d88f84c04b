"""Sends signed amendments to the workers. A change is pending until a quorum has logged it."""

import logging
import statistics
import time
from pathlib import Path

from gradmesh.client.amendments import list_outdated_workers
from gradmesh.client.cluster import Cluster, create_unreachable_error
from gradmesh.client.views import select_corroborated
from gradmesh.errors import GradmeshError
from gradmesh.provisioning.kit import AMENDMENTS_FILE_NAME
from gradmesh.worker.query_handler import Answer, Query

_CONFIRMATION_TIMEOUT_SECONDS = 30.0
# A job that lacks workers gets this many liveness timeouts, because the change may end its wait.
_BLOCKED_TIMEOUTS = 3
_POLL_SECONDS = 0.1

_logger = logging.getLogger(__name__)


def send_amendments(cluster: Cluster, path: Path) -> list[int]:
    """Return the workers that confirm all amendments of the kit, or raise GradmeshError."""
    query, started_at = Query(cluster.kit.signed_amendments), time.monotonic()
    blocked_seconds = _BLOCKED_TIMEOUTS * cluster.job.network.liveness_timeout_seconds
    while answers := (result := cluster.query_members(query)).answers:
        if indexes := _list_confirmations(cluster, answers):
            return indexes
        seconds = time.monotonic() - started_at
        is_blocked = all(a.status.term.wait_reason in ("quorum", "recovery") for a in answers)
        if seconds > _CONFIRMATION_TIMEOUT_SECONDS or (is_blocked and seconds > blocked_seconds):
            break
        time.sleep(_POLL_SECONDS)
    if not answers and cluster.run is not None:
        return []
    cause = str(create_unreachable_error(result))
    if answers:
        indexes = sorted(answer.status.index for answer in answers)
        cause = f"workers {indexes} have received it; `gradmesh status` shows what they wait for"
    raise GradmeshError(
        "the change is pending: it is signed and stored, but no worker has confirmed that a quorum "
        "has logged it, so the job can still finish without it; retry with "
        f"`gradmesh members deliver {path}`. A worker also reads it from {AMENDMENTS_FILE_NAME} in "
        f"its kit when it starts. Cause: {cause}"
    )


def _list_confirmations(cluster: Cluster, answers: list[Answer]) -> list[int]:
    outdated = list_outdated_workers(cluster, answers)
    statuses = [answer.status for answer in answers]
    current = [status for status in statuses if status.index not in outdated]
    if 2 * sum(bool(status.final_digest) for status in statuses) > len(statuses):
        if current:
            _check_model_has_amendments(cluster, answers)
        return sorted(status.index for status in current)
    version = cluster.membership.version
    indexes = sorted(s.index for s in current if s.model_membership_version >= version)
    witness = select_corroborated(statuses, lambda status: (status.index in indexes,), cluster)
    if witness.index not in indexes:
        return []
    if 0 < version == witness.failed_restore_version:
        raise GradmeshError(
            "nothing was restored, because the job had discarded that checkpoint; choose another "
            "one from `gradmesh checkpoints`"
        )
    return indexes


def _check_model_has_amendments(cluster: Cluster, answers: list[Answer]) -> None:
    """A change can be signed after the job's end if no worker answers. A revocation still works."""
    versions = [a.status.model_membership_version for a in answers if a.status.final_digest]
    membership = cluster.membership
    version = min(statistics.median_high(versions), membership.version)
    changed = membership.copy_version(version).members.keys() ^ membership.members.keys()
    if indexes := sorted(changed - membership.revoked_indexes):
        raise GradmeshError(
            f"the job finished before workers {indexes} were added or removed, so its final "
            "model does not have that change; provision a new job"
        )
    actions = {amendment.action for amendment in membership.amendments[version:]}
    if "restore" in actions:
        raise GradmeshError("the job finished before the restore; provision a new job")
    if "set" in actions:
        raise GradmeshError(
            "the job finished before the settings changed; to train on with them, extend it with "
            "`gradmesh set KITS training.rounds=ROUNDS`"
        )
    if changed:
        _logger.warning(
            "the job finished before workers %s were revoked, so its final model includes "
            "any gradients that they contributed; provision a new job to exclude those",
            sorted(changed),
        )
