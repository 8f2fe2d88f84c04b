"""The events that a worker logs when its view of the job changes."""

import logging
from collections.abc import Mapping

from gradmesh.protocol import Log, Node, WaitReason
from gradmesh.worker.event_log import EventLog
from gradmesh.worker.publication import TrainedModel

# Waiting for gradients is not logged, because it is normal in every long round.
UNVERIFIED_WEIGHTS_MESSAGE = (
    "the weights are unverified, because an earlier release did not record every absence"
)
_WAIT_MESSAGES: dict[WaitReason | None, str] = {
    "quorum": "no quorum of the members is connected",
    "start": "not all members have started",
    "recovery": "absent workers may have newer rounds; `gradmesh status` names them",
    "restart": "an underweighted worker may be restarting",
    "catch_up": "many workers that have returned are catching up",
    "rows": "no connected worker has rows",
}


class ChangeDetector:
    def __init__(self, node: Node) -> None:
        self._node = node
        self._membership_version = node.membership.version
        self._wait_reason: WaitReason | None = None

    def list_changes(self) -> list[Log]:
        """Return an event for each change since the previous call."""
        membership, reason, logs = self._node.membership, self._node.wait_reason, []
        if membership.version != self._membership_version:
            message = f"version {membership.version} has {len(membership.members)} members"
            logs.append(Log("membership", message))
        if reason != self._wait_reason and reason in _WAIT_MESSAGES:
            is_warning = reason in ("quorum", "recovery")
            logs.append(Log("waiting", _WAIT_MESSAGES[reason], is_warning=is_warning))
        self._membership_version, self._wait_reason = membership.version, reason
        return logs


def describe_result(result: TrainedModel) -> Log:
    message, clipped = "every worker has its full weight in the final model", result.clipped_workers
    if missing := list(result.missing_workers):
        message = f"the final model lacks data of workers {missing}"
    elif clipped:
        message = f"clipping lowered the weight of workers {list(clipped)}"
    if result.has_unverified_weights:
        message += f"; {UNVERIFIED_WEIGHTS_MESSAGE}"
    message = "; ".join(
        [message, *describe_member_changes(result.added_workers, result.removed_workers)]
    )
    return Log("finished", message, is_warning=bool(missing or clipped))


def describe_member_changes(
    first_rounds: Mapping[int, int], last_rounds: Mapping[int, int]
) -> list[str]:
    return [
        f"worker {index} has its weight only from round {first_round} on"
        for index, first_round in first_rounds.items()
    ] + [
        f"removed worker {index} trained until round {last_round}, and its effect remains in the "
        "model"
        for index, last_round in last_rounds.items()
    ]


def write_log(event_log: EventLog, log: Log) -> None:
    level = logging.WARNING if log.is_warning else logging.INFO
    event_log.write_event(log.event, log.message, level)
