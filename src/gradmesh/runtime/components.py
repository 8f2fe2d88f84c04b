"""The objects that a worker process creates at its start, and its driver uses."""

from collections.abc import Callable
from dataclasses import dataclass

from gradmesh.gossip.commits import Publication
from gradmesh.gossip.core import WorkerCore
from gradmesh.gossip.steps import LocalSolver
from gradmesh.monitoring.recorder import HistoryRecorder
from gradmesh.protocol import Membership
from gradmesh.runtime.event_log import EventLog
from gradmesh.runtime.host import WorkerHost
from gradmesh.runtime.kit import Kit
from gradmesh.runtime.load import Clock
from gradmesh.runtime.observer import Observer
from gradmesh.runtime.pacing import StepPlanner
from gradmesh.runtime.traces import TraceWriter
from gradmesh.storage.log import CommitLog


@dataclass(frozen=True)
class WorkerComponents:
    """`membership` is the object that `core` updates."""

    index: int
    kit: Kit
    membership: Membership
    core: WorkerCore
    solver: LocalSolver
    commit_log: CommitLog
    event_log: EventLog
    observer: Observer
    host: WorkerHost
    clock: Clock
    max_message_bytes: int
    save_result: Callable[[Publication], None]
    trace_writer: TraceWriter
    history_recorder: HistoryRecorder
    step_planner: StepPlanner | None = None
