"""Selects the status by which a command judges the whole job: its view."""

from collections.abc import Callable, Sequence

from gradmesh.audit.changes import FailedChange, list_failed_changes
from gradmesh.client.cluster import Cluster
from gradmesh.client.states import read_newest_state
from gradmesh.protocol import (
    ROUNDS_KEY,
    AuditVerdict,
    TermStatus,
    WorkerStatus,
    is_job_over,
    list_checkpoint_statuses,
    list_first_rounds,
    list_member_statuses,
    summarize_weights,
)


def select_view(statuses: Sequence[WorkerStatus], cluster: Cluster) -> WorkerStatus | None:
    """Return a status from the side of a partition that advances, or else from the larger side."""
    return select_corroborated(statuses, _rank_view, cluster) if statuses else None


def select_corroborated(
    statuses: Sequence[WorkerStatus],
    rank: Callable[[WorkerStatus], tuple[int, ...]],
    cluster: Cluster,
) -> WorkerStatus:
    """Return the status with the highest `rank` that attackers alone cannot have reported."""
    return sorted(statuses, key=rank, reverse=True)[cluster.count_false_answers(len(statuses))]


def read_stored_view(cluster: Cluster) -> WorkerStatus | None:
    """Return what the newest log of a run says. It has no term, verdict or live workers."""
    membership = cluster.membership
    if not (cluster.run and (state := read_newest_state(cluster.run, membership.members))):
        return None
    ledger, is_trained = state.head.ledger, bool(state.head.plan.round)
    checkpoints = list_checkpoint_statuses(ledger)
    is_over = is_job_over(state.committed.ledger, membership)
    return WorkerStatus(
        index=state.hard_state.owner.index,
        state="stopped",
        round=ledger.round if is_trained else None,
        step_index=0,
        loss=0.0,
        neighbors=(),
        membership_version=membership.version,
        audit=AuditVerdict(snapshot_index=state.head.entry.index if is_trained else 0),
        missing_workers=(),
        members=tuple(list_member_statuses(ledger, membership)),
        term=TermStatus("", 0),
        model_membership_version=ledger.membership_version,
        remaining_rounds=ledger.remaining_rounds,
        checkpoints=checkpoints,
        removed_workers=dict(summarize_weights(ledger, membership).removed_workers),
        overrides=ledger.overrides,
        clock=ledger.model.position,
        max_position=ledger.reached_position,
        failed_restore_version=ledger.failed_restore_version,
        rate_position=ledger.rate_position,
        has_unused_rate=ledger.has_unused_rate,
        first_rounds=list_first_rounds(ledger),
        final_digest=checkpoints[-1].digest if is_over else b"",
    )


def has_pending_extension(cluster: Cluster, view: WorkerStatus) -> bool:
    later = cluster.membership.amendments[view.model_membership_version :]
    return any(int(item.overrides.get(ROUNDS_KEY, 0)) > view.max_position for item in later)


def find_failed_changes(cluster: Cluster, view: WorkerStatus | None) -> tuple[FailedChange, ...]:
    if view is None:
        return ()
    is_over = bool(view.final_digest) and not has_pending_extension(cluster, view)
    return list_failed_changes(
        cluster.membership, view.model_membership_version, view, is_over=is_over
    )


def _rank_view(status: WorkerStatus) -> tuple[int, ...]:
    live_count = sum(member.state != "unreachable" for member in status.members)
    # A worker that has just started has not noticed yet that it lacks a quorum.
    has_quorum = status.term.wait_reason != "quorum" and status.round is not None
    number = status.audit.snapshot_index if has_quorum else 0
    return status.membership_version, number, live_count
