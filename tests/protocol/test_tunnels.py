"""Co-signers that cannot dial their leader reach it through relays, which can only withhold."""

import msgspec
import pytest
from msgspec.structs import replace

from gradmesh.protocol import decode_message
from gradmesh.simulation.weight_test import create_topology
from tests.protocol.cluster import (
    assert_equal_weights,
    block_messages,
    create_simulator,
    list_events,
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
def test_a_job_with_relayed_cosigners_finishes_with_equal_weights(messages):
    simulator = create_bridged_job(60, messages)
    run_until(simulator, lambda: all(w.has_final_model() for w in simulator.workers.values()), 60)
    assert_equal_weights(simulator)


@pytest.mark.parametrize(
    ("change_envelope", "error"),
    [
        (lambda e: replace(e, payload=bytes(e.payload) + b"\0"), "lacks the signature"),
        (lambda e: replace(e, route=(18, 19, *e.route[1:])), "signature"),
        (lambda e: replace(e, route=e.route * 2), "cycle"),
        (lambda e: replace(e, is_request=False), "route"),
    ],
)
def test_an_altered_envelope_is_rejected(change_envelope, error):
    simulator = create_bridged_job(60)
    transmit = simulator.transmit

    def transmit_altered(sender, receiver, is_request, payload):
        message = decode_message(payload)
        if (sender, receiver) == (10, 0) and message.envelope:
            message.envelope = change_envelope(message.envelope)
        transmit(sender, receiver, is_request, msgspec.msgpack.encode(message))

    simulator.transmit = transmit_altered
    run_until(simulator, lambda: list_events(simulator, "invalid_message"), 10)
    assert error in list_events(simulator, "invalid_message")[0]
    assert not any(worker.get_position() for worker in simulator.workers.values())
