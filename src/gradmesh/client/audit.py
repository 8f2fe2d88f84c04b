"""`gradmesh audit`: the workers' online verdict, or the offline audit of a stopped run."""

import time
from collections import Counter
from collections.abc import Sequence
from pathlib import Path
from typing import Literal

from msgspec.structs import asdict, astuple, replace

from gradmesh.audit.offline import AuditReport
from gradmesh.audit.replay import audit_durable_states
from gradmesh.audit.weights import get_weight_summary
from gradmesh.client.amendments import list_outdated_workers, update_membership
from gradmesh.client.cluster import Cluster, create_unreachable_error, open_cluster
from gradmesh.client.descriptions import describe_outdated_workers, format_indexes
from gradmesh.client.queries import query_all_workers
from gradmesh.client.rejected_files import WorkerRejections, collect_rejected_files
from gradmesh.client.run_directory import RunDirectory
from gradmesh.client.states import read_durable_states, read_findings
from gradmesh.client.views import find_failed_changes, select_corroborated, select_view
from gradmesh.protocol import AuditVerdict, Finding, WorkerStatus, count_attackers
from gradmesh.storage.lock import is_directory_locked
from gradmesh.worker.query_handler import Answer, Query

DEFAULT_WAIT_SECONDS = 10.0
_POLL_SECONDS = 0.2
_ALARM = "the online audit raised an alarm"


class JobAudit(AuditReport, frozen=True, kw_only=True):
    """`snapshot_index` is that of an online verdict, and 0 if there has been none."""

    mode: Literal["online", "offline"]
    snapshot_index: int = 0
    rejected_files: tuple[WorkerRejections, ...] = ()


def audit_job(path: Path, wait_seconds: float = DEFAULT_WAIT_SECONDS) -> JobAudit:
    """Audit a run or the job of a kit. Wait up to `wait_seconds` for a first online verdict."""
    cluster = open_cluster(path)
    deadline, is_updated = time.monotonic() + wait_seconds, False
    while True:
        if cluster.run and (report := _audit_disks(cluster, cluster.run)):
            report = JobAudit(**asdict(report), mode="offline")
            return _add_rejected_files(report, collect_rejected_files(cluster))
        answers = _collect_answers(cluster)
        version = max((answer.status.membership_version for answer in answers), default=0)
        if version > cluster.membership.version and not is_updated:
            cluster, is_updated = update_membership(cluster), True
            continue
        report = judge_answers(cluster, answers)
        # A verdict is also incomplete for a moment while the terms of live workers are spreading.
        is_waiting = report.verdict == "incomplete" and not (
            report.snapshot_index
            and (
                report.rejected_files
                or report.altered_sums
                or all(map(_has_unreachable_member, answers))
            )
        )
        outdated = list_outdated_workers(cluster, answers)
        if not (is_waiting or outdated) or time.monotonic() >= deadline:
            # Any one worker may have a finding, another final model or too few amendments.
            all_answers = _add_all_answers(cluster, answers, Query(attachment="none"))
            return judge_answers(cluster, answers, all_answers)
        time.sleep(_POLL_SECONDS)


def judge_answers(
    cluster: Cluster, answers: Sequence[Answer], all_answers: Sequence[Answer] = ()
) -> JobAudit:
    """Return the online audit. Only `answers` need to have the members."""
    view, all_answers = _select_audited_view(cluster, answers), all_answers or answers
    verdict = (
        view.audit if view else AuditVerdict(missing_workers=tuple(cluster.membership.members))
    )
    findings = _collect_findings(cluster, all_answers)
    report = convert_verdict(verdict, _find_dead_workers(cluster), findings)
    if violations := list_disagreements(cluster, all_answers):
        violations = (*report.violations, *violations)
        report = replace(report, passed=False, verdict="failed", violations=violations)
    rejections = collect_rejected_files(cluster, view, [a.status for a in all_answers])
    report = report.add_weights(get_weight_summary(view)) if view else report
    report = replace(report, failed_changes=find_failed_changes(cluster, view))
    return _add_rejected_files(report, rejections)


def _add_rejected_files(report: JobAudit, rejections: tuple[WorkerRejections, ...]) -> JobAudit:
    """The objective lacks their rows, as it lacks those of a missing worker."""
    if rejections and report.passed:
        report = replace(report, passed=False, verdict="incomplete")
    return replace(report, rejected_files=rejections)


def _audit_disks(cluster: Cluster, run: RunDirectory) -> AuditReport | None:
    """Return None if a worker ran at any time during the reads, which makes them inconsistent."""
    indexes = range(cluster.membership.index_count)

    def is_stopped() -> bool:
        return not any(is_directory_locked(run.get_state_directory(index)) for index in indexes)

    start_counts = run.process_table.rows["start_count"].copy()
    if not is_stopped() or any(map(run.process_table.find_pid, indexes)):
        return None
    states, membership = read_durable_states(run, cluster.kit)
    findings = read_findings(run, membership.members)
    if not is_stopped() or (start_counts != run.process_table.rows["start_count"]).any():
        return None
    return audit_durable_states(states, membership, findings)


def _collect_answers(cluster: Cluster) -> list[Answer]:
    """Ask a few workers, and all of them if attackers alone could have reported a failure."""
    result = cluster.query_members()
    if not result.answers and cluster.run is None:
        raise create_unreachable_error(result)
    answers = result.answers
    failure_count = sum(answer.status.audit.verdict == "failed" for answer in answers)
    is_disputed = 0 < failure_count <= count_attackers(len(cluster.membership.members))
    return _add_all_answers(cluster, answers, Query()) if is_disputed else answers


def _add_all_answers(cluster: Cluster, answers: Sequence[Answer], query: Query) -> list[Answer]:
    view = select_view([answer.status for answer in answers], cluster)
    result = query_all_workers(cluster.kit, cluster.get_addresses(), query, view)
    # A worker that has exited since the first query keeps its vote.
    latest = {answer.status.index: answer for answer in (*answers, *result.answers)}
    return list(latest.values())


def list_disagreements(cluster: Cluster, answers: Sequence[Answer]) -> tuple[str, ...]:
    """Return those that attackers alone cannot have reported."""
    attacker_count, violations = count_attackers(len(cluster.membership.members)), []
    if len(outdated := list_outdated_workers(cluster, answers)) > attacker_count:
        violations.append(describe_outdated_workers(outdated))
    holders: dict[bytes, list[int]] = {}
    is_gossip_job = cluster.kit.manifest.gossip_job is not None
    for status in (answer.status for answer in answers if answer.status.final_digest):
        # Only gossip workers had models that differ.
        if not (is_gossip_job and any(item.is_start for item in status.checkpoints[-1:])):
            holders.setdefault(status.final_digest, []).append(status.index)
    groups = sorted(
        format_indexes(group) for group in holders.values() if len(group) > attacker_count
    )
    if len(groups) > 1:
        violations.append(
            f"these groups of workers have different final models: {'; '.join(groups)}"
        )
    return tuple(violations)


def _select_audited_view(cluster: Cluster, answers: Sequence[Answer]) -> WorkerStatus | None:
    """Return the status with the highest-ranking verdict that attackers alone cannot have set.

    Every honest worker checks the same terms, so many report a true alarm.
    """
    if not answers:
        return None
    statuses = [answer.status for answer in answers]
    status = select_corroborated(statuses, _rank_verdict, cluster)
    if status.audit.verdict == "failed":
        return status
    # A cut-off worker still has the verdict and the weights of an outdated entry.
    return select_view([s for s in statuses if s.audit.verdict != "failed"], cluster)


def _collect_findings(cluster: Cluster, answers: Sequence[Answer]) -> tuple[Finding, ...]:
    """A finding counts from its own worker, or from more than the tolerated attackers."""
    findings = {f for a in answers for f in a.status.findings if f.worker == a.status.index}
    counts = Counter(finding for answer in answers for finding in set(answer.status.findings))
    attacker_count = count_attackers(len(cluster.membership.members))
    findings.update(finding for finding, count in counts.items() if count > attacker_count)
    return tuple(sorted(findings, key=astuple))


def _has_unreachable_member(answer: Answer) -> bool:
    return any(member.state == "unreachable" for member in answer.status.members)


def _rank_verdict(status: WorkerStatus) -> tuple[bool, bool, int, int]:
    verdict = status.audit
    return (
        verdict.verdict == "failed",
        verdict.verdict == "passed",
        verdict.snapshot_index,
        -len(verdict.missing_workers),
    )


def _find_dead_workers(cluster: Cluster) -> set[int]:
    """Peers notice a dead worker only after a liveness timeout, but a run's table does at once."""
    if cluster.run is None:
        return set()
    table = cluster.run.process_table
    return {
        index
        for index in cluster.membership.members
        if not table.find_pid(index) and not table.rows["is_finished"][index]
    }


def convert_verdict(
    verdict: AuditVerdict, dead_workers: set[int], findings: tuple[Finding, ...] = ()
) -> JobAudit:
    missing = dead_workers.union(verdict.missing_workers)
    name = "incomplete" if missing and verdict.verdict == "passed" else verdict.verdict
    return JobAudit(
        passed=name == "passed",
        verdict=name,
        relative_error=verdict.relative_error,
        missing_workers=tuple(sorted(missing)),
        violations=(_ALARM,) if name == "failed" else (),
        findings=findings,
        altered_sums=verdict.altered_sums,
        failed_checks=verdict.failed_checks,
        mode="online",
        snapshot_index=verdict.snapshot_index,
    )
