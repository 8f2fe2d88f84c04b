"""A worker's status. What it says of the other members comes from its latest version."""

import math

from gradmesh.protocol.core import WorkerCore
from gradmesh.protocol.exchange.tally import (
    Presence,
    find_missing_workers,
    get_presence_mask,
    resize_tally,
)
from gradmesh.protocol.exchange.versions import Header
from gradmesh.protocol.exchange.weights import add_late_changes, summarize_weights
from gradmesh.protocol.membership.admission import get_amendment_count
from gradmesh.protocol.membership.roster import format_term, list_indexes, list_term_members
from gradmesh.protocol.status import (
    AuditVerdict,
    MemberStatus,
    TermStatus,
    WorkerStateName,
    WorkerStatus,
)


def create_status(core: WorkerCore) -> WorkerStatus:
    version, control, election = core.relay.version, core.control, core.control.election
    members, final = _list_members(core), control.completion.final
    header = final.header if final and core.is_finished else version.header
    final_members = list_term_members(core.membership, header.term)
    missing: tuple[int, ...] = ()
    if core.is_finished:
        tally, indexes = version.state.tally, core.membership.members.keys()
        missing = add_late_changes(
            find_missing_workers(tally, final_members), tally, final_members, indexes
        )
    stalled_mask = get_presence_mask(version.state.tally, Presence.CONNECTED)
    absent = tuple(
        m.index for m in members if m.state == "unreachable" or stalled_mask >> m.index & 1
    )
    return WorkerStatus(
        index=core.index,
        state=_get_own_state(core),
        round=core.reported_round,
        step_index=version.get_step_index(core.index),
        loss=_get_finite_loss(core.committer.durable.loss),
        neighbors=tuple(sorted({link.peer for link in control.router.parents})),
        membership_version=core.membership.version,
        audit=create_verdict(header, missing if core.is_finished else absent),
        missing_workers=missing,
        members=members,
        clock=header.progress.position,
        model_membership_version=header.membership_version,
        start_membership_version=get_amendment_count(core.admission.nonce),
        final_digest=header.digest if core.is_finished and not header.is_imported else b"",
        findings=core.committer.pending.list_findings(),
        term=TermStatus(
            format_term(election.term),
            election.leader,
            control.wait_reason,
            tuple(list_indexes(control.required_mask)),
            ()
            if final
            else tuple(list_indexes(control.stragglers.slow_mask & election.roster.mask)),
        ),
    )


def create_verdict(header: Header, missing_workers: tuple[int, ...]) -> AuditVerdict:
    """Leaders check the tracker sum of every round, and a failure stays in all later headers."""
    if header.progress.failed_number:
        return AuditVerdict("failed", header.progress.failed_number, None, missing_workers)
    if not header.number:
        return AuditVerdict(missing_workers=missing_workers)
    error = None if header.is_imported else 0.0
    return AuditVerdict(
        "incomplete" if missing_workers else "passed", header.number, error, missing_workers
    )


def _get_own_state(core: WorkerCore) -> WorkerStateName:
    if core.is_finished:
        return "finished"
    return "recovering" if core.reported_round is None else "training"


def _get_own_round(core: WorkerCore) -> int:
    """A recovering worker has a lower bound: the committed round of its stored version."""
    if core.reported_round is not None:
        return core.reported_round
    durable = core.committer.durable
    return durable.limit_round(durable.version.header.progress.committed_round)


def _get_finite_loss(loss: float) -> float:
    return loss if math.isfinite(loss) else 0.0


def _list_members(core: WorkerCore) -> tuple[MemberStatus, ...]:
    members, control = core.membership.members, core.control
    tally = resize_tally(core.relay.version.state.tally, core.membership.index_count)
    weights, _, clipped = summarize_weights(tally, members)
    rows = tally[["round", "loss", "total_count"]].tolist()
    connected_mask = control.find_connected_workers()
    statuses = []
    for index, member in sorted(members.items()):
        round_number, loss, total_count = rows[index]
        state: WorkerStateName = "training" if connected_mask >> index & 1 else "unreachable"
        if index == core.index:
            state, round_number = _get_own_state(core), _get_own_round(core)
        elif control.completion.finished_mask >> index & 1:
            state, round_number = "finished", core.settings.rounds
        elif state == "training" and control.recovering_mask >> index & 1:
            state = "recovering"
        statuses.append(
            MemberStatus(
                index=index,
                site=member.site,
                round=round_number,
                state=state,
                loss=_get_finite_loss(loss),
                commit_index=total_count,
                applied_weight=None
                if core.relay.version.header.is_imported
                else weights.get(index),
                effective_weight=clipped.get(index, 1.0),
            )
        )
    return tuple(statuses)
