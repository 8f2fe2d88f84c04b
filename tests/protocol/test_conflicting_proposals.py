"""Roots that sign two entries with one index neither split nor stop the job."""

from itertools import count

import pytest
from msgspec import msgpack
from msgspec.structs import replace

from gradmesh.protocol import SignedHeader, decode_packet, encode_packet
from gradmesh.protocol.consensus.certificates import sign_header
from gradmesh.protocol.overlay.watchdog import Watchdog
from gradmesh.protocol.wire.messages import Entries
from gradmesh.simulation.faults import DiskLoss, Kill, Pause, Stall
from gradmesh.simulation.signer import KeyedHashSigner
from gradmesh.simulation.weight_test import create_topology
from tests.protocol.cluster import (
    create_simulator,
    find_leader,
    find_newest_node,
    get_final_state,
    get_head_index,
    isolate_workers,
    list_events,
    run_exactly_until,
    run_to_position,
    run_until,
)

ROUND_COUNT = 8


def sign_entry(entry, signers, **changes):
    signed = SignedHeader(msgpack.encode(replace(entry.header, **changes)), {})
    signatures = {index: sign_header(KeyedHashSigner(index), signed) for index in signers}
    return replace(entry, signed=replace(signed, signatures=signatures))


def sign_conflicting_entry(entry, incarnation=1):
    return sign_entry(entry, entry.signed.signatures, incarnations=(incarnation,))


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


def deliver_entries(worker, entries):
    worker.dispatch(lambda node: node.rounds.follower.receive_entries(Entries(tuple(entries)), 0))


@pytest.mark.parametrize("fork", [None, "sibling", "first_entry"])
def test_a_worker_that_alone_has_seen_a_commit_continues_after_a_fork(fork):
    """Three colluding roots show it the child of an entry, and the others a second such entry.

    That is a sibling, or a second first entry of the term, whose parent is of the previous term.
    """
    simulator = create_simulator(create_topology([60]), 10_000, network={"reroute_rounds": 8})
    run_to_position(simulator, 4)
    old_leader = simulator.workers[find_leader(simulator)].node
    run_exactly_until(simulator, lambda: old_leader.state.header.next_term)
    handover = old_leader.log.get_item(old_leader.log.head.index).entry
    leader = simulator.workers[old_leader.election.leader].node
    witness, other, *_ = (w for i, w in simulator.workers.items() if i != leader.index)
    index = handover.id.index + (2 if fork == "first_entry" else 4)
    run_exactly_until(simulator, lambda: leader.log.head.index > index)
    parent, entry, child = (leader.log.get_item(index + offset).entry for offset in (-1, 0, 1))
    simulator.inject_fault(Kill(workers=(leader.index,)))
    isolate_workers(simulator, [witness.index])
    deliver_entries(witness, [entry, child])
    committed = witness.node.committed_state.entry
    assert witness.node.log.head == child.id
    # A term commits nothing before its fourth entry.
    assert committed.index == (handover.id.index - 2 if fork == "first_entry" else index - 1)
    ancestors = []
    if fork == "first_entry":
        ancestors = [sign_entry(parent, handover.signed.signatures, term=handover.id.term)]
        entry_fork = sign_entry(entry, entry.signed.signatures, parent=ancestors[0].id)
    if fork:
        forks = (sign_conflicting_entry(entry_fork if ancestors else entry, i) for i in count(1))
        newer = next(item for item in forks if item.id > entry.id)
        deliver_entries(other, [*ancestors, newer])
        assert other.node.log.head == newer.id
    run_until(simulator, lambda: other.node.log.committed_index > index + 2)
    assert other.node.log.has_entry(committed)
    assert other.node.log.has_entry(entry.id) == (not fork)

    isolate_workers(simulator, [])

    run_until(simulator, lambda: witness.node.log.committed_index > index + 2, 3)
    assert not list_events(simulator, "outdated_version")


@pytest.mark.parametrize("reroute_rounds", [1, 7])
def test_a_job_whose_terms_can_fork_commits_its_rounds_and_ends(reroute_rounds):
    network = {"reroute_rounds": reroute_rounds}
    simulator = create_simulator(create_topology([60]), 14, network=network)
    run_to_position(simulator, 10)
    assert find_newest_node(simulator).committed_state.plan.position >= 5
    simulator.run_until_finished()
    models = simulator.get_final_models()
    assert (len(models), len({model.tobytes() for model in models.values()})) == (60, 1)
    assert get_final_state(simulator).plan.round == 14


def test_a_worker_without_its_disk_publishes_only_once_an_entry_after_its_start_is_committed():
    """An earlier commit may be below the round that it has published."""
    simulator = create_simulator(create_topology([60]), 10_000)
    run_to_position(simulator, 6)
    leader = find_leader(simulator)
    worker = next(worker for index, worker in simulator.workers.items() if index != leader)
    head_index = worker.node.log.head.index
    run_exactly_until(simulator, lambda: worker.node.log.head.index > head_index)
    simulator.inject_fault(stall := Stall(workers=tuple(simulator.workers), operation="gradients"))
    simulator.queue.run_for(0.2)
    published_round = worker.node.reported_round

    simulator.inject_fault(Kill(workers=(leader,)))
    simulator.inject_fault(loss := DiskLoss(workers=(worker.index,)))
    simulator.remove_fault(loss)
    simulator.queue.run_for(1)
    simulator.remove_fault(stall)
    run_exactly_until(simulator, lambda: worker.node and worker.node.reported_round is not None)

    assert worker.node.reported_round > published_round


@pytest.mark.parametrize("rule", ["must_hand_over", "_has_omitted_requesters"])
def test_terms_that_all_end_early_commit_their_rounds(rule, monkeypatch):
    monkeypatch.setattr(Watchdog, rule, lambda *_: True)
    simulator = create_simulator(create_topology([60]), 10_000)
    run_to_position(simulator, 4)
    run_until(simulator, lambda: get_head_index(simulator) > 12)
    assert find_newest_node(simulator).log.committed_index >= get_head_index(simulator) - 5


def test_the_log_shows_no_round_that_a_worker_has_not_published_early_in_a_term():
    simulator = create_simulator(create_topology([60]), 10_000, network={"reroute_rounds": 8})
    run_to_position(simulator, 4)
    worker = simulator.workers[7]
    run_exactly_until(simulator, lambda: worker.node.state.header.term_length == 3)
    run_exactly_until(simulator, lambda: worker.node.voter.pushed_head == worker.node.log.head)
    simulator.inject_fault(Pause(workers=(7,)))
    published_round = worker.node.reported_round
    run_to_position(simulator, published_round + 10)

    # For a worker without an address, `status` shows the round before this one.
    assert simulator.workers[0].get_status().members[7].round - 1 == published_round


ASSUMES_COMMIT = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the previous term's last entry is uncommitted"
)


@pytest.mark.parametrize("vote_round", [pytest.param(9, marks=ASSUMES_COMMIT), 10])
def test_the_log_of_a_small_job_shows_no_round_that_a_worker_has_not_published(vote_round):
    """The second term begins with round 9."""
    simulator = create_simulator("flat", 10_000, network={"reroute_rounds": 8})
    run_to_position(simulator, 4)
    worker = simulator.workers[4]
    run_exactly_until(simulator, lambda: worker.node.state.plan.round == vote_round)
    run_exactly_until(simulator, lambda: worker.node.voter.pushed_head == worker.node.log.head)
    simulator.inject_fault(Pause(workers=(4,)))
    published_round = worker.node.reported_round
    run_to_position(simulator, published_round + 10)

    assert simulator.workers[0].get_status().members[4].round - 1 == published_round
