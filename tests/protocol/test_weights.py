"""The weight test, and the audit's agreement with it."""

import numpy as np
import pytest

from gradmesh.protocol import Amendment, Member
from gradmesh.simulation.scenario import Timing
from gradmesh.training.config import TrainingConfig
from tests.protocol.cluster import (
    TOPOLOGIES,
    assert_equal_weights,
    create_settings,
    create_simulator,
    get_final_state,
    run_simulator,
    run_to_position,
)

LOSSY = {"loss_rate": 0.02, "duplicate_rate": 0.01, "reorder_rate": 0.01}


@pytest.mark.parametrize("rounds", [20, 70])
@pytest.mark.parametrize("topology", TOPOLOGIES)
def test_workers_have_equal_weights_with_stragglers(topology, rounds):
    stragglers = list(range(0, len(TOPOLOGIES[topology][1]), 10))
    assert_equal_weights(run_simulator(topology, rounds, [{"kind": "slow", "workers": stragglers}]))


@pytest.mark.parametrize(
    ("topology", "empty"), [("outbound_only", [5]), ("neutral_zone", [0, 1, 2])]
)
def test_workers_without_rows_can_be_the_only_leaders(topology, empty):
    simulator = run_simulator(topology, 20, empty_workers=empty)
    assert_equal_weights(simulator, excluded=empty)
    assert not simulator.audit().applied_weights.keys() & set(empty)


def test_the_standard_fault_mix_leaves_equal_weights():
    faults = [
        {"kind": "slow", "workers": [2, 13]},
        {"kind": "kill", "workers": [7], "start": 0.3, "end": 0.35},
        {"kind": "partition", "sites": ["site-4"], "start": 0.5, "end": 0.6},
    ]
    assert_equal_weights(run_simulator("six_sites", 150, faults, LOSSY, {"reroute_rounds": 5}))


@pytest.mark.parametrize("share_bits", [8, 64])
def test_other_widths_leave_equal_weights(share_bits):
    assert_equal_weights(run_simulator("flat", settings=create_settings(300, share_bits)))


def test_a_straggler_sends_fewer_rows_and_does_not_slow_the_others():
    durations = []
    for faults in ([], [{"kind": "slow", "workers": [2]}]):
        simulator = create_simulator("flat", 1000, faults)
        run_to_position(simulator, 200)
        durations.append(simulator.queue.now)
    plan = simulator.workers[0].node.state.plan
    assert plan.get_cursor(2) < 0.6 * plan.get_cursor(0)
    assert simulator.audit().applied_weights[2] > 0.99
    assert durations[1] < 1.1 * durations[0]


def test_a_worker_whose_totals_expire_is_awaited():
    simulator = run_simulator("flat", 300, [{"kind": "slow", "workers": [1], "speed": 0.01}])
    assert get_final_state(simulator).ledger.extension_rounds == 0
    assert_equal_weights(simulator)


def test_a_late_return_repeats_the_last_part():
    simulator = run_simulator(
        "flat", 300, [{"kind": "kill", "workers": [1], "start": 0.1, "end": 0.99}]
    )
    assert 32 < get_final_state(simulator).ledger.extension_rounds <= 300
    assert_equal_weights(simulator)


def test_a_worker_that_never_returns_is_named():
    simulator = run_simulator("flat", 300, [{"kind": "kill", "workers": [1], "start": 0.1}])
    assert_equal_weights(simulator, missing=[1])
    assert simulator.audit().verdict == "incomplete"


def test_a_worker_that_hardly_progresses_is_named():
    faults, network = (
        [{"kind": "slow", "workers": [1], "speed": 1e-4}],
        {"start_timeout_seconds": 2},
    )
    simulator = run_simulator("flat", 300, faults, network=network, timing=Timing(0.02))
    assert_equal_weights(simulator, missing=[1])
    assert simulator.queue.now < 30


@pytest.mark.parametrize("start", [0.7, 0.9, 0.97])
def test_the_audited_weights_are_those_of_the_model(start):
    training = TrainingConfig(rounds=100, optimizer="sgd", learning_rate=0.1, schedule="constant")
    faults = [{"kind": "kill", "workers": [1], "start": start}]
    simulator = run_simulator("flat", 100, faults, training=training)
    model, weights = simulator.get_final_models()[0], simulator.audit().applied_weights
    assert weights[1] < 0.9
    np.testing.assert_allclose(list(weights.values()), model / model.max(), atol=0.005)


def test_a_late_amendment_changes_the_objective():
    _, members = TOPOLOGIES["flat"]
    amendments = [
        (0.5, Amendment(1, "add", Member(6, "site-0"))),
        (0.85, Amendment(2, "remove", members[3])),
    ]
    simulator = run_simulator("flat", 200, amendments=amendments, added_worker_count=1)
    assert_equal_weights(simulator, excluded=[3])
    assert abs(simulator.get_final_models()[0][3]) < 0.02 / 6


@pytest.mark.parametrize("start", [0.8, 0.99])
def test_the_audited_weight_of_a_departed_worker_is_that_of_an_adaptive_optimizer(start):
    simulator = run_simulator("flat", 200, [{"kind": "kill", "workers": [1], "start": start}])
    model, weights = simulator.get_final_models()[0], simulator.audit().applied_weights
    np.testing.assert_allclose(list(weights.values()), model / model.max(), atol=0.02)


@pytest.mark.parametrize(
    ("topology", "rounds", "start"),
    [("flat", 200, 0.97), ("flat", 200, 0.99), ("pair", 1500, 0.99)],
)
def test_a_late_departure_is_named_and_costs_no_other_worker_its_weight(topology, rounds, start):
    simulator = run_simulator(topology, rounds, [{"kind": "kill", "workers": [1], "start": start}])
    model, audit = simulator.get_final_models()[0], simulator.audit()
    assert audit.missing_workers == (1,) and model[1] < 0.98 * model.max()
    others = np.delete(model, 1)
    np.testing.assert_allclose(others, others.mean(), rtol=0.02)
    # More steps would only erase that worker's training.
    assert others.min() > 0.98 / len(model)
    ledger = get_final_state(simulator).ledger
    assert ledger.extension_rounds == 0
    missed_count = rounds - ledger.model.accounts["last_round"][1]
    assert audit.applied_weights[1] == pytest.approx(0.9**missed_count)
