"""Builds a worker's status from its published state and its gossip tables."""

from msgspec.structs import replace

from gradmesh.gossip.accounts import find_unexplained_alarms
from gradmesh.gossip.context import WorkerContext
from gradmesh.gossip.heartbeats import Phase
from gradmesh.gossip.settlement import find_lost_commits
from gradmesh.protocol import (
    AccusationReason,
    AuditVerdict,
    MemberStatus,
    WorkerStateName,
    WorkerStatus,
)


def create_status(
    context: WorkerContext, quarantined: dict[int, AccusationReason], now: float
) -> WorkerStatus:
    published, accounts = context.commits.published, context.state.ledger.accounts
    phase = published.phase if published else Phase.RECOVERING
    progress = published.progress if published else context.state.progress
    live_indexes = set(context.get_view(now).live_indexes.tolist())
    # The verdict itself names a quarantined worker whose term it needed and lacked.
    unreachable = context.membership.members.keys() - live_indexes - quarantined.keys()
    verdict = context.audit_table.get_verdict(unreachable)
    findings = context.state.findings
    if find_unexplained_alarms(accounts.incidents) or any(f.is_violation for f in findings):
        verdict = replace(verdict, verdict="failed")
    elif verdict.verdict == "passed" and _is_verdict_stale(context, verdict):
        verdict = replace(verdict, verdict="incomplete")
    return WorkerStatus(
        index=context.index,
        state=_get_state_name(phase, is_live=True, is_quarantined=context.index in quarantined),
        round=get_reported_round(context),
        step_index=progress.step_index,
        loss=progress.loss,
        neighbors=tuple(sorted(set(context.neighborhood.neighbors))),
        membership_version=context.membership.version,
        generations=tuple(generation for generation, _ in accounts.history),
        audit=verdict,
        missing_workers=progress.missing_workers,
        members=_describe_members(context, quarantined, live_indexes),
        clock=context.get_view(now).clock,
        findings=findings,
        correction_factor=context.state.progress.correction_factor,
    )


def get_reported_round(context: WorkerContext) -> int | None:
    # The heartbeat may be a few rounds behind the log, and no later message may show less.
    return context.heartbeats.own_round if context.commits.published else None


def _is_verdict_stale(context: WorkerContext, verdict: AuditVerdict) -> bool:
    """Return whether `verdict` predates a possible loss of mass, or the end of a finished job."""
    ledger = context.state.ledger
    return (
        verdict.generation < ledger.generation.number
        or ledger.find_incident(verdict.generation) is not None
        or bool(find_lost_commits(context))
        or (context.state.progress.is_finished and verdict.snapshot_index < ledger.snapshot_index)
    )


def _describe_members(
    context: WorkerContext, quarantined: dict[int, AccusationReason], live_indexes: set[int]
) -> tuple[MemberStatus, ...]:
    rows = context.heartbeats.rows[["round", "phase", "generation", "loss"]].tolist()
    terms = context.audit_table.rows[["version", "effective_weight"]].tolist()
    commit_indexes = context.heartbeats.get_commit_indexes()
    members = []
    for index, member in sorted(context.membership.members.items()):
        round_number, phase, generation, loss = rows[index]
        state = _get_state_name(
            phase, is_live=index in live_indexes, is_quarantined=index in quarantined
        )
        weight = terms[index][1] if terms[index][0] else 1.0
        members.append(
            MemberStatus(
                index,
                member.site,
                round_number,
                state,
                generation,
                loss,
                weight,
                quarantined.get(index),
                commit_indexes[index],
            )
        )
    return tuple(members)


def _get_state_name(phase: int, *, is_live: bool, is_quarantined: bool) -> WorkerStateName:
    if phase == Phase.FINISHED:
        return "finished"
    if not is_live:
        return "unreachable"
    if is_quarantined:
        return "quarantined"
    return "training" if phase >= Phase.TRAINING else "recovering"
