"""Pushes that report a worker with two parents."""

from types import SimpleNamespace

import pytest

from gradmesh.protocol import Push, Vote
from gradmesh.protocol.reduce.aggregator import Aggregator
from gradmesh.protocol.reduce.validity import list_current_votes, select_pushes
from tests.protocol.parents import CONTEXT, create_push, sign_vote, verify_child


@pytest.mark.parametrize("term", [0, CONTEXT.term])
@pytest.mark.parametrize("step", [1, -1])
def test_a_total_counts_beside_an_earlier_vote_without_one(step, term):
    own, other, voted = (create_push(*item).envelopes[0] for item in [(1, 0), (2, 1), (3, 1)])
    abstained = sign_vote(3, Vote(term, CONTEXT.head, 2))
    push = Push(CONTEXT.head, (own, other, *(voted, abstained)[::step]))
    verify_child(push, 0)
    votes = list_current_votes(CONTEXT, [push])
    assert [index for index, vote in votes.items() if vote.total] == [1, 2, 3]


@pytest.mark.parametrize(
    ("changes", "expected_mask"), [({}, 0), ({"total": None}, 1 << 3), ({"term": 0}, 1 << 3)]
)
def test_a_sum_hides_no_better_vote_that_came_through_another_parent(changes, expected_mask):
    earlier = sign_vote(3, create_push(3, 2).votes[3], **changes)
    summed = Push(CONTEXT.head, (*create_push(2, 1).envelopes, earlier))
    pushes = [create_push(1, 0), summed, create_push(3, 1)]
    assert select_pushes(pushes) == (pushes[:2], expected_mask)


def test_a_cycle_of_parents_does_not_lengthen_a_report():
    def report_duplicates(index, parent, child_push):
        sent = []
        aggregator = SimpleNamespace(
            _inbox=SimpleNamespace(context=CONTEXT), _finish_sum=lambda *a: sent.append(a[1])
        )
        pushes = [create_push(index, parent), child_push, create_push(3, index)]
        Aggregator._sum_pushes(aggregator, pushes, parent, 0.0)
        verify_child(sent[0], parent)
        return sent[0]

    push = Push(CONTEXT.head, create_push(2, 1).envelopes + create_push(3, 2).envelopes * 2)
    for _ in range(5):
        push = report_duplicates(2, 1, report_duplicates(1, 2, push))
    assert len(push.envelopes) == 4
