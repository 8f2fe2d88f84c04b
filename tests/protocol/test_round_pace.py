"""With rounds of half a second, one slow worker of 26 does not set the pace, in any role."""

from dataclasses import replace

import pytest

from gradmesh.simulation.faults import Slow
from gradmesh.simulation.scenario import Timing
from gradmesh.simulation.weight_test import create_topology, create_weight_test
from tests.protocol.cluster import (
    count_rounds,
    create_settings,
    find_leader,
    list_nodes,
    run_to_position,
)
from tests.protocol.slow_links import SlowLinkSimulator


def slow_gradient(simulator, index):
    simulator.inject_fault(Slow(workers=(index,), speed=1 / 30))


def slow_disk(simulator, index):
    simulator.workers[index].timing = replace(simulator.workers[index].timing, sync_seconds=0.4)


def narrow_link(simulator, index):
    simulator.limit_uplink(index, 1.0)


def delay_packets(simulator, index):
    transmit = simulator.transmit

    def transmit_late(sender, *arguments):
        simulator.queue.schedule(0.8 * (sender == index), lambda: transmit(sender, *arguments))

    simulator.transmit = transmit_late


def start_job(role):
    timing = Timing(round_seconds=0.5, jitter=0.05)
    scenario = create_weight_test(create_settings(10_000), create_topology([13, 13]), timing=timing)
    run_to_position(simulator := SlowLinkSimulator(scenario, [0]), 5)
    leader = find_leader(simulator)
    roles = {
        bool(n.roles.router.children): n.index for n in list_nodes(simulator) if n.index != leader
    }
    return simulator, leader if role == "leader" else roles[role == "aggregator"]


@pytest.mark.parametrize(
    ("role", "inject_fault"),
    [
        ("leaf", slow_gradient),
        ("leaf", slow_disk),
        ("leaf", narrow_link),
        ("leaf", delay_packets),
        ("aggregator", narrow_link),
        ("leader", slow_disk),
    ],
)
def test_one_slow_worker_does_not_set_the_pace(role, inject_fault):
    simulator, index = start_job(role)
    regular_count = 4 * count_rounds(simulator, 5)
    inject_fault(simulator, index)
    simulator.queue.run_for(15)
    assert 1.15 * count_rounds(simulator, 20) >= regular_count
    assert index in simulator.workers[0].get_status().term.slow_workers


def test_no_step_omits_a_worker_whose_sync_takes_most_of_a_round():
    simulator, index = start_job("leaf")
    slow_disk(simulator, index)
    assert count_rounds(simulator, 15) and not simulator.list_omissions()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="its total expires before the next")
def test_no_step_omits_a_worker_whose_minibatch_takes_most_of_a_liveness_timeout():
    timing = Timing(round_seconds=0.5, jitter=0.05)
    scenario = create_weight_test(create_settings(10_000), create_topology([20]), timing=timing)
    run_to_position(simulator := SlowLinkSimulator(scenario, [3]), 3)
    simulator.inject_fault(Slow(workers=(3,), speed=0.25 / 1.8))
    run_to_position(simulator, 15)
    simulator.omitted_workers.clear()
    run_to_position(simulator, 30)
    assert not simulator.list_omissions()
