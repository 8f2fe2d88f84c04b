"""Recovers a worker's state and runs it, with any source of gradients."""

import secrets
from collections.abc import Callable, Sequence
from contextlib import AbstractContextManager, ExitStack
from dataclasses import replace
from functools import partial
from pathlib import Path

from gradmesh.arrays import Buffer, FloatVector
from gradmesh.migration.logs import back_up_log, is_gossip_log
from gradmesh.migration.states import restore_first_loss
from gradmesh.monitoring.recorder import HistoryRecorder
from gradmesh.protocol import (
    TICKS_PER_TIMEOUT,
    DurableState,
    GradientSource,
    RootOptimizer,
    WorkerCore,
    compute_max_message_bytes,
    create_status,
)
from gradmesh.provisioning.kit import Kit, write_manifest
from gradmesh.worker.components import WorkerComponents
from gradmesh.worker.driver import DriverFactory, WorkerDriver
from gradmesh.worker.event_log import EventLog
from gradmesh.worker.events import write_log
from gradmesh.worker.host import WorkerHost
from gradmesh.worker.kit_amendments import apply_logged_amendments, has_trained
from gradmesh.worker.lifecycle import (
    ObserverFactory,
    create_null_observer,
    get_worker_index,
    open_state_directory,
    run_driver,
)
from gradmesh.worker.publication import TrainedModel
from gradmesh.worker.recovery import decode_state, load_durable_state
from gradmesh.worker.signer import CertificateSigner

Learner = tuple[GradientSource, RootOptimizer]


def run_learner(
    kit: Kit,
    state_directory: Path,
    create_initial_model: Callable[[], FloatVector],
    open_learner: Callable[[int, EventLog], AbstractContextManager[Learner]],
    save_result: Callable[[TrainedModel], None],
    *,
    host: WorkerHost | None = None,
    create_observer: ObserverFactory = create_null_observer,
    create_driver: DriverFactory = WorkerDriver,
) -> TrainedModel | None:
    """Return the final model, or None if the worker was stopped or removed before it had one.

    Args:
        open_learner: Receives the data position of the last checkpoint. The first task may have a
            later one.
    """
    index, manifest, host = get_worker_index(kit), kit.manifest, host or WorkerHost()
    job_id, settings = manifest.job_id, manifest.create_protocol_settings()

    def decode_records(records: Sequence[Buffer]) -> DurableState:
        if is_gossip_log(records):
            back_up_log(state_directory)
        state = decode_state(records, kit.directory or state_directory)
        return restore_first_loss(state, manifest.job, state_directory)

    with (
        ExitStack() as exit_stack,
        open_state_directory(kit, state_directory) as (commit_log, event_log),
    ):
        observer, membership = create_observer(index), kit.create_membership()
        state = load_durable_state(
            commit_log,
            job_id,
            index,
            create_initial_model,
            observer,
            partial(write_log, event_log),
            decode_records,
        )
        apply_logged_amendments(membership, state)
        state = replace(state, has_trained=has_trained(kit))
        write_manifest(state_directory, kit)
        step_index = state.version.get_step_index(index)
        with open_learner(step_index, event_log) as learner:
            host.wait_for_start()
            clock = host.create_clock(settings.network.liveness_timeout_seconds / TICKS_PER_TIMEOUT)
            signer = CertificateSigner(job_id, kit.credentials, membership)
            nonce = 1 + secrets.randbits(63)

            def create_core(
                core_type: Callable[..., WorkerCore], state: DurableState
            ) -> WorkerCore:
                now = clock.read_time()
                return core_type(settings, membership, state, *learner, signer, nonce, now)

            core = create_core(WorkerCore, state)
            components = WorkerComponents(
                index=index,
                kit=kit,
                membership=membership,
                state_directory=state_directory,
                exit_stack=exit_stack,
                commit_log=commit_log,
                event_log=event_log,
                observer=observer,
                host=host,
                clock=clock,
                max_message_bytes=compute_max_message_bytes(state.owner.parameter_count),
                history_recorder=HistoryRecorder(
                    state_directory, job_id, partial(create_status, core)
                ),
                gradient_source=learner[0],
                core=core,
                create_core=create_core,
                save_result=save_result,
            )
            # This frame would keep the recovered model in memory for the whole job.
            del state
            event_log.write_event("start", f"step {step_index}, job {job_id}")
            driver = run_driver(partial(create_driver, components))
        event_log.write_event("exit", f"at round {core.committer.durable.round}")
    return driver.result
