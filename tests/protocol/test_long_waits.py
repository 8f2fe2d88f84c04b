"""Rounds that need every total wait for a healthy worker, without elections or repeats."""

from gradmesh.simulation.scenario import Timing
from gradmesh.simulation.weight_test import create_topology
from tests.protocol.cluster import (
    create_simulator,
    get_final_header,
    list_events,
    run_to_position,
)


def test_idle_versions_in_the_last_rounds_depose_no_leader():
    faults = [{"kind": "slow", "workers": [3, 11], "speed": 0.15}]
    network = {"reroute_rounds": 10, "start_timeout_seconds": 600}
    options = {"network": network, "timing": Timing(2.0)}
    simulator = create_simulator(create_topology([20]), 18, faults, **options)
    run_to_position(simulator, 2)
    elections = set(list_events(simulator, "election"))
    simulator.run_until_finished()
    assert set(list_events(simulator, "election")) == elections
    assert get_final_header(simulator).progress.repeated_rounds == 0
