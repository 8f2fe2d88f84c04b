"""`gradmesh status`: each worker's round and state.

Another worker's view can be outdated. So a worker's round is the one that it has published itself,
in an answer or in the files of its run.
"""

import time
from collections.abc import Sequence
from pathlib import Path

from gradmesh.client.amendments import list_outdated_workers, update_membership
from gradmesh.client.audit import judge_answers
from gradmesh.client.cluster import Cluster, create_unreachable_error, open_cluster
from gradmesh.client.job_status import JobStatus, WorkerSummary
from gradmesh.client.process_table import compute_local_timeout
from gradmesh.client.queries import query_all_workers
from gradmesh.client.rejected_files import collect_rejected_files
from gradmesh.client.reported_rounds import merge_reported_rounds
from gradmesh.client.run_directory import RunDirectory
from gradmesh.client.states import StateCache, read_progress
from gradmesh.client.views import (
    find_failed_changes,
    has_pending_extension,
    read_stored_view,
    select_view,
)
from gradmesh.client.worker_reports import collect_reports
from gradmesh.monitoring.quality import compute_row_ages, summarize_sites
from gradmesh.protocol import WorkerStateName, WorkerStatus
from gradmesh.provisioning.tree_layout import compute_quorum_size
from gradmesh.worker.query_handler import Query


def get_job_status(path: Path) -> JobStatus:
    """Report on a run, or on the job of a kit, which needs a reachable worker."""
    cluster = open_cluster(path)
    result = cluster.query_members()
    if not result.answers and cluster.run is None:
        raise create_unreachable_error(result)
    statuses = result.statuses
    view = select_view(statuses, cluster)
    if view and view.membership_version > cluster.membership.version:
        cluster = update_membership(cluster)
    workers = _summarize_view(cluster, view)
    _merge_recovering_states(workers, statuses)
    if cluster.run is not None:
        _add_local_processes(workers, cluster, cluster.run, has_view=view is not None)
    else:
        _add_published_rounds(workers, cluster, statuses, view)
    manifest = cluster.kit.manifest
    log_view = view or read_stored_view(cluster)
    overrides, expected_last_round = log_view.overrides if log_view else {}, None
    if log_view and log_view.round is not None:
        expected_last_round = log_view.round + log_view.remaining_rounds
    training = manifest.job.apply_overrides(overrides).training
    for member in log_view.members if log_view and log_view.audit.snapshot_index else ():
        if worker := workers.get(member.index):
            worker.applied_weight, worker.debt = member.applied_weight, member.debt
            worker.effective_weight = member.effective_weight
            if worker.round == 0 and member.commit_index and worker.loss is None:
                worker.round = None
    reports = collect_reports(cluster, result.answers)
    for index, age_seconds in compute_row_ages(reports, time.time()).items():
        if index in workers:
            workers[index].newest_row_age_seconds = age_seconds
    return JobStatus(
        job_id=manifest.job_id,
        total_rounds=training.last_round,
        is_continuous=training.is_continuous,
        settings=overrides,
        audit=judge_answers(cluster, result.answers).verdict if view else None,
        term=view.term if view else None,
        quorum_size=compute_quorum_size(len(workers)),
        workers=list(workers.values()),
        outdated_workers=list_outdated_workers(cluster, result.answers),
        repeat_position=get_repeat_position(view) if view and not training.is_continuous else None,
        has_lost_defense=cluster.has_lost_defense(len(workers)),
        expected_last_round=training.last_round and expected_last_round,
        has_pending_change=log_view is not None
        and (not log_view.final_digest or has_pending_extension(cluster, log_view))
        and log_view.model_membership_version < cluster.membership.version,
        altered_sums=view.audit.altered_sums if view else (),
        failed_changes=find_failed_changes(cluster, log_view),
        rejected_files=collect_rejected_files(cluster, view, statuses),
        quality=summarize_sites(reports, view.members if view else ()),
        has_validation_rows=bool(manifest.job.training.validation_fraction),
    )


def get_repeat_position(view: WorkerStatus) -> int | None:
    return view.clock if view.state == "training" and view.clock < (view.round or 0) else None


def _summarize_view(cluster: Cluster, view: WorkerStatus | None) -> dict[int, WorkerSummary]:
    workers = {
        index: WorkerSummary(index=index, round=None, state="unreachable", site=member.site)
        for index, member in sorted(cluster.membership.members.items())
    }
    if view is None:
        return workers
    reported = {
        m.index: WorkerSummary(
            index=m.index, round=None, state=m.state, site=m.site, loss=m.loss or None
        )
        for m in view.members
    }
    if view.membership_version > cluster.membership.version:
        return reported
    return {index: reported.get(index, worker) for index, worker in workers.items()}


def _add_published_rounds(
    workers: dict[int, WorkerSummary],
    cluster: Cluster,
    statuses: Sequence[WorkerStatus],
    view: WorkerStatus | None,
) -> None:
    """A worker that accepts no connection has the round before its last vote in the log."""
    addresses = cluster.get_addresses()
    skipped = {s.index for s in statuses} | {
        i for i in workers if workers[i].state == "unreachable"
    }
    others = {index: address for index, address in addresses.items() if index not in skipped}
    result = query_all_workers(cluster.kit, others, Query(attachment="none"), view)
    rounds = {s.index: s.round for s in (*statuses, *result.statuses)}
    logged_rounds: dict[int, int] = {}
    for member in (m for status in statuses if status.round is not None for m in status.members):
        if member.index not in addresses:
            # A vote is for an entry that its worker does not know to be committed yet.
            published_round = member.round - (member.state != "finished")
            logged_rounds[member.index] = max(logged_rounds.get(member.index, 0), published_round)
    # Otherwise the workers that answered may be cut off, with an outdated log.
    if logged_rounds and 2 * len(rounds) > len(addresses):
        merged = merge_reported_rounds(cluster.kit_directory, logged_rounds)
        rounds |= {index: merged.get(index) for index in logged_rounds}
    lacks_quorum = view is not None and view.term.wait_reason == "quorum"
    for index, worker in workers.items():
        if index in addresses or worker.state != "unreachable":
            worker.round = rounds.get(index)
        # Without a quorum, no new entry shows who has left.
        if index in result.refused_indexes and lacks_quorum:
            worker.state = "unreachable"


def _merge_recovering_states(
    workers: dict[int, WorkerSummary], statuses: Sequence[WorkerStatus]
) -> None:
    """Entries list a restarted worker before it has caught up, which only that worker knows."""
    for status in statuses:
        worker = workers.get(status.index)
        if worker and (worker.state, status.state) == ("training", "recovering"):
            worker.state = "recovering"


def _add_local_processes(
    workers: dict[int, WorkerSummary], cluster: Cluster, run: RunDirectory, *, has_view: bool
) -> None:
    liveness_seconds = compute_local_timeout(cluster.job.network, len(workers))
    cache = StateCache(run.kits_directory)
    for index, worker in workers.items():
        worker.pid = run.process_table.find_pid(index)
        row = run.process_table.rows[index].copy()
        worker.round = int(row["round"])
        if worker.pid is None or not row["is_active"]:
            progress = read_progress(run.get_state_directory(index), cluster.membership, cache)
            worker.round, worker.loss = max(worker.round, progress.round), progress.loss or None
            idle_state: WorkerStateName = "stopped" if worker.pid is None else "recovering"
            worker.state = "finished" if progress.is_finished else idle_state
        elif row["is_finished"]:
            worker.state = "finished"
        elif time.monotonic() - row["updated_at"] > liveness_seconds:
            worker.state = "unreachable"
        elif not has_view or worker.state == "recovering":
            worker.state = "training"
