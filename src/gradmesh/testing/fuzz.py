"""Runs random scenarios and checks each: `python -m gradmesh.testing.fuzz FIRST_SEED [COUNT]`."""

import argparse
import logging
import random
import sys
import traceback
from concurrent.futures import ProcessPoolExecutor

import numpy as np

from gradmesh.audit.offline import audit_states
from gradmesh.testing.faults import DiskFault
from gradmesh.testing.random_scenarios import create_random_scenario
from gradmesh.testing.scenario import Scenario
from gradmesh.testing.simulator import Simulator

_WEIGHT_TOLERANCE = 0.02
_AUDIT_PROBABILITY = 0.03


def find_violations(scenario: Scenario) -> list[str]:
    """Run a weight test, and return how it broke a promise or failed to converge."""
    simulator, rng = Simulator(scenario), random.Random(scenario.seed)
    violations: list[str] = []
    damage_start = min(
        [fault.start for fault in scenario.faults.faults if isinstance(fault, DiskFault)]
        + [start for start, _ in scenario.amendments],
        default=2.0,
    )

    def act_as_client() -> None:
        rng.choice(list(simulator.workers.values())).get_status()
        if 0 <= simulator.progress < damage_start and rng.random() < _AUDIT_PROBABILITY:
            violations.extend(simulator.audit().violations)

    simulator.run(act_as_client)
    report = simulator.audit()
    survivors = [i for i in simulator.membership.members if not simulator.schedule.is_held_down(i)]
    if not report.passed:
        # The disk of a worker that never returns may be empty, or be the only record of a loss.
        report = audit_states(simulator.read_states(), survivors)
    if not report.passed:
        violations.append(f"the final audit did not pass: {report}")
    return violations + _check_models(simulator, survivors)


def check_seed(seed: int) -> str | None:
    """Return a failure report with the command that replays it, or None."""
    try:
        violations = find_violations(create_random_scenario(seed))
    except Exception:
        violations = [traceback.format_exc(limit=-2)]
    if not violations:
        return None
    return "\n".join([*violations[:5], f"replay: python -m gradmesh.testing.fuzz {seed}"])


def _check_models(simulator: Simulator, survivors: list[int]) -> list[str]:
    final_models = simulator.get_final_models()
    if unfinished := [index for index in survivors if index not in final_models]:
        return [f"workers {unfinished} have no final model"]
    models = np.array([final_models[index] for index in survivors])
    expected = np.zeros(models.shape[1])
    expected[survivors] = 1
    violations = []
    if np.abs(models * len(survivors) - expected).max() > _WEIGHT_TOLERANCE:
        violations.append(f"the weights are {np.round(models[0] * len(survivors), 3).tolist()}")
    distance = np.linalg.norm(models - models[0], axis=1).max()
    if distance > simulator.scenario.settings.tracking.consensus_tolerance:
        violations.append(f"the final models differ by {distance:.2g}")
    return violations


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("first_seed", type=int)
    parser.add_argument("seed_count", type=int, nargs="?", default=1)
    parser.add_argument("--processes", type=int)
    arguments = parser.parse_args()
    logging.disable(logging.WARNING)
    seeds = range(arguments.first_seed, arguments.first_seed + arguments.seed_count)
    failure_count = 0
    with ProcessPoolExecutor(arguments.processes) as executor:
        for failure in filter(None, executor.map(check_seed, seeds)):
            print(failure, flush=True)
            failure_count += 1
    print(f"{len(seeds) - failure_count} passed, {failure_count} failed")
    sys.exit(failure_count > 0)


if __name__ == "__main__":
    main()
