"""The members' shards as they are now. The signed ones may have grown, or their files expired."""

from collections import Counter
from collections.abc import Collection, Mapping
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

from gradmesh.client.cluster import Cluster
from gradmesh.client.queries import query_all_workers
from gradmesh.client.views import select_view
from gradmesh.client.worker_reports import collect_reports
from gradmesh.data.shard_fingerprint import (
    FileDigest,
    ShardFingerprint,
    compute_overlap,
    compute_shard_fingerprint,
    find_digests,
)
from gradmesh.data.shard_id import DIRECTORY_ID_PREFIX
from gradmesh.data.shards import list_data_files
from gradmesh.data.statistics import ShardStatistics
from gradmesh.errors import GradmeshError
from gradmesh.monitoring.quality import WorkerReport
from gradmesh.paths import is_directory, path_exists
from gradmesh.provisioning.shard_splits import find_local_shard
from gradmesh.worker.query_handler import Query


class PresentShard(NamedTuple):
    """`fingerprint` and `row_count` are from its worker's report, if there is one.

    If that report precedes an "update", `row_count` is the update's. A count from another
    `data.window` is None.
    `path` is set if this machine has the shard.
    """

    fingerprint: ShardFingerprint
    row_count: int | None
    path: Path | None

    def measure_overlap(self, shard: ShardStatistics, data_path: Path | None) -> float | None:
        """Return the part of the sampled files that `shard` has too, or None without a sample."""
        fingerprint, overlap = self.fingerprint, 0.0
        # The state of a member's storage must not block a change that concerns another shard.
        with suppress(GradmeshError):
            if self.path and is_directory(self.path):
                files = list_data_files(self.path, errors={})
                overlap = compute_overlap(shard.fingerprint, find_digests(files, shard.fingerprint))
                fingerprint = compute_shard_fingerprint(files)
        if not fingerprint:
            return None
        digests = set(shard.fingerprint)
        # One file would also match the digest of any prefix of it, such as a header without rows.
        if data_path and len(files := list_data_files(data_path)) > 1:
            digests |= find_digests(files, fingerprint)
        return max(overlap, compute_overlap(fingerprint, digests))


def describe_present_shards(cluster: Cluster, indexes: Collection[int]) -> dict[int, PresentShard]:
    reports, shards = _fetch_reports(cluster, needs_all=True), {}
    signed_shards = cluster.kit.get_signed_shards()
    outdated_indexes = _find_outdated_reports(cluster, reports)
    signed_counts, window_ages = get_amended_row_counts(cluster), cluster.job.data.window_ages
    id_counts = Counter(shard.location.id for shard in signed_shards.values())
    for index in indexes:
        path, shard_id = None, signed_shards[index].location.id
        if cluster.run:
            path = cluster.run.find_shard(index)
        # Any other ID can also be that of another shard, on this machine or at its S3 endpoint.
        elif shard_id.startswith(DIRECTORY_ID_PREFIX) and id_counts[shard_id] == 1:
            path = find_local_shard(signed_shards[index])
        report = reports.get(index, WorkerReport(index, 0))
        path = path if path and path_exists(path) else None
        row_count = report.row_count if report.window == window_ages else None
        shards[index] = PresentShard(_get_fingerprint(report), row_count, path)
        if index in outdated_indexes:
            # A count in a window that was set after the update is newer than the report's files.
            row_count = None if path else signed_counts.get(index, row_count)
            shards[index] = PresentShard((), row_count, path)
    return shards


def get_amended_row_counts(cluster: Cluster) -> dict[int, int]:
    """Return each shard's rows at its latest "add" or "update", in the present window."""
    row_counts: dict[int, int] = {}
    for record in cluster.kit.list_records():
        if record.amendment.overrides.keys() & {"data.window", "data.label_delay"}:
            row_counts.clear()
        elif record.shard_row_count:
            row_counts[record.amendment.member.index] = record.shard_row_count
    return row_counts


def fetch_fingerprints(cluster: Cluster) -> dict[int, ShardFingerprint]:
    """This asks few workers and reads no shard, so that nothing delays a revocation."""
    reports = _fetch_reports(cluster, needs_all=False)
    outdated_indexes = _find_outdated_reports(cluster, reports)
    return {i: _get_fingerprint(r) for i, r in reports.items() if i not in outdated_indexes}


def _get_fingerprint(report: WorkerReport) -> ShardFingerprint:
    return tuple(FileDigest(*item) for item in report.files.digests) if report.files else ()


def _fetch_reports(cluster: Cluster, *, needs_all: bool) -> dict[int, WorkerReport]:
    """The report of a dead member outlasts it."""
    result = cluster.query_members()
    answers = list(result.answers)
    if answers and needs_all:
        view, query = select_view(result.statuses, cluster), Query(attachment="none")
        answers += query_all_workers(cluster.kit, cluster.get_addresses(), query, view).answers
    return {report.index: report for report in collect_reports(cluster, answers)}


def _find_outdated_reports(cluster: Cluster, reports: Mapping[int, WorkerReport]) -> set[int]:
    """Return the workers whose report describes their shard before its latest "update"."""
    amendments = cluster.membership.amendments
    versions = {a.member.index: a.version for a in amendments if a.action == "update"}
    return {
        index
        for index, report in reports.items()
        if report.files and report.files.membership_version < versions.get(index, 0)
    }
