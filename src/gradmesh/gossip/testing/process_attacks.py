"""Replaces the core of a real worker process by an attacker's."""

import dataclasses

from gradmesh.client.run_directory import RunDirectory
from gradmesh.gossip.runtime.components import WorkerComponents
from gradmesh.gossip.steps import LocalSolver
from gradmesh.gossip.testing.attacks.core import AttackerCore
from gradmesh.gossip.testing.attacks.labels import FlippedLabels
from gradmesh.launcher.process_worker import FollowedSchedule
from gradmesh.monitoring.recorder import HistoryRecorder
from gradmesh.worker.job_worker import create_checked_trainer, create_sampler, create_worker_solver


def install_attacker(
    components: WorkerComponents, schedule: FollowedSchedule, run: RunDirectory
) -> WorkerComponents:
    """Call this before `components.core` has handled any event."""
    manifest = components.kit.manifest
    trainer = create_checked_trainer(manifest)

    def create_solver(index: int, is_flipped: bool) -> LocalSolver:
        sampler = create_sampler(manifest, index, run.find_shard(index))
        source = FlippedLabels(sampler) if is_flipped else sampler
        return create_worker_solver(manifest, trainer, source, sampler.row_count)

    context = components.core._context
    core = AttackerCore(
        schedule.get_current,
        create_solver,
        context.settings,
        context.membership,
        context.state,
        context.signer,
        context.nonce,
        components.clock.read_time(),
    )
    recorder = HistoryRecorder(
        run.get_state_directory(components.index),
        manifest.job_id,
        lambda: core.get_status(components.clock.read_time()),
    )
    return dataclasses.replace(components, core=core, history_recorder=recorder)
