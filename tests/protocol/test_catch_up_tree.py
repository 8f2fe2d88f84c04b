"""A site that returns after its log has expired spreads one checkpoint and the entries quickly."""

from collections import Counter

import pytest
from msgspec.structs import replace

from gradmesh.protocol import Entries, Stripe, decode_mask, decode_packet, encode_packet
from gradmesh.simulation.bandwidth import BandwidthModel
from gradmesh.simulation.faults import Kill, Partition
from gradmesh.simulation.scenario import Timing
from gradmesh.simulation.weight_test import create_topology
from tests.protocol.cluster import create_simulator, list_events, run_to_position, run_until
from tests.protocol.test_vector_copies import create_large_settings

SITE = range(13, 22)
INTERVAL, STRIPE_BYTES, VECTOR_SCALE = 8, 768, 1000


@pytest.fixture(autouse=True)
def scale_limits(monkeypatch):
    for name, value in {
        "overlay.checkpoints.STRIPE_BYTES": STRIPE_BYTES,
        "overlay.downloads.STRIPE_BYTES": STRIPE_BYTES,
        "overlay.links.MIN_CHUNK_BYTES": 1,
        "overlay.replication.MIN_CHUNK_BYTES": 1,
        "progress.retention._MIN_INTERVAL_STRIPES": INTERVAL,
        "progress.job_log._MAX_SPARE_ENTRY_COUNT": INTERVAL,
    }.items():
        monkeypatch.setattr(f"gradmesh.protocol.{name}", value)


def end_long_outage(transfer_seconds, **network):
    """One copy of the checkpoint then takes `transfer_seconds` on an interface in the site."""
    simulator = create_simulator(
        create_topology([SITE.start, len(SITE)], {0: [0], 1: [0, 1]}),
        settings=create_large_settings(10_000, reroute_rounds=1000, **network),
        timing=Timing(round_seconds=0.5, jitter=0.1),
        bandwidth=BandwidthModel(vector_scale=VECTOR_SCALE),
    )
    run_to_position(simulator, 2)
    simulator.inject_fault(partition := Partition(workers=tuple(SITE)))
    node = simulator.workers[0].node
    run_until(simulator, lambda: node.log.base.index and node.log.head.index % INTERVAL == 0)
    rate = VECTOR_SCALE * node.job_log.get_base().size / transfer_seconds
    for index in SITE:
        for is_outbound in (False, True):
            simulator.links.get_interface(index, is_outbound=is_outbound).rate = rate
    simulator.remove_fault(partition)
    return simulator


def intercept_messages(simulator, convert):
    """`convert` gets the sender, the receiver and a message. It returns a message or None."""
    transmit = simulator.transmit

    def transmit_converted(sender, receiver, is_request, payload):
        packet = decode_packet(payload)
        messages = (convert(sender, receiver, message) for message in packet.messages)
        packet.messages = tuple(filter(None, messages))
        transmit(sender, receiver, is_request, bytes(encode_packet(packet)))

    simulator.transmit = transmit_converted


def wait_for_contributions(simulator, indexes, timeout_seconds):
    def has_contributions():
        round_sum = simulator.workers[0].node.state.header.round_sum
        return round_sum and all(decode_mask(round_sum.contributors) >> i & 1 for i in indexes)

    run_until(simulator, has_contributions, timeout_seconds)


def test_each_worker_sends_about_two_copies_while_it_receives_its_own():
    def count_copy(sender, receiver, message):
        if receiver in SITE and type(message) is Stripe and len(message.data or b"") > 16:
            stripe_counts[sender, message.digest, message.offset] += 1
        if receiver in SITE and type(message) is Entries and message.vector_bytes:
            entry_counts[sender, message.entries[0].id.index] += 1
        return message

    simulator, stripe_counts, entry_counts = end_long_outage(1.0), Counter(), Counter()
    last_index = simulator.workers[0].node.log.head.index
    intercept_messages(simulator, count_copy)

    wait_for_contributions(simulator, SITE, 8)

    assert 2 <= max(stripe_counts.values()) <= 3
    assert 2 <= max(count for (_, i), count in entry_counts.items() if i < last_index) <= 3


@pytest.mark.parametrize("fault", ["no_stripes", "damaged_stripes", "no_entries", "kill"])
def test_the_site_catches_up_although_a_source_fails(fault):
    def alter_message(sender, _, message):
        if sender == index and type(message) is Stripe and message.data:
            damaged = replace(message, data=bytes(len(message.data)))
            return {"no_stripes": None, "damaged_stripes": damaged}.get(fault, message)
        is_dropped = sender == index and type(message) is Entries and fault == "no_entries"
        return None if is_dropped else message

    def list_sources():
        routers = [simulator.workers[index].node.roles.router for index in SITE]
        links = (r.catch_up_link for r in routers if r.pulled_link is not r.parent)
        return [link.peer for link in links]

    simulator = end_long_outage(0.5)
    while not list_sources():
        simulator.queue.run_for(0.05)
    simulator.queue.run_for(0.1)
    index = Counter(list_sources()).most_common(1)[0][0]
    if fault == "kill":
        simulator.inject_fault(Kill(workers=(index,)))
    intercept_messages(simulator, alter_message)

    wait_for_contributions(simulator, set(SITE) - {index}, 12)

    assert bool(list_events(simulator, "invalid_version")) == (fault == "damaged_stripes")


def test_a_long_download_causes_no_request_for_a_view_change():
    simulator = end_long_outage(6.0, start_timeout_seconds=2)
    nodes = [simulator.workers[index].node for index in SITE]
    run_until(simulator, lambda: all(node.rounds.follower.is_fetching_base for node in nodes))
    simulator.queue.run_for(3)
    term = nodes[0].election.term

    while not all(node.log.base.index for node in nodes):
        simulator.step()
        assert not any(node.election.request_mask for node in nodes)

    assert nodes[0].election.term == term
