"""Recovers a worker's state and drives its core, with any solver."""

import asyncio
import logging
import secrets
from collections.abc import Callable
from contextlib import AbstractContextManager, ExitStack, closing, nullcontext
from pathlib import Path

import uvloop

from gradmesh.arrays import FloatVector
from gradmesh.errors import InputError
from gradmesh.gossip.clock import compute_limits
from gradmesh.gossip.commits import Publication
from gradmesh.gossip.core import WorkerCore
from gradmesh.gossip.messages import compute_max_message_bytes
from gradmesh.gossip.state import WorkerState
from gradmesh.gossip.steps import LocalSolver
from gradmesh.job import Job
from gradmesh.monitoring.recorder import HistoryRecorder
from gradmesh.protocol import Membership
from gradmesh.runtime.components import WorkerComponents
from gradmesh.runtime.driver import WorkerDriver
from gradmesh.runtime.event_log import EventLog
from gradmesh.runtime.host import WorkerHost
from gradmesh.runtime.kit import (
    CERTIFICATE_FILE_NAME,
    MANIFEST_FILE_NAME,
    Kit,
    read_manifest,
    write_manifest,
)
from gradmesh.runtime.load import Clock
from gradmesh.runtime.manifest import Manifest
from gradmesh.runtime.observer import Observer
from gradmesh.runtime.pacing import StepPlanner
from gradmesh.runtime.persistence import load_state
from gradmesh.runtime.signer import CertificateSigner
from gradmesh.runtime.stop_signals import list_stop_signals
from gradmesh.runtime.traces import TraceWriter
from gradmesh.storage.disk import DirectoryDisk
from gradmesh.storage.log import CommitLog
from gradmesh.transport.certificates import check_credentials

ObserverFactory = Callable[[int], Observer]
DriverFactory = Callable[[WorkerComponents], WorkerDriver]


def create_null_observer(index: int) -> Observer:
    return Observer()


def get_worker_index(kit: Kit) -> int:
    if kit.index is None:
        raise InputError("this is the operator's kit; name one of its worker-INDEX directories")
    return kit.index


def run_solver(
    kit: Kit,
    state_directory: Path,
    create_initial_model: Callable[[], FloatVector],
    open_solver: Callable[[int, EventLog], AbstractContextManager[LocalSolver]],
    save_result: Callable[[Publication], None],
    *,
    host: WorkerHost | None = None,
    create_observer: ObserverFactory = create_null_observer,
    create_driver: DriverFactory = WorkerDriver,
) -> Publication | None:
    """As `run_worker`, for any solver. `open_solver` receives the recovered data position."""
    index, manifest, host = get_worker_index(kit), kit.manifest, host or WorkerHost()
    check_credentials(kit.credentials)
    _check_state_directory(state_directory, manifest)
    with (
        closing(CommitLog(DirectoryDisk(state_directory))) as commit_log,
        closing(EventLog(state_directory, index)) as event_log,
        ExitStack() as resources,
    ):
        try:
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
                    state_directory, manifest.job_id, core, clock.read_time
                ),
                step_planner=_create_step_planner(manifest.job, len(state.model)),
            )
            event_log.write_event(
                "start", f"step {state.progress.step_index}, job {manifest.job_id}"
            )
            uvloop.run(_drive_core(components, create_driver))
        except Exception as error:
            event_log.write_event("error", f"{type(error).__name__}: {error}", logging.ERROR)
            raise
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


def _check_state_directory(directory: Path, manifest: Manifest) -> None:
    """Refuse before anything is written. `load_state` checks the log itself."""
    if (directory / CERTIFICATE_FILE_NAME).exists():
        raise InputError(f"{directory} is a kit; give the state a directory of its own")
    if not (directory / MANIFEST_FILE_NAME).exists():
        return
    try:
        job_id = read_manifest(directory).job_id
    except InputError:
        # A damaged copy is replaced.
        return
    if job_id != manifest.job_id:
        raise InputError(
            f"the state directory {directory} belongs to job {job_id}, but the kit is for job "
            f"{manifest.job_id}; name this job's state directory, or a new one"
        )


def _serve_metrics(driver: WorkerDriver) -> AbstractContextManager[None]:
    components = driver.components
    if (address := components.host.metrics_address) is None:
        return nullcontext()
    # A worker without a listener does not load the library.
    from gradmesh.monitoring.prometheus import MetricSource, serve_metrics

    def read_source() -> MetricSource:
        kit, status = components.kit, components.core.get_status(components.clock.read_time())
        disagreement = components.history_recorder.disagreement
        return MetricSource(
            kit.manifest, status, disagreement, driver.certificate_watcher.expiry_time
        )

    return serve_metrics(address, read_source)


async def _drive_core(components: WorkerComponents, create_driver: DriverFactory) -> None:
    driver = create_driver(components)
    for signal_number in list_stop_signals():
        asyncio.get_running_loop().add_signal_handler(signal_number, driver.request_stop)
    with _serve_metrics(driver):
        await driver.run()
