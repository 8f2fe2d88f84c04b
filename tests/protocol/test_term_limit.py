"""A defended term's limit on versions, during a wait for a transfer."""

import pytest

from gradmesh.simulation.scenario import Timing
from gradmesh.simulation.weight_test import create_topology, create_weight_test
from tests.protocol.cluster import create_settings, run_until
from tests.protocol.test_slow_snapshots import DenseStateSimulator


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="complaints restart the transfer")
def test_the_term_limit_does_not_end_the_wait_for_a_transfer():
    settings, topology = create_settings(6, reroute_rounds=2), create_topology([20], None, [3])
    scenario = create_weight_test(settings, topology, timing=Timing(round_seconds=0.2))
    simulator = DenseStateSimulator(scenario, [3], vector_seconds=2.5)
    run_until(simulator, simulator.workers[0].has_final_model, 2000)
    assert not simulator.audit().missing_workers
