"""What a case must satisfy."""

import traceback
from collections import Counter
from collections.abc import Callable
from typing import NamedTuple

import numpy as np

from gradmesh.arrays import FloatVector
from gradmesh.protocol import MEMBERS_PER_ATTACKER, TERMS_PER_VERSION, JobState, Membership
from gradmesh.simulation.cluster import SimulationError
from gradmesh.simulation.event_queue import EventLimitError
from gradmesh.simulation.faults import Stall
from gradmesh.verification.fuzz.cases import FuzzCase, create_case, create_control_case
from gradmesh.verification.fuzz.replay import check_replicas
from gradmesh.verification.fuzz.trial import Trial
from gradmesh.verification.history import Finding, HistoryReport, check_history
from gradmesh.verification.history.formats import decode_indexes
from gradmesh.worker.publication import TrainedModel, describe_model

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
        trial.history, damaged_disks=fault_counts, unsafe_entries=trial.unsafe_entries
    )
    for index, count in fault_counts.items():
        if (loss_count := report.log_loss_counts[index]) > count:
            message = f"worker {index} lost records at {loss_count} starts, in {count} disk faults"
            report.add_finding("recovery", message)
    report.violations += trial.findings
    audit = trial.simulator.audit()
    report.violations += [Finding("audit", text) for text in audit.violations]
    report.violations += [Finding("altered_sums", str(item)) for item in audit.altered_sums]
    report.violations += [
        Finding("false_finding", str(item))
        for item in audit.findings
        if item.worker not in fault_counts
    ]
    for event in ("invalid_message", "invalid_version", "refused_version"):
        report.violations += [Finding(event, text) for text in trial.list_log_messages(event)]
    report.counts["faults"] = len(trial.injector.injections) + len(
        trial.case.scenario.faults.faults
    )
    report.counts["simulator events"] = trial.simulator.queue.event_count
    stalled = {index for _, index in trial.simulator.schedule.iterate_targets(Stall)}
    stalled.update(*(f.workers for _, f in trial.injector.injections if isinstance(f, Stall)))
    check_replicas(trial.archive, trial.simulator, stalled, report)
    if result := _find_result(trial):
        _check_weights(trial, result, report)
        missed_counts = _count_missed_steps(trial, result)
        spare_rounds = _check_repairs(trial, result, missed_counts, report)
        _check_named_workers(trial, result, set() if spare_rounds else set(missed_counts), report)
    return report


class _Result(NamedTuple):
    """`membership` lacks later amendments, which must excuse no weight in the model."""

    trained: TrainedModel
    state: JobState
    membership: Membership


def _find_result(trial: Trial) -> _Result | None:
    """Return None if every copy of the final model was destroyed."""
    for index, model in trial.simulator.get_final_models().items():
        if stored := trial.simulator.workers[index].read_state():
            state = stored.committed
            membership = trial.simulator.scenario.create_membership(
                state.entry.term // TERMS_PER_VERSION
            )
            return _Result(
                describe_model(model[: trial.case.weight_count], state, membership),
                state,
                membership,
            )
    return None


def _list_unnamed_workers(trial: Trial, result: _Result) -> list[int]:
    excluded = trial.case.empty_workers.union(result.trained.missing_workers)
    return sorted(result.membership.members.keys() - excluded)


def _measure_weights(trial: Trial, result: _Result) -> FloatVector:
    """Return those of the members with rows that the result does not name. Each should be 1.

    After a named or removed worker, the others share equally what that has left.
    """
    weights = result.trained.model[_list_unnamed_workers(trial, result)]
    is_partial = result.trained.missing_workers or result.trained.removed_workers
    return weights * len(weights) / (weights.sum() if is_partial else 1)


def _check_weights(trial: Trial, result: _Result, report: HistoryReport) -> None:
    weights = _measure_weights(trial, result)
    # An extension trains the present workers longer, which does not raise their loss.
    is_extended = result.trained.round > trial.case.scenario.settings.rounds
    errors = 1 - weights if is_extended else np.abs(1 - weights)
    if (error := errors.max(initial=0)) <= _WEIGHT_TOLERANCE:
        report.counts["results within 2%"] += 1
        return
    changes = [item for item in result.membership.amendments if item.action != "waive"]
    control = Trial(create_control_case(trial.case, len(changes)))
    control.run_until_finished()
    control_result = _find_result(control)
    assert control_result is not None
    control_error = np.abs(_measure_weights(control, control_result) - 1).max()
    if error <= control_error + _WEIGHT_TOLERANCE or _has_progress(trial, result, control_result):
        report.counts["results within 2% of the job without faults"] += 1
        return
    message = f"a weight is {error:.1%} off the optimum, against {control_error:.1%} without faults"
    report.add_finding("weights", f"{message}: {weights}")


def _has_progress(trial: Trial, result: _Result, control: _Result) -> bool:
    """Return whether a job that does not converge has trained each provisioned worker as far.

    Its model retains every step. So an added worker has less, and a removed one keeps its share.
    """
    expected, trained = control.trained.model, result.trained
    worker_count = len(result.membership.members.keys() - trial.case.empty_workers)
    if abs(expected.sum() - 1) <= _WEIGHT_TOLERANCE:
        return False
    added = result.membership.list_added_workers()
    indexes = [index for index in _list_unnamed_workers(trial, result) if index not in added]
    share = worker_count / (worker_count + len(trained.removed_workers))
    deficits = (share * expected - trained.model)[indexes] * worker_count
    return bool(deficits.max(initial=0) <= _WEIGHT_TOLERANCE)


def _count_missed_steps(trial: Trial, result: _Result) -> Counter[int]:
    """Count the steps of the result's log that lack each worker with rows, also restored ones."""
    counts: Counter[int] = Counter()
    indexes = trial.simulator.workers.keys() - trial.case.empty_workers
    child, _ = trial.archive.entries[result.state.entry]
    while entry := trial.archive.entries.get(child.parent):
        header, _ = entry
        if header.round_sum and child.plan.round > header.plan.round:
            counts.update(indexes - decode_indexes(header.round_sum.contributors))
        child = header
    return counts


def _check_repairs(
    trial: Trial, result: _Result, missed_counts: Counter[int], report: HistoryReport
) -> int:
    """Return the number of rounds that further repairs could have added."""
    rounds, absence = trial.case.scenario.settings.rounds, max(missed_counts.values(), default=0)
    added_rounds = result.trained.round - rounds
    report.counts["results with a repair"] += added_rounds > 0
    # A small job restores each absence separately, which is exact.
    versions = map(result.membership.copy_version, range(result.membership.version + 1))
    is_small = min(len(item.members) for item in versions) < MEMBERS_PER_ATTACKER
    if added_rounds > (2 * rounds if is_small and absence else absence):
        message = f"repairs added {added_rounds} rounds, but no worker missed over {absence}"
        report.add_finding("repair_length", message)
    return max(0, min(absence, rounds) - added_rounds)


def _check_named_workers(
    trial: Trial, result: _Result, excused: set[int], report: HistoryReport
) -> None:
    named = set(result.trained.missing_workers)
    report.counts["results that name a worker"] += bool(named)
    timeout = trial.case.scenario.settings.network.liveness_timeout_seconds
    last = next(item for item in reversed(trial.entries) if item.header.round_sum)
    # An addition applies only to the steps after it.
    unexplained = named.difference(excused, result.membership.list_added_workers())
    for time, _, _, indexes in reversed(trial.entries):
        if time <= last.time:
            unexplained -= indexes
        if time < last.time - _RECONNECTION_TIMEOUTS * timeout:
            break
    if unexplained:
        message = f"the result names workers {sorted(unexplained)}, which could contribute"
        report.add_finding("named_without_cause", f"{message} at {last.time:.2f} s")
