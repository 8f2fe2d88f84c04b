"""Writes a worker's durable model as a model file, also while the worker runs."""

from pathlib import Path

import msgspec

from gradmesh.arrays import FloatVector
from gradmesh.client.run_directory import RunDirectory
from gradmesh.client.states import (
    is_state_directory,
    iterate_states,
    read_durable_state,
    read_newest_state,
    read_state,
)
from gradmesh.errors import GradmeshError, InputError
from gradmesh.gossip.runtime.model_selection import has_trained_model, select_majority_worker
from gradmesh.gossip.state import Progress
from gradmesh.provisioning.factory_path import allow_factory_import
from gradmesh.provisioning.kit import load_kit, read_manifest, read_membership
from gradmesh.provisioning.manifest import Manifest
from gradmesh.training.model_file import save_model
from gradmesh.training.onnx_file import is_onnx_path, save_onnx_model
from gradmesh.worker.publication import TrainedModel, describe_version


def export_model(
    path: Path, output_path: Path, worker_index: int | None = None
) -> Progress | TrainedModel:
    """Export from a run or a state directory, and return the progress of the exported worker.

    The output is ONNX if `output_path` ends in ".onnx", and safetensors otherwise.

    Without `worker_index`, a run gives the recent model that a majority of its workers agrees with.
    """
    run = RunDirectory(path)
    if run.is_set_up:
        manifest = read_manifest(run.kits_directory)
        allow_factory_import(manifest.job.model.factory, Path(run.read_record().job_directory))
        path = _select_state_directory(run, worker_index)
    elif is_state_directory(path) and worker_index is None:
        manifest = read_manifest(path)
        allow_factory_import(manifest.job.model.factory, Path.cwd())
    else:
        raise InputError(
            f"{path} is not a run; name the --output-directory of `gradmesh train`, or, without "
            "--worker, the --state-directory of `gradmesh worker`"
        )
    if manifest.job.tracking.engine == "trees":
        if (durable := read_durable_state(path)) and durable.version.id.number:
            membership = read_membership(path, durable.amendments)
            trained = describe_version(durable.version, durable.final, membership)
            save_trained_model(output_path, manifest, trained)
            return trained
    elif (state := read_state(path)) and has_trained_model(state.progress):
        save_worker_model(output_path, manifest, state.model, state.progress)
        return state.progress
    raise GradmeshError(f"{path} has no trained model; retry once the worker is training")


def save_trained_model(path: Path, manifest: Manifest, trained: TrainedModel) -> None:
    save_worker_model(path, manifest, trained.model, trained)


def save_worker_model(
    path: Path, manifest: Manifest, model: FloatVector, progress: Progress | TrainedModel
) -> None:
    """The metadata values other than `job_id` are JSON."""
    fields = {
        "round": progress.round,
        "is_final": progress.is_finished,
        "missing_workers": progress.missing_workers,
    }
    if isinstance(progress, TrainedModel):
        fields["applied_weights"] = {i: round(w, 4) for i, w in progress.applied_weights.items()}
        fields["clipped_workers"] = tuple(progress.clipped_workers)
    metadata = {key: msgspec.json.encode(value).decode() for key, value in fields.items()}
    metadata["job_id"] = manifest.job_id
    save = save_onnx_model if is_onnx_path(path) else save_model
    save(path, model, manifest.job.model, manifest.encoding, metadata)


def _select_state_directory(run: RunDirectory, worker_index: int | None) -> Path:
    kit = load_kit(run.kits_directory)
    membership = kit.create_membership()
    if worker_index is None and kit.manifest.job.tracking.engine == "trees":
        newest = read_newest_state(run, membership.members)
        worker_index = newest.owner.index if newest else None
    elif worker_index is None:
        states = iterate_states(run, sorted(membership.members))
        tolerance = kit.manifest.job.tracking.consensus_tolerance
        worker_index = select_majority_worker(states, tolerance, kit.compute_secret_seed())
    if worker_index is None:
        raise GradmeshError(f"{run.path} has no trained model; retry once it is training")
    if not 0 <= worker_index < membership.index_count:
        raise InputError(
            f"{run.path} has no worker {worker_index}; use an index from 0 to "
            f"{membership.index_count - 1}"
        )
    return run.get_state_directory(worker_index)
