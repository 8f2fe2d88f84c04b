"""What a worker shows to its machine, and stores in a model file."""

from collections.abc import Mapping

from msgspec import Struct

from gradmesh.arrays import FloatVector
from gradmesh.audit.changes import FailedChange, find_logged_failures
from gradmesh.protocol import (
    CheckpointId,
    JobState,
    Membership,
    Store,
    StoredState,
    Verdict,
    is_job_over,
    judge_state,
    read_checkpoint,
    summarize_weights,
)


class WorkerProgress(Struct, frozen=True):
    """`position` is that of the schedule, which can fall, and `round` never does."""

    position: int = 0
    round: int = 0
    step_index: int = 0
    loss: float = 0.0
    is_finished: bool = False


class TrainedModel(Struct, frozen=True):
    """A model as users get it. All workers have equal values for the final one.

    Attributes:
        round: The job's round, which does not fall in a repair or a restore.
        position: The model's position in the schedule, which does.
        applied_weights: Each member's weight, as a fraction of what the objective gives it.
        missing_workers: The members whose weight is too low through absence.
        clipped_workers: The fraction of its weight that each clipped member has retained.
        removed_workers: The last round of each former member whose training is in the model.
        has_unverified_weights: Whether an earlier release may have hidden an absence.
        added_workers: The first round of each added member that earlier steps lack.
        audit: The online audit of all its steps. "incomplete" if it lacks workers or files.
        is_averaged: Whether it is the moving average of a continuous job.
    """

    model: FloatVector
    round: int
    position: int
    is_finished: bool
    applied_weights: dict[int, float]
    missing_workers: tuple[int, ...]
    clipped_workers: Mapping[int, float]
    removed_workers: Mapping[int, int] = {}
    has_unverified_weights: bool = False
    added_workers: Mapping[int, int] = {}
    audit: Verdict = "incomplete"
    is_averaged: bool = False
    failed_changes: tuple[FailedChange, ...] = ()
    altered_sums: tuple[int, ...] = ()


def describe_model(model: FloatVector, state: JobState, membership: Membership) -> TrainedModel:
    ledger, summary = state.ledger, summarize_weights(state.ledger, membership)
    verdict = judge_state(state, membership)
    return TrainedModel(
        model,
        ledger.round,
        ledger.model_position,
        is_job_over(ledger, membership),
        *summary,
        audit=verdict.verdict,
        altered_sums=verdict.altered_sums,
        failed_changes=find_logged_failures(ledger, membership),
    )


def find_final_checkpoint(store: Store, state: StoredState) -> CheckpointId | None:
    """Return None unless the job has finished, and this worker has its result."""
    plan = state.committed.plan
    final = plan.checkpoints[-1].certified if plan.is_final else None
    return final if final and final.digest in store.list_checkpoints() else None


def read_final_model(store: Store, state: StoredState) -> FloatVector | None:
    """As `find_final_checkpoint`. Raise LookupError if the checkpoint is damaged."""
    final = find_final_checkpoint(store, state)
    return read_checkpoint(store, final).learner_state.parameters if final else None
