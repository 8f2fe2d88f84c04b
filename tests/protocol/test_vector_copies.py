"""Jobs whose vectors travel as copies, apart from the messages that use them."""

from collections import Counter

import pytest
from msgspec.structs import replace

from gradmesh.protocol import decode_packet
from gradmesh.protocol.wire.messages import (
    Entries,
    PeerState,
    Submission,
    VectorCopy,
    encode_packet,
)
from gradmesh.provisioning.tree_layout import analyze_layout
from gradmesh.simulation.simulator import Simulator
from gradmesh.simulation.weight_test import create_topology
from tests.protocol.cluster import (
    TOPOLOGIES,
    assert_equal_weights,
    create_settings,
    create_simulator,
    get_head_index,
    run_simulator,
    run_to_position,
)

SIX_SITES = create_topology([8] * 6)


def create_large_settings(rounds=100, **network):
    return replace(create_settings(rounds, **network), min_large_parameter_count=0)


def record_messages(simulator):
    def transmit(sender, receiver, is_request, payload):
        records.extend((sender, receiver, m) for m in decode_packet(bytes(payload)).messages)
        Simulator.transmit(simulator, sender, receiver, is_request, payload)

    records, simulator.transmit = [], transmit
    return records


def get_vector(message):
    if isinstance(message, Entries):
        return message.entries[0].vector
    return (
        message.push.vector if isinstance(message, Submission) else getattr(message, "vector", None)
    )


@pytest.mark.parametrize("topology", TOPOLOGIES)
def test_every_topology_gives_equal_weights(topology):
    assert_equal_weights(run_simulator(topology, settings=create_large_settings(reroute_rounds=7)))


@pytest.mark.parametrize("topology", ["flat", "six_sites", "neutral_zone"])
def test_lost_and_duplicated_copies_change_no_weight(topology):
    messages = {"loss_rate": 0.1, "duplicate_rate": 0.05}
    assert_equal_weights(
        run_simulator(topology, messages=messages, settings=create_large_settings())
    )


def test_each_site_sends_one_sum_to_each_root_and_no_total_crosses():
    simulator = create_simulator(SIX_SITES, settings=create_large_settings())
    run_to_position(simulator, 10)
    records, first_index = record_messages(simulator), get_head_index(simulator)
    run_to_position(simulator, 50)
    round_count = get_head_index(simulator) - first_index
    crossing = [(s, m) for s, r, m in records if s // 8 != r // 8 and get_vector(m)]
    full = [(sender, message) for sender, message in crossing if get_vector(message).share]
    assert not any(isinstance(m, Entries) or getattr(m, "is_total", False) for _, m in full)
    assert not any(isinstance(m, Entries) and get_vector(m).share for *_, m in records)
    # Seven roots, of which the site has one or two. The leader's site also sends the leader's push.
    counts = sorted(count / round_count for count in Counter(s // 8 for s, _ in full).values())
    assert counts[0] > 4.5 and counts[-2] < 6.5 and counts[-1] < 12.5
    assert not [(s, r) for s, r, m in records if isinstance(m, PeerState) and m.missing_vectors]


@pytest.mark.parametrize("topology", ["six_sites", "neutral_zone", "chain"])
def test_the_layout_predicts_the_vectors_between_sites(topology):
    simulator = create_simulator(topology, settings=create_large_settings())
    run_to_position(simulator, 10)
    records, first_index = record_messages(simulator), get_head_index(simulator)
    run_to_position(simulator, 40)
    roster = simulator.workers[0].node.election.roster
    vectors = [
        get_vector(message)
        for sender, receiver, message in records
        if roster.members[sender].site != roster.members[receiver].site
    ]
    count = sum(bool(v and v.share) for v in vectors) / (get_head_index(simulator) - first_index)
    layout = analyze_layout(roster, [1.0] * len(roster.members), has_large_vectors=True)
    assert count == pytest.approx(layout.cross_site_vectors, rel=0.2)


@pytest.mark.parametrize("is_announced", [False, True])
def test_a_job_continues_if_only_requested_copies_arrive(is_announced):
    def transmit(sender, receiver, is_request, payload):
        packet = decode_packet(bytes(payload))
        link = simulator.workers[sender].node.links.get_link(receiver, is_dialed=is_request)
        packet.messages = tuple(
            message
            for message in packet.messages
            if not isinstance(message, VectorCopy)
            or message.digest in link.state.missing_vectors
            or (is_announced and not message.vector)
        )
        Simulator.transmit(simulator, sender, receiver, is_request, encode_packet(packet))

    simulator = create_simulator("six_sites", settings=create_large_settings())
    simulator.transmit = transmit
    simulator.run_until_finished()
    assert_equal_weights(simulator)


def test_a_delayed_detached_entry_does_not_displace_the_next_one():
    def is_detached(message):
        return isinstance(message, Entries) and message.entries[0].vector.reference

    def transmit(sender, receiver, is_request, payload):
        packet = decode_packet(bytes(payload))
        messages = [m for m in packet.messages if not getattr(m, "is_total", False)]
        for message in list(filter(is_detached, messages)):
            messages += previous.get(receiver, ())
            previous[receiver] = [message]
        packet.messages = tuple(messages)
        Simulator.transmit(simulator, sender, receiver, is_request, bytes(encode_packet(packet)))

    simulator = create_simulator(create_topology([3]), settings=create_large_settings())
    previous, simulator.transmit = {}, transmit
    run_to_position(simulator, 20)
    assert len(previous) == 2
