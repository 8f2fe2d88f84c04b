"""Writes a worker's durable model as a model file, also while the worker runs."""

import logging
from pathlib import Path

from gradmesh.client.run_directory import RunDirectory
from gradmesh.client.states import (
    is_state_directory,
    read_newest_state,
    read_state_directory,
)
from gradmesh.data.batch import Batch
from gradmesh.errors import GradmeshError, InputError
from gradmesh.protocol import Store, StoredState, replay_log
from gradmesh.provisioning.factory_path import allow_factory_import
from gradmesh.provisioning.kit import load_kit, read_manifest, read_membership
from gradmesh.storage.segments import CorruptLogError
from gradmesh.worker.job_worker import create_checked_trainer, create_worker_learner
from gradmesh.worker.model_output import save_trained_model
from gradmesh.worker.publication import (
    TrainedModel,
    describe_model,
    read_final_model,
)

_logger = logging.getLogger(__name__)


class _NoRows:
    """The `BatchSource` of a learner that only replays a log."""

    def read_batch(self, step_index: int) -> Batch:
        raise GradmeshError(f"an export has no shard, but its learner read minibatch {step_index}")


def export_model(path: Path, output_path: Path, worker_index: int | None = None) -> TrainedModel:
    """Export from a run or a state directory, and return the exported model.

    The output is ONNX if `output_path` ends in ".onnx", and safetensors otherwise.

    Without `worker_index`, a run gives the model of its newest committed round.
    """
    run = RunDirectory(path)
    if run.is_set_up:
        kit = load_kit(run.kits_directory)
        manifest, kit_amendments = kit.manifest, kit.signed_amendments
        allow_factory_import(manifest.job.model.factory, Path(run.read_record().job_directory))
        path = _select_state_directory(run, worker_index)
    elif is_state_directory(path) and worker_index is None:
        manifest, kit_amendments = read_manifest(path), ()
        allow_factory_import(manifest.job.model.factory, Path.cwd())
    else:
        raise InputError(
            f"{path} is not a run; name the --output-directory of `gradmesh train`, or, without "
            "--worker, the --state-directory of `gradmesh worker`"
        )

    def read_model(store: Store, state: StoredState) -> TrainedModel | None:
        plan = state.committed.plan
        # Only a checkpoint is certain to have the job's initial model.
        digests = {checkpoint.digest for checkpoint in state.head.plan.list_certified_checkpoints()}
        if not plan.round or (
            digests.isdisjoint(store.list_checkpoints()) and not state.hard_state.base
        ):
            return None
        membership = read_membership(
            path, max(state.hard_state.amendments, kit_amendments, key=len)
        )
        if (model := read_final_model(store, state)) is None:
            learner = create_worker_learner(
                manifest, create_checked_trainer(manifest), _NoRows(), 0, has_shard=False
            )
            replay_log(store, state, learner, state.committed.entry.index)
            model = learner.get_parameters()
        return describe_model(model, state.committed, membership)

    if (trained := read_state_directory(path, read_model, _raise_corruption_error)) is None:
        raise GradmeshError(f"{path} has no trained model; retry once the worker is training")
    save_trained_model(output_path, manifest, trained)
    return trained


def _select_state_directory(run: RunDirectory, worker_index: int | None) -> Path:
    membership = load_kit(run.kits_directory).create_membership()
    if worker_index is None:
        errors: list[CorruptLogError] = []
        newest = read_newest_state(run, membership.members, errors.append)
        if errors and newest is None:
            _raise_corruption_error(errors[0])
        for error in errors:
            _log_corruption_warning(error)
        worker_index = newest.hard_state.owner.index if newest else None
    if worker_index is None:
        raise GradmeshError(f"{run.path} has no trained model; retry once it is training")
    if not 0 <= worker_index < membership.index_count:
        raise InputError(
            f"{run.path} has no worker {worker_index}; use an index from 0 to "
            f"{membership.index_count - 1}"
        )
    return run.get_state_directory(worker_index)


def _raise_corruption_error(error: CorruptLogError) -> None:
    raise CorruptLogError(
        f"{error} Export from a worker with an intact log, or start this one, which recovers the "
        "intact records and fetches the model from its peers."
    ) from None


def _log_corruption_warning(error: CorruptLogError) -> None:
    _logger.warning("%s It is skipped, and may have had a further trained model.", error)
