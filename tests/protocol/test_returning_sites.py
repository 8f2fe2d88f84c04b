"""A site's outage, its return and a handover cost the other workers of a large model little."""

from collections import Counter
from itertools import pairwise

import pytest
from msgspec.structs import replace

from gradmesh.protocol import create_mask, decode_mask, decode_packet, encode_packet
from gradmesh.protocol.wire.entries import SignedHeader
from gradmesh.protocol.wire.messages import Entries, Submission, TermCertificate, VectorCopy
from gradmesh.simulation.bandwidth import BandwidthModel
from gradmesh.simulation.faults import Partition, Pause, Stall
from gradmesh.simulation.scenario import ConnectionModel, Timing
from gradmesh.simulation.simulator import Simulator
from gradmesh.simulation.weight_test import create_topology
from tests.protocol.cluster import (
    apply_fault,
    create_simulator,
    find_leader,
    find_newest_node,
    get_head_index,
    list_events,
    list_nodes,
    run_to_position,
    run_until,
)
from tests.protocol.test_vector_copies import create_large_settings, record_messages

SITE_SIZE = 6


@pytest.fixture(autouse=True)
def send_single_entries(monkeypatch):
    monkeypatch.setattr("gradmesh.protocol.overlay.replication.MIN_CHUNK_BYTES", 1)


def start_job(seed=0, reroute_rounds=1000, round_seconds=1.0):
    """A vector takes about 0.15 s between two sites."""
    simulator = create_simulator(
        create_topology([SITE_SIZE] * 4),
        settings=replace(create_large_settings(400, reroute_rounds=reroute_rounds), seed=seed),
        timing=Timing(round_seconds, remote_latency_seconds=0.025, vector_seconds=0.05, jitter=0.1),
        bandwidth=BandwidthModel(site_rate=1e8, vector_scale=1e5),
        connections=ConnectionModel(handshake_round_trips=3),
        seed=seed,
    )
    run_to_position(simulator, 3)
    return simulator


def find_remote_site(simulator):
    site = (find_leader(simulator) // SITE_SIZE + 2) % 4
    return tuple(range(SITE_SIZE * site, SITE_SIZE * (site + 1)))


def wait_for_entry(simulator):
    index = get_head_index(simulator)
    while get_head_index(simulator) == index:
        simulator.queue.run_for(0.02)
    return simulator.queue.now


def measure_rounds(simulator, count):
    return [b - a for a, b in pairwise(wait_for_entry(simulator) for _ in range(count + 1))]


@pytest.mark.parametrize("seed", range(2))
def test_a_returning_site_pulls_each_entry_once_and_delays_no_round(seed):
    simulator = start_job(seed)
    usual_seconds, site = max(measure_rounds(simulator, 2)), find_remote_site(simulator)
    apply_fault(simulator, Partition(workers=site), 12)
    records, last_index = record_messages(simulator), get_head_index(simulator)
    gradient_count = sum(simulator.workers[index].round_count for index in site)
    elections = set(list_events(simulator, "election"))

    durations = measure_rounds(simulator, 4)

    counts = Counter(
        entry.id.index
        for sender, receiver, message in records
        if type(message) is Entries and receiver in site and sender not in site
        for entry in message.entries
        if entry.id.index <= last_index and entry.vector.byte_count
    )
    assert len(counts) >= 4 and counts.total() <= len(counts) + 2
    assert max(durations) < 1.4 * usual_seconds
    assert set(list_events(simulator, "election")) == elections
    gradient_count = sum(simulator.workers[index].round_count for index in site) - gradient_count
    assert gradient_count <= 5 * SITE_SIZE
    round_sum = find_newest_node(simulator).state.header.round_sum
    assert decode_mask(round_sum.contributors).bit_count() == 4 * SITE_SIZE


def test_a_long_round_waits_two_link_timeouts_for_a_site_that_is_cut_off():
    simulator = start_job(round_seconds=5.0)
    [usual_seconds], started_at = measure_rounds(simulator, 1), simulator.queue.now
    simulator.inject_fault(Partition(workers=find_remote_site(simulator)))
    network = simulator.scenario.settings.network
    assert wait_for_entry(simulator) - started_at < usual_seconds + 2 * network.link_timeout_seconds


def test_a_header_without_its_certificate_stops_no_gradient():
    simulator = start_job()
    node = simulator.workers[(site := find_remote_site(simulator))[0]].node
    simulator.inject_fault(Partition(workers=site))
    run_until(simulator, lambda: get_head_index(simulator) > node.log.head.index + 2)
    log = find_newest_node(simulator).log
    signed, now = log.get_item(log.head.index).signed, node.rounds.progressed_at
    arguments = node.index, node.replica.index, node.roles.term

    with pytest.raises(ValueError, match="cannot certify"):
        node.rounds.handle_certificate(TermCertificate(SignedHeader(signed.content, {})), now)
    assert not node.newest.is_rejoining(*arguments)
    node.rounds.handle_certificate(TermCertificate(signed), now)
    assert node.newest.is_rejoining(*arguments)
    assert not node.newest.is_rejoining(node.index, node.replica.index, node.roles.term + 1)


def test_a_handover_repeats_no_push_and_sends_no_root_the_total():
    simulator = start_job(reroute_rounds=2)
    records, term = record_messages(simulator), find_newest_node(simulator).roles.term
    run_to_position(simulator, 10)

    node, pushes = find_newest_node(simulator), Counter()
    assert node.roles.term >= term + 3
    for sender, receiver, message in records:
        if type(message) is Submission and len(message.push.envelopes) == 1:
            pushes[sender, message.push.head] += 1
        if type(message) is Entries and (entry := message.entries[0]).vector.byte_count:
            assert receiver not in node.election.roster.list_cosigners(entry.id.term)
    assert max(pushes.values()) == 1


def test_the_next_term_starts_although_no_parent_sends_the_entry_of_the_handover():
    def transmit(sender, receiver, is_request, payload):
        packet = decode_packet(bytes(payload))
        packet.messages = tuple(item for item in packet.messages if type(item) is not Entries)
        Simulator.transmit(simulator, sender, receiver, is_request, bytes(encode_packet(packet)))

    simulator = start_job(reroute_rounds=4)
    leader = simulator.workers[find_leader(simulator)].node
    term = leader.roles.term
    while leader.roles.term == term:
        wait_for_entry(simulator)
    simulator.transmit = transmit
    simulator.queue.run_for(1.5 * simulator.scenario.settings.network.liveness_timeout_seconds)
    assert min(node.log.head for node in list_nodes(simulator)) < leader.log.head
    assert min(node.roles.term for node in list_nodes(simulator)) > term


def test_the_links_of_the_next_term_carry_a_vector_during_a_term_of_two_rounds():
    simulator = start_job(reroute_rounds=2)
    records, term = record_messages(simulator), find_newest_node(simulator).roles.term
    run_until(simulator, lambda: find_newest_node(simulator).roles.term > term + 1)
    copied = {(i, j) for i, j, message in records if type(message) is VectorCopy and message.vector}
    records.clear()
    wait_for_entry(simulator)
    pushed = {(i, j) for i, j, message in records if type(message) is Submission}
    remote = {(i, j) for i, j in pushed if i // SITE_SIZE != j // SITE_SIZE}
    assert remote and remote <= copied


def test_a_child_that_has_pushed_returns_to_its_planned_parent_only_with_the_next_entry():
    simulator = start_job(round_seconds=5.0)
    wait_for_entry(simulator)
    simulator.queue.run_for(1)
    nodes = [simulator.workers[index].node for index in find_remote_site(simulator)]
    [head] = [node for node in nodes if len(node.roles.router.path) == 1]
    slow_indexes = tuple(
        i for i in simulator.workers if i // SITE_SIZE == find_leader(simulator) // SITE_SIZE
    )
    simulator.inject_fault(stall := Stall(workers=slow_indexes))
    apply_fault(simulator, Pause(workers=(head.index,)), 6)
    records = record_messages(simulator)
    simulator.queue.run_for(3)
    assert not [i for i, j, message in records if j == head.index and type(message) is Submission]
    simulator.remove_fault(stall)
    measure_rounds(simulator, 2)
    assert all(node.roles.router.parent.peer == head.index for node in nodes if node is not head)


def test_a_handover_after_a_long_round_reports_no_lost_quorum():
    simulator = start_job(reroute_rounds=2, round_seconds=3.0)
    term = find_newest_node(simulator).roles.term
    while find_newest_node(simulator).roles.term < term + 3:
        simulator.queue.run_for(0.02)
        assert "quorum" not in {node.wait_reason for node in list_nodes(simulator)}


@pytest.mark.parametrize(("outage_seconds", "max_entry_count"), [(0, 9), (20, 3)])
def test_a_tampered_leader_is_replaced_as_soon_as_the_site_that_it_omits_has_asked(
    outage_seconds, max_entry_count
):
    """A leaf asks after six omissions, and a site that is cut off has asked before its return."""
    simulator = start_job()
    roles, site = simulator.workers[find_leader(simulator)].node.roles, find_remote_site(simulator)
    receive_push, poll, mask = roles.inbox.receive_push, roles.leader.poll, create_mask(site)
    roles.watchdog.must_hand_over = lambda _: False
    roles.inbox.receive_push = lambda push: push.sender in site or receive_push(push)
    roles.leader.poll = lambda subtree, *times: poll(subtree._replace(lagging_mask=mask), *times)
    apply_fault(simulator, Partition(workers=site), outage_seconds)
    first_index = get_head_index(simulator)

    run_until(simulator, lambda: find_newest_node(simulator).state.entry.term > roles.term)

    assert 1 < get_head_index(simulator) - first_index <= max_entry_count
