"""The attackers' access to the data of a job."""

from collections.abc import Callable
from pathlib import Path

from msgspec.structs import replace

from gradmesh.protocol import Learner
from gradmesh.provisioning.manifest import Manifest
from gradmesh.simulation.attacks.coalition import FlippedLabels
from gradmesh.worker.job_worker import create_checked_trainer, create_sampler, create_worker_learner


def create_job_source(
    manifest: Manifest,
    job_directory: Path,
    find_shard: Callable[[int], Path],
    index: int | None,
    is_flipped: bool,
) -> Learner:
    """The last two parameters are those of a `SourceFactory`."""
    path = job_directory / str(manifest.job.data.holdout) if index is None else find_shard(index)
    sampler = create_sampler(manifest, index or 0, path, roles=None)
    trainer = create_checked_trainer(manifest)
    source = FlippedLabels(sampler) if is_flipped else sampler
    # Attackers use every row, and `FlippedLabels` is no `CountedSource`.
    training = replace(manifest.job.training, early_stopping=False, validation_fraction=0.0)
    manifest = replace(manifest, job=replace(manifest.job, training=training))
    return create_worker_learner(manifest, trainer, source, sampler.row_count)
