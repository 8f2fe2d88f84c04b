"""Reduces the workers' records to a run's result, and several runs to the time to the target."""

import math
from collections.abc import Sequence
from dataclasses import dataclass
from itertools import pairwise
from statistics import fmean, median

from benchmarks.peers.faults import PARTITION_INTERVAL
from benchmarks.peers.task import Task
from benchmarks.peers.trial import Trial, WorkerRecord
from benchmarks.peers.workloads import BATCH_SIZE, Settings

# Below gradmesh's default `network.start_timeout_seconds`.
_MAX_START_SECONDS = 18


@dataclass
class Result:
    """README.md defines the fields. A run with `errors` does not count."""

    workload: str
    system: str
    task: Task
    settings: Settings
    fault_seconds: float | None
    target_loss: float | None
    errors: list[str]
    loss: float | None = None
    seconds: float | None = None
    round_seconds: float | None = None
    gradient_seconds: float | None = None
    overhead_seconds: float | None = None
    mean_batch_count: float | None = None
    mean_lookahead_count: float | None = None
    longest_stall_seconds: float | None = None
    recovery_seconds: float | None = None
    mean_site_megabytes: float | None = None
    max_site_megabytes: float | None = None
    mean_written_megabytes: float | None = None
    max_written_megabytes: float | None = None
    peak_memory_gibibytes: float | None = None
    named_attacker_count: int = 0

    @property
    def has_reached_target(self) -> bool:
        return not self.errors and self.loss <= self.target_loss


def merge_records(trial: Trial, records: Sequence[WorkerRecord]) -> Result:
    task, settings, target_loss = trial.task, trial.settings, trial.workload.target_loss
    records = sorted(records, key=lambda record: record.index)
    if (indexes := [record.index for record in records]) != list(range(task.worker_count)):
        raise ValueError(f"expected one record of each of {task.worker_count} workers: {indexes}")
    errors = _find_errors(records)
    result = Result(
        trial.workload_name, trial.system, task, settings, trial.fault_seconds, target_loss, errors
    )
    if not all(record.finish_time and record.gradients for record in records):
        return result
    result.loss, result.named_attacker_count = records[0].loss, records[0].named_attacker_count
    start_time = max(record.gradients[0][0] for record in records)
    if start_time > min(record.gradients[0][0] for record in records) + _MAX_START_SECONDS:
        errors.append("a worker started so late that the others may have trained without it")
    result.seconds = median(record.finish_time for record in records) - start_time
    if result.seconds < PARTITION_INTERVAL[1] * (trial.fault_seconds or 0):
        errors.append(f"the run ended before its last fault: fault_seconds={trial.fault_seconds}")
    row_seconds = median(
        sum(item[1] for item in record.gradients) / sum(item[2] for item in record.gradients)
        for record in records
    )
    batch_count = settings.batch_count * settings.local_step_count
    result.round_seconds = result.seconds / settings.round_count
    result.gradient_seconds = row_seconds * BATCH_SIZE * batch_count
    result.overhead_seconds = result.round_seconds - result.gradient_seconds
    job_row_count = BATCH_SIZE * settings.round_count * task.worker_count
    result.mean_batch_count = sum(g[2] for r in records for g in r.gradients) / job_row_count
    result.mean_lookahead_count = sum(r.lookahead_row_count for r in records) / job_row_count
    result.longest_stall_seconds = median(map(_compute_longest_stall, records))
    restarted = [record for record in records if record.restart_time]
    result.recovery_seconds = max(
        (_compute_recovery_seconds(record, BATCH_SIZE * batch_count) for record in restarted),
        default=None,
    )
    divisor = 1e6 * settings.round_count
    sent = [
        sum(records[index].cross_site_bytes for index in task.get_site_workers(site)) / divisor
        for site in range(task.site_count)
    ]
    written = [record.written_bytes / divisor for record in records]
    result.mean_site_megabytes, result.max_site_megabytes = fmean(sent), max(sent)
    result.mean_written_megabytes, result.max_written_megabytes = fmean(written), max(written)
    result.peak_memory_gibibytes = max(record.peak_memory_bytes for record in records) / 2**30
    return result


def interpolate_target(results: Sequence[Result]) -> tuple[float, float] | None:
    """Return the seconds and rounds at the target, or None unless two runs lie on either side.

    Both are interpolated geometrically in the loss, between the shortest schedule that reached the
    target and the longest shorter one.
    """
    runs = sorted((run for run in results if not run.errors), key=lambda r: r.settings.round_count)
    index = next((index for index, run in enumerate(runs) if run.has_reached_target), 0)
    if index == 0:
        return None
    shorter, longer = runs[index - 1 : index + 1]
    weight = (shorter.loss - longer.target_loss) / (shorter.loss - longer.loss)
    return (
        shorter.seconds ** (1 - weight) * longer.seconds**weight,
        shorter.settings.round_count ** (1 - weight) * longer.settings.round_count**weight,
    )


def _find_errors(records: Sequence[WorkerRecord]) -> list[str]:
    errors = list(dict.fromkeys(error for record in records for error in record.errors))
    if len({record.model_digest for record in records} - {None}) > 1:
        errors.append("the workers' final models differ")
    if indexes := [record.index for record in records if not record.gradients]:
        errors.append(f"workers {indexes} computed no gradient")
    if records[0].audit_verdict not in (None, "passed"):
        errors.append(f"the audit's last verdict is {records[0].audit_verdict!r}")
    if records[0].finish_time and not math.isfinite(records[0].loss or math.nan):
        errors.append("the loss is not finite")
    return errors


def _compute_longest_stall(record: WorkerRecord) -> float:
    pairs = pairwise(record.gradients)
    return max((later[0] - start - seconds for (start, seconds, _), later in pairs), default=0.0)


def _compute_recovery_seconds(record: WorkerRecord, round_row_count: int) -> float:
    """Return the time until a restarted worker begins the gradient of its third round.

    With overlap, it can compute two gradients before any exchange has succeeded.
    """
    row_total = 0
    for start_time, _, row_count in record.gradients:
        if row_total >= 2 * round_row_count:
            return start_time - record.restart_time
        row_total += row_count * (start_time > record.restart_time)
    return record.finish_time - record.restart_time
