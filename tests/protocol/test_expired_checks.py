"""A check that a crash has left unanswered bars nobody for the rest of a long job."""

from gradmesh.protocol import create_mask, encode_mask
from gradmesh.protocol.reduce import clip_state
from gradmesh.protocol.reduce.checks import SumChecker
from gradmesh.protocol.wire.pushes import FailedCheck
from gradmesh.simulation.scenario import Timing
from gradmesh.simulation.weight_test import create_topology
from tests.protocol.cluster import (
    create_simulator,
    find_newest_node,
    get_head_index,
    list_nodes,
    run_until,
)

INTERVAL = 40
# The last site cannot dial the first, so it needs an aggregator.
CHAIN = create_topology([7, 7, 6], {0: [0], 1: [0, 1], 2: [1, 2]})


def test_a_lost_answer_bars_its_workers_only_until_the_next_expiry(monkeypatch):
    def drop_first_answer(checker, message):
        requests.append((message.requester, message.entry))
        if requests[-1] != requests[0]:
            forward_input(checker, message)

    requests, forward_input = [], SumChecker._forward_input
    monkeypatch.setattr(SumChecker, "_forward_input", drop_first_answer)
    monkeypatch.setattr(clip_state, "_CHECK_EXPIRY_INTERVAL", INTERVAL, raising=False)
    simulator = create_simulator(CHAIN, rounds=80, timing=Timing(round_seconds=0.5))
    run_until(simulator, lambda: list_nodes(simulator), 100)
    run_until(simulator, lambda: get_head_index(simulator) >= INTERVAL - 2, 100)
    assert find_newest_node(simulator).state.clip_state.barred_mask.bit_count() == 2

    run_until(simulator, lambda: get_head_index(simulator) > INTERVAL + 5, 100)

    states = [node.state.clip_state for node in list_nodes(simulator)]
    assert len(states) == 20 and not any(s.barred_mask or s.failed_checks for s in states)


def test_a_wrong_answer_and_three_missing_ones_never_expire():
    named = {
        1: ((2, FailedCheck(1, 10, is_mismatch=True)),),
        3: tuple((4, FailedCheck(3, entry_index)) for entry_index in (20, 30, 40)),
    }
    checks = named | {5: ((6, FailedCheck(5, 50)),)}
    state = clip_state.ClipState(failed_checks=checks, barred=encode_mask(create_mask(range(1, 7))))
    state = clip_state.expire_failed_checks(state, 0)
    assert (state.failed_checks, state.barred_mask) == (named, create_mask(range(1, 5)))
