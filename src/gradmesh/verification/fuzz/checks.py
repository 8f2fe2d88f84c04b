"""What a case must satisfy."""

import traceback
from collections import Counter
from collections.abc import Callable
from functools import partial

from gradmesh.simulation.cluster import SimulationError
from gradmesh.simulation.event_queue import EventLimitError
from gradmesh.simulation.faults import Stall
from gradmesh.verification.fuzz.cases import FuzzCase, create_case
from gradmesh.verification.fuzz.replay import check_replicas
from gradmesh.verification.fuzz.trial import Trial
from gradmesh.verification.fuzz.weights import check_result
from gradmesh.verification.history import Finding, HistoryReport, check_history


def check_seed(seed: int, create: Callable[[int], FuzzCase] = create_case) -> HistoryReport:
    try:
        return check_trial(Trial(create(seed)))
    except Exception:
        return HistoryReport([Finding("exception", traceback.format_exc(limit=-3))])


def check_trial(trial: Trial) -> HistoryReport:
    first_report = HistoryReport()
    try:
        trial.run_until_finished(partial(_check_end_state, trial, first_report))
    except (SimulationError, EventLimitError) as error:
        trial.findings.append(Finding("termination", str(error)))
    fault_counts = Counter(index for _, index in trial.simulator.disk_faults)
    report = check_history(
        trial.history,
        damaged_disks=fault_counts,
        unsafe_entries=trial.unsafe_entries,
        extension_term=trial.extension_term,
    )
    for index, count in fault_counts.items():
        if (loss_count := report.log_loss_counts[index]) > count:
            message = f"worker {index} lost records at {loss_count} starts, in {count} disk faults"
            report.add_finding("recovery", message)
    report.violations += trial.findings + first_report.violations
    for event in ("invalid_message", "invalid_version", "refused_version"):
        report.violations += [Finding(event, text) for text in trial.list_log_messages(event)]
    report.counts["faults"] = len(trial.injector.injections) + len(
        trial.case.scenario.faults.faults
    )
    report.counts["simulator events"] = trial.simulator.queue.event_count
    report.counts["extended jobs"] += trial.extension_term > 0
    _check_end_state(trial, report)
    return report


def _check_end_state(trial: Trial, report: HistoryReport) -> None:
    audit, damaged = trial.simulator.audit(), {index for _, index in trial.simulator.disk_faults}
    report.violations += [Finding("audit", text) for text in audit.violations]
    report.violations += [Finding("altered_sums", str(item)) for item in audit.altered_sums]
    report.violations += [
        Finding("false_finding", str(item)) for item in audit.findings if item.worker not in damaged
    ]
    stalled = {index for _, index in trial.simulator.schedule.iterate_targets(Stall)}
    stalled.update(*(f.workers for _, f in trial.injector.injections if isinstance(f, Stall)))
    check_replicas(trial.archive, trial.simulator, stalled, report)
    check_result(trial, report)
