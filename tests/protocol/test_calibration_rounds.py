"""A round with a calibration, as round 4 or 12, costs no time, no gradient and no validation."""

import numpy as np
import pytest
from msgspec.structs import replace

from gradmesh.simulation.weight_test import create_topology
from tests.protocol.cluster import (
    create_settings,
    create_simulator,
    find_newest_node,
    run_to_position,
)

TWENTY, SETTINGS = create_topology([20]), replace(create_settings(300), positive_rate=0.05)


@pytest.mark.parametrize(("latency_seconds", "loss_rate"), [(0.02, 0.0), (0.0005, 0.1)])
def test_a_late_or_lost_push_at_a_calibration_causes_no_absence(latency_seconds, loss_rate):
    simulator = create_simulator(TWENTY, settings=SETTINGS, messages={"loss_rate": loss_rate})
    simulator._get_latency = lambda *indexes: latency_seconds if 19 in indexes else 0.0005
    run_to_position(simulator, 32)
    assert not find_newest_node(simulator).state.ledger.workers["missed_count"].any()


def test_a_calibration_stalls_no_round():
    simulator, times = create_simulator("six_sites", settings=SETTINGS), []
    for position in range(8, 16):
        run_to_position(simulator, position)
        times.append(simulator.queue.now)
    assert np.diff(times).max() < 2 * np.median(np.diff(times))


def test_a_calibration_at_a_validation_changes_neither_the_model_nor_the_losses():
    def run_job(positive_rate):
        settings = replace(create_settings(14), positive_rate=positive_rate, validation_rounds=4)
        simulator, validations = create_simulator(TWENTY, settings=settings, best_position=14), {}
        run_to_position(simulator, 1)
        while not simulator.get_final_models():
            header = find_newest_node(simulator).state.header
            if header.round_sum and header.round_sum.validations:
                validations[header.plan.position] = header.round_sum.validations
            simulator.queue.run_for(0.002)
        assert len(validations[4]) == len(validations[12]) == 20
        return validations, next(iter(simulator.get_final_models().values())).tolist()

    assert run_job(0.05) == run_job(0.0)
