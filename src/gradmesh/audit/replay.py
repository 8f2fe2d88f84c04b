"""The offline audit.

It takes the totals from the workers' own logs, sends them again through the tree that their votes
describe, and compares the result with the input that the leader logged. That covers whole vectors
for the latest round. The ledger has the result of the checksums of all earlier ones.
"""

import statistics
from collections.abc import Iterable, Mapping

import numpy as np

from gradmesh.audit.changes import find_logged_failures
from gradmesh.audit.offline import AuditReport
from gradmesh.protocol import (
    AuditVerdict,
    Finding,
    Membership,
    Push,
    RoundInput,
    StoredState,
    Verdict,
    WeightSummary,
    count_attackers,
    is_input_conserved,
    is_job_over,
    judge_state,
    replay_total,
    summarize_weights,
)


def select_newest_state(states: Iterable[StoredState]) -> StoredState | None:
    return max(states, key=lambda s: (s.committed.entry.index, s.head.entry[:2]), default=None)


def count_final_models(states: Iterable[StoredState], membership: Membership) -> int:
    """Count those that a log has certified, and none with which a log has started."""
    ledgers = (s.committed.ledger for s in states if is_job_over(s.committed.ledger, membership))
    results = (ledger.plan.list_certified_checkpoints()[-1] for ledger in ledgers)
    return len({result.digest for result in results if result.entry.term})


def audit_durable_states(
    states: Mapping[int, StoredState], membership: Membership, findings: tuple[Finding, ...] = ()
) -> AuditReport:
    """A missing state, a wrong weight or a tolerated altered sum makes it incomplete."""
    missing, summary = membership.members.keys() - states.keys(), WeightSummary({})
    violations, relative_error = _describe_log_faults(states, membership), None
    altered_sums: tuple[int, ...] = ()
    logged = AuditVerdict("passed")
    if (newest := select_newest_state(states.values())) and newest.head.plan.round:
        summary = summarize_weights(newest.head.ledger, membership)
        logged = judge_state(newest.head, membership)
        missing.update(logged.missing_workers)
    if round_input := _find_latest_input(states):
        relative_error, altered_pushes = _replay_input(round_input, states)
        altered_sums = tuple(push.sender for push in altered_pushes)
        # The entry lists these workers, but the vector that was applied is not theirs.
        missing.update(item.index for push in altered_pushes for item in push.envelopes[1:])
        may_be_attack = 0 < len(altered_sums) <= count_attackers(len(membership.members))
        is_wrong = (relative_error or altered_sums) and not may_be_attack
        if is_wrong or not is_input_conserved(round_input):
            index = round_input.parent.index + 1
            violations.append(f"the input of entry {index} is not the sum of the logged pushes")
    stored_findings = (
        Finding(index, "lost_commits", message)
        for index, state in states.items()
        for message in state.hard_state.findings
    )
    altered_sums = tuple(sorted({*altered_sums, *logged.altered_sums}))
    is_incomplete = missing or altered_sums or logged.verdict != "passed"
    verdict: Verdict = "failed" if violations else "incomplete" if is_incomplete else "passed"
    return AuditReport(
        passed=verdict == "passed",
        verdict=verdict,
        relative_error=relative_error,
        missing_workers=tuple(sorted(missing)),
        violations=tuple(violations),
        findings=tuple(dict.fromkeys((*findings, *stored_findings))),
        altered_sums=altered_sums,
        failed_checks=logged.failed_checks,
        failed_changes=find_logged_failures(newest.committed.ledger, membership) if newest else (),
    ).add_weights(summary)


def _describe_log_faults(states: Mapping[int, StoredState], membership: Membership) -> list[str]:
    indexes = {state.head.ledger.failed_index for state in states.values()}
    violations = [f"entry {index} failed the online audit" for index in sorted(indexes - {0})]
    if count_final_models(states.values(), membership) > 1:
        violations.append("the workers have different final models")
    return violations


def _find_latest_input(states: Mapping[int, StoredState]) -> RoundInput | None:
    """Return the newest one whose digest is in an entry of its leader's log."""

    def is_certified(state: StoredState, digest: bytes) -> bool:
        sums = (item.header.round_sum for item in reversed(state.entries))
        return any(round_sum and round_sum.input_digest == digest for round_sum in sums)

    inputs = (
        state.round_input
        for state in states.values()
        if state.round_input and is_certified(state, state.round_input.compute_digest())
    )
    return max(inputs, key=lambda round_input: round_input.parent, default=None)


def _replay_input(
    round_input: RoundInput, states: Mapping[int, StoredState]
) -> tuple[float | None, list[Push]]:
    """Return the relative error, or None if a total is no longer logged, and the altered pushes."""
    parameter_count = statistics.mode(s.hard_state.owner.parameter_count for s in states.values())
    contributions = {index: state.contributions for index, state in states.items()}
    if (result := replay_total(round_input, contributions, parameter_count)) is None:
        return None, []
    replayed, altered = result
    if replayed == round_input.sketch:
        return 0.0, altered
    difference = (replayed + -round_input.sketch).convert_values()
    norms = [float(np.linalg.norm(values)) for values in (difference, replayed.convert_values())]
    # The projections only estimate the norms, and can miss a difference that the checksum shows.
    return norms[0] / norms[1] if all(norms) else 1.0, altered
