"""Checks random scenarios: `python -m gradmesh.gossip.testing.fuzz FIRST_SEED [COUNT]`."""

import argparse
import dataclasses
import logging
import random
import sys
import traceback
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass, field

import numpy as np
from msgspec.structs import replace

from gradmesh.arrays import FloatVector
from gradmesh.audit.offline import audit_states, describe_unexplained_balances
from gradmesh.gossip.audit.links import audit_links
from gradmesh.gossip.testing.random_scenarios import (
    FIRST_STALL_SEED,
    create_random_scenario,
    extend_scenario,
)
from gradmesh.gossip.testing.scenario import Scenario
from gradmesh.gossip.testing.simulator import Simulator
from gradmesh.gossip.testing.witnesses import WitnessMonitor
from gradmesh.simulation.faults import (
    CrashPoints,
    DiskFault,
    DiskFull,
    FaultPlan,
    Kill,
    Partition,
    Pause,
)
from gradmesh.verification.gossip_history import check_history

_WEIGHT_TOLERANCE = 0.02
_AUDIT_PROBABILITY = 0.03
# Some random topologies mix too slowly for the standard length even without faults. A longer run
# of the same faults tells them from a wrong fixed point, which no length repairs.
_LENGTH_FACTORS = (1, 4, 16)
# Faults and the resets that they cause must be over by this fraction of the standard length.
_RECOVERED_FRACTION = 0.5
_OUTAGE_TYPES = (Partition, Kill, Pause, DiskFull, CrashPoints)
# A restarted worker has heard from its peers after this fraction of the standard length.
_REJOIN_FRACTION = 0.05
# A reset waits for a restart for up to a fifth of the run, so a worker that is killed for good
# after this fraction of it may keep its weight.
_LATE_KILL_FRACTION = 0.78


@dataclass(slots=True)
class Outcome:
    """`weight_error` is the largest relative error of any worker's weight in any final model."""

    violations: list[str] = field(default_factory=list)
    weight_error: float = 0.0
    length_factor: int = 1


def run_weight_test(scenario: Scenario) -> Outcome:
    """Run a weight test under the audit and the history checker."""
    history, outcome, rng = WitnessMonitor(), Outcome(), random.Random(scenario.seed)
    simulator = Simulator(dataclasses.replace(scenario, create_observer=history.create_observer))
    history.simulator = simulator
    disk_faults = list(simulator.schedule.iterate_targets(DiskFault))
    damage_start = min(
        [fault.start for fault, _ in disk_faults] + [start for start, _ in scenario.amendments],
        default=2.0,
    )

    def act_as_client() -> None:
        history.note_outages()
        rng.choice(list(simulator.workers.values())).get_status()
        if 0 <= simulator.progress < damage_start and rng.random() < _AUDIT_PROBABILITY:
            outcome.violations += simulator.audit().violations

    simulator.run_until_finished(act_as_client)
    # Pushes on a link that is broken for good take a few timeouts to resolve.
    simulator.queue.run_for(5 * scenario.settings.network.liveness_timeout_seconds)
    members = simulator.membership.members
    survivors = [index for index in members if not simulator.schedule.is_held_down(index)]
    damaged_disks = {index for _, index in disk_faults}
    outcome.violations += check_final_audit(simulator, survivors, damaged_disks)
    history_report = check_history(
        history,
        damaged_disks=damaged_disks,
        expect_delivery=len(survivors) == len(members),
    )
    outcome.violations += map(str, history_report.violations)
    outcome.violations += history.avoidable_falls
    if not can_lose_published_round(simulator):
        exemptions = history_report.exemptions
        outcome.violations += [str(e) for e in exemptions if e.rule == "round_monotonicity"]
    outcome.violations += [
        f"worker {index} damped its correction without an attacker"
        for index, worker in simulator.workers.items()
        if any(log.event == "hidden_outflow" for _, log in worker.events)
    ]
    _check_models(simulator, survivors, outcome)
    return outcome


def can_lose_published_round(simulator: Simulator) -> bool:
    """Return whether the faults can leave a damaged worker without a peer that kept up with it.

    That takes a second damaged disk, a membership change, or an outage that begins before the
    damaged worker is back. Immediate restarts, slow workers and message faults cannot do it.
    `WitnessMonitor` judges each fall in the runs that this exempts.
    """
    schedule = simulator.schedule
    disk_faults = list(schedule.iterate_targets(DiskFault))
    if len({index for _, index in disk_faults}) > 1 or simulator.scenario.amendments:
        return True
    restart = max((fault.end or fault.start for fault, _ in disk_faults), default=0.0)
    return any(
        isinstance(fault, _OUTAGE_TYPES)
        and fault.end != fault.start
        and fault.start <= restart + _REJOIN_FRACTION
        for fault in schedule.plan.faults
    )


def check_final_audit(
    simulator: Simulator, survivors: list[int], damaged_disks: set[int]
) -> list[str]:
    """Audit all disks, or only the survivors' if disk damage explains why that is impossible."""
    states, report = simulator.read_states(), simulator.audit()
    # The disk of a worker that never returns may be empty, or be the only record of a loss.
    is_explained = bool(damaged_disks) and all(r.workers for r in report.remainders)
    if not report.passed and (is_explained or not report.violations):
        intact_states = {i: s for i, s in states.items() if i not in damaged_disks}
        violations = [text for link in audit_links(intact_states) for text in link.violations]
        violations += describe_unexplained_balances(states)
        if violations:
            return violations
        report = audit_states(states, survivors)
    return [] if report.passed else [f"the final audit did not pass: {report}"]


def check_seed(seed: int) -> Outcome:
    """Run one random scenario, and count a failure to converge as a violation."""
    try:
        scenario = create_random_scenario(seed)
        for factor in _LENGTH_FACTORS:
            outcome = run_weight_test(extend_scenario(scenario, factor))
            outcome.length_factor = factor
            if outcome.violations or outcome.weight_error <= _WEIGHT_TOLERANCE:
                return outcome
            # The topologies of the stall seeds mix fast, so no longer run may excuse an error.
            if seed >= FIRST_STALL_SEED or not _mixes_slowly(scenario, outcome.length_factor):
                break
    except Exception:
        return Outcome([traceback.format_exc(limit=-2)])
    outcome.violations.append(f"a weight is off by {outcome.weight_error:.1%}")
    return outcome


def _mixes_slowly(scenario: Scenario, length_factor: int) -> bool:
    """Return whether the rounds after recovery are too few even without the transient faults."""
    rounds = round(scenario.settings.rounds * (length_factor - _RECOVERED_FRACTION))
    permanent_faults = [replace(f, start=0.0) for f in scenario.faults.faults if f.end is None]
    control = dataclasses.replace(
        scenario,
        settings=replace(scenario.settings, rounds=rounds),
        faults=FaultPlan(faults=tuple(permanent_faults)),
        amendments=[(0.0, amendment) for _, amendment in scenario.amendments],
    )
    return run_weight_test(control).weight_error > _WEIGHT_TOLERANCE


def _check_models(simulator: Simulator, survivors: list[int], outcome: Outcome) -> None:
    final_models = simulator.get_final_models()
    if unfinished := [index for index in survivors if index not in final_models]:
        outcome.violations.append(f"workers {unfinished} have no final model")
        return
    models = np.array([final_models[index] for index in survivors])
    late_kills = {
        index
        for fault, index in simulator.schedule.iterate_targets(Kill)
        if fault.end is None and fault.start > _LATE_KILL_FRACTION
    }
    outcome.weight_error = min(
        _measure_weight_error(models, indexes)
        for indexes in (survivors, sorted(late_kills.union(survivors)))
    )
    distance = np.linalg.norm(models - models[0], axis=1).max()
    if distance > simulator.scenario.settings.tracking.consensus_tolerance:
        outcome.violations.append(f"the final models differ by {distance:.2g}")


def _measure_weight_error(models: FloatVector, weighted_indexes: list[int]) -> float:
    expected = np.zeros(models.shape[1])
    expected[weighted_indexes] = 1
    return float(np.abs(models * len(weighted_indexes) - expected).max())


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("first_seed", type=int)
    parser.add_argument("seed_count", type=int, nargs="?", default=1)
    parser.add_argument("--processes", type=int)
    arguments = parser.parse_args()
    logging.disable(logging.WARNING)
    seeds = range(arguments.first_seed, arguments.first_seed + arguments.seed_count)
    failure_count = extended_count = 0
    with ProcessPoolExecutor(arguments.processes) as executor:
        for seed, outcome in zip(seeds, executor.map(check_seed, seeds), strict=True):
            extended_count += outcome.length_factor > 1
            if outcome.violations:
                failure_count += 1
                replay = f"replay: python -m gradmesh.gossip.testing.fuzz {seed}"
                print(*outcome.violations[:3], replay, sep="\n", flush=True)
    print(f"{extended_count} seeds needed a longer run to converge")
    print(f"{len(seeds) - failure_count} passed, {failure_count} failed")
    sys.exit(failure_count > 0)


if __name__ == "__main__":
    main()
