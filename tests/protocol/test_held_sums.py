"""A sum counts only after its check if it would raise its own radius, or its sender has cheated."""

import numpy as np
import pytest
from msgspec.structs import replace

from benchmarks.attacks.placement import parse_faults
from gradmesh.protocol.exchange.spot_checks import (
    MIN_HELD_SUMS,
    CheckHistory,
    InputArchive,
    InputRequest,
)
from gradmesh.protocol.exchange.transcripts import sign_push
from gradmesh.protocol.membership.parent_history import ParentHistory
from gradmesh.simulation.faults import FaultPlan
from gradmesh.simulation.signer import KeyedHashSigner
from gradmesh.simulation.simulator import Simulator
from gradmesh.simulation.weight_test import create_topology, create_weight_test
from tests.protocol.cluster import create_settings, run_to_position, run_until
from tests.protocol.parents import LEADER, LIAR, OTHERS, Parent, create_push
from tests.protocol.test_spot_checks import CheckedAggregator, hide_child, sum_inputs
from tests.simulation.attacked_jobs import run_attack


def scale_inputs(_, inputs):
    entries = (push.entries[0] for push in inputs)
    scaled = [create_push(entry.index, entry.parent, 100) for entry in entries]
    return sum_inputs(*(sign_push(KeyedHashSigner(p.entries[0].index), p) for p in scaled))


def inflate_medians(push, inputs):
    return replace(push, medians=replace(push.medians, unexplained_fraction=1000.0)), inputs


@pytest.mark.parametrize("honest_count", [0, 1, 20])
@pytest.mark.parametrize("is_answering", [False, True])
def test_a_sum_of_most_workers_does_not_set_its_own_radius(honest_count, is_answering):
    aggregator = CheckedAggregator(child_count=len(OTHERS) - 2)
    assert all(aggregator.send_sum() for _ in range(honest_count))
    results = [aggregator.send_sum(inflate_medians, is_answering=is_answering) for _ in range(4)]
    assert not any(results)


def test_true_medians_of_most_workers_may_rise():
    aggregator = CheckedAggregator(child_count=len(OTHERS) - 2)
    assert aggregator.send_sum() and aggregator.send_sum(scale_inputs)
    assert aggregator.send_sum(scale_inputs, is_answering=False)


@pytest.mark.parametrize("is_answering", [False, True])
def test_a_failed_check_holds_the_sums_of_later_terms(is_answering):
    history, aggregator = CheckHistory(), CheckedAggregator()
    for expected_count in (MIN_HELD_SUMS, 2 * MIN_HELD_SUMS):
        aggregator.leader = Parent(LEADER, history)
        for _ in range(4):
            aggregator.send_sum(hide_child, is_answering=is_answering)
        aggregator.leader = Parent(LEADER, history)
        assert history.held_counts[LIAR] == expected_count
        assert all(aggregator.send_sum() for _ in range(expected_count))
        assert aggregator.send_sum(is_answering=False)


def test_an_aggregator_keeps_the_inputs_of_a_sum_that_waits_for_an_earlier_check():
    aggregator, archive = CheckedAggregator(), InputArchive()
    for sequence in (1, 2, 3):
        push = replace(aggregator.honest_sum, sequence=sequence, signature=bytes([sequence]))
        archive.add_sum(push, aggregator.node.inputs)
    assert all(archive.answer_request(InputRequest(bytes([n]), 0), 2) for n in (1, 2))


def test_the_only_dialable_worker_of_most_workers_cannot_forge_in_every_term():
    topology = create_topology([2, 25], {0: [0], 1: [0, 1]}, outbound_only=range(2, 26))
    faults = parse_faults("swallowed_share concealment=rounding", (26,))
    plan = FaultPlan(faults=faults)
    simulator = Simulator(create_weight_test(create_settings(80), topology, faults=plan))
    run_until(simulator, lambda: simulator.is_finished, timeout_seconds=30)
    weights = simulator.get_final_models()[0][:26]
    np.testing.assert_allclose(weights / weights.mean(), 1, atol=0.02)


def test_the_only_dialable_worker_of_most_workers_cannot_stop_the_job():
    topology = create_topology([2, 25], {0: [0], 1: [0, 1]}, outbound_only=range(2, 26))
    attack = "withheld_message field=push"
    assert run_attack(topology, attack, "", (26,), 12, is_defended=True).is_finished


def test_the_only_dialable_worker_of_a_site_cannot_forge_under_each_new_leader():
    topology = create_topology([17, 10], {0: [0], 1: [0, 1]}, outbound_only=range(17, 26))
    plan = FaultPlan(faults=parse_faults("swallowed_share concealment=rounding", (26,)))
    settings = create_settings(100, reroute_rounds=25)
    simulator = Simulator(create_weight_test(settings, topology, faults=plan))
    run_to_position(simulator, 76)

    def check_parents():
        assert 26 not in simulator.workers[0].core.relay.version.state.tally["parent"]

    simulator.run_until_finished(check_parents)
    weights = simulator.get_final_models()[0][:26]
    np.testing.assert_allclose(weights / weights.mean(), 1, atol=0.02)


def test_a_parent_that_always_omits_its_children_gets_one_term_in_20():
    history, is_used = ParentHistory(), []
    for _ in range(102):
        is_used.append(not history.avoided_peers)
        history.record_progress({LIAR})
    assert is_used[:3] == [True, True, False]
    assert sum(is_used[2:]) == 5


def test_workers_with_different_stall_counts_bypass_in_the_same_terms():
    first, second, bypass_counts = ParentHistory(), ParentHistory(), set()
    for history in (first, first, first, second, second):
        history.record_stall({LIAR}, 0)
    for term in range(2, 40, 2):
        for history in (first, second):
            history.record_stall({LIAR}, term)
        bypass_counts.add(len(first.avoided_peers) + len(second.avoided_peers))
    assert bypass_counts == {0, 2}
