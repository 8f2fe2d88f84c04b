"""Rounds that need every total wait for a healthy worker, without elections or repeats."""

import pytest

from gradmesh.simulation.faults import Kill, Stall
from gradmesh.simulation.scenario import Timing
from gradmesh.simulation.weight_test import create_topology
from tests.protocol.cluster import (
    assert_equal_weights,
    create_simulator,
    get_final_header,
    list_events,
    run_to_position,
    run_until,
)
from tests.protocol.test_slow_links import create_job, finish_job
from tests.protocol.test_stalls import inject_absence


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


@pytest.mark.parametrize("layout", ["worker", "defended_worker"])
def test_a_handover_does_not_end_the_wait_for_a_restarted_worker(layout):
    simulator = create_job(layout, 40, {"reroute_rounds": 10}, round_trip_seconds=0.1)
    indexes = tuple(simulator.distant_indexes)
    run_to_position(simulator, 10)
    simulator.inject_fault(kill := Kill(workers=indexes))
    run_to_position(simulator, 40)
    simulator.inject_fault(stall := Stall(workers=indexes, operation="gradients"))
    simulator.remove_fault(kill)
    simulator.queue.run_for(35)
    assert simulator.workers[0].core.relay.version.header.progress.repeated_rounds == 0
    simulator.remove_fault(stall)
    finish_job(simulator)
    assert_equal_weights(simulator)


def test_the_round_after_a_rollback_waits_for_a_transfer_beyond_the_start_timeout():
    simulator = create_job("worker", 1000)
    run_to_position(simulator, 10)
    inject_absence(simulator, Stall(workers=(3,), operation="gradients"), 100)
    simulator.vector_seconds = 35.0
    simulator.omitted_masks.clear()
    run_until(simulator, lambda: simulator.omitted_masks)
    assert not simulator.count_omissions()
