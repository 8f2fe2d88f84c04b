"""Collects the files that workers have rejected, for `status` and `audit`."""

from collections.abc import Sequence

from msgspec import Struct

from gradmesh.client.cluster import Cluster
from gradmesh.data.rejected_files import RejectedFiles, read_rejected_files
from gradmesh.protocol import WorkerStatus


class WorkerRejections(Struct, frozen=True):
    """`messages` can omit files, and is empty for a worker that was not asked directly."""

    worker: int
    file_count: int
    messages: RejectedFiles = ()


def collect_rejected_files(
    cluster: Cluster, view: WorkerStatus | None = None, statuses: Sequence[WorkerStatus] = ()
) -> tuple[WorkerRejections, ...]:
    """A worker's own status or state directory overrides the older count in `view`."""
    reports = (
        [WorkerRejections(m.index, m.rejected_file_count) for m in view.members] if view else []
    )
    if run := cluster.run:
        for index in cluster.membership.members:
            messages = read_rejected_files(run.get_state_directory(index))
            reports.append(WorkerRejections(index, len(messages), messages))
    reports += (
        WorkerRejections(s.index, s.rejected_file_count, s.rejected_files) for s in statuses
    )
    latest = {report.worker: report for report in reports}
    return tuple(latest[index] for index in sorted(latest) if latest[index].file_count)
