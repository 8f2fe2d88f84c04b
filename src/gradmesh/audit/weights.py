"""Judges applied weights, each of which is a fraction of what the objective gives a worker."""

from collections.abc import Mapping

from gradmesh.protocol import LIMITED_WEIGHT, WeightSummary, WorkerStatus


def get_applied_weights(status: WorkerStatus) -> dict[int, float]:
    """Return the weights of the members with rows. There are none before the first round."""
    members = status.members if status.audit.snapshot_index else ()
    return {m.index: m.applied_weight for m in members if m.applied_weight is not None}


def get_weight_summary(status: WorkerStatus) -> WeightSummary:
    clipped = {m.index: m.effective_weight for m in status.members if m.is_limited}
    return WeightSummary(
        get_applied_weights(status),
        status.missing_workers,
        clipped,
        status.removed_workers,
        status.has_unverified_weights,
        status.added_workers,
    )


def is_underweighted(weight: float | None) -> bool:
    return weight is not None and weight < LIMITED_WEIGHT


def list_underweighted_workers(weights: Mapping[int, float | None]) -> tuple[int, ...]:
    return tuple(sorted(index for index, weight in weights.items() if is_underweighted(weight)))
