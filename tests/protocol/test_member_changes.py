"""A change of the members applies from then on. Only a restore erases a worker's training."""

import dataclasses

import numpy as np

from gradmesh.protocol import Amendment, Member
from gradmesh.simulation.simulator import Simulator
from gradmesh.simulation.weight_test import create_topology
from tests.protocol.cluster import (
    create_simulator,
    get_final_state,
    run_simulator,
)
from tests.protocol.slow_jobs import (
    compute_expected_model,
    create_kill,
    create_training,
    get_model,
    run_job,
)


def create_amendment(version, action, index, **fields):
    return Amendment(version, action, Member(index, "site-0"), **fields)


def test_an_addition_and_a_removal_repeat_nothing():
    amendments = [(0.4, create_amendment(1, "add", 6)), (0.6, create_amendment(2, "remove", 3))]
    simulator = run_job(amendments=amendments, added_worker_count=1)
    audit, first_round = (
        simulator.audit(),
        simulator.workers[0].get_status().members[-1].first_round,
    )
    ((index, last_round),) = audit.removed_workers.items()
    assert index == 3 and 120 < first_round < 180 <= last_round < 190
    intervals = [(1, 300)] * 3 + [(1, last_round)] + [(1, 300)] * 2 + [(first_round, 300)]
    np.testing.assert_allclose(get_model(simulator), compute_expected_model(intervals, 300), 1e-3)
    assert audit.verdict == "passed"
    assert get_final_state(simulator).ledger.extension_rounds == 0


def test_a_restore_after_a_removal_gives_the_model_of_a_job_without_that_worker():
    amendments = [(0.5, create_amendment(1, "remove", 5)), (0.5, create_amendment(2, "restore", 0))]
    simulator = run_job([], 20, "adamw", amendments=amendments)
    expected_model = get_model(run_job([], 20, "adamw", create_topology([5])))
    np.testing.assert_allclose(get_model(simulator), [*expected_model, 0], rtol=1e-3)
    assert not simulator.audit().removed_workers and simulator.audit().verdict == "passed"


def test_an_absence_during_the_operators_restore_lowers_no_weight():
    amendments = [(0.1, create_amendment(1, "remove", 3)), (0.1, create_amendment(2, "restore", 0))]
    simulator = run_job([create_kill(4, 0.01, 0.5)], 100, "adamw", amendments=amendments)
    model = get_model(simulator)
    np.testing.assert_allclose(model / model.max(), [1, 1, 1, 0, 1, 1], atol=0.02)
    assert simulator.audit().missing_workers == ()


def test_a_successor_has_the_fault_free_result_of_its_shard():
    amendments = [
        (0.4, create_amendment(1, "remove", 3)),
        (0.5, create_amendment(2, "add", 6, predecessor_index=3)),
    ]
    options = {"training": create_training(300), "amendments": amendments}
    scenario = create_simulator("flat", 300, [create_kill(3, 0.3)], **options).scenario

    def create_learner(index):
        return scenario.create_learner(3 if index == 6 else index)

    simulator = Simulator(dataclasses.replace(scenario, create_learner=create_learner))
    simulator.run_until_finished()
    np.testing.assert_allclose(get_model(simulator), get_model(run_job()), rtol=1e-3)
    assert simulator.audit().verdict == "passed"


def test_a_worker_that_is_added_too_late_for_its_weight_is_named():
    amendments = [(0.85, create_amendment(1, "add", 6))]
    simulator = run_simulator("flat", 100, amendments=amendments, added_worker_count=1)
    assert get_final_state(simulator).ledger.extension_rounds == 0
    assert simulator.audit().missing_workers == (6,)
