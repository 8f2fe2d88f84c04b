"""The whole-vector audit of a stopped or killed cluster.

The disks of such a cluster are a consistent snapshot, because nothing is sent before it is durable.
A tracker is `gradient + balance`, so trackers and gradients have equal sums exactly when balances
and shares in flight sum to zero. Every term comes from a log; none is computed as a remainder.

Sums cannot show that something was published before its sync. The workers log that as findings.
"""

from collections import defaultdict
from collections.abc import Collection, Mapping

import numpy as np
from msgspec import Struct
from msgspec.structs import replace

from gradmesh.arrays import FixedVector
from gradmesh.gossip.accounts import Incident, find_responsible_workers, find_unexplained_alarms
from gradmesh.gossip.audit.links import audit_links, is_balance_explained, knows_incarnation
from gradmesh.gossip.state import WorkerState
from gradmesh.kernels.shares import FIXED_POINT_SCALE
from gradmesh.kernels.sketches import Sketch, compute_sketch
from gradmesh.protocol import Finding, Verdict


class Remainder(Struct, frozen=True):
    """Mass by which a generation does not sum to zero.

    Attributes:
        norm: The Euclidean norm in gradient units, estimated from sketches in a closed generation.
        workers: The workers whose lost disk, removal or quarantine explains it, if any.
    """

    generation: int
    norm: float
    workers: tuple[int, ...]


class AuditReport(Struct, frozen=True):
    """The outcome of an audit.

    Attributes:
        relative_error: The norm of (trackers + shares in flight - gradients) over the norm of the
            gradient sum, for the latest generation. None if workers are missing.
        generation: None with the tree engine.
        quarantined_workers: The members that the audit leaves out.
        findings: What workers published although their disks did not hold it, or no longer do.
        applied_weights: Each member's weight, as a fraction of what the objective gives it.
        underweighted_workers: Those whose applied weight is outside the tolerance. Only in the
            final model, where it can no longer recover, do absent ones count as missing too.
        clipped_workers: Those that clipping has underweighted. They do not affect the verdict.
        altered_sums: The workers whose latest sum to the leader differs from the logs of the
            workers in it, of which one has lied. More than the tolerated attackers fail the audit.
    """

    passed: bool
    verdict: Verdict
    relative_error: float | None
    generation: int | None
    missing_workers: tuple[int, ...]
    remainders: tuple[Remainder, ...] = ()
    violations: tuple[str, ...] = ()
    quarantined_workers: tuple[int, ...] = ()
    findings: tuple[Finding, ...] = ()
    applied_weights: dict[int, float] = {}
    underweighted_workers: tuple[int, ...] = ()
    clipped_workers: tuple[int, ...] = ()
    altered_sums: tuple[int, ...] = ()


def describe_violations(findings: Collection[Finding]) -> list[str]:
    return [f"worker {f.worker}: {f.message}" for f in findings if f.is_violation]


def describe_unexplained_balances(states: Mapping[int, WorkerState]) -> list[str]:
    return [
        f"worker {index}: its balance differs from the net inflow of its links"
        for index, state in states.items()
        if not is_balance_explained(state)
    ]


def audit_states(states: Mapping[int, WorkerState], member_indexes: Collection[int]) -> AuditReport:
    """Audit the states of the members. A member without a state makes the audit incomplete."""
    report = _audit_members(states, member_indexes)
    quarantined = {
        incident.worker
        for state in states.values()
        for incident in state.ledger.accounts.incidents
        if incident.cause == "quarantine" and incident.worker is not None
    }
    if report.passed or not quarantined:
        return report
    # The others exchange no mass with a quarantined worker, whatever its own ledger records.
    report = _audit_members(states, set(member_indexes) - quarantined)
    return replace(report, quarantined_workers=tuple(sorted(quarantined)))


def _audit_members(
    states: Mapping[int, WorkerState], member_indexes: Collection[int]
) -> AuditReport:
    states = {index: state for index, state in states.items() if index in member_indexes}
    missing = tuple(sorted(set(member_indexes) - set(states)))
    if not states:
        return AuditReport(False, "incomplete", None, 0, missing)
    generation = max(state.ledger.generation.number for state in states.values())
    total, closed_totals, violations = _sum_generations(states, generation)
    incidents = _collect_incidents(states, member_indexes)
    violations += describe_unexplained_balances(states)
    violations += [
        f"generation {number}: the online audit raised an alarm"
        for number in find_unexplained_alarms(incidents)
    ]
    findings = tuple(finding for index in sorted(states) for finding in states[index].findings)
    violations += describe_violations(findings)
    if missing:
        verdict: Verdict = "failed" if violations else "incomplete"
        return AuditReport(
            False, verdict, None, generation, missing, (), tuple(violations), (), findings
        )
    norms = _measure_remainders(total, generation, closed_totals)
    remainders = tuple(
        Remainder(number, norm, find_responsible_workers(incidents, number))
        for number, norm in norms.items()
    )
    violations += [
        f"generation {remainder.generation}: a remainder of norm {remainder.norm:.3g}"
        + (" awaits a reset" if remainder.workers else " has no known cause")
        for remainder in remainders
        if remainder.generation == generation or not remainder.workers
    ]
    return AuditReport(
        passed=not violations,
        verdict="failed" if violations else "passed",
        relative_error=norms.get(generation, 0.0) / _measure_gradient_sum(states, generation),
        generation=generation,
        missing_workers=(),
        remainders=remainders,
        violations=tuple(violations),
        findings=findings,
    )


def _sum_generations(
    states: Mapping[int, WorkerState], generation: int
) -> tuple[FixedVector, dict[int, Sketch], list[str]]:
    """Return the latest generation's sum, the closed generations' sums and the link violations."""
    total = np.zeros_like(next(iter(states.values())).ledger.balance)
    closed_totals: dict[int, Sketch] = defaultdict(Sketch)
    violations = []

    def add_vector(number: int, values: FixedVector) -> None:
        if number == generation:
            np.add(total, values, out=total)
        else:
            closed_totals[number] += compute_sketch(values)

    for state in states.values():
        add_vector(state.ledger.generation.number, state.ledger.balance)
        for number, sketch in state.ledger.accounts.retired.items():
            closed_totals[number] += sketch
    for link in audit_links(states):
        violations += link.violations
        if link.in_flight is not None:
            add_vector(link.generation, link.in_flight)
    return total, closed_totals, violations


def _measure_remainders(
    total: FixedVector, generation: int, closed_totals: dict[int, Sketch]
) -> dict[int, float]:
    """Return the norm of each sum that is not zero, by generation."""
    norms = {
        number: float(np.linalg.norm(sketch.convert_values()[:-1]))
        for number, sketch in sorted(closed_totals.items())
        if sketch != Sketch()
    }
    if total.any():
        norms[generation] = float(np.linalg.norm(total / FIXED_POINT_SCALE))
    return norms


def _collect_incidents(
    states: Mapping[int, WorkerState], member_indexes: Collection[int]
) -> set[Incident]:
    """Return the logged incidents, and those that a worker will log when the news reaches it."""
    incidents = set()
    for state in states.values():
        accounts = state.ledger.accounts
        incidents.update(accounts.incidents)
        for links in (accounts.outbound, accounts.inbound):
            for peer, link in links.items():
                if peer not in member_indexes:
                    incidents.add(Incident("removed", link.generation, peer))
                elif peer in states and (
                    not knows_incarnation(state, states[peer])
                    or link.peer_stamp.commit_index > states[peer].progress.commit_index
                ):
                    incidents.add(Incident("lost_disk", link.generation, peer))
    return incidents


def _measure_gradient_sum(states: Mapping[int, WorkerState], generation: int) -> float:
    """Estimate the norm from projections. Only the scale of a nonzero error depends on it."""
    gradient_sum = sum(
        np.array(state.gradient_projection)
        for state in states.values()
        if state.ledger.generation.number == generation
    )
    return max(float(np.linalg.norm(gradient_sum)), 1 / FIXED_POINT_SCALE)
