"""The absence of a worker with most of the objective's weight overweights no other worker."""

from dataclasses import replace

import numpy as np
import pytest

from gradmesh.protocol import Amendment, Member
from gradmesh.simulation.simulator import Simulator
from gradmesh.simulation.weight_test import QuadraticLearner, create_topology
from tests.protocol.cluster import create_simulator
from tests.protocol.slow_jobs import create_kill, create_training, get_model

ROUND_COUNT, HEAVY_INDEX = 1200, 4


def run_job(heavy_weight, faults, member_count=5, is_private=False, **options):
    weights = dict.fromkeys(range(5), 1.0) | {HEAVY_INDEX: heavy_weight}
    topology = create_topology([member_count], None, [HEAVY_INDEX])
    options |= {
        "training": create_training(ROUND_COUNT, "adam" if is_private else "sgd"),
        "added_worker_count": 5 - member_count,
    }
    scenario = create_simulator(topology, ROUND_COUNT, faults, **options).scenario

    def create_learner(index):
        learner = scenario.create_learner(index)

        def compute_gradient(task):
            gradient = QuadraticLearner.compute_gradient(learner, task)
            values = gradient.values * learner.center if is_private else gradient.values
            return replace(gradient, values=values, weight=weights[index])

        learner.compute_gradient = compute_gradient
        return learner

    changes = {"create_learner": create_learner, "objective_weights": weights}
    simulator = Simulator(replace(scenario, **changes))
    simulator.run_until_finished()
    return simulator


@pytest.mark.parametrize("heavy_weight", [36.0, 196.0])
def test_a_short_absence_keeps_the_fault_free_model(heavy_weight):
    simulator = run_job(heavy_weight, [create_kill(HEAVY_INDEX, 0.01, 0.014)])
    expected_model = get_model(run_job(heavy_weight, []))
    np.testing.assert_allclose(get_model(simulator), expected_model, rtol=0.02)
    assert simulator.audit().verdict == "passed"


def test_a_restore_after_an_addition_gives_the_model_of_a_job_that_began_with_it():
    amendments = [(0.001, Amendment(1, "add", Member(HEAVY_INDEX, "site-0")))]
    amendments.append((0.1, Amendment(2, "restore", Member(0, "site-0"))))
    simulator = run_job(996.0, [], 4, amendments=amendments)
    np.testing.assert_allclose(get_model(simulator), get_model(run_job(996.0, [])), rtol=0.02)
    assert simulator.audit().verdict == "passed"


def test_a_permanent_absence_is_named():
    simulator = run_job(196.0, [create_kill(HEAVY_INDEX, 0.5)])
    assert simulator.audit().missing_workers == (HEAVY_INDEX,)


def test_a_permanent_absence_does_not_hide_the_deficit_of_another_worker():
    faults = [create_kill(1, 0.3, 0.5), create_kill(2, 0.35), create_kill(HEAVY_INDEX, 0.55)]
    simulator = run_job(996.0, faults, is_private=True)
    model, expected_model = get_model(simulator), get_model(run_job(996.0, [], is_private=True))
    # A restore would erase steps of worker 2. An extension trains workers 0 and 3 longer too.
    assert (model > 0.98 * expected_model)[[0, 1, 3]].all()
    assert model[2] > 0.98 * get_model(run_job(996.0, faults[1:], is_private=True))[2]
    assert simulator.audit().missing_workers == (2, HEAVY_INDEX)
