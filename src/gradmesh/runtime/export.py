"""Writes a worker's durable model as a model file, also while the worker runs."""

from pathlib import Path

import msgspec

from gradmesh.arrays import FloatVector
from gradmesh.errors import GradmeshError, InputError
from gradmesh.protocol.state import Progress
from gradmesh.runtime.factory_path import allow_factory_import
from gradmesh.runtime.kit import load_kit, read_manifest
from gradmesh.runtime.manifest import Manifest
from gradmesh.runtime.run_directory import RunDirectory
from gradmesh.runtime.states import is_state_directory, read_progress, read_state
from gradmesh.training.model_file import save_model
from gradmesh.training.onnx_file import is_onnx_path, save_onnx_model


def export_model(path: Path, output_path: Path, worker_index: int | None = None) -> Progress:
    """Export from a run or a state directory, and return the progress of the exported worker.

    The output is ONNX if `output_path` ends in ".onnx", and safetensors otherwise.

    Without `worker_index`, a run gives its final model, or else its most recent one.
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
    state = read_state(path)
    if state is None or not (state.progress.has_joined or state.progress.is_finished):
        raise GradmeshError(f"{path} has no trained model; retry once the worker is training")
    save_worker_model(output_path, manifest, state.model, state.progress)
    return state.progress


def save_worker_model(
    path: Path, manifest: Manifest, model: FloatVector, progress: Progress
) -> None:
    """The metadata values other than `job_id` are JSON."""
    fields = {
        "round": progress.round,
        "is_final": progress.is_finished,
        "missing_workers": progress.missing_workers,
    }
    metadata = {key: msgspec.json.encode(value).decode() for key, value in fields.items()}
    metadata["job_id"] = manifest.job_id
    save = save_onnx_model if is_onnx_path(path) else save_model
    save(path, model, manifest.job.model, manifest.encoding, metadata)


def _select_state_directory(run: RunDirectory, worker_index: int | None) -> Path:
    membership = load_kit(run.kits_directory).create_membership()
    if worker_index is None:
        return max(map(run.get_state_directory, sorted(membership.members)), key=_rank_model)
    if not 0 <= worker_index < membership.index_count:
        raise InputError(
            f"{run.path} has no worker {worker_index}; use an index from 0 to "
            f"{membership.index_count - 1}"
        )
    return run.get_state_directory(worker_index)


def _rank_model(directory: Path) -> tuple[bool, int, bool]:
    progress = read_progress(directory)
    return (
        progress.is_finished,
        0 if progress.is_finished else progress.model_round,
        progress.has_joined,
    )
