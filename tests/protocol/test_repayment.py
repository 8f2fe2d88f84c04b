"""A model with one parameter for each worker, which forgets nothing, shows the exact shares."""

import dataclasses

import numpy as np
import pytest
from msgspec.structs import replace

from gradmesh.protocol import Gradient
from gradmesh.simulation.simulator import Simulator
from gradmesh.simulation.weight_test import QuadraticLearner, create_topology
from tests.protocol.cluster import create_simulator, get_final_state
from tests.protocol.slow_jobs import create_kill, create_training, get_model

ROUND_COUNT = 120


def run_counting_job(worker_count, faults, scales=None):
    """Return the simulator, and each worker's share as a multiple of the median one."""
    training, topology = create_training(ROUND_COUNT), create_topology([worker_count])
    scenario = create_simulator(topology, ROUND_COUNT, faults, training=training).scenario

    def create_learner(index):
        def compute_gradient(task):
            values = -np.eye(worker_count, dtype=np.float32)[index] * (scales or {}).get(index, 1)
            return Gradient(values, 1.0, task.step_index + task.step_count)

        learner = QuadraticLearner(training, worker_count, None)
        learner.compute_gradient = compute_gradient
        return learner

    settings = replace(scenario.settings, rate_factors=())
    changes = {"create_learner": create_learner, "settings": settings}
    simulator = Simulator(dataclasses.replace(scenario, **changes))
    simulator.run_until_finished()
    return simulator, get_model(simulator) / np.median(get_model(simulator))


def test_restarted_workers_of_a_defended_job_end_with_their_shares():
    faults = [create_kill(index, index / 10, index / 10 + 0.08) for index in range(1, 5)]
    simulator, shares = run_counting_job(21, faults)
    audit = simulator.audit()
    np.testing.assert_allclose(shares, 1, atol=0.005)
    np.testing.assert_allclose(list(audit.applied_weights.values()), shares, atol=0.005)
    assert audit.verdict == "passed" and not audit.clipped_workers
    ledger = get_final_state(simulator).ledger
    assert ledger.extension_rounds < ROUND_COUNT


def test_an_extension_beside_a_dead_worker_gives_a_returned_one_its_share():
    simulator, shares = run_counting_job(5, [create_kill(1, 0.1, 0.6), create_kill(2, 0.4)])
    audit = simulator.audit()
    assert audit.missing_workers == (2,) and shares[1] >= 0.98
    assert audit.applied_weights[1] == pytest.approx(shares[1], abs=0.001)


def test_an_absence_gives_an_attacker_no_more_influence():
    shares = [
        run_counting_job(21, faults, {1: 10})[1] for faults in ([], [create_kill(1, 0.2, 0.4)])
    ]
    assert shares[1][1] <= shares[0][1] + 1e-4 < 3.01
