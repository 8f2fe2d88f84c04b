"""A worker whose uplink is too slow for any round stops a healthy quorum only once, and briefly."""

from itertools import groupby

import pytest

from gradmesh.simulation.scenario import Timing
from gradmesh.simulation.weight_test import create_topology, create_weight_test
from tests.protocol.cluster import create_settings
from tests.protocol.slow_links import SlowLinkSimulator

FAULTY_INDEX, OBSERVED_SECONDS, MIN_STALL_SECONDS = 4, 400, 20


class SlowUplinkSimulator(SlowLinkSimulator):
    def _crosses_link(self, sender, receiver):
        return sender in self.distant_indexes


def measure_stall_seconds(vector_seconds, outbound_only):
    """Return the duration of each interval in which worker 0 stays at one position."""
    topology = create_topology([5], outbound_only=outbound_only)
    scenario = create_weight_test(
        create_settings(100_000), topology, timing=Timing(round_seconds=0.2)
    )
    simulator = SlowUplinkSimulator(scenario, [FAULTY_INDEX])
    simulator.queue.run_for(6)
    simulator.vector_seconds = vector_seconds
    positions = []
    for _ in range(OBSERVED_SECONDS):
        simulator.queue.run_for(1)
        positions.append(simulator.workers[0].get_position())
    durations = (len(list(samples)) for _, samples in groupby(positions))
    return [seconds for seconds in durations if seconds >= MIN_STALL_SECONDS]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="an omitted worker is awaited again")
def test_a_degraded_uplink_stalls_the_other_workers_at_most_once():
    stall_seconds = measure_stall_seconds(50.0, outbound_only=[FAULTY_INDEX])
    assert len(stall_seconds) <= 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it becomes and remains the leader")
def test_a_candidate_with_a_degraded_uplink_stalls_the_other_workers_for_a_bounded_time():
    network = create_settings(1).network
    max_seconds = network.start_timeout_seconds + 20 * network.liveness_timeout_seconds
    stall_seconds = measure_stall_seconds(125.0, outbound_only=[])
    assert max(stall_seconds, default=0) <= max_seconds
