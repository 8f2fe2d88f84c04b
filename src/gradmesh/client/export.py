"""Writes a job's model as a model file, from a worker's disk or over the network."""

import logging
import math
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

from msgspec.structs import replace

from gradmesh.client.amendments import update_membership
from gradmesh.client.audit import list_disagreements
from gradmesh.client.cluster import Cluster, open_cluster
from gradmesh.client.download import download_checkpoint
from gradmesh.client.model_quality import check_constant_model, check_live_quality
from gradmesh.client.run_directory import RunDirectory
from gradmesh.client.states import (
    StateCache,
    is_state_directory,
    read_newest_state,
    read_state_directory,
)
from gradmesh.client.views import has_pending_extension
from gradmesh.data.batch import Batch
from gradmesh.errors import GradmeshError, InputError
from gradmesh.paths import path_exists
from gradmesh.protocol import (
    Checkpoint,
    Membership,
    Store,
    StoredState,
    decode_job_state,
    is_job_over,
    read_checkpoint,
    replay_log,
)
from gradmesh.provisioning.factory_path import allow_factory_import
from gradmesh.provisioning.kit import (
    CERTIFICATE_FILE_NAME,
    load_kit,
    read_amendments,
)
from gradmesh.provisioning.manifest import Manifest
from gradmesh.storage.segments import CorruptLogError
from gradmesh.training.model_file import save_tensors
from gradmesh.training.module_state import read_module_state
from gradmesh.training.moving_average import (
    MEMORY_DECAY_COUNT,
    AveragingLearner,
    get_average,
    select_average,
)
from gradmesh.training.onnx_file import is_onnx_path
from gradmesh.training.trainer import Trainer
from gradmesh.worker.job_worker import (
    add_missing_tensors,
    create_checked_trainer,
    create_worker_learner,
)
from gradmesh.worker.model_output import encode_metadata, save_trained_model
from gradmesh.worker.publication import (
    TrainedModel,
    describe_model,
    read_final_model,
)

_logger = logging.getLogger(__name__)


class _MissingRowsError(Exception):
    """A step repeats the module's forward pass, because that writes to the model."""


class _NoRows:
    """The `BatchSource` of a learner that only replays a log."""

    def read_batch(self, step_index: int) -> Batch:
        raise _MissingRowsError(step_index)


def export_model(path: Path, output_path: Path, worker_index: int | None = None) -> TrainedModel:
    """Export from a run, a kit or a state directory, and return the exported model.

    The output is ONNX if `output_path` ends in ".onnx", and safetensors otherwise.

    Without `worker_index`, a run gives the model of its newest committed round. A kit gives
    that of the running job's newest checkpoint. For a continuous job, both are the moving average.
    """
    run = RunDirectory(path)
    if path_exists(path / CERTIFICATE_FILE_NAME):
        if (cluster := open_cluster(path)).run is None:
            deployed = _export_deployment(cluster, output_path, worker_index)
            check_live_quality(path, cluster.kit.manifest)
            return deployed
        run = cluster.run or run
    if run.is_set_up:
        cache, kit_amendments = StateCache(run.kits_directory), read_amendments(run.kits_directory)
        manifest = cache.manifest
        allow_factory_import(manifest.job.model.factory, Path(run.read_record().job_directory))
        directories = _iterate_state_directories(run, worker_index)
    elif is_state_directory(path) and worker_index is None:
        cache, kit_amendments, directories = StateCache(path), (), iter([path])
        manifest = cache.manifest
        allow_factory_import(manifest.job.model.factory, Path.cwd())
    else:
        raise InputError(
            f"{path} is not a run; name the --output-directory of `gradmesh train`, or, without "
            "--worker, a kit or the --state-directory of `gradmesh worker`"
        )

    def export_state(store: Store, state: StoredState) -> TrainedModel | None:
        plan = state.committed.plan
        # Only a checkpoint is certain to have the job's initial model.
        digests = {checkpoint.digest for checkpoint in state.head.plan.list_certified_checkpoints()}
        if not plan.round or (
            digests.isdisjoint(store.list_checkpoints()) and not state.hard_state.base
        ):
            return None
        amendments = max(state.hard_state.amendments, kit_amendments, key=len)
        membership = cache.create_context(amendments).membership
        if membership.has_later_restore(state.committed.ledger.membership_version):
            _logger.warning("a restore is pending, and will discard training that this model has")
        # A replay of the later entries can need a program's optimizer, or the worker's rows.
        with suppress(_MissingRowsError):
            if manifest.job.model.kind != "external":
                trainer = create_checked_trainer(manifest)
                trained = _compute_model(store, state, manifest, membership, trainer)
                _check_audit(trained, output_path)
                save_trained_model(output_path, manifest, trained, trainer)
                check_constant_model(manifest, trainer, trained.model)
                return trained
        if (checkpoint := _read_newest_checkpoint(store, state)) is None:
            raise GradmeshError(
                f"{path} has no trained model in a checkpoint of this release, and only a worker "
                "can replay this model's log; let the job train until its next checkpoint"
            )
        is_finished = is_job_over(state.committed.ledger, membership)
        return _export_checkpoint(checkpoint, output_path, manifest, membership, is_finished)

    errors: list[CorruptLogError] = []
    for path in directories:
        error_count = len(errors)
        if trained := read_state_directory(path, export_state, errors.append, cache):
            for error in errors:
                _log_corruption_warning(error)
            if run.is_set_up:
                check_live_quality(run.path, manifest)
            return trained
        if len(errors) == error_count:
            break
    if errors:
        _raise_corruption_error(errors[0])
    raise GradmeshError(f"{path} has no trained model; retry once the worker is training")


def _compute_model(
    store: Store, state: StoredState, manifest: Manifest, membership: Membership, trainer: Trainer
) -> TrainedModel:
    if (model := read_final_model(store, state)) is not None:
        return describe_model(model, state.committed, membership)
    manifest = add_missing_tensors(manifest, trainer)
    learner = create_worker_learner(manifest, trainer, _NoRows(), 0, has_shard=False)
    replay_log(store, state, learner, state.committed.entry.index)
    trained = describe_model(learner.get_parameters(), state.committed, membership)
    if isinstance(learner, AveragingLearner) and state.committed.plan.needs_gradients:
        average = learner.select_average(trainer)
        return trained if average is None else replace(trained, model=average, is_averaged=True)
    return trained


def _read_newest_checkpoint(store: Store, state: StoredState) -> Checkpoint | None:
    digests = store.list_checkpoints()
    for item in reversed(state.committed.ledger.snapshots):
        if item.certified and item.certified.digest in digests and not item.is_discarded:
            return read_checkpoint(store, item.certified) if item.model.position else None
    return None


def _export_deployment(
    cluster: Cluster, output_path: Path, worker_index: int | None
) -> TrainedModel:
    if worker_index is not None:
        raise InputError("--worker needs a run; remove it, because a kit gives the certified model")
    cluster, manifest = update_membership(cluster), cluster.kit.manifest
    allow_factory_import(manifest.job.model.factory, Path.cwd())
    # No checkpoint shows these violations. A worker that is cut off may lack any change.
    answers = cluster.query_members().answers
    quorum_answers = [answer for answer in answers if answer.status.term.wait_reason != "quorum"]
    if violations := list_disagreements(cluster, quorum_answers or answers):
        raise GradmeshError(f"{output_path} was not written: {'; '.join(violations)}")
    checkpoint, view = download_checkpoint(cluster)
    if view.round is None or view.term.wait_reason == "quorum":
        _logger.warning(
            "the workers that answer have no quorum, or are recovering, so others may have a "
            "newer model; `gradmesh status` shows their state"
        )
    is_finished = not (view.remaining_rounds or has_pending_extension(cluster, view))
    return _export_checkpoint(checkpoint, output_path, manifest, cluster.membership, is_finished)


def _export_checkpoint(
    checkpoint: Checkpoint,
    output_path: Path,
    manifest: Manifest,
    membership: Membership,
    is_job_finished: bool,
) -> TrainedModel:
    state, learner_state = decode_job_state(checkpoint.job_state), checkpoint.learner_state
    trainer = None if manifest.job.model.kind == "external" else create_checked_trainer(manifest)
    average, model = None, learner_state.parameters
    if trainer is None:
        layout, buffer_names, integers, mask_age, written_values = read_module_state(learner_state)
        # Only the final checkpoint has the loop's writes after its step.
        if written_values and not state.ledger.has_result:
            tensors = layout.split_vector(model := model.copy())
            for name, values in written_values.items():
                tensors[name][...] = values
    else:
        layout, buffer_names, integers = trainer.layout, getattr(trainer, "buffer_names", []), {}
        mask_age = math.inf
    training = manifest.job.apply_overrides(membership.overrides).training
    spans_change = mask_age < MEMORY_DECAY_COUNT * training.decay_rounds
    if training.is_continuous and not (state.ledger.has_result or spans_change):
        average = select_average(get_average(learner_state), model, layout, buffer_names)
    model = model if average is None else average
    trained = replace(
        describe_model(model, state, membership),
        is_finished=state.ledger.has_result and is_job_finished,
        is_averaged=average is not None,
    )
    _check_audit(trained, output_path)
    if trainer is not None:
        save_trained_model(output_path, manifest, trained, trainer)
        check_constant_model(manifest, trainer, model)
    elif is_onnx_path(output_path):
        raise InputError(
            f"{output_path}: ONNX needs the module's code, which only your program has; export a "
            ".safetensors file, load it into the module, and call torch.onnx.export"
        )
    else:
        save_tensors(
            output_path, layout.split_vector(model) | integers, encode_metadata(manifest, trained)
        )
    return trained


def _check_audit(trained: TrainedModel, output_path: Path) -> None:
    """A model that lacks a worker is usable. One with a wrong step must replace no other."""
    if trained.audit == "failed":
        raise GradmeshError(
            f"{output_path} was not written: the audit has failed, because the sum of a round was "
            "wrong; `gradmesh audit` has the details"
        )


def _iterate_state_directories(run: RunDirectory, worker_index: int | None) -> Iterator[Path]:
    """Yield the newest first. A checkpoint can be damaged although its worker's log is intact."""
    membership = load_kit(run.kits_directory).create_membership()
    if worker_index is not None:
        if not 0 <= worker_index < membership.index_count:
            raise InputError(
                f"{run.path} has no worker {worker_index}; use an index from 0 to "
                f"{membership.index_count - 1}"
            )
        yield run.get_state_directory(worker_index)
        return
    errors: list[CorruptLogError] = []
    indexes = set(membership.members)
    if (newest := read_newest_state(run, indexes, errors.append)) is None:
        if errors:
            _raise_corruption_error(errors[0])
        raise GradmeshError(f"{run.path} has no trained model; retry once it is training")
    for error in errors:
        _log_corruption_warning(error)
    while newest:
        yield run.get_state_directory(index := newest.hard_state.owner.index)
        indexes.remove(index)
        newest = read_newest_state(run, indexes)


def _raise_corruption_error(error: CorruptLogError) -> None:
    raise CorruptLogError(
        f"{error} Export from a worker with an intact log, or start this one, which recovers the "
        "intact records and fetches the model from its peers."
    ) from None


def _log_corruption_warning(error: CorruptLogError) -> None:
    _logger.warning("%s It is skipped, and may have had a further trained model.", error)
