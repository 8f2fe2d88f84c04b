"""Simulated weight tests under attack."""

import dataclasses
from contextlib import suppress

import numpy as np

from benchmarks.attacks.placement import find_role_seed, parse_faults
from gradmesh.errors import GradmeshError
from gradmesh.protocol import InfluenceConfig, NetworkConfig, ProtocolSettings
from gradmesh.simulation.faults import FaultPlan
from gradmesh.simulation.scenario import Timing
from gradmesh.simulation.simulator import Simulator
from gradmesh.simulation.weight_test import create_weight_test

ROUND_COUNT = 64
NETWORK = NetworkConfig(reroute_rounds=20, liveness_timeout_seconds=0.5, start_timeout_seconds=0.2)
# All workers start at once, so that no term is skipped and each role is as planned.
TIMING = Timing(restart_seconds=0)


def run_attack(
    topology,
    attack="",
    role="",
    attackers=(0,),
    timeout_seconds=30,
    is_defended=False,
    rounds=ROUND_COUNT,
    **options,
):
    """Return the simulator when the job has finished, failed or timed out."""
    plain = create_weight_test(ProtocolSettings(rounds=1), topology)
    settings = ProtocolSettings(
        rounds=rounds,
        seed=find_role_seed(plain.create_membership(), attackers[:1], role, 1),
        network=NETWORK,
        influence=InfluenceConfig(enabled=is_defended),
        **options,
    )

    def create_attack_source(index, is_flipped):
        learner = plain.create_learner(index)
        learner.center = learner.center * (-1) ** is_flipped
        return learner

    scenario = dataclasses.replace(
        create_weight_test(settings, topology, best_position=rounds, timing=TIMING),
        faults=FaultPlan(faults=parse_faults(attack, attackers)),
        create_attack_source=create_attack_source,
    )
    simulator = Simulator(scenario)
    with suppress(GradmeshError), np.errstate(all="ignore"):
        while not simulator.is_finished and simulator.queue.now < timeout_seconds:
            simulator.step()
    return simulator


def list_harms(simulator, baseline):
    """Return the ways in which the job of `simulator` is worse than that of `baseline`."""
    if not simulator.is_finished:
        return {"time"}
    honest, audit = simulator.schedule.honest_indexes, simulator.audit()
    models, expected = simulator.get_final_models(), baseline.get_final_models()[honest[0]]
    # An attacker whose pushes are refused is absent.
    indexes = sorted({*honest} | {*range(len(expected))} - {*audit.missing_workers})
    checks = {
        "time": simulator.queue.now > 2 * baseline.queue.now,
        "model": not np.allclose(models[honest[0]][indexes], expected[indexes], rtol=0.1, atol=0),
        "split": len({models[index].tobytes() for index in honest}) > 1,
        "audit": audit.violations,
        "blame": set(honest) & {*audit.missing_workers, *audit.underweighted_workers},
        "round": simulator.read_states()[honest[0]].published_round > ROUND_COUNT,
    }
    return {name for name, is_harmed in checks.items() if is_harmed}
