"""No step applies a gradient of a model that a rollback has discarded."""

import pytest

from gradmesh.protocol.exchange.stepping import Stepper
from gradmesh.simulation.faults.failures import Stall
from tests.protocol.cluster import create_simulator, run_until
from tests.protocol.test_rollback import create_kill, create_training


@pytest.mark.parametrize("stall_seconds", [0.3, 3])
def test_returned_worker_that_is_late_after_the_rollback_is_awaited(monkeypatch, stall_seconds):
    rollback_numbers, ages, create_version = [], [], Stepper.create_version

    def record_ages(stepper, closed):
        version, root_input = create_version(stepper, closed)
        if version.delta.rewinds_data:
            rollback_numbers.append(version.header.number)
        elif root_input and rollback_numbers:
            ages.extend(rollback_numbers[-1] - t.version_number for t in closed.totals.values())
        return version, root_input

    monkeypatch.setattr(Stepper, "create_version", record_ages)
    simulator = create_simulator(
        "flat", 100, [create_kill(3, 0.2, 0.6)], training=create_training(100)
    )
    run_until(simulator, lambda: rollback_numbers)
    simulator.inject_fault(fault := Stall(workers=(3,)))
    end_time = simulator.queue.now + stall_seconds
    run_until(simulator, lambda: simulator.queue.now > end_time)
    simulator.remove_fault(fault)
    simulator.run_until_finished()
    assert max(ages) <= 0
