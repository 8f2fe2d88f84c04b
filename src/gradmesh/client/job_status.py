"""The result of `gradmesh status`."""

from msgspec import Struct

from gradmesh.audit.changes import FailedChange
from gradmesh.client.rejected_files import WorkerRejections
from gradmesh.monitoring.quality import SiteQuality
from gradmesh.protocol import Overrides, TermStatus, Verdict, WorkerStateName


class WorkerSummary(Struct, kw_only=True):
    """One member.

    Attributes:
        round: None if the worker of a deployment is unreachable or recovering, or if the worker of
            a run has lost every record of its round.
        pid: None unless the worker is running as part of a local run.
        applied_weight: As in `MemberStatus`. None before the first round.
        debt: As in `MemberStatus`.
        newest_row_age_seconds: None without `data.time_column`, and until the worker has reported.
    """

    index: int
    round: int | None
    state: WorkerStateName
    pid: int | None = None
    site: str
    loss: float | None = None
    effective_weight: float = 1.0
    applied_weight: float | None = None
    debt: float = 0.0
    newest_row_age_seconds: float | None = None


class JobStatus(Struct, frozen=True, kw_only=True):
    """`audit` and `term` are None if no worker answered.

    `outdated_workers` have answered, and lack an amendment of the kit. `repeat_position` is the
    position in the schedule while the job repeats rounds, and None otherwise. `has_lost_defense`
    is set while removals have left too few members for the defense. `expected_last_round`
    includes the repair that the present debts need. `has_pending_change` is set while no quorum has
    logged an amendment of the kit. `settings` has the keys that the log has changed. Both numbers
    of rounds are None until a continuous job is told to finish.
    """

    job_id: str
    total_rounds: int | None
    audit: Verdict | None
    term: TermStatus | None = None
    quorum_size: int
    workers: list[WorkerSummary]
    outdated_workers: list[int] = []
    repeat_position: int | None = None
    has_lost_defense: bool = False
    expected_last_round: int | None = None
    has_pending_change: bool = False
    rejected_files: tuple[WorkerRejections, ...] = ()
    quality: list[SiteQuality] = []
    has_validation_rows: bool = False
    is_continuous: bool = False
    settings: Overrides = {}
    failed_changes: tuple[FailedChange, ...] = ()
    altered_sums: tuple[int, ...] = ()
