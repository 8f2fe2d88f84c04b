"""How long faults stall the other workers, in simulated time."""

import numpy as np
import pytest

from gradmesh.protocol import Node, Send
from gradmesh.protocol.wire.messages import Submission
from tests.protocol.cluster import (
    create_simulator,
    find_leader,
    get_term,
    isolate_workers,
    list_nodes,
    run_to_position,
)

TIMEOUT_SECONDS = 2.0


class TimedNode(Node):
    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.entry_times = {}

    def poll(self, now):
        self.now, actions = now, super().poll(now)
        if self.state.entry.index:
            self.entry_times.setdefault(self.state.entry, now)
        for send in (action for action in actions if isinstance(action, Send)):
            if any(type(message) is Submission for message in send.packet.messages):
                self.parent = send.peer
        return actions


def start_job(topology, **options):
    simulator = create_simulator(topology, 10_000, node_type=TimedNode, **options)
    run_to_position(simulator, 25)
    return simulator


def measure_rounds(simulator, excluded=()):
    """Return the median and the longest time that any worker has waited for an entry."""
    nodes = (node for node in list_nodes(simulator) if node.index not in excluded)
    gaps = np.concatenate([np.diff([*node.entry_times.values(), node.now]) for node in nodes])
    return np.median(gaps), gaps.max()


def select_victims(simulator, role):
    leader, members = find_leader(simulator), simulator.membership.members
    if role == "leader":
        return [leader]
    if role == "leader_site":
        return [index for index in members if members[index].site == members[leader].site]
    parents = {node.parent for node in list_nodes(simulator) if node.index != leader} - {leader}
    return [min(i for i in parents if simulator.workers[i].node.parent == leader)]


CASES = [
    ("flat", "leader"),
    *(
        (topology, role)
        for topology in ("two_levels", "six_sites", "chain", "neutral_zone")
        for role in ("leader", "aggregator")
    ),
    ("six_sites", "leader_site"),
]


@pytest.mark.parametrize(("topology", "role"), CASES)
def test_a_killed_process_costs_no_timeout(topology, role):
    simulator = start_job(topology)
    victims = select_victims(simulator, role)
    simulator.schedule.is_held_down = victims.__contains__
    for index in victims:
        simulator.workers[index].kill(is_power_loss=False)
    simulator.queue.run_for(TIMEOUT_SECONDS / 2)
    round_seconds, stall_seconds = measure_rounds(simulator, victims)
    assert stall_seconds <= 5 * round_seconds


@pytest.mark.parametrize(("topology", "role"), CASES)
def test_a_silent_loss_costs_one_timeout(topology, role):
    simulator = start_job(topology)
    isolate_workers(simulator, victims := select_victims(simulator, role))
    simulator.queue.run_for(1.5 * TIMEOUT_SECONDS)
    round_seconds, stall_seconds = measure_rounds(simulator, victims)
    assert stall_seconds <= TIMEOUT_SECONDS + 5 * round_seconds


@pytest.mark.parametrize("topology", ["flat", "two_levels", "six_sites", "chain", "neutral_zone"])
def test_a_scheduled_term_change_costs_at_most_one_round(topology):
    simulator = start_job(topology, network={"reroute_rounds": 10})
    run_to_position(simulator, 65)
    round_seconds, stall_seconds = measure_rounds(simulator)
    assert min(map(get_term, list_nodes(simulator))) >= 6
    assert stall_seconds <= 2 * round_seconds
