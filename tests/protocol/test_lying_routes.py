"""Tampered aggregators, relays and leaders may cost a little time, and no honest weight."""

from collections import Counter

import pytest

from gradmesh.protocol import TreePlan, decode_mask, list_indexes
from gradmesh.simulation.scenario import Timing
from gradmesh.simulation.weight_test import create_topology
from tests.protocol.cluster import (
    assert_equal_weights,
    create_simulator,
    find_leader,
    get_final_state,
    list_events,
    list_nodes,
    run_to_position,
    run_until,
)
from tests.protocol.test_cosigning import create_roster

TOPOLOGY = create_topology([8, 12, 6], {0: [0], 1: [0, 1], 2: [0, 2]})
ROSTER = create_roster(TOPOLOGY)
LEADER = ROSTER.get_leader(1)
# An honest round takes 0.06 s, and a leader that stalls keeps its term for about 3 s.
ROUND_SECONDS, TIMEOUT_SECONDS = 0.06, 3.5

AGGREGATOR = [25, *TreePlan(ROSTER, 1, ROSTER.mask).list_ancestors(25)][-2]
OMISSION = {"kind": "omitted_share", "peers": list(range(20, 26))}


def create_job(*arguments, **options):
    """All workers start at once, so that each gets its planned parents."""
    return create_simulator(TOPOLOGY, *arguments, timing=Timing(restart_seconds=0), **options)


def create_attacked_job(attacker, *attacks, rounds=300, **options):
    """The attacks begin in the fifth round."""
    faults = [{"workers": [attacker], "start": 5 / rounds, **attack} for attack in attacks]
    return create_job(rounds, faults, **options)


def count_omissions(simulator, position):
    """Run to `position`, and return how many entries have left each worker out."""
    masks = {}
    while not masks or max(masks) < position:
        assert simulator.queue.now < 60
        simulator.step()
        for state in (node.state for node in list_nodes(simulator)):
            if state.header and state.header.round_sum:
                masks[state.plan.round] = decode_mask(state.header.round_sum.contributors)
    return Counter(i for mask in masks.values() for i in list_indexes(ROSTER.mask & ~mask))


def count_elections(simulator):
    """The first term begins with an election too."""
    return len(set(list_events(simulator, "election"))) - 1


def test_workers_leave_an_aggregator_that_omits_them():
    simulator = create_attacked_job(AGGREGATOR, OMISSION)
    aggregator = simulator.workers[AGGREGATOR]
    run_until(simulator, lambda: aggregator.node and aggregator.node.roles.router.children)
    assert not count_omissions(simulator, 25)
    assert not aggregator.node.roles.router.children


def test_an_aggregator_that_omits_workers_does_not_extend_a_short_job():
    simulator = create_attacked_job(AGGREGATOR, OMISSION, rounds=30)
    simulator.run_until_finished()
    assert get_final_state(simulator).plan.round == 30 and not simulator.audit().missing_workers


@pytest.mark.parametrize("claims", [[], [{"kind": "false_state", "field": "version_id"}]])
def test_workers_leave_a_relay_that_withholds_entries(claims):
    simulator = create_attacked_job(AGGREGATOR, {"kind": "withheld_message"}, *claims)
    omissions = count_omissions(simulator, 25)
    del omissions[AGGREGATOR]
    assert max(omissions.values(), default=0) <= 4 and not count_elections(simulator)


@pytest.mark.parametrize("claims", [[], [{"kind": "false_state", "field": "wait_reason"}]])
def test_a_leader_that_stalls_with_an_excuse_costs_one_timeout(claims):
    attacks = ({"kind": "withheld_message", "field": field} for field in ("version", "complaints"))
    simulator = create_attacked_job(LEADER, *attacks, *claims)
    run_to_position(simulator, 10)
    assert simulator.queue.now < TIMEOUT_SECONDS + 10 * ROUND_SECONDS


def test_a_slow_leader_costs_little_more_than_one_timeout():
    fault = {"kind": "slow_role", "workers": [ROSTER.get_leader(2)], "scale": 0.4}
    fault["start"] = 20 / 300
    timing, network = Timing(0.5, restart_seconds=0, jitter=0.0), {"reroute_rounds": 20}
    simulator = create_simulator(TOPOLOGY, faults=[fault], network=network, timing=timing)
    run_to_position(simulator, 40)
    assert simulator.queue.now < TIMEOUT_SECONDS + 40 * (timing.round_seconds + ROUND_SECONDS)


def test_uniformly_slow_rounds_cause_no_election():
    timing, network = Timing(remote_latency_seconds=0.1), {"reroute_rounds": 15}
    simulator = create_simulator(TOPOLOGY, timing=timing, network=network)
    run_to_position(simulator, 1)
    election_count = count_elections(simulator)
    run_to_position(simulator, 32)
    assert count_elections(simulator) == election_count


def test_long_gradients_are_not_charged_to_the_leader():
    simulator = create_job()
    run_to_position(simulator, 5)
    simulator.schedule.get_speed = lambda _: 0.003
    run_to_position(simulator, 12)
    assert simulator.queue.now > 2 * TIMEOUT_SECONDS and not count_elections(simulator)


def test_the_others_complain_for_a_group_that_the_leader_omits():
    simulator = create_attacked_job(LEADER, OMISSION)
    assert max(count_omissions(simulator, 45).values(), default=0) <= 25
    assert count_elections(simulator) == 1


@pytest.mark.parametrize("field", ["no_successor", "successor"])
def test_a_leader_can_neither_stay_nor_choose_its_successor(field):
    attack = {"kind": "false_decision", "field": field, "start": 0}
    simulator = create_attacked_job(LEADER, attack, network={"reroute_rounds": 2})
    run_until(simulator, lambda: count_elections(simulator) == 1, 45 * ROUND_SECONDS)
    assert f"worker {ROSTER.get_leader(2)} leads term 0.2" in list_events(simulator, "election")


def test_a_vote_for_an_invented_entry_stops_no_leader():
    fault = {"kind": "false_entry", "workers": [25], "field": "version", "start": 0.02}
    simulator = create_job(faults=[fault], network={"reroute_rounds": 10})
    run_to_position(simulator, 25)
    assert find_leader(simulator) == ROSTER.get_leader(3) and not count_elections(simulator)


def test_a_false_mask_does_not_make_workers_exit_before_a_restarted_one_has_the_model():
    attack = {"kind": "false_state", "field": "finished"}
    network = {"liveness_timeout_seconds": 0.5}
    simulator = create_attacked_job(LEADER, attack, rounds=40, network=network)
    run_to_position(simulator, 40)
    while not simulator.workers[LEADER].node.committed_state.plan.is_final:
        simulator.queue.run_for(0.001)
    assert not simulator.workers[8].has_final_model()
    simulator.schedule.is_held_down = (held_indexes := {8}).__contains__
    simulator.workers[8].kill(is_power_loss=False)
    simulator.queue.run_for(2)
    assert len(list_nodes(simulator)) == 25
    held_indexes.clear()
    simulator.workers[8].schedule_start()
    run_until(simulator, lambda: len(list_nodes(simulator)) <= 1, 3)
    assert len(simulator.get_final_models()) == 26
    assert_equal_weights(simulator)
