"""Runs random scenarios and checks each: `python -m gradmesh.testing.fuzz FIRST_SEED [COUNT]`."""

import argparse
import dataclasses
import logging
import random
import sys
import traceback
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass, field

import numpy as np

from gradmesh.audit.offline import audit_states
from gradmesh.testing.faults import DiskFault
from gradmesh.testing.history import History, check_history
from gradmesh.testing.random_scenarios import create_random_scenario, extend_scenario
from gradmesh.testing.scenario import Scenario
from gradmesh.testing.simulator import Simulator

_WEIGHT_TOLERANCE = 0.02
_AUDIT_PROBABILITY = 0.03
# Some random topologies mix too slowly for the standard length even without faults. A longer run
# of the same faults tells them from a wrong fixed point, which no length repairs.
_LENGTH_FACTORS = (1, 4, 16)


@dataclass(slots=True)
class Outcome:
    """`weight_error` is the largest relative error of any worker's weight in any final model."""

    violations: list[str] = field(default_factory=list)
    weight_error: float = 0.0
    length_factor: int = 1


def run_weight_test(scenario: Scenario) -> Outcome:
    """Run a weight test under the audit and the history checker."""
    history, outcome, rng = History(), Outcome(), random.Random(scenario.seed)
    simulator = Simulator(dataclasses.replace(scenario, create_observer=history.create_observer))
    disk_faults = list(simulator.schedule.iterate_targets(DiskFault))
    damage_start = min(
        [fault.start for fault, _ in disk_faults] + [start for start, _ in scenario.amendments],
        default=2.0,
    )

    def act_as_client() -> None:
        rng.choice(list(simulator.workers.values())).get_status()
        if 0 <= simulator.progress < damage_start and rng.random() < _AUDIT_PROBABILITY:
            outcome.violations += simulator.audit().violations

    simulator.run(act_as_client)
    # Pushes on a link that is broken for good take a few timeouts to resolve.
    simulator.queue.run_for(5 * scenario.settings.network.liveness_timeout_seconds)
    members = simulator.membership.members
    survivors = [index for index in members if not simulator.schedule.is_held_down(index)]
    report = simulator.audit()
    if not report.passed:
        # The disk of a worker that never returns may be empty, or be the only record of a loss.
        report = audit_states(simulator.read_states(), survivors)
    if not report.passed:
        outcome.violations.append(f"the final audit did not pass: {report}")
    history_report = check_history(
        history,
        damaged_disks={index for _, index in disk_faults},
        expect_delivery=len(survivors) == len(members),
    )
    outcome.violations += map(str, history_report.violations)
    _check_models(simulator, survivors, outcome)
    return outcome


def check_seed(seed: int) -> Outcome:
    """Run one random scenario, and count a failure to converge as a violation."""
    try:
        scenario = create_random_scenario(seed)
        for factor in _LENGTH_FACTORS:
            outcome = run_weight_test(extend_scenario(scenario, factor))
            outcome.length_factor = factor
            if outcome.violations or outcome.weight_error <= _WEIGHT_TOLERANCE:
                return outcome
    except Exception:
        return Outcome([traceback.format_exc(limit=-2)])
    outcome.violations.append(f"a weight is off by {outcome.weight_error:.1%}")
    return outcome


def _check_models(simulator: Simulator, survivors: list[int], outcome: Outcome) -> None:
    final_models = simulator.get_final_models()
    if unfinished := [index for index in survivors if index not in final_models]:
        outcome.violations.append(f"workers {unfinished} have no final model")
        return
    models = np.array([final_models[index] for index in survivors])
    expected = np.zeros(models.shape[1])
    expected[survivors] = 1
    outcome.weight_error = float(np.abs(models * len(survivors) - expected).max())
    distance = np.linalg.norm(models - models[0], axis=1).max()
    if distance > simulator.scenario.settings.tracking.consensus_tolerance:
        outcome.violations.append(f"the final models differ by {distance:.2g}")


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
                replay = f"replay: python -m gradmesh.testing.fuzz {seed}"
                print(*outcome.violations[:3], replay, sep="\n", flush=True)
    print(f"{extended_count} seeds needed a longer run to converge")
    print(f"{len(seeds) - failure_count} passed, {failure_count} failed")
    sys.exit(failure_count > 0)


if __name__ == "__main__":
    main()
