"""The objects that a worker process creates at its start, and its driver uses."""

from collections.abc import Callable
from contextlib import ExitStack
from dataclasses import dataclass

from gradmesh.monitoring.recorder import HistoryRecorder
from gradmesh.protocol import Learner, Membership, Node
from gradmesh.provisioning.kit import Kit
from gradmesh.worker.event_log import EventLog
from gradmesh.worker.host import WorkerHost
from gradmesh.worker.load import Clock
from gradmesh.worker.observer import Observer
from gradmesh.worker.publication import TrainedModel


@dataclass(frozen=True, kw_only=True)
class WorkerComponents:
    """`node` updates `membership`. `create_node` builds an attacker's from the same inputs.

    `exit_stack` closes after the state directory has been released.
    """

    index: int
    kit: Kit
    membership: Membership
    exit_stack: ExitStack
    event_log: EventLog
    observer: Observer
    host: WorkerHost
    clock: Clock
    max_message_bytes: int
    history_recorder: HistoryRecorder
    learner: Learner
    node: Node
    create_node: Callable[[Callable[..., Node]], Node]
    save_result: Callable[[TrainedModel], None]
