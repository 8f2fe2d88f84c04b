"""Writes a trained model as a model file."""

from functools import partial
from pathlib import Path

import msgspec

from gradmesh.provisioning.manifest import Manifest
from gradmesh.training.model_file import save_model
from gradmesh.training.onnx_file import is_onnx_path, save_onnx_model
from gradmesh.training.trainer import Trainer
from gradmesh.worker.publication import TrainedModel

MODEL_FILE_NAME = "model.safetensors"


def save_trained_model(
    path: Path, manifest: Manifest, trained: TrainedModel, trainer: Trainer | None = None
) -> None:
    save_file = partial(save_model, trainer=trainer, probe=manifest.probe)
    save = save_onnx_model if is_onnx_path(path) else save_file
    save(
        path,
        trained.model,
        manifest.job.model,
        manifest.encoding,
        encode_metadata(manifest, trained),
    )


def encode_metadata(manifest: Manifest, trained: TrainedModel) -> dict[str, str]:
    """The metadata values other than `job_id` and `audit` are JSON."""
    fields = {
        "round": trained.round,
        "position": trained.position,
        "is_final": trained.is_finished,
        "is_averaged": trained.is_averaged,
        "missing_workers": trained.missing_workers,
        "applied_weights": {i: round(weight, 4) for i, weight in trained.applied_weights.items()},
        "clipped_workers": tuple(trained.clipped_workers),
        "added_workers": dict(trained.added_workers),
        "removed_workers": dict(trained.removed_workers),
    }
    if trained.has_unverified_weights:
        fields["has_unverified_weights"] = True
    if trained.altered_sums:
        fields["altered_sums"] = trained.altered_sums
    if trained.failed_changes:
        fields["failed_changes"] = trained.failed_changes
    metadata = {key: msgspec.json.encode(value).decode() for key, value in fields.items()}
    return metadata | {"job_id": manifest.job_id, "audit": trained.audit}
