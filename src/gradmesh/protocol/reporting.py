"""A worker's status. What it says of the other members comes from its log."""

import math
from collections.abc import Iterable

from msgspec.structs import replace

from gradmesh.protocol.consensus.members import Membership
from gradmesh.protocol.consensus.roster import format_term
from gradmesh.protocol.node import Node
from gradmesh.protocol.progress.job_state import JobState
from gradmesh.protocol.progress.ledger import Ledger
from gradmesh.protocol.progress.weights import list_member_statuses, summarize_weights
from gradmesh.protocol.wire.entries import FORK_COMMIT_LENGTH
from gradmesh.protocol.wire.masks import decode_mask, list_indexes
from gradmesh.protocol.wire.status import (
    AuditVerdict,
    CheckpointStatus,
    Finding,
    MemberStatus,
    TermStatus,
    WorkerStateName,
    WorkerStatus,
)


def create_status(node: Node) -> WorkerStatus:
    state, committed, members = node.state, node.committed_state, _list_members(node)
    term, parent = _describe_term(node), node.roles.router.parent
    summary = summarize_weights(committed.ledger, node.membership)
    unreachable = (m.index for m in members if m.state == "unreachable")
    absent = () if node.is_finished else (*unreachable, *term.lagging_workers)
    messages = node.job_log.committer.hard_state.findings
    findings = [Finding(node.index, "lost_commits", message) for message in messages]
    checkpoints = list_checkpoint_statuses(committed.ledger)
    return WorkerStatus(
        index=node.index,
        state=_get_own_state(node),
        round=node.reported_round,
        step_index=state.plan.get_cursor(node.index),
        loss=node.loss if math.isfinite(node.loss) else 0.0,
        neighbors=(parent.peer,) if parent else (),
        membership_version=node.membership.version,
        audit=judge_state(state, node.membership, absent),
        missing_workers=summary.missing_workers if node.is_finished else (),
        added_workers=dict(summary.added_workers),
        removed_workers=dict(summary.removed_workers),
        has_unverified_weights=summary.has_unverified_weights,
        members=members,
        clock=state.plan.position,
        findings=tuple(dict.fromkeys(findings + node.notices.list_findings())),
        term=term,
        model_membership_version=node.committed_version,
        start_membership_version=node.voter.start_version
        * (node.voter.is_starting or node.reported_round is None),
        final_digest=checkpoints[-1].digest if node.is_finished else b"",
        extension_rounds=state.ledger.extension_rounds,
        remaining_rounds=state.ledger.remaining_rounds
        + max(0, state.plan.round - node.job_log.durable_round),
        checkpoints=checkpoints,
        overrides=committed.ledger.overrides,
        max_position=state.ledger.reached_position,
        first_rounds=list_first_rounds(committed.ledger),
        failed_restore_version=committed.ledger.failed_restore_version,
        rate_position=committed.ledger.rate_position,
        has_unused_rate=committed.ledger.has_unused_rate,
    )


def list_checkpoint_statuses(ledger: Ledger) -> tuple[CheckpointStatus, ...]:
    return tuple(
        CheckpointStatus(
            item.index,
            item.round,
            item.model.position,
            file.size,
            file.digest,
            item.is_discarded,
            is_start=not file.entry.term,
        )
        for item in ledger.snapshots
        if (file := item.certified)
    )


def list_first_rounds(ledger: Ledger) -> dict[int, int]:
    rounds = ledger.model.accounts["first_round"] * ~ledger.workers["is_member"]
    return {index: number for index, number in enumerate(rounds.tolist()) if number}


def _describe_term(node: Node) -> TermStatus:
    election, wait = node.election, node.waits.state
    masks = (
        decode_mask(wait.required) * bool(node.wait_reason),
        node.waits.slow_mask,
        decode_mask(wait.lagging),
    )
    required, slow, lagging = (() if node.is_finished else tuple(list_indexes(m)) for m in masks)
    name = format_term(election.term)
    reason = node.wait_reason
    if reason in ("gradients", "stragglers") and node.replica.needs_restored_checkpoint:
        reason = "checkpoint"
    return TermStatus(name, election.leader, reason, required, slow, lagging)


def judge_state(
    state: JobState, membership: Membership, absent_workers: Iterable[int] = ()
) -> AuditVerdict:
    """Return the verdict of `status`, `audit`, the metrics and model files.

    The roots check the tracker sum of every round, and the ledger keeps the first failure.
    """
    ledger, is_trained = state.ledger, state.plan.round > 0
    underweighted = summarize_weights(ledger, membership).missing_workers if is_trained else ()
    missing = tuple(sorted(membership.members.keys() & {*absent_workers, *underweighted}))
    clip_state = state.clip_state
    report = AuditVerdict(
        missing_workers=missing,
        altered_sums=tuple(sorted(clip_state.list_disputed_workers())),
        failed_checks={i: clip_state.list_signers(i) for i in sorted(clip_state.failed_checks)},
    )
    if ledger.failed_index:
        return replace(report, verdict="failed", snapshot_index=ledger.failed_index)
    if not is_trained:
        return report
    has_rejections = ledger.workers["rejected_file_count"][ledger.workers["is_member"]].any()
    return replace(
        report,
        verdict="incomplete" if missing or has_rejections or report.altered_sums else "passed",
        snapshot_index=state.entry.index,
        relative_error=0.0 if state.header else None,
    )


def _get_own_state(node: Node) -> WorkerStateName:
    if node.is_finished:
        return "finished"
    return "recovering" if node.reported_round is None else "training"


def _list_members(node: Node) -> tuple[MemberStatus, ...]:
    committed_round, statuses = node.committed_state.plan.round, []
    connected_mask = node.roles.router.subtree_mask
    if node.links.live_links:
        connected_mask |= node.waits.find_connected_workers(node.roles, node.voter.is_starting)
    # Where a term can fork, a voter for its third entry has published this many rounds less.
    lag = FORK_COMMIT_LENGTH * node.election.roster.can_fork
    for status in list_member_statuses(node.state.ledger, node.membership):
        index, round_number = status.index, min(max(0, status.round - lag), committed_round)
        state: WorkerStateName = "training" if connected_mask >> index & 1 else "unreachable"
        if index == node.index:
            state, round_number = _get_own_state(node), node.job_log.durable_round
        elif node.completion.finished_mask >> index & 1:
            state, round_number = "finished", committed_round
        elif state == "training" and node.discovery.recovering_mask >> index & 1:
            state = "recovering"
        statuses.append(replace(status, state=state, round=round_number))
    return tuple(statuses)
