"""What a case must satisfy."""

import traceback
from collections import Counter
from collections.abc import Callable

import numpy as np

from gradmesh.arrays import FloatVector
from gradmesh.protocol import TERMS_PER_VERSION, list_term_members
from gradmesh.simulation.cluster import SimulationError
from gradmesh.simulation.event_queue import EventLimitError
from gradmesh.verification.fuzz.cases import FuzzCase, create_case, create_control_case
from gradmesh.verification.fuzz.trial import SignedVersion, Trial
from gradmesh.verification.history import Finding, HistoryReport, check_history
from gradmesh.worker.publication import TrainedModel, describe_version

_WEIGHT_TOLERANCE = 0.02
# A worker that could contribute for this many liveness timeouts must have been noticed.
_RECONNECTION_TIMEOUTS = 3


def check_seed(seed: int, create: Callable[[int], FuzzCase] = create_case) -> HistoryReport:
    try:
        return check_trial(Trial(create(seed)))
    except Exception:
        return HistoryReport([Finding("exception", traceback.format_exc(limit=-3))])


def check_trial(trial: Trial) -> HistoryReport:
    try:
        trial.run_until_finished()
    except (SimulationError, EventLimitError) as error:
        trial.findings.append(Finding("termination", str(error)))
    fault_counts = Counter(index for _, index in trial.simulator.disk_faults)
    report = check_history(
        trial.history, damaged_disks=fault_counts, unsafe_versions=trial.unsafe_versions
    )
    for index, count in fault_counts.items():
        if (loss_count := report.log_loss_counts[index]) > count:
            message = f"worker {index} lost records at {loss_count} starts, in {count} disk faults"
            report.add_finding("recovery", message)
    report.violations += trial.findings
    audit = trial.simulator.audit()
    report.violations += [Finding("audit", text) for text in audit.violations]
    report.violations += [Finding("altered_sums", str(item)) for item in audit.altered_sums]
    for event in ("invalid_message", "invalid_version", "refused_version"):
        report.violations += [Finding(event, text) for text in trial.list_log_messages(event)]
    report.counts["faults"] = len(trial.injector.injections) + len(
        trial.case.scenario.faults.faults
    )
    report.counts["simulator events"] = trial.simulator.queue.event_count
    if result := _find_result(trial):
        _check_weights(trial, *result, report)
        _check_named_workers(trial, *result, report)
    return report


def _find_result(trial: Trial) -> tuple[TrainedModel, SignedVersion] | None:
    """Return the final model and its first proposal, unless every copy was destroyed."""
    for state in trial.simulator.read_states().values():
        if state.final:
            # A later amendment must excuse no weight in the model.
            header, membership = state.final.header, trial.simulator.membership
            membership = membership.copy_version(
                header.membership_version if header.term else membership.version
            )
            result = describe_version(state.version, state.final, membership)
            proposals = (version for version in trial.versions if version.header.is_proposal)
            digest = state.final.header.digest
            return result, next(p for p in proposals if p.header.digest == digest)
    return None


def _measure_weights(trial: Trial, result: TrainedModel) -> FloatVector:
    """Return those of the members with rows that the result does not name. Each should be 1.

    After a named or removed worker, the others share equally what that has left.
    """
    simulator = trial.simulator
    term = max(s.final.header.term for s in simulator.read_states().values() if s.final)
    members = set(list_term_members(simulator.membership, term))
    weights = result.model[sorted(members - trial.case.empty_workers - set(result.missing_workers))]
    return weights * len(weights) / (weights.sum() if result.missing_workers else 1)


def _check_weights(
    trial: Trial, result: TrainedModel, proposal: SignedVersion, report: HistoryReport
) -> None:
    weights = _measure_weights(trial, result)
    if (error := np.abs(weights - 1).max(initial=0)) <= _WEIGHT_TOLERANCE:
        report.counts["results within 2%"] += 1
        return
    # A model that has not converged must still treat its workers alike.
    if np.abs(weights - weights.mean()).max() > _WEIGHT_TOLERANCE * abs(weights.mean()):
        report.add_finding("weights", f"the unnamed workers have unequal weights: {weights}")
        return
    control = Trial(create_control_case(trial.case, proposal.header.term // TERMS_PER_VERSION))
    control.run_until_finished()
    control_result = _find_result(control)
    assert control_result is not None
    control_error = np.abs(_measure_weights(control, control_result[0]) - 1).max()
    if control_error > _WEIGHT_TOLERANCE and error <= control_error + _WEIGHT_TOLERANCE:
        report.counts["results that do not converge even without faults"] += 1
        return
    message = (
        f"the model is {error:.1%} off the optimum, against {control_error:.1%} without faults"
    )
    report.add_finding("convergence", message)


def _check_named_workers(
    trial: Trial, result: TrainedModel, proposal: SignedVersion, report: HistoryReport
) -> None:
    report.counts["results that name a worker"] += bool(result.missing_workers)
    timeout = trial.case.scenario.settings.network.liveness_timeout_seconds
    # An amendment that follows the proposal is a cause too.
    membership = trial.simulator.membership
    amended = membership.members.keys() ^ list_term_members(membership, proposal.header.term)
    unexplained = set(result.missing_workers) - amended
    for time, _, _, indexes in reversed(trial.versions):
        if time <= proposal.time:
            unexplained -= indexes
        if time < proposal.time - _RECONNECTION_TIMEOUTS * timeout:
            break
    if unexplained:
        message = f"the result names workers {sorted(unexplained)}, which could contribute"
        report.add_finding("named_without_cause", f"{message} at {proposal.time:.2f} s")
