"""An aggregator that alters its sums loses its children, and is named if it continues."""

import dataclasses
from unittest.mock import patch

import numpy as np
import pytest
from msgspec import msgpack
from msgspec.structs import replace

from benchmarks.attacks.placement import parse_faults
from gradmesh.client.audit import convert_verdict
from gradmesh.protocol import Entry, Header, RoundSum, SignedHeader, Vote, encode_mask, judge_state
from gradmesh.protocol.overlay.links import LinkTable
from gradmesh.protocol.reduce import checks, summing
from gradmesh.protocol.reduce.checks import check_inputs
from gradmesh.protocol.reduce.clip_state import ClipState, ClipSummary, advance_clip_state
from gradmesh.protocol.reduce.summaries import SumHistory, attach_averages, summarize_sum
from gradmesh.protocol.wire.messages import Packet, Submission
from gradmesh.protocol.wire.pushes import FailedCheck, Push, SumSummary
from gradmesh.simulation.faults import FaultPlan
from gradmesh.simulation.signer import KeyedHashSigner
from gradmesh.simulation.simulator import Simulator
from gradmesh.simulation.weight_test import create_topology, create_weight_test
from gradmesh.verification.history import History, check_history
from tests.protocol.cluster import (
    create_settings,
    get_final_state,
    list_events,
    run_simulator,
    run_to_position,
    run_until,
)
from tests.protocol.parents import CONTEXT, TERM, create_push, list_inputs, sign_vote, sum_pushes
from tests.simulation.attacked_jobs import run_attack

LEADER, LIAR = 0, 1
ONE_WAY = {0: [0], 1: [0, 1]}
CHAIN = create_topology(
    [14, 13, 13], {0: [0], 1: [0, 1], 2: [1, 2]}, [*range(15, 27), *range(28, 40)]
)
DROPPED_SITE = "swallowed_share concealment=rounding"


def erase_vector(push):
    share = push.vector.share[:1] + bytes(len(push.vector.share) - 1)
    checksum = push.votes[push.sender].total.checksum
    return replace(push, vector=replace(push.vector, share=share), rounding_checksum=checksum)


def sum_with_factors(inputs, factors):
    compute_clip = summing.compute_clip
    with patch.object(
        summing, "compute_clip", lambda *a: compute_clip(*a)._replace(factors=factors)
    ):
        return sum_pushes(inputs), inputs


def hide_child(inputs):
    return forge_input(inputs)[0], inputs


def forge_input(inputs):
    inputs = [*inputs[:-1], erase_vector(inputs[-1])]
    return sum_pushes(inputs), inputs


def clip_honest_child(inputs):
    return sum_with_factors(inputs, [1] * 5 + [0.01])


def exempt_own_total(inputs):
    return sum_with_factors([create_push(LIAR, LEADER, 100), *inputs[1:]], [1] * 6)


def inflate_medians(inputs):
    push = sum_pushes(inputs)
    forged = replace(push, medians=replace(push.medians, unexplained_fraction=2.0), summaries=())
    return replace(
        forged, summaries=(summarize_sum(forged, push.summaries[0].averages_digest),)
    ), inputs


def passes_check(push, inputs, context=CONTEXT):
    return check_inputs(push.summaries[-1], inputs, context, KeyedHashSigner(2))


def create_attacked_job(topology, attackers, round_count, **network):
    plan = FaultPlan(faults=parse_faults(DROPPED_SITE, attackers))
    return Simulator(
        create_weight_test(create_settings(round_count, **network), topology, faults=plan)
    )


def assert_honest_weights(simulator):
    weights = simulator.get_final_models()[0][simulator.schedule.honest_indexes]
    np.testing.assert_allclose(weights / weights.mean(), 1, atol=0.02)


@pytest.mark.parametrize(
    "alter", [hide_child, forge_input, clip_honest_child, exempt_own_total, inflate_medians]
)
def test_an_altered_sum_fails_its_check(alter):
    inputs = list_inputs(range(LIAR, 7), LEADER)
    assert passes_check(sum_pushes(inputs), inputs)
    with pytest.raises(ValueError, match=r"another sum|has signed"):
        passes_check(*alter(inputs))


def test_an_aggregator_must_continue_its_averages():
    inputs = list_inputs(range(LIAR, 7), LEADER)
    first = summing.compute_sum(inputs, CONTEXT)
    state = ClipState(term=TERM, summaries={LIAR: first.push.summaries[-1]})
    context = dataclasses.replace(CONTEXT, clip_state=state)
    continued = attach_averages(inputs, first.averages)
    one_reset = [*continued[:-1], inputs[-1]]
    results = [
        passes_check(sum_pushes(p, context), p, context) for p in (continued, inputs, one_reset)
    ]
    assert results == [True, False, False]


def test_a_false_accuser_bars_and_names_one_other_worker():
    state = ClipState()
    for accused in range(2, 9):
        summary = ClipSummary(failed_checks={LIAR: FailedCheck(accused, accused, True)})
        header = Header(
            TERM, CONTEXT.head, round_sum=RoundSum(b"", 1.0, clip_summary=msgpack.encode(summary))
        )
        entry = Entry(SignedHeader(msgpack.encode(header), {}))
        state = advance_clip_state(state, entry)
    assert (state.barred_mask, state.list_disputed_workers()) == (0b110, [2])


def test_no_honest_aggregator_fails_a_check_under_faults():
    faults = [
        {"kind": "slow", "workers": [3, 14, 30]},
        {"kind": "kill", "workers": [31], "start": 0.3, "end": 0.4},
    ]
    simulator = run_simulator(
        CHAIN, 60, faults, {"loss_rate": 0.05, "duplicate_rate": 0.02}, {"reroute_rounds": 9}
    )
    assert not list_events(simulator, "failed_check")
    assert not simulator.audit().failed_checks


@pytest.mark.parametrize(("incarnation", "accuses"), [(0, True), (7, False), (None, False)])
def test_a_worker_expects_answers_only_to_its_own_requests(monkeypatch, incarnation, accuses):
    """Unless `incarnation` is 0, the entries list the votes of the worker's previous process."""
    monkeypatch.setattr(checks, "_SUMS_PER_CHECK", 0)
    logs = []
    checker = checks.SumChecker(2, KeyedHashSigner(2), 1, LinkTable(1, 1.0), logs.append)
    for index in range(1, 12):
        head, parent = (CONTEXT.head._replace(term=TERM, index=i) for i in (index, index - 1))
        state = ClipState(TERM, summaries={LIAR: SumSummary(index, LIAR, LEADER, 2, b"", b"")})
        context = dataclasses.replace(CONTEXT, head=head, clip_state=state)
        checker.start_round(context, Header(TERM, parent, encode_mask(0b111)), LIAR, index)
        if incarnation is not None:
            checker.complete_vote(Vote(TERM, head, LIAR, incarnation=incarnation))
    assert bool(logs) == accuses


@pytest.mark.parametrize("is_dialed", [False, True])
def test_an_answer_takes_the_link_of_the_push_although_its_child_has_left(is_dialed):
    links, history = LinkTable(1, 1.0), SumHistory(1)
    history.head, history.inputs = CONTEXT.head, [create_push(1, LEADER)]
    vote = Vote(TERM, CONTEXT.head, 1, checked_aggregator=1)
    push = Push(CONTEXT.head, (sign_vote(2, vote),))
    link = links.get_link(2, is_dialed=is_dialed)
    link.receive_packet(Packet(2, 1, CONTEXT.head, 0, (Submission(push),)), 0.0)

    checks.SumChecker(1, KeyedHashSigner(1), 1, links, [].append).receive_push(push, history)

    assert list(links.due_links) == [link]


def test_lying_children_change_no_honest_weight_and_fail_no_audit():
    # Worker 20 is the only one that its site can dial, so the plan has it aggregate in every term.
    topology = create_topology([7, 7, 6, 6], outbound_only=range(21, 26))
    attacks = [
        {"kind": "swallowed_share", "concealment": "rounding", "workers": [20]},
        {"kind": "gradient_scale", "scale": 1, "extra_pushes": 3, "workers": [1]},
        {"kind": "false_entry", "field": "round", "workers": [1]},
    ]
    history, attackers = History(), [1, 20]
    messages = {"loss_rate": 0.02, "duplicate_rate": 0.02}
    simulator = run_simulator(
        topology, 80, attacks, messages, create_observer=history.create_observer
    )
    assert_honest_weights(simulator)
    audit, state = simulator.audit(), get_final_state(simulator)
    assert not audit.violations and {*audit.missing_workers, *audit.altered_sums} <= {*attackers}
    assert state.plan.round == 80 and state.clip_state.barred_mask >> 20 & 1
    assert not check_history(history, attackers=attackers).violations
    assert "conservation" in {rule for rule, _ in check_history(history).violations}
    assert all(
        text.startswith(("worker 1:", "worker 20:"))
        for text in list_events(simulator, "invalid_message")
    )


def test_the_only_dialable_worker_of_most_workers_cannot_forge_in_every_term():
    simulator = create_attacked_job(create_topology([2, 25], ONE_WAY, range(2, 26)), (26,), 80)
    run_until(simulator, lambda: simulator.is_finished, timeout_seconds=30)
    assert_honest_weights(simulator)


def test_the_only_dialable_worker_of_most_workers_cannot_stop_the_job():
    topology, attack = (
        create_topology([2, 25], ONE_WAY, range(2, 26)),
        "withheld_message field=push",
    )
    assert run_attack(topology, attack, "", (26,), 12, is_defended=True).is_finished


def test_the_only_dialable_worker_of_a_site_cannot_forge_under_each_new_leader():
    topology = create_topology([17, 10], ONE_WAY, range(17, 26))
    simulator = create_attacked_job(topology, (26,), 100, reroute_rounds=25)
    run_to_position(simulator, 76)

    def check_parents():
        assert 26 not in simulator.workers[0].node.state.clip_state.summaries

    simulator.run_until_finished(check_parents)
    assert_honest_weights(simulator)


def test_an_aggregator_whose_only_child_is_a_colluder_is_checked_through_it():
    topology = create_topology([19, 1, 20], {0: [0], 1: [0], 2: [1, 2]}, range(21, 40))
    faults = (*parse_faults(DROPPED_SITE, [19]), *parse_faults("gradient_scale", [20]))
    simulator = Simulator(
        create_weight_test(create_settings(100), topology, faults=FaultPlan(faults=faults))
    )
    simulator.run_until_finished()
    assert 20 in get_final_state(simulator).clip_state.list_disputed_workers()
    assert (offline := simulator.audit()).verdict == "incomplete"
    online = convert_verdict(judge_state(get_final_state(simulator), simulator.membership), set())
    assert online.verdict == "incomplete" and 20 in online.altered_sums
    assert online.failed_checks == offline.failed_checks
