"""The objects that a worker process creates at its start, and its driver uses."""

from collections.abc import Callable
from dataclasses import dataclass

from gradmesh.gossip.commits import Publication
from gradmesh.gossip.core import WorkerCore
from gradmesh.gossip.runtime.pacing import StepPlanner
from gradmesh.gossip.runtime.traces import TraceWriter
from gradmesh.gossip.steps import LocalSolver
from gradmesh.worker.endpoint_driver import ProcessResources


@dataclass(frozen=True, kw_only=True)
class WorkerComponents(ProcessResources):
    core: WorkerCore
    solver: LocalSolver
    save_result: Callable[[Publication], None]
    trace_writer: TraceWriter
    step_planner: StepPlanner | None = None
