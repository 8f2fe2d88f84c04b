"""The outcome of a job, from the states of its stopped workers."""

from collections.abc import Callable, Mapping
from pathlib import Path

from msgspec import Struct

from gradmesh.arrays import FloatVector
from gradmesh.audit.offline import AuditReport
from gradmesh.audit.replay import audit_durable_states, count_final_models
from gradmesh.client.rejected_files import WorkerRejections
from gradmesh.client.run_directory import RunDirectory
from gradmesh.client.states import (
    StateCache,
    read_durable_states,
    read_findings,
    read_state_directory,
)
from gradmesh.data.reader import iterate_batches
from gradmesh.errors import GradmeshError
from gradmesh.protocol import Finding, Membership, StoredState, is_job_over, list_member_statuses
from gradmesh.provisioning.kit import Kit
from gradmesh.provisioning.manifest import Manifest
from gradmesh.training.baseline import compare_with_constant
from gradmesh.training.factory import create_trainer
from gradmesh.training.metrics import Metrics
from gradmesh.training.scoring import evaluate_parameters
from gradmesh.worker.publication import TrainedModel, describe_model, read_final_model

_NO_RESULT_MESSAGE = "no worker has a final model; run the same command again to resume"


class RestrictedWorker(Struct, frozen=True):
    """A worker whose gradients were clipped, to `effective_weight` times their size."""

    index: int
    effective_weight: float


class JobReport(Struct, frozen=True, kw_only=True):
    """The outcome of `train` or `simulate`.

    Attributes:
        result_worker: The worker whose model is the result.
        has_consensus: Whether all finished workers have the same model, byte for byte.
        missing_workers: The members that do not have the objective's weight in the model.
        extension_rounds: The rounds that were repeated, to restore the weight of late workers.
        added_workers: The first round of each added member that earlier steps lack.
        removed_workers: The last round of each former member whose effect remains in the model.
        stop_round: Set if early stopping has shortened the job to this many rounds.
        best_round: Set if early stopping has returned to the model of this schedule position.
        metrics: The result's metrics on the holdout, if the job has one.
    """

    audit: AuditReport
    result_worker: int
    has_consensus: bool
    missing_workers: tuple[int, ...]
    extension_rounds: int
    restricted_workers: tuple[RestrictedWorker, ...]
    added_workers: dict[int, int] = {}
    removed_workers: dict[int, int] = {}
    stop_round: int | None = None
    best_round: int | None = None
    metrics: Metrics | None = None
    rejected_files: tuple[WorkerRejections, ...] = ()


def create_report(
    states: Mapping[int, StoredState],
    membership: Membership,
    read_model: Callable[[int], FloatVector | None],
    findings: tuple[Finding, ...] = (),
) -> tuple[JobReport, TrainedModel]:
    """`read_model` returns the final model of the worker with an index, if that has it."""
    for index, state in sorted(states.items()):
        is_over = is_job_over(state.committed.ledger, membership)
        if is_over and (model := read_model(index)) is not None:
            break
    else:
        raise GradmeshError(_NO_RESULT_MESSAGE)
    trained, ledger = describe_model(model, state.committed, membership), state.committed.ledger
    report = JobReport(
        audit=audit_durable_states(states, membership, findings),
        result_worker=index,
        has_consensus=count_final_models(states.values(), membership) <= 1,
        missing_workers=trained.missing_workers,
        added_workers=dict(trained.added_workers),
        removed_workers=dict(trained.removed_workers),
        extension_rounds=ledger.extension_rounds,
        restricted_workers=tuple(
            RestrictedWorker(*item) for item in trained.clipped_workers.items()
        ),
        stop_round=ledger.round - ledger.skipped_rounds if ledger.skipped_rounds else None,
        rejected_files=tuple(
            WorkerRejections(member.index, member.rejected_file_count)
            for member in list_member_statuses(ledger, membership)
            if member.rejected_file_count
        ),
        best_round=trained.position if trained.position < ledger.plan.position else None,
    )
    return report, trained


def create_run_report(run: RunDirectory, kit: Kit) -> tuple[JobReport, TrainedModel]:
    def read_model(index: int) -> FloatVector | None:
        return read_state_directory(run.get_state_directory(index), read_final_model, cache=cache)

    cache = StateCache(run.kits_directory)
    states, membership = read_durable_states(run, kit)
    return create_report(states, membership, read_model, read_findings(run, states))


def evaluate_holdout(manifest: Manifest, model: FloatVector, holdout_path: Path) -> Metrics:
    trainer = create_trainer(manifest.job.model, manifest.encoding)
    batches = iterate_batches(holdout_path, manifest.encoding)
    metrics = evaluate_parameters(trainer, model, batches, str(holdout_path))
    compare_with_constant(metrics.log_loss, metrics.positive_rate, str(holdout_path))
    return metrics
