"""A leader's entries count only if its co-signers compute the same."""

from itertools import combinations

import numpy as np
import pytest
from msgspec.structs import replace

from gradmesh.protocol import (
    InfluenceConfig,
    Membership,
    Node,
    Roster,
    Rosters,
    Verifier,
    create_mask,
)
from gradmesh.protocol.reduce.blocks import encode_vector
from gradmesh.protocol.reduce.summaries import attach_averages
from gradmesh.simulation.signer import KeyedHashSigner
from gradmesh.simulation.weight_test import create_topology
from tests.protocol.cluster import (
    assert_equal_weights,
    create_settings,
    create_simulator,
    find_leader,
    get_final_state,
    get_term,
    list_events,
    list_nodes,
    run_simulator,
    run_to_position,
)

TWENTY = create_topology([20])
LAYOUTS = {
    "nineteen": (create_topology([19]), 1, 1),
    "twenty": (TWENTY, 4, 3),
    "six_sites": (create_topology([150] * 6), 7, 5),
    "neutral_zone": (create_topology([3] + [150] * 6, {i: [0, i] for i in range(7)}), 7, 5),
    "one_dialable": (create_topology([40], outbound_only=range(1, 40)), 7, 5),
    "two_sites": (create_topology([55, 45]), 7, 4),
    "thin_chain": (create_topology([1, 1, 20], {0: [0], 1: [0, 1], 2: [1, 2]}), 1, 1),
}


def create_roster(topology):
    return Roster(Membership(*topology, None), seed=0)


SECOND_LEADER = create_roster(TWENTY).get_leader(2)


FALSE_TOTAL = {"kind": "model_scale", "scale": 2, "workers": [SECOND_LEADER]}


def forge_inputs(change_pushes):
    """The leader computes honestly, and shows its co-signers the inputs that it has changed."""

    class InputForger(Node):
        def poll(self, now):
            if self.roles.leader and "list_pushes" not in vars(inbox := self.roles.inbox):
                list_pushes = inbox.list_pushes
                inbox.list_pushes = lambda *arguments: change_pushes(list_pushes(*arguments))
            return super().poll(now)

    return {"node_types": {SECOND_LEADER: InputForger}}


def assert_attack_has_failed(simulator):
    for worker in simulator.workers.values():
        worker.events.clear()
    assert_equal_weights(simulator)


def replace_last_vector(pushes):
    return [*pushes[:-1], replace(pushes[-1], vector=encode_vector(np.ones(20), 16))]


@pytest.mark.parametrize("layout", LAYOUTS)
def test_the_roots_can_dial_their_leader_and_spare_any_site_that_the_quorum_can(layout):
    topology, root_count, signature_count = LAYOUTS[layout]
    roster = create_roster(topology)
    assert roster.signature_count == signature_count
    for term in range(roster.cycle_length):
        leader, cosigners = roster.get_leader(term), roster.list_cosigners(term)
        assert len({leader, *cosigners}) == root_count
        assert all(roster.membership.can_dial(index, leader) for index in cosigners)
    for site in list(roster.site_orders.values()):
        mask = roster.mask & ~create_mask(site)
        if roster.is_quorum(mask) and 0 not in site:
            assert any(roster.can_sign(term, mask) for term in range(roster.cycle_length))


def test_a_long_job_gives_attackers_no_further_sets_of_roots():
    roster = create_roster(LAYOUTS["six_sites"][0])
    sets = {frozenset([roster.get_leader(t), *roster.list_cosigners(t)]) for t in range(3000)}
    assert len(sets) == 129


@pytest.mark.parametrize(
    ("options", "reason"),
    [
        ({"faults": [FALSE_TOTAL | {"kind": "model_drift", "scale": 0.128}]}, "another result"),
        (forge_inputs(replace_last_vector), "not the sum"),
        (forge_inputs(lambda pushes: attach_averages(pushes, {})), "lack the averages"),
        (forge_inputs(lambda pushes: pushes[:1]), "do not suffice"),
    ],
    ids=["total", "changed_push", "reset_averages", "no_quorum"],
)
def test_a_leader_that_cheats_loses_its_term(options, reason):
    simulator = run_simulator(TWENTY, 200, **options)
    refusals = list_events(simulator, "refused_version")
    assert refusals and all(f"leader {SECOND_LEADER}:" in r and reason in r for r in refusals)
    assert len(set(list_events(simulator, "election"))) == 2
    assert_attack_has_failed(simulator)


def test_a_push_that_the_leader_lists_twice_counts_once():
    assert_equal_weights(run_simulator(TWENTY, 110, **forge_inputs(lambda p: [*p, p[-1]])))


def test_without_cosigners_a_leader_ruins_the_model():
    settings = replace(create_settings(130), influence=InfluenceConfig(enabled=False))
    model = run_simulator(TWENTY, settings=settings, faults=[FALSE_TOTAL]).get_final_models()[0]
    assert abs(model.sum() - 1) > 0.02
    assert_attack_has_failed(run_simulator(TWENTY, 130, [FALSE_TOTAL]))


def test_an_entry_needs_distinct_signatures_of_its_own_roots():
    simulator = create_simulator(TWENTY)
    run_to_position(simulator, 5)
    signed, leader = simulator.workers[0].read_state().entries[-1].signed, find_leader(simulator)
    verifier = Verifier(Rosters(simulator.membership, 0), KeyedHashSigner(0))
    verifier.verify_header(signed)
    first, second, third = cosigners = create_roster(TWENTY).list_cosigners(signed.id.term)
    other = min({*range(20)} - {leader, *cosigners})

    def sign_entry(*indexes):
        return {i: KeyedHashSigner(i).sign("Header", signed.id.digest) for i in indexes}

    copied = sign_entry(leader, first) | {second: sign_entry(first)[first]}
    for forged in [
        sign_entry(leader, first),
        sign_entry(leader, first, other),
        sign_entry(first, second, third),
        copied,
    ]:
        with pytest.raises(ValueError, match=r"cannot certify|valid signature"):
            verifier.verify_header(replace(signed, signatures=forged))


@pytest.mark.parametrize("victim_count", [1, 2])
def test_killed_cosigners_cost_no_timeout(victim_count):
    for victims in combinations(create_roster(TWENTY).list_cosigners(1), victim_count):
        simulator = create_simulator(TWENTY)
        run_to_position(simulator, 10)
        simulator.schedule.is_held_down = victims.__contains__
        for index in victims:
            simulator.workers[index].kill(is_power_loss=False)
        killed_at = simulator.queue.now
        run_to_position(simulator, 15)
        assert simulator.queue.now - killed_at < 0.5
        assert (max(map(get_term, list_nodes(simulator))) == 1) == (victim_count == 1)


def test_a_false_signature_is_replaced_by_the_spare_cosigner():
    index = create_roster(TWENTY).list_cosigners(1)[0]
    simulator = run_simulator(TWENTY, 60, [{"kind": "false_signature", "workers": [index]}])
    assert len(set(list_events(simulator, "election"))) == 1
    assert_attack_has_failed(simulator)


@pytest.mark.parametrize("rounds", [57, 70])
def test_a_leader_that_omits_workers_cannot_end_the_job(rounds):
    roster = create_roster(TWENTY)
    victims = sorted(set(range(20)) - {SECOND_LEADER, *roster.list_cosigners(2)})[:3]
    faults = [
        {"kind": "omitted_share", "workers": [SECOND_LEADER], "peers": victims},
        {"kind": "false_decision", "workers": [SECOND_LEADER], "field": "no_connections"},
        {"kind": "false_decision", "workers": [SECOND_LEADER], "field": "no_successor"},
    ]
    network = {"reroute_rounds": 40, "start_timeout_seconds": 2.0}
    simulator = create_simulator(TWENTY, rounds, faults, network=network)
    simulator.run_until_finished()
    assert get_final_state(simulator).entry.term > 2
    assert_attack_has_failed(simulator)
