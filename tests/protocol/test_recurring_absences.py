"""What several absences cost the other workers, and what their repairs achieve."""

import numpy as np
import pytest

from gradmesh.simulation.faults import Partition, Stall
from gradmesh.simulation.weight_test import create_topology
from tests.protocol.cluster import (
    apply_fault,
    assert_equal_weights,
    create_simulator,
    find_leader,
    find_newest_node,
    get_final_state,
    run_simulator,
    run_to_position,
    run_until,
)
from tests.protocol.slow_jobs import (
    create_training,
    get_model,
    run_job,
)

TWENTY = create_topology([20])
SHORT_TIMEOUTS = {"liveness_timeout_seconds": 0.2, "start_timeout_seconds": 0.5}


def get_position(simulator):
    return find_newest_node(simulator).state.plan.position


def assert_unnamed_workers_have_their_losses(simulator, expected_model):
    losses, expected_losses = (
        np.square(model - np.eye(len(model))).sum(axis=1)
        for model in (get_model(simulator), expected_model)
    )
    assert np.delete(losses / expected_losses, list(simulator.audit().missing_workers)).max() < 1.02


def test_a_hung_worker_does_not_prevent_a_late_repair_for_another():
    topology = create_topology([6], outbound_only=[4, 5])
    simulator = create_simulator(topology, 100, network=SHORT_TIMEOUTS)
    run_to_position(simulator, 70)
    simulator.inject_fault(Stall(workers=(4,), operation="gradients"))
    run_to_position(simulator, 95)
    apply_fault(simulator, Partition(workers=(5,)), 0.45)
    simulator.run_until_finished()
    assert get_final_state(simulator).ledger.extension_rounds
    assert_equal_weights(simulator, missing=[4])


def run_with_flapping_worker(position):
    """Return the simulator, that worker, and the job's time as a multiple of its regular time."""
    network = SHORT_TIMEOUTS | {"reroute_rounds": 1000}
    simulator = create_simulator(TWENTY, 150, network=network)
    run_to_position(simulator, position)
    regular_seconds, index = simulator.queue.now * 145 / position, (find_leader(simulator) + 1) % 20
    while not simulator.get_final_models():
        apply_fault(simulator, Partition(workers=(index,)), 0.45)
        simulator.queue.run_for(0.1)
    time_ratio = simulator.queue.now / regular_seconds
    simulator.run_until_finished()
    return simulator, index, time_ratio


@pytest.mark.parametrize("position", [145, 125])
def test_a_flapping_worker_does_not_double_the_time(position):
    simulator, _, time_ratio = run_with_flapping_worker(position)
    assert time_ratio < 2
    assert_equal_weights(simulator)


def test_a_worker_that_flaps_through_every_repair_is_named_within_the_budget():
    simulator, index, time_ratio = run_with_flapping_worker(100)
    assert time_ratio < 2.3
    assert_equal_weights(simulator, missing=[index])


def test_steady_faults_share_their_repeats():
    faults = [
        {"kind": "kill", "workers": [step % 6], "start": step / 50, "end": step / 50 + 0.01}
        for step in range(30, 46)
    ]
    simulator = run_simulator("flat", 600, faults)
    assert get_final_state(simulator).ledger.extension_rounds < 240
    assert_equal_weights(simulator)


def run_with_recurring_partitions(topology, absent_rounds):
    """Partition worker 4 until the budget does not cover a restore at its return."""
    options = {
        "network": SHORT_TIMEOUTS | {"start_timeout_seconds": 0.2},
        "training": create_training(150),
    }
    simulator = create_simulator(topology, 150, **options)

    def run_rounds(round_count):
        """Return False at a restore."""
        start = get_position(simulator)
        positions = range(start, start + round_count)
        run_until(simulator, lambda: get_position(simulator) not in positions)
        return get_position(simulator) > start

    run_to_position(simulator, 2)
    while True:
        run_rounds(2)
        simulator.inject_fault(fault := Partition(workers=(4,)))
        run_rounds(absent_rounds)
        simulator.remove_fault(fault)
        if run_rounds(30):
            simulator.run_until_finished()
            return simulator


@pytest.mark.parametrize("topology", ["flat", TWENTY], ids=["undefended", "defended"])
def test_a_worker_that_has_stopped_failing_gets_its_repair(topology):
    simulator = run_with_recurring_partitions(topology, 30)
    expected_model = get_model(run_job([], 150, topology=topology))
    assert_unnamed_workers_have_their_losses(simulator, expected_model)
    assert not simulator.audit().missing_workers
    if topology == "flat":
        np.testing.assert_allclose(get_model(simulator), expected_model, rtol=0.02)
