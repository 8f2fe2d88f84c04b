"""Replaces the node of a real worker process by an attacker's."""

import dataclasses
from functools import partial
from pathlib import Path

from gradmesh.client.run_directory import RunDirectory
from gradmesh.launcher.process_worker import FollowedSchedule
from gradmesh.monitoring.recorder import HistoryRecorder
from gradmesh.protocol import create_status
from gradmesh.simulation.attacks import AttackerCore, Coalition
from gradmesh.simulation.attacks.job_sources import create_job_source
from gradmesh.worker.components import WorkerComponents


def install_attacker_core(
    components: WorkerComponents, schedule: FollowedSchedule, run: RunDirectory
) -> WorkerComponents:
    """Call this before `components.node` has handled any event."""
    manifest, job_directory = components.kit.manifest, Path(run.read_record().job_directory)
    create_source = partial(create_job_source, manifest, job_directory, run.find_shard)
    node_type = partial(AttackerCore, Coalition(schedule.get_current, create_source))
    node = components.create_node(node_type)
    recorder = HistoryRecorder(
        run.get_state_directory(components.index), manifest.job_id, partial(create_status, node)
    )
    return dataclasses.replace(components, node=node, history_recorder=recorder)
