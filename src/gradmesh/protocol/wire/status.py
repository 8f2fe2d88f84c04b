"""What a worker reports about itself and the cluster."""

from typing import Literal

from msgspec import Struct

from gradmesh.protocol.wire.settings import Overrides

WorkerStateName = Literal["recovering", "training", "unreachable", "stopped", "finished"]
# No connected quorum; members that have not started; absent workers that may have newer rounds; the
# gradients of most workers, or the step; the last few gradients; a worker that may be restarting;
# an intact copy of a restored checkpoint; a worker whose shard has rows.
WaitReason = Literal[
    "quorum",
    "start",
    "recovery",
    "gradients",
    "stragglers",
    "restart",
    "checkpoint",
    "rows",
    "catch_up",
]
# From the least to the most severe.
Verdict = Literal["passed", "incomplete", "failed"]
FindingKind = Literal["lost_commits"]
# A worker is reported as limited if its effective weight is below this. A hotspot with a weight of
# 0.9 has lowered the predicted fraud rate by 7%.
LIMITED_WEIGHT = 0.98


class MemberStatus(Struct, frozen=True):
    """One member, as the log of the reporting worker has it.

    Attributes:
        effective_weight: Below 1 if the member limits its gradient, so that its data counts less.
        commit_index: The number of its totals that the log has.
        applied_weight: Its weight in the model, as a fraction of what the objective gives it. None
            for a member without rows.
        debt: The part of the job's learning rate that it has missed and not repaid, from 0 to 1.
        rejected_file_count: The files of its shard that it cannot use.
        first_round: The first whose model has its training, or 0. Earlier checkpoints have none.
    """

    index: int
    site: str
    round: int
    state: WorkerStateName
    loss: float
    effective_weight: float = 1.0
    commit_index: int = 0
    applied_weight: float | None = None
    debt: float = 0.0
    rejected_file_count: int = 0
    first_round: int = 0

    @property
    def is_limited(self) -> bool:
        return self.effective_weight < LIMITED_WEIGHT


class AuditVerdict(Struct, frozen=True):
    """The outcome of the online audit.

    Attributes:
        snapshot_index: The latest snapshot that could be checked, or 0 if there has been none.
        relative_error: 0 if the checksums cancel, else an estimate from projections. None if no
            snapshot could be checked.
        missing_workers: The members that the verdict does not cover.
        altered_sums: As in `AuditReport`, like `failed_checks`.
    """

    verdict: Verdict = "incomplete"
    snapshot_index: int = 0
    relative_error: float | None = None
    missing_workers: tuple[int, ...] = ()
    altered_sums: tuple[int, ...] = ()
    failed_checks: dict[int, list[int]] = {}


class Finding(Struct, frozen=True):
    """Evidence that the disk of `worker` has lost synced commits, which is a tolerated fault."""

    worker: int
    kind: FindingKind
    message: str


class TermStatus(Struct, frozen=True):
    """`wait_reason` is set once no entry has arrived for a liveness timeout.

    `required_workers` may have published rounds that the others lack, so the job waits for them.
    `slow_workers` have recently kept rounds open for over half of the time, or miss them.
    `lagging_workers` are those of them that are catching up, or whose gradient or disk hangs.
    """

    name: str
    leader: int
    wait_reason: WaitReason | None = None
    required_workers: tuple[int, ...] = ()
    slow_workers: tuple[int, ...] = ()
    lagging_workers: tuple[int, ...] = ()


class CheckpointStatus(Struct, frozen=True):
    """A certified checkpoint, from which the job can be restored. `index` is that of its entry.

    Unless `is_discarded`, the present model descends from it. If `is_start`, the worker's log
    starts with it, as after an upgrade, and honest workers can have different ones.
    """

    index: int
    round: int
    position: int
    size: int
    digest: bytes
    is_discarded: bool = False
    is_start: bool = False


class WorkerStatus(Struct, frozen=True, kw_only=True):
    """One worker's report.

    Attributes:
        round: The durable round. None while recovering, because the disk may be an old copy.
        step_index: The number of minibatches consumed.
        missing_workers: The members that were absent when this worker finished.
        clock: The cluster clock, as this worker sees it.
        model_membership_version: The number of amendments that a quorum has logged.
        start_membership_version: The amendments that it had at its start, until it has caught up.
        final_digest: That of its certified final model, once it has finished.
        extension_rounds: The rounds that repairs have added so far.
        remaining_rounds: Those that are left, with the repair that the present debts would need.
        removed_workers: As in `WeightSummary`, like `added_workers`.
        failed_restore_version: As in `Ledger`, like `has_unverified_weights`.
        rejected_file_count: The files of its shard that it does not train on. The driver sets it.
        rejected_files: The path and the cause for the first few of them.
        overrides: As in `Ledger`, like `rate_position` and `has_unused_rate`.
        max_position: As `Ledger.reached_position`.
        first_rounds: That of each former member whose training is in the model.
    """

    index: int
    state: WorkerStateName
    round: int | None
    step_index: int
    loss: float
    neighbors: tuple[int, ...]
    membership_version: int
    audit: AuditVerdict
    missing_workers: tuple[int, ...]
    members: tuple[MemberStatus, ...]
    clock: int = 0
    findings: tuple[Finding, ...] = ()
    term: TermStatus
    model_membership_version: int = 0
    start_membership_version: int = 0
    final_digest: bytes = b""
    extension_rounds: int = 0
    remaining_rounds: int = 0
    checkpoints: tuple[CheckpointStatus, ...] = ()
    added_workers: dict[int, int] = {}
    removed_workers: dict[int, int] = {}
    failed_restore_version: int = 0
    rejected_file_count: int = 0
    rejected_files: tuple[str, ...] = ()
    has_unverified_weights: bool = False
    overrides: Overrides = {}
    max_position: int = 0
    first_rounds: dict[int, int] = {}
    rate_position: int = 0
    has_unused_rate: bool = False
