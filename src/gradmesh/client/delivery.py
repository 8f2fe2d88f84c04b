"""Sends signed amendments to the workers. A change is pending until a quorum has logged it."""

import logging
import time
from collections.abc import Sequence
from pathlib import Path

from gradmesh.audit.changes import FailedChange
from gradmesh.client.amendments import list_outdated_workers
from gradmesh.client.cluster import Cluster, create_unreachable_error
from gradmesh.client.views import find_failed_changes, read_stored_view, select_corroborated
from gradmesh.errors import GradmeshError
from gradmesh.protocol import RATE_KEY, WorkerStatus
from gradmesh.provisioning.kit import AMENDMENTS_FILE_NAME
from gradmesh.worker.query_handler import Answer, Query

_CONFIRMATION_TIMEOUT_SECONDS = 30.0
# A job that lacks workers gets this many liveness timeouts, because the change may end its wait.
_BLOCKED_TIMEOUTS = 3
_POLL_SECONDS = 0.1

_logger = logging.getLogger(__name__)


def send_amendments(cluster: Cluster, path: Path, *, is_retry: bool) -> list[int]:
    """Return the workers that confirm all amendments of the kit, or raise GradmeshError.

    Args:
        is_retry: Whether the failure of any amendment is an error, and not only of the last.
    """
    query, started_at = Query(cluster.kit.signed_amendments), time.monotonic()
    receivers: set[int] = set()
    blocked_seconds = _BLOCKED_TIMEOUTS * cluster.job.network.liveness_timeout_seconds
    # A waiver ends the wait only after an election, which takes longer in a large job.
    is_waiver = any(item.waived_indexes for item in cluster.membership.amendments[-1:])
    while True:
        answers = (result := cluster.query_members(query)).answers
        receivers.update(answer.status.index for answer in answers)
        if answers and (confirmation := _find_confirmation(cluster, answers)):
            _report_failures(cluster, confirmation[0], is_retry=is_retry)
            return confirmation[1]
        if cluster.run and not answers and not _has_loaded_worker(cluster):
            _report_failures(cluster, read_stored_view(cluster), is_retry=is_retry)
            return []
        seconds = time.monotonic() - started_at
        is_blocked = all(a.status.term.wait_reason in ("quorum", "recovery") for a in answers)
        if seconds > _CONFIRMATION_TIMEOUT_SECONDS or not (receivers or cluster.run):
            break
        if is_blocked and seconds > blocked_seconds and not (is_waiver and answers):
            break
        time.sleep(_POLL_SECONDS)
    cause = str(create_unreachable_error(result))
    if receivers:
        cause = (
            f"workers {sorted(receivers)} have received it; `gradmesh status` shows what they wait "
            "for"
        )
    raise GradmeshError(
        "the change is pending: it is signed and stored, but no worker has confirmed that a quorum "
        "has logged it, so the job can still finish without it; retry with "
        f"`gradmesh members deliver {path}`. A worker also reads it from {AMENDMENTS_FILE_NAME} in "
        f"its kit when it starts. Cause: {cause}"
    )


def _has_loaded_worker(cluster: Cluster) -> bool:
    """Any other worker of the run reads the stored amendments before it contacts its peers."""
    assert cluster.run is not None
    table = cluster.run.process_table
    indexes = range(cluster.membership.index_count)
    return any(table.find_pid(index) and table.rows["is_loaded"][index] for index in indexes)


def _find_confirmation(
    cluster: Cluster, answers: Sequence[Answer]
) -> tuple[WorkerStatus, list[int]] | None:
    """Return a status that has the outcome of the amendments, and the workers that confirm it."""
    outdated = list_outdated_workers(cluster, answers)
    statuses = [answer.status for answer in answers]
    current = [status for status in statuses if status.index not in outdated]
    finished = sorted(
        (status for status in statuses if status.final_digest),
        key=lambda status: status.model_membership_version,
    )
    if 2 * len(finished) > len(statuses):
        witness = finished[len(finished) // 2]
        return (witness, sorted(status.index for status in current)) if current else None
    version = cluster.membership.version
    indexes = sorted(s.index for s in current if s.model_membership_version >= version)
    witness = select_corroborated(statuses, lambda status: (status.index in indexes,), cluster)
    return (witness, indexes) if witness.index in indexes else None


def _report_failures(cluster: Cluster, view: WorkerStatus | None, *, is_retry: bool) -> None:
    """A revocation works also after the job's end, because the workers refuse the certificate."""

    def is_error(failure: FailedChange) -> bool:
        is_late = view is not None and failure.version > view.model_membership_version
        is_last = failure.version == cluster.membership.version
        member = cluster.membership.amendments[failure.version - 1].member
        is_revoked = member.index in cluster.membership.revoked_indexes
        if failure.action in ("add", "remove", "revoke") and is_revoked:
            return False
        return is_retry or is_last or is_late

    failures = find_failed_changes(cluster, view)
    for failure in failures:
        if not is_error(failure):
            _logger.warning("change %d: %s", failure.version, failure.message)
    if view and view.rate_position and not view.has_unused_rate:
        _logger.warning(
            "a repair repeats steps at their former rate, so %s applies from position %d on",
            RATE_KEY,
            view.rate_position,
        )
    if messages := [failure.message for failure in failures if is_error(failure)]:
        raise GradmeshError("\n".join(messages))
