"""Connects a worker's learner to its shard: the time window, rejected files and live quality."""

import dataclasses

from msgspec.structs import replace

from gradmesh.data.config import DataConfig
from gradmesh.data.growing_shard import GrowingShard, get_latest_sampler
from gradmesh.data.sampler import ShardSampler
from gradmesh.monitoring.quality import WorkerReport
from gradmesh.protocol import (
    Gradient,
    GradientTask,
    Learner,
    Overrides,
    WorkerStatus,
    override_table,
)
from gradmesh.training.wrapper import LearnerWrapper
from gradmesh.worker.scoring_learner import ScoringLearner
from gradmesh.worker.shard_monitor import ShardMonitor

_MAX_LISTED_FILES = 10
# A process reads at most this many rounds beyond the data position of its stored version.
MAX_UNAPPLIED_ROUNDS = 3


class ShardLearner(LearnerWrapper):
    """Sets `Gradient.rejected_file_count` and `has_expired_rows` in the results of `learner`.

    Args:
        config: That of the manifest.
        overrides: Those with which `shard` was opened.
        has_lost_rows: Whether `shard` may lack rows that an earlier process has trained on.
        is_built_in: Whether `learner` runs no code of the user.
    """

    def __init__(
        self,
        learner: Learner,
        shard: ShardSampler | GrowingShard,
        config: DataConfig,
        overrides: Overrides | None = None,
        monitor: ShardMonitor | None = None,
        *,
        has_lost_rows: bool = False,
        is_built_in: bool = False,
    ) -> None:
        super().__init__(learner)
        self._shard = shard
        self._monitor = monitor
        self.is_built_in = is_built_in
        self._job_config, self._config = config, override_table(config, "data", overrides or {})
        # The job may have counted the first cursors from an earlier process, and so ignores them.
        self._pending_report_count = MAX_UNAPPLIED_ROUNDS + 1 if has_lost_rows else 0
        # The latest cursor with `has_expired_rows`. Its gradient can be requested again.
        self._reported_index: int | None = None

    @property
    def rejected_files(self) -> tuple[str, ...]:
        shard, problems = self._shard, self._monitor.list_problems() if self._monitor else ()
        return problems + (
            shard.rejected_files if isinstance(shard, GrowingShard) else shard.window_rows.problems
        )

    def compute_gradient(self, task: GradientTask) -> Gradient:
        shard, has_lost_rows = self._shard, False
        if self._job_config.time_column:
            config = override_table(self._job_config, "data", task.overrides)
            has_lost_rows = (
                config.window_seconds < self._config.window_seconds
                or config.label_delay_seconds > self._config.label_delay_seconds
            )
            self._config = config
            shard.update_config(config)
        follow_batch_size(shard, task.overrides)
        if isinstance(shard, GrowingShard):
            shard.extend_replay(MAX_UNAPPLIED_ROUNDS * task.step_count)
        gradient = self._learner.compute_gradient(task)
        steps = range(task.step_index, gradient.next_step_index)
        has_lost_rows |= isinstance(shard, GrowingShard) and shard.has_removed_files(steps)
        is_repeated = task.step_index == self._reported_index
        if has_lost_rows and not is_repeated:
            self._pending_report_count = max(self._pending_report_count, 1)
        # A gradient without values reports nothing, so the next one with values does.
        is_reported = gradient.values is not None and (
            is_repeated or self._pending_report_count > 0
        )
        if is_reported:
            self._reported_index = task.step_index
            self._pending_report_count -= not is_repeated
        return dataclasses.replace(
            gradient,
            rejected_file_count=len(self.rejected_files),
            has_expired_rows=is_reported,
        )

    def is_shard_replaced(self) -> bool:
        return self._monitor is not None and self._monitor.is_shard_replaced()

    def create_report(self, index: int, round_number: int) -> WorkerReport:
        """A report without values replaces one whose values no longer hold."""
        sampler, files = get_latest_sampler(self._shard), None
        quality = self._learner.quality if isinstance(self._learner, ScoringLearner) else None
        if self._monitor:
            files = self._monitor.get_file_sample(sampler)
        newest_time = sampler.window_rows.newest_time
        row_count, ages = sampler.row_count, sampler.window_ages
        return WorkerReport(index, round_number, newest_time, quality, row_count, files, ages)


def follow_batch_size(shard: ShardSampler | GrowingShard, overrides: Overrides) -> None:
    if batch_size := overrides.get("training.batch_size"):
        shard.update_batch_size(int(batch_size))


def add_rejected_files(status: WorkerStatus, learner: Learner) -> WorkerStatus:
    messages = learner.rejected_files if isinstance(learner, ShardLearner) else ()
    return replace(
        status, rejected_file_count=len(messages), rejected_files=messages[:_MAX_LISTED_FILES]
    )
