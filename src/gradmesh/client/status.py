"""`gradmesh status`: each worker's round and state.

Every source gives rounds that were durable, but a source can lag or be lost. So a worker's round
is the highest of all sources, one of which is the previous report.
"""

import fcntl
import logging
import os
import statistics
import time
from collections import defaultdict
from collections.abc import Callable, Sequence
from contextlib import suppress
from pathlib import Path
from typing import Literal

import msgspec
from msgspec import Struct

from gradmesh.audit.weights import get_weight_summary
from gradmesh.client.amendments import list_outdated_workers
from gradmesh.client.cluster import Cluster, create_unreachable_error, open_cluster
from gradmesh.client.process_table import compute_local_timeout
from gradmesh.client.rejected_files import WorkerRejections, collect_rejected_files
from gradmesh.client.run_directory import RunDirectory
from gradmesh.client.states import read_newest_state, read_progress
from gradmesh.protocol import (
    MemberStatus,
    TermStatus,
    Verdict,
    WeightSummary,
    WorkerStateName,
    WorkerStatus,
    count_attackers,
    summarize_version,
)
from gradmesh.provisioning.tree_layout import compute_quorum_size
from gradmesh.storage.files import write_atomically

_REPORTED_ROUNDS_FILE_NAME = "reported-rounds.json"

_logger = logging.getLogger(__name__)


class WorkerSummary(Struct, kw_only=True):
    """One member.

    Attributes:
        pid: None unless the worker is running as part of a local run.
        applied_weight: As in `MemberStatus`. None before the first round.
    """

    index: int
    round: int
    state: WorkerStateName
    pid: int | None = None
    site: str
    loss: float | None = None
    effective_weight: float = 1.0
    applied_weight: float | None = None


class JobStatus(Struct, frozen=True, kw_only=True):
    """`audit` and `term` are None if no worker answered.

    `outdated_workers` have answered, and lack an amendment of the kit. `repeat_position` is the
    position in the schedule while the job repeats rounds, and None otherwise. `has_lost_defense`
    is set while removals have left too few members for the defense.
    """

    job_id: str
    total_rounds: int
    audit: Verdict | None
    term: TermStatus | None = None
    quorum_size: int
    workers: list[WorkerSummary]
    outdated_workers: list[int] = []
    repeat_position: int | None = None
    has_lost_defense: bool = False
    rejected_files: tuple[WorkerRejections, ...] = ()


class _ReportedRounds(Struct, kw_only=True):
    format_version: Literal[1] = 1
    job_id: str
    rounds: dict[int, int]


def get_job_status(path: Path) -> JobStatus:
    """Report on a run, or on the job of a kit, which needs a reachable worker."""
    cluster = open_cluster(path)
    result = cluster.query_members()
    if not result.answers and cluster.run is None:
        raise create_unreachable_error(result)
    statuses = [answer.status for answer in result.answers]
    view = select_view(statuses, cluster)
    workers = _summarize_view(cluster, view)
    _merge_rounds(workers, statuses)
    _merge_recovering_states(workers, statuses)
    _merge_restrictions(workers, statuses)
    if cluster.run is not None:
        _add_local_processes(workers, cluster, cluster.run, has_view=view is not None)
    manifest = cluster.kit.manifest
    weights = get_weight_summary(view) if view else read_weight_summary(cluster)
    for index, worker in workers.items():
        worker.applied_weight = weights.applied_weights.get(index)
        worker.effective_weight = weights.clipped_workers.get(index, 1.0)
    _merge_reported_rounds(workers, cluster.kit_directory, manifest.job_id)
    return JobStatus(
        job_id=manifest.job_id,
        total_rounds=manifest.job.training.rounds,
        audit=view.audit.verdict if view else None,
        term=view.term if view else None,
        quorum_size=compute_quorum_size(len(workers)),
        workers=list(workers.values()),
        outdated_workers=list_outdated_workers(cluster, result.answers),
        repeat_position=get_repeat_position(view) if view else None,
        has_lost_defense=cluster.has_lost_defense(len(workers)),
        rejected_files=collect_rejected_files(cluster, view, statuses),
    )


def get_repeat_position(view: WorkerStatus) -> int | None:
    return view.clock if view.state == "training" and view.clock < (view.round or 0) else None


def select_view(statuses: Sequence[WorkerStatus], cluster: Cluster) -> WorkerStatus | None:
    """Return a status from the side of a partition that advances, or else from the larger side."""
    return select_corroborated(statuses, _rank_view, cluster) if statuses else None


def select_corroborated(
    statuses: Sequence[WorkerStatus],
    rank: Callable[[WorkerStatus], tuple[int, ...]],
    cluster: Cluster,
) -> WorkerStatus:
    """Return the status with the highest `rank` that attackers alone cannot have reported."""
    skipped_count = min(count_attackers(len(cluster.membership.members)), (len(statuses) - 1) // 2)
    return sorted(statuses, key=rank, reverse=True)[skipped_count]


def _rank_view(status: WorkerStatus) -> tuple[int, ...]:
    live_count = sum(member.state != "unreachable" for member in status.members)
    # A worker that has just started has not noticed yet that it lacks a quorum.
    has_quorum = status.term.wait_reason != "quorum" and status.round is not None
    number = status.audit.snapshot_index if has_quorum else 0
    # A worker of releases up to 0.3.0 did not list itself as missing.
    return status.membership_version, number, len(status.missing_workers), live_count


def read_weight_summary(cluster: Cluster) -> WeightSummary:
    assert cluster.run is not None
    state = read_newest_state(cluster.run, cluster.membership.members)
    if state is None or not state.version.id.number:
        return WeightSummary({})
    return summarize_version(state.version, cluster.membership.members)


def _summarize_view(cluster: Cluster, view: WorkerStatus | None) -> dict[int, WorkerSummary]:
    workers = {
        index: WorkerSummary(index=index, round=0, state="unreachable", site=member.site)
        for index, member in sorted(cluster.membership.members.items())
    }
    if view is None:
        return workers
    reported = {
        m.index: WorkerSummary(
            index=m.index, round=0, state=m.state, site=m.site, loss=m.loss or None
        )
        for m in view.members
    }
    if view.membership_version > cluster.membership.version:
        return reported
    return {index: reported.get(index, worker) for index, worker in workers.items()}


def _merge_rounds(workers: dict[int, WorkerSummary], statuses: Sequence[WorkerStatus]) -> None:
    for member in (member for status in statuses for member in status.members):
        if worker := workers.get(member.index):
            worker.round = max(worker.round, member.round)


def _merge_recovering_states(
    workers: dict[int, WorkerSummary], statuses: Sequence[WorkerStatus]
) -> None:
    """Versions list a restarted worker before it has caught up, which only that worker knows."""
    for status in statuses:
        worker = workers.get(status.index)
        if worker and (worker.state, status.state) == ("training", "recovering"):
            worker.state = "recovering"


def _merge_restrictions(
    workers: dict[int, WorkerSummary], statuses: Sequence[WorkerStatus]
) -> None:
    """Take the typical answer, because the worker that gave the view may be the liar."""
    answers: dict[int, list[MemberStatus]] = defaultdict(list)
    for member in (member for status in statuses for member in status.members):
        answers[member.index].append(member)
    for index in workers.keys() & answers.keys():
        worker, members = workers[index], answers[index]
        worker.effective_weight = statistics.median(m.effective_weight for m in members)


def _add_local_processes(
    workers: dict[int, WorkerSummary], cluster: Cluster, run: RunDirectory, *, has_view: bool
) -> None:
    liveness_seconds = compute_local_timeout(cluster.kit.manifest.job.network, len(workers))
    for index, worker in workers.items():
        worker.pid = run.process_table.find_pid(index)
        row = run.process_table.rows[index].copy()
        worker.round = max(worker.round, int(row["round"]))
        if worker.pid is None or not row["is_active"]:
            progress = read_progress(run.get_state_directory(index))
            worker.round, worker.loss = max(worker.round, progress.round), progress.loss or None
            idle_state: WorkerStateName = "stopped" if worker.pid is None else "recovering"
            worker.state = "finished" if progress.is_finished else idle_state
        elif row["is_finished"]:
            worker.state = "finished"
        elif time.monotonic() - row["updated_at"] > liveness_seconds:
            worker.state = "unreachable"
        elif not has_view or worker.state == "recovering":
            worker.state = "training"


def _merge_reported_rounds(workers: dict[int, WorkerSummary], directory: Path, job_id: str) -> None:
    """A read-only kit or a full disk must not prevent the report, and keeps its earlier record."""
    path, fallback_path = directory / _REPORTED_ROUNDS_FILE_NAME, _get_fallback_path(job_id)
    if fallback_path and os.path.exists(fallback_path):
        _apply_reported_rounds(workers, fallback_path, job_id)
    try:
        _update_reported_rounds(workers, path, job_id)
    except OSError as error:
        _apply_reported_rounds(workers, path, job_id)
        _logger.warning("cannot write %s, so a later report may show lower rounds: %s", path, error)
        if fallback_path:
            with suppress(OSError):
                fallback_path.parent.mkdir(parents=True, exist_ok=True)
                _update_reported_rounds(workers, fallback_path, job_id)


def _get_fallback_path(job_id: str) -> Path | None:
    """Return the user's own record of the job, or None without a home directory."""
    directory = Path(os.environ.get("XDG_STATE_HOME") or os.path.expanduser("~/.local/state"))
    path = directory / "gradmesh" / f"{job_id}-{_REPORTED_ROUNDS_FILE_NAME}"
    return path if path.is_absolute() else None


def _update_reported_rounds(workers: dict[int, WorkerSummary], path: Path, job_id: str) -> None:
    with path.with_suffix(".lock").open("ab") as lock_file:
        fcntl.flock(lock_file, fcntl.LOCK_EX)
        previous = _apply_reported_rounds(workers, path, job_id)
        rounds = previous | {index: worker.round for index, worker in workers.items()}
        if rounds != previous:
            write_atomically(
                path, msgspec.json.encode(_ReportedRounds(job_id=job_id, rounds=rounds))
            )


def _apply_reported_rounds(
    workers: dict[int, WorkerSummary], path: Path, job_id: str
) -> dict[int, int]:
    """Raise the rounds of `workers` to those in `path`, and return the latter."""
    try:
        reported = msgspec.json.decode(path.read_bytes(), type=_ReportedRounds)
    except FileNotFoundError:
        return {}
    except (OSError, ValueError) as error:
        _logger.warning("cannot read %s, so rounds may be below an earlier report: %s", path, error)
        return {}
    previous = reported.rounds if reported.job_id == job_id else {}
    for index, worker in workers.items():
        worker.round = max(worker.round, previous.get(index, 0))
    return previous
