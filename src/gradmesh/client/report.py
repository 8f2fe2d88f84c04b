"""The outcome of a job, from the states of its stopped workers."""

import statistics
from collections import Counter, defaultdict
from collections.abc import Collection, Mapping
from pathlib import Path

from msgspec import Struct

from gradmesh.arrays import FloatVector
from gradmesh.audit.offline import AuditReport, audit_states
from gradmesh.audit.replay import audit_durable_states, select_newest_state
from gradmesh.data.reader import iterate_batches
from gradmesh.errors import GradmeshError
from gradmesh.gossip.mixing import measure_distance
from gradmesh.gossip.runtime.model_selection import select_majority_worker
from gradmesh.gossip.state import WorkerState
from gradmesh.protocol import (
    LIMITED_WEIGHT,
    AccusationReason,
    DurableState,
    Finding,
    Membership,
    get_quarantine_weight,
)
from gradmesh.provisioning.manifest import Manifest
from gradmesh.training.factory import create_trainer
from gradmesh.training.metrics import Metrics
from gradmesh.training.scoring import evaluate_parameters
from gradmesh.worker.publication import TrainedModel, describe_version

_NO_RESULT_MESSAGE = "no worker has a final model; run the same command again to resume"


class Reset(Struct, frozen=True):
    """The start of a generation, with its cause and the worker concerned."""

    generation: int
    cause: str
    worker: int | None


class RestrictedWorker(Struct, frozen=True):
    """A worker that was quarantined during the job, or that limited its gradient at the end."""

    index: int
    effective_weight: float
    is_quarantined: bool
    quarantine_reason: AccusationReason | None


class JobReport(Struct, frozen=True, kw_only=True):
    """The outcome of `train` or `simulate`.

    Attributes:
        result_worker: The worker whose model is the result.
        model_distance: The largest relative distance of a finished worker's model from the result.
        missing_workers: The members that were absent when the job ended, even if they got the
            result later.
        extension_rounds: The rounds that were added after a late reset or return.
        min_correction_factor: Below 1 if most workers found a hidden outflow at some time.
        stop_round: Set if early stopping has shortened the job to this many rounds.
        best_round: Set if early stopping has returned to this round's model.
        metrics: The result's metrics on the holdout, if the job has one.
    """

    audit: AuditReport
    result_worker: int
    model_distance: float
    consensus_tolerance: float
    missing_workers: tuple[int, ...]
    resets: tuple[Reset, ...]
    extension_rounds: int
    restricted_workers: tuple[RestrictedWorker, ...]
    min_correction_factor: float
    stop_round: int | None = None
    best_round: int | None = None
    metrics: Metrics | None = None

    @property
    def has_consensus(self) -> bool:
        return self.model_distance <= self.consensus_tolerance


def create_report(
    manifest: Manifest,
    states: Mapping[int, WorkerState],
    member_indexes: Collection[int],
    attacker_indexes: Collection[int] = (),
    selection_seed: int = 0,
) -> JobReport:
    """Audit `states`, and compare the final models of all but attackers and quarantined workers."""
    restricted = _find_restricted_workers(states)
    judged = set(member_indexes).difference(
        attacker_indexes, (worker.index for worker in restricted if worker.is_quarantined)
    )
    finished = [i for i in sorted(judged) if i in states and states[i].progress.is_finished]
    tolerance = manifest.job.tracking.consensus_tolerance
    result_worker = select_majority_worker(
        ((index, states[index]) for index in finished), tolerance, selection_seed
    )
    if result_worker is None:
        raise GradmeshError(_NO_RESULT_MESSAGE)
    result = states[result_worker]
    resets = {
        generation.number: Reset(generation.number, generation.cause, generation.worker)
        for state in states.values()
        for generation, _ in state.ledger.accounts.history
        if generation.number
    }
    # A worker that got the result late has seen only a part of the cluster, so the majority counts.
    votes = Counter(index for i in finished for index in states[i].progress.missing_workers)
    absent = {index for index, count in votes.items() if 2 * count >= len(finished)}
    return JobReport(
        audit=audit_states(states, member_indexes),
        result_worker=result_worker,
        model_distance=max(measure_distance(states[i].model, result.model) for i in finished),
        consensus_tolerance=tolerance,
        missing_workers=tuple(sorted(judged - (set(finished) - absent))),
        resets=tuple(resets[number] for number in sorted(resets)),
        extension_rounds=result.progress.extension_rounds,
        restricted_workers=restricted,
        min_correction_factor=statistics.median(
            states[i].progress.min_correction_factor for i in finished
        ),
    )


def create_tree_report(
    states: Mapping[int, DurableState], membership: Membership, findings: tuple[Finding, ...] = ()
) -> tuple[JobReport, TrainedModel]:
    """As `create_report`, for the tree engine, whose final models must have equal bytes."""
    result = select_newest_state(states.values())
    if result is None or result.final is None:
        raise GradmeshError(_NO_RESULT_MESSAGE)
    trained = describe_version(result.version, result.final, membership)
    models = (state.version.state for state in states.values() if state.final)
    others = (s.model for s in models if s.model_digest != result.version.state.model_digest)
    header, progress = result.final.header, result.final.header.progress
    report = JobReport(
        audit=audit_durable_states(states, membership.members, findings),
        result_worker=result.owner.index,
        model_distance=max((measure_distance(m, trained.model) for m in others), default=0.0),
        consensus_tolerance=0.0,
        missing_workers=trained.missing_workers,
        resets=(),
        extension_rounds=progress.repeated_rounds,
        restricted_workers=tuple(
            RestrictedWorker(*item, False, None) for item in trained.clipped_workers.items()
        ),
        min_correction_factor=1.0,
        stop_round=header.number if header.number < progress.position else None,
        best_round=progress.best_position if result.version.is_restored else None,
    )
    return report, trained


def _find_restricted_workers(states: Mapping[int, WorkerState]) -> tuple[RestrictedWorker, ...]:
    """A liar's log can name any worker, so a quarantine counts if the majority has logged it."""
    votes: dict[int | None, list[AccusationReason | None]] = defaultdict(list)
    for state in states.values():
        incidents = state.ledger.accounts.incidents
        for worker, reason in {
            i.worker: i.reason for i in incidents if i.cause == "quarantine"
        }.items():
            votes[worker].append(reason)
    workers = []
    for index, state in sorted(states.items()):
        snapshot = state.ledger.accounts.snapshot
        if 2 * len(votes[index]) > len(states):
            reason = statistics.mode(votes[index])
            workers.append(RestrictedWorker(index, get_quarantine_weight(reason), True, reason))
        elif snapshot and (weight := snapshot.declaration.effective_weight) < LIMITED_WEIGHT:
            workers.append(RestrictedWorker(index, weight, False, None))
    return tuple(workers)


def evaluate_holdout(manifest: Manifest, model: FloatVector, holdout_path: Path) -> Metrics:
    trainer = create_trainer(manifest.job.model, manifest.encoding)
    batches = iterate_batches(holdout_path, manifest.encoding)
    return evaluate_parameters(trainer, model, batches, str(holdout_path))
