"""The events that a worker logs when its view of the job changes."""

import logging

from gradmesh.protocol import Log, WaitReason, WorkerCore
from gradmesh.worker.event_log import EventLog
from gradmesh.worker.publication import TrainedModel

# Waiting for gradients is not logged, because it is normal in every long round.
_WAIT_MESSAGES: dict[WaitReason | None, str] = {
    "quorum": "no quorum of the members is connected",
    "start": "not all members have started",
    "recovery": "absent workers may have newer rounds; `gradmesh status` names them",
    "restart": "an underweighted worker may be restarting",
}


class ChangeDetector:
    def __init__(self, core: WorkerCore) -> None:
        self._core = core
        self._membership_version = core.membership.version
        self._failed_number = 0
        self._repeated_rounds = core.relay.version.header.progress.repeated_rounds
        self._wait_reason: WaitReason | None = None

    def list_changes(self) -> list[Log]:
        """Return an event for each change since the previous call."""
        core, logs = self._core, []
        version, reason = core.membership.version, core.control.wait_reason
        progress = core.relay.version.header.progress
        failed_number = progress.failed_number
        if (count := progress.repeated_rounds - self._repeated_rounds) > 0:
            message = f"the schedule went back by {count} rounds to restore the workers' weights"
            logs.append(Log("repeat", f"{message}; its position is {progress.position}"))
        if version != self._membership_version:
            message = f"version {version} has {len(core.membership.members)} members"
            logs.append(Log("membership", message))
        if failed_number and not self._failed_number:
            message = f"the input of version {failed_number} is not the sum of the workers' totals"
            logs.append(Log("audit_alarm", message, is_warning=True))
        if reason != self._wait_reason and reason in _WAIT_MESSAGES:
            is_warning = reason in ("quorum", "recovery")
            logs.append(Log("waiting", _WAIT_MESSAGES[reason], is_warning=is_warning))
        self._membership_version, self._wait_reason = version, reason
        self._failed_number, self._repeated_rounds = failed_number, progress.repeated_rounds
        return logs


def describe_result(result: TrainedModel) -> Log:
    if missing := list(result.missing_workers):
        return Log("finished", f"the final model lacks data of workers {missing}", is_warning=True)
    if clipped := list(result.clipped_workers):
        return Log("finished", f"clipping lowered the weight of workers {clipped}", is_warning=True)
    return Log("finished", "every worker has its full weight in the final model")


def write_log(event_log: EventLog, log: Log) -> None:
    level = logging.WARNING if log.is_warning else logging.INFO
    event_log.write_event(log.event, log.message, level)
