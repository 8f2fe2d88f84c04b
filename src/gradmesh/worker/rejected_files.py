"""Publishes the files that a worker's directory shard has rejected."""

import dataclasses

from msgspec.structs import replace

from gradmesh.data.growing_shard import GrowingShard
from gradmesh.protocol import Gradient, GradientTask, Learner, WorkerStatus
from gradmesh.training.learner import LearnerWrapper

_MAX_LISTED_FILES = 10


class RejectionReportingLearner(LearnerWrapper):
    """Sets `Gradient.rejected_file_count` and `has_expired_rows` in the results of `learner`."""

    def __init__(self, learner: Learner, shard: GrowingShard) -> None:
        super().__init__(learner)
        self.shard = shard

    def compute_gradient(self, task: GradientTask) -> Gradient:
        gradient = self._learner.compute_gradient(task)
        steps = range(task.step_index, gradient.next_step_index)
        return dataclasses.replace(
            gradient,
            rejected_file_count=len(self.shard.rejected_files),
            has_expired_rows=gradient.values is not None and self.shard.has_removed_files(steps),
        )


def add_rejected_files(status: WorkerStatus, learner: Learner) -> WorkerStatus:
    messages = (
        learner.shard.rejected_files if isinstance(learner, RejectionReportingLearner) else ()
    )
    return replace(
        status, rejected_file_count=len(messages), rejected_files=messages[:_MAX_LISTED_FILES]
    )
