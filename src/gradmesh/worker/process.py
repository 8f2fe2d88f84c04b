"""Recovers a worker's state and runs it, with any learner."""

import secrets
from collections.abc import Callable
from contextlib import AbstractContextManager, ExitStack, closing
from functools import partial
from pathlib import Path

from gradmesh.arrays import FloatVector
from gradmesh.migration.context import JobContext
from gradmesh.migration.state_directories import read_old_version, upgrade_directory
from gradmesh.migration.verification import StartVerifier
from gradmesh.monitoring.recorder import HistoryRecorder
from gradmesh.protocol import (
    TICKS_PER_TIMEOUT,
    Learner,
    Membership,
    Node,
    compute_max_packet_bytes,
    create_status,
)
from gradmesh.provisioning.kit import Kit, write_manifest
from gradmesh.storage.counter import TmpfsCounter, consume_first_start, delete_counter
from gradmesh.worker.components import WorkerComponents
from gradmesh.worker.driver import DriverFactory, WorkerDriver
from gradmesh.worker.event_log import EventLog
from gradmesh.worker.events import write_log
from gradmesh.worker.heap import raise_trim_threshold
from gradmesh.worker.host import WorkerHost
from gradmesh.worker.kit_amendments import explain_amendment_conflict
from gradmesh.worker.lifecycle import (
    ObserverFactory,
    RestartRequiredError,
    create_null_observer,
    get_worker_index,
    open_state_directory,
    run_driver,
)
from gradmesh.worker.publication import TrainedModel
from gradmesh.worker.recovery import recover_worker
from gradmesh.worker.signer import CertificateSigner


def run_learner(
    kit: Kit,
    state_directory: Path,
    create_initial_model: Callable[[], FloatVector],
    open_learner: Callable[[int, EventLog], AbstractContextManager[Learner]],
    save_result: Callable[[TrainedModel], None],
    *,
    membership: Membership | None = None,
    host: WorkerHost | None = None,
    create_observer: ObserverFactory = create_null_observer,
    create_driver: DriverFactory = WorkerDriver,
) -> TrainedModel | None:
    """Return the final model, or None if the worker was stopped or removed before it had one.

    Args:
        create_initial_model: Gives the size and the type of the model.
        open_learner: Receives the cursor of the stored log. The first task may have another.
        membership: That of `kit`. It gets the amendments of the log before `open_learner` runs.

    Raises:
        RestartRequiredError: The worker has stopped, and must open its shard and its log again.
    """
    index, manifest, host = get_worker_index(kit), kit.manifest, host or WorkerHost()
    job_id, settings = manifest.job_id, manifest.create_protocol_settings()

    with (
        ExitStack() as exit_stack,
        open_state_directory(kit, state_directory) as (disk, event_log),
        closing(TmpfsCounter(job_id, index)) as counter,
    ):
        observer, membership = create_observer(index), membership or kit.create_membership()
        write_manifest(state_directory, kit)
        context = JobContext(manifest, settings, membership)
        with explain_amendment_conflict():
            for event in upgrade_directory(disk, counter, index, context, create_initial_model):
                write_log(event_log, event)
            recovery = recover_worker(
                disk,
                counter,
                job_id,
                index,
                settings,
                membership,
                create_initial_model,
                observer,
                partial(write_log, event_log),
            )
        step_index = recovery.state.head.plan.get_cursor(index)
        with open_learner(step_index, event_log) as learner:
            raise_trim_threshold()
            host.wait_for_start()
            network = settings.apply_overrides(membership.overrides).network
            clock = host.create_clock(network.liveness_timeout_seconds / TICKS_PER_TIMEOUT)
            signer = CertificateSigner(job_id, kit.credentials, membership)
            condition = recovery.get_condition(consume_first_start(job_id, index))
            arguments = (recovery.state, recovery.store, learner, signer, condition)
            incarnation = 1 + secrets.randbelow(2**62 - 1)
            verifier = StartVerifier(context, recovery.state.hard_state.owner, signer)
            verify_start = partial(verifier.verify_offer, partial(read_old_version, disk, context))

            def create_node(node_type: Callable[..., Node]) -> Node:
                now = clock.read_time()
                return node_type(settings, membership, *arguments, incarnation, now, verify_start)

            node = create_node(Node)
            parameter_count = recovery.state.hard_state.owner.parameter_count
            components = WorkerComponents(
                index=index,
                kit=kit,
                membership=membership,
                exit_stack=exit_stack,
                event_log=event_log,
                observer=observer,
                host=host,
                clock=clock,
                max_message_bytes=compute_max_packet_bytes(parameter_count),
                history_recorder=HistoryRecorder(
                    state_directory, job_id, partial(create_status, node)
                ),
                learner=learner,
                node=node,
                create_node=create_node,
                save_result=save_result,
            )
            event_log.write_event("start", f"step {step_index}, job {job_id}, log {condition}")
            driver = run_driver(partial(create_driver, components))
        event_log.write_event("exit", f"at round {node.committed_state.plan.round}")
        if driver.result:
            # A finished worker never votes again.
            delete_counter(job_id, index)
    if driver.restart_reason:
        raise RestartRequiredError(f"worker {index} must start again, for {driver.restart_reason}")
    return driver.result
