"""Publishes the files that a worker's directory shard has rejected."""

import dataclasses

from msgspec.structs import replace

from gradmesh.data.growing_shard import GrowingShard
from gradmesh.protocol import Gradient, GradientSource, GradientTask, WorkerStatus

_MAX_LISTED_FILES = 10


@dataclasses.dataclass(frozen=True)
class RejectionReportingSource:
    """Sets `Gradient.rejected_file_count` in the results of `source`."""

    source: GradientSource
    shard: GrowingShard

    def compute_gradient(self, task: GradientTask) -> Gradient:
        gradient = self.source.compute_gradient(task)
        return dataclasses.replace(gradient, rejected_file_count=len(self.shard.rejected_files))


def add_rejected_files(status: WorkerStatus, source: GradientSource) -> WorkerStatus:
    messages = source.shard.rejected_files if isinstance(source, RejectionReportingSource) else ()
    return replace(
        status, rejected_file_count=len(messages), rejected_files=messages[:_MAX_LISTED_FILES]
    )
