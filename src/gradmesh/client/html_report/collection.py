"""Gathers what `gradmesh report` shows, from state directories and from running workers."""

from collections import defaultdict
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from itertools import islice, zip_longest
from pathlib import Path

from msgspec.structs import replace

from gradmesh.audit.weights import get_weight_summary
from gradmesh.client.amendments import update_membership
from gradmesh.client.audit import JobAudit, audit_job, convert_verdict
from gradmesh.client.cluster import Cluster, open_cluster
from gradmesh.client.descriptions import describe_wait, list_membership_warnings
from gradmesh.client.queries import query_all_workers
from gradmesh.client.states import is_state_directory
from gradmesh.client.status import get_job_status
from gradmesh.client.views import select_view
from gradmesh.errors import GradmeshError
from gradmesh.monitoring.history import HISTORY_FILE_NAME, History, read_history
from gradmesh.protocol import MemberStatus
from gradmesh.provisioning.kit import read_manifest
from gradmesh.provisioning.manifest import Manifest
from gradmesh.worker.query_handler import Query

# Each history covers the whole cluster. Several cover a partition, and outvote an attacker.
_MAX_HISTORY_COUNT = 18


@dataclass(frozen=True)
class ReportSource:
    """`histories` are those of the workers that could be read, which may be none.

    `wait_description` is empty unless a running job waits.
    """

    manifest: Manifest
    members: list[MemberStatus]
    audit: JobAudit
    histories: list[History]
    wait_description: str = ""
    membership_warnings: tuple[str, ...] = ()


def collect_report_source(path: Path) -> ReportSource:
    """Read a run, live or stopped, the running job of a kit, or one worker's state directory."""
    if is_state_directory(path):
        return _read_state_directory(path)
    cluster = update_membership(open_cluster(path))
    status = get_job_status(path)
    readable = cluster.membership.members if cluster.run else cluster.get_addresses()
    histories = _collect_histories(cluster, readable)
    known = {member.index: member for member in _select_members(histories)}
    members = [
        replace(
            known.get(worker.index, MemberStatus(worker.index, "", 0, "unreachable", 0.0)),
            site=worker.site,
            round=worker.round or (known[worker.index].round if worker.index in known else 0),
            state=worker.state,
            loss=worker.loss or 0.0,
            applied_weight=worker.applied_weight,
        )
        for worker in status.workers
    ]
    audit, wait_description = audit_job(path, 0), describe_wait(status)
    warnings = tuple(list_membership_warnings(status))
    return ReportSource(cluster.kit.manifest, members, audit, histories, wait_description, warnings)


def _read_state_directory(directory: Path) -> ReportSource:
    manifest = read_manifest(directory)
    if (history := read_history(directory, manifest.job_id)) is None:
        raise GradmeshError(
            f"{directory} has no valid {HISTORY_FILE_NAME}; a worker writes it once a minute while "
            "it trains, and when it exits"
        )
    status = history.status
    audit = convert_verdict(status.audit, set()).add_weights(get_weight_summary(status))
    return ReportSource(manifest, list(status.members), audit, [history])


def _collect_histories(cluster: Cluster, candidates: Iterable[int]) -> list[History]:
    indexes = list(islice(_interleave_sites(cluster, candidates), _MAX_HISTORY_COUNT))
    addresses = {i: address for i, address in cluster.get_addresses().items() if i in indexes}
    view = select_view(cluster.query_members().statuses, cluster)
    answers = query_all_workers(cluster.kit, addresses, Query(attachment="history"), view).answers
    histories = {answer.status.index: answer.history for answer in answers}
    if run := cluster.run:
        job_id = cluster.kit.manifest.job_id
        for index in set(indexes) - histories.keys():
            histories[index] = read_history(run.get_state_directory(index), job_id)
    return [history for history in histories.values() if history]


def _interleave_sites(cluster: Cluster, indexes: Iterable[int]) -> Iterator[int]:
    sites = defaultdict(list)
    for index in sorted(indexes):
        sites[cluster.membership.members[index].site].append(index)
    return (index for row in zip_longest(*sites.values()) for index in row if index is not None)


def _select_members(histories: list[History]) -> Iterator[MemberStatus]:
    """Yield each member as the median history has it, from the least to the most restricted."""
    views = defaultdict(list)
    for history in histories:
        for member in history.status.members:
            views[member.index].append(member)
    for members in views.values():
        members.sort(key=lambda member: -member.effective_weight)
        yield members[len(members) // 2]
