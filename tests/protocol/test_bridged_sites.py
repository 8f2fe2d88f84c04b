"""A defended job trains although firewalls leave one dial between its sites."""

import pytest

from gradmesh.simulation.weight_test import create_topology
from tests.protocol.cluster import (
    assert_equal_weights,
    block_messages,
    create_simulator,
    run_until,
)


def create_bridged_job(rounds, messages=None):
    """The only dial between the two sites is from worker 10 to worker 0."""
    topology = create_topology([10, 10])
    simulator = create_simulator(topology, rounds, (), messages, {"reroute_rounds": 10})
    block_messages(simulator, lambda *link: link[0] // 10 != link[1] // 10 and link != (10, 0))
    return simulator


@pytest.mark.parametrize(
    "messages", [{}, {"loss_rate": 0.03, "duplicate_rate": 0.03, "reorder_rate": 0.03}], ids=len
)
def test_a_job_with_one_dial_between_its_sites_finishes_with_equal_weights(messages):
    simulator = create_bridged_job(60, messages)
    run_until(simulator, lambda: all(w.has_final_model() for w in simulator.workers.values()), 60)
    assert_equal_weights(simulator)
