"""Workers whose hardware rounds differently finish with one model, and accuse nobody."""

import dataclasses

import numpy as np

from gradmesh.simulation.simulator import Simulator
from gradmesh.simulation.weight_test import QuadraticLearner, create_topology
from tests.protocol.cluster import (
    assert_equal_weights,
    create_simulator,
    list_events,
    run_simulator,
)

TWENTY = create_topology([20])


def test_steps_may_differ_in_their_last_bits(monkeypatch):
    apply_step = QuadraticLearner.apply_step

    def apply_rounded_step(learner, step):
        apply_step(learner, step)
        learner.get_parameters()[:] *= np.float32(1 + learner.center.argmax() % 3 * 2e-7)

    monkeypatch.setattr(QuadraticLearner, "apply_step", apply_rounded_step)
    simulator = run_simulator(TWENTY, 70, messages={"loss_rate": 0.05, "duplicate_rate": 0.02})
    assert len(set(list_events(simulator, "election"))) == 1
    assert_equal_weights(simulator)


def test_initial_models_may_differ_in_their_last_bits():
    scenario = create_simulator(TWENTY, 40).scenario

    def create_learner(index):
        learner = scenario.create_learner(index)
        learner.get_parameters()[:] = 0.05 + index * 1e-9
        return learner

    changes = {"create_learner": create_learner, "initial_model": np.full(20, 0.05, np.float32)}
    simulator = Simulator(dataclasses.replace(scenario, **changes))
    simulator.run_until_finished()
    assert_equal_weights(simulator)
