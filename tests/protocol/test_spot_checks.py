"""An aggregator that alters its sums loses its children within a few rounds."""

import dataclasses

import numpy as np
import pytest
from msgspec.structs import replace

from gradmesh.protocol import compute_dither, merge_pushes
from gradmesh.protocol.exchange.spot_checks import (
    MAX_CHECK_INTERVAL,
    MAX_OVERTAKING_SUMS,
    InputArchive,
)
from gradmesh.protocol.exchange.summing import compute_sum
from gradmesh.protocol.exchange.transcripts import sign_push
from gradmesh.protocol.membership.links import LinkTable
from gradmesh.protocol.membership.routes import Route
from gradmesh.simulation.weight_test import create_topology
from gradmesh.verification.history import History, check_history
from tests.protocol.cluster import (
    get_final_header,
    list_events,
    run_simulator,
)
from tests.protocol.parents import (
    LEADER,
    LIAR,
    OTHERS,
    ROSTER,
    SETTINGS,
    SIZE,
    TERM,
    VERSION,
    Parent,
    create_parent,
    create_push,
)


class CheckedAggregator:
    def __init__(self, child_count=5):
        self.leader, self.archive = Parent(LEADER), InputArchive()
        self.node = create_parent(LIAR, OTHERS[:child_count])
        self.honest_sum, self.sequence = self.node.create_sum(LEADER), 0

    def send_sum(self, alter=None, *, is_answering=True):
        """Return whether the sum counts after the leader's checks."""
        push, inputs = (alter or (lambda *pair: pair))(self.honest_sum, self.node.inputs)
        self.sequence += 1
        push = replace(push, sequence=self.sequence, held_seconds=float(self.sequence))
        self.archive.add_sum(push := sign_push(self.node.signer, push), inputs)
        self.leader.receive_push(push)
        while is_answering and (request := self.leader.requests.get(LIAR)):
            self.leader.acceptor.receive_inputs(self.archive.answer_request(request, 0), LIAR)
        self.leader.run_checks()
        return push in self.leader.inbox.select_pushes()[0]


def sum_inputs(*inputs):
    return compute_sum(inputs, VERSION, ROSTER, SETTINGS), inputs


def clip_inputs(inputs, numerators):
    push = merge_pushes(inputs, numerators, SIZE, 16, compute_dither(LIAR, 0))
    return replace(push, clip_version=VERSION.id), inputs


def erase_vector(push):
    share = push.share[:1] + bytes(len(push.share) - 1)
    return replace(push, share=share, rounding_checksum=push.entries[0].total.checksum)


def hide_child(_, inputs):
    return sum_inputs(*inputs[:-1], erase_vector(inputs[-1]))[0], inputs


def forge_input(_, inputs):
    return sum_inputs(*inputs[:-1], erase_vector(inputs[-1]))


def clip_honest_child(_, inputs):
    return clip_inputs(inputs, {OTHERS[0]: 100})


def exempt_own_total(_, inputs):
    return clip_inputs((create_push(LIAR, LEADER, 100), *inputs[1:]), {})


@pytest.mark.parametrize("alter", [hide_child, forge_input, clip_honest_child, exempt_own_total])
@pytest.mark.parametrize("honest_count", [0, 1, 20])
def test_an_altered_sum_is_found(alter, honest_count):
    aggregator = CheckedAggregator()
    assert all(aggregator.send_sum() for _ in range(honest_count))
    accepted_count = sum(aggregator.send_sum(alter) for _ in range(2 * MAX_CHECK_INTERVAL))
    assert accepted_count < (MAX_CHECK_INTERVAL if honest_count else 1)
    assert not aggregator.send_sum() and len(aggregator.leader.logs) == 1


def test_inputs_that_exceed_a_message_arrive_in_batches():
    aggregator = CheckedAggregator(child_count=len(OTHERS))
    assert aggregator.send_sum() and not aggregator.leader.logs
    assert not CheckedAggregator(child_count=len(OTHERS)).send_sum(hide_child)


@pytest.mark.parametrize("alter", [None, hide_child])
def test_sums_wait_while_a_request_is_ignored(alter):
    aggregator = CheckedAggregator()
    accepted_count = sum(aggregator.send_sum(alter, is_answering=False) for _ in range(6))
    assert accepted_count == 1 + MAX_OVERTAKING_SUMS
    assert aggregator.send_sum() == (alter is None)


def test_a_sum_counts_only_once_the_parent_has_its_version():
    aggregator = CheckedAggregator()
    version = dataclasses.replace(VERSION, header=replace(VERSION.header, number=1))
    assert not aggregator.send_sum(
        lambda push, inputs: (replace(push, clip_version=version.id), inputs)
    )
    aggregator.leader.acceptor.add_version(version)
    aggregator.leader.run_checks()
    assert len(aggregator.leader.inbox.select_pushes()[0]) == 2


@pytest.mark.parametrize("has_detour", [False, True])
def test_a_worker_leaves_an_aggregator_that_hides_behind_a_colluder(has_detour):
    routes = (Route(i, TERM, ROSTER, ROSTER.mask, LinkTable(1), is_pull=False) for i in OTHERS)
    index, route = next(
        (i, r) for i, r in zip(OTHERS, routes, strict=True) if len(r.ancestors) == 2
    )
    route.update_parent(0)
    parents = np.full(len(ROSTER.members), LEADER, np.uint16)
    parents[index] = aggregator = route.parent.peer
    if has_detour:
        parents[aggregator] = next(i for i in OTHERS if i not in (index, aggregator))
    for _ in range(3):
        route.check_ancestors(TERM, parents)
    route.update_parent(0)
    assert route.parent.peer == (LEADER if has_detour else aggregator)


def test_lying_children_change_no_honest_weight_and_fail_no_audit():
    # Worker 20 is the only one that its site can dial, so it aggregates in every term.
    topology = create_topology([7, 7, 6, 6], outbound_only=range(21, 26))
    attacks = [
        {"kind": "swallowed_share", "concealment": "rounding", "workers": [20]},
        {"kind": "gradient_scale", "scale": 1, "extra_pushes": 3, "workers": [1]},
        {"kind": "false_entry", "field": "round", "workers": [1]},
    ]
    history, attackers = History(), [1, 20]
    simulator = run_simulator(
        topology,
        80,
        attacks,
        {"loss_rate": 0.02, "duplicate_rate": 0.02},
        create_observer=history.create_observer,
    )
    weights, audit = np.delete(simulator.get_final_models()[0], attackers), simulator.audit()
    np.testing.assert_allclose(weights / weights.mean(), 1, atol=0.02)
    assert not audit.violations and {*audit.missing_workers} <= {*attackers}
    assert get_final_header(simulator).progress.round == 80
    assert not check_history(history, attackers=attackers).violations
    assert "conservation" in {rule for rule, _ in check_history(history).violations}
    assert all(
        text.startswith(("worker 1:", "worker 20:"))
        for text in list_events(simulator, "invalid_message")
    )
