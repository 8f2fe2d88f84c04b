"""A worker whose log ends in replaced entries catches up, also with one entry in each message."""

from msgspec import msgpack
from msgspec.structs import replace

from gradmesh.protocol import Entry, SignedHeader
from gradmesh.simulation.faults import Partition
from gradmesh.simulation.weight_test import create_topology
from gradmesh.verification.fuzz.large_models import shrink_limits
from tests.protocol.cluster import (
    create_simulator,
    list_nodes,
    run_exactly_until,
    run_to_position,
    run_until,
)


def test_the_fork_may_follow_an_entry_that_the_worker_does_not_know_to_be_committed():
    def is_syncing_first_entry(node):
        log = node.job_log.log
        return log.head != log.public_head and log.head.term > log.public_head.term > 0

    with shrink_limits(is_enabled=True):
        simulator = create_simulator(create_topology([3]), 1000, network={"reroute_rounds": 5})
        run_to_position(simulator, 3)
        nodes = list_nodes(simulator)
        run_exactly_until(simulator, lambda: any(map(is_syncing_first_entry, nodes)))
        leader = next(filter(is_syncing_first_entry, nodes))
        simulator.inject_fault(partition := Partition(workers=(leader.index,)))
        replaced = leader.job_log.log.head
        run_exactly_until(simulator, lambda: any(n.state.entry > replaced for n in nodes))
        simulator.remove_fault(partition)

        run_until(simulator, lambda: leader.state.entry.index > replaced.index + 1, 0.5)

        assert not leader.job_log.log.has_entry(replaced)


def test_a_checkpoint_with_an_earlier_term_than_the_head_replaces_a_diverged_log():
    simulator = create_simulator(create_topology([3]), 10_000, network={"reroute_rounds": 10_000})
    run_to_position(simulator, 5)
    node = next(node for node in list_nodes(simulator) if not node.roles.leader)
    source = next(node for node in list_nodes(simulator) if node.roles.leader)
    simulator.inject_fault(partition := Partition(workers=(node.index,)))
    run_until(simulator, lambda: source.log.base.index > node.log.head.index)
    head, term = node.log.head, source.log.head.term
    header = replace(node.state.header, term=term + 1, parent=head, round_sum=None)
    header = replace(header, plan=node.state.plan.create_summary(head.index))
    node.job_log.append_entry(Entry(SignedHeader(msgpack.encode(header), {})))
    while source.log.head.term <= term + 1:
        for other in list_nodes(simulator):
            other.election.request_view_change(source.state.voter_mask)
        simulator.queue.run_for(0.05)
    assert source.state.plan.list_certified_checkpoints()[-1].entry.term == term

    simulator.remove_fault(partition)

    index = source.log.head.index
    run_until(simulator, lambda: node.log.head.index > index, 5)
    assert node.log.base.term == term
