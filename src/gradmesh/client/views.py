"""Selects the status by which a command judges the whole job: its view."""

from collections.abc import Callable, Sequence

from gradmesh.client.cluster import Cluster
from gradmesh.client.states import read_newest_state
from gradmesh.protocol import (
    AuditVerdict,
    TermStatus,
    WorkerStatus,
    list_checkpoint_statuses,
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
        checkpoints=list_checkpoint_statuses(ledger),
        removed_workers=dict(summarize_weights(ledger, membership).removed_workers),
        overrides=ledger.overrides,
    )


def _rank_view(status: WorkerStatus) -> tuple[int, ...]:
    live_count = sum(member.state != "unreachable" for member in status.members)
    # A worker that has just started has not noticed yet that it lacks a quorum.
    has_quorum = status.term.wait_reason != "quorum" and status.round is not None
    number = status.audit.snapshot_index if has_quorum else 0
    return status.membership_version, number, live_count
