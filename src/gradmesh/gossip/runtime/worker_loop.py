"""Recovers a worker's state and drives its core, with any solver."""

import secrets
from collections.abc import Callable
from contextlib import AbstractContextManager, ExitStack
from pathlib import Path
from typing import Any

from gradmesh.arrays import FloatVector
from gradmesh.gossip.clock import compute_limits
from gradmesh.gossip.commits import Publication
from gradmesh.gossip.core import WorkerCore
from gradmesh.gossip.messages import compute_max_message_bytes
from gradmesh.gossip.runtime.components import WorkerComponents
from gradmesh.gossip.runtime.driver import WorkerDriver
from gradmesh.gossip.runtime.pacing import StepPlanner
from gradmesh.gossip.runtime.traces import TraceWriter
from gradmesh.gossip.state import WorkerState
from gradmesh.gossip.steps import LocalSolver
from gradmesh.job import Job
from gradmesh.monitoring.recorder import HistoryRecorder
from gradmesh.protocol import Membership
from gradmesh.provisioning.kit import (
    Kit,
    write_manifest,
)
from gradmesh.worker.driver import TreeComponents, TreeDriver
from gradmesh.worker.endpoint_driver import EndpointDriver
from gradmesh.worker.event_log import EventLog
from gradmesh.worker.host import WorkerHost
from gradmesh.worker.lifecycle import (
    ObserverFactory,
    create_null_observer,
    get_worker_index,
    open_state_directory,
    run_driver,
)
from gradmesh.worker.load import Clock
from gradmesh.worker.persistence import load_state
from gradmesh.worker.signer import CertificateSigner

# Gets the components of the job's engine, and returns a driver for them.
DriverFactory = Callable[[Any], Any]


def create_default_driver(components: WorkerComponents | TreeComponents) -> EndpointDriver[Any]:
    if isinstance(components, TreeComponents):
        return TreeDriver(components)
    return WorkerDriver(components)


def run_solver(
    kit: Kit,
    state_directory: Path,
    create_initial_model: Callable[[], FloatVector],
    open_solver: Callable[[int, EventLog], AbstractContextManager[LocalSolver]],
    save_result: Callable[[Publication], None],
    *,
    host: WorkerHost | None = None,
    create_observer: ObserverFactory = create_null_observer,
    create_driver: Callable[[WorkerComponents], WorkerDriver] = WorkerDriver,
) -> Publication | None:
    """As `run_worker`, for any solver. `open_solver` receives the recovered data position."""
    index, manifest, host = get_worker_index(kit), kit.manifest, host or WorkerHost()
    with (
        open_state_directory(kit, state_directory) as (commit_log, event_log),
        ExitStack() as resources,
    ):
        observer = create_observer(index)
        state = load_state(commit_log, manifest.job_id, index, create_initial_model, observer)
        write_manifest(state_directory, kit)
        solver = resources.enter_context(open_solver(state.progress.step_index, event_log))
        if state.solver_state is not None:
            solver.restore_state(state.solver_state)
        host.wait_for_start()
        core, membership, clock = _create_core(kit, state, host)
        components = WorkerComponents(
            index=index,
            kit=kit,
            membership=membership,
            core=core,
            solver=solver,
            commit_log=commit_log,
            event_log=event_log,
            observer=observer,
            host=host,
            clock=clock,
            max_message_bytes=compute_max_message_bytes(len(state.model)),
            save_result=save_result,
            trace_writer=TraceWriter(state_directory, core),
            history_recorder=HistoryRecorder(
                state_directory, manifest.job_id, lambda: core.get_status(clock.read_time())
            ),
            step_planner=_create_step_planner(manifest.job, len(state.model)),
        )
        event_log.write_event("start", f"step {state.progress.step_index}, job {manifest.job_id}")
        run_driver(lambda: create_driver(components))
        event_log.write_event("exit", f"at round {state.progress.round}")
    return core.published


def _create_core(
    kit: Kit, state: WorkerState, host: WorkerHost
) -> tuple[WorkerCore, Membership, Clock]:
    settings, membership = kit.manifest.create_protocol_settings(), kit.create_membership()
    signer = CertificateSigner(kit.manifest.job_id, kit.credentials, membership)
    clock = host.create_clock(compute_limits(settings, len(membership.members)).tick_seconds)
    core = WorkerCore(settings, membership, state, signer, secrets.randbits(64), clock.read_time())
    return core, membership, clock


def _create_step_planner(job: Job, parameter_count: int) -> StepPlanner | None:
    is_large = parameter_count >= job.tracking.large_model_parameters
    return StepPlanner() if is_large and job.training.local_steps is None else None
