"""An allowance for a clipped worker applies from then on, and earlier clips stay named."""

import dataclasses

import msgspec
import numpy as np
import pytest

from gradmesh.protocol import Amendment, Member
from gradmesh.simulation.simulator import Simulator
from gradmesh.simulation.weight_test import QuadraticLearner, create_topology, create_weight_test
from gradmesh.training.config import TrainingConfig
from tests.protocol.cluster import create_settings, get_final_state, run_to_position

ROUND_COUNT = 60
CENTERS = np.diag(np.float32([10, *[1] * 19]))
# The model stays far from the optimum, so it shows every step.
TRAINING = TrainingConfig(rounds=ROUND_COUNT, optimizer="sgd", learning_rate=0.01)


def run_with_allowances(indexes, validation_rounds=0):
    """Worker 0 is clipped. After each quarter of the rounds, one of `indexes` is allowed."""
    settings = msgspec.structs.replace(
        create_settings(ROUND_COUNT), validation_rounds=validation_rounds
    )
    plain = create_weight_test(settings, create_topology([20]), TRAINING, amendments=[])

    def create_learner(worker):
        return QuadraticLearner(TRAINING, len(CENTERS), CENTERS[worker], ROUND_COUNT)

    simulator = Simulator(dataclasses.replace(plain, create_learner=create_learner))
    for version, index in enumerate(indexes, 1):
        run_to_position(simulator, version * ROUND_COUNT // 4)
        amendment = Amendment(version, "allow", Member(index, "site-0"), 10)
        simulator.scenario.amendments.append((-1, amendment))
        simulator.step()
        for worker in simulator.workers.values():
            worker.apply_amendments(simulator.membership.signed_amendments)
    simulator.run_until_finished()
    return simulator


@pytest.mark.parametrize("validation_rounds", [0, 20])
def test_a_worker_that_was_allowed_late_is_named_with_its_true_weight(validation_rounds):
    simulator = run_with_allowances([1, 0], validation_rounds)
    weights, audit = simulator.get_final_models()[0] / CENTERS.diagonal(), simulator.audit()
    np.testing.assert_allclose(
        weights / weights[1], list(audit.applied_weights.values()), atol=0.05
    )
    assert weights[0] > 1.2 * run_with_allowances([]).get_final_models()[0][0] / CENTERS[0, 0]
    assert (audit.violations, audit.missing_workers, audit.clipped_workers) == ((), (), (0,))


def test_an_allowance_for_an_unclipped_worker_causes_no_repeat():
    simulator = run_with_allowances([1])
    assert get_final_state(simulator).plan.round == ROUND_COUNT
    assert simulator.audit().clipped_workers == (0,)
