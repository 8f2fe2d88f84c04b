"""Describes a run, for the diagnosis of a failed seed."""

from collections.abc import Iterator

from gradmesh.verification.fuzz.trial import Trial
from gradmesh.verification.history.formats import decode_indexes


def describe_trial(trial: Trial) -> Iterator[str]:
    scenario, simulator = trial.case.scenario, trial.simulator
    for site in scenario.sites:
        members = [member.index for member in scenario.members if member.site == site.name]
        yield f"{site.name} has workers {members} and dials {site.dials}"
    outbound_only = [member.index for member in scenario.members if not member.is_dialable]
    yield f"outbound only: {outbound_only}; without rows: {sorted(trial.case.empty_workers)}"
    yield from map(str, (scenario.settings, scenario.timing, scenario.connections))
    yield from map(str, (scenario.faults.messages, *scenario.faults.faults, *scenario.amendments))
    yield from map(str, trial.case.triggered_faults)
    events = [(time, str(fault)) for time, fault in trial.injector.injections]
    for time, leader, header, unavailable in trial.entries:
        contributors = decode_indexes(header.round_sum.contributors if header.round_sum else b"")
        kind = "sum" if header.round_sum else "result" if header.result else "no-op"
        text = (
            f"worker {leader} logs {kind} {header.parent[1] + 1} of term {header.term} at position "
            f"{header.plan.position}; unavailable: {sorted(unavailable)}"
        )
        if omitted := simulator.workers.keys() - contributors - trial.case.empty_workers:
            text += f"; omitted: {sorted(omitted)}" * bool(contributors)
        events.append((time, text))
    for index, worker in simulator.workers.items():
        events += [(time, f"worker {index} logs: {log.message}") for time, log in worker.events]
    yield from (f"{time:8.3f} s: {text}" for time, text in sorted(events))
    for index, worker in simulator.workers.items():
        if status := worker.get_status() or worker.last_status:
            yield f"worker {index} is {status.state} in round {status.round}: {status.term}"
    models = simulator.get_final_models().values()
    yield from {f"final weights: {model[: trial.case.weight_count]}" for model in models}
