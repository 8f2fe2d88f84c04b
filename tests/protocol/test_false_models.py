"""The limits on pulled models, on the weight test."""

import numpy as np
import pytest

from gradmesh.testing import faults
from gradmesh.testing.quadratic import create_topology
from tests.protocol.test_influence import (
    ATTACK,
    ATTACKER,
    HONEST,
    WORKER_COUNT,
    create_scenario,
    list_events,
    run_scenario,
)

# The attacker is one of five dialable workers in its site, so it serves a fifth of the pulls there.
HALF_OUTBOUND = create_topology([10, 10], outbound_only=range(0, WORKER_COUNT, 2))


def measure_weight_error(simulator):
    models = simulator.get_final_models()
    return max(np.abs(models[index] * WORKER_COUNT - 1).max() for index in HONEST)


def assert_consensus(simulator):
    models = simulator.get_final_models()
    distance = max(np.linalg.norm(models[index] - models[0]) for index in HONEST)
    assert distance < simulator.scenario.settings.tracking.consensus_tolerance


def test_scaled_model_is_refused_and_its_source_is_logged():
    attack = faults.ModelScale(scale=10, **ATTACK)
    simulator = run_scenario(create_scenario(attack, topology=HALF_OUTBOUND))
    assert measure_weight_error(simulator) < 0.02
    sources = {message.split(":")[0] for message in list_events(simulator, "refused_model")}
    assert sources == {f"worker {ATTACKER}"}


@pytest.mark.parametrize(
    "attack",
    [
        faults.ModelDrift(scale=7, direction="model", **ATTACK),
        faults.ModelDrift(scale=7, has_decoy=True, **ATTACK),
        faults.Dissensus(scale=5, **ATTACK),
    ],
    ids=["drift", "drift_with_decoy", "dissensus"],
)
def test_attack_that_follows_the_limit_does_not_amplify_itself(attack):
    simulator = run_scenario(create_scenario(attack, topology=HALF_OUTBOUND))
    assert measure_weight_error(simulator) < 0.02


def test_sites_agree_again_after_a_partition_too_short_to_replace_their_models():
    partition = faults.Partition(sites=("site-1",), start=0.5, end=0.55)
    simulator = run_scenario(create_scenario(partition, rounds=600))
    assert measure_weight_error(simulator) < 0.02


def test_consensus_phase_joins_models_that_are_still_far_apart():
    topology = create_topology([7, 7, 6], {0: [0, 1], 1: [1, 2], 2: [2, 0]})
    assert_consensus(run_scenario(create_scenario(topology=topology, rounds=30)))


def test_consensus_phase_ends_in_agreement_while_an_attacker_follows_the_limit():
    attack = faults.ModelDrift(scale=7, **ATTACK)
    assert_consensus(run_scenario(create_scenario(attack, topology=HALF_OUTBOUND, rounds=120)))
