"""The outcome of an audit."""

from typing import Self

from msgspec import Struct
from msgspec.structs import replace

from gradmesh.audit.changes import FailedChange
from gradmesh.audit.weights import list_underweighted_workers
from gradmesh.protocol import Finding, Verdict, WeightSummary


class AuditReport(Struct, frozen=True):
    """The outcome of an audit.

    Attributes:
        relative_error: The distance between the input of the latest step and the sum of the logged
            totals, over the norm of that sum. None if a total is missing.
        findings: What workers published although their disks did not hold it, or no longer do.
        applied_weights: Each member's weight, as a fraction of what the objective gives it.
        underweighted_workers: Those whose applied weight is outside the tolerance. They count as
            missing too, unless clipping is the cause.
        clipped_workers: Those that clipping has underweighted. They do not affect the verdict.
        added_workers: The first round of each added member that earlier steps lack.
        removed_workers: The last round of each former member whose effect remains in the model.
        altered_sums: The workers whose latest sum to the leader differs from the logs of the
            workers in it, or have failed a check by their content or three checks. They make the
            audit incomplete.
        failed_checks: For each aggregator that has failed a check, the workers that have signed
            that. An honest one fails a check if it ends before it has answered.
        has_unverified_weights: Whether an earlier release may have hidden an absence.
        failed_changes: The operator's changes that have had no effect.
    """

    passed: bool
    verdict: Verdict
    relative_error: float | None
    missing_workers: tuple[int, ...]
    violations: tuple[str, ...] = ()
    findings: tuple[Finding, ...] = ()
    applied_weights: dict[int, float] = {}
    underweighted_workers: tuple[int, ...] = ()
    clipped_workers: tuple[int, ...] = ()
    altered_sums: tuple[int, ...] = ()
    added_workers: dict[int, int] = {}
    removed_workers: dict[int, int] = {}
    failed_checks: dict[int, list[int]] = {}
    has_unverified_weights: bool = False
    failed_changes: tuple[FailedChange, ...] = ()

    def add_weights(self, summary: WeightSummary) -> Self:
        return replace(
            self,
            applied_weights=summary.applied_weights,
            underweighted_workers=list_underweighted_workers(summary.applied_weights),
            clipped_workers=tuple(summary.clipped_workers),
            added_workers=dict(summary.added_workers),
            removed_workers=dict(summary.removed_workers),
            has_unverified_weights=summary.has_unverified_weights,
        )
