"""Terms under partial and one-way reachability, and the start of a process on a damaged disk."""

from itertools import combinations

import pytest
from msgspec.structs import replace

from gradmesh.protocol import Amendment, Membership
from gradmesh.protocol.consensus.roster import Roster
from gradmesh.protocol.overlay.trees import FAN_OUT, TreePlan
from gradmesh.simulation.faults import Kill
from gradmesh.simulation.weight_test import create_topology
from tests.protocol.cluster import (
    TOPOLOGIES,
    assert_equal_weights,
    block_messages,
    create_settings,
    create_simulator,
    find_leader,
    isolate_workers,
    list_events,
    list_nodes,
    run_to_position,
    run_until,
)

USERS_LAYOUT = create_topology([4] + [150] * 6, {i: [0, i] for i in range(7)})


def create_roster(topology):
    return Roster(Membership(*topology, None), seed=0)


def list_positions(simulator):
    return [worker.get_position() for worker in simulator.workers.values()]


@pytest.mark.parametrize("count", range(1, 8))
def test_any_two_quorums_intersect(count):
    roster = create_roster(create_topology([count]))
    quorums = list(filter(roster.is_quorum, range(2**count)))
    assert len(quorums) == 2 ** (count - 1)
    assert all(first & second for first, second in combinations(quorums, 2))


def test_quorums_share_more_members_than_there_are_tolerated_attackers():
    roster = create_roster(create_topology([100]))
    assert not roster.is_quorum(2**52 - 1) and roster.is_quorum(2**53 - 1)


@pytest.mark.parametrize("topology", TOPOLOGIES)
def test_every_child_can_dial_its_planned_parent(topology):
    roster = create_roster(TOPOLOGIES[topology])
    for term in range(8):
        plan = TreePlan(roster, term, roster.mask // (term + 1))
        for index in roster.members:
            path = [index, *plan.list_ancestors(index)]
            assert path[-1] == roster.get_leader(term)
            assert all(map(roster.membership.can_dial, path, path[1:]))


def test_each_large_site_has_one_link_to_the_leader():
    roster = create_roster(USERS_LAYOUT)
    plan = TreePlan(roster, 3, roster.mask)
    parents = [plan.list_ancestors(index)[0] for index in range(4, 904)]
    assert sum(parent < 4 for parent in parents) == 6
    assert max(map(parents.count, set(parents))) <= FAN_OUT


def test_every_candidate_takes_its_turn():
    simulator, leaders = create_simulator("flat", network={"reroute_rounds": 10}), set()
    for position in range(5, 65, 10):
        run_to_position(simulator, position)
        leaders.add(find_leader(simulator))
    assert leaders == set(range(6))


BLOCKED_DIALS = {
    "half_accept_none": lambda dialer, listener: listener % 2 == 0,
    "majority_cannot_dial_minority": lambda dialer, listener: listener < 2 <= dialer,
    "minority_cannot_dial_majority": lambda dialer, listener: dialer < 2 <= listener,
    "one_dials_nobody": lambda dialer, listener: dialer == 1,
    "ring": lambda dialer, listener: listener != (dialer + 1) % 6,
}


@pytest.mark.parametrize("name", BLOCKED_DIALS)
def test_leaders_move_to_the_workers_that_all_can_reach(name):
    simulator = create_simulator("flat", 500, network={"reroute_rounds": 10})
    run_to_position(simulator, 10)
    block_messages(simulator, BLOCKED_DIALS[name])
    simulator.run_until_finished()
    assert_equal_weights(simulator)


@pytest.mark.parametrize("position", range(5, 65, 10))
def test_both_sides_of_a_bridged_partition_train_through_the_bridge(position):
    topology = create_topology([6], outbound_only=[5])
    simulator = create_simulator(topology, 500, network={"reroute_rounds": 10})
    run_to_position(simulator, position)
    block_messages(simulator, lambda dialer, target: dialer != 5 and (dialer < 2) != (target < 2))
    simulator.run_until_finished()
    assert len(simulator.get_final_models()) == 6
    assert_equal_weights(simulator)


def test_without_a_quorum_all_wait_and_say_so():
    simulator = create_simulator("flat", 100)
    run_to_position(simulator, 20)
    block_messages(simulator, lambda dialer, listener: dialer % 3 != listener % 3)
    simulator.queue.run_for(30)
    assert max(list_positions(simulator)) <= 22
    assert {w.get_status().term.wait_reason for w in simulator.workers.values()} == {"quorum"}
    isolate_workers(simulator, [])
    simulator.run_until_finished()
    assert_equal_weights(simulator)


def test_an_empty_disk_does_not_complete_a_quorum():
    simulator = create_simulator(create_topology([3]), 2000)
    run_to_position(simulator, 20)
    isolate_workers(simulator, [0])
    run_to_position(simulator, 100)
    stale_position = simulator.workers[0].get_position()
    simulator.workers[1].kill(is_power_loss=False)
    simulator.workers[1].disk.erase()
    isolate_workers(simulator, [2])
    simulator.queue.run_for(60)
    assert list_positions(simulator)[:2] == [stale_position, None]
    assert simulator.workers[1].get_status().term.required_workers == (2,)
    isolate_workers(simulator, [])
    run_until(simulator, simulator.workers[1].get_position)
    assert simulator.workers[1].node.state.entry.index > 100


def test_a_restart_of_all_workers_waits_for_no_timeout_and_lowers_no_round():
    simulator = create_simulator("flat", 200)
    run_to_position(simulator, 100)
    rounds = [worker.get_status().round for worker in simulator.workers.values()]
    for worker in simulator.workers.values():
        worker.kill(is_power_loss=True)
    simulator.workers[2].disk.erase()
    run_until(simulator, lambda: all(list_positions(simulator)), timeout_seconds=1.5)
    statuses = [worker.get_status() for worker in simulator.workers.values()]
    assert all(status.round >= old for status, old in zip(statuses, rounds, strict=True))
    assert {f.worker for status in statuses for f in status.findings} == {2}


def test_a_removed_worker_that_dials_nobody_learns_it_despite_a_lost_message():
    sites, members = create_topology([1, 1], {0: [], 1: [0, 1]})
    amendments = [(0.3, Amendment(1, "remove", members[0]))]
    simulator = create_simulator((sites, members), 100, amendments=amendments)
    run_to_position(simulator, 29)
    isolate_workers(simulator, [0])
    simulator.workers[1].apply_amendments(simulator.scenario.create_membership(1).signed_amendments)
    isolate_workers(simulator, [])
    simulator.run_until_finished()
    assert simulator.workers[0].last_status.state != "finished"


def test_a_quorum_that_computes_continues_while_most_workers_with_rows_hang():
    fault = {"kind": "stall", "workers": [3, 4], "operation": "gradients", "start": 0.05}
    simulator = create_simulator(create_topology([5]), 200, [fault], empty_workers=[0, 1])
    run_to_position(simulator, 100)


def test_workers_of_a_large_model_that_start_one_by_one_need_one_term():
    settings = replace(create_settings(100), min_large_parameter_count=1)
    simulator = create_simulator(create_topology([8] * 4), settings=settings)
    order = sorted(simulator.workers, key=lambda index: hash((index, 1)))
    simulator.schedule.is_held_down = lambda index: simulator.queue.now < order.index(index) / 4
    while simulator.queue.now < 8:
        simulator.queue.run_for(0.25)
        for worker in simulator.workers.values():
            worker.schedule_start()
    run_to_position(simulator, 2)
    assert len(set(list_events(simulator, "election"))) == 1
    assert max(len(node.roles.router.children) for node in list_nodes(simulator)) < 8


@pytest.mark.parametrize("seed", range(4))
def test_unverified_workers_need_one_election_at_a_first_start_and_after_a_reboot(seed):
    settings = replace(create_settings(100), seed=seed)
    simulator = create_simulator(create_topology([5] * 3), settings=settings, seed=seed)
    for worker in simulator.workers.values():
        worker._is_first_start = False

    for election_count in range(1, 4):
        run_to_position(simulator, 3 * election_count)
        assert len(set(list_events(simulator, "election"))) == election_count
        for worker in simulator.workers.values():
            worker.kill(is_power_loss=True)


def test_an_election_with_an_unverified_worker_ends_although_its_leader_is_down():
    simulator = create_simulator(create_topology([7]))
    run_to_position(simulator, 5)
    election = simulator.workers[find_leader(simulator)].node.election
    leaders = [election.roster.get_leader(election.term + offset) for offset in range(3)]
    simulator.inject_fault(Kill(workers=tuple(leaders[:2])))
    simulator.workers[leaders[2]].kill(is_power_loss=True)

    timeout_seconds = simulator.scenario.settings.network.liveness_timeout_seconds
    run_until(simulator, simulator.workers[leaders[2]].get_position, 2 * timeout_seconds)
