"""A worker whose gradients outlast the maximum age of a total is awaited again after a hang."""

import pytest

from gradmesh.simulation.weight_test import create_topology
from tests.protocol.cluster import assert_equal_weights, get_final_header, run_simulator

SLOW_INDEX = 4


@pytest.mark.parametrize("speed", [0.05, 0.02])
def test_the_backoff_of_a_slow_worker_ends_after_its_hang(speed):
    faults = [
        {"kind": "slow", "workers": [SLOW_INDEX], "speed": speed},
        {"kind": "stall", "workers": [SLOW_INDEX], "start": 0.1, "end": 0.15},
    ]
    simulator = run_simulator(create_topology([5], outbound_only=[SLOW_INDEX]), 300, faults)
    assert 0 < get_final_header(simulator).progress.repeated_rounds < 100
    assert_equal_weights(simulator)
