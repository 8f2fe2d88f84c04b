"""What a worker shows to its machine, and stores in a model file."""

from collections.abc import Mapping

from msgspec import Struct

from gradmesh.arrays import FloatVector
from gradmesh.protocol import (
    FinalCertificate,
    Membership,
    Version,
    add_late_changes,
    clear_stale_empty_flags,
    list_term_members,
    summarize_version,
)


class WorkerProgress(Struct, frozen=True):
    """`position` is that of the schedule, which can fall, and `round` never does."""

    position: int = 0
    round: int = 0
    step_index: int = 0
    loss: float = 0.0
    is_finished: bool = False


class TrainedModel(Struct, frozen=True):
    """A version as users get it. All workers have equal values for the final one.

    Attributes:
        round: The job's round, which does not fall in a rollback.
        position: The model's position in the schedule, which does.
        applied_weights: Each member's weight, as a fraction of what the objective gives it.
        missing_workers: The workers whose weight is wrong through absence or removal.
        clipped_workers: The fraction of its weight that each clipped member has retained.
    """

    model: FloatVector
    round: int
    position: int
    is_finished: bool
    applied_weights: dict[int, float]
    missing_workers: tuple[int, ...]
    clipped_workers: Mapping[int, float]


def describe_version(
    version: Version, final: FinalCertificate | None, membership: Membership
) -> TrainedModel:
    header = final.header if final else version.header
    members = list_term_members(membership, header.term)
    version = clear_stale_empty_flags(version, membership)
    summary = summarize_version(version, members)
    # The position of an import is that from which the upgraded job will resume.
    position = header.progress.round if header.is_imported else header.progress.position
    if final and version.is_restored:
        position = header.progress.best_position
    missing = add_late_changes(
        summary.missing_workers, version.state.tally, members, membership.members
    )
    return TrainedModel(
        version.state.model,
        header.progress.round,
        position,
        final is not None,
        *summary._replace(missing_workers=missing),
    )
