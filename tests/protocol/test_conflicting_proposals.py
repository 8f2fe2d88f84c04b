"""Roots that sign two entries with one index neither split nor stop the job."""

from itertools import count

import pytest
from msgspec import msgpack
from msgspec.structs import replace

from gradmesh.protocol import SignedHeader, decode_packet, encode_packet
from gradmesh.protocol.consensus.certificates import sign_header
from gradmesh.protocol.wire.messages import Entries
from gradmesh.simulation.faults import Kill
from gradmesh.simulation.signer import KeyedHashSigner
from gradmesh.simulation.weight_test import create_topology
from tests.protocol.cluster import (
    create_simulator,
    find_leader,
    isolate_workers,
    run_exactly_until,
    run_to_position,
    run_until,
)

ROUND_COUNT = 8


def sign_conflicting_entry(entry, incarnation=1):
    signed = SignedHeader(msgpack.encode(replace(entry.header, incarnations=(incarnation,))), {})
    signatures = {i: sign_header(KeyedHashSigner(i), signed) for i in entry.signed.signatures}
    return replace(entry, signed=replace(signed, signatures=signatures))


@pytest.mark.parametrize("position", [4, ROUND_COUNT])
@pytest.mark.parametrize(("other_count", "has_restart"), [(4, False), (10, False), (10, True)])
def test_a_fork_ends_in_one_final_model(position, other_count, has_restart):
    """The leader sends another entry to `other_count` workers, and exits."""
    simulator = create_simulator(create_topology([20]), ROUND_COUNT)
    run_to_position(simulator, 2)
    leader, transmit, receivers = find_leader(simulator), simulator.transmit, set()
    entries = []

    def fork_entries(message, receiver):
        if not (
            isinstance(message, Entries) and message.entries[0].header.plan.position == position
        ):
            return message
        receivers.add(receiver)
        entries.append(message.entries[0])
        return Entries(
            (sign_conflicting_entry(entries[0]) if receiver < other_count else entries[0],)
        )

    def transmit_fork(sender, receiver, is_request, payload):
        if receiver != leader:
            packet = decode_packet(payload)
            packet.messages = tuple(fork_entries(message, receiver) for message in packet.messages)
            payload = bytes(encode_packet(packet))
        if not (receiver == leader and sender in receivers):
            transmit(sender, receiver, is_request, payload)

    simulator.transmit = transmit_fork
    run_until(simulator, lambda: len(receivers) == 19)
    simulator.queue.run_for(0.1)
    simulator.inject_fault(Kill(workers=(leader,)))
    simulator.transmit = transmit
    if has_restart:
        simulator.inject_fault(kill := Kill(workers=tuple(receivers)))
        simulator.remove_fault(kill)
    run_until(simulator, lambda: simulator.is_finished)
    models = simulator.get_final_models()
    assert (len(models), len({model.tobytes() for model in models.values()})) == (19, 1)


@pytest.mark.parametrize(
    "has_fork",
    [
        False,
        pytest.param(
            True,
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="the higher digest replaces its entry"
            ),
        ),
    ],
)
def test_a_worker_that_alone_has_seen_a_commit_continues_after_a_fork(has_fork):
    """Colluding roots show it the child of an entry, and the others a second such entry."""
    simulator = create_simulator(create_topology([20]), 10_000)
    run_to_position(simulator, 4)
    leader = simulator.workers[find_leader(simulator)].node
    witness, other, *_ = (w for i, w in simulator.workers.items() if i != leader.index)
    index = leader.log.head.index + 1
    run_exactly_until(simulator, lambda: leader.log.head.index > index)
    entry, child = (leader.log.get_item(index + offset).entry for offset in range(2))
    simulator.inject_fault(Kill(workers=(leader.index,)))
    isolate_workers(simulator, [witness.index])
    witness.dispatch(lambda node: node.rounds.follower.receive_entries(Entries((child,)), 0))
    if has_fork:
        forks = (sign_conflicting_entry(entry, incarnation) for incarnation in count(1))
        message = Entries((next(fork for fork in forks if fork.id > entry.id),))
        other.dispatch(lambda node: node.rounds.follower.receive_entries(message, 0))
    run_until(simulator, lambda: other.node.log.committed_index > index + 2)
    if witness.node.log.committed_index != index:
        pytest.fail("the witness has not committed the entry")

    isolate_workers(simulator, [])

    run_until(simulator, lambda: witness.node.log.committed_index > index + 2, 3)
