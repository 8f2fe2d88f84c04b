"""The messages of a round without faults."""

from collections import Counter

import pytest

from gradmesh.gossip.messages import Request, decode_message
from gradmesh.gossip.slot_cycle import SlotCycle
from gradmesh.gossip.testing.quadratic import create_topology, create_weight_test
from gradmesh.gossip.testing.simulator import Simulator
from gradmesh.protocol import ProtocolSettings
from gradmesh.simulation.scenario import Timing
from gradmesh.worker.observer import Observer

NEIGHBORS = [10, 11, 12, 13]
TICK_SECONDS = 0.25


class MessageCounter(Observer):
    def __init__(self):
        self.counts = Counter()

    def observe_send(self, peer, payload):
        message = decode_message(payload)
        if isinstance(message, Request):
            self.counts.update(request=1, pull=message.is_pull, push=message.push is not None)
        else:
            self.counts["reply" if message.request_id else "acknowledgement"] += 1


def count_messages(round_seconds):
    """Return the messages of each kind that a worker sends in a round."""
    counter, timing = MessageCounter(), Timing(round_seconds, *[round_seconds / 4] * 3)
    scenario = create_weight_test(
        ProtocolSettings(rounds=100),
        create_topology([18]),
        timing=timing,
        create_observer=lambda _: counter,
    )
    simulator = Simulator(scenario)

    def run_until(progress):
        while simulator.progress < progress:
            simulator.step()
        return sum(worker.round_count for worker in simulator.workers.values())

    first_count = run_until(0.2)
    counter.counts.clear()
    round_count = run_until(0.6) - first_count
    return Counter({kind: count / round_count for kind, count in counter.counts.items()})


@pytest.mark.parametrize("round_ticks", [0.04, 0.2])
def test_a_short_round_has_one_request_and_one_reply(round_ticks):
    counts = count_messages(round_ticks * TICK_SECONDS)
    assert counts["pull"] > 0.95 and counts["push"] > 0.95
    assert counts["request"] + counts["reply"] + counts["acknowledgement"] < 2.5


def test_a_reply_does_not_wait_for_a_long_round():
    counts = count_messages(2 * TICK_SECONDS)
    assert counts["acknowledgement"] == pytest.approx(counts["push"], abs=0.05)
    assert counts["request"] > 0.9 * 2 * len(NEIGHBORS)


def test_a_cycle_follows_the_pushes_and_visits_each_slot_once():
    cycle = SlotCycle(first_slot=1)
    assert cycle.order_neighbors(NEIGHBORS)[0] == 11
    visited = [cycle.visit_slot(NEIGHBORS, {peer})[0] for peer in (12, 12, 10, 10)]
    assert visited == [12, 11, 10, 13] and cycle.is_complete


def test_a_cycle_follows_a_change_in_the_number_of_neighbors():
    cycle = SlotCycle(first_slot=0)
    assert [cycle.visit_slot(NEIGHBORS, ())[0] for _ in range(3)] == [10, 11, 12]
    assert cycle.visit_slot(NEIGHBORS[:2], ()) == [10, 11]
    assert cycle.visit_slot([], ()) == cycle.order_neighbors([]) == []
