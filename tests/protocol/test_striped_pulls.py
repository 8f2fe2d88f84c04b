"""A large total spreads through a site in stripes, and slow or late workers get no children."""

from collections import Counter

import numpy as np
import pytest
from msgspec.structs import replace

from gradmesh.protocol import decode_packet
from gradmesh.protocol.reduce.blocks import encode_vector
from gradmesh.protocol.wire import vectors
from gradmesh.protocol.wire.messages import StripeState, Submission, VectorStripe, encode_packet
from gradmesh.protocol.wire.signatures import compute_digest
from gradmesh.simulation.bandwidth import BandwidthModel
from gradmesh.simulation.faults.failures import Kill, Partition, Slow
from gradmesh.simulation.scenario import Timing
from gradmesh.simulation.simulator import Simulator
from gradmesh.simulation.weight_test import create_topology
from tests.protocol.cluster import (
    apply_fault,
    assert_equal_weights,
    count_rounds,
    create_simulator,
    find_newest_node,
    get_head_index,
    list_events,
    list_nodes,
    run_to_position,
    run_until,
)
from tests.protocol.test_vector_copies import create_large_settings, record_messages

SITES = create_topology([7] * 3)
BANDWIDTH = BandwidthModel(worker_rate=2e8, vector_scale=50_000)


@pytest.fixture(autouse=True)
def use_small_stripes(monkeypatch):
    monkeypatch.setattr(vectors, "VECTOR_STRIPE_BYTES", 16)


def create_vector():
    rows = vectors.create_rows(900, 4, np.array([3, 700]), bytes(range(40)))
    return replace(encode_vector(np.arange(70.0), 16), usage=b"\1", tables=(rows,))


def join_stripes(stripes):
    return vectors.join_stripes(stripes, tuple(map(compute_digest, stripes)))


def test_joined_stripes_equal_the_vector():
    vector = create_vector()
    joined = join_stripes(vector.list_stripes())
    assert joined == vector and replace(joined).digest == joined.digest == vector.digest


@pytest.mark.parametrize(
    "change",
    [
        lambda stripes: stripes[:-1],
        lambda stripes: stripes[1:],
        lambda stripes: [*stripes, b"extra"],
        lambda stripes: [stripes[0], b"".join(stripes[1:3]), *stripes[3:]],
    ],
)
def test_other_stripes_are_refused(change):
    with pytest.raises(ValueError):
        join_stripes(change(create_vector().list_stripes()))


def test_no_worker_of_a_large_site_sends_many_copies():
    simulator = create_simulator(
        create_topology([30, 30]), settings=create_large_settings(), bandwidth=BANDWIDTH
    )
    run_to_position(simulator, 3)
    records, first_index = record_messages(simulator), get_head_index(simulator)
    run_to_position(simulator, first_index + 5)
    # Stripes overtake their entry, so the first and the last recorded round are incomplete.
    indexes = range(first_index + 1, first_index + 4)
    stripe_count = len(find_newest_node(simulator).state.header.stripe_digests) * len(indexes)
    totals = {(i, m.serial) for i, _, m in records if type(m) is StripeState and m.index in indexes}
    stripes = [(i, j) for i, j, m in records if type(m) is VectorStripe and (j, m.serial) in totals]
    assert all(i // 30 == j // 30 for i, j, m in records if type(m) is VectorStripe)
    assert 50 < len(stripes) / stripe_count < 1.2 * 60
    assert max(Counter(sender for sender, _ in stripes).values()) < 3.5 * stripe_count


@pytest.mark.parametrize("is_altered", [False, True])
def test_neighbors_that_withhold_or_alter_stripes_cost_little_time(is_altered):
    def transmit(sender, receiver, is_request, payload):
        packet, node = decode_packet(bytes(payload)), simulator.workers[sender].node
        if sender % 7 == 3 and not node.roles.router.children:
            packet.messages = tuple(
                replace(item, data=b"false") if isinstance(item, VectorStripe) else item
                for item in packet.messages
                if is_altered or not isinstance(item, VectorStripe)
            )
        Simulator.transmit(simulator, sender, receiver, is_request, bytes(encode_packet(packet)))

    simulator = create_simulator(SITES, settings=create_large_settings(35), bandwidth=BANDWIDTH)
    run_to_position(simulator, 3)
    expected_count = count_rounds(simulator, 5)
    simulator.transmit = transmit
    assert count_rounds(simulator, 5) > 0.75 * expected_count > 4
    assert bool(list_events(simulator, "invalid_message")) == is_altered
    simulator.run_until_finished()
    models = list(simulator.get_final_models().values())
    assert len({model.tobytes() for model in models}) == 1
    assert simulator.audit().missing_workers == ()


@pytest.mark.parametrize("slow_count", [1, 7])
def test_a_head_that_becomes_slow_ends_its_term_once(slow_count):
    """With 7, its whole site is slow, so no later term has a better head."""
    simulator = create_simulator(
        create_topology([7] * 5), settings=create_large_settings(), timing=Timing(step_seconds=0.2)
    )
    run_to_position(simulator, 3)
    leader = next(node for node in list_nodes(simulator) if node.roles.leader)
    head = next(i for i in leader.roles.router.children if i // 7 != leader.index // 7)
    site = range(head - head % 7, head - head % 7 + 7)
    simulator.inject_fault(Slow(workers=(head,) if slow_count == 1 else tuple(site)))
    terms = [leader.roles.term]
    for position in (13, 23):
        run_to_position(simulator, position)
        terms.append(leader.roles.term)
    assert terms[0] < terms[1] == terms[2]
    assert slow_count > 1 or not simulator.workers[head].node.roles.router.children


def test_slow_workers_get_no_children():
    def record_parents():
        parents.update(n.index for n in list_nodes(simulator) if n.roles.inbox.history.inputs)

    slow_indexes, parents = tuple(range(1, 21, 5)), set()
    simulator = create_simulator(
        SITES,
        settings=create_large_settings(50, reroute_rounds=3),
        timing=Timing(step_seconds=0.2),
    )
    simulator.inject_fault(Slow(workers=slow_indexes))
    run_to_position(simulator, 9)
    simulator.run_until_finished(record_parents)
    assert len(parents) > 8 and not parents.intersection(slow_indexes)


def test_children_return_to_a_head_that_starts_late():
    planned = create_simulator(SITES, settings=create_large_settings())
    run_to_position(planned, 2)
    leader = find_newest_node(planned).election.leader
    nodes = [node for node in list_nodes(planned) if node.index // 7 != leader // 7]
    child = next(node for node in nodes if len(node.roles.router.path) == 2)
    site = [node.index for node in nodes if node.index // 7 == child.index // 7]
    late_fault = Kill(workers=tuple(index for index in site if index != child.index))
    last_fault = Kill(workers=(next(n.index for n in nodes if n.index not in site),))

    simulator = create_simulator(SITES, settings=create_large_settings(40))
    for fault in (late_fault, last_fault):
        simulator.inject_fault(fault)
    simulator.queue.run_for(4)
    router = simulator.workers[child.index].node.roles.router
    assert router.parent.peer not in site
    simulator.remove_fault(late_fault)
    run_until(simulator, lambda: router.parent.peer in site, timeout_seconds=3)
    assert get_head_index(simulator) == 0
    simulator.remove_fault(last_fault)
    simulator.run_until_finished()
    assert_equal_weights(simulator)


def test_a_site_that_was_cut_off_soon_sends_one_sum_again():
    simulator = create_simulator(
        create_topology([6] * 4),
        settings=create_large_settings(400, reroute_rounds=1000),
        timing=Timing(round_seconds=0.5),
    )
    run_to_position(simulator, 4)
    site = (find_newest_node(simulator).election.leader // 6 + 1) % 4
    apply_fault(simulator, Partition(workers=tuple(range(6 * site, 6 * site + 6))), 8)
    term = find_newest_node(simulator).roles.term
    simulator.queue.run_for(8)
    nodes = list_nodes(simulator)
    assert min(node.roles.term for node in nodes) > term
    parents = {n.index: n.roles.router.parent.peer for n in nodes if n.roles.router.parent}
    assert sum(index // 6 != parent // 6 for index, parent in parents.items()) == 3


def test_a_child_that_withholds_its_push_ends_no_term():
    def transmit(sender, receiver, is_request, payload):
        packet = decode_packet(bytes(payload))
        if sender == child.index:
            packet.messages = tuple(m for m in packet.messages if not isinstance(m, Submission))
        Simulator.transmit(simulator, sender, receiver, is_request, bytes(encode_packet(packet)))

    simulator = create_simulator(
        SITES, settings=create_large_settings(30), timing=Timing(round_seconds=0.5)
    )
    run_to_position(simulator, 4)
    nodes = list_nodes(simulator)
    child = next(n for n in nodes if len(n.roles.router.path) == 2 and not n.roles.cosigner)
    simulator.transmit = transmit
    assert count_rounds(simulator, 12) >= 3
    run_until(simulator, lambda: find_newest_node(simulator).state.plan.position >= 8, 8)
    assert find_newest_node(simulator).roles.term == 1
