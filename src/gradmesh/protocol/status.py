"""What a worker reports about itself and the cluster."""

from typing import Final, Literal

from msgspec import Struct

from gradmesh.protocol.settings import Counter

ResetCause = Literal["start", "absent", "lost_disk", "removed", "audit", "quarantine", "excess"]
WorkerStateName = Literal[
    "recovering", "training", "quarantined", "unreachable", "stopped", "finished"
]
AccusationReason = Literal[
    "excessive_outflow", "false_statement", "withheld_statement", "protocol_violation"
]
# No connected quorum; members that have not started; the gradients of most workers, or the step;
# the last few gradients; a worker that may be restarting.
WaitReason = Literal["quorum", "start", "gradients", "stragglers", "restart"]
# From the least to the most severe.
Verdict = Literal["passed", "incomplete", "failed"]
FindingKind = Literal["early_push", "early_receipt", "early_round", "lost_commits"]
# A worker that is quarantined for this reason keeps the outflow that an honest one would have.
THROTTLE_REASON: Final = "excessive_outflow"
# A worker is reported as limited if its effective weight is below this. A hotspot with a weight of
# 0.9 has lowered the predicted fraud rate by 7%.
LIMITED_WEIGHT = 0.98


def get_quarantine_weight(reason: AccusationReason | None) -> float:
    """Return the nominal effective weight of a worker that is quarantined for `reason`."""
    return 1.0 if reason == THROTTLE_REASON else 0.0


class Generation(Struct, frozen=True, array_like=True):
    """A generation, with the cause of the reset that started it and the worker concerned.

    `proposer` is the worker that started the reset and signed the other fields.
    """

    number: Counter = 0
    cause: ResetCause = "start"
    worker: Counter | None = None
    proposer: Counter | None = None
    signature: bytes = b""


class MemberStatus(Struct, frozen=True):
    """One member, from the latest heartbeat that reached the reporting worker.

    Attributes:
        effective_weight: Below 1 if the member limits its gradient, so that its data counts less.
        commit_index: The number of its commits, of which each round that it computes has one.
        applied_weight: Its weight in the model, as a fraction of what the objective gives it. None
            for a member without rows, and with the gossip engine.
    """

    index: int
    site: str
    round: int
    state: WorkerStateName
    generation: int
    loss: float
    effective_weight: float = 1.0
    quarantine_reason: AccusationReason | None = None
    commit_index: int = 0
    applied_weight: float | None = None

    @property
    def is_limited(self) -> bool:
        return self.effective_weight < LIMITED_WEIGHT and self.quarantine_reason is None


class AuditVerdict(Struct, frozen=True):
    """The outcome of the online audit.

    Attributes:
        snapshot_index: The latest snapshot that could be checked, or 0 if there has been none.
        relative_error: 0 if the checksums cancel, else an estimate from projections. None if no
            snapshot could be checked.
        missing_workers: The members that the verdict does not cover.
    """

    verdict: Verdict = "incomplete"
    snapshot_index: int = 0
    generation: int = 0
    relative_error: float | None = None
    missing_workers: tuple[int, ...] = ()


class Finding(Struct, frozen=True):
    """Evidence that `worker` published something that its disk did not hold."""

    worker: int
    kind: FindingKind
    message: str

    @property
    def is_violation(self) -> bool:
        """Lost commits are none: a replaced disk or a restored backup is a tolerated fault."""
        return self.kind != "lost_commits"


class TermStatus(Struct, frozen=True):
    """`wait_reason` is set once no version has arrived for a liveness timeout."""

    name: str
    leader: int
    wait_reason: WaitReason | None = None


class WorkerStatus(Struct, frozen=True):
    """One worker's report.

    Attributes:
        round: The durable round. None while recovering, because the disk may be an old copy.
        step_index: The number of minibatches consumed.
        generations: Every generation that this worker has been in, oldest first.
        missing_workers: The members that were absent when this worker finished.
        clock: The cluster clock, as this worker sees it.
        correction_factor: Below 1 while the worker has evidence of a hidden outflow.
    """

    index: int
    state: WorkerStateName
    round: int | None
    step_index: int
    loss: float
    neighbors: tuple[int, ...]
    membership_version: int
    generations: tuple[Generation, ...]
    audit: AuditVerdict
    missing_workers: tuple[int, ...]
    members: tuple[MemberStatus, ...]
    clock: int = 0
    findings: tuple[Finding, ...] = ()
    correction_factor: float = 1.0
    term: TermStatus | None = None
