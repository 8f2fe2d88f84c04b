"""The limits on pulled models, on the weight test."""

import dataclasses

import numpy as np
import pytest

from gradmesh.gossip.heartbeats import Phase
from gradmesh.gossip.mixing import PulledModel
from gradmesh.gossip.testing.quadratic import QuadraticSolver, create_topology
from gradmesh.gossip.testing.simulator import Simulator
from gradmesh.simulation import faults
from tests.gossip.test_influence import (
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


def test_scaled_model_is_refused_in_a_small_core():
    topology = create_topology([6, 2, 12], {0: [0, 1], 1: [1], 2: [1, 2]})
    attack = faults.ModelScale(scale=10, **ATTACK)
    simulator = run_scenario(create_scenario(attack, topology=topology, rounds=200))
    assert np.abs(simulator.get_final_models()[0]).max() < 1


@dataclasses.dataclass
class DecayingSolver:
    index: int
    rounds: int

    def run_steps(self, task):
        learning_rate = 0.1 * (1 - task.schedule_round / self.rounds) ** 2
        return QuadraticSolver(np.eye(WORKER_COUNT)[self.index], learning_rate).run_steps(task)


def test_slow_worker_causes_no_refusal_while_the_learning_rate_falls():
    scenario = create_scenario(faults.Slow(workers=(3,), speed=0.1), rounds=200)
    scenario = dataclasses.replace(scenario, create_solver=lambda i: DecayingSolver(i, 200))
    assert list_events(run_scenario(scenario), "refused_model") == []


def test_attackers_that_fill_one_site_do_not_separate_it_from_the_others():
    topology = create_topology([10] * 4, outbound_only=range(0, 40, 2))
    attack = faults.ModelDrift(scale=7, workers=(1, 3), start=0.1)
    simulator = Simulator(create_scenario(attack, topology=topology))
    while simulator.progress < 0.9:
        simulator.step()
    models = np.array([simulator.workers[index].core.published.model for index in range(4, 40)])
    assert np.abs(models * 40 - 1).max() < 0.05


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


@pytest.mark.parametrize(
    ("finished_count", "factor", "is_adopted"), [(3, 10, False), (3, 1.001, True), (12, 10, True)]
)
def test_a_distant_final_model_needs_a_finished_majority(finished_count, factor, is_adopted):
    simulator = Simulator(create_scenario())
    while simulator.progress < 0.1:
        simulator.step()
    core = simulator.workers[WORKER_COUNT - 1].core
    context = core._context
    context.heartbeats.rows["phase"][:finished_count] = Phase.FINISHED
    for peer in range(finished_count):
        context.mixer.superseding_models[peer] = PulledModel(factor * context.state.model, 0, True)
    models = core._control.replacements.find_confirmed_models(simulator.queue.now)
    assert bool(models) == is_adopted
