"""A rollback discards every step of an absence, including those within the weight tolerance."""

import numpy as np
import pytest

from gradmesh.simulation.weight_test import create_topology
from tests.protocol.cluster import create_simulator, get_final_header, run_to_position
from tests.protocol.test_rollback import create_kill, create_training, get_model, run_job

ROUND_COUNT = 800
# Workers 3 and 4 never lead, so their failures do not reset the optimizer.
TOPOLOGY = create_topology([5], outbound_only=[3, 4])


@pytest.mark.parametrize("start", [0.0, 0.003, 0.2])
def test_a_rollback_restores_the_fault_free_model_and_data_positions(start):
    options = {"rounds": ROUND_COUNT, "optimizer": "adam", "topology": TOPOLOGY}
    simulator = run_job([create_kill(3, start, 0.3)], **options)
    step_indexes = simulator.read_states()[0].version.state.tally["step_index"]
    assert step_indexes.tolist() == [2 * ROUND_COUNT] * 5
    np.testing.assert_allclose(get_model(simulator), get_model(run_job(**options)), rtol=1e-3)
    assert get_final_header(simulator).progress.repeated_rounds < ROUND_COUNT * (0.3 - start) + 20


def test_the_savepoint_of_a_tolerated_absence_is_released():
    faults = [create_kill(3, 0.01, 0.012), create_kill(4, 0.011, 0.015)]
    simulator = create_simulator(TOPOLOGY, 10_000, faults, training=create_training(10_000))
    savepoints = []
    for position in (115, 145, 190):
        run_to_position(simulator, position)
        savepoints.append(simulator.workers[0].core.relay.version.savepoint)
    assert savepoints[0].position < 110 < savepoints[1].position
    assert savepoints[2] is None
    assert simulator.workers[0].core.relay.version.header.progress.repeated_rounds == 0
