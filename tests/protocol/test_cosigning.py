"""A leader's versions count only if its co-signers compute the same."""

import dataclasses
from itertools import combinations

import numpy as np
import pytest
from msgspec.structs import replace

from gradmesh.protocol import InfluenceConfig, Membership, Send, WorkerCore, outbox
from gradmesh.protocol.exchange import collector, copies
from gradmesh.protocol.exchange.blocks import encode_vector, is_same_step
from gradmesh.protocol.membership.certificates import Verifier
from gradmesh.protocol.membership.roster import Roster, Rosters, create_mask
from gradmesh.simulation.signer import KeyedHashSigner
from gradmesh.simulation.weight_test import create_topology
from tests.protocol.cluster import (
    assert_equal_weights,
    block_messages,
    create_settings,
    create_simulator,
    find_leader,
    get_final_header,
    get_term,
    list_cores,
    list_events,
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


def create_core_type(change_step=None, change_state=None, is_reproducible=True):
    def create_core(settings, membership, state, source, optimizer, *arguments):
        compute_step, export_state = optimizer.compute_step, optimizer.export_state
        optimizer.is_reproducible = lambda: is_reproducible
        if change_step:
            optimizer.compute_step = lambda *a: change_step(compute_step(*a), state.owner.index)
        if change_state:
            optimizer.export_state = lambda: change_state(export_state())
        return WorkerCore(settings, membership, state, source, optimizer, *arguments)

    return create_core


def create_input_forger(change_pushes):
    """The leader computes honestly, and shows its co-signers the input that it has changed."""

    class InputForger(WorkerCore):
        def poll(self, now):
            if self.root and "add_round" not in vars(self.root.collector):
                add_round = self.root.collector.add_round

                def add_changed_round(closed, *arguments):
                    closed.pushes[:] = change_pushes(closed.pushes)
                    closed.entries.clear()
                    closed.entries.update((e.index, e) for p in closed.pushes for e in p.entries)
                    add_round(closed, *arguments)

                self.root.collector.add_round = add_changed_round
            return super().poll(now)

    return InputForger


def replace_last_share(pushes):
    return [*pushes[:-1], replace(pushes[-1], share=encode_vector(np.ones(20, "f4"), 16, 0.0))]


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
    ("core_type", "reason"),
    [
        (create_core_type(lambda step, _: 1.002 * step), "is not the result of its input"),
        (create_core_type(change_state=lambda s: s[:4] + bytes(len(s) - 4)), "optimizer state"),
        (create_input_forger(replace_last_share), "is not the result"),
        (create_input_forger(lambda pushes: [*pushes, pushes[-1]]), "is not the result"),
        (create_input_forger(lambda pushes: pushes[:1]), "no quorum"),
    ],
    ids=["step", "state", "changed_push", "doubled_push", "no_quorum"],
)
def test_a_leader_that_cheats_loses_its_term(core_type, reason):
    simulator = run_simulator(TWENTY, 200, core_types={SECOND_LEADER: core_type})
    simulator.workers[SECOND_LEADER].events.clear()
    refusals = list_events(simulator, "refused_version")
    assert refusals and all(f"leader {SECOND_LEADER}:" in r and reason in r for r in refusals)
    assert len(set(list_events(simulator, "election"))) == 2
    assert_equal_weights(simulator)


@pytest.mark.parametrize("is_changed", [False, True])
def test_a_forwarded_push_counts_only_if_it_is_unchanged(is_changed):
    core_types = {SECOND_LEADER: create_input_forger(replace_last_share)} if is_changed else {}
    simulator = create_simulator(TWENTY, 200, core_types=core_types)
    # The co-signers then have only the leader's copies.
    cosigners = create_roster(TWENTY).list_cosigners(2)
    run_to_position(simulator, 59)
    block_messages(
        simulator,
        lambda dialer, listener: (
            listener in cosigners
            and dialer not in cosigners
            and get_term(simulator.workers[listener].core) == 2
        ),
    )
    terms = set()
    while max(terms, default=0) < 3:
        simulator.step()
        terms.update(core.relay.version.id.term for core in list_cores(simulator))
    assert (2 in terms) != is_changed


def test_a_false_copy_does_not_turn_the_cosigners_against_the_leader():
    class FalseCopier(WorkerCore):
        def poll(self, now):
            for action in (actions := super().poll(now)):
                if isinstance(action, Send) and action.message.copies:
                    action.message.copies = tuple(replace_last_share(action.message.copies))
            return actions

    simulator = run_simulator(TWENTY, 60, core_types={0: FalseCopier})
    assert not list_events(simulator, "refused_version")
    assert len(set(list_events(simulator, "election"))) == 1
    assert_equal_weights(simulator)


def test_without_cosigners_a_leader_ruins_the_model():
    settings = replace(create_settings(130), influence=InfluenceConfig(enabled=False))
    core_types = {SECOND_LEADER: create_core_type(lambda step, _: -step)}
    with pytest.raises(AssertionError):
        assert_equal_weights(run_simulator(TWENTY, settings=settings, core_types=core_types))
    assert_equal_weights(run_simulator(TWENTY, 130, core_types=core_types))


@pytest.mark.parametrize("messages", [{}, {"loss_rate": 0.05, "duplicate_rate": 0.02}])
def test_roots_with_different_rounding_errors_sign_the_version_of_the_leader(messages):
    core_type = create_core_type(
        lambda step, index: step * np.float32(1 + index / 4000), is_reproducible=False
    )
    simulator = run_simulator(TWENTY, 130, messages=messages, core_type=core_type)
    assert not list_events(simulator, "refused_version")
    assert len(set(list_events(simulator, "election"))) == 1
    assert_equal_weights(simulator)


def test_initial_models_may_differ_in_their_last_bits():
    def create_core(settings, membership, state, *arguments):
        model = np.full(20, 0.05 + state.owner.index * 1e-9, np.float32)
        initial = dataclasses.replace(state.version.state, model=model)
        version = dataclasses.replace(state.version, state=initial)
        return WorkerCore(
            settings, membership, dataclasses.replace(state, version=version), *arguments
        )

    simulator = run_simulator(TWENTY, 60, core_type=create_core)
    assert not list_events(simulator, "refused_version")
    assert_equal_weights(simulator)


def test_the_tolerance_is_relative_to_each_block():
    parent = np.zeros(130, np.float32)
    parent[129] = -np.inf
    own = parent + np.repeat(np.float32([1, 1e-3, 0]), [64, 64, 2])
    for index, change, expected in [(0, 0.01, True), (64, 0.01, False), (128, 1e-6, False)]:
        other = own.copy()
        other[index] += change
        assert is_same_step(parent, own, other, 2**-6) == expected
    assert not is_same_step(parent, own, np.where(own == 1, np.float32("nan"), own), 2**-6)
    assert not is_same_step(parent, own, 1.02 * own, 2**-6)


def test_a_version_needs_distinct_signatures_of_its_own_roots():
    simulator = create_simulator(TWENTY)
    run_to_position(simulator, 5)
    header = list_cores(simulator)[0].relay.version.header
    verifier = Verifier(Rosters(simulator.membership, 0), KeyedHashSigner(0))
    verifier.verify_header(header)
    first, second = header.cosignatures
    leader = (find_leader(simulator), header.signature)
    for forged in [(), (first,), (first, first), (first, leader), (first, (second[0], first[1]))]:
        with pytest.raises(ValueError, match="not signed by exactly 3 roots"):
            verifier.verify_header(replace(header, cosignatures=forged))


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
        assert (max(map(get_term, list_cores(simulator))) == 1) == (victim_count == 1)


def test_a_false_signature_is_replaced_by_the_spare_cosigner():
    class FalseSigner(WorkerCore):
        def poll(self, now):
            for action in (actions := super().poll(now)):
                if isinstance(action, Send) and (receipt := action.message.receipt):
                    action.message.receipt = replace(receipt, signature=bytes(64))
            return actions

    index = create_roster(TWENTY).list_cosigners(1)[0]
    simulator = run_simulator(TWENTY, 60, core_types={index: FalseSigner})
    assert len(set(list_events(simulator, "election"))) == 1
    assert_equal_weights(simulator)


def test_a_large_model_is_sent_push_by_push_and_retained_for_two_rounds(monkeypatch):
    monkeypatch.setattr(outbox, "_MAX_COPY_BYTES", 0)
    for module in (collector, copies):
        monkeypatch.setattr(module, "MAX_BACKLOG_BYTES", 0)
    simulator = create_simulator(create_topology([20], outbound_only=range(1, 20)), 100)
    run_to_position(simulator, 30)
    assert len(simulator.workers[find_leader(simulator)].core.root.collector._rounds) <= 2
    simulator.run_until_finished()
    assert_equal_weights(simulator)


@pytest.mark.parametrize("rounds", [57, 70])
def test_a_leader_that_omits_workers_cannot_end_the_job(rounds):
    roster = create_roster(TWENTY)
    victims = sorted(set(range(20)) - {SECOND_LEADER, *roster.list_cosigners(2)})[:3]

    class OmittingLeader(WorkerCore):
        def handle_message(self, peer, is_dialed, message, now):
            if self.root and message.push and any(e.index in victims for e in message.push.entries):
                message.push = None
            if self.root and peer in victims:
                message.state = replace(message.state, subtree=b"")
            super().handle_message(peer, is_dialed, message, now)

        def _poll_roles(self, now):
            self.control.handover.next_term = None
            super()._poll_roles(now)

    network = {"reroute_rounds": 40, "start_timeout_seconds": 2.0}
    core_types = {SECOND_LEADER: OmittingLeader}
    simulator = create_simulator(TWENTY, rounds, network=network, core_types=core_types)
    simulator.run_until_finished()
    assert get_final_header(simulator).term > 2
    assert_equal_weights(simulator)
